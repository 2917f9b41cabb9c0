//! The commands that set up and run a node.

mod ceremony;
mod deploy;
mod founding;
mod process;
mod ready;
mod restart;
mod settings;
mod setup;
mod upstream;

use crate::output::Output;
use anyhow::Context;
use std::path::PathBuf;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a validator or a follower, or set one up or check it
    Node(Box<Node>),
    /// Found a network whose operators each keep their own keys
    #[command(subcommand)]
    Ceremony(ceremony::Command),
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
    task: Option<Task>,
    #[command(flatten)]
    settings: settings::Settings,
}

#[derive(clap::Subcommand)]
enum Task {
    /// Say whether this machine's node is ready, for a pending upgrade too, and why not
    Ready(ready::Ready),
    #[command(flatten)]
    Setup(setup::Command),
}

pub fn run(command: Command, output: Output) -> anyhow::Result<()> {
    let node = match command {
        Command::Node(node) => node,
        Command::Ceremony(command) => return ceremony::run(command, output),
        Command::Deploy(command) => return deploy::run(command, output),
    };
    match node.task {
        Some(Task::Ready(ready)) => ready.run(output),
        Some(Task::Setup(command)) => setup::run(command, output),
        None => {
            let home = node.settings.open(&node.home.context("--home is required")?)?;
            process::run(home, node.stop_with_stdin, output)
        }
    }
}
