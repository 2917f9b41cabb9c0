//! A finalized state with a block's writes so far, as the running code and as the candidate would read it.
//!
//! Only the running code's writes are kept. The candidate reads their conversion, so each of its calls starts from
//! the real ledger, and one difference never causes another.

use crate::candidate::{Room, Stored, Worker, item, range_of};
use bytes::Bytes;
use std::{
    borrow::Cow,
    cell::RefCell,
    collections::BTreeMap,
    ops::Bound::{Excluded, Unbounded},
};
use stepwise_engine::{
    Fault,
    item::{account_key, entry_value, header_value},
    registers::{Books, Effects},
};
use stepwise_inspect::Problem;
use stepwise_state::{Range, Tree};
use stepwise_types::Layout;
use stepwise_vm::{
    Abort, Block, Failure, Ledger, PlaceRef, Writes,
    abi::{Register, Request},
};

/// An entry's sub-key, or nothing for the header.
pub type SubKey = Option<Vec<u8>>;

/// Some records of one account.
pub type Bodies = BTreeMap<SubKey, Bytes>;

/// Why a call cannot be compared.
pub enum Stopped {
    /// It would wait for a large account in a fold, or for a register that is being built.
    Waits,
    /// The candidate cannot convert an item of this account.
    Failed(String, Problem),
    Fault(Fault),
}

impl<F: Into<Fault>> From<F> for Stopped {
    fn from(fault: F) -> Self {
        Self::Fault(fault.into())
    }
}

pub struct Fork {
    tree: Tree,
    layout: Layout,
    pub block: Block,
    written: BTreeMap<Vec<u8>, Option<Bytes>>,
    pub books: RefCell<Books>,
}

impl Fork {
    pub fn new(tree: Tree, layout: Layout, block: Block) -> Self {
        Self { tree, layout, block, written: BTreeMap::new(), books: RefCell::default() }
    }

    pub fn write(&mut self, writes: &Writes) -> Result<(), Fault> {
        for (place, body) in writes {
            let (id, key) = (&place.account, account_key(&place.account).0.to_vec());
            // The settings get their empty header with their first entry.
            let header =
                self.get(key.clone())?.unwrap_or_else(|| (key, header_value(self.layout, 0, id, &[]).into()));
            let (prefix, (_, generation)) = (item(&header)?.entry_prefix(0)?, item(&header)?.account()?);
            let (key, value) = match &place.entry {
                Some(sub_key) => {
                    ([&prefix[..], sub_key].concat(), body.as_ref().map(|it| entry_value(self.layout, it)))
                }
                None => {
                    (header.0.clone(), body.as_ref().map(|it| header_value(self.layout, generation, id, it)))
                }
            };
            self.written.extend([(header.0, Some(header.1)), (key, value.map(Bytes::from))]);
        }
        Ok(())
    }

    fn get(&self, key: Vec<u8>) -> Result<Option<Stored>, Fault> {
        let value = match self.written.get(&key) {
            Some(written) => written.clone(),
            None => self.tree.get(range_of(&key), &key)?,
        };
        Ok(value.map(|value| (key, value)))
    }

    pub fn record(&self, account: &str, sub_key: Option<&[u8]>) -> Result<Option<Stored>, Fault> {
        match (self.get(account_key(account).0.to_vec())?, sub_key) {
            (Some(header), Some(sub_key)) => {
                self.get([&item(&header)?.entry_prefix(0)?[..], sub_key].concat())
            }
            (header, _) => Ok(header),
        }
    }

    fn written_under<'a>(&'a self, prefix: &'a [u8], from: Vec<u8>) -> impl Iterator<Item = Stored> {
        let own = self.written.range(from..).take_while(|(key, _)| key.starts_with(prefix));
        own.filter_map(|(key, value)| Some((key.clone(), value.clone()?)))
    }

    fn next_entry(&self, account: &str, after: &[u8]) -> Result<Option<Stored>, Fault> {
        let Some(header) = self.record(account, None)? else { return Ok(None) };
        let prefix = item(&header)?.entry_prefix(0)?;
        let start = [&prefix[..], after].concat();
        let is_next = |key: &Vec<u8>| *key != start && !self.written.contains_key(key);
        let mut stored = self.tree.items(Range::Entries, &start);
        let stored = stored.find(|it| it.as_ref().map_or(true, |(key, _)| is_next(key))).transpose()?;
        let written = self.written_under(&prefix, start.clone()).find(|(key, _)| *key != start);
        Ok(stored.filter(|(key, _)| key.starts_with(&prefix)).into_iter().chain(written).min())
    }

    /// An account's header and entries, unless it is large.
    fn account(&self, account: &str) -> Result<Vec<Stored>, Stopped> {
        let Some(header) = self.record(account, None)? else { return Ok(Vec::new()) };
        let (prefix, mut items, mut room) = (item(&header)?.entry_prefix(0)?, vec![header], Room::default());
        self.tree.scan_under(Range::Entries, &prefix, |key, value| {
            let is_current = !self.written.contains_key(key);
            items.extend(is_current.then(|| (key.to_vec(), Bytes::copy_from_slice(value))));
            room.take(value)
        })?;
        items.extend(self.written_under(&prefix, prefix.clone()).take_while(|(_, value)| room.take(value)));
        items.sort();
        if room.is_exceeded() { Err(Stopped::Waits) } else { Ok(items) }
    }
}

/// A fork as one module reads it.
pub struct View<'a, 'c> {
    fork: &'a Fork,
    /// Absent for the running code.
    worker: Option<&'a mut Worker<'c>>,
    /// The accounts that a fold has converted.
    folded: BTreeMap<String, Bodies>,
    /// Why it stopped a call.
    pub stopped: Option<Stopped>,
    /// If present, it collects the undeclared differences in what it converts.
    pub undeclared: Option<Vec<Problem>>,
}

impl<'a, 'c> View<'a, 'c> {
    pub fn new(fork: &'a Fork, worker: Option<&'a mut Worker<'c>>) -> Self {
        Self { fork, worker, folded: BTreeMap::new(), stopped: None, undeclared: None }
    }

    /// A call's failure, if one of its guards does not hold.
    pub fn judge(&self, effects: &Effects) -> Result<Option<Failure>, Fault> {
        Ok(self.fork.books.borrow_mut().judge(&self.fork.tree, effects)?.1)
    }

    /// The records of an account with these keys or, in a fold, all of them.
    pub fn bodies<'k>(
        &mut self,
        account: &str,
        keys: impl Iterator<Item = &'k SubKey>,
    ) -> Result<Bodies, Stopped> {
        if let Some(all) = self.folded(account)? {
            return Ok(all.clone());
        }
        let stored = keys.filter_map(|key| self.fork.record(account, key.as_deref()).transpose());
        self.convert(account, stored.collect::<Result<_, _>>()?)
    }

    fn folded(&mut self, account: &str) -> Result<Option<&Bodies>, Stopped> {
        if self.worker.as_ref().is_some_and(|it| it.candidate.folds()) && !self.folded.contains_key(account) {
            let bodies = self.convert(account, self.fork.account(account)?)?;
            self.folded.insert(account.to_owned(), bodies);
        }
        Ok(self.folded.get(account))
    }

    fn convert(&mut self, account: &str, mut items: Vec<Stored>) -> Result<Bodies, Stopped> {
        if let Some(worker) = &mut self.worker {
            let new =
                worker.convert(&items)?.map_err(|failure| Stopped::Failed(account.to_owned(), failure))?;
            if let Some(undeclared) = &mut self.undeclared {
                undeclared.extend(worker.candidate.undeclared(
                    account,
                    [&items, &new],
                    worker.candidate.folds(),
                )?);
            }
            items = new;
        }
        let body =
            |stored| Ok(item(stored).map(|it| (it.entry.map(<[u8]>::to_vec), stored.1.slice_ref(it.body)))?);
        items.iter().map(body).collect()
    }

    fn body(&mut self, PlaceRef { account, entry }: PlaceRef<'_>) -> Result<Option<Bytes>, Stopped> {
        let key = entry.map(<[u8]>::to_vec);
        match self.folded(account)? {
            Some(all) => Ok(all.get(&key).cloned()),
            None => Ok(self.bodies(account, [&key].into_iter())?.remove(&key)),
        }
    }

    fn next(&mut self, account: &str, after: &[u8]) -> Result<Option<(Vec<u8>, Bytes)>, Stopped> {
        let next = match self.folded(account)? {
            Some(all) => {
                let mut later = all.range((Excluded(Some(after.to_vec())), Unbounded));
                later.next().map(|(key, body)| (key.clone(), body.clone()))
            }
            None => self.convert(account, Vec::from_iter(self.fork.next_entry(account, after)?))?.pop_first(),
        };
        Ok(next.and_then(|(key, body)| Some((key?, body))))
    }

    fn stop(&mut self, why: Stopped) -> Abort {
        self.stopped = Some(why);
        Abort
    }
}

impl Ledger for View<'_, '_> {
    fn get(&mut self, place: PlaceRef<'_>) -> Result<Option<Cow<'_, [u8]>>, Abort> {
        self.body(place).map(|body| body.map(|it| Vec::from(it).into())).map_err(|why| self.stop(why))
    }

    fn next_entry(&mut self, account: &str, after: &[u8]) -> Result<Option<(Vec<u8>, Bytes)>, Abort> {
        self.next(account, after).map_err(|why| self.stop(why))
    }

    fn register(&mut self, register: &Register, request: Request<'_>) -> Result<Option<Vec<u8>>, Abort> {
        let conversion = self.worker.as_ref().and_then(|worker| worker.candidate.conversion.as_ref());
        if conversion.is_some_and(|it| it.builds(register.number)) {
            return Err(self.stop(Stopped::Waits));
        }
        let answer = self.fork.books.borrow_mut().answer(&self.fork.tree, register, request);
        answer.map(|(_, answer)| answer).map_err(|fault| self.stop(fault.into()))
    }

    fn block(&self) -> Block {
        self.fork.block
    }
}
