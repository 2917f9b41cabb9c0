//! A node neither votes nor answers before it has caught up, and never serves a long outdated state.
//!
//! At a start, it must reach what it held before, and what every quorum of validators could tell it. After a
//! fault it has the timekeeper's deadline.

use super::budget::forbid;
use crate::Record;
use anyhow::{Result, bail, ensure};
use stepwise_timekeeper::Breach;

pub fn check(record: &Record) -> Result<()> {
    if let Some((site, least)) = record.early_votes.first() {
        bail!("node {site} voted before it had reached height {least}");
    }
    let outdated = record.answers.iter().find(|answer| answer.height < answer.least);
    ensure!(outdated.is_none(), "a node answered from an outdated state: {outdated:?}");
    forbid(record, |breach| matches!(breach, Breach::Late { .. } | Breach::ActedBehind { .. }))
}
