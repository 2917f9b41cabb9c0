//! `snapshot diff`.

use crate::{arguments::NodeUrls, output::Output};
use std::path::PathBuf;
use stepwise_admin::differences::diff;

#[derive(clap::Args)]
pub struct Diff {
    /// A node's home, or a snapshot. It is only read
    #[arg(long, visible_alias = "snapshot", value_name = "DIR")]
    home: PathBuf,
    #[command(flatten)]
    nodes: NodeUrls,
    /// The most keys to list
    #[arg(long, value_name = "N", default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
}

impl Diff {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let nodes = self.nodes.for_reading(None)?;
        let report = diff(&self.home, &nodes, self.nodes.sources(), self.limit as usize).await?;
        output.print(&report, &report)?;
        Ok(report.verdict()?)
    }
}
