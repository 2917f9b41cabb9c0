//! Times this machine on each kind of work that the weight table prices.

use super::{calls::Calls, validator::Validator};
use crate::{Error, MARROW_V1, MARROW_V2, Profile, Recipe, folder::Folder, generate, migrate::reference};
use indicatif::HumanCount;
use serde::Serialize;
use std::{fmt, num::NonZeroUsize, path::PathBuf, time::Duration};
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
    /// The wall time that a block may take
    #[arg(long, value_name = "TIME", default_value = "2s", value_parser = humantime::parse_duration)]
    pub budget: Duration,
    /// A folder on the disk to measure, with up to 2 GB free
    #[arg(long, value_name = "DIR", default_value = ".")]
    pub scratch: PathBuf,
}

/// The report of [`calibrate`].
#[derive(Clone, Debug, Serialize)]
pub struct Calibration {
    /// The threads that ran the blocks.
    pub threads: usize,
    /// The wall time that a block may take.
    pub budget_ms: u64,
    /// What each kind of work cost.
    pub workloads: Vec<Speed>,
    /// The weight that fits the budget even if all of it is the slowest kind.
    pub block_weight: u64,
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
    /// The weight of such work that fits the budget.
    pub block_weight: u64,
}

/// Runs real blocks on generated state, and holds their time against their weight.
pub fn calibrate(options: &CalibrateOptions) -> Result<Calibration, Error> {
    let measure = |workload| measure(workload, options);
    let workloads = WORKLOADS.iter().map(measure).collect::<Result<Vec<_>, _>>()?;
    Ok(Calibration {
        threads: options.threads.get(),
        budget_ms: options.budget.as_millis() as u64,
        block_weight: workloads.iter().map(|speed| speed.block_weight).min().unwrap_or_default(),
        workloads,
    })
}

fn measure(workload: &Workload, options: &CalibrateOptions) -> Result<Speed, Error> {
    let threads = options.threads.get() as u64;
    let scale = threads.min(MAX_SCALE);
    let scratch = Folder::scratch(&options.scratch, scale << 28)?;
    let genesis = scratch.path().join("genesis");
    generate(Recipe { profile: workload.profile, accounts: workload.accounts * scale, seed: 1 }, &genesis)?;
    let snapshot = Snapshot::open(&genesis, crate::runtimes())?;
    let store = reference::copy(&snapshot, &scratch, "live")?;
    let old = snapshot.state_in(&store, snapshot.genesis())?;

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
    Ok(Speed::of(workload.name, weight, wall_ms, options))
}

impl Speed {
    fn of(name: &'static str, weight: u64, wall_ms: f64, options: &CalibrateOptions) -> Self {
        let ns_per_unit = wall_ms * 1e6 / weight as f64;
        Self {
            name,
            weight,
            wall_ms,
            thread_ns_per_unit: ns_per_unit * options.threads.get() as f64,
            block_weight: (options.budget.as_nanos() as f64 / ns_per_unit) as u64,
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
        let Self { threads, budget_ms, block_weight, .. } = self;
        writeln!(f, "The weight table assumes 1. The state was in memory; a larger one may be slower.")?;
        write!(
            f,
            "On {threads} threads and in {budget_ms} ms, this machine carries a block weight of {block_weight}."
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_half_as_fast_as_the_table_carries_half_the_weight() {
        let (threads, budget) = (NonZeroUsize::new(4).unwrap(), Duration::from_secs(2));
        let options = CalibrateOptions { threads, budget, scratch: PathBuf::new() };
        let speed = Speed::of("work", 1_000_000_000, 500.0, &options);
        let assumed = Params::for_devnet(budget * 3, 4).block_weight;
        assert_eq!((speed.thread_ns_per_unit, speed.block_weight), (2.0, assumed / 2));
    }
}
