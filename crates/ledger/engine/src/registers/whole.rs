//! Builds new indexes and sums whole, from protocol 6 on.
//!
//! No conversion stores its cells. Once every item is converted, the sweep goes through the keys of the new registers,
//! and replaces what is stored there, which is only what calls have added since H, by the count over all records. A
//! stager has that count ready. A block that lacks it counts for itself.

use super::{CellList, Cells, Counter, counter::has};
use crate::{Conversion, Converter, Fault, Migration, item::Item};
use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use stepwise_state::{Batch, Excerpt, Range, Spans, Tree};
use stepwise_types::Hash;
use stepwise_vm::abi::Register;

/// So many cells count as one item against a ceiling.
pub(crate) const CELLS_PER_ITEM: u64 = 32;

/// Records are read and counted so many at a time, and a thread takes so many of those batches.
const BATCH_RECORDS: usize = 512;
const SHARE_RECORDS: u64 = 8 * BATCH_RECORDS as u64;

/// A block that counts for itself takes so many records at once, and keeps so many cells in one scan of them all.
const ROUND_RECORDS: u64 = 1 << 16;
const SCAN_CELLS: u64 = 4 << 20;

/// How far the new registers are complete.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Whole {
    /// The ledger's root before H. The count less the stored cells is the same in every state that descends from it.
    pub origin: Hash,
    /// The first key that is not complete.
    pub next: Vec<u8>,
}

/// The cells that a chunk has completed.
pub(crate) struct Completed {
    pub tree: Tree,
    /// The first key that it has left, unless the registers are complete.
    pub next: Option<Vec<u8>>,
    pub cells: u64,
}

/// Gives the cells that records have in the new registers, on one thread. An old record counts as its conversion.
pub(crate) struct Recounter {
    built: Vec<Register>,
    counter: Counter,
    converter: Converter,
}

impl Migration {
    /// How far its registers are complete, if it builds them whole and has yet to finish.
    pub fn whole(&self) -> Option<&Whole> {
        self.filing.as_ref()?.whole.as_ref()
    }
}

impl Recounter {
    /// In a fold it must meet no old record.
    pub fn new(conversion: &Conversion) -> Result<Self, Fault> {
        let (counter, converter) = (Counter::new(conversion.definers())?, conversion.converter()?);
        Ok(Self { built: conversion.plan().built, counter, converter })
    }

    /// Adds those of `items` to `out`.
    pub fn count(&mut self, items: &[Item<'_>], out: &mut CellList) -> Result<(), Fault> {
        let to = self.converter.to;
        for same in items.chunk_by(|a, b| a.layout == b.layout) {
            if same[0].layout == to {
                self.counter.count_run(same, |number| has(&self.built, number).into(), out)?;
                continue;
            }
            for old in same {
                self.converter.convert(old, &mut Vec::new())?;
                out.add(self.converter.entering());
            }
        }
        Ok(())
    }
}

impl Conversion {
    /// The ranges whose records feed the new registers.
    pub(crate) fn counted_ranges(&self) -> &'static [Range] {
        let has_entries = self.plan().built.iter().any(Register::is_of_entries);
        &[Range::Headers, Range::Entries][..1 + usize::from(has_entries)]
    }

    /// The keys of the new registers.
    pub(crate) fn built_keys(&self) -> Spans {
        let numbers = Vec::from_iter(self.plan().built.iter().map(|it| [it.number]));
        numbers.iter().fold(Spans::default(), |all, number| all.or(&Spans::under([&number[..]])))
    }

    /// The cells of so many records of `tree`, from the one that has `first` before it in its range. It uses all cores.
    pub(crate) fn count(
        &self,
        tree: &Tree,
        range: Range,
        (first, records): (u64, u64),
        give_way: &(dyn Fn() + Sync),
    ) -> Result<CellList, Fault> {
        let share = |start: u64| {
            let (mut recounter, mut cells) = (Recounter::new(self)?, CellList::default());
            let mut left = (records - start).min(SHARE_RECORDS) as usize;
            let mut from = tree.nth(range, first + start)?.map(|(key, _)| key).filter(|_| left > 0);
            while let Some(key) = from.take() {
                give_way();
                let batch = tree.batch(range, &key, None, left.min(BATCH_RECORDS))?;
                let items = batch.iter().map(|(key, value)| Item::parse(range, key, value));
                recounter.count(&items.collect::<Result<Vec<_>, _>>()?, &mut cells)?;
                left -= batch.len();
                from = (left > 0 && !batch.is_empty()).then(|| [batch.last_key(), &[0]].concat());
            }
            Ok(cells)
        };
        let starts = Vec::from_iter((0..records).step_by(SHARE_RECORDS as usize));
        let shares = starts.into_par_iter().map(share).collect::<Result<Vec<CellList>, Fault>>()?;
        Ok(CellList(Vec::from_iter(shares.iter().map(|it| &it.0[..])).concat()))
    }

    /// A tree whose only cells are the lowest in `keys` that the records of `tree` have: at least `wanted`, if there are so many.
    pub(crate) fn lowest_cells(&self, tree: &Tree, keys: &Spans, wanted: u64) -> Result<Tree, Fault> {
        let (mut found, mut left) = (tree.cleared(Range::Cells), keys.clone());
        // Additions may cancel out, and then leave fewer cells below a scan's bound than it has kept.
        while found.totals(Range::Cells).items < wanted && !left.is_empty() {
            let mut lowest = Lowest { keys: left.clone(), most: wanted.min(SCAN_CELLS), ..Lowest::default() };
            for &range in self.counted_ranges() {
                let records = tree.totals(range).items;
                for first in (0..records).step_by(ROUND_RECORDS as usize) {
                    lowest.add(&self.count(
                        tree,
                        range,
                        (first, ROUND_RECORDS.min(records - first)),
                        &|| (),
                    )?);
                }
            }
            found = found.insert_bulk(Range::Cells, &lowest.sorted())?;
            left = left.without(&lowest.keys);
        }
        Ok(found)
    }
}

/// Adds up the lowest cells among some keys, in memory for twice as many.
#[derive(Default)]
struct Lowest {
    /// They shrink as cells are dropped.
    keys: Spans,
    most: u64,
    cells: Cells,
    additions: u64,
}

impl Lowest {
    fn add(&mut self, more: &CellList) {
        for (key, amount) in more.iter().filter(|(key, _)| self.keys.contains(key)) {
            self.cells.list.push_stored(key, amount);
            self.additions += 1;
        }
        if self.additions > 2 * self.most {
            let kept = self.sorted();
            kept.iter().for_each(|(key, amount)| self.cells.list.push_stored(key, amount));
            self.additions = kept.len() as u64;
        }
    }

    /// Takes them out.
    fn sorted(&mut self) -> Batch {
        let (mut kept, mut bound) = (Batch::default(), None);
        std::mem::take(&mut self.cells).add_up(|key, _, amount| match (kept.len() as u64) < self.most {
            true => kept.push(key, amount),
            false => _ = bound.get_or_insert_with(|| key.to_vec()),
        });
        self.keys = self.keys.and(&Spans::between(&[], bound.as_deref()));
        kept
    }
}

/// Completes the `built` keys of `tree` from one key until another, or for the `most` cells. `count` has their true cells
/// from the first key on, or at least one more than those.
pub(crate) fn complete(
    tree: &Tree,
    (count, built): (&Tree, &Spans),
    (from, until): (&[u8], Option<&[u8]>),
    most: u64,
) -> Result<Completed, Fault> {
    let all = count.totals(Range::Cells).items;
    let below = |key| count.totals_from(Range::Cells, key).map(|rest| all - rest.items);
    let first = below(from)?;
    let cells = until.map_or(Ok(all), below)?.saturating_sub(first);
    let cut = if cells > most { count.nth(Range::Cells, first + most)? } else { None };
    let (next, cells) = (cut.map(|(key, _)| key).or(until.map(<[u8]>::to_vec)), cells.min(most));
    Ok(Completed {
        tree: tree.overlaid(&cells_of(count, built.and(&Spans::between(from, next.as_deref())))?)?,
        next,
        cells,
    })
}

/// The cells of `tree`, as an excerpt that speaks for these keys.
pub(crate) fn cells_of(tree: &Tree, keys: Spans) -> Result<Excerpt, Fault> {
    let mut excerpt = tree.excerpt(Default::default())?;
    excerpt.tree = excerpt.tree.with_range_of(Range::Cells, tree);
    excerpt.spans[Range::Cells as usize] = keys;
    Ok(excerpt)
}
