//! Where the sweep is, and the operators' hand on its pace.

use super::cluster::Cluster;
use anyhow::{Context, Result};
use stepwise_client::Nodes;
use stepwise_engine::item::account_key;
use stepwise_state::{Range, Tree};
use stepwise_types::{
    Height, Phase,
    api::Status,
    governance::{Action, Ceiling},
};

/// The sweep's way through the items that the ledger had at genesis: the headers, then the entries.
pub struct Map {
    tree: Tree,
    /// All of them.
    pub items: u64,
    /// The giant account's entries.
    pub giant: std::ops::Range<u64>,
    giant_cursor: String,
}

impl Map {
    pub fn new(tree: Tree, giant: &str) -> Result<Self> {
        let key = account_key(giant);
        let [headers, entries] = [Range::Headers, Range::Entries].map(|range| tree.totals(range).items);
        let first = headers + rank(&tree, Range::Entries, &key.0)?;
        let giant = first..first + tree.totals_under(Range::Entries, &key.0)?.items;
        Ok(Self { tree, items: headers + entries, giant, giant_cursor: format!("entries/{key}") })
    }

    /// The items before the cursor.
    pub fn position(&self, status: &Status) -> Result<u64> {
        let Some(cursor) = &status.migration.cursor else { return Ok(self.items) };
        let (range, key) = cursor.split_once('/').context("the cursor names no range")?;
        match (range, hex::decode(key)?) {
            ("headers", key) => rank(&self.tree, Range::Headers, &key),
            (_, key) => Ok(self.tree.totals(Range::Headers).items + rank(&self.tree, Range::Entries, &key)?),
        }
    }

    /// The height of the status, if the cursor is inside the giant account.
    pub fn inside_giant(&self, status: &Status) -> Option<Height> {
        status.migration.cursor.as_ref()?.starts_with(&self.giant_cursor).then_some(status.height)
    }
}

/// The items of a range whose keys are below `key`.
fn rank(tree: &Tree, range: Range, key: &[u8]) -> Result<u64> {
    let (mut low, mut high) = (0, tree.totals(range).items);
    while low < high {
        let middle = low.midpoint(high);
        match tree.nth(range, middle)? {
            Some((found, _)) if found.as_slice() < key => low = middle + 1,
            _ => high = middle,
        }
    }
    Ok(low)
}

impl Cluster<'_> {
    pub fn nodes(&self) -> Result<Nodes> {
        self.scene.devnet.connect()
    }

    /// The status after the tip, or a later one.
    pub async fn status(&self) -> Result<Status> {
        let (height, nodes) = (self.tip().height, self.nodes()?);
        nodes.reach(height).await?;
        Ok(nodes.retry(|client| async move { client.status().await }).await?)
    }

    /// The status after a block that is not final yet.
    pub async fn next_status(&self) -> Result<Status> {
        let last = self.tip().height;
        self.expect("a block", self.reach(|tip| tip.height > last)).await?;
        self.status().await
    }

    /// Has the operators set the items that a block may sweep, unless the migration is over.
    pub async fn set_pace(&self, items: u64) -> Result<()> {
        let ceiling = Ceiling { items: Some(items), steps: None };
        if self.status().await?.migration.ceiling.is_none_or(|current| current == ceiling) {
            return Ok(());
        }
        match self.scene.devnet.decide(Action::Pace(ceiling)).await {
            Err(_) if self.status().await?.migration.progress.phase == Phase::Finished => Ok(()),
            decided => decided.map(drop).context("cannot set the pace"),
        }
    }
}
