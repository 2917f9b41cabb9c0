//! Brings a node level with its peers.

use super::backlog::Replay;
use crate::{Node, condition::stale_after};
use futures::{StreamExt, future::join};
use parking_lot::Mutex;
use std::{convert::Infallible, time::Duration};
use stepwise_chain::{Data, Error, Peers, Result, Transfer};
use stepwise_types::{Header, Height};

/// The pause before peers are asked again. All may be asking all, so it grows with their number.
const RETRY_PAUSE: Duration = Duration::from_millis(200);
const RETRY_PAUSE_PER_VALIDATOR: Duration = Duration::from_millis(2);

/// The least time between two lines about a state sync's progress.
const LOG_PAUSE: Duration = Duration::from_secs(5);

/// Why no more blocks were applied.
enum Stop {
    /// The peers have no more, or this node cannot take them.
    AtEnd,
    NewTerm,
    /// Taking the state at about this height is faster.
    ForState(Height),
}

impl Node {
    pub(super) fn retry_pause(&self) -> Duration {
        RETRY_PAUSE.max(RETRY_PAUSE_PER_VALIDATOR * self.validators() as u32)
    }

    /// Applies the peers' blocks until they have no more, or takes their state if that is the only way, or the faster.
    /// It returns with a state, however long that takes.
    pub(super) async fn fetch(&self, data: &Data, peers: &Peers) -> Result<()> {
        let before = self.condition.lock().height();
        loop {
            let header = self.condition.lock().state.as_ref().map(|state| state.header().clone());
            if let Some(header) = header {
                peers.note_final(self.condition.lock().network_height);
                match self.apply_blocks(header, data, peers).await {
                    Ok(Stop::AtEnd) => break,
                    Ok(Stop::ForState(tip)) if self.give_up_state_below(tip).await => {}
                    Err(Error::Pruned(height)) if self.give_up_state_below(height).await => {
                        tracing::warn!(height, "peers have pruned the next block");
                    }
                    Ok(Stop::NewTerm | Stop::ForState(_)) | Err(Error::Pruned(_)) => continue,
                    Err(Error::Retry(reason)) => {
                        tracing::debug!(reason, "could not fetch blocks");
                        break;
                    }
                    Err(error) => return Err(error),
                }
            }
            self.sync(data, peers).await?;
        }
        let mut condition = self.condition.lock();
        condition.has_fetched |= condition.height() > before;
        Ok(())
    }

    async fn apply_blocks(&self, after: Header, data: &Data, peers: &Peers) -> Result<Stop> {
        let (term, mut replay) = (data.epochs().term(), Replay::default());
        // Seals that were checked before a handover was known may be those of a former set.
        let is_same_term = || data.epochs().term() == term;
        let mut blocks = peers.blocks(after);
        let mut next = blocks.next().await;
        while let Some((block, seal)) = next.transpose()?
            && is_same_term()
        {
            let header = block.header.clone();
            self.hear(header.height);
            // The stream fetches and checks later blocks only while it is polled.
            let is_held;
            (is_held, next) = join(self.replay(block, seal), blocks.next()).await;
            if !is_held {
                break;
            }
            if next.is_some()
                && let Some(tip) = self.tip_to_skip_to(&mut replay, &header, data, peers).await?
            {
                return Ok(Stop::ForState(tip));
            }
        }
        Ok(if is_same_term() { Stop::AtEnd } else { Stop::NewTerm })
    }

    /// Gives up the state, unless consensus has brought the block at `height` meanwhile. A sync would
    /// then wait for a later state, on a chain that may be waiting for this validator.
    async fn give_up_state_below(&self, height: Height) -> bool {
        let forget = move |node: &Self| {
            if !node.forget_state_below(height) {
                return false;
            }
            node.head.send_replace(None);
            let mut condition = node.condition.lock();
            (condition.state, condition.caught_up) = (None, None);
            true
        };
        let is_forgotten = self.blocking(forget).await;
        if is_forgotten {
            // Whatever holds a state keeps its files on the disk, which may have no room for a second.
            self.pool.ask(|owner, _| owner.let_go()).await;
        }
        is_forgotten
    }

    async fn sync(&self, data: &Data, peers: &Peers) -> Result<()> {
        tracing::info!("fetching the state from peers");
        let logged = Mutex::new(self.host.elapsed());
        let progress = |Transfer { done_bytes, total_bytes, height }| {
            let mut logged = logged.lock();
            if self.host.elapsed() > *logged + LOG_PAUSE {
                *logged = self.host.elapsed();
                tracing::info!(height, done_mib = done_bytes >> 20, total_mib = total_bytes >> 20, "syncing");
            }
        };
        let state = loop {
            match peers.sync(data, &progress).await {
                Err(error @ (Error::Retry(_) | Error::Pruned(_))) => {
                    if self.host.elapsed() > *logged.lock() + LOG_PAUSE {
                        *logged.lock() = self.host.elapsed();
                        tracing::warn!("waiting for a state to fetch: {error}");
                    }
                }
                result => break result?,
            }
            self.host.sleep(self.retry_pause()).await;
        };
        tracing::info!(height = state.height(), "fetched the state");
        let data = data.clone();
        self.blocking(move |node| node.install(&data, state)).await
    }

    /// Catches up to a fresh tip, and then lets clients in. It does the same whenever the node falls
    /// far behind, and fetches blocks whenever none has come for `patience`.
    pub(super) async fn keep_up(&self, data: &Data, peers: &Peers, patience: Duration) -> Result<Infallible> {
        peers.attach(data);
        tokio::select! {
            biased;
            result = self.stay_level(data, peers, patience) => result,
            result = self.watch_terms(data, peers) => result,
        }
    }

    /// Asks for new terms while no block comes. A recovery is applied on one node, and spreads this way.
    async fn watch_terms(&self, data: &Data, peers: &Peers) -> Result<Infallible> {
        loop {
            let before = self.condition.lock().height();
            self.host.sleep(2 * self.block_time()).await;
            if self.condition.lock().height() == before {
                self.hear_of_terms(peers).await?;
                self.check_not_stranded(peers).await?;
                peers.check_branch(data.sealed()).await?;
            }
        }
    }

    async fn stay_level(&self, data: &Data, peers: &Peers, patience: Duration) -> Result<Infallible> {
        'asking: loop {
            // Fetching may take long, so the tip that counts is one asked for after it.
            self.fetch(data, peers).await?;
            let Some((tip, asked)) = self.fresh_tip(peers, patience).await else { continue };
            let fetched = self.condition.lock().height();
            let is_behind = || {
                let condition = self.condition.lock();
                condition.height() < tip || condition.is_far_behind(self.block_time())
            };
            while is_behind() {
                self.fetch(data, peers).await?;
                self.host.sleep(self.tick()).await;
                if self.host.elapsed() - asked > stale_after(self.block_time()) {
                    if self.condition.lock().height() == fetched {
                        tracing::warn!(
                            "waiting: blocks {} to {tip} are final, but no peer in reach has them. Start a \
                             node that does; if none is left, see docs/disaster-recovery.md",
                            fetched + 1
                        );
                    }
                    continue 'asking;
                }
            }
            // The chain may have moved on since, so the answers age from the question.
            self.condition.lock().catch_up(asked);
            self.heights.send_modify(|_| ());
            tracing::info!(height = *self.heights.borrow(), "caught up");

            let mut heights = self.heights();
            while self.condition.lock().caught_up.is_some() {
                tokio::select! {
                    biased;
                    _ = heights.changed() => {}
                    () = self.host.sleep(patience) => self.fetch(data, peers).await?,
                }
            }
        }
    }
}
