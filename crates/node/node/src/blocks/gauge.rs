//! What this machine carries, by the time that its recent blocks took for their weight. Nothing but the status and a
//! validator's readiness for a higher capacity goes by it.

use std::{collections::VecDeque, time::Duration};
use stepwise_types::{Height, capacity::carried};

/// The busy blocks, and the nearly empty ones, whose medians count.
const KEPT: usize = 15;

/// Fewer busy blocks than this could all be one stall.
const FEWEST: usize = 5;

/// A busy block is forgotten after so many others.
const REMEMBERED_BLOCKS: Height = 600;

/// A block is busy, or nearly empty, at one part in so many of a full one.
const BUSY_PARTS: u64 = 10;
const EMPTY_PARTS: u64 = 100;

/// The dearest kind of call costs this percentage of the standard for its weight.
const DEAREST_PERCENT: u64 = 120;

/// The honest weight of a block's calls, and the most that it could have been.
#[derive(Clone, Copy, Default)]
pub struct Load {
    pub weight: u64,
    pub limit: u64,
}

#[derive(Default)]
pub struct Gauge {
    busy: VecDeque<(Height, u64, Duration)>,
    /// What a block takes whatever it holds. It is mostly the disk's sync.
    empty: VecDeque<Duration>,
    budget: Duration,
}

impl Gauge {
    /// Notes the `time` of a block apart from its sweep, with what was done ahead for it.
    pub fn record(&mut self, height: Height, Load { weight, limit }: Load, time: Duration, budget: Duration) {
        self.budget = budget;
        if weight >= limit / BUSY_PARTS && !time.is_zero() {
            self.busy.push_front((height, weight, time));
        } else if weight <= limit / EMPTY_PARTS {
            self.empty.push_front(time);
        }
        self.busy.retain(|(then, ..)| then + REMEMBERED_BLOCKS > height);
        self.busy.truncate(KEPT);
        self.empty.truncate(KEPT);
    }

    /// The highest capacity whose dearest full block would take half the budget.
    pub fn carries(&self) -> Option<u64> {
        let (fixed, half) = (median(self.empty.iter().copied()).unwrap_or_default(), self.budget / 2);
        let speeds = self.busy.iter().map(|&(_, weight, time)| carried(weight, time - fixed.min(time / 2)));
        let speed = median(speeds).filter(|_| self.busy.len() >= FEWEST)?;
        let left = u128::from(speed) * half.saturating_sub(fixed).as_nanos() / half.as_nanos().max(1);
        Some(left as u64 / DEAREST_PERCENT * 100)
    }
}

/// The part of some work's `time` that a block would not have taken for it, since that keeps all `cores` busy. Whatever
/// exceeds the `core_time` may have gone on the disk, and so still counts.
pub fn slack(time: Duration, core_time: Duration, cores: usize) -> Duration {
    time.min(core_time).saturating_sub(core_time / cores as u32)
}

fn median<T: Ord>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values = Vec::from_iter(values);
    values.sort();
    let middle = values.len() / 2;
    values.into_iter().nth(middle)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs blocks of these tenths of 40,000 transfers, each of which takes so many ms.
    fn carries(blocks: &[(usize, u64, u64)]) -> Option<u64> {
        let mut gauge = Gauge::default();
        let all = blocks.iter().flat_map(|&(count, tenths, ms)| std::iter::repeat_n((tenths, ms), count));
        for (height, (tenths, ms)) in (1..).zip(all) {
            let load = Load { weight: tenths * 400_000_000, limit: 4_000_000_000 };
            gauge.record(height, load, Duration::from_millis(ms), Duration::from_secs(2));
        }
        gauge.carries()
    }

    #[test]
    fn it_leaves_room_for_the_dearest_calls_and_ignores_a_stall() {
        assert_eq!(carries(&[(5, 10, 833)]), Some(6_600));
        assert_eq!(carries(&[(8, 5, 208), (7, 5, 9_000)]), Some(13_300));
    }

    #[test]
    fn the_time_of_an_empty_block_is_not_multiplied() {
        assert_eq!(carries(&[(3, 0, 100), (5, 2, 250)]), Some(6_600));
        assert_eq!(carries(&[(3, 0, 1_000), (5, 2, 1_100)]), Some(0));
    }

    #[test]
    fn work_ahead_counts_as_if_it_had_all_cores_and_with_its_waits() {
        let ms = Duration::from_millis;
        let counted = [100, 150, 200, 900].map(|time| ms(time) - slack(ms(time), ms(200), 2));
        assert_eq!(counted, [100, 100, 100, 800].map(ms));
    }

    #[test]
    fn few_or_old_busy_blocks_say_nothing() {
        assert_eq!(carries(&[(20, 0, 10), (4, 10, 5_000)]), None);
        assert_eq!(carries(&[(20, 10, 5_000), (600, 0, 10)]), None);
    }
}
