//! Commands that run and load a local network.

mod demo;
mod digest;
mod load;
mod network;

use crate::output::{Exit, Output};
use anyhow::Result;
use stepwise_lab::report::Report;
use tokio::signal::unix::{Signal, SignalKind, signal};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Carry a local network through an upgrade under load, and prove the result
    #[command(
        after_help = "Without --accounts or --genesis, the demo is a tour for a small machine: 100,000 accounts, \
    500 transfers a second, 3s blocks, and a migration slowed to about 36 blocks."
    )]
    Demo(stepwise_lab::demo::Options),
    /// Run the demo while nodes are killed, paused, cut off and robbed of their disks
    Chaos(stepwise_lab::chaos::Options),
    /// Run a local network
    #[command(subcommand)]
    Devnet(network::Command),
    /// Send signed traffic to running nodes, and check every answer
    Load(load::Arguments),
    /// Print each node's roots and block times in one line, or compare such lines
    Digest(digest::Arguments),
}

pub async fn run(command: Command, output: Output) -> Result<()> {
    match command {
        Command::Demo(arguments) => demo::demo(arguments, output).await,
        Command::Chaos(arguments) => demo::chaos(arguments, output).await,
        Command::Devnet(command) => network::run(command, output).await,
        Command::Digest(arguments) => digest::run(arguments, output).await,
        Command::Load(arguments) => load::run(arguments, output).await,
    }
}

/// Requests to end the command, from a terminal or another program.
struct Interruptions([Signal; 3]);

impl Interruptions {
    fn listen() -> Result<Self> {
        Ok(Self([
            signal(SignalKind::interrupt())?,
            signal(SignalKind::terminate())?,
            signal(SignalKind::hangup())?,
        ]))
    }

    async fn next(&mut self) {
        futures::future::select_all(self.0.iter_mut().map(|signal| Box::pin(signal.recv()))).await;
    }
}

fn print_report(report: &Report, output: Output) -> Result<()> {
    output.print(report, format_args!("\n{report}"))?;
    exit_on_problem(report)
}

fn exit_on_problem(report: &Report) -> Result<()> {
    match report.problems.first() {
        None => Ok(()),
        Some(problem) => Err(Exit::CheckFailed(format!(
            "a check failed: {}",
            problem.detail.replace(char::is_control, " ")
        ))
        .into()),
    }
}
