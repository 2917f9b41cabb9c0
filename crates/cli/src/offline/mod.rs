//! Commands that work on folders of state.

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {}

pub fn run(command: Command, _output: Output) -> anyhow::Result<()> {
    match command {}
}
