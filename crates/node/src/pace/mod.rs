//! How many sweep steps and transactions a block may take. No clock, no I/O.
//!
//! Every validator runs sweep steps before the proposal, so their time is measured and not predicted.
//! Only the transactions and the commit are predicted, from recent blocks.

mod estimate;
mod plan;

pub use plan::{Capacity, Plan, Report};

use estimate::Estimate;
use std::time::Duration;
use stepwise_engine::{Draft, Fault};

/// The most steps that a node runs ahead, which bounds a report's size.
pub const MAX_STEPS: usize = 1000;

/// The percent of the budget that the sweep gets however busy a block is, so that a migration ends.
/// It always gets one step.
const FLOOR_PERCENT: u32 = 5;

/// The floor for steps that payments wait for.
const AWAITED_PERCENT: u32 = 35;

/// The percent of the budget that a block aims at. The rest absorbs noise.
const TARGET_PERCENT: u32 = 72;

/// Where the target leaves the sweep less than this percent, it may take up to it all the same, as long as
/// the block would stay within the limit at the worst recent costs.
const FAIR_PERCENT: u32 = 40;
const LIMIT_PERCENT: u32 = 97;

/// The percent of the budget that transactions may fill when they need it.
const TRANSACTIONS_PERCENT: u32 = 80;

/// Whatever earlier blocks cost, they may fill this percent at the last one's speed, and double its count.
const RECOVERY_PERCENT: u32 = 50;

/// A leader cuts its block short at this percent of the budget.
const DEADLINE_PERCENT: u32 = 88;

/// However slow a machine is, a block may hold this many transactions.
const MIN_TRANSACTIONS: u32 = 500;

/// A block's fixed costs count as one transaction for each so many milliseconds of the budget. That is
/// fewer than they are, so that a small block overstates what a large one will cost.
const BUDGET_MS_PER_FIXED_TRANSACTION: u64 = 10;

/// What each of those adds to a sample. Without it, empty blocks would show that transactions are free.
const ASSUMED_TRANSACTION_NS: u64 = 30_000;

/// A transaction adds as much to a commit's time as this much of a sweep. It writes less, but scattered.
const TRANSACTION_BYTES: u64 = 4 << 10;

/// The items that a transaction is taken to convert.
const TRANSACTION_ITEMS: u64 = 2;

/// What any disk is trusted to write in each millisecond of the budget, before it is measured.
const UNPROVEN_BYTES_PER_MS: u64 = 8 << 10;

/// What a transaction is taken to cost before any block has been timed. After a restart, caches are
/// cold and a backlog waits.
const UNPROVEN_TRANSACTION_NS: u64 = 300_000;

/// For this many blocks with traffic, caches are warming, and only the last one's costs count.
const WARMING_BLOCKS: u32 = 6;

/// A sweep may write this many times more than recent blocks did.
const GROWTH: u64 = 4;

/// What one sweep step cost this node.
#[derive(Clone, Copy, Debug, Default)]
pub struct Step {
    /// Its wall time.
    pub time: Duration,
    /// What it adds to the commit.
    pub bytes: u64,
    /// Whether a call or a query waits for it.
    pub is_awaited: bool,
    /// In an enactment's block, its time for one item. No earlier block shows what a transaction will
    /// spend on converting.
    pub conversion_ns: u64,
}

impl Step {
    /// Runs a draft's next step, and times it by the clock `now`.
    pub fn run(draft: &mut Draft, now: impl Fn() -> Duration) -> Result<Self, Fault> {
        let (is_awaited, written, start) = (draft.is_awaited(), draft.written_bytes(), now());
        let passed = draft.passed_items();
        draft.step()?;
        let time = now().saturating_sub(start);
        let items = draft.passed_items().saturating_sub(passed).max(1);
        let conversion_ns = if draft.enacts() { nanos(time) / items } else { 0 };
        Ok(Self { time, bytes: draft.written_bytes().saturating_sub(written), is_awaited, conversion_ns })
    }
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
    /// Their weight.
    pub weight: u64,
    /// Whether it was the first to run new code.
    pub is_enactment: bool,
    /// What its sweep wrote.
    pub sweep_bytes: u64,
    /// The durable commit.
    pub commit: Duration,
}

/// One node's model of its own speed.
#[derive(Clone, Debug, Default)]
pub struct Pace {
    budget: Duration,
    warming_blocks: u32,
    /// What the next block's last step showed, if it is an enactment's.
    conversion_ns: u64,
    transactions: Estimate,
    transaction_weight: Estimate,
    signature_ns: Estimate,
    execution_ns: Estimate,
    commit_ns_per_mib: Estimate,
    sweep_bytes: Estimate,
}

/// One reading of the estimates.
#[derive(Clone, Copy)]
struct Costs {
    transaction_ns: u64,
    commit_ns_per_mib: u64,
}

impl Pace {
    /// A model that has measured nothing.
    pub fn new(budget: Duration) -> Self {
        Self { budget, ..Self::default() }
    }

    /// Learns from a committed block.
    pub fn observe(&mut self, block: Measured) {
        self.conversion_ns = 0;
        if block.is_enactment {
            (self.execution_ns, self.transaction_weight) = Default::default();
        }
        let count = self.fixed_transactions() + block.transactions;
        self.transaction_weight.observe(block.weight / count, count);
        let execution_ns = nanos(block.execution) + self.fixed_transactions() * ASSUMED_TRANSACTION_NS;
        self.execution_ns.observe(execution_ns / count, count);
        if let Some(signatures) = block.signatures {
            self.signature_ns.observe(nanos(signatures) / count, count);
        }
        let kib = (block.sweep_bytes + count * TRANSACTION_BYTES) >> 10;
        self.commit_ns_per_mib.observe((nanos(block.commit) / kib) << 10, kib);
        self.transactions.observe(block.transactions, 1);
        self.sweep_bytes.observe(block.sweep_bytes, 1);
        if self.warming_blocks < WARMING_BLOCKS && block.transactions >= self.fixed_transactions() {
            self.warming_blocks += 1;
            [&mut self.signature_ns, &mut self.execution_ns, &mut self.commit_ns_per_mib]
                .into_iter()
                .for_each(Estimate::forget_earlier);
        }
    }

    /// Learns from the steps that have run ahead of the next block.
    pub fn expect(&mut self, done: &[Step]) {
        self.conversion_ns = done.last().map_or(0, |step| step.conversion_ns);
    }

    /// The model for a block that this node leads, whose transactions took `checking` to admit.
    pub fn leading(&self, checking: Duration, transactions: u64) -> Self {
        let each = nanos(checking) / (self.fixed_transactions() + transactions);
        Self { signature_ns: Estimate::exactly(each), ..self.clone() }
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
        Capacity {
            transactions: self.most_transactions(done.iter()),
            floor: self.floor(done.iter()).0 as u32,
            beside_step: self.beside_each(done.iter()),
        }
    }

    fn most_transactions<'a>(&self, steps: impl Iterator<Item = &'a Step>) -> u32 {
        let (_, floor) = self.floor(steps);
        // However slow a step is, transactions keep a share.
        let floor = Step { time: floor.time.min(self.budget / 2), ..floor };
        let fit = |percent, cost| self.fit(percent, floor, self.costs(cost)).unwrap_or(0);
        let most = fit(TRANSACTIONS_PERCENT, Estimate::high);
        // A burst gets more margin, until blocks that large have been timed.
        let timed = u32::try_from(self.transactions.usual() * 5 / 4).unwrap_or(u32::MAX);
        let fitting = most.min(timed.max(fit(TARGET_PERCENT, Estimate::high)));
        let doubled = u32::try_from(self.transactions.last() * 2).unwrap_or(u32::MAX);
        fitting.max(doubled.min(fit(RECOVERY_PERCENT, Estimate::last))).max(MIN_TRANSACTIONS)
    }

    /// The weight to keep free of the sweep for this many transactions.
    pub fn weight_of(&self, transactions: u64) -> u64 {
        (self.transaction_weight.wary() * 9 / 8).saturating_mul(transactions)
    }

    /// How long a leader needs to run this many transactions.
    pub fn building_time(&self, transactions: u64) -> Duration {
        let each = self.execution_ns.usual() + self.conversion_ns;
        let needed = each.saturating_mul(self.fixed_transactions() + transactions);
        Duration::from_nanos(needed).min(self.budget)
    }

    /// How long a leader may run transactions after these steps, before it cuts the block short.
    pub fn deadline(&self, taken: &[Step], transactions: u64) -> Duration {
        let bytes = transactions * TRANSACTION_BYTES + taken.iter().map(|step| step.bytes).sum::<u64>();
        let spent = taken.iter().map(|step| step.time).sum::<Duration>()
            + Duration::from_nanos(self.signature_ns.usual().saturating_mul(transactions))
            + Duration::from_nanos(writing_ns(self.commit_ns_per_mib.usual(), bytes));
        (self.budget * DEADLINE_PERCENT / 100).saturating_sub(spent).max(self.budget / 10)
    }

    /// The first steps that fit in the floor's share with their commit, and their sum.
    fn floor<'a>(&self, steps: impl Iterator<Item = &'a Step>) -> (usize, Step) {
        let (ns_per_mib, proven_bytes) = (self.commit_ns_per_mib.high(), self.proven_bytes());
        let fits = |sum: &Step| {
            let cost = nanos(sum.time) + writing_ns(ns_per_mib, sum.bytes);
            let percent = if sum.is_awaited { AWAITED_PERCENT } else { FLOOR_PERCENT };
            cost <= nanos(self.budget * percent / 100) && sum.bytes <= proven_bytes
        };
        (1..).zip(sums(steps)).take_while(|(count, sum)| *count == 1 || fits(sum)).last().unwrap_or_default()
    }

    fn beside_each<'a>(&self, steps: impl Iterator<Item = &'a Step> + Clone) -> Vec<u32> {
        let (wary, worst) = (self.costs(Estimate::wary), self.costs(Estimate::worst));
        // A block that is full, larger than those timed or the first of new code needs its margin.
        let timed = u32::try_from(self.transactions.usual() * 9 / 8).unwrap_or(u32::MAX);
        let steady = timed.min(self.most_transactions(steps.clone()) - 1);
        let room = |sum: Step| {
            let fit = |percent, costs: Costs| {
                let transaction_ns = costs.transaction_ns + TRANSACTION_ITEMS * sum.conversion_ns;
                self.fit(percent, sum, Costs { transaction_ns, ..costs })
            };
            let cost = nanos(sum.time) + writing_ns(wary.commit_ns_per_mib, sum.bytes);
            let is_fair = sum.conversion_ns == 0 && cost <= nanos(self.budget * FAIR_PERCENT / 100);
            let stretched = fit(LIMIT_PERCENT, worst).filter(|_| is_fair).map(|room| room.min(steady));
            fit(TARGET_PERCENT, wary).max(stretched)
        };
        let proven_bytes = self.proven_bytes();
        sums(steps).take_while(|sum| sum.bytes <= proven_bytes).map_while(room).collect()
    }

    fn costs(&self, read: fn(&Estimate) -> u64) -> Costs {
        let transaction_ns = match self.execution_ns.is_empty() {
            true => UNPROVEN_TRANSACTION_NS,
            false => read(&self.signature_ns) + read(&self.execution_ns),
        };
        Costs { transaction_ns, commit_ns_per_mib: read(&self.commit_ns_per_mib) }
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
        let room = nanos(self.budget * percent / 100).checked_sub(sweep_ns)?;
        let each = costs.transaction_ns + writing_ns(costs.commit_ns_per_mib, TRANSACTION_BYTES);
        let count = (room / each.max(1)).checked_sub(self.fixed_transactions())?;
        Some(u32::try_from(count).unwrap_or(u32::MAX))
    }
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
