//! The records of payment ids, so that a payment which is sent again with another nonce does not run again.
//!
//! An envelope with a record's payment id and digest is a *repeat*, and only its calls that the record lacks may run.
//! One with another digest has *reused* the id, and no block may hold it.

mod keeping;

use crate::{
    Fault, Rejection, State,
    ledger::leading,
    records::{self, Changes},
};
use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::fast::RandomState;
use parking_lot::Mutex;
use rayon::prelude::*;
use std::{collections::HashMap, sync::Arc};
use stepwise_state::Tree;
use stepwise_types::{
    Envelope, Hash, Height, Nonce, Outcome, Part, PublicKey, Receipt, Transaction, call_id, payment_key,
    payment_list::{Mark, later_place},
};

/// The error with which each call of an envelope ends if other calls have taken its payment id.
pub const PAYMENT_ID_REUSED: &str = "payment-id-reused";

/// A block forgets as many records as it writes, and one more for so many milliseconds of its block time.
const MS_PER_FORGOTTEN: u64 = 10;

/// About the most memory that a state takes for the records that it has read.
const KEPT_BYTES: usize = 16 << 20;

/// Fewer calls than this are not worth handing to another thread.
const CALLS_AT_ONCE: usize = 4096;

/// What a record takes with its keys and its place in the queue, apart from its calls.
pub(crate) const RECORD_BYTES: usize = 200;

/// What the calls under one payment id have come to.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaymentRecord {
    /// The [digest](Envelope::digest) of its calls.
    pub digest: Hash,
    /// The nonce of the first envelope that ran any.
    pub nonce: Nonce,
    count: u16,
    /// The height and the stamp from which its time is counted.
    pub(crate) kept_from: (Height, u64),
    /// In order, and never empty.
    runs: Vec<Run>,
}

/// The calls of one envelope that one block has run.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Run {
    /// Zero if it was on a chain that this one has taken over from.
    height: Height,
    envelope: Hash,
    /// A bit for each call.
    calls: Vec<u8>,
    /// By rising index.
    failures: Vec<(u16, String)>,
}

impl Run {
    fn has(&self, index: usize) -> bool {
        self.calls.get(index / 8).is_some_and(|bits| bits >> (index % 8) & 1 == 1)
    }

    fn outcome(&self, index: usize) -> Outcome {
        let failure = self.failures.binary_search_by_key(&index, |(index, _)| (*index).into());
        failure.map_or(Outcome::Succeeded, |at| Outcome::Failed(self.failures[at].1.clone()))
    }
}

impl PaymentRecord {
    /// How many calls the payment has.
    pub fn count(&self) -> usize {
        self.count.into()
    }

    /// The id of the first envelope that ran any.
    pub fn envelope(&self) -> Hash {
        self.runs[0].envelope
    }

    /// The block in which the first call ran.
    pub fn first_height(&self) -> Height {
        self.runs[0].height
    }

    /// The block in which the latest did.
    pub fn last_height(&self) -> Height {
        self.runs[self.runs.len() - 1].height
    }

    /// The id under which a call has run, its block and its outcome.
    pub fn ran(&self, index: usize) -> Option<(Hash, Height, Outcome)> {
        let run = self.runs.iter().find(|run| run.has(index))?;
        Some((call_id(&run.envelope, index, self.count()), run.height, run.outcome(index)))
    }

    /// How many of its calls have run, and how many of those have failed.
    pub fn ran_and_failed(&self) -> (usize, usize) {
        let ran = self.runs.iter().flat_map(|run| &run.calls).map(|bits| bits.count_ones() as usize);
        (ran.sum(), self.runs.iter().map(|run| run.failures.len()).sum())
    }

    /// Whether it keeps this call out of every block.
    #[inline]
    pub(crate) fn bars(&self, Part { envelope, index }: &Part) -> bool {
        self.digest != *envelope.digest() || self.runs.iter().any(|run| run.has((*index).into()))
    }

    /// About its stored size.
    pub(crate) fn bytes(&self) -> usize {
        let of_failures = |run: &Run| run.failures.iter().map(|(_, error)| 6 + error.len()).sum::<usize>();
        RECORD_BYTES + self.runs.iter().map(|run| 48 + run.calls.len() + of_failures(run)).sum::<usize>()
    }

    fn add(&mut self, (height, envelope): (Height, Hash), index: u16, outcome: &Outcome) {
        let mut of_block = self.runs.iter().enumerate().rev().take_while(|(_, run)| run.height == height);
        let at = of_block.find(|(_, run)| run.envelope == envelope).map_or(self.runs.len(), |(at, _)| at);
        if at == self.runs.len() {
            let calls = vec![0; self.count().div_ceil(8)];
            self.runs.push(Run { height, envelope, calls, failures: Vec::new() });
        }
        let run = &mut self.runs[at];
        run.calls[usize::from(index / 8)] |= 1 << (index % 8);
        if let Outcome::Failed(error) = outcome {
            run.failures.push((index, error.clone()));
        }
    }
}

/// What a state holds in memory about payment ids.
#[derive(Clone, Default)]
pub(crate) struct PaymentIds {
    /// The keys of the records that its own block wrote, in order.
    written: Arc<[Hash]>,
    /// Each call of an envelope asks for the same record.
    read: Arc<Mutex<Read>>,
}

#[derive(Default)]
struct Read {
    records: HashMap<Hash, Option<Arc<PaymentRecord>>, RandomState>,
    bytes: usize,
}

impl PaymentIds {
    pub fn after(written: Vec<Hash>) -> Self {
        Self { written: written.into(), read: Arc::default() }
    }
}

/// Adds the calls of the block after `parent` to their records, and forgets some whose time is up. It gives `tree` with
/// those changes, and the keys of the records that it has written.
pub(crate) fn record(
    tree: &Tree,
    parent: &State,
    time_ms: u64,
    transactions: &[Transaction],
    receipts: &[Receipt],
) -> Result<(Tree, Vec<Hash>), Fault> {
    let calls = transactions.par_iter().zip(receipts).enumerate().with_min_len(CALLS_AT_ONCE);
    let mut calls: Vec<_> = calls
        .filter_map(|(at, (call, receipt))| {
            let key = call.payment_key()?;
            Some(((leading(key), key, at), call.part.as_ref()?, &receipt.outcome))
        })
        .collect();
    calls.par_sort_unstable_by_key(|(order, ..)| *order);
    let payments = Vec::from_iter(calls.chunk_by(|(a, ..), (b, ..)| (a.0, a.1) == (b.0, b.1)));
    let keys = Vec::from_iter(payments.iter().map(|calls| *calls[0].0.1));
    let (height, mut changes) = (parent.height() + 1, Changes::default());
    let (kept_from, chain_id) = ((height, time_ms), parent.chain_id());
    let updated = payments.par_iter().zip(parent.records_of(&keys)?).map(|(calls, old)| {
        let envelope = &calls[0].1.envelope;
        let (digest, nonce, count) = (*envelope.digest(), envelope.nonce(), envelope.count() as u16);
        let runs = old.as_ref().map_or(Vec::new(), |old| old.runs.clone());
        let nonce = old.as_ref().map_or(nonce, |old| old.nonce);
        let mut record = PaymentRecord { digest, nonce, count, kept_from, runs };
        for (_, Part { envelope, index }, outcome) in *calls {
            record.add((height, envelope.id(chain_id)), *index, outcome);
        }
        (old.map(|old| old.kept_from.0), keeping::list_of(envelope, &record), record)
    });
    let updated: Vec<_> = updated.collect();
    let most = updated.len() + (parent.params().block_time_ms / MS_PER_FORGOTTEN) as usize;
    let is_kept_longer = parent.rules().keeps_payment_records;
    if is_kept_longer {
        keeping::lapse(&mut changes, &parent.tree, kept_from, most, &keys)?;
    } else {
        keeping::forget(&mut changes, &parent.tree, kept_from, most)?;
    }
    for (key, (queued, list, record)) in keys.iter().zip(updated) {
        if let Some(queued) = queued {
            changes.forget_payment(key, queued);
            if is_kept_longer {
                changes.forget_lapse(key, queued);
            }
        }
        changes.payment(key, &record);
        list.filter(|_| is_kept_longer).inspect(|list| changes.list_payment(key, list, kept_from));
    }
    Ok((changes.apply(tree)?, keys))
}

/// Writes the records of `tree` as a chain that takes over from it has them, and gives their hash if there are any.
pub(crate) fn carry(changes: &mut Changes, tree: &Tree) -> Result<Option<Hash>, Fault> {
    let mut all = None;
    for found in records::payments(tree) {
        let (key, mut record) = found?;
        let of_list = records::latest_of_list(tree, records::payment_list(tree, &key)?)?;
        record.kept_from = (0, of_list.unwrap_or(record.kept_from).1);
        record.runs.iter_mut().for_each(|run| run.height = 0);
        changes.payment(&key, &record);
        all = Some(Hash::of_encoded(b"stepwise-payment-ids-v1", &(all, key, record)));
    }
    Ok(all)
}

impl State {
    /// The record of a member's payment id, if any call has run under it lately.
    pub fn payment(&self, member: &PublicKey, payment_id: &str) -> Result<Option<Arc<PaymentRecord>>, Fault> {
        Ok(records::payment(&self.tree, &payment_key(member, payment_id))?.map(Arc::new))
    }

    /// The [keys](payment_key) of the records that this state's block has written, in order.
    pub fn payment_keys(&self) -> &[Hash] {
        &self.payment_ids.written
    }

    /// Whether it has any record.
    pub fn has_payment_ids(&self) -> Result<bool, Fault> {
        Ok(records::payments(&self.tree).next().transpose()?.is_some())
    }

    /// Adds its records to the accounts of a new chain, and gives what the genesis document must say of them.
    pub fn carry_payment_ids(&self, accounts: &Tree) -> Result<(Tree, Option<Hash>), Fault> {
        let mut changes = Changes::clearing(accounts)?;
        let hash = carry(&mut changes, &self.tree)?;
        Ok((changes.apply(accounts)?, hash))
    }

    /// The record of an envelope's payment id.
    pub(crate) fn record_of(&self, envelope: &Envelope) -> Result<Option<Arc<PaymentRecord>>, Fault> {
        envelope.payment_key().map_or(Ok(None), |key| self.record_under(key))
    }

    fn record_under(&self, key: &Hash) -> Result<Option<Arc<PaymentRecord>>, Fault> {
        let known = self.payment_ids.read.lock().records.get(key).cloned();
        known.map_or_else(|| Ok(self.records_of(&[*key])?.remove(0)), Ok)
    }

    /// The record under each key. A page has 16 KiB to check, so the pages are read once each, and hashed side by side.
    pub(crate) fn records_of(&self, keys: &[Hash]) -> Result<Vec<Option<Arc<PaymentRecord>>>, Fault> {
        let (mut found, mut lacking) = (Vec::with_capacity(keys.len()), Vec::new());
        let read = self.payment_ids.read.lock();
        for (at, key) in keys.iter().enumerate() {
            let known = read.records.get(key);
            lacking.extend(known.is_none().then_some((key, at)));
            found.push(known.cloned().flatten());
        }
        drop(read);
        lacking.sort_unstable_by_key(|(key, _)| (leading(key), *key));
        let records = records::payments_under(&self.tree, lacking.iter().map(|(key, _)| *key))?;
        let mut read = self.payment_ids.read.lock();
        for ((key, at), record) in lacking.into_iter().zip(records) {
            if read.bytes > KEPT_BYTES {
                *read = Read::default();
            }
            read.bytes += record.as_ref().map_or(size_of::<Hash>() * 2, PaymentRecord::bytes);
            found[at] = record.map(Arc::new);
            read.records.insert(*key, found[at].clone());
        }
        Ok(found)
    }

    /// The record that speaks for an envelope. None does if it began after the envelope's life, or could end in it.
    fn record_in_life(&self, transaction: &Transaction) -> Result<Option<Arc<PaymentRecord>>, Fault> {
        let Some((envelope, key)) = transaction.envelope().zip(transaction.payment_key()) else {
            return Ok(None);
        };
        let Some(record) = self.record_of(envelope)? else { return Ok(None) };
        let speaks =
            record.first_height() <= transaction.expires && self.outlasts((key, &record), transaction)?;
        Ok(speaks.then_some(record))
    }

    /// Why a node does not take this call under its payment id.
    pub(crate) fn flaw_of_payment_id(&self, transaction: &Transaction) -> Result<Option<Rejection>, Fault> {
        let Some((envelope, key)) = transaction.envelope().zip(transaction.payment_key()) else {
            return Ok(None);
        };
        Ok(match self.record_of(envelope)? {
            Some(record) if record.digest != *envelope.digest() => Some(Rejection::PaymentIdReused),
            Some(record) if !self.outlasts((key, &record), transaction)? => Some(Rejection::OutlivesRecord),
            _ => None,
        })
    }

    /// Whether this call's payment id is that of a later envelope of a list which has begun, and it is not of that list.
    pub(crate) fn intrudes_on_list(&self, transaction: &Transaction) -> Result<bool, Fault> {
        let Some(envelope) = transaction.envelope() else { return Ok(false) };
        let Some((list_id, place)) = envelope.payment_id().and_then(later_place) else { return Ok(false) };
        let first = self.record_under(&payment_key(&envelope.signer(), list_id))?;
        let mark = first.and_then(|first| Mark::begun_by(first.nonce, &first.digest));
        Ok(mark.is_some_and(|mark| place < mark.envelopes() && mark != Mark::leading(envelope.nonce()))
            && self.record_of(envelope)?.is_none())
    }

    /// How a call with a payment id has ended, if that was before its expiry. So an ending never changes, though a
    /// later repeat may run a call that has expired here.
    pub(crate) fn paid(&self, transaction: &Transaction) -> Result<Option<(Height, Outcome)>, Fault> {
        let Some((record, part)) = self.record_in_life(transaction)?.zip(transaction.part.as_ref()) else {
            return Ok(None);
        };
        if record.digest != *part.envelope.digest() {
            return Ok(Some((record.first_height(), Outcome::Failed(PAYMENT_ID_REUSED.into()))));
        }
        let ran = record.ran(part.index.into()).map(|(_, height, outcome)| (height, outcome));
        Ok(ran.filter(|(height, _)| *height <= transaction.expires))
    }

    /// Whether the state has a record that would show it if this call had run.
    pub(crate) fn has_record_for(&self, transaction: &Transaction) -> Result<bool, Fault> {
        Ok(self.record_in_life(transaction)?.is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::{keeping::forget, *};
    use stepwise_state::{MemDisk, Range, Store};
    use stepwise_types::limits::{PAYMENT_ID_BLOCKS, PAYMENT_ID_MS};

    /// The keys' numbers that are left of records from these heights and stamps, after one block.
    fn left(kept_from: &[(Height, u64)], now: (Height, u64), most: usize) -> Vec<(u8, (Height, u64))> {
        let (mut changes, store) = (Changes::default(), Store::create(Arc::new(MemDisk::new())).unwrap());
        for (number, kept_from) in (0..).zip(kept_from.iter().copied()) {
            let (digest, nonce, runs) = Default::default();
            changes.payment(&Hash([number; 32]), &PaymentRecord { digest, nonce, count: 1, kept_from, runs });
        }
        let (tree, mut changes) = (changes.apply(&store.empty()).unwrap(), Changes::default());
        forget(&mut changes, &tree, now, most).unwrap();
        let tree = changes.apply(&tree).unwrap();
        let left =
            Vec::from_iter(records::payments(&tree).flatten().map(|(key, it)| (key.0[0], it.kept_from)));
        assert_eq!(tree.totals(Range::System).items, 2 * left.len() as u64);
        left
    }

    #[test]
    fn a_record_goes_once_both_its_blocks_and_its_time_have_passed() {
        let (records, (blocks, ms)) = ([(7, 1000), (8, 2000)], (PAYMENT_ID_BLOCKS, PAYMENT_ID_MS));
        for (now, most, kept) in [
            ((6 + blocks, 9 * ms), 9, 2),
            ((9 * blocks, 999 + ms), 9, 2),
            ((7 + blocks, 9 * ms), 9, 1),
            ((9 * blocks, 1000 + ms), 9, 1),
            ((8 + blocks, 2000 + ms), 9, 0),
            ((8 + blocks, 2000 + ms), 1, 1),
        ] {
            assert_eq!(left(&records, now, most).len(), kept, "at {now:?}");
        }
    }

    #[test]
    fn a_record_that_was_stamped_in_the_future_begins_again_and_holds_back_no_other() {
        let now = (9 + PAYMENT_ID_BLOCKS, 2 * PAYMENT_ID_MS);
        assert_eq!(left(&[(7, u64::MAX), (8, 2000)], now, 9), [(0, now)]);
    }
}
