//! The work on a block's calls that no other call can affect, so that it may run while earlier ones do.

use super::for_each_call;
use crate::{
    Fault,
    calls::numbering::Numbering,
    ledger::{Headers, Id, Stored},
};
use smallvec::SmallVec;
use stepwise_types::Transaction;
use stepwise_vm::{Places, Runtime, Signer};

/// Calls that are prepared together. It bounds the work between two checks of weight or time.
pub(crate) const BATCH: usize = 4096;

/// After a block's first batch, more threads take more calls, so that they wait less for each other.
const BATCH_PER_THREAD: usize = 2048;

/// Prepares batches of one block, which must be loaded in order and with no other's between them.
pub(crate) struct Preparer<'a> {
    pub runtime: &'a Runtime,
    stored: Stored<'a>,
    /// The accounts whose headers were in a batch, numbered in that order.
    fetched: Vec<Id>,
    numbers: Numbering,
    /// The calls that are worth offering for the next batch. Those past its end are prepared again.
    pub width: usize,
}

/// Calls, and the stored headers that they are the first to name.
pub(crate) struct Batch<'c> {
    pub(super) calls: Vec<Prepared<'c>>,
    pub(super) headers: Headers,
    /// The number of the first header's account.
    pub(super) first: usize,
}

/// A call, and what it says that it will touch.
pub(super) struct Prepared<'c> {
    pub signer: Signer,
    pub call: &'c str,
    /// Whether the state keeps its outcome.
    pub is_long_lived: bool,
    pub gas: u64,
    pub places: Places,
    /// The number of each place's account.
    pub accounts: SmallVec<[u32; 4]>,
}

impl Prepared<'_> {
    /// Each place as the number of its account, its id and its sub-key.
    pub fn named(&self) -> impl Iterator<Item = (u32, &[u8], Option<&[u8]>)> {
        self.accounts.iter().zip(self.places.names()).map(|(number, (id, entry))| (*number, id, entry))
    }
}

impl Batch<'_> {
    pub fn len(&self) -> usize {
        self.calls.len()
    }
}

impl<'a> Preparer<'a> {
    pub fn new(runtime: &'a Runtime, stored: Stored<'a>) -> Self {
        Self { runtime, stored, fetched: Vec::new(), numbers: Numbering::default(), width: BATCH }
    }

    /// Makes room for the accounts of about this many calls.
    pub fn reserve(&mut self, calls: usize) {
        self.fetched.reserve(calls + calls / 4);
        self.numbers.reserve(calls, |at| &self.fetched[at]);
    }

    /// Asks the runtime what each call will touch, and reads those headers, on all cores. The batch
    /// ends early once they are heavy, which in a fold is more than `most`, but never before its first call.
    pub fn prepare<'c>(&mut self, transactions: &[&'c Transaction], most: u64) -> Result<Batch<'c>, Fault> {
        let mut calls = for_each_call(self.runtime, transactions, |instance, transaction| {
            let (signer, call) = (Signer::Member(transaction.signer), transaction.call.as_str());
            let hint = instance.prepare(call)?;
            // A call that fails here fails again when it runs, and that is its outcome.
            let places = hint.result.unwrap_or_default();
            Ok(Prepared {
                signer,
                call,
                is_long_lived: transaction.starts.is_some(),
                gas: hint.gas,
                places,
                accounts: SmallVec::new(),
            })
        })?;
        let (known, mut new) = (self.fetched.len(), Vec::with_capacity(calls.len()));
        let least = calls.first().map_or(0, |call| call.places.names().count());
        for Prepared { places, accounts, .. } in &mut calls {
            for (id, _) in places.names() {
                let number = self.numbers.find(id, |at| &self.fetched[at]).unwrap_or(self.fetched.len());
                if number == self.fetched.len() {
                    new.push(id);
                    self.fetched.push(Id::from_slice(id));
                    self.numbers.insert(number, |at| &self.fetched[at]);
                }
                accounts.push(number as u32);
            }
        }
        let headers = self.stored.headers(&new, least, most)?;
        if !self.stored.folds() && headers.len() == new.len() {
            self.width = BATCH.max(BATCH_PER_THREAD * rayon::current_num_threads().min(16));
            return Ok(Batch { calls, headers, first: known });
        }
        for (number, unread) in (known + headers.len()..).zip(self.fetched.drain(known + headers.len()..)) {
            self.numbers.remove(number, &unread);
        }
        let is_unread = |number: &u32| *number as usize >= self.fetched.len();
        let end = calls.iter().position(|call| call.accounts.iter().any(is_unread));
        self.width = (end.unwrap_or(self.width) * 2).min(BATCH);
        calls.truncate(end.unwrap_or(calls.len()));
        Ok(Batch { calls, headers, first: known })
    }
}
