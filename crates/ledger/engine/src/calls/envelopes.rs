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
#[derive(Clone, Copy, Default)]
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
    _envelope: Arc<Envelope>,
    record: Option<Arc<PaymentRecord>>,
    /// Its id, with the key and the signature of its first call.
    listing: (Hash, PublicKey, Signature),
    /// The name of its family, and its digest.
    names: [Hash; 2],
    /// How that call stands.
    first: Enclosed,
}

/// The listing of a call that is not signed like the first of its envelope, until [`Envelopes::expect`] has numbered it.
const UNNUMBERED: u32 = u32::MAX;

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

impl Offered {
    /// That of a first call, with neither its record nor its numbers.
    fn of((call, envelope): (&Transaction, &Arc<Envelope>), chain_id: &Hash) -> Self {
        let family = envelope.payment_key().copied().unwrap_or_else(|| envelope.id_with(None, chain_id));
        let record_bytes = envelope.payment_key().map_or(0, |_| RECORD_BYTES as u32);
        Self {
            _envelope: envelope.clone(),
            record: None,
            listing: (envelope.id(chain_id), *call.signing_key(), call.signature),
            names: [family, *envelope.digest()],
            first: Enclosed { bytes: envelope.encoded_size() as u32, record_bytes, ..Enclosed::default() },
        }
    }
}

impl Envelopes {
    /// Makes room for the envelopes of some calls. Growing would hash all their names again, while the other cores wait.
    fn reserve(&mut self, envelopes: usize) {
        self.offered.reserve(envelopes);
        self.listings.reserve(envelopes);
        self.families.reserve(envelopes);
        self.digests.reserve(envelopes);
    }

    /// Hashes and looks up those of some calls that it has not met yet, on all cores, and numbers them. So many `batches`
    /// like this one are still to come.
    pub fn meet(&mut self, calls: &[Transaction], parent: &State, batches: usize) -> Result<(), Fault> {
        let (known, mut firsts) = (self.offered.len(), Vec::new());
        for first @ (_, envelope) in calls.iter().filter_map(|call| Some((call, call.envelope()?))) {
            self.by_address.entry(Arc::as_ptr(envelope).addr()).or_insert_with(|| {
                firsts.push(first);
                known + firsts.len() - 1
            });
        }
        if known == 0 {
            self.reserve(firsts.len() * (1 + batches));
        }
        self.offered.par_extend(firsts.into_par_iter().map(|first| Offered::of(first, parent.chain_id())));
        let (new, has_id) = (&mut self.offered[known..], |it: &Offered| it.first.record_bytes > 0);
        let keys = Vec::from_iter(new.iter().filter(|it| has_id(it)).map(|it| it.names[0]));
        let mut records = parent.records_of(&keys)?.into_iter();
        for offered in new {
            offered.record = has_id(offered).then(|| records.next()).flatten().flatten();
            let Offered { record, listing, names: [family, digest], first, .. } = offered;
            first.record_bytes = record.as_ref().map_or(first.record_bytes, |record| record.bytes() as u32);
            first.listing = number(&mut self.listings, *listing);
            first.family = number(&mut self.families, *family);
            first.digest = number(&mut self.digests, *digest);
        }
        Ok(())
    }

    #[inline]
    fn offered(&self, part: &Part) -> &Offered {
        &self.offered[self.by_address[&Arc::as_ptr(&part.envelope).addr()]]
    }

    /// Whether the record of its payment id keeps out a call that it has met.
    #[inline]
    pub fn bars(&self, part: &Part) -> bool {
        self.offered(part).record.as_ref().is_some_and(|record| record.bars(part))
    }

    /// How a call that it has met stands, if that is of an envelope. [`Self::expect`] must follow.
    #[inline]
    pub fn enclose(&self, call: &Transaction) -> Option<Enclosed> {
        let part = call.part.as_ref()?;
        let Offered { listing: (_, key, signature), first, .. } = self.offered(part);
        let is_like_first = (key, signature) == (call.signing_key(), &call.signature);
        Some(Enclosed {
            index: part.index,
            listing: if is_like_first { first.listing } else { UNNUMBERED },
            ..*first
        })
    }

    /// Takes the next offered call that may run, and says whether the block will probably take it.
    #[inline]
    pub fn expect(&mut self, call: &Transaction, enclosed: &mut Enclosed) -> bool {
        if enclosed.listing == UNNUMBERED
            && let Some(part) = &call.part
        {
            let listing = (self.offered(part).listing.0, *call.signing_key(), call.signature);
            enclosed.listing = number(&mut self.listings, listing);
        }
        let is_expected = self.expected.may_take(enclosed);
        if is_expected {
            self.expected.take(enclosed);
        }
        is_expected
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
