//! Every honest validator keeps the budget in every block that it runs, with its waits for staging counted, unless
//! the block has an [`Excuse`](crate::Excuse).

use crate::{Record, Spent};
use anyhow::{Result, ensure};

pub fn check(record: &Record) -> Result<()> {
    let budget = record.scenario.params.budget();
    for spent @ Spent { site, height, work, .. } in record.spent.iter().filter(|it| it.excuse.is_none()) {
        let time = spent.time();
        ensure!(time <= budget, "node {site} spent {time:?} of {budget:?} on block {height}: {work:?}");
    }
    Ok(())
}
