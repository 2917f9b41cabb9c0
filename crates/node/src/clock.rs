//! What time it is, for a node whose wall clock may be wrong.

use crate::Node;
use std::time::Duration;

impl Node {
    /// The time in Unix milliseconds. A quorum waited for the latest finalized stamp, so the time is
    /// at least that plus what has passed since. A node whose clock is behind votes by this bound.
    pub(crate) fn time_ms(&self) -> u64 {
        self.host.now_ms().max(self.earliest_time_ms())
    }

    /// What the time is at least, whatever the wall clock says.
    pub(crate) fn earliest_time_ms(&self) -> u64 {
        let anchor = self.condition.lock().anchor;
        anchor.map_or(0, |anchor| anchor.at(self.host.elapsed()))
    }

    /// The time left until a stamp.
    pub(crate) fn until(&self, time_ms: u64) -> Duration {
        Duration::from_millis(time_ms.saturating_sub(self.time_ms()))
    }

    /// Waits for a stamp. The clock may be set meanwhile, so it looks again every block.
    pub(crate) async fn reach(&self, time_ms: u64) {
        while let left = self.until(time_ms)
            && !left.is_zero()
        {
            self.host.sleep(left.min(self.block_time())).await;
        }
    }

    /// How often the node's loops look for work.
    pub(crate) fn tick(&self) -> Duration {
        (self.block_time() / 20).clamp(Duration::from_millis(20), Duration::from_millis(100))
    }
}
