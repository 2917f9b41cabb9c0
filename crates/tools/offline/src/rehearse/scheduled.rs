//! Runs the new module's scheduled calls, once its migration has finished.

use super::{BlockCost, calls::Calls, validator::Validator};
use crate::{
    Error, Finding, Findings,
    compare::{account_in, shortened},
};
use indicatif::HumanCount;
use serde::Serialize;
use std::{fmt, time::UNIX_EPOCH};
use stepwise_types::{
    Outcome,
    postings::{Origin, Postings},
    reason::in_words,
};

/// The most blocks that follow the migration.
const MAX_BLOCKS: u64 = 100;

/// How far past today the clock may jump to reach a schedule.
const HORIZON_MS: u64 = 366 * 24 * 3_600_000;

/// What became of the scheduled calls.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Scheduled {
    /// The calls that ran, during the migration or after it.
    pub calls: u64,
    /// Those that failed. A chain would repeat them in every block.
    pub failed: Findings,
    /// The blocks that followed the migration.
    pub blocks: u64,
    /// Those of them that took longer than the budget.
    pub over_budget_blocks: u64,
    /// The schedules that still had records due after those.
    pub unfinished: Vec<String>,
    /// The calls of the snapshot's schedules that one of the two modules could not run, so that they were not compared.
    pub uncompared: u64,
}

impl Scheduled {
    /// Counts a block's calls.
    pub(super) fn count(&mut self, postings: &Postings) -> Result<(), Error> {
        let calls = postings
            .calls()
            .collect::<Result<Vec<_>, _>>()
            .map_err(|error| Error::Fault(error.to_string()))?;
        for (call, outcome) in
            calls.into_iter().filter(|it| it.origin == Origin::Schedule).filter_map(|it| it.unsigned)
        {
            self.calls += 1;
            if let Outcome::Failed(reason) = outcome {
                self.failed.push(Finding {
                    account: account_in(&call),
                    item: shortened(&call),
                    reason: in_words(reason),
                });
            }
        }
        Ok(())
    }

    pub(super) fn problems(&self) -> impl Iterator<Item = String> + use<> {
        let over = self.over_budget_blocks;
        let over = (over > 0).then(|| format!("blocks of scheduled calls over the budget: {over}"));
        self.failed.problem("scheduled calls that fail").into_iter().chain(over)
    }

    /// Says so if calls were not compared, though no parked item explains that.
    pub(super) fn gap(&self, has_parked: bool) -> Option<String> {
        let count = self.uncompared;
        (count > 0 && !has_parked).then(|| format!("scheduled calls that could not be compared: {count}"))
    }

    pub(super) fn not_covered(&self) -> impl Iterator<Item = String> {
        self.unfinished
            .iter()
            .map(|name| format!("the calls of the schedule `{name}` after {} blocks", self.blocks))
    }
}

impl fmt::Display for Scheduled {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.calls > 0 {
            let [calls, failed] = [self.calls, self.failed.count].map(HumanCount);
            writeln!(
                f,
                "  scheduled    {calls} calls ({failed} failed), until {} blocks after the migration",
                self.blocks
            )?;
        }
        self.failed.show(f, "scheduled calls that fail")
    }
}

/// Moves the clock to where every schedule has begun, and makes blocks under traffic until nothing is due or a call fails.
pub fn run(
    validator: &mut Validator,
    calls: &mut Calls,
    cores: &rayon::ThreadPool,
    is_real_time: bool,
) -> Result<(), Error> {
    let (time_ms, budget_ms) = (validator.state.header().time_ms, validator.state.params().budget_ms);
    let horizon = time_ms.max(UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64) + HORIZON_MS;
    let starts = validator.state.due_by(horizon)?.into_iter().map(|it| horizon - it.late_ms);
    validator.earliest_ms = starts.fold(time_ms, u64::max);
    loop {
        let (due, scheduled) =
            (validator.state.due_by(validator.earliest_ms)?, &mut validator.pool.scheduled);
        scheduled.unfinished = due.into_iter().map(|it| it.schedule).collect();
        if scheduled.unfinished.is_empty() || scheduled.blocks == MAX_BLOCKS || scheduled.failed.count > 0 {
            return Ok(());
        }
        let arriving = calls.arriving(validator.state.height() + 1)?;
        let BlockCost { total_ms, .. } = cores.install(|| validator.block(arriving, is_real_time))?;
        validator.pool.scheduled.blocks += 1;
        validator.pool.scheduled.over_budget_blocks += u64::from(total_ms > budget_ms as f64);
    }
}
