//! A finalized state with a block's writes so far, as the running code and as the candidate would read it.
//!
//! Only the running code's writes are kept. The candidate reads their conversion, so each of its calls starts from
//! the real ledger, and one difference never causes another.

use crate::{
    candidate::{Extent, Room, Stored, Worker, item},
    count::{Counted, book},
};
use bytes::Bytes;
use std::{
    borrow::Cow,
    collections::{BTreeMap, HashMap},
    ops::Bound::{Excluded, Unbounded},
};
use stepwise_engine::{
    Fault,
    item::{ENTRY_PREFIX_BYTES, Item, account_key, entry_value, header_value},
    registers::{Books, Effects},
};
use stepwise_inspect::Problem;
use stepwise_state::{Range, Tree};
use stepwise_types::{Hash, Layout};
use stepwise_vm::{
    Abort, Block, Failure, Ledger, PlaceRef, Writes,
    abi::{Register, Request},
};

/// What was read or converted for earlier calls is forgotten once it has about this many bytes.
const REMEMBERED_BYTES: usize = 32 << 20;

/// What a record takes in memory beside its value.
const RECORD_BYTES: usize = 150;

/// An entry's sub-key, or nothing for the header.
pub type SubKey = Option<Vec<u8>>;

/// Some records of one account.
pub type Bodies = BTreeMap<SubKey, Bytes>;

/// Why a call cannot be compared.
pub enum Stopped {
    /// In a fold, it needs an account that is too large to convert for one call.
    TooLarge,
    /// It needs the new register with this number, which has not been counted.
    Uncounted(u8),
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
    /// The place of each account that a call has named.
    places: HashMap<String, usize>,
    accounts: Vec<Account>,
    remembered_bytes: usize,
    pub books: Books,
    /// The new registers before the block, as far as they are counted.
    pub counted: Option<Counted>,
    /// How much larger than usual an account may be that is folded for the present call.
    pub room: usize,
}

/// One account, as the running code has left it.
struct Account {
    key: Hash,
    header: Option<Bytes>,
    /// The stored values of the entries that calls wrote, by their whole keys.
    written: BTreeMap<Vec<u8>, Option<Bytes>>,
    /// In a fold, its entries before the block, once they have been read.
    stored: Option<Vec<Stored>>,
    /// The largest room that they have not fitted.
    exceeds: usize,
    /// The conversions of some of its records. In a fold it has all or none.
    converted: Bodies,
}

impl Account {
    fn header(&self) -> Result<Option<Item<'_>>, Fault> {
        self.header.as_ref().map(|value| Item::parse(Range::Headers, &self.key.0, value)).transpose()
    }

    /// The whole key of an entry, if there is a header.
    fn key_of(&self, sub_key: &[u8]) -> Result<Option<Vec<u8>>, Fault> {
        self.header()?.map(|header| Ok([&header.entry_start(0)?, sub_key].concat())).transpose()
    }

    fn record(&self, tree: &Tree, sub_key: Option<&[u8]>) -> Result<Option<Stored>, Fault> {
        let Some(sub_key) = sub_key else { return Ok(self.header.clone().map(|it| (self.key.0.into(), it))) };
        let Some(key) = self.key_of(sub_key)? else { return Ok(None) };
        let value = self.written.get(&key).cloned().map_or_else(|| tree.get(Range::Entries, &key), Ok)?;
        Ok(value.map(|value| (key, value)))
    }

    fn written_after(&self, key: &[u8]) -> impl Iterator<Item = Stored> {
        let later = self.written.range::<[u8], _>((Excluded(key), Unbounded));
        later.filter_map(|(key, value)| Some((key.clone(), value.clone()?)))
    }

    fn next_entry(&self, tree: &Tree, after: &[u8]) -> Result<Option<Stored>, Fault> {
        let Some(start) = self.key_of(after)? else { return Ok(None) };
        let is_next = |key: &Vec<u8>| *key != start && !self.written.contains_key(key);
        let mut stored = tree.items(Range::Entries, &start);
        let stored = stored.find(|it| it.as_ref().map_or(true, |(key, _)| is_next(key))).transpose()?;
        let stored = stored.filter(|(key, _)| key.starts_with(&start[..ENTRY_PREFIX_BYTES]));
        Ok(stored.into_iter().chain(self.written_after(&start).next()).min())
    }

    /// Its header and entries, unless they exceed a room of this `size`.
    fn whole(&mut self, tree: &Tree, size: usize) -> Result<Vec<Stored>, Stopped> {
        let Some((header, prefix)) = self.record(tree, None)?.zip(self.key_of(&[])?) else {
            return Ok(Vec::new());
        };
        if self.stored.is_none() && self.exceeds < size {
            let (mut entries, mut room) = (Vec::new(), Room::times(size));
            tree.scan_under(Range::Entries, &prefix, |key, value| {
                entries.push((key.to_vec(), Bytes::copy_from_slice(value)));
                room.take(value)
            })?;
            if room.is_exceeded() { self.exceeds = size } else { self.stored = Some(entries) }
        }
        let stored = self.stored.as_ref().filter(|_| self.exceeds < size).ok_or(Stopped::TooLarge)?;
        let (kept, mut room) =
            (stored.iter().filter(|it| !self.written.contains_key(&it.0)), Room::times(size));
        let entries = kept.cloned().chain(self.written_after(&prefix)).take_while(|it| room.take(&it.1));
        let mut items = Vec::from_iter([header].into_iter().chain(entries));
        items.sort();
        if room.is_exceeded() {
            self.exceeds = size;
            return Err(Stopped::TooLarge);
        }
        Ok(items)
    }
}

impl Fork {
    pub fn new(tree: Tree, layout: Layout, block: Block) -> Self {
        let (places, accounts, books) = Default::default();
        Self { tree, layout, block, places, accounts, remembered_bytes: 0, books, counted: None, room: 1 }
    }

    /// The state before the block.
    pub fn parent(&self) -> &Tree {
        &self.tree
    }

    /// The same fork without any writes.
    pub fn afresh(&self) -> Self {
        Self::new(self.tree.clone(), self.layout, self.block)
    }

    #[inline]
    fn account(&mut self, id: &str) -> Result<(&mut Account, &Tree), Fault> {
        let place = match self.places.get(id) {
            Some(place) => *place,
            None => {
                let (key, (written, stored, converted)) = (account_key(id), Default::default());
                let header = self.tree.get(Range::Headers, &key.0)?;
                self.remembered_bytes += header.as_ref().map_or(0, Bytes::len);
                self.places.insert(id.to_owned(), self.accounts.len());
                self.accounts.push(Account { key, header, written, stored, exceeds: 0, converted });
                self.accounts.len() - 1
            }
        };
        Ok((&mut self.accounts[place], &self.tree))
    }

    /// Bounds its memory, between two calls.
    pub fn tidy(&mut self) {
        if self.remembered_bytes > REMEMBERED_BYTES {
            self.accounts.iter_mut().for_each(|it| (it.stored, it.converted) = Default::default());
            self.remembered_bytes = 0;
        }
    }

    pub fn write(&mut self, worker: &mut Worker, writes: &Writes) -> Result<(), Fault> {
        self.count(worker, writes, -1)?;
        self.store(writes, worker.candidate.folds())?;
        self.count(worker, writes, 1)
    }

    /// Books the records in the places of `writes` in the new registers, with this `sign`.
    fn count(&mut self, worker: &mut Worker, writes: &Writes, sign: i8) -> Result<(), Fault> {
        let Some(converter) = worker.converter.as_mut().filter(|_| self.counted.is_some()) else {
            return Ok(());
        };
        for (place, _) in writes {
            if let Some((record, counted)) =
                self.record(&place.account, place.entry.as_deref())?.zip(self.counted.as_ref())
            {
                book(converter, &counted.registers, (&record, sign), Some(&place.account), &mut self.books)?;
            }
        }
        Ok(())
    }

    fn store(&mut self, writes: &Writes, folds: bool) -> Result<(), Fault> {
        for (place, body) in writes {
            let (id, layout) = (&place.account, self.layout);
            let (account, _) = self.account(id)?;
            match folds {
                true => account.converted.clear(),
                false => _ = account.converted.remove(&place.entry),
            }
            let generation = account.header()?.map_or(Ok(0), |header| header.account().map(|it| it.1))?;
            let header = |body: &[u8]| Bytes::from(header_value(layout, generation, id, body));
            match &place.entry {
                None => account.header = body.as_deref().map(header),
                Some(sub_key) => {
                    // The settings get their empty header with their first entry.
                    account.header.get_or_insert_with(|| header(&[]));
                    let value = body.as_ref().map(|body| entry_value(layout, body).into());
                    account.written.extend(account.key_of(sub_key)?.map(|key| (key, value)));
                }
            }
        }
        Ok(())
    }

    pub fn record(&mut self, account: &str, sub_key: Option<&[u8]>) -> Result<Option<Stored>, Fault> {
        let (account, tree) = self.account(account)?;
        account.record(tree, sub_key)
    }

    /// The records of an account with these keys or, in a fold, all of them, as the candidate would read them.
    pub fn converted(&mut self, worker: &mut Worker, id: &str, keys: &[SubKey]) -> Result<Bodies, Stopped> {
        let folds = worker.candidate.folds();
        let known = self.convert(worker, id, keys, None)?;
        let wanted = keys.iter().filter_map(|key| Some((key.clone(), known.get(key)?.clone())));
        Ok(if folds { known.clone() } else { wanted.collect() })
    }

    /// The account's conversions, with those records among them. If it is to collect the `undeclared` differences,
    /// it converts them anew.
    pub fn convert(
        &mut self,
        worker: &mut Worker,
        id: &str,
        keys: &[SubKey],
        undeclared: Option<&mut Vec<Problem>>,
    ) -> Result<&Bodies, Stopped> {
        let (room, (account, tree), candidate) = (self.room, self.account(id)?, worker.candidate);
        let old = match candidate.folds() {
            true if undeclared.is_none() && !account.converted.is_empty() => Vec::new(),
            true => account.whole(tree, room)?,
            false => {
                let due =
                    keys.iter().filter(|key| undeclared.is_some() || !account.converted.contains_key(key));
                due.filter_map(|key| account.record(tree, key.as_deref()).transpose())
                    .collect::<Result<_, _>>()?
            }
        };
        if !old.is_empty() {
            let new = worker.convert(&old)?.map_err(|failure| Stopped::Failed(id.to_owned(), failure))?;
            if let Some(undeclared) = undeclared {
                let extent = if candidate.folds() { Extent::Account } else { Extent::Items };
                undeclared.extend(candidate.undeclared(id, [&old, &new], extent)?);
            }
            for stored in &new {
                let Item { entry, body, .. } = item(stored)?;
                account.converted.insert(entry.map(<[u8]>::to_vec), stored.1.slice_ref(body));
            }
            self.remembered_bytes +=
                old.iter().chain(&new).map(|it| RECORD_BYTES + it.1.len()).sum::<usize>();
        }
        Ok(&self.account(id)?.0.converted)
    }
}

/// A fork as one module reads it.
pub struct View<'a, 'c> {
    fork: &'a mut Fork,
    /// Absent for the running code.
    worker: Option<&'a mut Worker<'c>>,
    /// What it has read last.
    body: Option<Bytes>,
    /// Why it stopped a call.
    pub stopped: Option<Stopped>,
}

impl<'a, 'c> View<'a, 'c> {
    pub fn new(fork: &'a mut Fork, worker: Option<&'a mut Worker<'c>>) -> Self {
        Self { fork, worker, body: None, stopped: None }
    }

    /// A call's failure, if one of its guards does not hold.
    pub fn judge(&mut self, effects: &Effects) -> Result<Option<Failure>, Stopped> {
        for cell in effects.guarded() {
            let (books, tree) = self.books_of(cell[0])?;
            // The books keep what they have read.
            books.amount(tree, cell)?;
        }
        Ok(self.fork.books.judge(&self.fork.tree, effects)?.1)
    }

    /// The books, and the tree in which a register's cells are stored.
    fn books_of(&mut self, number: u8) -> Result<(&mut Books, &Tree), Stopped> {
        let conversion = self.worker.as_ref().and_then(|worker| worker.candidate.conversion.as_ref());
        let Fork { books, tree, counted, .. } = self.fork;
        if !conversion.is_some_and(|it| it.builds(number)) {
            return Ok((books, tree));
        }
        let counted = counted.as_ref().filter(|it| it.registers.iter().any(|it| it.number == number));
        Ok((books, &counted.ok_or(Stopped::Uncounted(number))?.tree))
    }

    fn body(&mut self, PlaceRef { account, entry }: PlaceRef<'_>) -> Result<Option<Bytes>, Stopped> {
        match &mut self.worker {
            Some(worker) => {
                let key = [entry.map(<[u8]>::to_vec)];
                Ok(self.fork.convert(worker, account, &key, None)?.get(&key[0]).cloned())
            }
            None => {
                let stored = self.fork.record(account, entry)?;
                Ok(stored.map(|stored| item(&stored).map(|it| stored.1.slice_ref(it.body))).transpose()?)
            }
        }
    }

    fn next(&mut self, account: &str, after: &[u8]) -> Result<Option<(Vec<u8>, Bytes)>, Stopped> {
        if let Some(worker) = self.worker.as_mut().filter(|it| it.candidate.folds()) {
            let all = self.fork.convert(worker, account, &[], None)?;
            let next = all.range((Excluded(Some(after.to_vec())), Unbounded)).next();
            return Ok(next.and_then(|(key, body)| Some((key.clone()?, body.clone()))));
        }
        let (own, tree) = self.fork.account(account)?;
        let Some((key, _)) = own.next_entry(tree, after)? else { return Ok(None) };
        let entry = &key[ENTRY_PREFIX_BYTES..];
        Ok(self.body(PlaceRef { account, entry: Some(entry) })?.map(|body| (entry.to_vec(), body)))
    }

    fn stop(&mut self, why: Stopped) -> Abort {
        self.stopped = Some(why);
        Abort
    }
}

impl Ledger for View<'_, '_> {
    fn get(&mut self, place: PlaceRef<'_>) -> Result<Option<Cow<'_, [u8]>>, Abort> {
        self.body = self.body(place).map_err(|why| self.stop(why))?;
        Ok(self.body.as_deref().map(Cow::Borrowed))
    }

    fn next_entry(&mut self, account: &str, after: &[u8]) -> Result<Option<(Vec<u8>, Bytes)>, Abort> {
        self.next(account, after).map_err(|why| self.stop(why))
    }

    fn register(&mut self, register: &Register, request: Request<'_>) -> Result<Option<Vec<u8>>, Abort> {
        let answer = self
            .books_of(register.number)
            .and_then(|(books, tree)| Ok(books.answer(tree, register, request)?));
        answer.map(|(_, answer)| answer).map_err(|why| self.stop(why))
    }

    fn block(&self) -> Block {
        self.fork.block
    }
}
