//! Keeps the index of statements caught up with the node. No block waits for it, and its failure stops nothing else.

use crate::App;
use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use stepwise_node::{Cut, Node, Recovery, Unavailable};
use stepwise_statements::{Index, NodeChain};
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
    Ok(NodeChain { state: node.serving()?, history: node.history()?, cuts: cuts(&node.epochs()?.losses()) })
}

/// Grows the index in `dir`, if there is to be one, for ever.
pub async fn follow(app: &Arc<App>, dir: Option<PathBuf>) {
    let (Some(dir), mut heights) = (dir, app.node.heights()) else { return };
    loop {
        heights.mark_unchanged();
        let (shared, dir) = (app.clone(), dir.clone());
        let stepped =
            tokio::task::spawn_blocking(move || step(&shared, &dir).map_err(|error| error.to_string())).await;
        match stepped.unwrap_or_else(|panic| Err(panic.to_string())) {
            Ok(true) => {}
            Ok(false) => _ = heights.changed().await,
            Err(error) => {
                tracing::error!("statements are not being indexed: {error}");
                // After a failed write the store takes no other until it is opened again.
                _ = app.indexing.0.send_replace(Err(Problem::new(Cause::Syncing, error)));
                tokio::time::sleep(REST_AFTER_FAILURE).await;
            }
        }
    }
}

fn step(App { node, indexing, .. }: &App, dir: &Path) -> stepwise_statements::Result<bool> {
    let index = indexing.index().or_else(|_| Index::open(dir, &node.chain_id()))?;
    _ = indexing.0.send_replace(Ok(index.clone()));
    chain(node).map_or(Ok(false), |chain| index.grow(&chain))
}
