//! Commands that write the homes of a network's nodes.

mod ceremony;
mod deploy;
pub mod homes;

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Found a network whose operators each keep their own keys
    #[command(subcommand)]
    Ceremony(ceremony::Command),
    /// Run a network on many machines
    #[command(subcommand)]
    Deploy(deploy::Command),
}

pub async fn run(command: Command, output: Output) -> anyhow::Result<()> {
    match command {
        Command::Ceremony(command) => ceremony::run(command, output),
        Command::Deploy(command) => deploy::run(command, output).await,
    }
}
