//! A node halts only when its own disk has failed or is damaged, or its mark is lost. It finds damage only where a byte was flipped.

use crate::Record;
use anyhow::{Result, ensure};
use stepwise_consensus::Wait;
use stepwise_node::Halt;
use stepwise_state::Fault;

pub fn check(record: &Record) -> Result<()> {
    for stop in &record.stops {
        let has_cause = match &stop.halt {
            Halt::Disagreement { .. } => false,
            Halt::Fault { damaged: true, .. } => stop.had_damage,
            Halt::Fault { reason, .. } if reason.contains(&Wait::MarkLost.to_string()) => {
                stop.has_empty_witness
            }
            // Damage to a staged file costs only a restart.
            Halt::Fault { reason, .. } if stop.flipped.iter().any(|it| finds_changed(reason, it)) => true,
            Halt::Fault { damaged: false, .. } => stop.had_failing_disk,
        };
        ensure!(has_cause, "a node halted without cause: {stop:?}");
    }
    Ok(())
}

/// Whether a halt's reason says that this file has changed. Its checksum may show that first, or a record's hash.
fn finds_changed(reason: &str, file: &str) -> bool {
    reason.ends_with(&Fault::Unstaged(file.to_owned()).to_string())
        || reason.starts_with(&Fault::Damaged(String::new()).to_string())
            && reason.contains(&format!(" of {file} "))
}
