//! The commands that set up and run a node.

mod deploy;
mod founding;
mod process;
mod restart;
mod setup;
mod upstream;

use crate::output::Output;
use anyhow::Context;
use std::path::PathBuf;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a validator or a follower, or set one up
    Node(Node),
    /// Run a network on many machines
    #[command(subcommand)]
    Deploy(deploy::Command),
}

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Node {
    /// The node's folder
    #[arg(long, env = "STEPWISE_HOME", required = true, value_name = "DIR")]
    home: Option<PathBuf>,
    /// Stop when standard input is closed
    #[arg(long, hide = true)]
    stop_with_stdin: bool,
    #[command(subcommand)]
    setup: Option<setup::Command>,
}

pub fn run(command: Command, output: Output) -> anyhow::Result<()> {
    let node = match command {
        Command::Node(node) => node,
        Command::Deploy(command) => return deploy::run(command, output),
    };
    match node.setup {
        Some(command) => setup::run(command, output),
        None => process::run(&node.home.context("--home is required")?, node.stop_with_stdin, output),
    }
}
