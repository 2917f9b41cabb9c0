//! The command that runs a node.

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {}

pub fn run(command: Command, _output: Output) -> anyhow::Result<()> {
    match command {}
}
