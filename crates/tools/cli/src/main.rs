//! The `stepwise` command.
//!
//! [`arguments`], [`files`] and [`output`] are shared. Each other folder is a family of commands,
//! and those do not use each other, except that `node` lists the subcommands that write a home.

mod archive;
mod arguments;
mod client;
mod devnet;
mod founding;
mod help;
mod memory;
mod node;
mod offline;
mod output;
mod paths;
mod runtime;
mod snapshot;

use clap::{
    CommandFactory, FromArgMatches, Parser,
    error::{ContextKind, ContextValue},
};
use output::Output;
use rustix::fs::Mode;
use std::{
    io::{self, Write},
    panic,
    process::ExitCode,
    thread,
};
use stepwise_admin::files;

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
    /// Run a validator or a follower, or set one up or check it
    Node(Box<node::Node>),
    #[command(flatten)]
    Founding(founding::Command),
    #[command(flatten)]
    Client(Box<client::Command>),
    #[command(flatten)]
    Offline(offline::Command),
    /// Save, check, restore and compare copies of finalized state
    #[command(subcommand)]
    Snapshot(snapshot::Command),
    /// Check the blocks that followers have copied to a folder or a bucket
    #[command(subcommand)]
    Archive(archive::Command),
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
    // Nearly every file that a command writes holds balances or keys, so none is open to other users.
    rustix::process::umask(Mode::RWXG | Mode::RWXO);
    memory::keep_freed_memory();
    memory::widen_thread_stacks();
    // The main thread's stack is the shell's choice, and may be too small to call a module.
    let command = thread::Builder::new().name("command".into()).spawn(run).expect("a thread can be started");
    command.join().unwrap_or_else(|panic| panic::resume_unwind(panic))
}

fn run() -> ExitCode {
    let matches = help::arrange(paths::refuse_urls(Cli::command())).try_get_matches();
    let cli =
        matches.and_then(|it| Cli::from_arg_matches(&it)).unwrap_or_else(|error| hide_login(error).exit());
    // A store keeps its segments open, and a validator has a socket for each peer. If the limit
    // cannot be raised, running out of files is reported where it happens.
    let _ = rlimit::increase_nofile_limit(u64::MAX);
    let output = Output::new(cli.json);
    let result = match cli.command {
        Command::Devnet(command) => block_on(devnet::run(command, output)),
        Command::Node(command) => node::run(*command, output),
        Command::Founding(command) => block_on(founding::run(command, output)),
        Command::Client(command) => block_on(client::run(*command, output)),
        Command::Offline(command) => offline::run(command, output),
        Command::Runtime(command) => block_on(runtime::run(command, output)),
        Command::Snapshot(command) => block_on(snapshot::run(command, output)),
        Command::Archive(command) => archive::run(command, output),
        Command::Completions { shell } => print_completions(shell),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => output.fail(&error),
    }
}

/// A usage error quotes what was typed.
fn hide_login(mut error: clap::Error) -> clap::Error {
    for kind in [ContextKind::InvalidValue, ContextKind::InvalidArg] {
        if let Some(ContextValue::String(typed)) = error.get(kind) {
            error.insert(kind, ContextValue::String(stepwise_client::without_login(typed)));
        }
    }
    error
}

fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(command);
    // After an interruption, a blocking step may still be under way.
    runtime.shutdown_background();
    result
}

fn print_completions(shell: clap_complete::Shell) -> anyhow::Result<()> {
    // The generator panics on a closed pipe, so it writes to memory.
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Cli::command(), "stepwise", &mut script);
    Ok(io::stdout().write_all(&script)?)
}
