//! How a trial fits into an upgrade's notice.

use stepwise_engine::{Pending, State};
use stepwise_state::{Range, Totals};
use stepwise_types::{api::TrialCoverage, governance::Mode};

/// This many blocks before the lock height, a validator reports whatever its trial has covered. So a short notice
/// works, and no load that starves the trial can make an upgrade lapse.
pub const REPORTING_BLOCKS: u64 = 20;

/// Where a report cannot be withdrawn, it waits for this many shadowed blocks.
const SHADOWED_BLOCKS: u64 = 20;

/// The blocks for the upload, for compiling, and for an objection to reach the chain.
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

/// Whether reports wait for that trial. A return is urgent, so validators report ready at once, and may object later.
fn awaits_trial(state: &State) -> bool {
    let system = state.system();
    system.pending.as_ref().is_some_and(|pending| {
        pending.code_stored && pending.upgrade.gets_full_trial(system.open_migration().is_some())
    })
}

/// Whether a validator that has found nothing should report ready now.
pub fn is_time_to_report(state: &State, covered: TrialCoverage) -> bool {
    let is_late =
        state.system().pending.as_ref().is_some_and(|it| state.height() + REPORTING_BLOCKS >= it.deadline);
    let has_shadowed = state.system().rules().objections_count || covered.blocks >= SHADOWED_BLOCKS;
    !awaits_trial(state) || is_late || covered.complete && has_shadowed
}

/// About how many blocks of notice a trial of every item needs on so many threads, so that its result still counts.
pub fn blocks_for_trial(state: &State, threads: usize) -> u64 {
    let (Totals { items, bytes }, params) = (size(state), state.params());
    let threads = threads.clamp(1, crate::scan::LANES) as u64;
    let milliseconds = (items * ITEM_NANOSECONDS / threads + bytes * BYTE_NANOSECONDS) / 1_000_000;
    let reporting = if state.system().rules().objections_count { 0 } else { REPORTING_BLOCKS };
    milliseconds / params.block_time_ms.max(1) + SPARE_BLOCKS + reporting + params.lead_blocks
}

pub(crate) fn size(state: &State) -> Totals {
    let [headers, entries] = [Range::Headers, Range::Entries].map(|range| state.tree().totals(range));
    Totals { items: headers.items + entries.items, bytes: headers.bytes + entries.bytes }
}
