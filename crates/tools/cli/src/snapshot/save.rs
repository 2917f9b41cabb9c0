//! `snapshot save`.

use super::status::Summary;
use crate::{
    arguments::{Checkpoint, NodeUrls, Trust, Trusted, served_genesis},
    output::Output,
};
use anyhow::Context;
use serde::Serialize;
use std::path::PathBuf;
use stepwise_admin::snapshot::{agreeing_peers, persevere};
use stepwise_engine::Runtimes;
use stepwise_offline::Meter;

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
        let genesis = served_genesis(&self.nodes.for_reading(None)?, chain_id).await?;
        let peers = agreeing_peers(&genesis, self.known.checkpoint, &self.nodes.clients).await?;
        if chain_id.is_none() {
            peers.agree_on_chain().await.context("give --chain-id from your own records")?;
        }
        if let Some(base) = &self.base {
            let base = stepwise_chain::Snapshot::open(base, Runtimes::default())?;
            base.check_restores(&genesis)?;
            let _meter = Meter::copying(base.store().disk_bytes(), vec![self.out.clone()]);
            base.lend_to(&self.out)?;
        }
        let meter = Meter::of_bytes("downloading", 0);
        let progress = |transfer| meter.follow(transfer);
        let attempt = async || peers.save(&self.out, Runtimes::default(), &progress).await;
        let saved = Saved { summary: Summary::of(&persevere(attempt).await?), trusted };
        drop(meter);
        output.print(&saved, format_args!("{}\ntrusted      {}", saved.summary, trusted.describe()))
    }
}
