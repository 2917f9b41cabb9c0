//! The `stepwise` command.

mod allocator;
mod client;
mod devnet;
mod node;
mod node_urls;
mod offline;
mod output;
mod runtime;
mod snapshot;

use clap::{CommandFactory, Parser};
use output::Output;
use std::{
    io::{self, Write},
    process::ExitCode,
};

const EXIT_CODES: &str = "Exit codes: 0 done, 1 refused or failed, 2 bad usage, 3 a check did not hold, 4 try again, 5 the node has halted";

#[derive(Parser)]
#[command(version, about, after_help = EXIT_CODES)]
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
    /// Write, build and check the next version of the ledger's logic
    #[command(subcommand)]
    Runtime(runtime::Command),
    /// Print a script that completes commands in a shell
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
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
        Command::Runtime(command) => runtime::run(command, output),
        Command::Snapshot(command) => snapshot::run(command, output),
        Command::Completions { shell } => print_completions(shell),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => output.fail(&error),
    }
}

fn print_completions(shell: clap_complete::Shell) -> anyhow::Result<()> {
    // The generator panics on a closed pipe, so it writes to memory.
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Cli::command(), "stepwise", &mut script);
    Ok(io::stdout().write_all(&script)?)
}
