//! The capacity that operators have chosen, and its change.

use crate::{Ending, Scheduled, System};
use borsh::{BorshDeserialize, BorshSerialize};
use stepwise_types::{
    Height, Params,
    capacity::{
        CapacityChange, STANDARD_TRANSFER, TRANSFER_BYTES_IN_BLOCK, TRANSFERS_IN_BLOCK, block_weight_for,
    },
    limits::bounds::BLOCK_WEIGHTS,
};

/// What motions have done to the capacity.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Capacity {
    /// The one that was enacted last, unless a motion has set the block weight since. A block keeps the weight of four
    /// steps however low this is.
    pub chosen: Option<u64>,
    /// The latest authorized change.
    pub change: Option<Scheduled<CapacityChange>>,
}

impl Capacity {
    /// The change that has not ended.
    pub fn pending(&self) -> Option<&Scheduled<CapacityChange>> {
        self.change.as_ref().filter(|change| change.is_pending())
    }

    pub(crate) fn pending_mut(&mut self) -> Option<&mut Scheduled<CapacityChange>> {
        self.change.as_mut().filter(|change| change.is_pending())
    }
}

impl System {
    /// The most honest weight of the calls in a block of this time.
    pub fn call_limit(&self, block_time_ms: u64) -> u64 {
        let least = TRANSFERS_IN_BLOCK.start() * STANDARD_TRANSFER;
        let chosen =
            self.capacity.chosen.map_or(u64::MAX, |it| block_weight_for(it, block_time_ms).max(least));
        let by_bytes = self.rules().max_transactions_bytes as u64 / TRANSFER_BYTES_IN_BLOCK;
        self.block_weight.min(chosen).min(by_bytes.min(*TRANSFERS_IN_BLOCK.end()) * STANDARD_TRANSFER)
    }

    /// The weight of four steps, of the size that they have now or will have after the open migration. From protocol
    /// 7 on, a block also holds the fewest transfers that a capacity can have.
    pub(crate) fn least_block_weight(&self, founded: &Params) -> u64 {
        let later = self.rules().fits_later_steps.then(|| self.timing.usual_params(founded).step_weight);
        let steps = self.timing.params(founded).step_weight.max(later.unwrap_or(0)).saturating_mul(4);
        if self.rules().bounds_motions { steps.max(*BLOCK_WEIGHTS.start()) } else { steps }
    }

    /// Brings a weight that an earlier protocol has allowed within the bounds. The founders' own may be higher.
    pub(crate) fn bound_block_weight(&mut self, founded: &Params) {
        let most = self.timing.params(founded).block_weight.max(*BLOCK_WEIGHTS.end());
        self.block_weight = self.block_weight.min(most).max(self.least_block_weight(founded));
    }

    /// The part of [`Self::enact`] that concerns the capacity. It comes after the block time.
    pub(crate) fn enact_capacity(&mut self, founded: &Params, height: Height) {
        let Some(change) = self.capacity.change.as_mut().filter(|change| change.starts_at(height)) else {
            return;
        };
        change.ending = Some(Ending::Enacted);
        let capacity = *self.capacity.chosen.insert(change.to.capacity);
        let weight = block_weight_for(capacity, self.timing.params(founded).block_time_ms);
        self.block_weight = weight.max(self.least_block_weight(founded));
    }
}
