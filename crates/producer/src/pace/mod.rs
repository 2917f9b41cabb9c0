//! How many sweep steps and transactions a block may take. No clock, no I/O.
//!
//! Every validator runs sweep steps before the proposal, so their time is measured and not predicted.
//! Only the transactions and the commit are predicted, from recent blocks, so only they need a margin.
//! Where they cost more than predicted, the leader notices as it runs them, and stops for its slowest peer.

mod estimate;
mod peers;
mod plan;
mod word;
mod work;

pub use peers::{MEMORY_BLOCKS, Peers};
pub use plan::{Capacity, Orders, Plan, Report, Turn};
pub use word::Word;
pub use work::{Measured, Step};

use estimate::{Estimate, MARGIN_PERCENT, Swing};
use std::time::Duration;
use stepwise_engine::weight::TYPICAL_TRANSACTION;
use stepwise_types::Params;

/// The most steps that a node runs ahead, which bounds a report's size.
pub const MAX_STEPS: usize = 1000;

/// The percent of the budget that a block may take at the worst costs.
const LIMIT_PERCENT: u32 = 95;

/// The percent that it may take at the usual costs. A validator that is away has measured no step, and
/// must run the block all the same.
const TARGET_PERCENT: u32 = 75;

/// The percent that the sweep gets however busy a block is, so that a migration ends. It always gets one step.
const FLOOR_PERCENT: u32 = 5;

/// The floor for steps that payments wait for.
const AWAITED_PERCENT: u32 = 45;

/// Whatever earlier blocks cost, transactions may fill this percent at the last one's speed, and double its count.
const RECOVERY_PERCENT: u32 = 55;

/// A block that took less than this percent says little about a large one, since fixed costs weigh on it.
/// It counts as if it had been filled up with transactions at the assumed cost.
const TELLING_PERCENT: u32 = 10;

/// For this many blocks with traffic after a start or new code, costs fall, and only the last one's count.
const WARMING_BLOCKS: u32 = 6;

/// Cold caches are taken to multiply the assumed cost by this.
const COLD_FACTOR: u64 = 3;

/// However slow a machine is, a block may hold this many transactions.
const MIN_TRANSACTIONS: u32 = 500;

/// A block's fixed costs count as one transaction for each so many milliseconds of the budget. That is
/// fewer than they are, so that a small block overstates what a large one will cost.
const BUDGET_MS_PER_FIXED_TRANSACTION: u64 = 10;

/// A transaction adds as much to a commit's time as this much of a sweep. It writes less, but scattered.
const TRANSACTION_BYTES: u64 = 4 << 10;

/// A sweep may write so many times more than recent blocks did, and so much for each millisecond of the budget.
const GROWTH: u64 = 4;
const UNPROVEN_BYTES_PER_MS: u64 = 8 << 10;

/// One node's model of its own speed.
#[derive(Clone, Debug)]
pub struct Pace {
    budget: Duration,
    /// What a transaction is taken to cost, in all, where blocks show too little.
    assumed_ns: u64,
    is_cold: bool,
    /// The blocks with traffic since the start or since new code, up to [`WARMING_BLOCKS`].
    warmed_blocks: u32,
    transactions: Estimate,
    transaction_weight: Estimate,
    signature_ns: Estimate,
    execution_ns: Estimate,
    /// The part of the execution that comes before the roots.
    running_percent: Estimate,
    commit_ns_per_mib: Estimate,
    sweep_bytes: Estimate,
    /// That of a transaction's whole cost.
    swing: Swing,
}

/// One reading of the estimates.
#[derive(Clone, Copy)]
struct Costs {
    transaction_ns: u64,
    commit_ns_per_mib: u64,
}

impl Costs {
    /// What a transaction costs with its part of the commit.
    fn each_ns(self) -> u64 {
        self.transaction_ns + writing_ns(self.commit_ns_per_mib, TRANSACTION_BYTES)
    }
}

impl Pace {
    /// A model that has measured nothing. It assumes a slow machine with the cores that the genesis
    /// provides for, and until its first block, cold caches.
    pub fn new(params: &Params) -> Self {
        let cores = (params.block_weight / nanos(params.budget())).max(1);
        let assumed_ns = TYPICAL_TRANSACTION / 2 + 2 * TYPICAL_TRANSACTION / cores;
        let (execution_ns, commit_ns) = split(COLD_FACTOR * assumed_ns);
        Self {
            budget: params.budget(),
            assumed_ns,
            is_cold: false,
            warmed_blocks: 0,
            transactions: Estimate::default(),
            transaction_weight: Estimate::exactly(TYPICAL_TRANSACTION),
            signature_ns: Estimate::default(),
            execution_ns: Estimate::exactly(execution_ns),
            running_percent: Estimate::exactly(75),
            commit_ns_per_mib: Estimate::exactly((commit_ns << 20) / TRANSACTION_BYTES),
            sweep_bytes: Estimate::default(),
            swing: Swing::new(),
        }
    }

    /// Says whether the node is still reading its state into memory after a start.
    pub fn set_cold(&mut self, is_cold: bool) {
        self.is_cold = is_cold;
    }

    /// Whether a block is too large for this node until it has warmed its caches.
    pub fn needs_warmth(&self, transactions: usize) -> bool {
        self.is_cold && transactions > self.capacity(&[]).transactions as usize
    }

    /// Learns from a committed block.
    pub fn observe(&mut self, block: Measured) {
        let before = self.costs(Estimate::last).each_ns();
        let spent = block.signatures.unwrap_or_default() + block.execution + block.commit;
        let unspent = nanos(self.share(TELLING_PERCENT).saturating_sub(spent));
        let assumed_ns = self.assumed_ns * if self.is_cold { COLD_FACTOR } else { 1 };
        let filling = (unspent / assumed_ns).max(self.fixed_transactions());
        let (count, (execution_ns, commit_ns)) = (block.transactions + filling, split(filling * assumed_ns));
        self.transaction_weight.observe((block.weight + filling * TYPICAL_TRANSACTION) / count, count);
        self.execution_ns.observe((nanos(block.execution) + execution_ns) / count, count);
        if let Some(signatures) = block.signatures {
            self.signature_ns.observe(nanos(signatures) / count, count);
        }
        let kib = (block.sweep_bytes + count * TRANSACTION_BYTES) >> 10;
        self.commit_ns_per_mib.observe(((nanos(block.commit) + commit_ns) / kib) << 10, kib);
        self.transactions.observe(block.transactions, 1);
        self.sweep_bytes.observe(block.sweep_bytes, 1);

        if block.is_enactment {
            self.warmed_blocks = 0;
        }
        if block.transactions < self.fixed_transactions() {
            return;
        }
        if let Some(percent) =
            block.running.and_then(|it| (100 * nanos(it)).checked_div(nanos(block.execution)))
        {
            self.running_percent.observe(percent, count);
        }
        if self.warmed_blocks < WARMING_BLOCKS {
            self.warmed_blocks += 1;
            let Self {
                transaction_weight,
                signature_ns,
                execution_ns,
                running_percent,
                commit_ns_per_mib,
                ..
            } = self;
            [transaction_weight, signature_ns, execution_ns, running_percent, commit_ns_per_mib]
                .into_iter()
                .for_each(Estimate::forget_earlier);
        } else {
            self.swing.observe(before, self.costs(Estimate::last).each_ns());
        }
    }

    /// Whether one more step like the last would fit beside the usual traffic.
    pub fn wants_step(&self, done: &[Step]) -> bool {
        let Some(last) = done.last() else { return true };
        let expected = self.transactions.usual().min(self.transactions.last());
        let fitting = self.beside_each(done.iter().chain([last]));
        let fits = fitting.get(done.len()).is_some_and(|&room| u64::from(room) >= expected);
        done.len() < MAX_STEPS && (fits || self.floor(done.iter().chain([last])).0 > done.len())
    }

    /// What this node can take, given the steps that it has run.
    pub fn capacity(&self, done: &[Step]) -> Capacity {
        let (steps, floor) = self.floor(done.iter());
        // However slow a step is, transactions keep a share.
        let floor = Step { time: floor.time.min(self.budget / 2), ..floor };
        let doubled = u32::try_from(self.transactions.last() * 2).unwrap_or(u32::MAX);
        let recovered =
            doubled.min(self.fit(RECOVERY_PERCENT, floor, self.costs(Estimate::last)).unwrap_or(0));
        Capacity {
            transactions: self.room()(floor).unwrap_or(0).max(recovered).max(MIN_TRANSACTIONS),
            floor: steps as u32,
            beside_step: self.beside_each(done.iter()),
        }
    }

    /// How long before the slot a leader starts on this many transactions.
    pub fn building_time(&self, transactions: u64, is_enactment: bool) -> Duration {
        let needed = self.execution_ns.usual().saturating_mul(self.fixed_transactions() + transactions);
        let least = if is_enactment { self.budget / 2 } else { Duration::ZERO };
        Duration::from_nanos(needed).clamp(least, self.budget)
    }

    /// Decides on a block that this node leads.
    pub fn lead(&self, turn: &Turn<'_>) -> Orders {
        let own = self.capacity(turn.steps);
        let plan = own.plan(turn.reports, turn.faults, turn.waiting, turn.lag);
        // Calls that are dearer than usual here are as much dearer everywhere. So the slowest validator
        // has spent its room when this one has spent what that many usually take.
        let room = self.fixed_transactions() + u64::from(own.room(turn.reports, turn.faults, plan));
        // Where no block has shown what they cost, the margin is kept for the slowest one's own noise.
        let percent = if turn.is_enactment || self.warmed_blocks == 0 { 100 } else { MARGIN_PERCENT };
        let running_ns = room * self.execution_ns.usual() * self.running_percent.usual() / 100;
        Orders {
            plan,
            weight: (self.transaction_weight.high().max(self.transaction_weight.last()) * 9 / 8)
                .saturating_mul(plan.transactions.into()),
            deadline: Duration::from_nanos(running_ns * percent / 100),
        }
    }

    /// The first steps that fit in the floor's share with their commit, and their sum.
    fn floor<'a>(&self, steps: impl Iterator<Item = &'a Step>) -> (usize, Step) {
        let (ns_per_mib, proven_bytes) = (self.commit_ns_per_mib.high(), self.proven_bytes());
        let fits = |sum: &Step| {
            let cost = nanos(sum.time) + writing_ns(ns_per_mib, sum.bytes);
            let percent = if sum.is_awaited { AWAITED_PERCENT } else { FLOOR_PERCENT };
            cost <= nanos(self.share(percent)) && sum.bytes <= proven_bytes
        };
        (1..).zip(sums(steps)).take_while(|(count, sum)| *count == 1 || fits(sum)).last().unwrap_or_default()
    }

    /// No block shows yet what transactions cost under new code, so its first one leaves them all the room.
    fn beside_each<'a>(&self, steps: impl Iterator<Item = &'a Step>) -> Vec<u32> {
        let (room, proven_bytes) = (self.room(), self.proven_bytes());
        sums(steps).take_while(|sum| !sum.is_enactment && sum.bytes <= proven_bytes).map_while(room).collect()
    }

    /// Gives the transactions that fit beside a sweep, if the sweep itself fits.
    fn room(&self) -> impl Fn(Step) -> Option<u32> {
        let (usual, worst) = (self.costs(Estimate::usual), self.costs(|it| it.worst(self.swing)));
        move |sweep| self.fit(TARGET_PERCENT, sweep, usual).min(self.fit(LIMIT_PERCENT, sweep, worst))
    }

    fn costs(&self, read: impl Fn(&Estimate) -> u64) -> Costs {
        Costs {
            transaction_ns: read(&self.signature_ns) + read(&self.execution_ns),
            commit_ns_per_mib: read(&self.commit_ns_per_mib),
        }
    }

    fn share(&self, percent: u32) -> Duration {
        self.budget * percent / 100
    }

    fn fixed_transactions(&self) -> u64 {
        (self.budget.as_millis() as u64 / BUDGET_MS_PER_FIXED_TRANSACTION).max(1)
    }

    /// The most that a sweep may write.
    fn proven_bytes(&self) -> u64 {
        self.sweep_bytes.most() * GROWTH + self.budget.as_millis() as u64 * UNPROVEN_BYTES_PER_MS
    }

    /// The transactions that fit in a share of the budget beside a sweep, if the sweep itself fits.
    fn fit(&self, percent: u32, sweep: Step, costs: Costs) -> Option<u32> {
        let sweep_ns = nanos(sweep.time) + writing_ns(costs.commit_ns_per_mib, sweep.bytes);
        let room = nanos(self.share(percent)).checked_sub(sweep_ns)?;
        let count = (room / costs.each_ns().max(1)).checked_sub(self.fixed_transactions())?;
        Some(u32::try_from(count).unwrap_or(u32::MAX))
    }
}

/// The execution's and the commit's parts of an assumed cost.
fn split(assumed_ns: u64) -> (u64, u64) {
    (assumed_ns * 3 / 4, assumed_ns / 4)
}

/// The cost of the first step, of the first two, and so on.
fn sums<'a>(steps: impl Iterator<Item = &'a Step>) -> impl Iterator<Item = Step> {
    steps.scan(Step::default(), |sum, step| {
        *sum = Step { time: sum.time + step.time, bytes: sum.bytes + step.bytes, ..*step };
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
