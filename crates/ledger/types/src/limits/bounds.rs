//! The bounds of every number in a motion and in a chain's founding terms.
//!
//! From protocol 7 on they decide what is valid. Commands and nodes keep to them under every protocol. A number that has
//! to fit the chain, such as a height that leaves the notice, gets its other bound when the motion is decided.

use super::BLOCK_TIMES_MS;
use crate::{
    BlockTimeChange, Params, RosterChange,
    capacity::{CapacityChange, STANDARD_TRANSFER, TRANSFERS_IN_BLOCK},
    correction::Correction,
    governance::{Action, Authorization, Ceiling, Motion, ProtocolChange, Upgrade},
};
use std::ops::RangeInclusive;

/// The largest height or count. Every JSON reader keeps it exact, and no sum of a few overflows.
pub const MAX_NUMBER: u64 = (1 << 53) - 1;

/// The block weights that a motion can set.
pub const BLOCK_WEIGHTS: RangeInclusive<u64> =
    *TRANSFERS_IN_BLOCK.start() * STANDARD_TRANSFER..=*TRANSFERS_IN_BLOCK.end() * STANDARD_TRANSFER;

/// The longest founding notice, in blocks. Even at the shortest block time it then ends far below [`MAX_NUMBER`].
pub const MAX_NOTICE_BLOCKS: u64 = 100_000_000;

/// The lightest founding step, which passes one small item.
pub const MIN_STEP_WEIGHT: u64 = 1_000;

impl Motion {
    /// Names a number of it that is too large.
    pub fn check_bounds(&self) -> Result<(), String> {
        at_most("the motion's sequence", self.sequence, MAX_NUMBER)?;
        // A cancellation expires with its target, which an earlier protocol may have authorized for any height.
        if !matches!(self.action, Action::Cancel | Action::Withdraw(_)) {
            at_most("the motion's expiry", self.expires, MAX_NUMBER)?;
        }
        self.action.check_bounds()
    }
}

impl Action {
    fn check_bounds(&self) -> Result<(), String> {
        let check_height = |height| at_most("the height", height, MAX_NUMBER);
        match *self {
            Self::Upgrade(Upgrade { height, ceiling, .. }) => {
                check_height(height).and(ceiling.check_bounds())
            }
            Self::Pace(ceiling) => ceiling.check_bounds(),
            Self::BlockWeight(weight) => at_most("the block weight", weight, *BLOCK_WEIGHTS.end()),
            Self::Protocol(ProtocolChange { height, .. })
            | Self::Roster(RosterChange { height, .. })
            | Self::BlockTime(BlockTimeChange { height, .. })
            | Self::Capacity(CapacityChange { height, .. })
            | Self::Confirm(height) => check_height(height),
            Self::Correct(Correction { enactment_height, calls, .. }) => {
                check_height(enactment_height).and(at_most("the number of calls", calls, MAX_NUMBER))
            }
            Self::Withdraw(Authorization { decision, .. }) => at_most("the decision", decision, MAX_NUMBER),
            Self::Cancel
            | Self::Pause
            | Self::Resume
            | Self::AddMembers(_)
            | Self::RemoveMembers(_)
            | Self::Call(_)
            | Self::Hold(_)
            | Self::Lift(_)
            | Self::StopCorrection
            | Self::MemberKeys(_)
            | Self::BeginCorrection => Ok(()),
        }
    }
}

impl Ceiling {
    fn check_bounds(&self) -> Result<(), String> {
        self.items.map_or(Ok(()), |items| at_most("the ceiling on items", items, MAX_NUMBER))
    }
}

impl Params {
    /// Names a number of these founding terms that is out of its bounds.
    pub fn check_bounds(&self) -> Result<(), String> {
        within("the block time in milliseconds", self.block_time_ms, BLOCK_TIMES_MS)?;
        // A change of the block time keeps the weight of a millisecond, which is highest in the shortest full block.
        let heaviest = BLOCK_WEIGHTS.end() / BLOCK_TIMES_MS.start() * self.block_time_ms;
        within("the block weight", self.block_weight, *BLOCK_WEIGHTS.start()..=heaviest)?;
        within("the step weight", self.step_weight, MIN_STEP_WEIGHT..=self.block_weight / 4)?;
        at_most("the notice", self.notice_blocks, MAX_NOTICE_BLOCKS)?;
        at_most("the notice of a repair", self.repair_notice_blocks, MAX_NOTICE_BLOCKS)?;
        at_most("`epoch_blocks`", self.epoch_blocks, MAX_NUMBER)
    }
}

fn at_most(name: &str, number: u64, most: u64) -> Result<(), String> {
    if number <= most { Ok(()) } else { Err(format!("{name} is {number}, but can be {most} at most")) }
}

fn within(name: &str, number: u64, range: RangeInclusive<u64>) -> Result<(), String> {
    let refusal = || format!("{name} is {number}, but must be from {} to {}", range.start(), range.end());
    range.contains(&number).then_some(()).ok_or_else(refusal)
}
