//! The demo under faults, with a verdict on each promise.
//!
//! The [`route`] decides when each fault comes, and the [`cluster`] does it to real processes. The
//! verdicts come from the load's record, and from what the nodes say while they recover.

mod cluster;
mod disks;
mod kind;
mod outcome;
mod recovery;
mod route;
mod strike;
mod sweep;
mod trend;
mod wires;

pub use kind::Kind;
pub use outcome::{Aim, Landed, Outcome, Promise, Timings, Verdict};
pub use trend::{Soak, Stretch};

use crate::demo::{self, Size, Stage};
use anyhow::Result;
use cluster::{Cluster, Rig};
use outcome::Findings;
use route::Route;
use std::{path::Path, time::Duration};

/// Small enough for 2 cores.
const DEFAULT_SIZE: Size = Size { accounts: 50_000, rate: 300, block_time: Duration::from_secs(1) };

/// What to run.
#[derive(Clone, Debug, clap::Args)]
#[command(
    after_help = "The operators slow the migration so that every fault lands inside it. Without a size, the run \
    has 50,000 accounts, and takes about five minutes. The seed also picks the faults' order, victims and timing.",
    mut_arg("rate", |rate| rate.help("Transfers a second [default: 300]")),
    mut_arg("block_time", |time| time.help("The time between blocks. A third of it is the budget [default: 1s]"))
)]
pub struct Options {
    /// The main job
    #[command(flatten)]
    pub job: demo::Options,
    /// The faults to inject, separated by commas [default: all; in a soak: kill,kill-f,leader]
    #[arg(long, value_name = "LIST", value_delimiter = ',')]
    pub faults: Vec<Kind>,
    /// Spread the migration over about this many blocks, repeat the faults throughout, and report trends
    #[arg(long, value_name = "BLOCKS", value_parser = clap::value_parser!(u64).range(1..), conflicts_with = "items_per_block")]
    pub soak: Option<u64>,
}

/// Runs the main job in `dir` under faults, with `program` as the nodes. Dropping the future kills them.
/// An error means that the load never started; whatever goes wrong later is in the outcome.
pub async fn run(options: &Options, program: &Path, dir: &Path) -> Result<Outcome> {
    let mut stage = Stage::set(dir, &options.job, DEFAULT_SIZE).await?;
    let mut route = Route::new(options, &mut stage)?;
    let rig = Rig::new(&stage, program, &route.kinds, options).await?;
    let processes = stage.start(program).await?;
    rig.settle_in(&stage.devnet, &processes).await?;

    let findings = Findings::default();
    let report = stage.perform(processes, Some(route.first_pace()), async |scene| {
        route.follow(&Cluster::new(scene, &rig, &findings)?).await
    });
    let report = report.await?;
    Ok(findings.conclude(report, options.soak))
}
