//! A dry run of the coming blocks' sweep over what is staged, up to the first gap.

use super::{job::StagedTurn, stretch::Stretch, table::Table};
use crate::{
    Cursor, Fault, Job, Migration, Unfolded,
    item::{Item, account_key},
    migration::fold::Bookmark,
    migration::order::Work,
    migration::unit::{Note, Sums, Unit, Units},
    records,
    registers::Filing,
};
use std::{collections::BTreeMap, sync::Arc};
use stepwise_state::{Range, Tree};
use stepwise_types::{Leg, Phase, Position, Rules};

/// How far the work after one state is staged.
pub(super) struct Frontier {
    /// What that weighs, as of the stager's last look at the blocks.
    pub weight: u64,
    /// The units that it visits.
    pub visited: u64,
    pub bytes: u64,
    /// `None` if all is staged that the rules let blocks do.
    pub gap: Option<Gap>,
    /// The sweep's retry, jobs and cursor there.
    ahead: Migration,
    /// Those of the open jobs, by their accounts' keys.
    bookmarks: BTreeMap<Vec<u8>, Bookmark>,
    /// Whether it lies past registers that are built whole.
    has_count: bool,
}

/// Moves a frontier on.
struct DryRun<'a> {
    frontier: Frontier,
    table: &'a Table,
    tree: &'a Tree,
    /// As the next block finds it.
    migration: &'a Migration,
    rules: &'a Rules,
    units: Units<'a>,
    /// The weight after which it may end.
    enough: u64,
    /// The staged turns of each job that it has met, and how many of those it has taken.
    turns: BTreeMap<Vec<u8>, (&'a [Arc<StagedTurn>], usize)>,
    /// The stretches in a row from the cursor on, and the first group that it has not counted, once it has begun on them.
    stretches: &'a [Arc<Stretch>],
    group: Option<usize>,
}

/// The first work that is not staged.
pub(super) enum Gap {
    /// A turn of the account with this key, after these staged ones.
    Turn {
        key: Vec<u8>,
        staged: Vec<Arc<StagedTurn>>,
        from: Bookmark,
    },
    Stretch(Cursor),
    /// The retry of the parked unit with this key.
    Retry(Range, Vec<u8>),
    /// A step of the merge of runs.
    Merge(Filing),
    /// The count of registers that are built whole.
    Count,
}

impl Gap {
    /// The first turn that is not staged of a job at this bookmark, if there is one.
    pub fn in_job(table: &Table, key: &[u8], bookmark: Bookmark) -> Option<Self> {
        let staged = table.turns(key, &bookmark).to_vec();
        let from = staged.last().map_or(Some(&bookmark), |last| last.next())?.clone();
        Some(Self::Turn { key: key.to_vec(), staged, from })
    }
}

impl Frontier {
    /// Looks ahead of the state that has this tree and migration. It may end after `enough` weight, as at a gap.
    pub fn of(
        table: &Table,
        tree: &Tree,
        (migration, rules): (&Migration, &Rules),
        units: Units<'_>,
        enough: u64,
    ) -> Result<Self, Fault> {
        let mut bookmarks = BTreeMap::new();
        for key in migration.jobs.all().iter().map(|job| account_key(&job.account).0) {
            bookmarks.insert(key.into(), records::bookmark(tree, &key)?);
        }
        let ahead = migration.clone();
        let frontier =
            Self { weight: 0, visited: 0, bytes: 0, gap: None, ahead, bookmarks, has_count: false };
        let cursor = migration.cursor.position();
        let stretches = cursor.map_or(&[][..], |(range, key)| table.stretches_from(range, key));
        let (turns, group) = Default::default();
        let mut run =
            DryRun { frontier, table, tree, migration, rules, units, enough, turns, stretches, group };
        Ok(Self { gap: run.up_to_gap()?, ..run.frontier })
    }

    /// Where it lies.
    pub fn position(&self, tree: &Tree, migration: &Migration, units: Units<'_>) -> Result<Position, Fault> {
        // The runs of a register are known only once blocks have stored them.
        let is_last = migration.is_filing() || units.conversion.plan().built.is_empty() || self.has_count;
        Ok(match &self.gap {
            Some(Gap::Merge(filing)) => migration.on_leg(Leg::Merging, filing.waiting),
            None if migration.progress.phase == Phase::Migrating && is_last => migration.on_leg(Leg::Done, 0),
            _ if migration.is_filing() => migration.in_filing(tree),
            _ => {
                let left = self.bookmarks.iter().map(|(key, from)| migration.left_of_job(tree, key, from));
                let Migration { retry, cursor, .. } = &self.ahead;
                migration.at_item(retry.as_deref(), cursor, left.sum::<Result<_, _>>()?)
            }
        })
    }

    /// Its weight in steps. A ceiling on items ends a step too, and so does the end of all work.
    pub fn steps(&self, migration: &Migration, step_weight: u64) -> u32 {
        let by_weight = (self.weight / step_weight).max(u64::from(self.gap.is_none() && self.weight > 0));
        let by_items = migration.ceiling.items.and_then(|most| self.visited.checked_div(most));
        by_weight.max(by_items.unwrap_or(0)).try_into().unwrap_or(u32::MAX)
    }

    fn add(&mut self, sums: Sums) {
        (self.weight, self.visited) = (self.weight + sums.weight, self.visited + sums.visited);
    }

    fn open_job(&mut self, account: String) {
        self.bookmarks.insert(account_key(&account).0.into(), Bookmark::default());
        self.ahead.jobs.add(Job { account, is_demanded: false });
    }
}

impl DryRun<'_> {
    /// It looks across blocks, so no ceiling stops it.
    fn up_to_gap(&mut self) -> Result<Option<Gap>, Fault> {
        while let Some(work) = self.frontier.ahead.next_work(self.rules, self.units.unit(), 0) {
            let gap = match work {
                Work::Retry => self.retry()?,
                Work::Turn(job) => self.take_turn(&job),
                Work::Units => self.pass_stretch()?,
                Work::Registers => return self.count(),
                Work::Filing => return Ok(self.merge()),
            };
            if gap.is_some() {
                return Ok(gap);
            }
        }
        Ok(None)
    }

    fn retry(&mut self) -> Result<Option<Gap>, Fault> {
        let frontier = &mut self.frontier;
        let from = frontier.ahead.retry.take().unwrap_or_default();
        for record in records::parked(self.tree, &from) {
            let (key, parked) = record?;
            let Some(staged) = self.table.retries.get(&key).filter(|_| frontier.weight < self.enough) else {
                frontier.ahead.retry = Some(if frontier.visited > 0 { key.clone() } else { from.clone() });
                return Ok(Some(Gap::Retry(parked.range(), key)));
            };
            frontier.visited += 1;
            frontier.weight += self.units.retry_weight(staged.weight);
            if staged.is_large() {
                frontier.open_job(parked.account);
            }
        }
        Ok(None)
    }

    fn take_turn(&mut self, job: &Job) -> Option<Gap> {
        let (frontier, table) = (&mut self.frontier, self.table);
        let key = account_key(&job.account).0.to_vec();
        let from = &frontier.bookmarks[&key];
        let (staged, taken) = self.turns.entry(key.clone()).or_insert_with(|| (table.turns(&key, from), 0));
        let Some(turn) = staged.get(*taken) else {
            return Some(Gap::Turn { key, staged: staged.to_vec(), from: from.clone() });
        };
        *taken += 1;
        frontier.bytes += turn.bytes;
        frontier.weight += turn.weight.min(self.units.step_weight);
        match turn.next() {
            Some(next) => frontier.bookmarks.insert(key, next.clone()),
            None => frontier.bookmarks.remove(&key),
        };
        frontier.ahead.jobs.end_turn(turn.next().is_some(), self.rules);
        None
    }

    /// Moves the cursor to the end of its stretch, or past the next account in that which needs a job.
    fn pass_stretch(&mut self) -> Result<Option<Gap>, Fault> {
        let (cursor, unit) = (self.frontier.ahead.cursor.clone(), self.units.unit());
        let Some((_, from)) = cursor.position() else {
            self.frontier.ahead.progress.remaining = 0;
            return Ok(None);
        };
        let is_wanted = self.group.is_some() || self.frontier.weight < self.enough;
        let Some(stretch) = self.stretches.first().filter(|_| is_wanted) else {
            return Ok(Some(Gap::Stretch(cursor)));
        };
        let group = self.group.take().unwrap_or_else(|| {
            self.frontier.bytes += stretch.bytes;
            stretch.group_of(from)
        });
        let left = &stretch.left[stretch.left.partition_point(|left| &left.key[..] < from)..];
        for key in left.iter().filter(|left| left.why == Unfolded::Large).map(|left| &left.key) {
            if let Some(account) = self.needs_job(stretch, key)? {
                let passed = group..*self.group.insert(stretch.group_of(key) + 1);
                self.frontier.add(stretch.sums_of(passed));
                self.frontier.ahead.cursor = unit.cursor_past(key);
                self.frontier.open_job(account);
                return Ok(None);
            }
        }
        self.frontier.add(stretch.sums_of(group..stretch.groups.len()));
        self.frontier.ahead.cursor = unit.cursor_after(stretch.range, stretch.until.clone());
        self.stretches = &self.stretches[1..];
        Ok(None)
    }

    /// The id of an account that `stretch` has as large, if the cursor will give it a job. A stretch learns only when it is
    /// brought level that a job has converted the account, or that calls before H have made it small.
    fn needs_job(&self, stretch: &Stretch, key: &[u8]) -> Result<Option<String>, Fault> {
        let Self { table, tree, migration, units, .. } = *self;
        if self.turns.contains_key(key) || records::is_parked(tree, key)? {
            return Ok(None);
        }
        let Some(value) = tree.get(Range::Headers, key)? else { return Ok(None) };
        let header = Item::parse(Range::Headers, key, &value)?;
        if header.layout != migration.from {
            return Ok(None);
        }
        if stretch.level_at + 1 < migration.enacted_at && !table.jobs.contains_key(key) {
            let (_, note) = units.worker(tree, Range::Headers)?.visit(key, &value, &mut Vec::new())?;
            if !matches!(note, Some(Note::Left(Unfolded::Large))) {
                return Ok(None);
            }
        }
        Ok(Some(header.account()?.0.to_owned()))
    }

    fn count(&mut self) -> Result<Option<Gap>, Fault> {
        let Self { frontier, table, migration, units, .. } = self;
        let Some(whole) = migration.whole().filter(|_| can_count(migration, *units)) else { return Ok(None) };
        let Some(count) = table.count_for(whole) else { return Ok(Some(Gap::Count)) };
        // Even registers with no cell take a step.
        frontier.weight += count.weight_from(&whole.next)?.max(1);
        (frontier.bytes, frontier.has_count) = (frontier.bytes + count.note.bytes, true);
        Ok(None)
    }

    /// The runs of a register are known only once blocks have stored them all.
    fn merge(&mut self) -> Option<Gap> {
        let step_weight = self.units.step_weight;
        let filing = self.migration.merging(step_weight)?;
        let staged = self.table.merges_from(filing);
        self.frontier.weight += staged.iter().map(|merge| merge.filed.weight.min(step_weight)).sum::<u64>();
        self.frontier.bytes += staged.iter().map(|merge| merge.bytes).sum::<u64>();
        let next = staged.last().map_or(filing, |last| &last.to);
        (next.waiting > 0).then(|| Gap::Merge(next.clone()))
    }
}

/// Whether a stager can count the migration's registers now. A repair would void that, and a large account in a fold has no
/// new header before its last turn.
pub(super) fn can_count(migration: &Migration, units: Units<'_>) -> bool {
    let is_known = units.unit() == Unit::Item || migration.is_filing();
    migration.whole().is_some() && migration.progress.parked == 0 && is_known
}
