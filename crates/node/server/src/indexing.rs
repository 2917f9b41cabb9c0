//! Keeps the index of statements caught up with the node. No block waits for it, and its failure stops nothing else.

use crate::App;
use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};
use stepwise_node::{Cut, Node, Recovery, Unavailable};
use stepwise_statements::{Error, Index, NodeChain};
use stepwise_types::api::{Cause, Problem};
use tokio::sync::watch;

const REST_AFTER_FAILURE: Duration = Duration::from_secs(10);

/// The index, or why the node has none now. It is sent again after each step.
pub struct Indexing(watch::Sender<Result<Index, Problem>>);

impl Indexing {
    pub fn new(is_wanted: bool) -> Self {
        Self(watch::Sender::new(Err(match is_wanted {
            true => Problem::new(Cause::Syncing, "it is opening its index of statements"),
            false => Problem::new(
                Cause::Pruned,
                "it keeps no index of statements; ask a follower that runs with --statements",
            ),
        })))
    }

    pub fn index(&self) -> Result<Index, Problem> {
        self.0.borrow().clone()
    }

    pub fn steps(&self) -> watch::Receiver<Result<Index, Problem>> {
        self.0.subscribe()
    }
}

/// A reader may have seen other final blocks in place of those that a loss keeps, so its branch begins before them.
pub fn cuts(losses: &[&Recovery]) -> Vec<Cut> {
    losses.iter().map(|loss| Cut { end: loss.last.height, recovery: loss.hash() }).collect()
}

/// The chain as a serving node has it now.
pub fn chain(node: &Node) -> Result<NodeChain, Unavailable> {
    let now_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    Ok(NodeChain {
        now_ms,
        state: node.serving()?,
        history: node.history()?,
        cuts: cuts(&node.epochs()?.losses()),
    })
}

/// Grows the index in `dir`, if there is to be one, for ever.
pub async fn follow(app: &Arc<App>, dir: Option<PathBuf>) {
    let (Some(dir), mut heights) = (dir, app.node.heights()) else { return };
    loop {
        heights.mark_unchanged();
        let (shared, dir) = (app.clone(), dir.clone());
        let (error, must_reopen) = match tokio::task::spawn_blocking(move || step(&shared, &dir)).await {
            Ok(Ok(true)) => continue,
            Ok(Ok(false)) => {
                _ = heights.changed().await;
                continue;
            }
            // After a failed write the store takes no other until it is opened again.
            Ok(Err(error)) => (error.to_string(), matches!(error, Error::Store(_))),
            Err(panic) => (panic.to_string(), true),
        };
        tracing::error!("statements are not being indexed: {error}");
        if must_reopen {
            _ = app.indexing.0.send_replace(Err(Problem::new(Cause::Syncing, error)));
        }
        tokio::time::sleep(REST_AFTER_FAILURE).await;
    }
}

fn step(App { node, indexing, .. }: &App, dir: &Path) -> stepwise_statements::Result<bool> {
    if let Ok(history) = node.history() {
        // A node that catches up prunes too, before the index can tell what it needs.
        history.keep_for_index(0);
    }
    let index = indexing.index().or_else(|_| Index::open(dir, &node.chain_id()))?;
    _ = indexing.0.send_replace(Ok(index.clone()));
    let Ok(chain) = chain(node) else { return Ok(false) };
    chain.history.keep_for_index(index.needs_from(&chain)?);
    index.grow(&chain)
}
