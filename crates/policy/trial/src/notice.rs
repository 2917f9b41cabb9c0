//! How a trial, and the staging that follows it, fit into an upgrade's notice.

use crate::Log;
use std::time::Duration;
use stepwise_engine::{Pending, State};
use stepwise_state::{Range, Totals, Tree};
use stepwise_types::{
    Params, PublicKey,
    api::{TrialCoverage, UpgradeKind},
    governance::{Mode, Readiness},
    quorum,
};
use stepwise_vm::{Manifest, abi::Register};

/// Where a report cannot be withdrawn, it also waits for this many shadowed blocks, while as many are left.
const SHADOWED_BLOCKS: u64 = 20;

/// A block is repeated in a hurry once it has waited for so many more, and for so long.
const PATIENCE_BLOCKS: u64 = 2;
const PATIENCE_MS: u64 = 8_000;

/// A shadow run is *behind* if a block has waited over so many times as long.
const BEHIND_FACTOR: u64 = 3;

/// The blocks for the upload, for compiling, and for a report to reach the chain.
const SPARE_BLOCKS: u64 = 3;

/// What reading and comparing an item weigh, beside its conversion and its bytes.
pub(crate) const ITEM_WEIGHT: u64 = 500;

/// What an item's conversion weighs where the module is unknown. It is that of Marrow's fold.
const USUAL_CONVERSION: u64 = 1_100;

/// What an item adds to its trial's weight until it is staged, with levelling: where records are converted one by one, in a fold,
/// and where a register is counted too. Those are Marrow's three upgrades. `journal/decisions/notice.md` has their times.
const STAGING_RECORDS: u64 = 400;
const STAGING_FOLD: u64 = 1_600;
const STAGING_REGISTERS: u64 = 2_400;

/// A unit of a trial's weight takes as long as this many of a call's.
const CALL_UNITS: u128 = 4;

/// The weight of calls that the minimum machine is taken to run in a second, whatever the capacity: at least half a core's,
/// and at most three cores'. The blocks of a larger chain take so much of a slow machine that no more is sure to be left.
const SLOWEST: u128 = 1_000_000_000;
const FASTEST: u128 = 6_000_000_000;

/// What its disk reads in a second.
const DISK_BYTES: u64 = 125 << 20;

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

/// What a validator that has found nothing reports, given its `log` and whether it `is_ready` on chain.
///
/// It is ready only once its shadow run has caught up. An objection is final, so one that has fallen behind since takes
/// its word back only in the last blocks before the lock height.
pub fn report(state: &State, log: &Log, is_ready: bool) -> Report {
    let waiting = log.shadowed.map_or(0, |last| state.height().saturating_sub(last));
    let is_binding = awaits_trial(state) && !log.is_of_rollback;
    let is_behind = waiting > BEHIND_FACTOR * patience(state);
    let is_last_chance = state.system().pending.iter().any(|it| state.height() + SPARE_BLOCKS >= it.deadline);
    if is_binding && is_behind && is_ready && is_last_chance {
        Report::Objection(Readiness::objection(format!("its shadow run is {waiting} blocks behind")))
    } else if is_binding && (is_behind || log.awaits_count.is_some())
        || !is_time_to_report(state, log.coverage)
    {
        Report::Nothing
    } else {
        Report::Ready
    }
}

/// The blocks for which one may wait, and still have every call compared at once.
pub(crate) fn patience(state: &State) -> u64 {
    PATIENCE_BLOCKS.max(PATIENCE_MS / state.params().block_time_ms.max(1))
}

/// What a validator has to tell the chain.
#[derive(Debug, PartialEq, Eq)]
pub enum Report {
    /// Nothing yet.
    Nothing,
    /// That it is ready.
    Ready,
    /// That it has not compared the calls for which its report would vouch.
    Objection(String),
}

fn awaits_shadow(state: &State, covered: TrialCoverage) -> bool {
    let has_time = |it: &Pending| state.height() + SHADOWED_BLOCKS < it.deadline;
    let system = state.system();
    !system.rules().objections_count
        && covered.blocks < SHADOWED_BLOCKS
        && system.pending.iter().all(has_time)
}

/// About how many blocks of notice the minimum machine needs to try a usual module, and then to stage its conversion.
pub fn blocks_for_usual(state: &State, kind: UpgradeKind) -> u64 {
    let conversions = size(state.tree()).items * USUAL_CONVERSION;
    blocks_for(time_until_staged(state, conversions, kind), state.params())
}

/// The same for the least kind. That also lets the trial of any other count.
pub fn blocks_for_trial(state: &State) -> u64 {
    blocks_for_usual(state, UpgradeKind::Records)
}

/// The kind of the upgrade from the module `old` to `new`.
pub fn kind_of(old: &Manifest, new: &Manifest) -> UpgradeKind {
    let is_new =
        |it: &Register| !it.is_empty_at_first() && !old.registers.iter().any(|kept| it.continues(kept));
    match old.layout != new.layout {
        true if new.folds => UpgradeKind::Fold,
        true if new.registers.iter().any(is_new) => UpgradeKind::Registers,
        _ => UpgradeKind::Records,
    }
}

/// [`time_for_trial`], and the staging that follows it.
pub fn time_until_staged(state: &State, conversions: u64, kind: UpgradeKind) -> Duration {
    let staging = match kind {
        // Older protocols stage from H on.
        _ if !state.rules().ends_chunks_at_keys => 0,
        UpgradeKind::Records => STAGING_RECORDS,
        UpgradeKind::Fold => STAGING_FOLD,
        UpgradeKind::Registers => STAGING_REGISTERS,
    };
    time_for_trial(state, conversions.saturating_add(size(state.tree()).items * staging))
}

/// Whether a validator that is late with its conversions may put off its shadow run. It may while a quorum is ready
/// without it. Each of those has compared the calls, and it does not report until it has too.
pub fn may_put_off_shadow(state: &State, identity: Option<PublicKey>) -> bool {
    state.system().pending.as_ref().is_some_and(|Pending { reports, .. }| {
        !identity.is_some_and(|it| reports.is_ready(&it))
            && reports.ready() >= quorum(state.epoch().validators.len())
    })
}

/// The blocks of notice for work that takes this `time`.
pub fn blocks_for(time: Duration, params: &Params) -> u64 {
    time.as_millis() as u64 / params.block_time_ms.max(1) + SPARE_BLOCKS + params.lead_blocks
}

/// About how long a full trial takes on the minimum machine, if all its `conversions` together have this weight.
///
/// That machine runs a full block in half the budget. Blocks, clients and the shadow run take half of its time.
pub fn time_for_trial(state: &State, conversions: u64) -> Duration {
    let (size, budget_ms) = (size(state.tree()), u128::from(state.params().budget_ms.max(1)));
    let speed = (u128::from(state.limits().calls) * 2_000 / budget_ms).clamp(SLOWEST, FASTEST);
    let computing = u128::from(weight(size, conversions)) * CALL_UNITS * 2_000 / speed;
    Duration::from_millis(computing as u64 + size.bytes / (DISK_BYTES / 1_000))
}

fn weight(Totals { items, bytes }: Totals, conversions: u64) -> u64 {
    conversions.saturating_add(items * ITEM_WEIGHT + bytes)
}

pub(crate) fn usual_weight(size: Totals) -> u64 {
    weight(size, size.items * USUAL_CONVERSION)
}

pub(crate) fn size(tree: &Tree) -> Totals {
    let [headers, entries] = [Range::Headers, Range::Entries].map(|range| tree.totals(range));
    Totals { items: headers.items + entries.items, bytes: headers.bytes + entries.bytes }
}
