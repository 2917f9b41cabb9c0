//! `stepwise node`: runs a validator or a follower, or looks after one.

mod clock;
mod may_stop;
mod ready;
pub mod settings;

use crate::{block_on, founding::homes, output::Output};
use anyhow::Context;
use serde_json::json;
use std::path::PathBuf;
use stepwise_home::WitnessHome;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Node {
    /// The node's folder
    #[arg(long, env = "STEPWISE_HOME", required = true, value_name = "DIR")]
    home: Option<PathBuf>,
    /// Stop when standard input is closed
    #[arg(long, hide = true)]
    stop_with_stdin: bool,
    #[command(subcommand)]
    task: Option<Task>,
    #[command(flatten)]
    settings: settings::Settings,
}

#[derive(clap::Subcommand)]
enum Task {
    /// Say whether this machine's node is ready, for a pending upgrade too, and why not
    Ready(ready::Ready),
    /// Say whether the chain would go on without this machine's node. Exits 0 only if so, and then reserves the stop
    MayStop(may_stop::MayStop),
    /// Have this machine's validator take its wall clock, after you have corrected that by more than a few seconds
    AcceptClock(clock::AcceptClock),
    #[command(flatten)]
    Setup(homes::Command),
}

pub fn run(node: Node, output: Output) -> anyhow::Result<()> {
    match node.task {
        Some(Task::Ready(ready)) => block_on(ready.run(output)),
        Some(Task::MayStop(question)) => block_on(question.run(output)),
        Some(Task::AcceptClock(command)) => command.run(output),
        Some(Task::Setup(command)) => block_on(homes::run(command, output)),
        None => {
            let dir = node.home.context("--home is required")?;
            if let Some(home) = WitnessHome::open(&dir)? {
                let home = WitnessHome { config: node.settings.apply(home.config), dir };
                stepwise_daemon::run_witness(&home, node.stop_with_stdin)?;
                return output.print(&json!({}), "stopped");
            }
            crate::memory::return_when_short()?;
            stepwise_daemon::run(node.settings.open(&dir)?, node.stop_with_stdin, &|height| {
                output.print(&json!({ "height": height }), format_args!("stopped at height {height}"))
            })
        }
    }
}
