//! `migrate`, `rehearse` and `verify`.

use crate::{
    arguments::{CeilingOptions, NodeUrls},
    files::read_code,
    output::{Exit, Output},
};
use futures::future::join_all;
use serde::Serialize;
use std::{fmt::Display, path::PathBuf};
use stepwise_client::Client;
use stepwise_offline::{RehearseOptions, Uncorrected, VerifyOptions};
use stepwise_types::{Hash, Height};

/// A node that is up to date may have run this many blocks whose seal it has yet to store.
const UNSEALED_BLOCKS: Height = 3;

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
    #[command(flatten)]
    uncorrected: Uncorrected,
}

#[derive(clap::Args)]
pub struct Rehearse {
    /// A snapshot or genesis folder; it is not changed
    #[arg(long, value_name = "DIR")]
    snapshot: PathBuf,
    /// The new runtime, or a repair
    #[arg(long, value_name = "FILE")]
    code: PathBuf,
    #[command(flatten)]
    options: RehearseOptions,
    #[command(flatten)]
    ceiling: CeilingOptions,
}

#[derive(clap::Args)]
pub struct Verify {
    /// A snapshot from before the upgrade, or the chain's genesis folder
    #[arg(long, value_name = "DIR")]
    snapshot: PathBuf,
    #[command(flatten)]
    nodes: NodeUrls,
    #[command(flatten)]
    options: VerifyOptions,
}

pub fn migrate(Migrate { snapshot, code, out, uncorrected }: Migrate, output: Output) -> anyhow::Result<()> {
    let report = stepwise_offline::migrate(&snapshot, &read_code(&code)?, uncorrected, &out)?;
    conclude(output, &report, report.passed, &report.problems)
}

pub fn rehearse(command: Rehearse, output: Output) -> anyhow::Result<()> {
    let options = RehearseOptions { ceiling: command.ceiling.get(), ..command.options };
    let report = stepwise_offline::rehearse(&command.snapshot, &read_code(&command.code)?, &options)?;
    conclude(output, &report, report.passed, &report.problems)
}

pub async fn verify(Verify { snapshot, nodes, options }: Verify, output: Output) -> anyhow::Result<()> {
    // They are asked first, so that the last block that they then show is no older than their answer.
    let served = if options.until.is_none() { Some(served_chains(&nodes).await?) } else { None };
    let mut report = stepwise_offline::verify(&snapshot, nodes.sources(), &options).await?;
    if let Some(served) = served {
        let mut highest = None;
        for (client, answer) in nodes.clients.iter().zip(served) {
            let cause = match answer {
                Ok((chain, height)) if chain == report.chain_id => {
                    highest = highest.max(Some(height));
                    continue;
                }
                Ok((chain, _)) => format!("it serves chain {chain}"),
                Err(error) => error.to_string(),
            };
            report.warnings.push(format!("{} did not say how far the chain is: {cause}", client.url()));
        }
        if let Some(doubt) = doubt_about_tip(report.tip_height, highest) {
            report.passed = false;
            report.problems.push(format!(
                "{doubt}, so the chain may have had further upgrades. Name a node that has the latest, or give --until {}",
                report.tip_height
            ));
        }
    }
    conclude(output, &report, report.passed, &report.problems)
}

/// The chain and height that each node is up to date with. A stale one still gives its blocks, and they do not show that
/// more exist.
async fn served_chains(
    nodes: &NodeUrls,
) -> anyhow::Result<Vec<Result<(Hash, Height), stepwise_client::Error>>> {
    let chain = |client: Client| async move { client.governance().await.map(|it| (it.chain_id, it.height)) };
    // One that has just started gets some time.
    let patient = nodes.for_reading(None)?;
    drop(patient.retry(chain).await);
    Ok(join_all(patient.clients().iter().cloned().map(chain)).await)
}

/// Why the blocks up to `tip` may not be all, given the `highest` height that an up-to-date node has named.
fn doubt_about_tip(tip: Height, highest: Option<Height>) -> Option<String> {
    match highest {
        None => Some("no named node is up to date".to_owned()),
        Some(height) if height > tip + UNSEALED_BLOCKS => {
            Some(format!("a node is at height {height}, but none gave a block after {tip}"))
        }
        Some(_) => None,
    }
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
