//! The work on a block's calls that no other call can affect, so that it may run while earlier ones do.

use super::for_each_call;
use crate::{
    Conversion, Fault,
    item::account_key,
    ledger::{Headers, Stored},
};
use foldhash::fast::RandomState;
use smallvec::SmallVec;
use std::collections::HashSet;
use stepwise_types::{Hash, Transaction};
use stepwise_vm::{Place, Runtime, Signer};

/// Calls that are prepared together. It bounds the work between two checks of weight or time.
pub(crate) const BATCH: usize = 4096;

/// After a block's first batch, more threads take more calls, so that they wait less for each other.
const BATCH_PER_THREAD: usize = 2048;

/// Prepares the batches of one block.
pub(crate) struct Preparer<'a> {
    pub runtime: &'a Runtime,
    stored: Stored<'a>,
    /// The accounts whose headers were in a batch.
    fetched: HashSet<Hash, RandomState>,
    /// The calls that are worth offering for the next batch. Those past its end are prepared again.
    pub width: usize,
}

/// Calls, and the stored headers that they are the first to name.
pub(crate) struct Batch<'c> {
    pub(super) calls: Vec<Prepared<'c>>,
    pub(super) headers: Headers,
}

/// A call, and what it says that it will touch.
pub(super) struct Prepared<'c> {
    pub signer: Signer,
    pub call: &'c str,
    pub gas: u64,
    /// Each with its account's key.
    pub places: SmallVec<[(Hash, Place); 2]>,
}

impl Batch<'_> {
    pub fn len(&self) -> usize {
        self.calls.len()
    }
}

impl<'a> Preparer<'a> {
    pub fn new(runtime: &'a Runtime, stored: Stored<'a>) -> Self {
        Self { runtime, stored, fetched: HashSet::default(), width: BATCH }
    }

    /// Makes room for the accounts of about this many calls.
    pub fn reserve(&mut self, calls: usize) {
        self.fetched.reserve(calls);
    }

    /// Asks the runtime what each call will touch, and reads those headers, on all cores. In a fold, the
    /// batch ends early once they weigh more than `most`, but never before its first call.
    pub fn prepare<'c>(&mut self, transactions: &[&'c Transaction], most: u64) -> Result<Batch<'c>, Fault> {
        let mut calls = for_each_call(self.runtime, transactions, |instance, transaction| {
            let (signer, call) = (Signer::Member(transaction.signer), transaction.call.as_str());
            let hint = instance.prepare(call)?;
            // A call that fails here fails again when it runs, and that is its outcome.
            let places = hint.result.unwrap_or_default().into_iter();
            let places = places.map(|place| (account_key(&place.account), place)).collect();
            Ok(Prepared { signer, call, gas: hint.gas, places })
        })?;
        let named = calls.iter().flat_map(|call| &call.places).map(|(key, place)| (*key, &*place.account));
        let new = Vec::from_iter(named.filter(|(key, _)| self.fetched.insert(*key)));
        if !self.stored.conversion.is_some_and(Conversion::folds) {
            self.width = BATCH.max(BATCH_PER_THREAD * rayon::current_num_threads().min(16));
            return Ok(Batch { headers: self.stored.headers(new)?, calls });
        }
        let headers =
            self.stored.first_headers(&new, calls.first().map_or(0, |call| call.places.len()), most)?;
        let unread = &new[headers.len()..];
        for (key, _) in unread {
            self.fetched.remove(key);
        }
        let names = |call: &Prepared<'_>, key| call.places.iter().any(|(named, _)| named == key);
        let end = unread.first().and_then(|(key, _)| calls.iter().position(|call| names(call, key)));
        self.width = (end.unwrap_or(self.width) * 2).min(BATCH);
        calls.truncate(end.unwrap_or(calls.len()));
        Ok(Batch { calls, headers })
    }
}
