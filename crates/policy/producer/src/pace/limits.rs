//! The block that fits the offers of those who are present.

use super::{Capacity, Chunk, Staged, Swept};
use stepwise_types::PublicKey;

/// A slow validator and a liar look alike. So the lowest f offers are raised to at least the next lowest one's calls
/// and steps, divided by these. A full block leaves a slow machine little time, so its bound on steps is twice as wide.
const CALLS_BOUND: u32 = 2;
const STEPS_BOUND: u32 = 3;

/// The deletion of cells cannot be staged, so its steps take a slow machine's budget itself.
const UNSTAGED_BOUND: u32 = 4;

/// With f validators away, every quorum may include a liar. The sweep then keeps this part of its pace, which an
/// honest validator stages between its offer and the block.
const TRICKLE: u32 = 8;

/// What blocks took beyond their share while a validator was away lets the sweep ease further for it, up to so many
/// blocks at the full pace.
const CREDIT_BLOCKS: i64 = 2;

/// A block may hold one part in so many more calls than fit, if that leaves none waiting. Behind a backlog it
/// may hold as many as such a block did, so that the chain carries the traffic that it carried before.
const STRETCH: u32 = 8;

/// With this many unfinalized ancestors, a block is left empty.
const MAX_LAG: u64 = 8;

/// What a leader puts in its block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Plan {
    /// Sweep steps. The caller lowers it to what the migration has left.
    pub steps: u32,
    /// The most transactions.
    pub transactions: u32,
    /// The transactions that the slowest validator could take beside those steps.
    pub room: u32,
    /// Those that it could take beside the floor.
    pub full: u32,
}

/// The offers for one block.
pub struct Limits<'a> {
    /// The first is this node's.
    pub(super) offers: Vec<Offer<'a>>,
    /// The validators that have asked the sweep to ease, so that they can catch up.
    pub(super) behind: Vec<PublicKey>,
    pub(super) faults: usize,
    pub(super) quorum: usize,
    pub(super) chunk: Chunk,
    /// Whether a validator is silent.
    pub(super) has_absent: bool,
    pub(super) shortfall: i64,
    pub(super) carried: u32,
}

/// What one validator can take: a capacity, at some percent of its speed.
#[derive(Clone)]
pub(super) struct Offer<'a> {
    pub identity: Option<PublicKey>,
    pub capacity: &'a Capacity,
    pub percent: u64,
    pub staged: Staged,
}

/// Stands for a validator that a quorum needs, and that has not been heard.
pub(super) const NOTHING: Offer<'static> = Offer {
    identity: None,
    capacity: &Capacity { transactions: 0, floor: 0, beside_step: Vec::new() },
    percent: 0,
    staged: Staged::UNKNOWN,
};

impl Limits<'_> {
    /// Plans the block. `waiting` calls go first, and the sweep takes what is left. `lag` counts unfinalized ancestors,
    /// and `failed` the earlier proposals of this height.
    pub fn plan(&self, waiting: u32, lag: u64, failed: u32) -> Plan {
        if lag >= MAX_LAG {
            return Plan { steps: 0, transactions: 0, room: 0, full: 0 };
        }
        let (most, lowest) = (self.most_calls(), self.lowest_calls(self.floor()));
        let stretched = lowest.saturating_add(lowest / STRETCH);
        let transactions =
            if waiting <= stretched { waiting } else { waiting.min(most.max(self.carried.min(stretched))) };
        let steps = self.steps(transactions, waiting > most);
        // One unfinalized ancestor is usual when blocks are short. Each further one halves the sweep.
        let steps = (steps >> lag.saturating_sub(1)).max(steps.min(1)).unbounded_shr(failed);
        Plan { steps, transactions, room: self.calls(steps).max(waiting.min(most)), full: most }
    }

    /// The calls that a full block holds.
    pub fn most_calls(&self) -> u32 {
        self.calls(self.floor())
    }

    /// The steps that a block may take even if this node offers none. It stages those before all else.
    pub fn owed(&self) -> u32 {
        self.least_steps(0, false).max(1)
    }

    pub(super) fn has_quorum(&self) -> bool {
        self.offers.len() >= self.quorum
    }

    /// What the next blocks have to make up for, after this one. It is negative if they may take less.
    pub(super) fn shortfall_after(&self, Swept { steps, calls, bound }: Swept) -> i64 {
        // Only its leader knows whether calls were left waiting.
        let may_be_full = calls >= self.most_calls() / 2;
        let (least, pace) = (self.share(calls, may_be_full).min(self.offered(calls)), self.pace(calls));
        let (missed, pace) = (i64::from(least) - i64::from(steps), i64::from(pace));
        let lowest = if self.has_absent { -CREDIT_BLOCKS * pace } else { self.shortfall.min(0) };
        if bound.is_some() { 0 } else { (self.shortfall + missed).clamp(lowest, pace) }
    }

    /// The steps that a block takes however many calls wait.
    fn floor(&self) -> u32 {
        self.steps(u32::MAX, true)
    }

    fn calls(&self, steps: u32) -> u32 {
        // A machine that much slower also takes that much longer over the floor.
        let least = self
            .trusted(|it| it.calls(steps.saturating_mul(CALLS_BOUND).min(it.capacity.floor).max(steps)))
            / CALLS_BOUND;
        self.lowest_calls(steps).max(least).min(self.offers[0].calls(steps))
    }

    fn lowest_calls(&self, steps: u32) -> u32 {
        self.offers.iter().map(|it| it.calls(steps)).min().unwrap_or(0)
    }

    fn steps(&self, calls: u32, is_full: bool) -> u32 {
        let lowest = self.offers.iter().map(|it| it.steps(calls)).min().filter(|_| self.behind.is_empty());
        let most = if self.chunk.leaves_slack { self.pace(calls) } else { u32::MAX };
        lowest.unwrap_or(0).max(self.least_steps(calls, is_full)).min(most).min(self.offers[0].steps(calls))
    }

    /// The steps to which low offers are raised.
    fn least_steps(&self, calls: u32, is_full: bool) -> u32 {
        // What a slow validator has in reserve after a short block is not known, so a block makes up for little of it.
        let share = self.share(calls, is_full);
        let shortfall = if self.behind.is_empty() { self.shortfall.max(0) } else { self.shortfall };
        let due = (i64::from(share) + shortfall.min(share.div_ceil(2).into())).max(0) as u32;
        due.min(self.offered(calls))
            .max(self.trusted(|it| it.pace(calls)).div_ceil(TRICKLE << u8::from(is_full)))
    }

    /// The part of the pace that no f validators can take away.
    fn share(&self, calls: u32, is_full: bool) -> u32 {
        match self.offers[0].staged.steps {
            0 => self.pace(calls) / (UNSTAGED_BOUND << u8::from(is_full)),
            _ => self.pace(calls).div_ceil(STEPS_BOUND << u8::from(is_full)),
        }
    }

    /// The steps that all but the slowest f can take in block after block. Whoever offers all that is allowed counts
    /// at its rate, or a liar could have them divided again and again.
    fn pace(&self, calls: u32) -> u32 {
        let left = Some(self.offers[0].steps(0)).filter(|_| self.chunk.is_all);
        self.trusted(|it| {
            if left.is_some_and(|left| it.steps(calls) >= left) { it.staged.rate } else { it.pace(calls) }
        })
    }

    /// The steps that a quorum offers.
    fn offered(&self, calls: u32) -> u32 {
        let mut steps = Vec::from_iter(self.offers.iter().map(|it| it.steps(calls)));
        *steps.select_nth_unstable(self.offers.len().saturating_sub(self.quorum)).1
    }

    /// The lowest that is left of the offers that were heard, once the lowest f are set aside.
    fn trusted(&self, read: impl Fn(&Offer<'_>) -> u32) -> u32 {
        self.ranked(self.faults, read)
    }

    pub(super) fn ranked(&self, rank: usize, read: impl Fn(&Offer<'_>) -> u32) -> u32 {
        let mut values = Vec::from_iter(self.offers.iter().filter(|it| it.percent > 0).map(read));
        let rank = rank.min(values.len() - 1);
        *values.select_nth_unstable(rank).1
    }
}

impl Offer<'_> {
    fn calls(&self, steps: u32) -> u32 {
        part(self.capacity.beside(steps), self.percent)
    }

    /// A slower machine takes longer over the calls too.
    pub fn steps(&self, calls: u32) -> u32 {
        let calls = (u64::from(calls) * 100 / self.percent.max(1)).try_into().unwrap_or(u32::MAX);
        part(self.capacity.steps(calls), self.percent)
    }

    /// Fast validators pile up staged steps, so what one can keep up goes by its rate too.
    pub fn pace(&self, calls: u32) -> u32 {
        self.steps(calls).min(self.staged.rate)
    }
}

/// That percent of a value, rounded up.
fn part(value: u32, percent: u64) -> u32 {
    u64::from(value).saturating_mul(percent).div_ceil(100).try_into().unwrap_or(u32::MAX)
}
