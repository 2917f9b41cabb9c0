//! `snapshot save`.

use super::status::Summary;
use crate::{
    arguments::{Checkpoint, NodeUrls, Trust, Trusted},
    output::Output,
};
use serde::Serialize;
use std::path::PathBuf;
use stepwise_admin::snapshot::save;

#[derive(clap::Args)]
#[command(
    after_help = "Without --genesis or --chain-id, the nodes say which chain this is, and all that answer must agree."
)]
pub struct Save {
    #[command(flatten)]
    nodes: NodeUrls,
    /// The folder to write. If a save into it was interrupted, this one goes on from there
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// An earlier snapshot or the genesis folder. Only what has changed is fetched, and on one file system the rest takes no room
    #[arg(long, value_name = "DIR")]
    base: Option<PathBuf>,
    #[command(flatten)]
    trust: Trust,
    #[command(flatten)]
    known: Checkpoint,
}

#[derive(Serialize)]
struct Saved {
    #[serde(flatten)]
    summary: Summary,
    trusted: Trusted,
}

impl Save {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let (chain_id, trusted) = self.trust.expected()?;
        let nodes = self.nodes.for_reading(None)?;
        let trust = (chain_id, self.known.checkpoint);
        let snapshot = save((&nodes, &self.nodes.clients), trust, self.base.as_deref(), &self.out).await?;
        let saved = Saved { summary: Summary::of(&snapshot), trusted };
        output.print(&saved, format_args!("{}\ntrusted      {}", saved.summary, trusted.describe()))
    }
}
