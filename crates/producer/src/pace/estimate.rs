//! A noisy cost, followed over the last few blocks.

use std::collections::VecDeque;

/// The blocks that are remembered.
const WINDOW: usize = 8;

/// The worst cost is at least this percent of the usual one.
pub const MARGIN_PERCENT: u64 = 133;

/// That allows for this mean swing, in millionths. Each point more adds four to the margin, up to a limit.
const STEADY_SWING: u64 = 120_000;
const MAX_MARGIN_PERCENT: u64 = 155;

/// The mean follows about this many blocks. A swing larger than this is a stall.
const SWING_BLOCKS: u64 = 32;
const MAX_SWING: u64 = 400_000;

/// How much a cost changes from one block to the next. Eight samples of an unsteady machine are often calm by
/// chance. This remembers longer, and yet does not take a cost that has fallen for a high one.
#[derive(Clone, Copy, Debug)]
pub struct Swing {
    /// The mean, in millionths.
    mean: u64,
}

impl Swing {
    pub fn new() -> Self {
        Self { mean: STEADY_SWING * 3 / 4 }
    }

    pub fn observe(&mut self, before: u64, after: u64) {
        let swing =
            (before.abs_diff(after).saturating_mul(2_000_000) / (before + after).max(1)).min(MAX_SWING);
        self.mean = (self.mean * (SWING_BLOCKS - 1) + swing) / SWING_BLOCKS;
    }

    /// The worst cost is at least this percent of the usual one.
    pub fn margin_percent(self) -> u64 {
        (MARGIN_PERCENT + 4 * self.mean.saturating_sub(STEADY_SWING) / 10_000).min(MAX_MARGIN_PERCENT)
    }
}

/// Samples count by the size of their block, since a small block says little about a large one, and an
/// eighth less for each block of age.
#[derive(Clone, Debug, Default)]
pub struct Estimate {
    /// Each sample with its weight, newest first.
    samples: VecDeque<(u64, u64)>,
}

impl Estimate {
    /// A quantity that is known.
    pub fn exactly(value: u64) -> Self {
        Self { samples: [(value, 1)].into() }
    }

    pub fn observe(&mut self, sample: u64, size: u64) {
        self.samples.truncate(WINDOW - 1);
        self.samples.iter_mut().for_each(|(_, weight)| *weight -= *weight / 8);
        self.samples.push_front((sample, size << 10));
    }

    /// Takes every earlier block to have cost what the last one did.
    pub fn forget_earlier(&mut self) {
        let last = self.last();
        self.samples.iter_mut().for_each(|(sample, _)| *sample = last);
    }

    pub fn last(&self) -> u64 {
        self.samples.front().map_or(0, |(sample, _)| *sample)
    }

    pub fn most(&self) -> u64 {
        self.samples.iter().map(|(sample, _)| *sample).max().unwrap_or(0)
    }

    /// The median.
    pub fn usual(&self) -> u64 {
        self.below_top(2)
    }

    /// The second highest of like blocks. It ignores one stall, and follows noise that recurs.
    pub fn high(&self) -> u64 {
        self.below_top(5)
    }

    /// What a block must leave room for. It follows a slowdown from its first block, though not all the
    /// way into a stall, and is well above the median: a few calm blocks prove little.
    pub fn worst(&self, swing: Swing) -> u64 {
        let high = self.high();
        self.last().clamp(high + high / 8, high + high / 2).max(self.usual() * swing.margin_percent() / 100)
    }

    /// The highest sample that is left when one `part` of the weight is taken off the top.
    fn below_top(&self, part: u64) -> u64 {
        let mut sorted = Vec::from(self.samples.clone());
        sorted.sort_unstable();
        let mut spare = sorted.iter().map(|(_, weight)| weight).sum::<u64>() / part;
        while let Some((sample, weight)) = sorted.pop() {
            let Some(left) = spare.checked_sub(weight) else { return sample };
            spare = left;
        }
        0
    }
}
