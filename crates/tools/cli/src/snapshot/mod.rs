//! Commands that copy and compare finalized state.

mod balances;
mod diff;
mod restore;
mod save;
mod status;

use crate::output::{Exit, Output};
use stepwise_chain::Error;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Download the latest finalized state, checking all of it against the validators' seal
    Save(save::Save),
    /// Check every page of a snapshot or genesis folder, and describe it
    Status(status::Status),
    /// Put a snapshot into a stopped node's home
    Restore(restore::Restore),
    /// List the accounts that differ between a stopped node or a snapshot, and a running node
    Diff(diff::Diff),
    /// Print every account's balances as JSON Lines, for a copy that then follows the feed's postings
    Balances(balances::AllBalances),
}

pub async fn run(command: Command, output: Output) -> anyhow::Result<()> {
    let result = match command {
        Command::Save(save) => save.run(output).await,
        Command::Status(status) => status.run(output),
        Command::Restore(restore) => restore.run(output).await,
        Command::Balances(balances) => balances.run(output),
        Command::Diff(diff) => diff.run(output).await,
    };
    // Finding damage is what these commands check for.
    result.map_err(|error| match error.downcast_ref() {
        Some(Error::Damaged(_)) => Exit::CheckFailed(format!("{error:#}")).into(),
        _ => error,
    })
}
