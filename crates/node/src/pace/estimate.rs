//! A noisy cost, followed over the last few blocks.

use std::collections::VecDeque;

/// The blocks that are remembered.
const WINDOW: usize = 8;

/// The worst cost is at least this percent of the usual one.
pub const MARGIN_PERCENT: u64 = 133;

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
    pub fn worst(&self) -> u64 {
        let high = self.high();
        self.last().clamp(high + high / 8, high + high / 2).max(self.usual() * MARGIN_PERCENT / 100)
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
