//! What a conversion adds to the state, by a sample of real items.
//!
//! The sample is even over the items, and not over their keys, so an account has as large a part in it as in the ledger.

use crate::{
    Conversion, Converter, Fault, State,
    item::Item,
    migration::{fold::MAX_DEMANDED, handovers::Handovers, room::ledger_bytes},
    registers::{CellList, Recounter},
    weight,
};
use std::{collections::BTreeMap, iter};
use stepwise_state::{Batch, Range, Tree};
use stepwise_types::Hash;
use stepwise_vm::limits::NATIVE_STACK_BYTES;

/// The sample of a range takes so many items at each of so many places.
const PLACE_BITS: u32 = 10;
const RUN_ITEMS: u64 = 4;

/// It ends early at this weight, since code that skips its trial may be as slow as it likes.
const MOST_WEIGHT: u64 = 1 << 30;

/// So many of an account's entries show what a fold makes of all.
const FOLDED_ENTRIES: usize = 256;

/// The accounts that have this part of all entries are looked for.
const LARGE_PART: u64 = 1024;

/// Code that cannot be tried is taken to add this part of the ledger.
const UNTRIED_PART: u64 = 4;

/// What a conversion adds, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Growth {
    /// To the records, and to the list of changed owners.
    pub records: u64,
    /// The cells of the registers that it builds.
    pub cells: u64,
    /// The old entries of the largest accounts, which a fold keeps until it has made all the new ones.
    pub large_accounts: u64,
    /// The old items whose files [outlast them](Tree::scattered_bytes).
    pub scattered: u64,
}

impl State {
    /// That of the pending upgrade if it changes the layout, or else what is left of the open migration's. Code that is not
    /// on chain yet, or that this machine cannot run, is taken to add a quarter.
    pub fn growth(&self) -> Result<Growth, Fault> {
        let converting = self.system.pending.as_ref().filter(|it| it.upgrade.layout != self.system.layout);
        if let Some(pending) = converting
            && !(pending.code_stored && self.can_run(&pending.upgrade.code_hash)?)
        {
            let (records, scattered) = (ledger_bytes(&self.tree) / UNTRIED_PART, scattered(&self.tree)?);
            return Ok(Growth { records, scattered, ..Growth::default() });
        }
        let system = if converting.is_some() { self.as_if_enacted().system } else { self.system.clone() };
        let Some(migration) = system.open_migration() else { return Ok(Growth::default()) };
        let conversion = self.conversion_of(migration)?;
        let mut sampler = Sampler {
            tree: &self.tree,
            folds: conversion.folds(),
            converter: conversion.converter()?,
            recounter: migration.whole().map(|_| Recounter::new(&conversion)).transpose()?,
            handovers: Handovers::of(&conversion, &self.tree, self.params().step_weight),
        };
        let (headers, entries) = (sampler.sample(Range::Headers)?, sampler.sample(Range::Entries)?);
        // A sweep of single items has all the headers' growth before it comes to any entry.
        let records =
            (headers.records + entries.records).max(if sampler.folds { 0 } else { headers.records });
        Ok(Growth {
            records: records.try_into().unwrap_or(0),
            cells: headers.cells + entries.cells,
            large_accounts: large_accounts(&self.tree, &conversion)?,
            scattered: scattered(&self.tree)?,
        })
    }

    fn can_run(&self, code: &Hash) -> Result<bool, Fault> {
        match self.compiled(code) {
            Err(Fault::Vm(_)) => Ok(false),
            runtime => Ok(runtime?.native_stack_bytes().is_none_or(|it| it <= NATIVE_STACK_BYTES as u64)),
        }
    }
}

/// A fold goes through both ranges at once.
fn scattered(tree: &Tree) -> Result<u64, Fault> {
    Ok(tree.scattered_bytes(Range::Headers)? + tree.scattered_bytes(Range::Entries)?)
}

/// The size of as many of the largest accounts as can have jobs at once.
fn large_accounts(tree: &Tree, conversion: &Conversion) -> Result<u64, Fault> {
    if !conversion.folds() {
        return Ok(0);
    }
    let least = (tree.totals(Range::Entries).items / LARGE_PART).max(1);
    let crowded = tree.crowded(Range::Entries, size_of::<Hash>(), least)?.into_iter().map(|(_, it)| it);
    let mut sizes = Vec::from_iter(crowded.map(|it| it.bytes));
    sizes.sort_unstable();
    Ok(sizes.iter().rev().take(MAX_DEMANDED).sum())
}

struct Sampler<'a> {
    tree: &'a Tree,
    folds: bool,
    converter: Converter,
    /// For items that are converted already, while their cells are yet to be stored.
    recounter: Option<Recounter>,
    handovers: Option<Handovers<'a>>,
}

/// What all items of a range add.
struct Estimate {
    records: i128,
    cells: u64,
}

/// What one item adds.
#[derive(Default)]
struct Added {
    bytes: i128,
    /// Unknown for an account of which only a part was folded.
    cells: Option<CellList>,
    weight: u64,
}

impl Sampler<'_> {
    fn sample(&mut self, range: Range) -> Result<Estimate, Fault> {
        let items = self.tree.totals(range).items;
        let (mut sampled, mut bytes, mut weight) = (0, 0, 0);
        // For each cell, its size and how often it came.
        let (mut counted, mut cells) = (0, BTreeMap::<Vec<u8>, (u64, u64)>::new());
        // In this order the places are even wherever it ends.
        for place in (0..1u64 << PLACE_BITS).map(|it| it.reverse_bits() >> (u64::BITS - PLACE_BITS)) {
            let [first, end] = [place, place + 1].map(|place| (place * items) >> PLACE_BITS);
            if first == end || weight > MOST_WEIGHT {
                continue;
            }
            let Some((from, _)) = self.tree.nth(range, first)? else { continue };
            for stored in self.tree.items(range, &from).take((end - first).min(RUN_ITEMS) as usize) {
                let (key, value) = stored?;
                let added = self.added_by(&Item::parse(range, &key, &value)?)?;
                (sampled, bytes, weight) = (sampled + 1, bytes + added.bytes, weight + added.weight);
                counted += u64::from(added.cells.is_some());
                for (key, amount) in added.cells.iter().flat_map(CellList::iter) {
                    cells.entry(key.to_vec()).or_insert(((key.len() + amount.len()) as u64, 0)).1 += 1;
                }
            }
        }
        // A cell that several items of the sample share is a sum that the others share too.
        let in_all = |(size, times): (u64, u64)| if times > 1 { size } else { size * items / counted };
        Ok(Estimate {
            records: bytes * i128::from(items) / sampled.max(1),
            cells: cells.into_values().map(in_all).sum(),
        })
    }

    fn added_by(&mut self, item: &Item<'_>) -> Result<Added, Fault> {
        if item.layout == self.converter.to {
            let mut cells = CellList::default();
            self.recounter.iter_mut().try_for_each(|it| it.count(&[*item], &mut cells))?;
            return Ok(Added { cells: Some(cells), ..Added::default() });
        }
        let mut added = if self.folds { self.fold(item)? } else { self.convert(item)? };
        if let Some(handovers) = self.handovers {
            added.bytes += i128::from(handovers.bytes_for(&mut self.converter, item)?);
        }
        Ok(added)
    }

    fn convert(&mut self, item: &Item<'_>) -> Result<Added, Fault> {
        let mut new = Vec::new();
        let converted = self.converter.convert(item, &mut new)?;
        let old = item.envelope_bytes() + item.body.len();
        let bytes = if converted.failure.is_none() { new.len() as i128 - old as i128 } else { 0 };
        Ok(Added { bytes, cells: Some(self.converter.entering().clone()), weight: converted.weight })
    }

    /// Each item of an account has an equal share in what that grows by. Its cells are the header's.
    fn fold(&mut self, item: &Item<'_>) -> Result<Added, Fault> {
        let key = item.account_key;
        let Some(value) = self.tree.get(Range::Headers, key)? else { return Ok(Added::default()) };
        let header = Item::parse(Range::Headers, key, &value)?;
        if header.layout == self.converter.to {
            return Ok(Added::default());
        }
        let (prefix, mut entries, mut old) = (header.entry_start(0)?, Vec::new(), 0);
        self.tree.scan_under(Range::Entries, &prefix, |key, value| {
            old += key.len() + value.len();
            entries.push((key.to_vec(), value.to_vec().into()));
            entries.len() < FOLDED_ENTRIES
        })?;
        let (count, mut new) = (entries.len(), 0);
        let made = |batch: &Batch| {
            new += batch.totals(0..batch.len()).bytes;
            Ok::<_, Fault>(())
        };
        let (weight, folded) = self.converter.fold_in_parts(0, &header, iter::once(Ok(entries)), made)?;
        // Without the rest of its entries, a large account's money need not add up.
        if folded.is_err() && count < FOLDED_ENTRIES {
            return Ok(Added { weight, ..Added::default() });
        }
        let in_header = folded.as_ref().map_or(0, |it| it.len() as i128 - value.len() as i128);
        let (bytes, shares) = (in_header + i128::from(new) - old as i128, 1 + count as i128);
        let has_cells = folded.is_ok() && item.entry.is_none();
        Ok(Added {
            // It rounds up.
            bytes: (bytes + shares - 1).div_euclid(shares),
            cells: has_cells.then(|| self.converter.entering().clone()),
            weight: weight.max(weight::RANDOM_READ),
        })
    }
}
