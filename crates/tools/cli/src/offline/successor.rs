//! `genesis from-snapshot`.

use crate::{
    arguments::Trust,
    files::{read_code, write_json},
    output::Output,
};
use anyhow::{Result, ensure};
use std::path::PathBuf;
use stepwise_admin::recovery::successor::{Completed, OldNodes};
use stepwise_chain::Snapshot;
use stepwise_client::Client;

/// The file in the new folder with the outcomes of the blocks that were run on the snapshot.
const KEPT_RESULTS: &str = "kept-results.json";
/// The folder beside it, with each member's part.
const MEMBERS_RESULTS: &str = "kept-results";

#[derive(clap::Args)]
#[command(
    after_help = "Name every old node that is left, with --node or --home. A later block on one of them \
                        holds final payments, and the snapshot is then refused."
)]
pub struct FromSnapshot {
    /// A snapshot of the old chain, from `snapshot save`
    snapshot: PathBuf,
    /// A new or empty folder
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// An old node that runs, in any condition
    #[arg(long = "node", value_name = "URL", value_delimiter = ',')]
    nodes: Vec<Client>,
    /// An old node's home. It is only read, and a validator's needs --accept-loss
    #[arg(long = "home", value_name = "DIR")]
    homes: Vec<PathBuf>,
    /// A repair for items that the open migration fails on. It becomes the new chain's code
    #[arg(long, value_name = "FILE")]
    code: Option<PathBuf>,
    /// Go on even if the old nodes cannot rule out a later final block. Its payments are then lost
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    options: stepwise_offline::SuccessorOptions,
    #[command(flatten)]
    trust: Trust,
}

impl FromSnapshot {
    pub fn run(self, output: Output) -> Result<()> {
        let mut snapshot = Snapshot::open(&self.snapshot, Default::default())?;
        let chain_id = *snapshot.state().chain_id();
        let expected = self.trust.expected()?.0.unwrap_or(chain_id);
        ensure!(expected == chain_id, "the snapshot is of chain {chain_id}, not {expected}");
        let repair = self.code.as_deref().map(read_code).transpose()?;

        let old = OldNodes { running: &self.nodes, homes: &self.homes };
        let complete =
            old.complete(&mut snapshot, (&self.snapshot, &self.out), &self.options, self.accept_loss);
        let Completed { kept, results, verdict, risk, staging: _staging } =
            tokio::runtime::Handle::current().block_on(complete)?;
        match risk {
            Some(risk) => eprintln!("Payments may be lost, since {risk}."),
            None => eprintln!("Payments: {verdict}."),
        }
        let successor =
            stepwise_offline::from_snapshot(&snapshot, repair.as_deref(), &self.options, &self.out)?;
        if kept > 0 {
            write_json(&self.out.join(KEPT_RESULTS), &results.all)?;
            let path = self.out.join(MEMBERS_RESULTS);
            std::fs::create_dir(&path)?;
            for (member, own) in &results.by_member {
                write_json(&path.join(format!("{member}.json")), own)?;
            }
            eprintln!(
                "{kept} later blocks may have been final, so they were run on the snapshot. No old node shows their \
                 outcomes: give each member its own file in {}.",
                path.display()
            );
        }
        output.print(&successor, &successor)
    }
}
