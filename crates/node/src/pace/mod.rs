//! How many sweep steps and transactions a block may take. No clock, no I/O.
//!
//! Every validator runs sweep steps before the proposal, so their time is measured and not predicted.
//! Only the transactions and the commit are predicted, from recent blocks.

use borsh::{BorshDeserialize, BorshSerialize};
use std::time::Duration;

/// The most steps that a node runs ahead, which bounds a report's size.
pub const MAX_STEPS: usize = 1000;

/// The percent of the budget that the sweep gets however busy a block is, so that a migration ends.
/// It always gets one step.
const FLOOR_PERCENT: u32 = 5;

/// The percent of the budget that a block aims at. The rest absorbs noise.
const TARGET_PERCENT: u32 = 75;

/// The percent of the budget that transactions may fill when they need it.
const TRANSACTIONS_PERCENT: u32 = 85;

/// A block's fixed costs count as this many transactions, and its commit's as this many bytes.
const FIXED_TRANSACTIONS: u64 = 500;
const FIXED_BYTES: u64 = 4 << 20;

/// About what one transaction adds to a commit: two pages, their paths, and its history.
const TRANSACTION_BYTES: u64 = 2 << 10;

/// What any disk is trusted to write in each millisecond of the budget, before it is measured.
const UNPROVEN_BYTES_PER_MS: u64 = 8 << 10;

/// What a transaction is taken to cost before any block has been timed. After a restart, caches are
/// cold and a backlog waits.
const UNPROVEN_TRANSACTION_NS: u64 = 400_000;

/// A sweep may write this many times more than recent blocks did.
const GROWTH: u64 = 4;

/// With this many unfinalized ancestors, a block is left empty.
const MAX_LAG: u64 = 8;

/// What one sweep step cost this node.
#[derive(Clone, Copy, Debug, Default)]
pub struct Step {
    /// Its wall time.
    pub time: Duration,
    /// What it adds to the commit.
    pub bytes: u64,
}

/// What one block cost this node, apart from its sweep's time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Measured {
    /// The transactions in it.
    pub transactions: u64,
    /// Checking their signatures in one go. A leader has checked them at admission instead.
    pub signatures: Option<Duration>,
    /// Running them, and the roots.
    pub execution: Duration,
    /// What its sweep wrote.
    pub sweep_bytes: u64,
    /// The durable commit.
    pub commit: Duration,
}

/// A noisy quantity, followed three ways.
#[derive(Clone, Copy, Debug, Default)]
struct Estimate {
    /// The last few samples, newest first.
    recent: Option<[u64; 5]>,
    /// Their median, which one slow block does not move.
    usual: u64,
    /// The second highest, which follows noise that recurs.
    high: u64,
    /// Rises at once and falls slowly.
    peak: u64,
}

impl Estimate {
    fn observe(&mut self, sample: u64) {
        let [a, b, c, d, _] = self.recent.unwrap_or([sample; 5]);
        let mut recent = [sample, a, b, c, d];
        self.recent = Some(recent);
        recent.sort_unstable();
        (self.usual, self.high) = (recent[2], recent[3]);
        self.peak = (self.peak - self.peak.div_ceil(4) + sample / 4).max(sample);
    }
}

/// One node's model of its own speed.
#[derive(Clone, Debug)]
pub struct Pace {
    budget: Duration,
    transactions: Estimate,
    signature_ns: Estimate,
    execution_ns: Estimate,
    commit_ns_per_mib: Estimate,
    sweep_bytes: Estimate,
}

/// What a node can take in the next block. It is also the report that goes to the coming leaders.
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

impl Pace {
    /// A model that has measured nothing.
    pub fn new(budget: Duration) -> Self {
        let none = Estimate::default();
        Self {
            budget,
            transactions: none,
            signature_ns: none,
            execution_ns: none,
            commit_ns_per_mib: none,
            sweep_bytes: none,
        }
    }

    /// Learns from a committed block.
    pub fn observe(&mut self, block: Measured) {
        let bytes = FIXED_BYTES + block.sweep_bytes + block.transactions * TRANSACTION_BYTES;
        self.transactions.observe(block.transactions);
        let each = |time| nanos(time) / (FIXED_TRANSACTIONS + block.transactions);
        self.execution_ns.observe(each(block.execution));
        if let Some(signatures) = block.signatures {
            self.signature_ns.observe(each(signatures));
        }
        self.commit_ns_per_mib.observe(nanos(block.commit) / (bytes >> 20));
        self.sweep_bytes.observe(block.sweep_bytes);
    }

    /// The model for a block that this node leads, whose transactions took `checking` to admit.
    pub fn leading(&self, checking: Duration, transactions: u64) -> Self {
        let each = nanos(checking) / (FIXED_TRANSACTIONS + transactions);
        Self { signature_ns: Estimate { recent: None, usual: each, high: each, peak: each }, ..self.clone() }
    }

    /// Whether one more step like the last would fit beside the usual traffic.
    pub fn wants_step(&self, done: &[Step]) -> bool {
        let Some(last) = done.last() else { return true };
        let fitting = self.beside_each(done.iter().chain([last]));
        let fits = fitting.get(done.len()).is_some_and(|&room| u64::from(room) >= self.transactions.usual);
        done.len() < MAX_STEPS && (fits || self.floor(done.iter().chain([last])).0 > done.len())
    }

    /// What this node can take, given the steps that it has run.
    pub fn capacity(&self, done: &[Step]) -> Capacity {
        let (steps, floor) = self.floor(done.iter());
        // However slow a step is, transactions keep a share.
        let floor = Step { time: floor.time.min(self.budget / 2), ..floor };
        let fit = |percent, cost| self.fit(percent, floor, self.costs(cost)).unwrap_or(0);
        // The margin follows the noise: a full block must also survive a slow spell like the recent ones.
        let most = fit(TRANSACTIONS_PERCENT, |it| it.usual).min(fit(100, |it| it.high));
        // A burst gets more margin, until blocks that large have been timed.
        let timed = u32::try_from(self.transactions.usual * 5 / 4).unwrap_or(u32::MAX);
        let fitting = most.min(timed.max(fit(TARGET_PERCENT, |it| it.high)));
        Capacity {
            transactions: fitting.max(FIXED_TRANSACTIONS as u32),
            floor: steps as u32,
            beside_step: self.beside_each(done.iter()),
        }
    }

    /// How long a leader needs to run this many transactions.
    pub fn building_time(&self, transactions: u64) -> Duration {
        let needed = self.execution_ns.usual.saturating_mul(FIXED_TRANSACTIONS + transactions);
        Duration::from_nanos(needed).min(self.budget)
    }

    /// How long a leader may run transactions after these steps, before it cuts the block short.
    pub fn deadline(&self, taken: &[Step], transactions: u64) -> Duration {
        let bytes = FIXED_BYTES + transactions * TRANSACTION_BYTES;
        let bytes = bytes + taken.iter().map(|step| step.bytes).sum::<u64>();
        let spent = taken.iter().map(|step| step.time).sum::<Duration>()
            + Duration::from_nanos(self.signature_ns.usual * transactions)
            + Duration::from_nanos(writing_ns(self.commit_ns_per_mib.usual, bytes));
        (self.budget * TRANSACTIONS_PERCENT / 100).saturating_sub(spent).max(self.budget / 10)
    }

    /// The first steps that fit in the floor's share with their commit, and their sum.
    fn floor<'a>(&self, steps: impl Iterator<Item = &'a Step>) -> (usize, Step) {
        let fits = |sum: &Step| {
            let cost = nanos(sum.time) + writing_ns(self.commit_ns_per_mib.peak, sum.bytes);
            cost <= nanos(self.budget * FLOOR_PERCENT / 100) && sum.bytes <= self.proven_bytes()
        };
        (1..).zip(sums(steps)).take_while(|(count, sum)| *count == 1 || fits(sum)).last().unwrap_or_default()
    }

    fn beside_each<'a>(&self, steps: impl Iterator<Item = &'a Step>) -> Vec<u32> {
        let proven = sums(steps).take_while(|sum| sum.bytes <= self.proven_bytes());
        proven.map_while(|sum| self.fit(TARGET_PERCENT, sum, self.costs(|it| it.peak))).collect()
    }

    /// The time of a transaction, and of a MiB in a commit.
    fn costs(&self, cost: fn(Estimate) -> u64) -> (u64, u64) {
        if self.execution_ns.recent.is_none() {
            return (UNPROVEN_TRANSACTION_NS, 0);
        }
        (cost(self.signature_ns) + cost(self.execution_ns), cost(self.commit_ns_per_mib))
    }

    /// The most that a sweep may write.
    fn proven_bytes(&self) -> u64 {
        self.sweep_bytes.peak * GROWTH + self.budget.as_millis() as u64 * UNPROVEN_BYTES_PER_MS
    }

    /// The transactions that fit in a share of the budget beside a sweep, if the sweep itself fits.
    fn fit(&self, percent: u32, sweep: Step, (transaction_ns, ns_per_mib): (u64, u64)) -> Option<u32> {
        let fixed = nanos(sweep.time)
            + FIXED_TRANSACTIONS * transaction_ns
            + writing_ns(ns_per_mib, FIXED_BYTES + sweep.bytes);
        let room = nanos(self.budget * percent / 100).checked_sub(fixed)?;
        let each = transaction_ns + writing_ns(ns_per_mib, TRANSACTION_BYTES);
        Some(u32::try_from(room / each.max(1)).unwrap_or(u32::MAX))
    }
}

impl Capacity {
    /// The steps that fit beside this many transactions, and at least the floor.
    pub fn steps(&self, transactions: u32) -> u32 {
        self.floor.max(self.beside_step.iter().take_while(|&&room| room >= transactions).count() as u32)
    }

    /// Plans a block. `waiting` transactions go first, and the sweep takes what is left. `lag` counts
    /// the unfinalized ancestors, and `faults` is how many validators may lie.
    pub fn plan(&self, peers: &[Capacity], faults: usize, waiting: u32, lag: u64) -> Plan {
        if lag >= MAX_LAG {
            return Plan { steps: 0, transactions: 0 };
        }
        // A slow validator and a liar look alike. So the lowest f reports count only down to what a
        // machine half as fast as the next could take, on which transactions cost twice as much too.
        let within = |limit: &dyn Fn(&Capacity, u32) -> u32| {
            let at = |slowness, rank: usize| {
                let mut limits: Vec<u32> = peers.iter().chain([self]).map(|it| limit(it, slowness)).collect();
                limits.sort_unstable();
                limits[rank.min(peers.len())] / slowness
            };
            at(1, 0).max(at(2, faults)).min(limit(self, 1))
        };
        let transactions = waiting.min(within(&|capacity, _| capacity.transactions));
        let steps = within(&|capacity, slowness| capacity.steps(transactions.saturating_mul(slowness)));
        // One unfinalized ancestor is usual when blocks are short. Each further one halves the sweep.
        Plan { steps: (steps >> lag.saturating_sub(1)).max(1), transactions }
    }
}

/// The cost of the first step, of the first two, and so on.
fn sums<'a>(steps: impl Iterator<Item = &'a Step>) -> impl Iterator<Item = Step> {
    steps.scan(Step::default(), |sum, step| {
        *sum = Step { time: sum.time + step.time, bytes: sum.bytes + step.bytes };
        Some(*sum)
    })
}

fn nanos(time: Duration) -> u64 {
    time.as_nanos() as u64
}

fn writing_ns(ns_per_mib: u64, bytes: u64) -> u64 {
    ((u128::from(ns_per_mib) * u128::from(bytes)) >> 20) as u64
}

#[cfg(test)]
mod tests;
