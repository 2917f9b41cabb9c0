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
