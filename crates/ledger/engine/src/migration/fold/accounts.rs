//! Converts small stored accounts at once, and tells them from large ones.

use super::{FoldedRun, OldEntry, Packed, Unfolded};
use crate::{
    Converter, Fault,
    item::{ENTRY_PREFIX_BYTES, Item},
    weight,
};
use bytes::Bytes;
use std::collections::BTreeMap;
use stepwise_state::{Batch, Range, Scanner, Totals, Tree};

/// From this many entries on, it is worth asking the tree how many there are.
const MANY_ENTRIES: usize = 64;

/// A run takes no further account once their entries have this many bytes, so that it stays in the processor's cache.
const RUN_BYTES: u64 = 48 << 10;

/// Reads old accounts' entries from one tree.
pub(crate) struct Accounts<'a> {
    tree: &'a Tree,
    /// The most that a small account weighs.
    limit: u64,
}

/// How the conversion of one stored account went.
pub(crate) struct Whole {
    pub weight: u64,
    /// The keys of the old entries, unless it is large.
    pub old_keys: Vec<Vec<u8>>,
    pub old_bytes: u64,
    pub result: Result<Packed, Unfolded>,
}

impl<'a> Accounts<'a> {
    pub fn new(tree: &'a Tree, step_weight: u64) -> Self {
        Self { tree, limit: small_weight(step_weight) }
    }

    /// Converts the account of an old header, in memory. A giant is refused without reading much, since every query on it
    /// comes here.
    pub fn convert(&self, converter: &mut Converter, header: &Item<'_>) -> Result<Whole, Fault> {
        let (prefix, mut read) = (header.entry_start(0)?, Read::new(self.limit));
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
        let weight = entries.iter().map(|(_, value)| size_weight(value)).sum();
        Read { entries, weight, limit: self.limit }.convert(converter, header)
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

    /// Says whether the account may still be small.
    fn add(&mut self, entry: OldEntry) -> bool {
        self.weight += size_weight(&entry.1);
        self.entries.push(entry);
        self.weight <= self.limit
    }

    fn convert(self, converter: &mut Converter, header: &Item<'_>) -> Result<Whole, Fault> {
        if self.weight > self.limit {
            return Ok(Whole {
                weight: self.limit,
                old_keys: Vec::new(),
                old_bytes: 0,
                result: Err(Unfolded::Large),
            });
        }
        let entries = self.entries.iter().map(|(key, value)| (&key[..], &value[..]));
        let old_bytes = entries.clone().map(|(key, value)| (key.len() + value.len()) as u64).sum();
        let (weight, result) = converter.fold_packed(header, entries, self.limit)?;
        Ok(Whole {
            weight,
            old_keys: self.entries.into_iter().map(|(key, _)| key).collect(),
            old_bytes,
            result,
        })
    }
}

/// Converts many accounts in key order. It allocates little, since a sweep passes them all.
pub(crate) struct InOrder<'a> {
    tree: &'a Tree,
    scanner: Scanner<'a>,
    /// By their start, the entries that were [read apart](Self::read_apart), unless they take more than a page.
    apart: BTreeMap<[u8; ENTRY_PREFIX_BYTES], Option<Vec<OldEntry>>>,
    limit: u64,
    entries: Batch,
}

impl<'a> InOrder<'a> {
    pub fn new(tree: &'a Tree, step_weight: u64) -> Self {
        Self {
            tree,
            scanner: tree.scanner(Range::Entries),
            apart: BTreeMap::new(),
            limit: small_weight(step_weight),
            entries: Batch::default(),
        }
    }

    /// Reads the entries of some coming accounts, which are in key order and lie far apart. Their waits for the device
    /// overlap, and their pages are checked side by side.
    pub fn read_apart<'h>(&mut self, headers: impl Iterator<Item = Item<'h>>) -> Result<(), Fault> {
        let starts = headers.filter_map(|header| header.entry_start(0).ok());
        let starts = Vec::from_iter(starts.filter(|start| !self.apart.contains_key(start)));
        let entries = self.tree.few_under(Range::Entries, &starts)?;
        self.apart.extend(starts.into_iter().zip(entries));
        Ok(())
    }

    /// What [`Accounts::convert`] gives for one or more of these accounts, from the first on. The new headers go to
    /// `values`. The accounts up to the key `last` will follow.
    pub fn convert(
        &mut self,
        converter: &mut Converter,
        headers: &[Item<'_>],
        last: &[u8],
        values: &mut Vec<u8>,
    ) -> Result<FoldedRun, Fault> {
        let mut accounts = Vec::with_capacity(headers.len());
        if self.apart.is_empty() {
            self.scanner.expect(last);
        }
        self.entries.clear();
        for header in headers {
            let start = self.entries.len();
            if self.entries.totals(0..start).bytes > RUN_BYTES || !self.read(header)? {
                break;
            }
            accounts.push((*header, start..self.entries.len()));
        }
        let (entries, mut run) =
            (self.entries.iter().take(accounts.last().map_or(0, |it| it.1.end)), FoldedRun::default());
        match &accounts[..] {
            [] => run.accounts.extend(headers.first().map(|_| (self.limit, Err(Unfolded::Large)))),
            [(header, _)] => run.push(converter.fold_packed(header, entries, self.limit)?, values),
            _ => run = converter.fold_run(&accounts, &Vec::from_iter(entries), self.limit, values)?,
        }
        Ok(run)
    }

    /// Adds an account's entries to those read so far, and says whether it may be small.
    fn read(&mut self, header: &Item<'_>) -> Result<bool, Fault> {
        let (Self { scanner, apart, limit, entries, .. }, mut weight) = (self, 0);
        let mut add = |key: &[u8], value: &[u8]| {
            weight += size_weight(value);
            entries.push(key, value);
            weight <= *limit
        };
        let start = header.entry_start(0)?;
        match apart.get(&start) {
            Some(Some(few)) => _ = few.iter().all(|(key, value)| add(key, value)),
            _ => scanner.under(&start, add)?,
        }
        Ok(weight <= *limit)
    }
}

/// The most that a small account weighs.
pub(crate) fn small_weight(step_weight: u64) -> u64 {
    weight::SMALL_ACCOUNT.min(step_weight)
}

/// What an entry counts towards that before it is converted.
fn size_weight(value: &[u8]) -> u64 {
    weight::TYPICAL_ENTRY + 2 * weight::of_bytes(value.len())
}
