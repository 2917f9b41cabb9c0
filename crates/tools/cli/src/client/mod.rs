//! Commands that talk to a node as a member or an operator.

mod correction;
mod hold;
mod keys;
mod motion;
mod pay_run;
mod proof;
mod read;
mod recover;
mod roster;
mod runbook;
mod statement;
mod transaction;
mod upgrade;

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make keys and TLS certificates, and change which keys sign for a member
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
    /// Print finalized calls with their outcomes and postings, in order
    Feed(read::Feed),
    /// Print an account's postings in a period, with its opening and closing balances
    Statement(statement::Statement),
    /// Print an account's balances at a past height or time
    Balance(statement::Balance),
    /// Find final payments by their id or a reference
    Payment(statement::Payment),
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
        Command::Statement(statement) => statement.run(output).await,
        Command::Balance(balance) => balance.run(output).await,
        Command::Payment(payment) => payment.run(output).await,
        Command::Status(status) => status.run(output).await,
        Command::Correction(command) => correction::run(command, output).await,
        Command::Recover(command) => recover::run(command, output).await,
        Command::Upgrade(command) => upgrade::run(command, output).await,
    }
}
