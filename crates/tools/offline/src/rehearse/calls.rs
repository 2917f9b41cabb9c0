//! The transactions of a rehearsal, which holds no member's key.
//!
//! They name their real signer and carry no signature, which the engine's leader path does not look at.
//! The time that a validator spends on signatures is spent on twins, signed with stand-in keys.

use crate::{
    Error,
    compare::script::transaction,
    remote::{Blocks, Unusable},
    traffic::{self, OwnTraffic, SAMPLE_ACCOUNTS, Traffic, Typical, script::Step},
};
use rayon::prelude::*;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use stepwise_engine::{State, all_signed, weight::Usage};
use stepwise_types::{Hash, Height, Nonce, PublicKey, SecretKey, Transaction, limits::EXPIRY_WINDOW};

/// The sample takes whole blocks until it has this many calls, which is about one block of standard traffic.
const SAMPLE_CALLS: usize = 18_000;

/// Gives the next call, and its signer.
type Synthetic = Box<dyn FnMut() -> (PublicKey, String) + Send>;

/// Recorded blocks for as long as there are any, then the running module's typical traffic, or else the standard one.
pub struct Calls {
    recorded: Option<Blocks>,
    synthetic: Option<Synthetic>,
    /// The synthetic calls of one block, in thousandths, and the fraction that is owed.
    per_block: u64,
    owed: u64,
    sent: u64,
    /// Keeps these nonces apart from any that the snapshot remembers.
    salt: Hash,
    /// In order. The chain runs nobody else's calls.
    members: Arc<[PublicKey]>,
    sample: Sample,
    arrivals: Arrivals,
    /// The members' calls of a script, each with the block that it arrives for.
    scripted: Vec<(Height, Transaction)>,
}

/// The first calls of the traffic, for both the old and the new code to run.
#[derive(Default)]
pub struct Sample {
    pub calls: Vec<Transaction>,
    /// How many of them are recorded ones.
    pub recorded: u64,
    /// The recorded calls, in all blocks that were read, whose signer is no member in the snapshot.
    pub of_strangers: u64,
}

/// All of the traffic so far, apart from a script.
#[derive(Clone, Copy, Default)]
pub struct Arrivals {
    pub blocks: u64,
    pub calls: u64,
    /// What their members' signatures, long lives and payment ids would add on a chain. A rehearsal sends each call alone.
    pub forms: Usage,
}

/// What the forms of one recorded block's calls have cost.
fn forms_of(sent: &[Transaction]) -> Usage {
    let envelopes = BTreeSet::from_iter(sent.iter().filter_map(|it| it.envelope().map(Arc::as_ptr)));
    let alone = sent.iter().filter(|it| it.envelope().is_none()).count();
    Usage {
        signatures: (envelopes.len() + alone) as u64,
        outcomes: sent.iter().filter(|it| it.starts.is_some() && it.payment_key().is_none()).count() as u64,
        payment_ids: BTreeSet::from_iter(sent.iter().filter_map(Transaction::payment_key)).len() as u64,
        ..Usage::NONE
    }
}

impl Calls {
    pub fn new(
        state: &State,
        recorded: Option<Blocks>,
        rate: u64,
        seed: u64,
        block_time_ms: u64,
    ) -> Result<Self, Error> {
        let members = Arc::<[PublicKey]>::from(state.members());
        let senders = members.clone();
        let is_member = Box::new(move |owner: &PublicKey| senders.binary_search(owner).is_ok());
        let (synthetic, per_block) = match Typical::of(state)? {
            _ if rate == 0 => (None, 0),
            Some(typical) => {
                let own = OwnTraffic::over(state, &typical, seed, &is_member)?;
                (own.map(|mut own| Box::new(move || own.next_call()) as Synthetic), rate * block_time_ms)
            }
            None => {
                let standard =
                    Traffic::lazily_over(state, seed, SAMPLE_ACCOUNTS, is_member)?.map(|mut traffic| {
                        Box::new(move || {
                            let (call, accounts) = (traffic.next_call(), traffic.accounts());
                            (accounts[call.sender()].owner, call.to_json(accounts))
                        }) as Synthetic
                    });
                (standard, traffic::calls_per_second(rate * block_time_ms))
            }
        };
        Ok(Self {
            recorded,
            synthetic,
            per_block,
            owed: 0,
            sent: 0,
            salt: state.header().hash(),
            members,
            sample: Sample::default(),
            arrivals: Arrivals::default(),
            scripted: Vec::new(),
        })
    }

    /// Adds a script that starts with block `first`. It is compared apart, so it is no part of the sample.
    pub fn add_script(&mut self, steps: &[Step], first: Height, block_time_ms: u64) {
        let due =
            |step: &Step| first.saturating_add((step.after.as_millis() / u128::from(block_time_ms)) as u64);
        self.scripted.extend(steps.iter().filter_map(|step| Some((due(step), transaction(step)?))));
    }

    /// The transactions that arrive in time for block `height`.
    pub fn arriving(&mut self, height: Height) -> Result<Vec<Transaction>, Error> {
        let mut calls = self.of_traffic(height)?;
        let due = self.scripted.extract_if(.., |(due, _)| *due <= height);
        calls.extend(due.map(|(_, call)| Transaction { expires: height + EXPIRY_WINDOW / 2, ..call }));
        Ok(calls)
    }

    fn of_traffic(&mut self, height: Height) -> Result<Vec<Transaction>, Error> {
        let recorded =
            self.recorded.as_mut().and_then(Iterator::next).transpose().map_err(Unusable::into_error)?;
        let calls: Vec<_> = match (recorded, &mut self.synthetic) {
            (Some((block, _)), _) => {
                let mut sent = block.body.transactions;
                let strangers = sent.extract_if(.., |it| self.members.binary_search(&it.signer).is_err());
                self.sample.of_strangers += strangers.count() as u64;
                self.arrivals.forms += forms_of(&sent);
                sent.into_iter().map(|sent| (sent.signer, sent.call)).collect()
            }
            (None, synthetic) => {
                self.recorded = None;
                let Some(traffic) = synthetic else { return Ok(Vec::new()) };
                let due = self.owed + self.per_block;
                self.owed = due % 1000;
                self.arrivals.forms.signatures += due / 1000;
                (0..due / 1000).map(|_| traffic()).collect()
            }
        };
        self.arrivals.blocks += 1;
        self.arrivals.calls += calls.len() as u64;
        let calls = self.unsigned(calls, height);
        if self.sample.calls.len() < SAMPLE_CALLS {
            self.sample.calls.extend_from_slice(&calls);
            self.sample.recorded += if self.recorded.is_some() { calls.len() as u64 } else { 0 };
        }
        Ok(calls)
    }

    /// Whether no more calls will come.
    pub fn has_ended(&self) -> bool {
        self.recorded.is_none() && self.synthetic.is_none()
    }

    pub fn arrivals(&self) -> Arrivals {
        self.arrivals
    }

    /// As many calls for block `height` as a block has had on average. Once the traffic has ended, they repeat its first.
    pub fn usual_block(&mut self, height: Height) -> Result<Vec<Transaction>, Error> {
        let (mut calls, sampled) = (Vec::new(), self.sample.calls.len());
        let usual = |Arrivals { blocks, calls, .. }| calls.div_ceil(blocks.max(1)).max(1) as usize;
        while !self.has_ended() && calls.len() < usual(self.arrivals) {
            calls.extend(self.of_traffic(height)?);
        }
        // Recorded calls cannot be read again, so only those stay in the sample.
        self.sample.calls.truncate(sampled.max(self.sample.recorded as usize));
        let lacking = usual(self.arrivals).saturating_sub(calls.len());
        let repeats =
            Vec::from_iter(self.sample.calls.iter().take(lacking).map(|it| (it.signer, it.call.clone())));
        calls.extend(self.unsigned(repeats, height));
        Ok(calls)
    }

    fn unsigned(&mut self, calls: Vec<(PublicKey, String)>, height: Height) -> Vec<Transaction> {
        let unsigned = |(signer, call)| {
            self.sent += 1;
            let nonce = Hash::of_parts(&[&self.salt.0, &self.sent.to_be_bytes()]).0;
            let (nonce, expires) =
                (Nonce(*nonce.first_chunk().expect("a hash is longer")), height + EXPIRY_WINDOW / 2);
            Transaction::unsigned(signer, expires, nonce, call)
        };
        calls.into_iter().map(unsigned).collect()
    }

    /// The sample, fit for block `height`. A short rehearsal may have ended before the calls came, so this reads on.
    pub fn into_sample(mut self, height: Height) -> Result<Sample, Error> {
        while self.recorded.is_some() && self.sample.calls.len() < SAMPLE_CALLS
            || self.synthetic.is_some() && self.sample.calls.is_empty()
        {
            self.of_traffic(height)?;
        }
        self.sample.calls.iter_mut().for_each(|call| call.expires = height + EXPIRY_WINDOW / 2);
        Ok(self.sample)
    }
}

/// Signed copies of `transactions`, with one stand-in key for each signer, as batch checks gain from
/// repeated keys.
pub fn twins(chain_id: &Hash, transactions: &[Transaction]) -> Vec<Transaction> {
    let signers: BTreeMap<_, _> = transactions.iter().map(|transaction| (transaction.signer, ())).collect();
    let keys: BTreeMap<_, _> =
        signers.into_par_iter().map(|(signer, ())| (signer, SecretKey::from_seed(signer.0))).collect();
    let sign = |Transaction { signer, expires, nonce, call, .. }: &Transaction| {
        Transaction::sign(chain_id, &keys[signer], *expires, *nonce, call.clone())
    };
    transactions.par_iter().map(sign).collect()
}

/// Checks twins as a validator checks a block.
pub fn check_twins(chain_id: &Hash, twins: &[Transaction]) -> Result<(), Error> {
    all_signed(chain_id, twins)
        .then_some(())
        .ok_or_else(|| Error::Fault("a fresh signature does not hold".to_owned()))
}
