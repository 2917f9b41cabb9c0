//! Commands that work on folders of state.

mod audit;
mod data;
mod successor;

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make the first state of a chain
    #[command(subcommand)]
    Genesis(data::Genesis),
    /// Print a snapshot's accounts and holds as rows
    Export(data::Export),
    /// Convert a snapshot to a new layout in one pass, with no network
    Migrate(audit::Migrate),
    /// Run an upgrade on a copy of a snapshot, under traffic, and report what it would do
    Rehearse(audit::Rehearse),
    /// Time this machine on full blocks, and say what capacity it carries
    Calibrate(stepwise_offline::machine::CalibrateOptions),
    /// Check a chain's upgrades against the offline migration of a snapshot from before them
    Verify(audit::Verify),
}

pub fn run(command: Command, output: Output) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let _entered = runtime.enter();
    stepwise_offline::discard_on_signals()?;
    match command {
        Command::Genesis(command) => data::genesis(command, output),
        Command::Export(command) => data::export(command, output),
        Command::Migrate(command) => audit::migrate(command, output),
        Command::Rehearse(command) => audit::rehearse(command, output),
        Command::Calibrate(options) => audit::calibrate(&options, output),
        Command::Verify(command) => runtime.block_on(audit::verify(command, output)),
    }
}
