//! One account of a [fork](crate::fork), as the running code has left it.

use crate::{
    candidate::{Room, Stored},
    converted::Converted,
    vacancy::Vacancy,
};
use bytes::Bytes;
use foldhash::fast::RandomState;
use std::{
    collections::{BTreeMap, HashMap},
    ops::Bound::{Excluded, Unbounded},
};
use stepwise_engine::{
    AccountRun, Fault,
    item::{ENTRY_PREFIX_BYTES, Item, entry_value, header_value},
};
use stepwise_state::{Range, Tree};
use stepwise_types::{Hash, Layout};

/// The state before a block.
pub struct Parent {
    pub tree: Tree,
    /// The entries that the block has read of it.
    pub entries: HashMap<Vec<u8>, Option<Bytes>, RandomState>,
    pub vacancy: Option<Vacancy>,
}

#[derive(Default)]
pub struct Account {
    key: Hash,
    header: Option<Bytes>,
    /// The stored values of the entries that calls wrote, by their whole keys.
    written: BTreeMap<Vec<u8>, Option<Bytes>>,
    /// In a fold, all its entries, once they have been read.
    entries: Option<Vec<Stored>>,
    /// The largest room that they have not fitted.
    exceeds: usize,
    pub converted: Converted,
}

impl Account {
    pub fn new(key: Hash, header: Option<Bytes>) -> Self {
        Self { key, header, ..Self::default() }
    }

    pub fn header(&self) -> Result<Option<Item<'_>>, Fault> {
        self.header.as_ref().map(|value| Item::parse(Range::Headers, &self.key.0, value)).transpose()
    }

    /// The whole key of an entry, if there is a header.
    fn key_of(&self, sub_key: &[u8]) -> Result<Option<Vec<u8>>, Fault> {
        self.header()?.map(|header| Ok([&header.entry_start(0)?, sub_key].concat())).transpose()
    }

    pub fn record(&self, parent: &Parent, sub_key: Option<&[u8]>) -> Result<Option<Stored>, Fault> {
        let Some(sub_key) = sub_key else { return Ok(self.header.clone().map(|it| (self.key.0.into(), it))) };
        let Some(key) = self.key_of(sub_key)? else { return Ok(None) };
        let known = self.written.get(&key).or_else(|| parent.entries.get(&key));
        let value = known.cloned().map_or_else(|| parent.tree.get(Range::Entries, &key), Ok)?;
        Ok(value.map(|value| (key, value)))
    }

    fn written_after(&self, key: &[u8]) -> impl Iterator<Item = Stored> {
        let later = self.written.range::<[u8], _>((Excluded(key), Unbounded));
        later.filter_map(|(key, value)| Some((key.clone(), value.clone()?)))
    }

    pub fn next_entry(&self, tree: &Tree, after: &[u8]) -> Result<Option<Stored>, Fault> {
        let Some(start) = self.key_of(after)? else { return Ok(None) };
        let is_next = |key: &Vec<u8>| *key != start && !self.written.contains_key(key);
        let mut stored = tree.items(Range::Entries, &start);
        let stored = stored.find(|it| it.as_ref().map_or(true, |(key, _)| is_next(key))).transpose()?;
        let stored = stored.filter(|(key, _)| key.starts_with(&start[..ENTRY_PREFIX_BYTES]));
        Ok(stored.into_iter().chain(self.written_after(&start).next()).min())
    }

    /// Stores a record's new body in this `layout`, or deletes it.
    pub fn write(
        &mut self,
        (id, layout): (&str, Layout),
        sub_key: Option<&[u8]>,
        body: Option<&[u8]>,
    ) -> Result<(), Fault> {
        self.converted.outdate(sub_key);
        let generation = self.header()?.map_or(Ok(0), |header| header.account().map(|it| it.1))?;
        let header = |body: &[u8]| Bytes::from(header_value(layout, generation, id, body));
        let Some(sub_key) = sub_key else {
            self.header = body.map(header);
            // It may come back in another generation.
            self.entries.take_if(|_| body.is_none());
            return Ok(());
        };
        // The settings get their empty header with their first entry.
        self.header.get_or_insert_with(|| header(&[]));
        let key = self.key_of(sub_key)?.expect("it has a header");
        let value = body.map(|body| Bytes::from(entry_value(layout, body)));
        if let Some(entries) = &mut self.entries {
            let at = entries.partition_point(|it| it.0 < key);
            let replaced = usize::from(entries.get(at).is_some_and(|it| it.0 == key));
            entries.splice(at..at + replaced, value.clone().map(|value| (key.clone(), value)));
        }
        self.written.insert(key, value);
        Ok(())
    }

    /// The start of its entries' keys, if they are still to be read for a room of this `size`. Where the `parent` is known to
    /// have none, they need no read.
    pub fn unread_prefix(&mut self, parent: &Parent, size: usize) -> Result<Option<Vec<u8>>, Fault> {
        let is_unread = self.entries.is_none() && self.exceeds < size;
        let Some(prefix) = self.key_of(&[])?.filter(|_| is_unread) else { return Ok(None) };
        if parent.vacancy.as_ref().is_some_and(|it| it.has(&self.key)) {
            self.take_entries(&prefix, Vec::new());
            return Ok(None);
        }
        Ok(Some(prefix))
    }

    /// Takes all the entries that were `stored` under that `prefix` before the block.
    pub fn take_entries(&mut self, prefix: &[u8], mut stored: Vec<Stored>) {
        if !self.written.is_empty() {
            stored.retain(|it| !self.written.contains_key(&it.0));
            stored.extend(self.written_after(prefix).filter(|it| it.0.starts_with(prefix)));
            stored.sort();
        }
        self.entries = Some(stored);
    }

    /// Reads them, unless they exceed a room of this `size`.
    pub fn read_entries(&mut self, parent: &Parent, size: usize) -> Result<(), Fault> {
        let Some(prefix) = self.unread_prefix(parent, size)? else { return Ok(()) };
        let (mut stored, mut room) = (Vec::new(), Room::times(size));
        parent.tree.scan_under(Range::Entries, &prefix, |key, value| {
            stored.push((key.to_vec(), Bytes::copy_from_slice(value)));
            room.take(value)
        })?;
        if room.is_exceeded() {
            self.exceeds = size;
        } else {
            self.take_entries(&prefix, stored);
        }
        Ok(())
    }

    /// Whether all its entries have been read, and fit a room of this `size`.
    pub fn fits(&mut self, size: usize) -> bool {
        let Some(entries) = self.entries.as_ref().filter(|_| self.exceeds < size) else { return false };
        let mut room = Room::times(size);
        if !entries.iter().all(|(_, value)| room.take(value)) {
            self.exceeds = size;
        }
        self.exceeds < size
    }

    /// Adds its header to a `run`, with all its entries if they have been read. Says whether it has a header.
    pub fn push_to(&self, run: &mut AccountRun) -> bool {
        let Some(header) = &self.header else { return false };
        run.push_header(&self.key.0, header);
        self.entries.iter().flatten().for_each(|(key, value)| run.push_entry(key, value));
        true
    }

    /// Frees what can be read or converted again.
    pub fn forget(&mut self) {
        (self.entries, self.converted) = Default::default();
    }
}
