//! Changes of the block time, and what they do to a chain's other terms.

use crate::{Height, Params};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The terms of a change of the block time.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct BlockTimeChange {
    /// The least time between two blocks.
    pub block_time_ms: u64,
    /// The first block that follows its parent by that time, and has the new budget.
    pub height: Height,
}

/// A short block has room for so many steps.
pub(crate) const FEWEST_STEPS: u64 = 32;

impl Params {
    /// What these founding terms come to at another block time. The budget and the block weight keep their share of it, and
    /// the notices their length in seconds.
    pub fn at_block_time(&self, block_time_ms: u64) -> Self {
        if block_time_ms == self.block_time_ms {
            return *self;
        }
        let share = |amount| rescaled(amount, self.block_time_ms, block_time_ms);
        // However long blocks are, deciding, uploading and reporting each need their own.
        let lasting = |blocks: u64, least: u64| {
            blocks.saturating_mul(self.block_time_ms).div_ceil(block_time_ms.max(1)).max(least.min(blocks))
        };
        // A third was rounded down, and longer blocks must not multiply that error.
        let is_third = self.budget_ms == self.block_time_ms / 3;
        let lead_blocks = lasting(self.lead_blocks, 2);
        Self {
            block_time_ms,
            budget_ms: if is_third { block_time_ms / 3 } else { share(self.budget_ms) },
            block_weight: share(self.block_weight),
            // Adopting a step takes about as long whatever its size, so steps shrink only once a block has few.
            step_weight: share(self.step_weight)
                .max(self.step_weight.min(share(self.block_weight) / FEWEST_STEPS)),
            notice_blocks: lasting(self.notice_blocks, 5).max(lead_blocks.saturating_add(1)),
            repair_notice_blocks: lasting(self.repair_notice_blocks, 3).max(lead_blocks.saturating_add(1)),
            lead_blocks,
            ..*self
        }
    }

    /// What they come to at `height`, on a chain that has enacted these `changes`.
    pub fn at_height(&self, changes: &[BlockTimeChange], height: Height) -> Self {
        let latest = changes.iter().filter(|it| it.height <= height).max_by_key(|it| it.height);
        latest.map_or(*self, |change| self.at_block_time(change.block_time_ms))
    }
}

/// An amount for each block of `from_ms`, as one for each block of `to_ms`. It is never zero.
pub fn rescaled(amount: u64, from_ms: u64, to_ms: u64) -> u64 {
    let amount = u128::from(amount) * u128::from(to_ms) / u128::from(from_ms.max(1));
    amount.try_into().unwrap_or(u64::MAX).max(1)
}
