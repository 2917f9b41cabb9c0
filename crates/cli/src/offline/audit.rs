//! `migrate`, `rehearse` and `verify`.

use crate::{
    arguments::Pace,
    files::{read_code, read_genesis},
    output::{Exit, Output},
};
use serde::Serialize;
use std::{fmt::Display, num::NonZeroUsize, path::PathBuf, sync::Arc, time::Duration};
use stepwise_client::Client;
use stepwise_offline::{RehearseOptions, VerifyOptions, scratch_beside, traffic::STANDARD_RATE};
use stepwise_types::Hash;

#[derive(clap::Args)]
pub struct Migrate {
    /// A snapshot or genesis folder
    #[arg(long, value_name = "DIR")]
    snapshot: PathBuf,
    /// The new runtime
    #[arg(long, value_name = "FILE")]
    code: PathBuf,
    /// A new or empty folder
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

#[derive(clap::Args)]
pub struct Rehearse {
    /// A snapshot or genesis folder; it is not changed
    #[arg(long, value_name = "DIR")]
    snapshot: PathBuf,
    /// The new runtime, or a repair
    #[arg(long, value_name = "FILE")]
    code: PathBuf,
    /// Transfers a second, with a tenth as many hold operations
    #[arg(long, value_name = "R", default_value_t = STANDARD_RATE)]
    rate: u64,
    /// Seeds that traffic
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Use the calls that this node finalized after the snapshot, for as long as there are any
    #[arg(long, value_name = "URL")]
    recorded: Option<Client>,
    /// The cores of the validator to stand in for [default: the chain's --cores; all for a genesis folder]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// The time between blocks [default: the chain's, or 6s for a genesis folder]
    #[arg(long, value_parser = humantime::parse_duration)]
    block_time: Option<Duration>,
    /// Wait for each block's slot. It takes as long as the live migration, and loads the disk as that would
    #[arg(long)]
    real_time: bool,
    #[command(flatten)]
    pace: Pace,
    /// A kind of change that the upgrade is meant to bring, as the report names it. Repeat it for each
    #[arg(long, value_name = "KIND")]
    accept: Vec<String>,
    #[command(flatten)]
    scratch: Scratch,
}

#[derive(clap::Args)]
pub struct Verify {
    /// A snapshot from before the upgrade, or the chain's genesis folder
    #[arg(long, value_name = "DIR")]
    snapshot: PathBuf,
    /// A node that still holds the blocks after the snapshot
    #[arg(long, value_name = "URL", env = "STEPWISE_NODE")]
    node: Client,
    /// Fail unless the node serves this chain. Needed for a genesis folder and a node on another machine
    #[arg(long, value_name = "HASH")]
    chain_id: Option<Hash>,
    #[command(flatten)]
    scratch: Scratch,
}

#[derive(clap::Args)]
struct Scratch {
    /// Where to keep working copies, 2 to 2.5 times the snapshot's size [default: beside the snapshot]
    #[arg(long, value_name = "DIR")]
    scratch: Option<PathBuf>,
}

pub fn migrate(Migrate { snapshot, code, out }: Migrate, output: Output) -> anyhow::Result<()> {
    let report = stepwise_offline::migrate(&snapshot, &read_code(&code)?, &out)?;
    conclude(output, &report, report.passed, &report.problems)
}

pub fn rehearse(command: Rehearse, output: Output) -> anyhow::Result<()> {
    let options = RehearseOptions {
        rate: command.rate,
        seed: command.seed,
        recorded: command.recorded.map(|node| Arc::new(node) as _),
        threads: command.threads,
        block_time: command.block_time,
        real_time: command.real_time,
        ceiling: command.pace.ceiling(),
        accepted: command.accept,
        scratch: command.scratch.scratch.unwrap_or_else(|| scratch_beside(&command.snapshot)),
    };
    let report = stepwise_offline::rehearse(&command.snapshot, &read_code(&command.code)?, &options)?;
    conclude(output, &report, report.passed, &report.problems)
}

pub async fn verify(
    Verify { snapshot, node, chain_id, scratch }: Verify,
    output: Output,
) -> anyhow::Result<()> {
    // Anybody can found a chain on the same accounts with validators of their own, and it would pass.
    let names_no_chain =
        read_genesis(&snapshot.join("genesis.json")).is_ok_and(|it| it.validators.is_empty());
    anyhow::ensure!(
        !names_no_chain || chain_id.is_some() || node.is_local(),
        "a genesis folder does not name its chain, and {} is not on this machine; give --chain-id from \
         your own records",
        node.url()
    );
    let options =
        VerifyOptions { scratch: scratch.scratch.unwrap_or_else(|| scratch_beside(&snapshot)), chain_id };
    let report = stepwise_offline::verify(&snapshot, Arc::new(node), &options).await?;
    if output.json && report.passed && !report.chain_id_pinned {
        eprintln!("{}", report.verdict());
    }
    conclude(output, &report, report.passed, &report.problems)
}

fn conclude(
    output: Output,
    report: &(impl Serialize + Display),
    passed: bool,
    problems: &[String],
) -> anyhow::Result<()> {
    output.print(report, report)?;
    if passed { Ok(()) } else { Err(Exit::CheckFailed(problems.join("; ")).into()) }
}
