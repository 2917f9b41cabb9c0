//! The `stepwise` command.

mod allocator;
mod client;
mod devnet;
mod node;
mod node_urls;
mod offline;
mod output;
mod snapshot;

use clap::Parser;
use output::Output;
use std::process::ExitCode;

#[derive(Parser)]
#[command(version, about)]
struct Cli {
    /// Print one JSON document on stdout
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    #[command(flatten)]
    Devnet(devnet::Command),
    #[command(flatten)]
    Node(node::Command),
    #[command(flatten)]
    Client(client::Command),
    #[command(flatten)]
    Offline(offline::Command),
    #[command(flatten)]
    Snapshot(snapshot::Command),
}

fn main() -> ExitCode {
    allocator::keep_freed_memory();
    let cli = Cli::parse();
    // A store keeps its segments open, and a validator has a socket for each peer. If the limit
    // cannot be raised, running out of files is reported where it happens.
    let _ = rlimit::increase_nofile_limit(u64::MAX);
    let output = Output { json: cli.json };
    let result = match cli.command {
        Command::Devnet(command) => devnet::run(command, output),
        Command::Node(command) => node::run(command, output),
        Command::Client(command) => client::run(command, output),
        Command::Offline(command) => offline::run(command, output),
        Command::Snapshot(command) => snapshot::run(command, output),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => output.fail(&error),
    }
}
