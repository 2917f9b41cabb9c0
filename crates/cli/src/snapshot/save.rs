//! `snapshot save`.

use super::{
    remote::{Anchor, Trusted, persevere},
    status::Summary,
};
use crate::node_urls::NodeUrls;
use crate::output::Output;
use serde::Serialize;
use std::path::PathBuf;
use stepwise_chain::Peers;
use stepwise_consensus::Host;
use stepwise_engine::Runtimes;
use stepwise_offline::Meter;
use tokio::runtime::Runtime;

#[derive(clap::Args)]
pub struct Save {
    #[command(flatten)]
    nodes: NodeUrls,
    /// The folder to write. If a save into it was interrupted, this one goes on from there
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    #[command(flatten)]
    anchor: Anchor,
}

#[derive(Serialize)]
struct Saved {
    #[serde(flatten)]
    summary: Summary,
    trusted: Trusted,
}

impl Save {
    pub fn run(self, output: Output) -> anyhow::Result<()> {
        let saved = Runtime::new()?.block_on(self.download())?;
        output.print(&saved, format_args!("{}\ntrusted      {}", saved.summary, saved.trusted.describe()))
    }

    async fn download(self) -> anyhow::Result<Saved> {
        let sources = self.nodes.sources();
        let (genesis, trusted) = self.anchor.genesis(&sources).await?;
        let peers = Peers::new(Host::current(), &genesis, sources)?;
        let meter = Meter::of_bytes("downloading", 0);
        let progress = |transfer| meter.follow(transfer);
        let attempt = async || peers.save(&self.out, Runtimes::default(), &progress).await;
        let snapshot = persevere(attempt).await?;
        Ok(Saved { summary: Summary::of(&snapshot), trusted })
    }
}
