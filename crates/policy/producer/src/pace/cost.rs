//! A noisy cost, followed over the last few blocks.

use std::collections::VecDeque;

/// The blocks that are remembered.
const WINDOW: usize = 12;

/// For this many blocks after a start or new code, costs fall as caches warm, so only the last one counts.
const WARMING_BLOCKS: u32 = 6;

/// What one unit of some work costs, in nanoseconds or in bytes.
#[derive(Clone, Debug)]
pub struct Cost {
    /// What the probe showed, or the last large block.
    assumed: u64,
    /// Each block's units and what one of them cost, newest first.
    blocks: VecDeque<(u64, u64)>,
    warming: u32,
}

/// What a small block lacks of a large one.
#[derive(Clone, Copy, Default)]
pub struct Filling {
    pub units: u64,
    /// What each is taken to cost, in percent of the assumed. Calls that write more may cost as much more.
    pub percent: u64,
}

impl Cost {
    pub fn new(assumed: u64) -> Self {
        Self { assumed: assumed.max(1), blocks: VecDeque::new(), warming: WARMING_BLOCKS }
    }

    pub fn assume(&mut self, assumed: u64) {
        self.assumed = assumed.max(1);
    }

    pub fn assumed(&self) -> u64 {
        self.assumed
    }

    /// Forgets all but the next block, for a while.
    pub fn warm_again(&mut self) {
        self.warming = WARMING_BLOCKS;
    }

    pub fn is_measured(&self) -> bool {
        !self.blocks.is_empty()
    }

    /// Whether the last block's cost is over half above `usual`.
    pub fn has_jumped_from(&self, usual: u64) -> bool {
        self.blocks.front().is_some_and(|(_, last)| *last > half_more(usual))
    }

    /// Forgets all but the last block.
    pub fn keep_last(&mut self) {
        self.blocks.truncate(1);
    }

    /// Learns from a block. Fixed costs weigh on a small one, so it also counts as if it had held the
    /// `filling` too, and the lower figure stands.
    pub fn observe(&mut self, units: u64, total: u64, filling: Filling) {
        let more = filling.units.saturating_mul(self.assumed.saturating_mul(filling.percent) / 100);
        let filled = total.saturating_add(more) / (units + filling.units);
        let each = filled.min(total / units).max(1);
        if filling.units == 0 {
            self.assumed = each;
        }
        self.blocks.truncate(if self.warming > 0 { 0 } else { WINDOW - 1 });
        self.blocks.push_front((units, each));
        self.warming = self.warming.saturating_sub(1);
    }

    /// What a block must allow for: the second highest cost, which ignores one stall and follows noise that recurs.
    ///
    /// Blocks under half the size of the last are left out, since they overstate it. A slow last block raises
    /// it by half at most, and it is never more than half above the last block's.
    pub fn expected(&self) -> u64 {
        let Some(&(size, last)) = self.blocks.front() else { return self.assumed };
        let mut costs = Vec::from_iter(self.blocks.iter().filter(|it| 2 * it.0 >= size).map(|it| it.1));
        costs.sort_unstable();
        let high = costs[costs.len().saturating_sub(2)];
        high.clamp(last.min(half_more(high)), half_more(last))
    }
}

fn half_more(cost: u64) -> u64 {
    cost + cost / 2
}
