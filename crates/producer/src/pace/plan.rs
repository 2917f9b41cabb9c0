//! What a node says it can take, and the block that a leader makes of everyone's word.

use super::Step;
use borsh::{BorshDeserialize, BorshSerialize};
use std::time::Duration;
use stepwise_types::Height;

/// With this many unfinalized ancestors, a block is left empty.
pub(super) const MAX_LAG: u64 = 8;

/// What a validator tells the coming leaders once it has swept ahead.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// The block that it is for.
    pub height: Height,
    /// The sender's clock. The pace does not use it, but 0.4.0 shows and reads clocks only here.
    pub time_ms: u64,
    /// What the sender can take.
    pub capacity: Capacity,
}

/// What a node can take in the next block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Capacity {
    /// The most transactions that fit beside the floor.
    pub transactions: u32,
    /// The steps that it takes beside any number of transactions.
    pub floor: u32,
    /// For each step that it has run, the transactions that fit beside that step and those before it.
    pub beside_step: Vec<u32>,
}

/// What a leader puts in its block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Plan {
    /// Sweep steps. The caller lowers it to what the migration has left.
    pub steps: u32,
    /// The most transactions.
    pub transactions: u32,
}

/// What a leader knows as it starts on its block.
pub struct Turn<'a> {
    /// The steps that it has run ahead.
    pub steps: &'a [Step],
    /// Whether the block is the first to run new code.
    pub is_enactment: bool,
    /// The transactions that it could propose.
    pub waiting: u32,
    /// What its peers can take.
    pub reports: &'a [Capacity],
    /// How many of those may lie.
    pub faults: usize,
    /// The block's unfinalized ancestors.
    pub lag: u64,
}

/// How a leader builds its block.
#[derive(Clone, Copy, Debug)]
pub struct Orders {
    /// The most that it holds.
    pub plan: Plan,
    /// The weight to keep free of the sweep, for the transactions.
    pub weight: u64,
    /// How long it runs transactions before it leaves the rest for the next block.
    pub deadline: Duration,
}

impl Capacity {
    /// The steps that fit beside this many transactions, and at least the floor.
    pub fn steps(&self, transactions: u32) -> u32 {
        self.floor.max(self.beside_step.iter().take_while(|&&room| room >= transactions).count() as u32)
    }

    /// That of a machine with these percents of the speed, at calls and at steps, but with the same floor.
    pub(super) fn slowed(&self, calls: u64, steps: u64) -> Self {
        let fewer = |room: u32| (u64::from(room) * calls.min(100) / 100) as u32;
        // Its first steps take as long as so many more do here.
        let beside =
            |count: u64| self.beside_step.get((count * 100).div_ceil(steps.clamp(1, 100)) as usize - 1);
        let beside_step = (1..).map_while(beside).map(|&room| fewer(room)).collect();
        Self { transactions: fewer(self.transactions), floor: self.floor, beside_step }
    }

    /// Plans a block. `waiting` transactions go first, and the sweep takes what is left. `lag` counts
    /// the unfinalized ancestors, and `faults` is how many validators may lie.
    pub fn plan(&self, peers: &[Capacity], faults: usize, waiting: u32, lag: u64) -> Plan {
        if lag >= MAX_LAG {
            return Plan { steps: 0, transactions: 0 };
        }
        // One unfinalized ancestor is usual when blocks are short. Each further one halves the sweep.
        let plan =
            |steps: u32, transactions| Plan { steps: (steps >> lag.saturating_sub(1)).max(1), transactions };
        let transactions = waiting.min(self.lowest(peers, faults, |it| it.transactions));
        // The lowest floor may be short of the others', which leaves those more room for transactions.
        let floor = self.lowest(peers, faults, |it| it.floor);
        let beside_floor = waiting.min(self.ranked(peers, 0, |it| it.beside(floor)));
        if beside_floor > transactions {
            return plan(floor, beside_floor);
        }
        // A machine half as fast takes twice as long over the transactions too, which may leave it no time. Liars
        // still leave a quarter, unless the block is full: that would keep a slow machine near its budget for long.
        let steps = |rank, transactions| self.ranked(peers, rank, |it| it.steps(transactions));
        let quarter = if transactions < waiting { 0 } else { steps(faults, transactions) / 4 };
        let least = (steps(faults, transactions.saturating_mul(2)) / 2).max(quarter);
        plan(steps(0, transactions).max(least).min(self.steps(transactions)), transactions)
    }

    /// The transactions that the slowest validator could take beside a plan's steps.
    pub(super) fn room(&self, peers: &[Capacity], faults: usize, plan: Plan) -> u32 {
        self.lowest(peers, faults, |it| it.beside(plan.steps)).max(plan.transactions)
    }

    /// The transactions that fit beside this many steps.
    fn beside(&self, steps: u32) -> u32 {
        let measured = self.beside_step.get(steps.saturating_sub(1) as usize).copied().unwrap_or(0);
        if steps <= self.floor.max(1) { measured.max(self.transactions) } else { measured }
    }

    /// A slow validator and a liar look alike. So the lowest f reports count only down to what a machine
    /// half as fast as the next could take.
    fn lowest(&self, peers: &[Capacity], faults: usize, limit: impl Fn(&Capacity) -> u32) -> u32 {
        self.ranked(peers, 0, &limit).max(self.ranked(peers, faults, &limit) / 2).min(limit(self))
    }

    fn ranked(&self, peers: &[Capacity], rank: usize, limit: impl Fn(&Capacity) -> u32) -> u32 {
        let mut limits: Vec<u32> = peers.iter().chain([self]).map(limit).collect();
        *limits.select_nth_unstable(rank.min(peers.len())).1
    }
}
