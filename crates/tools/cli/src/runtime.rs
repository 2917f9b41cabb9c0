//! `runtime`: an author's commands.

use crate::{arguments::NodeUrls, files::read_code, output::Output};
use serde_json::json;
use std::path::PathBuf;
use stepwise_author::{Build, Next, Project, Report, Running};
use stepwise_chain::Snapshot;
use stepwise_client::Client;
use stepwise_engine::Runtimes;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a project for a ledger of your own, or for the next version of a Marrow chain
    New(Project),
    /// Turn the project of an enacted upgrade into that of the following one
    Next(Next),
    /// Compile a project to a module, with the same hash on every machine
    Build(Build),
    /// Run a module's examples, show how it differs from the one before, or say why a chain would refuse it
    Check(Check),
}

#[derive(clap::Args)]
pub struct Check {
    /// The module
    #[arg(value_name = "FILE")]
    code: PathBuf,
    /// Compare it with this module, which it is to replace
    #[arg(long, value_name = "FILE", group = "old")]
    against: Option<PathBuf>,
    /// Compare it with the code of this snapshot or genesis folder, and try it on a sample of its records
    #[arg(long, value_name = "DIR", group = "old")]
    snapshot: Option<PathBuf>,
    /// Compare it with the code that this node runs. Name several to fail over
    #[arg(long, value_name = "URL", value_delimiter = ',', group = "old")]
    node: Vec<Client>,
    /// Pass in spite of this kind of problem. It may be repeated
    #[arg(long, value_name = "KIND")]
    accept: Vec<String>,
}

pub async fn run(command: Command, output: Output) -> anyhow::Result<()> {
    match command {
        Command::New(project) => {
            let (name, dir) = (project.create()?, project.dir.display());
            let guide = if matches!(project.from, Running::None) { "own-ledger.md" } else { "GUIDE.md" };
            let next = format!(
                "There, `cargo test` and `stepwise runtime build` work already. {guide} says what to change."
            );
            output.print(&json!({"name": name, "dir": project.dir}), format!("made {name} in {dir}\n{next}"))
        }
        Command::Next(next) => {
            let (name, kept) = next.start()?;
            let text = format!(
                "kept the enacted version in {kept}\nThe project is now {name}, which changes nothing yet."
            );
            output.print(&json!({"name": name, "dir": next.dir, "enacted": kept}), text)
        }
        Command::Build(build) => {
            let report = build.run()?;
            output.print(&report, &report)
        }
        Command::Check(check) => check.run(output).await,
    }
}

impl Check {
    async fn run(self, output: Output) -> anyhow::Result<()> {
        let mut report = Report::of(read_code(&self.code)?, &self.code)?;
        if let Some(old) = &self.against {
            report.follow_module(&read_code(old)?)?;
        } else if let Some(dir) = &self.snapshot {
            report.follow_state(Snapshot::open(dir, Runtimes::default())?.state())?;
        } else if !self.node.is_empty() {
            let nodes = NodeUrls { clients: self.node }.for_reading(None)?;
            let status = nodes.status().await?;
            let old = nodes.retry(async |node| node.code(status.code_hash).await).await?;
            report.follow_node(&status, &old)?;
        } else {
            report.review(None)?;
        }
        report.accepted = self.accept;
        output.print(&report, &report)?;
        Ok(report.verdict()?)
    }
}
