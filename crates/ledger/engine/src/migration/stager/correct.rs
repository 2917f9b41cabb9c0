//! How a stretch follows the blocks.
//!
//! A stale stretch has sound hashes, and would bring back old balances. So what has changed is only ever asked of the
//! [trees](Tree::changes_in): the stretch's base and the ledger. Every change can be corrected, whatever it makes of a unit. So
//! no call can take back work that a validator has reported.

use super::stretch::Stretch;
use crate::{
    Fault, Unfolded,
    item::Item,
    migration::unit::{Left, Note, Sums, Unit, Units, Worker},
};
use bytes::Bytes;
use std::{collections::BTreeMap, iter::from_fn};
use stepwise_state::{Change, Difference, Excerpt, Range, Slice, Spans, Tree};
use stepwise_types::Hash;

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

impl Stretch {
    /// What the same pass makes of `tree`.
    pub fn rebased(self, units: Units<'_>, tree: &Tree) -> Result<Self, Fault> {
        let changes = self.changes(units.unit(), tree)?;
        self.corrected(units, tree, changes)
    }

    pub(super) fn changes(&self, unit: Unit, tree: &Tree) -> Result<Changes, Fault> {
        let (base, keys) = (&self.base, Spans::between(self.from(), self.until.as_deref()));
        let changes_in = |range, keys: &Spans| match &self.resumed {
            Some(resumed) => base.changes_past(resumed.tree(), tree, range, keys),
            None => base.changes_in(tree, range, keys),
        };
        let mut units = changes_in(self.range, &keys)?;
        if unit == Unit::Item || base.root(Range::Entries) == tree.root(Range::Entries) {
            return Ok(Changes { units, entries: Vec::new() });
        }
        let large = self.left.iter().filter(|left| left.why == Unfolded::Large).map(|left| &left.key[..]);
        let entries = changes_in(Range::Entries, &keys.without(&Spans::under(large.clone())))?;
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

    /// [`Self::rebased`], given the changes. Before H a changed unit is old, and is converted again. After H it is amended, or
    /// else it is new and stays as it is in `tree`.
    pub(super) fn corrected(
        mut self,
        units: Units<'_>,
        tree: &Tree,
        mut changes: Changes,
    ) -> Result<Self, Fault> {
        let base = std::mem::replace(&mut self.base, tree.clone());
        self.resumed = None;
        if changes.units.is_empty() {
            return Ok(self);
        }
        self.expect_reads(&self.excerpt.tree, self.range, changes.units.len())?;
        let mut amended = Vec::new();
        if self.folds() {
            amended = self.take_amendments(&mut changes)?;
            self.expect_reads(&base, Range::Entries, changes.units.len())?;
        }
        let visits = self.visits(units, &base, &changes)?;
        let (mut items, mut entries) = (Vec::<Change>::new(), Vec::<Change>::new());
        let mut changed_entries = changes.entries.into_iter().peekable();
        for (Difference { key, theirs, .. }, [was, is]) in changes.units.into_iter().zip(visits) {
            if units.unit() == Unit::Account {
                let changed = from_fn(|| changed_entries.next_if(|it| account_of(&it.key) == key)).collect();
                entries.extend(self.correct_entries(&key, [&was, &is], changed)?);
            }
            // The excerpt has a hole where the pass left a whole subtree as it was.
            let spans = &mut self.excerpt.spans[self.range as usize];
            if is.is_converted() && !spans.contains(&key) {
                *spans = spans.or(&Spans::between(&key, Some(&[&key[..], &[0]].concat())));
            }
            self.count(&key, [&was, &is]);
            items.push((key, if is.is_converted() { Some(is.value) } else { theirs.map(Vec::from) }));
        }
        if !amended.is_empty() {
            items.append(&mut amended);
            items.sort_by(|a, b| a.0.cmp(&b.0));
        }
        let accounts = entries.chunk_by(|a, b| account_of(&a.0) == account_of(&b.0)).count();
        self.expect_reads(&self.excerpt.tree, Range::Entries, accounts)?;
        let Excerpt { tree: staged, .. } = &mut self.excerpt;
        *staged = staged.apply(self.range, items)?.apply(Range::Entries, entries)?;
        Ok(self)
    }

    /// Takes out the folded accounts that calls have only amended, and gives their new headers. Their entries and their weights
    /// stay as they are staged, so none is read.
    fn take_amendments(&mut self, changes: &mut Changes) -> Result<Vec<Change>, Fault> {
        let (mut amended, mut others) = (Vec::new(), Vec::new());
        for difference in std::mem::take(&mut changes.units) {
            let Difference { key, ours, theirs } = &difference;
            let [was, is] = [ours, theirs].map(|value| Item::split(Range::Headers, key, value.as_ref()?));
            let is_staged = || {
                changes.entries.binary_search_by(|it| account_of(&it.key).cmp(key)).is_err()
                    && self.left.binary_search_by(|left| left.key.cmp(key)).is_err()
            };
            let header = was.zip(is).filter(|(was, is)| was.has_origin_of(is) && is_staged());
            match header.map_or(Ok(None), |(_, is)| is.amended_value())? {
                Some(value) => {
                    let group = self.group_of(key);
                    self.groups[group].redone += 1;
                    amended.push((difference.key, Some(value)));
                }
                None => others.push(difference),
            }
        }
        changes.units = others;
        Ok(amended)
    }

    /// What a pass makes of each changed unit, in the `earlier` base and in the present one.
    fn visits(&self, units: Units<'_>, earlier: &Tree, changes: &Changes) -> Result<Vec<[Visit; 2]>, Fault> {
        let Changes { units: changed, entries } = changes;
        let (mut before, mut after) =
            (units.worker(earlier, self.range)?, units.worker(&self.base, self.range)?);
        let was = Visit::of_all(&mut before, changed, |at| changed[at].ours.as_ref())?;
        // If only the header of a small account has changed, its entries have been read.
        let has_same_entries = Vec::from_iter(changed.iter().zip(&was).map(|(unit, was)| {
            was.is_converted() && entries.binary_search_by(|it| account_of(&it.key).cmp(&unit.key)).is_err()
        }));
        let theirs = |at: usize, same| changed[at].theirs.as_ref().filter(|_| has_same_entries[at] == same);
        let same = Visit::of_all(&mut before, changed, |at| theirs(at, true))?;
        let others = Visit::of_all(&mut after, changed, |at| theirs(at, false))?;
        let is = same.into_iter().zip(others).zip(&has_same_entries);
        let is = is.map(|((same, other), is_same)| if *is_same { same } else { other });
        Ok(was.into_iter().zip(is).map(Into::into).collect())
    }

    /// The changes to the staged entries of the account with this key, whose stored ones have `changed` so. It also has
    /// the excerpt speak for those entries, or leave them to the ledger.
    fn correct_entries(
        &mut self,
        key: &[u8],
        [was, is]: [&Visit; 2],
        changed: Vec<Difference>,
    ) -> Result<Vec<Change>, Fault> {
        let Excerpt { tree: staged, spans, .. } = &mut self.excerpt;
        let spans = &mut spans[Range::Entries as usize];
        if is.left().is_some() {
            *spans = spans.without(&Spans::under([key]));
            return Ok(Vec::new());
        }
        let is_staged_whole = (was.is_converted() || was.sums.visited == 0) && spans.contains_all_under(key);
        let made = [was, is].map(|visit| Vec::from_iter(visit.made().into_iter().flat_map(Slice::iter)));
        let new = made[1].iter().map(|(key, value)| (key.to_vec(), Some(value.to_vec())));
        let mut own = BTreeMap::new();
        if is.is_converted() && !is_staged_whole {
            // The account had failed or was large, so what the excerpt has under its key means nothing.
            staged.scan_under(Range::Entries, key, |key, _| own.insert(key.to_vec(), None).is_none())?;
            own.extend(new);
            *spans = spans.or(&Spans::under([key]));
            return Ok(own.into_iter().collect());
        }
        if made[0] != made[1] {
            own.extend(made[0].iter().map(|(key, _)| (key.to_vec(), None)));
            own.extend(new);
        }
        if !is.is_converted() {
            own.extend(changed.into_iter().map(|entry| (entry.key, entry.theirs.map(Vec::from))));
        }
        // A payment moves an account's entries to where they are staged already. Their pages then need not be read.
        let is_staged = |(key, value): &Change| {
            let found = made[0].binary_search_by(|(made, _)| made[..].cmp(key));
            was.is_converted() && found.ok().map(|index| made[0][index].1) == value.as_deref()
        };
        Ok(own.into_iter().filter(|change| !is_staged(change)).collect())
    }

    /// Says that so many of its pages in `tree` are about to be read.
    fn expect_reads(&self, tree: &Tree, range: Range, count: usize) -> Result<(), Fault> {
        let Excerpt { tree: staged, spans, .. } = &self.excerpt;
        Ok(tree.expect_reads(range, (&spans[range as usize], staged.totals(range).bytes), count)?)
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
    /// One for each unit. Those for which `stored` gives no value have an empty one.
    fn of_all<'a>(
        worker: &mut Worker<'_>,
        units: &'a [Difference],
        stored: impl Fn(usize) -> Option<&'a Bytes>,
    ) -> Result<Vec<Self>, Fault> {
        let items = (0..units.len()).filter_map(|at| Some((&units[at].key[..], &stored(at)?[..])));
        let mut visited = worker.visit_all(&Vec::from_iter(items))?.into_iter();
        let visits = (0..units.len()).map(|at| stored(at).and_then(|_| visited.next()).unwrap_or_default());
        Ok(visits.map(|((sums, note), value)| Self { sums, note, value }).collect())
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
