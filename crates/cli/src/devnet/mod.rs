//! Commands that run and load a local network.

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {}

pub fn run(command: Command, _output: Output) -> anyhow::Result<()> {
    match command {}
}
