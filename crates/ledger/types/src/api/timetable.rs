//! Turns heights into times, and back.

use super::{Governance, ProtocolStatus, Status};
use crate::{BlockTimeChange, Height};
use std::time::Duration;

/// When the blocks after the latest one are due, if none is slow and a pending change of the block time is enacted.
#[derive(Clone, Copy, Debug)]
pub struct Timetable {
    height: Height,
    block_time_ms: u64,
    change: Option<BlockTimeChange>,
}

impl Timetable {
    fn new(height: Height, block_time_ms: u64, rules: &ProtocolStatus) -> Self {
        let change = rules.block_time_change.as_ref().filter(|it| it.ending.is_none()).map(|it| it.to);
        Self { height, block_time_ms, change }
    }

    /// The blocks that still have the present block time, and the time of those after them.
    fn stretches(self) -> (u64, u64) {
        self.change.map_or((u64::MAX, self.block_time_ms), |it| {
            (it.height.saturating_sub(1).saturating_sub(self.height), it.block_time_ms)
        })
    }

    /// The milliseconds until the block at `height`.
    pub fn ms_until(self, height: Height) -> u64 {
        let (blocks, (unchanged, later_ms)) = (height.saturating_sub(self.height), self.stretches());
        let first_ms = blocks.min(unchanged).saturating_mul(self.block_time_ms);
        first_ms.saturating_add(blocks.saturating_sub(unchanged).saturating_mul(later_ms))
    }

    /// The fewest blocks that take at least this `time`.
    pub fn blocks_in(self, time: Duration) -> u64 {
        let (ms, (unchanged, later_ms)) = (time.as_millis().try_into().unwrap_or(u64::MAX), self.stretches());
        let first = ms.div_ceil(self.block_time_ms.max(1)).min(unchanged);
        let left_ms = ms.saturating_sub(first.saturating_mul(self.block_time_ms));
        first.saturating_add(left_ms.div_ceil(later_ms.max(1)))
    }
}

impl Governance {
    /// When its later blocks are due.
    pub fn timetable(&self) -> Timetable {
        Timetable::new(self.height, self.block_time_ms, &self.rules)
    }
}

impl Status {
    /// When its later blocks are due.
    pub fn timetable(&self) -> Timetable {
        Timetable::new(self.height, self.block_time_ms, &self.rules)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heights_and_times_are_counted_through_a_pending_change() {
        let to = |block_time_ms| Some(BlockTimeChange { block_time_ms, height: 21 });
        for (change, height, ms) in [
            (None, 40, 30_000),
            (to(200), 15, 5_000),
            (to(200), 20, 10_000),
            (to(200), 21, 10_200),
            (to(200), 40, 14_000),
            (to(5_000), 22, 20_000),
        ] {
            let timetable = Timetable { height: 10, block_time_ms: 1_000, change };
            assert_eq!(timetable.ms_until(height), ms);
            let blocks = [ms - 1, ms, ms + 1].map(|ms| timetable.blocks_in(Duration::from_millis(ms)));
            assert_eq!(blocks, [height - 10, height - 10, height - 9]);
        }
    }
}
