//! Reads a node's recent blocks.

use anyhow::Result;
use std::time::Duration;
use stepwise_client::Client;
use stepwise_types::{
    Height,
    api::{BlockSummary, Cause},
};

/// The blocks at `heights`, which count down, until the first that the node has pruned.
pub async fn held_blocks(
    client: &Client,
    heights: impl Iterator<Item = Height>,
) -> Result<Vec<BlockSummary>> {
    let mut blocks = Vec::new();
    for height in heights {
        match client.block(height, Duration::ZERO).await {
            Err(error) if error.is(Cause::Pruned) => break,
            block => blocks.push(block?),
        }
    }
    Ok(blocks)
}

/// The block time that a home's node goes by, or the founding one if it does not say.
pub(crate) async fn block_time(home: &stepwise_home::Home, client: &Client) -> std::time::Duration {
    let said = client.node().await.ok().and_then(|node| node.block_time_ms);
    std::time::Duration::from_millis(said.unwrap_or(home.genesis().params.block_time_ms))
}
