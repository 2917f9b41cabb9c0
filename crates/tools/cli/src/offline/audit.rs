//! `migrate`, `rehearse`, `calibrate` and `verify`.

use crate::{
    arguments::{CeilingOptions, NodeUrls},
    files::read_code,
    output::{Exit, Output},
};
use serde::Serialize;
use std::{fmt::Display, path::PathBuf};
use stepwise_offline::{RehearseOptions, VerifyOptions, machine::CalibrateOptions};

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
    options: stepwise_offline::MigrateOptions,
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
    /// Read the blocks from the history archive in this folder or at s3://BUCKET/PREFIX, and ask no node
    #[arg(long, value_name = "LOCATION")]
    archive: Option<String>,
    #[command(flatten)]
    options: VerifyOptions,
}

pub fn migrate(Migrate { snapshot, code, out, options }: Migrate, output: Output) -> anyhow::Result<()> {
    let report = stepwise_offline::migrate(&snapshot, &read_code(&code)?, options, &out)?;
    conclude(output, &report, report.passed, &report.problems)
}

pub fn rehearse(command: Rehearse, output: Output) -> anyhow::Result<()> {
    let options = RehearseOptions { ceiling: command.ceiling.get(), ..command.options };
    let report = stepwise_offline::rehearse(&command.snapshot, &read_code(&command.code)?, &options)?;
    conclude(output, &report, report.passed, &report.problems)
}

pub fn calibrate(options: &CalibrateOptions, output: Output) -> anyhow::Result<()> {
    let report = stepwise_offline::machine::calibrate(options)?;
    conclude(output, &report, report.problems.is_empty(), &report.problems)
}

pub async fn verify(
    Verify { snapshot, nodes, archive, options }: Verify,
    output: Output,
) -> anyhow::Result<()> {
    let report = match archive {
        Some(location) => {
            let archive = stepwise_admin::archive::open(&location)?;
            stepwise_admin::archive::check_end(&archive)?;
            stepwise_offline::verify_archive(&snapshot, &archive, &options).await?
        }
        None => {
            stepwise_offline::verify_to_tip(&snapshot, (&nodes.for_reading(None)?, nodes.sources()), &options)
                .await?
        }
    };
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
