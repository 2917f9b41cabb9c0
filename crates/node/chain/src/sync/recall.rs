//! Fetching the whole blocks that led to a downloaded state.
//!
//! A state needs only the receipts of its window. Without more, a node whose disk was replaced could
//! not give recent blocks and outcomes, or serve the audit of an upgrade that has just ended.

use super::{Part, Peers, Request, Response, Sealed, peers::Miss};
use crate::{Error, Result, history::SNAPSHOT_BLOCKS};
use futures::{FutureExt, StreamExt, TryStreamExt, future::try_join, stream};
use std::{future::ready, time::Duration};
use stepwise_types::{Body, Header, Receipts};

/// The blocks are held in memory, and the node waits for them, so both size and time are bounded.
const RECALL_BYTES: usize = 64 << 20;
const RECALL_TIME: Duration = Duration::from_secs(3);

/// The blocks that are on their way at once.
const PARALLEL_BLOCKS: usize = 4;

/// A finalized block and its receipts.
pub(super) struct Recalled {
    pub header: Header,
    /// The body. Height 0 has none.
    pub body: Option<Body>,
    pub receipts: Receipts,
}

impl Peers {
    /// As many blocks as the bounds and the peers allow, from the finalized `last` backwards.
    pub(super) async fn recall(&self, last: &Header) -> Vec<Recalled> {
        let mut blocks = Vec::new();
        if let Some(Err(error)) = self.host().timeout(RECALL_TIME, self.recall_into(last, &mut blocks)).await
        {
            tracing::debug!(%error, "the peers gave no older blocks");
        }
        blocks
    }

    /// The [`SNAPSHOT_BLOCKS`] that end a window, backwards, as far as the peers have them.
    pub(super) async fn recall_for_snapshot(&self, window: &[Header]) -> Result<Vec<Recalled>> {
        let latest = Vec::from_iter(window.iter().rev().take(SNAPSHOT_BLOCKS).cloned());
        let fetched = stream::iter(latest).map(|header| self.recall_one(header)).buffered(PARALLEL_BLOCKS);
        fetched.take_while(|block| ready(!matches!(block, Err(Error::Pruned(_))))).boxed().try_collect().await
    }

    /// The latest seal before that of `last`, among a snapshot's blocks. Consensus needs it to go on from there.
    pub(super) async fn seal_before(&self, last: &Header) -> Option<Sealed> {
        for from in (1..last.height).rev().take(SNAPSHOT_BLOCKS) {
            let attempt = |peer| async move {
                let headers = match self.ask(peer, Request::Headers { from }).await? {
                    Response::Headers(headers) => headers,
                    other => return Err(Miss::of(other, from)),
                };
                let Some((header, Some(seal))) = headers.into_iter().next() else { return Ok(None) };
                let sealed = Sealed { header, seal };
                self.check_seals(peer, vec![sealed.clone()], "one of its headers has a bad seal").await?;
                Ok(Some(sealed))
            };
            match self.require(self.everyone(), |peer| attempt(peer).boxed()).await {
                Ok(None) => {}
                Ok(sealed) => return sealed,
                // The state may be the last copy, and a recovery can go on from it without that seal.
                Err(error) => {
                    tracing::warn!(%error, "the snapshot lacks the seal before its last block's");
                    break;
                }
            }
        }
        None
    }

    async fn recall_into(&self, last: &Header, blocks: &mut Vec<Recalled>) -> Result<()> {
        let (mut oldest, mut bytes) = (last.clone(), 0);
        while oldest.height > 0 {
            let mut headers = self.window_headers(oldest.height, oldest.hash()).await?;
            // Each window ends with the first block of the one after it.
            if !blocks.is_empty() {
                headers.pop();
            }
            let fetches = stream::iter(headers.into_iter().rev()).map(|header| self.recall_one(header));
            let mut fetched = fetches.buffered(PARALLEL_BLOCKS).boxed();
            while let Some(block) = fetched.next().await.transpose()? {
                bytes += size_of::<Recalled>()
                    + block.body.as_ref().map_or(0, |it| borsh::object_length(it).unwrap_or(0));
                bytes += size_of_val(&*block.receipts) + block.receipts.postings.0.len();
                oldest = block.header.clone();
                blocks.push(block);
                if bytes >= RECALL_BYTES {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    pub(super) async fn recall_one(&self, header: Header) -> Result<Recalled> {
        if header.height == 0 {
            return Ok(Recalled { header, body: None, receipts: Receipts::default() });
        }
        let (body, receipts) =
            try_join(self.part::<Body>(Part::Body, &header), self.receipts(&header)).await?;
        Ok(Recalled { header, body: Some(body), receipts })
    }
}
