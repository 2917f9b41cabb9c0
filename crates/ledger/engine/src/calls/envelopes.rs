//! What a block must know of its calls' envelopes. Each is hashed and looked up once, however many calls it has.
//!
//! Envelopes that are one payment form a *family*: those of one payment id, or else those of one identity. A block
//! takes a family's calls by rising index, and so takes none twice.

use super::payment_ids::{PaymentRecord, RECORD_BYTES};
use crate::{Fault, State, weight::Usage};
use foldhash::fast::RandomState;
use rayon::prelude::*;
use std::{collections::HashMap, sync::Arc};
use stepwise_types::{Envelope, Hash, Outcome, PLACE_BYTES, Part, PublicKey, Signature, Transaction};

/// How a call of an envelope stands to the block's others.
#[derive(Clone, Copy)]
pub(crate) struct Enclosed {
    /// The number of its envelope with its signature. The block lists that once.
    listing: u32,
    family: u32,
    /// The number of its digest. Only the first that runs in a family counts.
    digest: u32,
    index: u16,
    /// The bytes that the listing takes.
    bytes: u32,
    /// Those of its payment id's record, or zero if it has no payment id.
    record_bytes: u32,
}

impl Enclosed {
    /// Takes from a call's usage what its envelope has paid for, and adds its outcome's share of a record.
    #[inline]
    pub fn charge(&self, outcome: &Outcome, usage: &mut Usage) {
        (usage.call_bytes, usage.signatures) = (0, 0);
        if let (Outcome::Failed(error), 1..) = (outcome, self.record_bytes) {
            usage.written_bytes += error.len() as u64;
        }
    }
}

/// The envelopes that were offered to one block.
#[derive(Default)]
pub(crate) struct Envelopes {
    by_address: HashMap<usize, usize, RandomState>,
    offered: Vec<Offered>,
    listings: HashMap<(Hash, PublicKey, Signature), u32, RandomState>,
    families: HashMap<Hash, u32, RandomState>,
    digests: HashMap<Hash, u32, RandomState>,
    /// What the block would have if it took every call that it may.
    expected: Opened,
}

/// One copy of an envelope in memory.
struct Offered {
    /// It keeps the address from being used again.
    envelope: Arc<Envelope>,
    record: Option<Arc<PaymentRecord>>,
    /// The key and the signature of its latest call, and how that stood.
    latest: Option<(PublicKey, Signature, Enclosed)>,
}

/// The envelopes of which a block has calls.
#[derive(Default)]
pub(crate) struct Opened {
    listings: Vec<bool>,
    /// For each family, the digest and the index of its latest call.
    families: Vec<Option<(u32, u16)>>,
    /// What the envelopes and their calls take in the block.
    pub bytes: usize,
}

fn number<K: Eq + std::hash::Hash>(numbers: &mut HashMap<K, u32, RandomState>, key: K) -> u32 {
    let next = numbers.len() as u32;
    *numbers.entry(key).or_insert(next)
}

/// The name of an envelope's family.
fn family(envelope: &Envelope, chain_id: &Hash) -> Hash {
    envelope.payment_key().copied().unwrap_or_else(|| envelope.id_with(None, chain_id))
}

impl Envelopes {
    /// Hashes and looks up those of some calls that it has not met yet, on all cores.
    pub fn meet(&mut self, transactions: &[Transaction], parent: &State) -> Result<(), Fault> {
        let known = self.offered.len();
        for envelope in transactions.iter().filter_map(Transaction::envelope) {
            self.by_address.entry(Arc::as_ptr(envelope).addr()).or_insert_with(|| {
                self.offered.push(Offered { envelope: envelope.clone(), record: None, latest: None });
                self.offered.len() - 1
            });
        }
        let new = &mut self.offered[known..];
        let hashed = new.par_iter().filter_map(|Offered { envelope, .. }| {
            _ = (envelope.id(parent.chain_id()), family(envelope, parent.chain_id()), envelope.digest());
            envelope.payment_key().copied()
        });
        let records = parent.records_of(&hashed.collect::<Vec<_>>())?;
        let with_ids = new.iter_mut().filter(|it| it.envelope.payment_key().is_some());
        with_ids.zip(records).for_each(|(offered, record)| offered.record = record);
        Ok(())
    }

    fn place_of(&self, envelope: &Arc<Envelope>) -> usize {
        self.by_address[&Arc::as_ptr(envelope).addr()]
    }

    /// Whether the record of its payment id keeps out a call that it has met.
    #[inline]
    pub fn bars(&self, part: &Part) -> bool {
        self.offered[self.place_of(&part.envelope)].record.as_ref().is_some_and(|record| record.bars(part))
    }

    /// How the next offered call stands, and whether the block will probably take it.
    #[inline]
    pub fn enclose(&mut self, transaction: &Transaction, part: &Part, chain_id: &Hash) -> (Enclosed, bool) {
        let place = self.place_of(&part.envelope);
        let Offered { envelope, record, latest } = &mut self.offered[place];
        let (key, signature) = (transaction.signing_key(), &transaction.signature);
        let enclosed = match latest {
            Some(latest) if (&latest.0, &latest.1) == (key, signature) => latest.2,
            _ => {
                let record_bytes = record.as_ref().map_or(RECORD_BYTES, |record| record.bytes());
                let enclosed = Enclosed {
                    listing: number(&mut self.listings, (envelope.id(chain_id), *key, *signature)),
                    family: number(&mut self.families, family(envelope, chain_id)),
                    digest: number(&mut self.digests, *envelope.digest()),
                    index: 0,
                    bytes: envelope.encoded_size() as u32,
                    record_bytes: envelope.payment_key().map_or(0, |_| record_bytes as u32),
                };
                latest.insert((*key, *signature, enclosed)).2
            }
        };
        let enclosed = Enclosed { index: part.index, ..enclosed };
        let is_expected = self.expected.may_take(&enclosed);
        if is_expected {
            self.expected.take(&enclosed);
        }
        (enclosed, is_expected)
    }
}

impl Opened {
    fn latest(&self, call: &Enclosed) -> Option<(u32, u16)> {
        self.families.get(call.family as usize).copied().flatten()
    }

    /// Whether this call may follow those of its family.
    #[inline]
    pub fn may_take(&self, call: &Enclosed) -> bool {
        self.latest(call).is_none_or(|(digest, index)| digest == call.digest && index < call.index)
    }

    /// The bytes of its envelope, unless the block lists that already.
    #[inline]
    pub fn unlisted_bytes(&self, call: &Enclosed) -> usize {
        if self.listings.get(call.listing as usize) == Some(&true) { 0 } else { call.bytes as usize }
    }

    /// What a call brings into the block, if anything: its envelope, and its payment id's record.
    #[inline]
    pub fn brought(&self, call: &Enclosed) -> Option<Usage> {
        let call_bytes = self.unlisted_bytes(call) as u64;
        let written_bytes = if self.latest(call).is_none() { call.record_bytes.into() } else { 0 };
        (call_bytes + written_bytes > 0).then(|| Usage {
            call_bytes,
            signatures: (call_bytes > 0).into(),
            written_bytes,
            payment_ids: (written_bytes > 0).into(),
            ..Usage::NONE
        })
    }

    #[inline]
    pub fn take(&mut self, call: &Enclosed) {
        self.bytes += PLACE_BYTES + self.unlisted_bytes(call);
        let (listing, family) = (call.listing as usize, call.family as usize);
        self.listings.resize(self.listings.len().max(listing + 1), false);
        self.families.resize(self.families.len().max(family + 1), None);
        (self.listings[listing], self.families[family]) = (true, Some((call.digest, call.index)));
    }
}
