//! How a trial fits into an upgrade's notice.

use stepwise_engine::{Pending, State};
use stepwise_state::{Range, Totals};
use stepwise_types::{api::TrialCoverage, governance::Mode};

/// Where a report cannot be withdrawn, it also waits for this many shadowed blocks, while as many are left.
const SHADOWED_BLOCKS: u64 = 20;

/// The blocks for the upload, for compiling, and for a report to reach the chain.
const SPARE_BLOCKS: u64 = 3;

/// The time that passes for an item on one thread, and for a byte on the disk, if half of all time is idle.
const ITEM_NANOSECONDS: u64 = 8_000;
const BYTE_NANOSECONDS: u64 = 16;

/// Whether an upgrade is pending, with its code, that gets a full trial.
pub fn has_trial(state: &State) -> bool {
    let is_tried_return =
        |it: &Pending| it.code_stored && it.upgrade.mode == Mode::Return && !it.upgrade.skip_trial;
    awaits_trial(state) || state.system().pending.as_ref().is_some_and(is_tried_return)
}

/// Whether reports wait for that trial. A return is urgent, and the host has checked each record's way back, so
/// validators report ready at once, and may object later.
fn awaits_trial(state: &State) -> bool {
    let system = state.system();
    system.pending.as_ref().is_some_and(|pending| {
        pending.code_stored && pending.upgrade.gets_full_trial(system.open_migration().is_some())
    })
}

/// Whether a validator that has found nothing may report ready. If that comes after the lock height, the upgrade lapses.
pub fn is_time_to_report(state: &State, covered: TrialCoverage) -> bool {
    !awaits_trial(state) || covered.complete && !awaits_shadow(state, covered)
}

fn awaits_shadow(state: &State, covered: TrialCoverage) -> bool {
    let has_time = |it: &Pending| state.height() + SHADOWED_BLOCKS < it.deadline;
    let system = state.system();
    !system.rules().objections_count
        && covered.blocks < SHADOWED_BLOCKS
        && system.pending.iter().all(has_time)
}

/// About how many blocks of notice a trial of every item needs on so many threads, so that its result still counts.
pub fn blocks_for_trial(state: &State, threads: usize) -> u64 {
    let (Totals { items, bytes }, params) = (size(state), state.params());
    let threads = threads.clamp(1, crate::scan::LANES) as u64;
    let milliseconds = (items * ITEM_NANOSECONDS / threads + bytes * BYTE_NANOSECONDS) / 1_000_000;
    milliseconds / params.block_time_ms.max(1) + SPARE_BLOCKS + params.lead_blocks
}

pub(crate) fn size(state: &State) -> Totals {
    let [headers, entries] = [Range::Headers, Range::Entries].map(|range| state.tree().totals(range));
    Totals { items: headers.items + entries.items, bytes: headers.bytes + entries.bytes }
}
