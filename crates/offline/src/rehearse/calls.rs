//! The transactions of a rehearsal, which holds no member's key.
//!
//! They name their real signer and carry no signature, which the engine's leader path does not look at.
//! The time that a validator spends on signatures is spent on twins, signed with stand-in keys.

use crate::{
    Error,
    remote::{Blocks, Unusable},
    traffic::{self, SAMPLE_ACCOUNTS, Traffic},
};
use rayon::prelude::*;
use std::collections::BTreeMap;
use stepwise_engine::{State, all_signed};
use stepwise_types::{Hash, Height, Nonce, SecretKey, Signature, Transaction, limits::EXPIRY_WINDOW};

/// Recorded blocks for as long as there are any, then standard traffic.
pub struct Calls {
    recorded: Option<Blocks>,
    synthetic: Option<Traffic>,
    /// The synthetic calls of one block, in thousandths, and the fraction that is owed.
    per_block: u64,
    owed: u64,
    sent: u64,
    /// Keeps these nonces apart from any that the snapshot remembers.
    salt: Hash,
}

impl Calls {
    pub fn new(
        state: &State,
        recorded: Option<Blocks>,
        rate: u64,
        seed: u64,
        block_time_ms: u64,
    ) -> Result<Self, Error> {
        let synthetic =
            if rate > 0 { Traffic::over(state, seed, SAMPLE_ACCOUNTS, Box::new(|_| true))? } else { None };
        Ok(Self {
            recorded,
            synthetic,
            per_block: traffic::calls_per_second(rate * block_time_ms),
            owed: 0,
            sent: 0,
            salt: state.header().hash(),
        })
    }

    /// The transactions that arrive in time for block `height`.
    pub fn arriving(&mut self, height: Height) -> Result<Vec<Transaction>, Error> {
        let recorded =
            self.recorded.as_mut().and_then(Iterator::next).transpose().map_err(Unusable::into_error)?;
        let calls: Vec<_> = match (recorded, &mut self.synthetic) {
            (Some((block, _)), _) => {
                block.body.transactions.into_iter().map(|sent| (sent.signer, sent.call)).collect()
            }
            (None, synthetic) => {
                self.recorded = None;
                let Some(traffic) = synthetic else { return Ok(Vec::new()) };
                let due = self.owed + self.per_block;
                self.owed = due % 1000;
                let next = |_| {
                    let (call, accounts) = (traffic.next_call(), traffic.accounts());
                    (accounts[call.sender()].owner, call.to_json(accounts))
                };
                (0..due / 1000).map(next).collect()
            }
        };
        let unsigned = |(signer, call)| {
            self.sent += 1;
            let nonce = Hash::of_parts(&[&self.salt.0, &self.sent.to_be_bytes()]).0;
            let (nonce, expires) =
                (Nonce(*nonce.first_chunk().expect("a hash is longer")), height + EXPIRY_WINDOW / 2);
            Transaction { signer, expires, nonce, call, signature: Signature::default() }
        };
        Ok(calls.into_iter().map(unsigned).collect())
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
