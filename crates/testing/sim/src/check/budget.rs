//! Every honest validator keeps the budget in every block that it runs, and comes back from each fault in time. The
//! timekeeper has the rules, and is told only of the faults that the run itself has caused.

use crate::Record;
use anyhow::{Result, bail};
use stepwise_timekeeper::Breach;

pub fn check(record: &Record) -> Result<()> {
    forbid(record, |breach| matches!(breach, Breach::Overrun { .. } | Breach::FellBehind { .. }))
}

/// Fails with the first breach of some kinds.
pub fn forbid(record: &Record, is_meant: fn(&Breach) -> bool) -> Result<()> {
    for (site, verdict) in record.verdicts() {
        if let Some(breach) = verdict.breaches.into_iter().find(is_meant) {
            bail!("node {site} {breach}");
        }
    }
    Ok(())
}
