//! `stepwise chaos`.

use super::{demo, exit_on_problem};
use crate::{
    arguments::positive,
    output::{Exit, Output},
};
use anyhow::Result;
use stepwise_devnet::chaos::{self, Kind, Options};

#[derive(clap::Args)]
#[command(
    after_help = "The operators slow the migration so that every fault lands inside it. Without a size, the run \
    has 50,000 accounts, and takes about five minutes. The seed also picks the faults' order, victims and timing.",
    mut_arg("rate", |rate| rate.help("Transfers a second [default: 300]")),
    mut_arg("block_time", |time| time.help("The time between blocks. A third of it is the budget [default: 1s]"))
)]
pub struct Arguments {
    #[command(flatten)]
    job: demo::JobArguments,
    /// The faults to inject, separated by commas [default: all; in a soak: kill,kill-f,leader]
    #[arg(long, value_name = "LIST", value_delimiter = ',')]
    faults: Vec<Kind>,
    /// Spread the migration over about this many blocks, repeat the faults throughout, and report trends
    #[arg(long, value_name = "BLOCKS", value_parser = positive(), conflicts_with = "items_per_block")]
    soak: Option<u64>,
}

pub async fn run(Arguments { job, faults, soak }: Arguments, output: Output) -> Result<()> {
    let outcome = demo::in_scratch(job, "chaos", async |job, program, dir| {
        chaos::run(Options { job, faults, soak }, program, dir).await
    });
    let outcome = outcome.await?;
    output.print(&outcome, format_args!("\n{outcome}"))?;
    exit_on_problem(&outcome.report)?;
    outcome.void.map_or(Ok(()), |why| Err(Exit::Retryable(format!("the run is void: {why}")).into()))
}
