//! Goes through staged work in the order in which the coming blocks need it, up to the first gap.

use super::{job::StagedTurn, table::Table};
use crate::{
    Cursor, Fault, Job, Jobs, Migration, Unfolded,
    item::{Item, account_key},
    migration::fold::Bookmark,
    migration::unit::{Sums, Unit, Units},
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
    /// The sweep's state there. The open jobs are listed by their accounts' keys.
    retry: Option<Vec<u8>>,
    cursor: Cursor,
    jobs: BTreeMap<Vec<u8>, Bookmark>,
    /// Whether it lies past registers that are built whole.
    has_count: bool,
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
        let (retry, cursor) = (migration.retry.clone(), migration.cursor.clone());
        let mut frontier = Self {
            weight: 0,
            visited: 0,
            bytes: 0,
            gap: None,
            retry,
            cursor,
            jobs: BTreeMap::new(),
            has_count: false,
        };
        frontier.gap = frontier.up_to_gap(table, tree, (migration, rules), units, enough)?;
        Ok(frontier)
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
                let left = self.jobs.iter().map(|(key, bookmark)| migration.left_of_job(tree, key, bookmark));
                migration.at_item(self.retry.as_deref(), &self.cursor, left.sum::<Result<_, _>>()?)
            }
        })
    }

    /// Its weight in steps. A ceiling on items ends a step too, and so does the end of all work.
    pub fn steps(&self, migration: &Migration, step_weight: u64) -> u32 {
        let by_weight = (self.weight / step_weight).max(u64::from(self.gap.is_none() && self.weight > 0));
        let by_items = migration.ceiling.items.and_then(|most| self.visited.checked_div(most));
        by_weight.max(by_items.unwrap_or(0)).try_into().unwrap_or(u32::MAX)
    }

    fn up_to_gap(
        &mut self,
        table: &Table,
        tree: &Tree,
        (migration, rules): (&Migration, &Rules),
        units: Units<'_>,
        enough: u64,
    ) -> Result<Option<Gap>, Fault> {
        let mut order = migration.jobs.clone();
        for key in order.all().iter().map(|job| account_key(&job.account).0) {
            self.jobs.insert(key.into(), records::bookmark(tree, &key)?);
        }
        for record in migration.retry.iter().flat_map(|from| records::parked(tree, from)) {
            let (key, parked) = record?;
            let Some(staged) = table.retries.get(&key).filter(|_| self.weight < enough) else {
                self.retry = self.retry.take().map(|from| if self.visited > 0 { key.clone() } else { from });
                return Ok(Some(Gap::Retry(parked.range(), key)));
            };
            self.visited += 1;
            self.weight += units.retry_weight(staged.weight);
            if staged.is_large() {
                self.jobs.insert(key, Bookmark::default());
                order.add(Job { account: parked.account, is_demanded: false });
            }
        }
        self.retry = None;
        let (begun, is_running) =
            (Vec::from_iter(self.jobs.keys().cloned()), migration.progress.phase == Phase::Migrating);
        if let gap @ Some(_) = self.take_turns(table, order, (rules, is_running), units) {
            return Ok(gap);
        }
        if !is_running {
            return Ok(None);
        }

        if let Some(filing) = migration.merging(units.step_weight) {
            let staged = table.merges_from(filing);
            self.weight += staged.iter().map(|merge| merge.filed.weight.min(units.step_weight)).sum::<u64>();
            self.bytes += staged.iter().map(|merge| merge.bytes).sum::<u64>();
            let next = staged.last().map_or(filing, |last| &last.to);
            return Ok((next.waiting > 0).then(|| Gap::Merge(next.clone())));
        }
        let Some((range, from)) = migration.cursor.position() else {
            return self.past_count(table, migration, units);
        };
        for (index, stretch) in table.stretches_from(range, from).iter().enumerate() {
            if self.weight >= enough {
                break;
            }
            let (mut group, from) = if index == 0 { (stretch.group_of(from), from) } else { (0, &[][..]) };
            self.bytes += stretch.bytes;
            let large = stretch.left.iter().filter(|left| left.why == Unfolded::Large).map(|left| &left.key);
            for key in large.filter(|key| &key[..] >= from) {
                if !begun.contains(key) && !records::is_parked(tree, key)? && is_old(tree, migration, key)? {
                    let passed = std::mem::replace(&mut group, stretch.group_of(key) + 1)..group;
                    self.add(stretch.sums_of(passed));
                    self.cursor = units.unit().cursor_past(key);
                    self.jobs.insert(key.clone(), Bookmark::default());
                    if let gap @ Some(_) = self.finish_job(table, key, units) {
                        return Ok(gap);
                    }
                }
            }
            self.add(stretch.sums_of(group..stretch.groups.len()));
            self.cursor = units.unit().cursor_after(stretch.range, stretch.until.clone());
        }
        match &self.cursor {
            Cursor::End => self.past_count(table, migration, units),
            cursor => Ok(Some(Gap::Stretch(cursor.clone()))),
        }
    }

    fn past_count(
        &mut self,
        table: &Table,
        migration: &Migration,
        units: Units<'_>,
    ) -> Result<Option<Gap>, Fault> {
        let Some(whole) = migration.whole().filter(|_| can_count(migration, units)) else { return Ok(None) };
        let Some(count) = table.count_for(whole) else { return Ok(Some(Gap::Count)) };
        // Even registers with no cell take a step.
        self.weight += count.weight_from(&whole.next)?.max(1);
        (self.bytes, self.has_count) = (self.bytes + count.note.bytes, true);
        Ok(None)
    }

    fn add(&mut self, sums: Sums) {
        (self.weight, self.visited) = (self.weight + sums.weight, self.visited + sums.visited);
    }

    /// Lets the open jobs take turns until all have ended, or all in demand unless the sweep runs.
    fn take_turns(
        &mut self,
        table: &Table,
        mut order: Jobs,
        (rules, is_running): (&Rules, bool),
        units: Units<'_>,
    ) -> Option<Gap> {
        let staged = self.jobs.iter().map(|(key, from)| (key.clone(), (table.turns(key, from), 0)));
        let mut staged = BTreeMap::from_iter(staged);
        while let Some(job) = order.all().first().filter(|job| job.is_demanded || is_running) {
            let key = account_key(&job.account).0;
            let (turns, taken) = staged.get_mut(&key[..]).expect("every job is listed");
            let Some(turn) = turns.get(*taken) else { return Some(self.gap_after(&key, turns)) };
            *taken += 1;
            self.take_turn(&key, turn, units);
            order.end_turn(turn.next().is_some(), rules);
        }
        None
    }

    /// Has the only open job take all its turns.
    fn finish_job(&mut self, table: &Table, key: &[u8], units: Units<'_>) -> Option<Gap> {
        let turns = table.turns(key, &self.jobs[key]);
        turns.iter().for_each(|turn| self.take_turn(key, turn, units));
        self.jobs.contains_key(key).then(|| self.gap_after(key, turns))
    }

    fn take_turn(&mut self, key: &[u8], turn: &StagedTurn, units: Units<'_>) {
        self.bytes += turn.bytes;
        self.weight += turn.weight.min(units.step_weight);
        match turn.next() {
            Some(next) => self.jobs.insert(key.to_vec(), next.clone()),
            None => self.jobs.remove(key),
        };
    }

    fn gap_after(&self, key: &[u8], turns: &[Arc<StagedTurn>]) -> Gap {
        Gap::Turn { key: key.to_vec(), staged: turns.to_vec(), from: self.jobs[key].clone() }
    }
}

/// Whether a stager can count the migration's registers now. A repair would void that, and a large account in a fold has no
/// new header before its last turn.
pub(super) fn can_count(migration: &Migration, units: Units<'_>) -> bool {
    let is_known = units.unit() == Unit::Item || migration.is_filing();
    migration.whole().is_some() && migration.progress.parked == 0 && is_known
}

/// A stretch learns only at its next refresh that a job has converted one of its large accounts.
fn is_old(tree: &Tree, migration: &Migration, key: &[u8]) -> Result<bool, Fault> {
    let Some(value) = tree.get(Range::Headers, key)? else { return Ok(false) };
    Ok(Item::parse(Range::Headers, key, &value)?.layout == migration.from)
}
