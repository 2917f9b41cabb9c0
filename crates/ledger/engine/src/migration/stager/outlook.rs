//! Goes through staged work in the order in which the coming steps need it, up to the first gap.

use super::{job::StagedTurn, table::Table};
use crate::{
    Cursor, Fault, Migration, Unfolded,
    item::account_key,
    migration::fold::Bookmark,
    migration::unit::{Unit, Units},
    records,
};
use std::sync::Arc;
use stepwise_state::{Range, Tree};
use stepwise_types::Phase;

/// What the steps after one state find staged.
#[derive(Default)]
pub(super) struct Outlook {
    /// How many are staged whole. It is an estimate, since calls change some weights.
    pub steps: u32,
    /// The weight of the step after those, so far.
    spent: u64,
    step_weight: u64,
    /// The units that they visit.
    pub visited: u64,
    pub bytes: u64,
    /// `None` if all is staged that the rules let blocks do.
    pub gap: Option<Gap>,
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
    Merge(crate::registers::Filing),
}

impl Gap {
    /// The first turn that is not staged of a job at this bookmark, if there is one.
    pub fn in_job(table: &Table, key: &[u8], bookmark: Bookmark) -> Option<Self> {
        Outlook::default().take_turns(table, &[(bookmark, key.to_vec())])
    }
}

impl Outlook {
    /// Looks ahead of the state that has this tree and migration. It may end at `enough` steps, as at a gap.
    pub fn of(
        table: &Table,
        tree: &Tree,
        migration: &Migration,
        units: Units<'_>,
        enough: u32,
    ) -> Result<Self, Fault> {
        let mut outlook = Self { step_weight: units.step_weight, ..Self::default() };
        outlook.gap = outlook.up_to_gap(table, tree, migration, units, enough)?;
        if outlook.gap.is_none() {
            outlook.end_step();
        }
        // A ceiling on items ends a step too.
        let by_items = migration.ceiling.items.and_then(|most| outlook.visited.checked_div(most));
        outlook.steps = outlook.steps.max(by_items.unwrap_or(0).try_into().unwrap_or(u32::MAX));
        Ok(outlook)
    }

    fn up_to_gap(
        &mut self,
        table: &Table,
        tree: &Tree,
        migration: &Migration,
        units: Units<'_>,
        enough: u32,
    ) -> Result<Option<Gap>, Fault> {
        let (unit, mut jobs) = (units.unit(), Vec::new());
        for job in migration.jobs.all() {
            let key = account_key(&job.account).0.to_vec();
            jobs.push((records::bookmark(tree, &key)?, key));
        }
        if let Some(from) = &migration.retry {
            for record in records::parked(tree, from) {
                let (key, parked) = record?;
                let Some(staged) = table.retries.get(&key).filter(|_| self.steps < enough) else {
                    return Ok(Some(Gap::Retry(parked.range(), key)));
                };
                self.visited += 1;
                self.spend(units.retry_weight(staged.weight));
                jobs.extend(staged.is_large().then(|| (Bookmark::default(), key)));
            }
            if unit == Unit::Item {
                self.end_step();
            }
        }
        let (demanded, others) = jobs.split_at(migration.jobs.demanded().len());
        let ranks = <[_; 2]>::from(demanded.split_at(migration.jobs.urged().len()));
        if let gap @ Some(_) = ranks.into_iter().find_map(|rank| self.take_turns(table, rank)) {
            return Ok(gap);
        }
        if migration.progress.phase != Phase::Migrating {
            return Ok(None);
        }
        if let gap @ Some(_) = others.chunks(1).find_map(|job| self.take_turns(table, job)) {
            return Ok(gap);
        }

        if let Some(filing) = migration.merging(units.step_weight) {
            let staged = table.merges_from(filing);
            self.steps += staged.len() as u32;
            self.bytes += staged.iter().map(|merge| merge.bytes).sum::<u64>();
            let next = staged.last().map_or(filing, |last| &last.to);
            return Ok((next.waiting > 0).then(|| Gap::Merge(next.clone())));
        }
        let Some((range, from)) = migration.cursor.position() else { return Ok(None) };
        let mut cursor = migration.cursor.clone();
        for (index, stretch) in table.stretches_from(range, from).iter().enumerate() {
            if self.steps >= enough {
                break;
            }
            let first = if index == 0 { stretch.group_of(from) } else { 0 };
            let large = stretch.left.iter().filter(|left| left.why == Unfolded::Large).map(|left| &left.key);
            let mut large = large.filter(|key| &key[..] >= from).peekable();
            self.bytes += stretch.bytes;
            for (index, group) in stretch.groups.iter().enumerate().skip(first) {
                self.visited += group.sums.visited;
                self.spend(group.sums.weight);
                while let Some(key) = large.next_if(|key| stretch.group_of(key) <= index) {
                    let is_due = !jobs.iter().any(|job| job.1 == *key) && !records::is_parked(tree, key)?;
                    if is_due
                        && let gap @ Some(_) = self.take_turns(table, &[(Bookmark::default(), key.clone())])
                    {
                        return Ok(gap);
                    }
                }
            }
            if stretch.until.is_none() && unit == Unit::Item {
                self.end_step();
            }
            cursor = unit.cursor_after(stretch.range, stretch.until.clone());
        }
        Ok((cursor != Cursor::End).then_some(Gap::Stretch(cursor)))
    }

    /// Lets some jobs take turns until all have ended.
    fn take_turns(&mut self, table: &Table, jobs: &[(Bookmark, Vec<u8>)]) -> Option<Gap> {
        let staged = |(from, key): &(_, _)| table.jobs.get(key).map_or(&[][..], |turns| turns.from(from));
        let mut jobs = Vec::from_iter(jobs.iter().map(|job| (job, staged(job))));
        for round in 0.. {
            for ((start, key), staged) in &jobs {
                let Some(turn) = staged.get(round) else {
                    let from = staged.last().and_then(|last| last.next()).unwrap_or(start).clone();
                    return Some(Gap::Turn { key: key.clone(), staged: staged.to_vec(), from });
                };
                self.bytes += turn.bytes;
                self.spend(turn.weight);
            }
            jobs.retain(|(_, staged)| staged[round].next().is_some());
            if jobs.is_empty() {
                break;
            }
        }
        None
    }

    fn spend(&mut self, weight: u64) {
        self.spent += weight;
        if self.spent >= self.step_weight {
            self.end_step();
        }
    }

    fn end_step(&mut self) {
        self.steps += u32::from(std::mem::take(&mut self.spent) > 0);
    }
}
