//! Commands that talk to a node as a member or an operator.

mod connection;
mod keys;
mod motion;
mod proof;
mod read;
pub mod text;
mod transaction;
mod upgrade;

pub use motion::check_follows;

use crate::output::{Exit, Output};
use anyhow::Context;
use serde::de::DeserializeOwned;
use std::{fs, path::Path};
use stepwise_client::files::{MAX_FILE_BYTES, read_text};
use stepwise_client::{Error, governance::Failure};
use stepwise_types::api::Cause;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make and inspect Ed25519 keys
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
}

pub fn run(command: Command, output: Output) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(async {
        match command {
            Command::Keys(command) => keys::run(command, output),
            Command::Tx(command) => transaction::run(command, output).await,
            Command::Query(query) => query.run(output).await,
            Command::Proof(command) => proof::run(command, output).await,
            Command::Feed(feed) => feed.run(output).await,
            Command::Status(status) => status.run(output).await,
            Command::Upgrade(command) => upgrade::run(command, output).await,
        }
    });
    result.map_err(|error| with_exit_code(error, output))
}

/// Picks the exit code for a failed request. With `--json`, a node's refusal is printed as it came.
fn with_exit_code(error: anyhow::Error, output: Output) -> anyhow::Error {
    let message = text::plain(&format!("{error:#}"));
    let request: &Error = match (error.downcast_ref(), error.downcast_ref()) {
        (Some(request), _) | (_, Some(Failure::Request(request))) => request,
        (_, Some(Failure::RuledOut(_))) => return Exit::CheckFailed(message).into(),
        (None, None) => return error,
    };
    if let Some(problem) = request.problem().filter(|_| output.json) {
        let _ = output.print(problem, "");
    }
    match request {
        Error::FalseProof { .. } => Exit::CheckFailed(message).into(),
        _ if request.is(Cause::Halted) => Exit::Halted(message).into(),
        _ if request.is_retryable() => Exit::Retryable(message).into(),
        _ => anyhow::Error::msg(message),
    }
}

fn read_file(path: &Path) -> anyhow::Result<Vec<u8>> {
    fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

pub fn read_json<T: DeserializeOwned>(path: &Path, what: &str) -> anyhow::Result<T> {
    serde_json::from_str(&read_text(path, MAX_FILE_BYTES)?)
        .with_context(|| format!("{} is not {what}", path.display()))
}

/// Writes a file for others to check or submit. A slip of the path must not destroy a key or a proposal.
pub fn write_json(path: &Path, value: &impl serde::Serialize) -> anyhow::Result<()> {
    let text = serde_json::to_string_pretty(value)? + "\n";
    fs::File::create_new(path)
        .and_then(|mut file| std::io::Write::write_all(&mut file, text.as_bytes()))
        .with_context(|| format!("cannot create {}", path.display()))
}
