//! The count of new indexes and sums over all records, taken ahead of the blocks that [store it](crate::registers).
//!
//! It is of one version of the ledger, in which an old record counts as its conversion. So it is apart from the stretches, which
//! only spare it the converting. Before H it follows the records that blocks change. From H on, calls add their own changes
//! to the stored cells, and it follows those. The trees tell of both.

use super::table::Table;
use crate::{
    Fault, Migration,
    item::Item,
    migration::unit::Units,
    registers::{self, CellList, Cells, Filing, RUNS, Recounter, Whole, add_changes, cells_of},
    weight,
};
use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use stepwise_state::{Base, Difference, Excerpt, Limit, Range, SavedExcerpt, Seal, Spans, Tree};
use stepwise_types::{Hash, Height};

/// The first piece of a scan has so many records. It shows what they weigh.
const FIRST_RECORDS: u64 = 4096;

/// Before H a count lags by so many blocks at most, since a block that is replayed may have to wait while it catches up.
const MOST_LAG: u64 = 4;

/// The new registers, as they would be in the ledger of its base.
#[derive(Clone)]
pub(crate) struct Count {
    pub note: CountNote,
    pub(super) base: Base,
    /// It speaks for the keys that blocks had yet to complete.
    pub(super) excerpt: Excerpt,
    pub seal: Seal,
}

/// What a count says beside its trees.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct CountNote {
    /// As in [`Whole`]. Before H it is the root of the base.
    origin: Hash,
    /// The first key for which it is true.
    from: Vec<u8>,
    pub(super) level_at: Height,
    /// What it takes on disk.
    pub(super) bytes: u64,
}

/// A count that is under way. It sorts the cells in runs, as blocks did before protocol 6, but in a tree of its own.
pub(super) struct Counting {
    pub count: Count,
    filing: Filing,
    /// What was staged at its start, until the scan is over.
    staged: Table,
    /// The ranges that are left, and the records of the first that are done.
    ranges: &'static [Range],
    done: u64,
    /// What a record has weighed of late.
    record_weight: Option<u64>,
}

impl Table {
    /// The count that blocks can complete these registers from.
    pub fn count_for(&self, whole: &Whole) -> Option<&Count> {
        self.count
            .as_deref()
            .filter(|Count { note, .. }| note.origin == whole.origin && note.from <= whole.next)
    }
}

impl Count {
    pub(super) fn saved(note: CountNote, SavedExcerpt { excerpt, seal, base }: SavedExcerpt) -> Option<Self> {
        Some(Self { note, base: base?, excerpt, seal })
    }

    /// A tree that has the true cells of `ledger` among these keys. The ledger must have its origin.
    pub fn on(&self, ledger: &Tree, keys: &Spans) -> Result<Tree, Fault> {
        add_changes(&self.excerpt.tree, [self.base.tree(), ledger], keys)
    }

    /// The weight of completing the registers from this key on.
    pub(super) fn weight_from(&self, key: &[u8]) -> Result<u64, Fault> {
        Ok(self.excerpt.tree.totals_from(Range::Cells, key)?.items * weight::MERGED_CELL)
    }

    /// Whether it should be brought level with the state at `height`, when so many blocks are `left` before H.
    pub(super) fn is_due(&self, height: Height, left: u64) -> bool {
        self.note.level_at.abs_diff(height) >= (left / 2).clamp(1, MOST_LAG)
    }

    /// The count for a later `base`, and the weight of finding it. One from before H gets past H only by way of the `origin`,
    /// since the sweep changes every record.
    pub(super) fn following(
        &self,
        units: Units<'_>,
        (migration, whole): (&Migration, &Whole),
        base: &(Height, Base),
        origin: Option<&(Height, Base)>,
    ) -> Result<Option<(Self, u64)>, Fault> {
        if self.note.origin == whole.origin && base.0 >= migration.enacted_at {
            return (self.note.from <= whole.next).then(|| Ok((self.after_h(whole, base)?, 0))).transpose();
        }
        let origin = origin.filter(|(_, it)| it.tree().ledger_root() == whole.origin);
        let before = if base.0 < migration.enacted_at { Some(base) } else { origin };
        before.filter(|_| self.note.from.is_empty()).map(|base| self.before_h(units, base)).transpose()
    }

    fn before_h(&self, units: Units<'_>, (height, base): &(Height, Base)) -> Result<(Self, u64), Fault> {
        let part = |range: Range, first: u8| {
            (units.give_way)();
            let changes = self.base.tree().changes_in(base.tree(), range, &Spans::under([&[first][..]]))?;
            let (mut net, mut both) = (CellList::default(), <[CellList; 2]>::default());
            if changes.is_empty() {
                return Ok((net, 0));
            }
            let mut recounter = Recounter::new(units.conversion)?;
            for Difference { key, ours, theirs } in &changes {
                for (value, cells) in [ours, theirs].into_iter().zip(&mut both) {
                    cells.clear();
                    let item = value.as_ref().map(|value| Item::parse(range, key, value)).transpose()?;
                    recounter.count(item.as_slice(), cells)?;
                }
                net.subtract(&both[0]);
                net.add(&both[1]);
            }
            Ok((Cells::from(net).added_up(), changes.len() as u64 * weight::RANDOM_READ))
        };
        let (mut net, mut weight) = (CellList::default(), 0);
        for &range in units.conversion.counted_ranges() {
            for (cells, own) in
                (0..=u8::MAX).into_par_iter().map(|it| part(range, it)).collect::<Result<Vec<_>, Fault>>()?
            {
                net.add(&cells);
                weight += own;
            }
        }
        let mut count = Self { base: base.clone(), ..self.clone() };
        count.excerpt.tree = registers::add(&self.excerpt.tree, net)?;
        (count.note.origin, count.note.level_at) = (base.tree().ledger_root(), *height);
        Ok((count, weight))
    }

    fn after_h(&self, whole: &Whole, (height, base): &(Height, Base)) -> Result<Self, Fault> {
        let mut count = Self { base: base.clone(), ..self.clone() };
        count.excerpt = self.excerpt.within(&Spans::between(&whole.next, None));
        count.excerpt.tree = self.on(base.tree(), &count.excerpt.spans[Range::Cells as usize])?;
        (count.note.from, count.note.level_at) = (whole.next.clone(), *height);
        Ok(count)
    }
}

impl Counting {
    /// Starts on `base`, which may lie before the H of the migration.
    pub fn new(
        units: Units<'_>,
        (migration, whole): (&Migration, &Whole),
        (height, base): (Height, Base),
        staged: Table,
    ) -> Result<Self, Fault> {
        let origin = if height < migration.enacted_at { base.tree().ledger_root() } else { whole.origin };
        let excerpt = cells_of(&base.tree().cleared(Range::Cells), units.conversion.built_keys())?;
        let note = CountNote { origin, from: whole.next.clone(), level_at: height, bytes: 0 };
        Ok(Self {
            count: Count { note, base, excerpt, seal: Seal::default() },
            filing: Filing::default(),
            staged,
            ranges: units.conversion.counted_ranges(),
            done: 0,
            record_weight: None,
        })
    }

    pub fn is_done(&self) -> bool {
        self.ranges.is_empty() && self.filing.waiting == 0
    }

    /// Goes on for about `weight`, in memory, and gives what it took.
    pub fn advance(&mut self, units: Units<'_>, weight: u64) -> Result<u64, Fault> {
        let taken = match self.ranges.first() {
            Some(range) => self.scan(units, *range, weight)?,
            None => {
                self.filing.merge(&mut self.count.excerpt.tree, Limit { weight, items: u64::MAX })?.0.weight
            }
        };
        if self.ranges.is_empty() {
            self.staged = Table::default();
        }
        if self.is_done() {
            self.count.excerpt.tree = self.count.excerpt.tree.without(Range::Cells, &RUNS)?;
        }
        Ok(taken)
    }

    /// Stores the cells of the next records as one run.
    fn scan(&mut self, units: Units<'_>, range: Range, weight: u64) -> Result<u64, Fault> {
        let (base, wanted) = (self.count.base.tree(), self.record_weight.map(|each| weight / each));
        let all = base.totals(range);
        let scan = weight::SCAN + weight::ITEM_BYTE * all.bytes / all.items.max(1);
        let records =
            wanted.unwrap_or(FIRST_RECORDS.min(weight / scan / 4)).max(1).min(all.items - self.done);
        let key = |index| base.nth(range, self.done + index).map(|item| item.unwrap_or_default().0);
        let ends = [key(0)?, key(records.saturating_sub(1))?];
        let converted = self.converted(units, range, &ends)?;
        let cells = units.conversion.count(&converted, range, (self.done, records), units.give_way)?;
        if !self.staged.cache.has_all(base) {
            // A fault is for whoever needs those pages.
            let _ = self.staged.uncache_scanned(range, &ends);
        }
        let taken = scan * records + cells.weight();
        self.filing.enter(&mut self.count.excerpt.tree, cells.into())?;
        (self.done, self.record_weight) = (self.done + records, taken.checked_div(records));
        if self.done == all.items {
            (self.ranges, self.done, self.record_weight) = (&self.ranges[1..], 0, None);
        }
        Ok(taken)
    }

    /// The base, with what is staged of its records from one key to another.
    fn converted(&self, units: Units<'_>, range: Range, [first, last]: &[Vec<u8>; 2]) -> Result<Tree, Fault> {
        let base = self.count.base.tree();
        let ahead = self.staged.stretches[self.staged.passed(range, first)..].iter();
        let among = Vec::from_iter(ahead.take_while(|it| it.range == range && it.from() <= &last[..]));
        let level = among.into_par_iter().map(|it| {
            let groups = it.group_of(it.from().max(first))..it.group_of(last) + 1;
            it.seal.check().ok().and_then(|()| it.part(groups).rebased(units, base).ok())
        });
        let level = level.collect::<Vec<_>>().into_iter().flatten();
        Ok(level.into_iter().try_fold(base.clone(), |tree, it| tree.overlaid(&it.excerpt))?)
    }
}
