//! Commands that copy and compare finalized state.

mod diff;
pub mod remote;
mod restore;
mod save;
mod status;

use crate::output::{Exit, Output};
use stepwise_chain::Error;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Save, check, restore and compare copies of finalized state
    #[command(subcommand)]
    Snapshot(Verb),
}

#[derive(clap::Subcommand)]
pub enum Verb {
    /// Download the latest finalized state, checking all of it against the validators' seal
    Save(save::Save),
    /// Check every page of a snapshot or genesis folder, and describe it
    Status(status::Status),
    /// Put a snapshot into a stopped node's home
    Restore(restore::Restore),
    /// List the accounts that differ between a stopped node or a snapshot, and a running node
    Diff(diff::Diff),
}

pub fn run(Command::Snapshot(verb): Command, output: Output) -> anyhow::Result<()> {
    let result = match verb {
        Verb::Save(save) => save.run(output),
        Verb::Status(status) => status.run(output),
        Verb::Restore(restore) => restore.run(output),
        Verb::Diff(diff) => diff.run(output),
    };
    result.map_err(|error| match error.downcast_ref() {
        Some(Error::Damaged(_)) => Exit::CheckFailed(format!("{error:#}")).into(),
        Some(Error::Retry(_) | Error::Pruned(_)) => Exit::Retryable(format!("{error:#}")).into(),
        _ => error,
    })
}
