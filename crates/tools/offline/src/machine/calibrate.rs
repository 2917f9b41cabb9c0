//! Whether this machine is a minimum machine: one that runs the dearest full block in half the budget.

use super::{Bench, Cost, Kind};
use crate::{
    DEFAULT_BLOCK_TIME, Error, MARROW_V2, Profile, Recipe, folder::Folder, generate, rehearse,
    report::show_verdict,
};
use indicatif::HumanCount;
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;
use std::{
    fmt,
    num::NonZeroUsize,
    path::{Path, PathBuf},
    time::Duration,
};
use stepwise_chain::Snapshot;
use stepwise_types::{
    Params,
    capacity::{DEFAULT_CORES, STANDARD_TRANSFER, carried},
};

/// The blocks of one workload. The median counts.
const BLOCKS: usize = 3;

/// Larger blocks are no dearer for their weight, and would need more accounts.
const MOST_WEIGHT: u64 = 40_000 * STANDARD_TRANSFER;

/// Enough that each block of transfers meets other accounts.
const ACCOUNTS: u64 = 500_000;

/// Each has its name, and the code that its first block enacts.
const WORKLOADS: [(&str, Kind, Option<&[u8]>); 5] = [
    ("transfers", Kind::Transfers, None),
    ("busy accounts", Kind::Hot, None),
    ("holds", Kind::Memos, None),
    ("long calls", Kind::Escapes, None),
    ("in a migration", Kind::Transfers, Some(MARROW_V2)),
];

/// The settings of [`calibrate`].
#[derive(Clone, Debug, clap::Args)]
pub struct CalibrateOptions {
    /// The threads that run blocks
    #[arg(long, value_name = "N", default_value_t = rehearse::all_cores())]
    pub threads: NonZeroUsize,
    /// A snapshot of the chain, to say whether this machine is fast enough for its capacity
    #[arg(long, value_name = "DIR")]
    pub snapshot: Option<PathBuf>,
    /// The wall time that a block may take, if there is no chain yet
    #[arg(long, value_name = "TIME", conflicts_with = "snapshot", value_parser = humantime::parse_duration)]
    pub budget: Option<Duration>,
    /// A folder on the disk to measure, with up to 2 GB free
    #[arg(long, value_name = "DIR", default_value = ".")]
    pub scratch: PathBuf,
    /// The weight of a full block, for a caller that knows it without a snapshot.
    #[arg(skip)]
    pub full_weight: Option<u64>,
}

/// The report of [`calibrate`].
#[derive(Clone, Debug, Serialize)]
pub struct Calibration {
    /// The threads that ran the blocks.
    pub threads: usize,
    /// The wall time that a block may take, if the caller or the snapshot gives it.
    pub budget_ms: Option<u64>,
    /// What each kind of work cost.
    pub workloads: Vec<Speed>,
    /// The weight that runs in a second even if all of it is the slowest kind.
    pub weight_per_second: u64,
    /// The highest capacity for which this is a minimum machine, in transfers a second.
    pub capacity: u64,
    /// The weight that runs in half the budget.
    pub block_weight: Option<u64>,
    /// The weight of a full block of the chain.
    pub required_weight: Option<u64>,
    /// Why the machine is too slow for that chain.
    pub problems: Vec<String>,
}

/// The median block of one kind.
#[derive(Clone, Debug, Serialize)]
pub struct Speed {
    /// Which.
    pub name: &'static str,
    /// What the table charged.
    pub weight: u64,
    /// The signatures, the execution and the durable commit.
    pub wall_ms: f64,
    /// The time of one thread for a unit.
    pub thread_ns_per_unit: f64,
    /// The weight of such work that runs in a second.
    pub weight_per_second: u64,
    /// The same for half the budget.
    pub block_weight: Option<u64>,
}

/// Runs full blocks on generated state, and holds their time against their weight.
pub fn calibrate(options: &CalibrateOptions) -> Result<Calibration, Error> {
    let chain = options.snapshot.as_deref().map(limits_of).transpose()?;
    let budget = chain.map(|(budget, _)| budget).or(options.budget);
    let required = chain.map(|(_, weight)| weight).or(options.full_weight);
    let usual = Params::for_devnet(
        budget.map_or(DEFAULT_BLOCK_TIME, |it| it.saturating_mul(3).min(DEFAULT_BLOCK_TIME)),
        DEFAULT_CORES,
    );
    let weight = required.unwrap_or(usual.block_weight).min(MOST_WEIGHT);
    let (scratch, genesis) = generated(&options.scratch, ACCOUNTS)?;
    let pool = rehearse::thread_pool(options.threads)?;
    let speed = |&(name, kind, code): &(_, Kind, Option<&[u8]>)| {
        let mut bench = Bench::open(&genesis, scratch.path(), code)?;
        let cost = median(pool.install(|| bench.blocks(kind, weight, BLOCKS))?);
        Ok(Speed::of(name, (cost.weight, cost.total().as_secs_f64() * 1e3), options.threads, budget))
    };
    let workloads = WORKLOADS.iter().map(speed).collect::<Result<_, Error>>()?;
    Ok(Calibration::of(workloads, options.threads, budget, required))
}

/// The most that this machine could carry, if all its cores ran small blocks of transfers as fast as one does.
///
/// It takes one core for about a second, and counts only that thread's own time. So it may run beside a node.
pub fn rough_capacity(scratch: &Path) -> Result<u64, Error> {
    let cost = rehearse::thread_pool(NonZeroUsize::MIN)?.install(|| {
        let (scratch, genesis) = generated(scratch, 10_000)?;
        let clock = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let mut bench = Bench::open(&genesis, scratch.path(), None)?;
        bench.blocks_by(&clock, Kind::Transfers, 1_500 * STANDARD_TRANSFER, BLOCKS).map(median)
    })?;
    Ok(carried(cost.weight, cost.total()) * rehearse::all_cores().get() as u64)
}

/// A new scratch folder, and the genesis in it.
fn generated(parent: &Path, accounts: u64) -> Result<(Folder, PathBuf), Error> {
    let scratch = Folder::scratch(parent, accounts * 1000)?;
    let genesis = scratch.path().join("genesis");
    generate(Recipe { profile: Profile::Standin, accounts, seed: 1 }, &genesis)?;
    Ok((scratch, genesis))
}

fn median(mut costs: Vec<Cost>) -> Cost {
    costs.sort_by_key(|cost| carried(cost.weight, cost.total()));
    costs[costs.len() / 2]
}

/// The budget and the weight of a full block, on a snapshot's chain.
fn limits_of(snapshot: &Path) -> Result<(Duration, u64), Error> {
    let snapshot = Snapshot::open(snapshot, crate::runtimes())?;
    if snapshot.genesis().validators.is_empty() {
        return Err(Error::Refused("a genesis folder has no budget yet; give --budget instead".to_owned()));
    }
    let state = snapshot.state();
    Ok((state.params().budget(), state.system().call_limit(state.params().block_time_ms)))
}

impl Speed {
    fn of(
        name: &'static str,
        (weight, wall_ms): (u64, f64),
        threads: NonZeroUsize,
        budget: Option<Duration>,
    ) -> Self {
        let ns_per_unit = wall_ms * 1e6 / weight as f64;
        let weight_in = |time: Duration| (time.as_nanos() as f64 / ns_per_unit) as u64;
        Self {
            name,
            weight,
            wall_ms,
            thread_ns_per_unit: ns_per_unit * threads.get() as f64,
            weight_per_second: weight_in(Duration::from_secs(1)),
            block_weight: budget.map(|budget| weight_in(budget / 2)),
        }
    }

    fn capacity(&self) -> u64 {
        carried(self.weight_per_second, Duration::from_secs(1))
    }
}

impl Calibration {
    fn of(
        workloads: Vec<Speed>,
        threads: NonZeroUsize,
        budget: Option<Duration>,
        required_weight: Option<u64>,
    ) -> Self {
        let slowest =
            workloads.iter().min_by_key(|speed| speed.weight_per_second).expect("there are workloads");
        let too_slow =
            slowest.block_weight.zip(required_weight).filter(|(carried, required)| carried < required);
        let problem = |(carried, required)| {
            let percent = 50.0 * required as f64 / carried as f64;
            format!(
                "the dearest full block ({}) takes {percent:.0}% of the budget here, and may take 50%",
                slowest.name
            )
        };
        Self {
            threads: threads.get(),
            budget_ms: budget.map(|budget| budget.as_millis() as u64),
            weight_per_second: slowest.weight_per_second,
            capacity: slowest.capacity(),
            block_weight: slowest.block_weight,
            required_weight,
            problems: Vec::from_iter(too_slow.map(problem)),
            workloads,
        }
    }
}

impl fmt::Display for Calibration {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:<16}{:>16}{:>10}{:>12}", "block", "weight", "ms", "capacity")?;
        for speed @ Speed { name, weight, wall_ms, .. } in &self.workloads {
            let weight = HumanCount(*weight).to_string();
            writeln!(f, "{name:<16}{weight:>16}{wall_ms:>10.0}{:>12}", speed.capacity())?;
        }
        let Self { threads, capacity, .. } = self;
        writeln!(f, "The state was small and in memory; a larger one is slower.")?;
        write!(f, "On {threads} threads, this machine carries a capacity of {capacity} transfers a second.")?;
        if let Some((budget_ms, block_weight)) = self.budget_ms.zip(self.block_weight) {
            write!(f, " With a budget of {budget_ms} ms, that is a block weight of {block_weight}.")?;
        }
        self.required_weight.map_or(Ok(()), |required| {
            writeln!(f, " The chain's is {required}.")?;
            show_verdict(f, &self.problems)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::Chain;
    use clap::ValueEnum;

    /// Four threads that run 20,000 standard transfers a second.
    fn slow_machine(budget: Option<Duration>, chains_weight: Option<u64>) -> Calibration {
        let threads = NonZeroUsize::new(4).unwrap();
        Calibration::of(
            vec![Speed::of("work", (1_000_000_000, 500.0), threads, budget)],
            threads,
            budget,
            chains_weight,
        )
    }

    #[test]
    fn a_machine_carries_the_weight_that_it_runs_in_half_the_budget() {
        for budget in [2000, 666].map(Duration::from_millis) {
            let carried = Params::for_devnet(budget * 3, 1).block_weight;
            let report = slow_machine(Some(budget), Some(carried + 1));
            assert_eq!(
                (report.workloads[0].thread_ns_per_unit, report.block_weight, report.capacity),
                (2.0, Some(carried), 3_333)
            );
            assert_eq!(
                (report.problems.len(), slow_machine(Some(budget), Some(carried)).problems.len()),
                (1, 0)
            );
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn the_budget_is_the_chains_and_never_assumed() {
        assert_eq!(slow_machine(None, None).block_weight, None);
        let mut chain = Chain::new();
        chain.block(Vec::new());
        // A block holds 400,000 transfers at most.
        assert_eq!(limits_of(&chain.save().await).unwrap(), (Duration::from_secs(20), 40_000_000_000));
        assert!(limits_of(&chain.ledger.path).is_err());
    }

    #[test]
    fn each_kind_of_call_does_what_it_is_timed_for() {
        let dir = tempfile::tempdir().unwrap();
        let (scratch, genesis) = generated(dir.path(), 4_000).unwrap();
        let mut bench = Bench::open(&genesis, scratch.path(), None).unwrap();
        for &kind in Kind::value_variants() {
            let cost = bench.blocks(kind, 50 * STANDARD_TRANSFER, 1).unwrap()[0];
            let fails = matches!(kind, Kind::Failing | Kind::Missing | Kind::Batches);
            assert_eq!(cost.succeeded as u64 * 2 < cost.usage.calls, fails, "{kind:?}");
            if kind == Kind::Transfers {
                assert!((90_000..=STANDARD_TRANSFER).contains(&(cost.weight / cost.usage.calls)), "{cost:?}");
            }
        }
    }
}
