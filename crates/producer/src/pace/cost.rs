//! A noisy cost, followed over the last few blocks.

use std::{collections::VecDeque, time::Duration};

/// The blocks that are remembered.
const WINDOW: usize = 12;

/// For this many blocks after a start or new code, costs fall as caches warm, so only the last one counts.
const WARMING_BLOCKS: u32 = 6;

/// What one unit of some work costs.
#[derive(Clone, Debug)]
pub struct Cost {
    /// In nanoseconds: what the probe showed, or the last large block.
    assumed: u64,
    /// Each block's units and what one of them cost, newest first.
    blocks: VecDeque<(u64, u64)>,
    warming: u32,
}

impl Cost {
    pub fn new(assumed_ns: u64) -> Self {
        Self { assumed: assumed_ns.max(1), blocks: VecDeque::new(), warming: WARMING_BLOCKS }
    }

    pub fn assume(&mut self, assumed_ns: u64) {
        self.assumed = assumed_ns.max(1);
    }

    pub fn assumed(&self) -> u64 {
        self.assumed
    }

    /// Forgets all but the next block, for a while.
    pub fn warm_again(&mut self) {
        self.warming = WARMING_BLOCKS;
    }

    /// Learns from a block. Fixed costs weigh on a small one, so it also counts as if it had held `filling`
    /// more units at the assumed cost, and the lower figure stands.
    pub fn observe(&mut self, units: u64, time: Duration, filling: u64) {
        let time = time.as_nanos() as u64;
        let filled = time.saturating_add(filling.saturating_mul(self.assumed)) / (units + filling);
        let each = filled.min(time / units).max(1);
        if filling == 0 {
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
        let (high, half_more) = (costs[costs.len().saturating_sub(2)], |cost: u64| cost + cost / 2);
        high.clamp(last.min(half_more(high)), half_more(last))
    }
}
