//! Fetching the blocks between a node's history and the state that it downloads, without running them.

use super::{Peers, Sealed, recall::Recalled};
use crate::{Data, Error, History, Result};
use futures::{StreamExt, TryStreamExt};
use std::time::Duration;
use stepwise_types::Header;

/// The blocks that are on their way at once. They share the link with the state's chunks.
const PARALLEL_BLOCKS: usize = 6;

/// The blocks are synced, and old ones pruned, whenever this much has been added.
const SYNCED_BYTES: u64 = 32 << 20;

/// How often old blocks are pruned after that, while the state is still coming.
const PRUNING_PAUSE: Duration = Duration::from_secs(1);

impl Peers {
    /// Appends every block up to `target` to `history`, and says whether that then supports the state there.
    /// It does not if it is empty, or if peers have pruned a block or keep failing to give it. After [`Error::Retry`] it can go on.
    pub(super) async fn fill_gap(&self, target: &Sealed, history: &History) -> Result<bool> {
        let (height, held) = (target.header.height, history.clone());
        let Some(last) = self.blocking(move |_| held.resumption()).await? else { return Ok(false) };
        self.note_final(height);
        let appended = self.append_after(last, target, history).await;
        if let Err(Error::Fault(_)) = appended {
            return appended.map(|()| false);
        }
        let held = history.clone();
        let ours = self.blocking(move |peers| peers.prune(&held).and_then(|()| held.header(height))).await;
        let appended = appended.and_then(|()| match (1..=height).contains(&history.heights().end) {
            true => Err(Error::Retry("the peers' blocks do not lead to that state".into())),
            false => Ok(()),
        });
        match (appended, ours?) {
            (Err(retry @ Error::Retry(_)), _) if !self.note_stuck(history.heights().end) => Err(retry),
            (Err(error @ (Error::Pruned(_) | Error::Retry(_))), _) => {
                tracing::warn!(%error, "the history will lack some blocks before the new state");
                Ok(false)
            }
            (Err(error), _) => Err(error),
            (_, Some(ours)) if ours != target.header => {
                let (theirs, evidence) = (Some(target.header.hash()), target.header.clone().into());
                Err(Error::Conflict { height, ours: ours.hash(), theirs, is_given_up: false, evidence })
            }
            _ => Ok(history.supports_state_at(height)),
        }
    }

    /// A node's archives must get their blocks first.
    fn prune(&self, history: &History) -> Result<()> {
        self.data().map_or_else(|| history.prune(), Data::prune)
    }

    /// The history's share of the disk shrinks as a state fills that, so blocks that came first must give way.
    pub(super) async fn prune_until(&self, mut end: impl Future + Unpin, history: &History) -> Result<()> {
        while self.host().timeout(PRUNING_PAUSE, &mut end).await.is_none() {
            let history = history.clone();
            self.blocking(move |peers| peers.prune(&history)).await?;
        }
        Ok(())
    }

    async fn append_after(&self, last: Header, target: &Sealed, history: &History) -> Result<()> {
        let count = target.header.height.saturating_sub(last.height);
        let headers = self.all_headers(last).take(count as usize);
        let fetch = |(header, seal)| async move { Ok((self.recall_one(header).await?, seal)) };
        let mut blocks = headers.map_ok(fetch).try_buffered(PARALLEL_BLOCKS).boxed();
        let mut synced_bytes = history.disk_bytes();
        while let Some((Recalled { header, body, receipts }, seal)) = blocks.try_next().await? {
            let (history, seal) =
                (history.clone(), (header == target.header).then(|| target.seal.clone()).or(seal));
            let append = move |peers: &Self| {
                history.append_unsynced(&header, body.as_ref(), &receipts, seal.as_ref())?;
                if history.disk_bytes() < synced_bytes + SYNCED_BYTES {
                    return Ok(synced_bytes);
                }
                peers.prune(&history).map(|()| history.disk_bytes())
            };
            synced_bytes = self.blocking(append).await?;
        }
        Ok(())
    }
}
