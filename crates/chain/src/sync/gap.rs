//! Fetching the blocks between a node's history and the state that it downloads, without running them.

use super::{Peers, Sealed, recall::Recalled};
use crate::{Error, History, Result};
use futures::{StreamExt, TryStreamExt};

/// The blocks that are on their way at once. They share the link with the state's chunks.
const PARALLEL_BLOCKS: usize = 6;

impl Peers {
    /// Appends every block up to `target` to `history`. It fails with [`Error::Retry`] or [`Error::Pruned`] if
    /// that cannot be done.
    pub(super) async fn fill_gap(&self, target: &Sealed, history: &History) -> Result<()> {
        let (height, held) = (target.header.height, history.clone());
        let last = self.blocking(move |_| held.last().map_or(Ok(None), |last| held.header(last))).await?;
        let Some(last) = last.filter(|last| last.height <= height) else {
            return Err(Error::Retry("it holds no block before that state".into()));
        };
        self.note_final(height);
        let headers = self.all_headers(last.clone()).take((height - last.height) as usize);
        let fetch = |(header, seal)| async move { Ok((self.recall_one(header).await?, seal)) };
        let mut blocks = headers.map_ok(fetch).try_buffered(PARALLEL_BLOCKS).boxed();
        let mut reached = last;
        while let Some((Recalled { header, body, receipts }, seal)) = blocks.try_next().await? {
            reached = header.clone();
            let (history, seal) =
                (history.clone(), (header == target.header).then(|| target.seal.clone()).or(seal));
            self.blocking(move |_| {
                history.append_unsynced(&header, body.as_deref(), &receipts, seal.as_ref())?;
                history.prune()
            })
            .await?;
        }
        if reached != target.header || !history.supports_state_at(height) {
            return Err(Error::Retry("the peers' blocks do not lead to that state".into()));
        }
        let history = history.clone();
        self.blocking(move |_| history.sync()).await
    }
}
