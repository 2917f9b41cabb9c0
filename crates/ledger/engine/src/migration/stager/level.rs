//! How a stretch follows the blocks, and when.
//!
//! A stale stretch has sound hashes, and would bring back old balances. So what has changed is only ever found by
//! comparing the stretch's base with the ledger. Heights say when to look, and no result depends on them.

use super::{stretch::Stretch, table::Table};
use crate::{
    Fault, Migration, State, Unfolded,
    migration::unit::{Left, Note, Sums, Unit, Units, Worker},
};
use bytes::Bytes;
use std::collections::BTreeMap;
use stepwise_state::{Change, Difference, Excerpt, Range, Slice, Spans, Tree};
use stepwise_types::{Hash, Height};

/// A stretch is brought level once its lag is this part of the blocks that are left before H. An hour's notice then costs
/// about four conversions, and no block more than the changes of one or two.
const LAG_PART: u64 = 2;

/// A [cold](super::cached) stretch may lag by so many blocks, which is longer than most sweeps of staged work take.
const COLD_LAG: u64 = 32;

/// A block brings stretches level itself until it has corrected so many units. Each may cost it two reads of the disk.
const LEVELLED_IN_BLOCK: u64 = 256;

/// How a tree differs from a stretch's base, among its keys.
#[derive(Default)]
pub(super) struct Changes {
    /// The items that stand for the units. In a fold a header is here too if only its entries differ.
    pub units: Vec<Difference>,
    /// In a fold, the entries of all but the large accounts.
    entries: Vec<Difference>,
}

/// What a pass makes of one version of a unit.
#[derive(Default)]
struct Visit {
    sums: Sums,
    note: Option<Note>,
    /// The value of the item that stands for it, if that is converted.
    value: Vec<u8>,
}

impl Table {
    /// The same without the stretches from which the block after `state` would have too much to bring level. It goes on over
    /// so many changed units as the stager can `still` level before that block.
    pub(super) fn nearly_level(&self, unit: Unit, state: &State, migration: &Migration, still: u64) -> Self {
        let mut table = self.clone();
        let Some((range, key)) = migration.cursor.position() else { return table };
        let (ahead, first) = (self.stretches_from(range, key), self.passed(range, key));
        let exposure = |it: &Stretch| it.sums().visited * it.level_at.abs_diff(state.height());
        let (mut end, mut changed, mut exposed) = (0, 0, 0);
        while let Some(stretch) = ahead.get(end).filter(|_| changed < LEVELLED_IN_BLOCK) {
            // What blocks have adopted differs too.
            let rest = stretch.part(if end == 0 { stretch.group_of(key) } else { 0 }..stretch.groups.len());
            let own = rest.changes(unit, state.tree()).map_or(LEVELLED_IN_BLOCK.max(still), |changes| {
                changes.units.iter().filter(|it| end > 0 || &it.key[..] >= key).count() as u64
            });
            (end, changed, exposed) = (end + 1, changed + own, exposed + exposure(&rest));
        }
        // Comparing is a third of levelling. Keys are hashes, so the others have changed about as much for their size and lag.
        let mut room = still.saturating_sub(changed).saturating_mul(exposed) / changed.max(1);
        let cold = self.cold();
        while let Some(stretch) = ahead.get(end).filter(|_| room > 0 && !cold.contains(&(first + end)))
            && let Some(left) = room.checked_sub(exposure(stretch))
        {
            (end, room) = (end + 1, left);
        }
        if end < ahead.len() {
            table.stretches.truncate(first + end);
        }
        table
    }

    /// The stretches that should be brought level with the state at `height`, when so many blocks are `left` before H. Those
    /// that have waited longest come first, or else those that the next block needs.
    pub(super) fn due(&self, height: Height, left: u64) -> Vec<usize> {
        let lag = |index: &usize| self.stretches[*index].level_at.abs_diff(height);
        let cold = self.cold();
        let least = |index: &usize| if cold.contains(index) { COLD_LAG } else { 1 };
        let is_due = |index: &usize| lag(index) >= left.div_ceil(LAG_PART).max(least(index));
        let mut due = Vec::from_iter((0..self.stretches.len()).filter(is_due));
        due.sort_by_key(|index| std::cmp::Reverse(lag(index).min(left)));
        due
    }

    /// All that are not level with it. Their bases keep removed files on the disk.
    pub(super) fn stale(&self, height: Height) -> Vec<usize> {
        (0..self.stretches.len()).filter(|index| self.stretches[*index].level_at != height).collect()
    }

    /// Whether less has been brought level at that height than must be in each block, for all to be level at H.
    pub(super) fn owes_levelling(&self, height: Height, left: u64) -> bool {
        let level = self.stretches.iter().filter(|it| it.level_at == height).count() as u64;
        level * left < self.stretches.len() as u64 * LAG_PART && !self.due(height, left).is_empty()
            || self.count.as_ref().is_some_and(|count| count.is_due(height, left))
    }
}

impl Stretch {
    /// What the same pass makes of `tree`, unless the stretch has to be converted anew.
    pub fn rebased(self, units: Units<'_>, tree: &Tree) -> Result<Option<Self>, Fault> {
        let changes = self.changes(units.unit(), tree)?;
        self.corrected(units, tree, changes)
    }

    pub(super) fn changes(&self, unit: Unit, tree: &Tree) -> Result<Changes, Fault> {
        let (base, keys) = (&self.base, Spans::between(self.from(), self.until.as_deref()));
        let mut units = base.differences_in(tree, self.range, &keys)?;
        if unit == Unit::Item || base.root(Range::Entries) == tree.root(Range::Entries) {
            return Ok(Changes { units, entries: Vec::new() });
        }
        let large = self.left.iter().filter(|left| left.why == Unfolded::Large).map(|left| &left.key[..]);
        let entries =
            base.differences_in(tree, Range::Entries, &keys.without(&Spans::under(large.clone())))?;
        let mut accounts = Vec::from_iter(entries.iter().map(|it| account_of(&it.key)));
        accounts.dedup();
        for key in large {
            let is_same = base.root_under(Range::Entries, key)? == tree.root_under(Range::Entries, key)?;
            accounts.extend((!is_same).then_some(key));
        }
        accounts.retain(|key| units.binary_search_by(|it| it.key[..].cmp(key)).is_err());
        for key in accounts {
            let header = tree.get(Range::Headers, key)?;
            units.push(Difference { key: key.to_vec(), ours: header.clone(), theirs: header });
        }
        units.sort_by(|a, b| a.key.cmp(&b.key));
        Ok(Changes { units, entries })
    }

    /// [`Self::rebased`], given the changes. Before H a changed unit is old, and is converted again. After H it is new, and stays
    /// as it is in `tree`.
    pub(super) fn corrected(
        mut self,
        units: Units<'_>,
        tree: &Tree,
        changes: Changes,
    ) -> Result<Option<Self>, Fault> {
        let base = std::mem::replace(&mut self.base, tree.clone());
        if changes.units.is_empty() {
            return Ok(Some(self));
        }
        if self.folds() {
            self.expect_reads(&base, Range::Entries, changes.units.len())?;
        }
        self.expect_reads(&self.excerpt.tree, self.range, changes.units.len())?;
        let (mut before, mut after) = (units.worker(&base, self.range)?, units.worker(tree, self.range)?);
        let (mut items, mut entries) = (Vec::<Change>::new(), Vec::<Change>::new());
        let mut changed_entries = changes.entries.into_iter().peekable();
        for Difference { key, ours, theirs } in changes.units {
            let (was, is) = (Visit::of(&mut before, &key, &ours)?, Visit::of(&mut after, &key, &theirs)?);
            if !self.can_correct(units.unit(), &key, [&was, &is]) {
                return Ok(None);
            }
            let made =
                [&was, &is].map(|visit| Vec::from_iter(visit.made().into_iter().flat_map(Slice::iter)));
            let mut own = BTreeMap::new();
            if made[0] != made[1] {
                own.extend(made[0].iter().map(|(key, _)| (key.to_vec(), None)));
                own.extend(made[1].iter().map(|(key, value)| (key.to_vec(), Some(value.to_vec()))));
            }
            while let Some(entry) = changed_entries.next_if(|it| account_of(&it.key) == key) {
                own.extend((!is.is_converted()).then(|| (entry.key, entry.theirs.map(Vec::from))));
            }
            // A payment moves an account's entries to where they are staged already. Their pages then need not be read.
            let is_staged = |(key, value): &Change| {
                let found = made[0].binary_search_by(|(made, _)| made[..].cmp(key));
                was.is_converted() && found.ok().map(|index| made[0][index].1) == value.as_deref()
            };
            entries.extend(own.into_iter().filter(|change| !is_staged(change)));
            self.count(&key, [&was, &is]);
            items.push((key, if is.is_converted() { Some(is.value) } else { theirs.map(Vec::from) }));
        }
        let accounts = entries.chunk_by(|a, b| account_of(&a.0) == account_of(&b.0)).count();
        self.expect_reads(&self.excerpt.tree, Range::Entries, accounts)?;
        let Excerpt { tree: staged, .. } = &mut self.excerpt;
        *staged = staged.apply(self.range, items)?.apply(Range::Entries, entries)?;
        Ok(Some(self))
    }

    /// Says that so many of its pages in `tree` are about to be read.
    fn expect_reads(&self, tree: &Tree, range: Range, count: usize) -> Result<(), Fault> {
        let Excerpt { tree: staged, spans, .. } = &self.excerpt;
        Ok(tree.expect_reads(range, (&spans[range as usize], staged.totals(range).bytes), count)?)
    }

    /// The excerpt has a hole where the pass left a whole subtree as it was. And it knows of an account's entries only what
    /// a conversion made of them, or else how they have changed.
    fn can_correct(&self, unit: Unit, key: &[u8], [was, is]: [&Visit; 2]) -> bool {
        let spans = &self.excerpt.spans;
        let has_key = !is.is_converted() || spans[self.range as usize].contains(key);
        let has_entries = || match is.left() {
            Some(Unfolded::Large) => was.left() == is.left(),
            Some(Unfolded::Failed(_)) => !was.is_converted() && was.left() != Some(&Unfolded::Large),
            None if is.is_converted() => {
                (was.is_converted() || was.sums.visited == 0)
                    && spans[Range::Entries as usize].contains_all_under(key)
            }
            None => true,
        };
        has_key && (unit == Unit::Item || has_entries())
    }

    /// Brings the sums, the cells and the list of units that are left in line with a changed unit.
    fn count(&mut self, key: &[u8], [was, is]: [&Visit; 2]) {
        let group = self.group_of(key);
        let group = &mut self.groups[group];
        let cells = [was, is].map(|visit| visit.note.as_ref().and_then(Note::cells));
        if cells[0] != cells[1] {
            cells[0].into_iter().for_each(|cells| group.amends.subtract(cells));
            cells[1].into_iter().for_each(|cells| group.amends.add(cells));
        }
        (group.sums, group.redone) = (group.sums + is.sums - was.sums, group.redone + 1);
        if was.left() != is.left() {
            self.left.retain(|left| left.key != key);
            if let Some(why) = is.left().cloned() {
                let place = self.left.partition_point(|left| &left.key[..] < key);
                self.left.insert(place, Left { key: key.to_vec(), why });
            }
        }
    }
}

impl Visit {
    fn of(worker: &mut Worker<'_>, key: &[u8], stored: &Option<Bytes>) -> Result<Self, Fault> {
        let (Some(stored), mut value) = (stored, Vec::new()) else { return Ok(Self::default()) };
        let (sums, note) = worker.visit(key, stored, &mut value)?;
        Ok(Self { sums, note, value })
    }

    fn is_converted(&self) -> bool {
        self.sums.replaced > 0
    }

    fn left(&self) -> Option<&Unfolded> {
        if let Some(Note::Left(why)) = &self.note { Some(why) } else { None }
    }

    /// The entries that a fold has made.
    fn made(&self) -> Option<&Slice> {
        if let Some(Note::Entries(_, made, _)) = &self.note { Some(made) } else { None }
    }
}

/// The key of an entry's header.
fn account_of(key: &[u8]) -> &[u8] {
    key.get(..size_of::<Hash>()).unwrap_or(key)
}
