//! A chain's capacity: its block weight, in the transfers a second that operators think in.

use crate::{Height, Params, block_time::FEWEST_STEPS, reason::Reason};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::{ops::RangeInclusive, time::Duration};
use utoipa::ToSchema;

/// The weight of a transfer between two accounts that its block has not touched, with its signature. It defines the unit.
pub const STANDARD_TRANSFER: u64 = 100_000;

/// The standard transfers that a block can be made to hold. Fewer leave no room for a long memo, and more would pass its bytes.
pub const TRANSFERS_IN_BLOCK: RangeInclusive<u64> = 20..=400_000;

/// A block has at least this much room for each of its standard transfers.
pub const TRANSFER_BYTES_IN_BLOCK: u64 = 256;

/// The cores that a new chain is sized for, unless its founders choose. They carry 6,666 transfers a second.
pub const DEFAULT_CORES: u64 = 2;

/// The terms of a change of the capacity.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct CapacityChange {
    /// Standard transfers a second.
    pub capacity: u64,
    /// The first block of that size.
    pub height: Height,
}

/// The block weight that holds so many standard transfers a second. It saturates.
pub fn block_weight_for(capacity: u64, block_time_ms: u64) -> u64 {
    capacity.saturating_mul(block_time_ms).saturating_mul(STANDARD_TRANSFER / 1000)
}

/// The standard transfers a second that blocks of this weight hold.
pub fn capacity_of(block_weight: u64, block_time_ms: u64) -> u64 {
    block_weight / block_weight_for(1, block_time_ms).max(1)
}

/// The capacity for which a machine is the minimum, if it runs this `weight` in this `time`. A full block may take half
/// the budget, which is a sixth of the block time.
pub fn carried(weight: u64, time: Duration) -> u64 {
    let per_second = u128::from(weight) * 1_000_000_000 / time.as_nanos().max(1);
    (per_second / u128::from(6 * STANDARD_TRANSFER)).try_into().unwrap_or(u64::MAX)
}

/// The capacities that blocks of this time can have.
pub fn capacities(block_time_ms: u64) -> RangeInclusive<u64> {
    let block_time_ms = block_time_ms.max(1);
    (TRANSFERS_IN_BLOCK.start() * 1000).div_ceil(block_time_ms)
        ..=TRANSFERS_IN_BLOCK.end() * 1000 / block_time_ms
}

/// Gives the reason why blocks of this time cannot have this capacity.
pub fn check(capacity: u64, block_time_ms: u64) -> Result<(), String> {
    let range = capacities(block_time_ms);
    let refusal = || Reason::BadCapacity.with(&[&block_time_ms, range.start(), range.end()]);
    range.contains(&capacity).then_some(()).ok_or_else(refusal)
}

/// What a capacity asks of every validator, in words. The budget is a third of the block time, and a full block gets half.
pub fn minimum_machine(capacity: u64) -> String {
    let cores = capacity.div_ceil(Params::for_devnet(Duration::from_secs(6), 1).capacity()).max(2);
    format!(
        "{capacity} transfers a second need validators that run {} a second, so that a full block takes half the \
         budget. That is about {cores} server cores; `stepwise calibrate` measures a machine",
        capacity.saturating_mul(6)
    )
}

/// The weight of a step in blocks of this weight, if blocks of 6 s would have `usual`.
///
/// Staging a step then takes about a hundredth of the budget. Short blocks have those of 6 s blocks, or as near as they can.
pub(crate) fn step_weight(block_weight: u64, usual: u64) -> u64 {
    (block_weight / 128).max((usual / 128).min(block_weight / FEWEST_STEPS))
}

impl Params {
    /// The standard transfers a second that these terms' block weight holds.
    pub fn capacity(&self) -> u64 {
        capacity_of(self.block_weight.min(TRANSFERS_IN_BLOCK.end() * STANDARD_TRANSFER), self.block_time_ms)
    }

    /// These founding terms with blocks that hold so many standard transfers a second, or why they cannot.
    pub fn with_capacity(self, capacity: u64) -> Result<Self, String> {
        check(capacity, self.block_time_ms).map_err(crate::reason::in_words)?;
        let block_weight = block_weight_for(capacity, self.block_time_ms);
        Ok(Self {
            block_weight,
            step_weight: step_weight(block_weight, block_weight_for(capacity, 6000)),
            ..self
        })
    }
}
