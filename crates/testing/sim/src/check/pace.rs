//! The migration moves at its floor at least, as far as the rules and the ceiling allow.

use crate::{Record, scenario::Character};
use anyhow::{Result, ensure};

/// The percent of the budget that the sweep always gets.
const FLOOR_PERCENT: u32 = 5;

/// With this many blocks waiting to become final, a leader leaves its own empty.
const EMPTY_AT_LAG: u64 = 8;

pub fn check(record: &Record) -> Result<()> {
    let scenario = &record.scenario;
    let floor = scenario.params.budget() * FLOOR_PERCENT / 100;
    let has_liars = scenario.cast.contains(&Character::Liar);
    for entry in &record.chain {
        let Some(weight) = entry.weight_with_next_step else { continue };
        let header = &entry.block.header;
        let (height, steps) = (header.height, header.sweep_steps);
        let lag = record.lags.get(&header.hash()).copied().unwrap_or(0);
        ensure!(steps > 0 || lag >= EMPTY_AT_LAG, "block {height} took no step, with {lag} blocks waiting");

        // A liar or a validator that catches up may cut the steps to a quarter, and a lag halves them.
        let cut =
            if has_liars || entry.is_disturbed { 4 } else { 1 } << lag.saturating_sub(1).min(EMPTY_AT_LAG);
        let time = scenario.costs.longest_sweep(steps + 1, weight);
        ensure!(
            lag >= EMPTY_AT_LAG || time * cut > floor,
            "block {height} stopped at {steps} steps, though with one more they take {time:?} of a floor of {:?}",
            floor / cut
        );
    }
    Ok(())
}
