//! A validator that no fault has hit keeps the budget in every block, with no allowance for recovery.

use crate::{Record, Spent};
use anyhow::{Result, ensure};

pub fn check(record: &Record) -> Result<()> {
    let budget = record.scenario.params.budget();
    for Spent { site, height, work, .. } in record.spent.iter().filter(|spent| !spent.was_hit) {
        let time = work.total() + work.recovery;
        ensure!(time <= budget, "node {site} spent {time:?} of {budget:?} on block {height}: {work:?}");
    }
    Ok(())
}
