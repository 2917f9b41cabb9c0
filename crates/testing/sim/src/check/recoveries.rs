//! A recovery that admits no loss keeps every block that was final when it was drafted. It rests on vote records
//! that are called intact, so each of those must hold its last vote to finalize.

use crate::{Draft, Record};
use anyhow::{Result, ensure};

pub fn check(record: &Record) -> Result<()> {
    let denied = record.denied_votes.first();
    ensure!(denied.is_none(), "a record that was called intact lacks a vote: {denied:?}");
    for Draft { recovery, last_final, .. } in
        record.drafts.iter().filter(|it| !it.admits_loss && !it.follows_loss)
    {
        ensure!(
            recovery.last == *last_final || recovery.kept.contains(&last_final.hash()),
            "a recovery that ends at {} denies the loss of block {}",
            recovery.end(),
            last_final.height
        );
    }
    Ok(())
}
