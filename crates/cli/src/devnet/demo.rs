//! `stepwise demo`.

use super::{Interruptions, network::PlanArguments, print_report, rate};
use crate::{arguments::positive, output::Output};
use anyhow::{Context, Result, anyhow};
use std::{
    env, fs,
    path::{Path, PathBuf},
};
use stepwise_devnet::demo::{self, Options};
use stepwise_offline::Profile;

#[derive(clap::Args)]
#[command(
    after_help = "Without --accounts or --genesis, the demo is a tour for a small machine: 100,000 accounts, \
    500 transfers a second, 3s blocks, and a migration slowed to about 36 blocks."
)]
pub struct Arguments {
    #[command(flatten)]
    job: JobArguments,
}

/// The main job's size and folder.
#[derive(clap::Args)]
pub struct JobArguments {
    #[command(flatten)]
    plan: PlanArguments,
    /// Generate this many accounts
    #[arg(long, value_name = "N", value_parser = positive(), conflicts_with = "genesis")]
    accounts: Option<u64>,
    /// The shape of the generated accounts
    #[arg(long, default_value = "standin", conflicts_with = "genesis")]
    profile: Profile,
    /// Transfers a second [default: 3000]
    #[arg(long, value_name = "R", value_parser = rate())]
    rate: Option<u64>,
    /// Seeds the accounts and the traffic
    #[arg(long, value_name = "S", default_value_t = 1)]
    seed: u64,
    /// Slow the migration to this many items a block
    #[arg(long, value_name = "N", value_parser = positive())]
    items_per_block: Option<u64>,
    /// Make the run's folder in here [default: the temporary folder]
    #[arg(long, value_name = "DIR")]
    scratch: Option<PathBuf>,
    /// Keep the folder, with the nodes' homes and logs and the record of the load
    #[arg(long)]
    keep: bool,
}

pub async fn run(arguments: Arguments, output: Output) -> Result<()> {
    print_report(&in_scratch(arguments.job, "demo", demo::run).await?, output)
}

/// Runs `job` with this program as its nodes, in a new folder that goes with it.
pub async fn in_scratch<T>(
    arguments: JobArguments,
    name: &str,
    job: impl AsyncFnOnce(Options, &Path, &Path) -> Result<T>,
) -> Result<T> {
    let JobArguments { plan, accounts, profile, rate, seed, items_per_block, scratch, keep } = arguments;
    let options = Options { plan: plan.into(), accounts, profile, seed, rate, items_per_block, keep };
    let (program, mut interruptions) = (env::current_exe()?, Interruptions::listen()?);
    let parent = scratch.unwrap_or_else(env::temp_dir);
    let dir = parent.join(format!("stepwise-{name}-{:08x}", rand::random::<u32>()));
    fs::create_dir_all(&parent)
        .and_then(|()| fs::create_dir(&dir))
        .with_context(|| format!("cannot make a folder in {}", parent.display()))?;

    let report = tokio::select! {
        report = job(options, &program, &dir) => report,
        () = interruptions.next() => Err(anyhow!("interrupted")),
    };
    if keep {
        eprintln!("Kept {0}. To start its nodes again: stepwise devnet up --dir {0}", dir.display());
    } else if !(0..100).any(|_| fs::remove_dir_all(&dir).is_ok() || !dir.exists()) {
        // An interrupted step may add a file while the folder goes, hence the repeats.
        eprintln!("warning: cannot remove {}", dir.display());
    }
    report
}
