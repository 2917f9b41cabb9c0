//! The sweep keeps its pace, as far as the rules and the ceiling allow.

use crate::{Final, Record, scenario::Character};
use anyhow::{Result, ensure};
use std::time::Duration;
use stepwise_producer::pace::STANDING_BLOCKS;
use stepwise_types::{Header, governance::Ceiling};

/// A block's steps take the slowest machine at least this part of a slot to stage.
const SLOT_PARTS: u32 = 4;

/// Liars, and validators that catch up, may divide the steps by this. It is three, and twice that in a full block.
const SLOWING: u32 = 6;

/// They divide what a ceiling allows too, which may be little. An eightieth of the budget must be left.
const SLOWING_UNDER_CEILING: u32 = 60;

/// A step is dear if it takes the slowest machine over this part of a slot, which is half the budget.
const DEAR_STEP_PARTS: u32 = 6;

/// The blocks that are judged together. One may be short: its leader may lie or have just started.
const WINDOW_BLOCKS: usize = 8;

/// With this many blocks waiting to become final, a leader leaves its own empty.
const EMPTY_AT_LAG: u64 = 8;

/// The blocks whose steps must reach the least pace together.
enum Span {
    Window,
    Migration,
}

pub fn check(record: &Record) -> Result<()> {
    pace(Span::Window, SLOWING_UNDER_CEILING, record)
}

/// The checker `pace`, if the steps of a migration's blocks are added up from its start to its end. No block is
/// asked for more than the migration had left.
pub fn pace_over_each_migration(record: &Record) -> Result<()> {
    pace(Span::Migration, SLOWING_UNDER_CEILING, record)
}

/// The checker `pace`, if a ceiling excuses no further slowing.
pub fn pace_whatever_the_ceiling(record: &Record) -> Result<()> {
    pace(Span::Window, SLOWING, record)
}

/// What the steps from this block to its migration's end take, each as a whole one. Nothing if the run has no such end.
fn work_left(record: &Record, from: &Header) -> Option<Duration> {
    let later = &record.chain[from.height as usize - 1..];
    let end = later.iter().position(|it| !it.block.header.migration.phase.is_open())?;
    let steps = later[..=end].iter().map(|it| it.block.header.sweep_steps).sum();
    Some(record.scenario.costs.longest_sweep(steps, u64::from(steps) * record.scenario.params.step_weight))
}

/// Whether a block may hold the cursor for a validator that lies or catches up. It may if even one step is too dear to take
/// unstaged, and the migration has had the least pace since its first blocks.
fn may_hold(record: &Record, header: &Header) -> bool {
    let (scenario, entry) = (&record.scenario, &record.chain[header.height as usize - 1]);
    let Some(migration) = entry.state.system().open_migration() else { return false };
    let since = &record.chain[migration.enacted_at as usize - 1..header.height as usize];
    let time =
        |steps: u32| scenario.costs.longest_sweep(steps, u64::from(steps) * scenario.params.step_weight);
    let slot = entry.state.last_params().block_time();
    let least = slot * (since.len() as u32).saturating_sub(STANDING_BLOCKS as u32) / (SLOT_PARTS * SLOWING);
    (scenario.cast.contains(&Character::Liar) || entry.is_disturbed)
        && time(1) > slot / DEAR_STEP_PARTS
        && time(since.iter().map(|it| it.block.header.sweep_steps).sum()) >= least
}

fn pace(span: Span, slowing_under_ceiling: u32, record: &Record) -> Result<()> {
    let scenario = &record.scenario;
    let may_be_slowed = scenario.cast.contains(&Character::Liar);
    // What a block's steps take with one more, and the least that this should be.
    let times = |entry: &Final| {
        let header = &entry.block.header;
        let (lag, failed) = record.handicaps.get(&header.hash()).copied().unwrap_or_default();
        let time = scenario.costs.longest_sweep(header.sweep_steps + 1, entry.weight_with_next_step?);
        let slowing = if may_be_slowed || entry.is_disturbed { SLOWING } else { 1 };
        let is_bounded =
            entry.state.system().migration.as_ref().is_some_and(|it| it.ceiling != Ceiling::default());
        let slowing = if slowing > 1 && is_bounded { slowing_under_ceiling } else { slowing };
        // Each block that waits, and each proposal that has failed, halves the steps.
        let parts = (SLOT_PARTS * slowing) << (lag.saturating_sub(1) + failed).min(16);
        let least = entry.state.last_params().block_time() / parts;
        let left = work_left(record, header).filter(|_| matches!(span, Span::Migration));
        (lag < EMPTY_AT_LAG).then(|| (time, left.map_or(least, |left| least.min(left)), failed))
    };
    let paced = Vec::from_iter(record.chain.iter().map(|entry| (&entry.block.header, times(entry))));
    let mut last_code = None;
    for (entry, (header, times)) in record.chain.iter().zip(&paced) {
        // Staging for new code starts once the block before it is committed, and the offers may have left by then.
        let is_enactment = last_code.replace(header.code_hash) != Some(header.code_hash);
        let has_cause = is_enactment
            || may_be_slowed
            || entry.is_disturbed
            || times.is_none_or(|(.., failed)| failed > 0);
        ensure!(header.sweep_steps > 0 || has_cause, "block {} took no step, for no cause", header.height);
    }
    for run in paced.split(|it| it.1.is_none()).filter(|run| run.len() >= WINDOW_BLOCKS) {
        let steps = |blocks: &[(&Header, _)]| Vec::from_iter(blocks.iter().map(|it| it.0.sweep_steps));
        let spans = match span {
            Span::Window => run.windows(WINDOW_BLOCKS),
            Span::Migration => run.windows(run.len()),
        };
        for blocks in spans {
            let (first, times) = (blocks[0].0.height, blocks.iter().filter_map(|it| it.1));
            let time: Duration = times.clone().map(|it| it.0).sum();
            let least: Duration = times.map(|it| it.1).sum();
            ensure!(
                time > least,
                "blocks from {first} took {:?} steps: {time:?} of staging, under {least:?}",
                steps(blocks)
            );
        }
        for blocks in run.windows(WINDOW_BLOCKS) {
            let idle = blocks
                .iter()
                .filter(|it| it.0.sweep_steps == 0 && it.1.is_some_and(|(.., failed)| failed == 0))
                .filter(|it| !may_hold(record, it.0));
            let first = blocks[0].0.height;
            ensure!(
                2 * idle.count() <= WINDOW_BLOCKS,
                "most blocks from {first} took no step: {:?}",
                steps(blocks)
            );
        }
    }
    Ok(())
}
