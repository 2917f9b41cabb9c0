//! A node halts only when its own disk has failed or is damaged, or its mark is lost. It finds damage only where a byte was flipped.

use crate::Record;
use anyhow::{Result, ensure};
use stepwise_consensus::Wait;
use stepwise_node::Halt;

pub fn check(record: &Record) -> Result<()> {
    let unstaged = |name: &String| stepwise_state::Fault::Unstaged(name.clone()).to_string();
    for stop in &record.stops {
        let has_cause = match &stop.halt {
            Halt::Disagreement { .. } => false,
            Halt::Fault { damaged: true, .. } => stop.had_damage,
            Halt::Fault { reason, .. } if reason.contains(&Wait::MarkLost.to_string()) => {
                stop.has_empty_witness
            }
            // Damage to a staged file costs only a restart.
            Halt::Fault { reason, .. } if stop.flipped.iter().any(|it| reason.ends_with(&unstaged(it))) => {
                true
            }
            Halt::Fault { damaged: false, .. } => stop.had_failing_disk,
        };
        ensure!(has_cause, "a node halted without cause: {stop:?}");
    }
    Ok(())
}
