//! Commands that talk to a node as a member or an operator.

mod correction;
mod hold;
mod keys;
mod motion;
mod proof;
mod read;
mod recover;
mod roster;
mod transaction;
mod upgrade;

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make and inspect Ed25519 keys, and change which sign for a member
    #[command(subcommand)]
    Keys(keys::Command),
    /// Sign and send transactions, and ask what became of them
    #[command(subcommand)]
    Tx(transaction::Command),
    /// Read finalized state
    Query(read::Query),
    /// Read finalized state with a proof, trusting no node
    #[command(subcommand)]
    Proof(proof::Command),
    /// Print finalized calls and their outcomes, in order
    Feed(read::Feed),
    /// Show the chain, its migration and one node's condition
    Status(read::Status),
    /// Propose, approve, watch and brake upgrades
    #[command(subcommand)]
    Upgrade(upgrade::Command),
    /// Let a chain whose vote records are lost go on under its own id
    #[command(subcommand)]
    Recover(recover::Command),
    /// Correct the records that an enacted conversion got wrong
    #[command(subcommand)]
    Correction(correction::Command),
}

pub async fn run(command: Command, output: Output) -> anyhow::Result<()> {
    match command {
        Command::Keys(command) => keys::run(command, output).await,
        Command::Tx(command) => transaction::run(command, output).await,
        Command::Query(query) => query.run(output).await,
        Command::Proof(command) => proof::run(command, output).await,
        Command::Feed(feed) => feed.run(output).await,
        Command::Status(status) => status.run(output).await,
        Command::Correction(command) => correction::run(command, output).await,
        Command::Recover(command) => recover::run(command, output).await,
        Command::Upgrade(command) => upgrade::run(command, output).await,
    }
}
