//! Converts small stored accounts at once, and tells them from large ones.

use super::{Folded, OldEntry, Unfolded};
use crate::{Converter, Fault, item::Item, weight};
use bytes::Bytes;
use std::iter::Peekable;
use stepwise_state::{Range, Totals, Tree};

/// Passing more entries than this takes longer than looking for the next account's.
const MAX_SKIPPED: usize = 256;

/// From this many entries on, it is worth asking the tree how many there are.
const MANY_ENTRIES: usize = 64;

type Entries = Peekable<Box<dyn Iterator<Item = stepwise_state::Result<OldEntry>>>>;

/// Reads old accounts' entries from one tree.
pub(crate) struct Accounts<'a> {
    tree: &'a Tree,
    /// The most that a small account weighs.
    limit: u64,
    /// The prefix that was read last, and the entries after those read.
    ahead: Option<(Vec<u8>, Entries)>,
}

/// How the conversion of one stored account went.
pub(crate) struct Whole {
    pub weight: u64,
    /// The keys of the old entries, unless it is large.
    pub old_keys: Vec<Vec<u8>>,
    pub result: Result<Folded, Unfolded>,
}

impl<'a> Accounts<'a> {
    pub fn new(tree: &'a Tree, step_weight: u64) -> Self {
        Self { tree, limit: weight::SMALL_ACCOUNT.min(step_weight), ahead: None }
    }

    /// Converts the account of an old header, in memory, as one of many in key order.
    pub fn convert_next(&mut self, converter: &mut Converter, header: &Item<'_>) -> Result<Whole, Fault> {
        let (prefix, mut read) = (header.entry_prefix(0)?, Read::new(self.limit));
        let stored = self.seek(prefix.clone());
        while let Some(entry) = stored.next_if(|it| it.as_ref().map_or(true, |it| it.0.starts_with(&prefix)))
            && read.add(entry?)
        {}
        read.convert(converter, header)
    }

    /// The same for an account on its own. A giant is refused without reading much, since every query on it
    /// comes here.
    pub fn convert(&self, converter: &mut Converter, header: &Item<'_>) -> Result<Whole, Fault> {
        let (prefix, mut read) = (header.entry_prefix(0)?, Read::new(self.limit));
        let mut totals = Ok(Totals::default());
        self.tree.scan_under(Range::Entries, &prefix, |key, value| {
            if read.entries.len() == MANY_ENTRIES {
                totals = self.tree.totals_under(Range::Entries, &prefix);
                if totals.as_ref().map_or(true, |it| it.items * weight::TYPICAL_ENTRY > self.limit) {
                    read.weight = u64::MAX;
                    return false;
                }
            }
            read.add((key.to_vec(), Bytes::copy_from_slice(value)))
        })?;
        totals?;
        read.convert(converter, header)
    }

    /// The same for an account whose entries were read beforehand.
    pub fn convert_with(
        &self,
        converter: &mut Converter,
        header: &Item<'_>,
        entries: Vec<OldEntry>,
    ) -> Result<Whole, Fault> {
        let weight = entries.iter().map(Read::weight_of).sum();
        Read { entries, weight, limit: self.limit }.convert(converter, header)
    }

    fn seek(&mut self, prefix: Vec<u8>) -> &mut Entries {
        let is_before =
            |it: &stepwise_state::Result<OldEntry>| it.as_ref().is_ok_and(|(key, _)| *key < prefix);
        let near = self.ahead.take().filter(|(last, _)| *last < prefix).and_then(|(_, mut entries)| {
            (0..MAX_SKIPPED).any(|_| entries.next_if(is_before).is_none()).then_some(entries)
        });
        let entries = near.unwrap_or_else(|| {
            let entries: Box<dyn Iterator<Item = _>> = Box::new(self.tree.items(Range::Entries, &prefix));
            entries.peekable()
        });
        &mut self.ahead.insert((prefix, entries)).1
    }
}

/// An account's entries so far, and what their size alone makes it weigh.
struct Read {
    entries: Vec<OldEntry>,
    weight: u64,
    limit: u64,
}

impl Read {
    fn new(limit: u64) -> Self {
        Self { entries: Vec::new(), weight: 0, limit }
    }

    fn weight_of((_, value): &OldEntry) -> u64 {
        weight::TYPICAL_ENTRY + 2 * weight::of_bytes(value.len())
    }

    /// Says whether the account may still be small.
    fn add(&mut self, entry: OldEntry) -> bool {
        self.weight += Self::weight_of(&entry);
        self.entries.push(entry);
        self.weight <= self.limit
    }

    fn convert(self, converter: &mut Converter, header: &Item<'_>) -> Result<Whole, Fault> {
        if self.weight > self.limit {
            return Ok(Whole { weight: self.limit, old_keys: Vec::new(), result: Err(Unfolded::Large) });
        }
        let (weight, result) = converter.fold(header, &self.entries, self.limit)?;
        Ok(Whole { weight, old_keys: self.entries.into_iter().map(|(key, _)| key).collect(), result })
    }
}
