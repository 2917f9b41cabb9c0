//! How fast this node has staged of late.

use std::time::Duration;

/// The weight that it has staged, and the wall time of that.
#[derive(Clone, Copy, Debug, Default)]
pub struct Rate {
    weight: u64,
    time: Duration,
}

/// An earlier process's rate counts as this part of a slot, so that the first piece outweighs it.
const RECALLED_PART: u32 = 64;

impl Rate {
    /// That of an earlier process, which staged this `weight` in a `slot`.
    pub fn recalled(weight: u64, slot: Duration) -> Self {
        Self { weight: weight.div_ceil(RECALLED_PART.into()), time: slot / RECALLED_PART }
    }

    /// Notes a staged piece. Those from before the last `slot` of staging fade away.
    pub fn observe(&mut self, weight: u64, time: Duration, slot: Duration) {
        if self.time > slot {
            (self.weight, self.time) = (self.weight / 2, self.time / 2);
        }
        // A piece that took longer was paused.
        (self.weight, self.time) = (self.weight + weight, self.time + time.min(slot));
    }

    /// Whether it has noted any work.
    pub fn is_known(&self) -> bool {
        self.weight > 0
    }

    /// The steps that it stages in this much time: one at least, and the highest value if it has timed none.
    pub fn steps_in(&self, time: Duration, step_weight: u64) -> u32 {
        let weight = (u128::from(self.weight) * time.as_nanos()).checked_div(self.time.as_nanos());
        weight.and_then(|it| (it / u128::from(step_weight)).try_into().ok()).unwrap_or(u32::MAX).max(1)
    }
}
