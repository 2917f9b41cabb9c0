//! Keeps the index of statements caught up with the node. No block waits for it, and its failure stops nothing else.

use crate::App;
use std::{
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, UNIX_EPOCH},
};
use stepwise_node::{Cut, Node, Recovery, Unavailable};
use stepwise_statements::{Error, Index, NodeChain};
use stepwise_types::api::{Cause, Problem};
use tokio::sync::watch;

const REST_AFTER_FAILURE: Duration = Duration::from_secs(10);

pub struct Indexing {
    /// The index, or why the node has none now. It is sent again after each step.
    index: watch::Sender<Result<Index, Problem>>,
    has_failed: AtomicBool,
}

impl Indexing {
    pub fn new(is_wanted: bool) -> Self {
        let index = watch::Sender::new(Err(match is_wanted {
            true => Problem::new(Cause::Syncing, "it is opening its index of statements"),
            false => Problem::new(
                Cause::Pruned,
                "it keeps no index of statements; ask a follower that runs with --statements",
            ),
        }));
        Self { index, has_failed: AtomicBool::new(false) }
    }

    pub fn index(&self) -> Result<Index, Problem> {
        self.index.borrow().clone()
    }

    pub fn steps(&self) -> watch::Receiver<Result<Index, Problem>> {
        self.index.subscribe()
    }

    /// Closes the index after its files have failed, so that the next step checks them. Gives what clients hear meanwhile.
    pub fn fail(&self, error: String) -> Problem {
        let problem = Problem::new(Cause::Syncing, error);
        self.has_failed.store(true, Ordering::SeqCst);
        _ = self.index.send_replace(Err(problem.clone()));
        problem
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
            app.indexing.fail(error);
        }
        tokio::time::sleep(REST_AFTER_FAILURE).await;
    }
}

fn step(App { node, indexing, .. }: &App, dir: &Path) -> stepwise_statements::Result<bool> {
    if let Ok(history) = node.history() {
        // A node that catches up prunes too, before the index can tell what it needs.
        history.keep_for_index(0);
    }
    if indexing.index().is_err() {
        let open = if indexing.has_failed.load(Ordering::SeqCst) { Index::reopen } else { Index::open };
        _ = indexing.index.send_replace(Ok(open(dir, &node.chain_id())?));
    }
    indexing.index.send_modify(|_| ());
    let index = indexing.index()?;
    let Ok(chain) = chain(node) else { return Ok(false) };
    chain.history.keep_for_index(index.needs_from(&chain)?);
    index.grow(&chain)
}
