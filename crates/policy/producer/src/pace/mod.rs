//! How far a block moves the sweep's cursor. No clock, no I/O.
//!
//! A block's calls stop at a fixed limit of weight, so nothing here concerns them. Its steps stop at what the validators
//! have [reported](Reports) as staged or saved. `docs/internals/pace.md` has the rules for operators.

mod absent;
mod limiter;
mod plan;
mod rate;
mod reports;
mod standing;
mod update;

pub use limiter::Limiter;
pub use plan::{End, Plan};
pub use rate::Rate;
pub use reports::{Calls, Next, Reports, STANDING_BLOCKS};
pub use standing::Standing;
pub use update::{Capacity, MAX_STEPS, Report, Saved, Staged, Update};

use std::time::Duration;
use stepwise_types::Params;

/// With this many unfinalized ancestors, a block is left empty.
const MAX_LAG: u64 = 8;

/// Whether a leader leaves its block empty, since so many of its `ancestors` are not final yet.
pub fn stays_empty(ancestors: u64) -> bool {
    ancestors >= MAX_LAG
}

/// A leader takes only calls with reserved places once it has worked on its block for this long. The minimum machine never gets there.
pub fn fuse(params: &Params) -> Duration {
    params.budget() / 2
}

/// The part of the fuse that a block's steps may take, so that calls keep the rest.
pub fn sweep_fuse(params: &Params) -> Duration {
    fuse(params) / 2
}

/// How long a replayed block before H may wait for the stager to bring its work level, if the `last` block took so long.
pub fn levelling_wait(last: Option<Duration>, params: &Params) -> Duration {
    let budget = params.budget();
    (budget * 3 / 4).saturating_sub(last.unwrap_or(budget)).max(budget / 4)
}

/// Adopting work takes under a twentieth as long as staging it. So what is staged in so many slots fits one splice.
const SPLICED_SLOTS: u32 = 3;

/// The most steps that a node takes in one splice, if it stages so many in a slot and its `last` splice had these steps and
/// this time. A block's weight bounds them too, but not if steps cost far more than they weigh. It is the highest value
/// only if the node has timed neither, as after a restart.
pub fn most_spliced(rate: Option<u32>, last: (u32, Duration), params: &Params) -> u32 {
    let steps = u128::from(last.0) * sweep_fuse(params).as_nanos() / last.1.as_nanos().max(1);
    let shown = (last.0 > 0).then(|| steps.try_into().unwrap_or(u32::MAX));
    let most = rate.map(|rate| rate.saturating_mul(SPLICED_SLOTS)).max(shown);
    most.map_or(u32::MAX, |most| most.min(u32::MAX - 1))
}

/// How long before the slot a node adopts its steps and reports them.
///
/// A leader starts a budget before the slot at the earliest, and the report must reach it.
pub fn preparing_time(params: &Params) -> Duration {
    params.budget() * 5 / 4
}

/// How long before the slot it adds what it has staged since. Most leaders start later than this.
pub fn topping_up_time(params: &Params) -> Duration {
    preparing_time(params) / 2
}
