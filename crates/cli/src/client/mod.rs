//! Commands that talk to a node as a member or an operator.

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {}

pub fn run(command: Command, _output: Output) -> anyhow::Result<()> {
    match command {}
}
