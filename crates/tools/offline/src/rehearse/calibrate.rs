//! Times this machine on each kind of work that the weight table prices.

use super::{calls::Calls, validator::Validator};
use crate::{
    Error, MARROW_V1, MARROW_V2, Profile, Recipe, folder::Folder, generate, migrate::reference,
    report::show_verdict,
};
use indicatif::HumanCount;
use serde::Serialize;
use std::{
    fmt,
    num::NonZeroUsize,
    path::{Path, PathBuf},
    time::Duration,
};
use stepwise_chain::{History, Retention, Snapshot};
use stepwise_types::{Params, Phase, governance::Ceiling};

/// The most blocks that one workload runs.
const BLOCKS: usize = 6;

/// One kind of block. Sizes are for each thread.
struct Workload {
    name: &'static str,
    profile: Profile,
    accounts: u64,
    /// The code that the first block enacts.
    code: Option<&'static [u8]>,
    /// Transfers a second, at 6 s blocks.
    rate: u64,
}

const WORKLOADS: [Workload; 3] = [
    Workload { name: "transfers", profile: Profile::Standin, accounts: 100_000, code: None, rate: 1000 },
    Workload {
        name: "small items",
        profile: Profile::Standin,
        accounts: 250_000,
        code: Some(MARROW_V2),
        rate: 0,
    },
    Workload {
        name: "large items",
        profile: Profile::Marrow,
        accounts: 10_000,
        code: Some(MARROW_V2),
        rate: 0,
    },
];

/// Beyond this many threads the data does not grow, which bounds the scratch space.
const MAX_SCALE: u64 = 8;

/// The settings of [`calibrate`].
#[derive(Clone, Debug, clap::Args)]
pub struct CalibrateOptions {
    /// The threads that run blocks
    #[arg(long, value_name = "N", default_value_t = super::all_cores())]
    pub threads: NonZeroUsize,
    /// A snapshot of the chain, to say whether this machine is fast enough for its budget and block weight
    #[arg(long, value_name = "DIR")]
    pub snapshot: Option<PathBuf>,
    /// The wall time that a block may take, if there is no chain yet
    #[arg(long, value_name = "TIME", conflicts_with = "snapshot", value_parser = humantime::parse_duration)]
    pub budget: Option<Duration>,
    /// A folder on the disk to measure, with up to 2 GB free
    #[arg(long, value_name = "DIR", default_value = ".")]
    pub scratch: PathBuf,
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
    /// The same for the budget.
    pub block_weight: Option<u64>,
    /// Two thirds of the block weight of the snapshot's chain.
    pub required_weight: Option<u64>,
    /// Why the machine is too slow for that chain.
    pub problems: Vec<String>,
}

/// One kind of work, summed over its blocks.
#[derive(Clone, Debug, Serialize)]
pub struct Speed {
    /// Which.
    pub name: &'static str,
    /// What the table charged.
    pub weight: u64,
    /// The sweep, signatures, execution and synced commit.
    pub wall_ms: f64,
    /// The time of one thread for a unit. The table assumes 1.
    pub thread_ns_per_unit: f64,
    /// The weight of such work that runs in a second.
    pub weight_per_second: u64,
    /// The same for the budget.
    pub block_weight: Option<u64>,
}

/// Runs real blocks on generated state, and holds their time against their weight.
pub fn calibrate(options: &CalibrateOptions) -> Result<Calibration, Error> {
    let chain = options.snapshot.as_deref().map(limits_of).transpose()?;
    let budget = chain.map(|(budget, _)| budget).or(options.budget);
    let speed = |workload: &Workload| {
        Ok(Speed::of(workload.name, measure(workload, options)?, options.threads, budget))
    };
    let workloads = WORKLOADS.iter().map(speed).collect::<Result<_, Error>>()?;
    Ok(Calibration::of(workloads, options.threads, budget, chain.map(|(_, weight)| weight)))
}

/// The budget and the block weight of a snapshot's chain.
fn limits_of(snapshot: &Path) -> Result<(Duration, u64), Error> {
    let snapshot = Snapshot::open(snapshot, crate::runtimes())?;
    if snapshot.genesis().validators.is_empty() {
        return Err(Error::Refused("a genesis folder has no budget yet; give --budget instead".to_owned()));
    }
    let state = snapshot.state();
    Ok((Duration::from_millis(state.params().budget_ms), state.system().block_weight))
}

/// The weight of a workload's blocks, and their wall time in milliseconds.
fn measure(workload: &Workload, options: &CalibrateOptions) -> Result<(u64, f64), Error> {
    let threads = options.threads.get() as u64;
    let scale = threads.min(MAX_SCALE);
    let scratch = Folder::scratch(&options.scratch, scale << 28)?;
    let genesis = scratch.path().join("genesis");
    generate(Recipe { profile: workload.profile, accounts: workload.accounts * scale, seed: 1 }, &genesis)?;
    let snapshot = Snapshot::open(&genesis, crate::runtimes())?;
    let store = reference::fork(&snapshot, &scratch, "live", stepwise_state::Writing::LikeNode)?;
    let old = snapshot.state_in(&store.store, snapshot.genesis())?;

    let params = Params::for_devnet(super::DEFAULT_BLOCK_TIME, threads);
    let state = match workload.code {
        Some(code) => old.rehearsal(code, Ceiling::default(), params)?.map_err(Error::Refused)?,
        None => old.unhindered(params)?,
    };
    let mut calls = Calls::new(&old, None, workload.rate * scale, 1, params.block_time_ms)?;
    let history = History::open(scratch.disk("history")?, Retention::default())?;
    let mut validator = Validator::new(state, store, history)?;
    crate::compile(workload.code.unwrap_or(MARROW_V1))?;

    let pool = super::thread_pool(options.threads)?;
    let (mut weight, mut wall_ms) = (0, 0.0);
    for _ in 0..BLOCKS {
        let arriving = calls.arriving(validator.state.height() + 1)?;
        wall_ms += pool.install(|| validator.block(arriving, false))?.total_ms;
        weight += validator.state.header().weight;
        if validator.state.header().migration.phase == Phase::Finished {
            break;
        }
    }
    Ok((weight, wall_ms))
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
            block_weight: budget.map(weight_in),
        }
    }
}

impl Calibration {
    fn of(
        workloads: Vec<Speed>,
        threads: NonZeroUsize,
        budget: Option<Duration>,
        chains_weight: Option<u64>,
    ) -> Self {
        let block_weight = workloads.iter().filter_map(|speed| speed.block_weight).min();
        let required_weight = chains_weight.map(|weight| weight / 3 * 2);
        let too_slow = block_weight.zip(required_weight).filter(|(carried, required)| carried < required);
        Self {
            threads: threads.get(),
            budget_ms: budget.map(|budget| budget.as_millis() as u64),
            weight_per_second: workloads
                .iter()
                .map(|speed| speed.weight_per_second)
                .min()
                .unwrap_or_default(),
            block_weight,
            required_weight,
            problems: Vec::from_iter(too_slow.map(|(carried, required)| {
                format!("this machine carries a block weight of {carried}, and the chain needs {required}")
            })),
            workloads,
        }
    }
}

impl fmt::Display for Calibration {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:<14}{:>16}{:>10}{:>22}", "work", "weight", "ms", "thread-ns a unit")?;
        for Speed { name, weight, wall_ms, thread_ns_per_unit, .. } in &self.workloads {
            let weight = HumanCount(*weight).to_string();
            writeln!(f, "{name:<14}{weight:>16}{wall_ms:>10.0}{thread_ns_per_unit:>22.2}")?;
        }
        let Self { threads, weight_per_second, .. } = self;
        writeln!(f, "The weight table assumes 1. The state was in memory; a larger one may be slower.")?;
        writeln!(f, "On {threads} threads, this machine runs a weight of {weight_per_second} a second.")?;
        let Some((budget_ms, block_weight)) = self.budget_ms.zip(self.block_weight) else {
            return write!(
                f,
                "That is no block weight yet: give --snapshot for your chain's budget, or --budget."
            );
        };
        write!(f, "In {budget_ms} ms, it carries a block weight of {block_weight}.")?;
        self.required_weight.map_or(Ok(()), |required| {
            writeln!(f, " The chain needs {required}, which is two thirds of its own.")?;
            show_verdict(f, &self.problems)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::Chain;

    /// Four threads that are half as fast as the table assumes.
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
    fn a_machine_half_as_fast_as_the_table_carries_half_the_weight() {
        for budget in [2000, 666].map(Duration::from_millis) {
            let assumed = Params::for_devnet(budget * 3, 4).block_weight;
            let report = slow_machine(Some(budget), Some(assumed));
            assert_eq!(
                (report.workloads[0].thread_ns_per_unit, report.block_weight),
                (2.0, Some(assumed / 2))
            );
            assert_eq!(
                (report.problems.len(), slow_machine(Some(budget), Some(assumed / 2)).problems.len()),
                (1, 0)
            );
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn the_budget_is_the_chains_and_never_assumed() {
        assert_eq!(slow_machine(None, None).block_weight, None);
        let mut chain = Chain::new();
        chain.block(Vec::new());
        assert_eq!(limits_of(&chain.save().await).unwrap(), (Duration::from_secs(20), 40_000_000_000));
        assert!(limits_of(&chain.ledger.path).is_err());
    }
}
