//! The ledger as one call sees it: stored items, under the call's own writes.

use crate::limits::{MAX_READS, MAX_WRITES};
use crate::{Failure, PlaceRef, WriteSet};
use bytes::Bytes;
use std::borrow::Cow;
use stepwise_abi::{Block, Register, Request};
use stepwise_types::reason::Reason;

/// A header or one entry. A header sorts just before its account's entries.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Place {
    /// The account's id. The empty id holds the runtime's settings.
    pub account: String,
    /// The entry's sub-key, or `None` for the header.
    pub entry: Option<Vec<u8>>,
}

impl Place {
    /// An account's header.
    pub fn header(account: &str) -> Self {
        Self { account: account.to_owned(), entry: None }
    }

    /// One of an account's entries.
    pub fn entry(account: &str, key: &[u8]) -> Self {
        Self { account: account.to_owned(), entry: Some(key.to_vec()) }
    }
}

impl From<PlaceRef<'_>> for Place {
    fn from(PlaceRef { account, entry }: PlaceRef<'_>) -> Self {
        Self { account: account.to_owned(), entry: entry.map(<[u8]>::to_vec) }
    }
}

/// New bodies, and `None` for deletions, sorted by place. A deleted entry may never have existed.
pub type Writes = Vec<(Place, Option<Vec<u8>>)>;

/// Stops a call without a result. The ledger remembers why.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Abort;

/// Stored items, with their bodies in the running module's layout.
pub trait Ledger {
    /// An item's body.
    fn get(&mut self, place: PlaceRef<'_>) -> Result<Option<Cow<'_, [u8]>>, Abort>;

    /// The sub-key and body of the account's first entry whose sub-key is greater than `after`.
    fn next_entry(&mut self, account: &str, after: &[u8]) -> Result<Option<(Vec<u8>, Bytes)>, Abort>;

    /// Answers a request to read a register, which it fits. By default, the call is stopped.
    fn register(&mut self, _: &Register, _: Request<'_>) -> Result<Option<Vec<u8>>, Abort> {
        Err(Abort)
    }

    /// The block that the call runs in. A ledger outside any chain is at height and time 0.
    fn block(&self) -> Block {
        Block::default()
    }
}

/// Why a host function ends the call.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Interrupt {
    #[error(transparent)]
    Failed(#[from] Failure),
    #[error("the ledger stopped the call")]
    Aborted,
}

impl From<Abort> for Interrupt {
    fn from(_: Abort) -> Self {
        Self::Aborted
    }
}

/// One call's view of the ledger.
pub(crate) struct Session<'a> {
    pub ledger: &'a mut dyn Ledger,
    /// What the module declares.
    pub registers: &'a [Register],
    /// Absent in a query.
    changes: Option<&'a mut WriteSet>,
    pub reads: usize,
    writes: usize,
}

impl<'a> Session<'a> {
    /// `changes` must be empty.
    pub fn new(ledger: &'a mut dyn Ledger, changes: Option<&'a mut WriteSet>) -> Self {
        Self { ledger, registers: &[], changes, reads: 0, writes: 0 }
    }

    /// The same for a module that declares these registers.
    pub fn declaring<'b>(self, registers: &'b [Register]) -> Session<'b>
    where
        'a: 'b,
    {
        Session { registers, ..Session::new(self.ledger, self.changes) }
    }

    pub fn get(&mut self, place: PlaceRef<'_>) -> Result<Option<Cow<'_, [u8]>>, Interrupt> {
        count(&mut self.reads, MAX_READS, Reason::ManyReads)?;
        match self.changes.as_ref().and_then(|changes| changes.get(place)) {
            Some(body) => Ok(body.map(Cow::Borrowed)),
            None => Ok(self.ledger.get(place)?),
        }
    }

    pub fn next_entry(&mut self, account: &str, after: &[u8]) -> Result<Option<(Vec<u8>, Bytes)>, Interrupt> {
        let changes = self.changes.as_deref();
        let written = changes.and_then(|changes| changes.next_entry(account, after));
        let written = written.map(|(key, body)| (key.to_vec(), Bytes::copy_from_slice(body)));
        let is_changed =
            |key: &[u8]| changes.and_then(|it| it.get(PlaceRef { account, entry: Some(key) })).is_some();

        // Each stored entry that this call has changed is skipped, and counts as a read.
        let mut after = after.to_vec();
        let stored = loop {
            count(&mut self.reads, MAX_READS, Reason::ManyReads)?;
            match self.ledger.next_entry(account, &after)? {
                Some((key, _)) if is_changed(&key) => after = key,
                stored => break stored,
            }
        };
        Ok(written.into_iter().chain(stored).min())
    }

    /// Writes an item, or deletes it.
    pub fn put(&mut self, place: PlaceRef<'_>, body: Option<&[u8]>) -> Result<(), Interrupt> {
        self.changes()?;
        count(&mut self.writes, MAX_WRITES, Reason::ManyWrites)?;
        if place.entry.is_none() && body.is_none() {
            return Err(Failure::trapped(Reason::HeaderDeleted).into());
        }
        if place.entry.is_some() && self.get(PlaceRef { entry: None, ..place })?.is_none() {
            return Err(Failure::trapped(Reason::NoHeader).into());
        }
        self.changes()?.put(place, body);
        Ok(())
    }

    pub fn block(&self) -> Block {
        self.ledger.block()
    }

    pub fn changes(&mut self) -> Result<&mut WriteSet, Failure> {
        self.changes.as_deref_mut().ok_or_else(|| Failure::trapped("a query cannot write"))
    }
}

#[inline]
pub(crate) fn count(counter: &mut usize, limit: usize, reason: Reason) -> Result<(), Failure> {
    *counter += 1;
    if *counter > limit { Err(Failure::Trapped(reason.with(&[&limit]))) } else { Ok(()) }
}
