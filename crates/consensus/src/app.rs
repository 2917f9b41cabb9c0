//! What consensus asks of the node.

use crate::{
    envelope::{Envelope, Origin},
    runtime::Context,
    scheme::Scheme,
    voter::Shared,
};
use commonware_consensus::{Application, marshal::ancestry::Ancestry};
use commonware_cryptography::Digested;
use futures::{StreamExt, future::BoxFuture, stream::BoxStream};
use std::{future::pending, sync::Arc};
use stepwise_types::{Block, Hash, Seal};

/// Builds, checks and applies blocks. Any of the futures may be dropped before it ends.
///
/// Every block given to it has a body that matches its header.
pub trait App: Send + Sync + 'static {
    /// Builds and executes a child of the header whose hash is `parent`, and returns it at its slot.
    /// `None` gives up the view at once. The leader is not asked to verify its own block.
    fn propose(&self, ancestors: Ancestors, parent: Hash) -> BoxFuture<'_, Option<Block>>;

    /// Executes a block, whose height and parent hash are already checked. The validator votes to
    /// finalize it only after `true`. `false` must mean invalid for ever and on every node, so stay
    /// pending while state is missing or the block's stamp is in the future.
    fn verify(&self, block: Arc<Block>, ancestors: Ancestors) -> BoxFuture<'_, bool>;

    /// Applies a final block, and returns once it is durable. Blocks come one at a time, each the
    /// child of the last one or of the floor. It may be one that the node has applied by itself.
    fn finalized(&self, block: Arc<Block>, seal: Option<Seal>) -> BoxFuture<'_, ()>;

    /// Says that a view has begun. It must not block.
    fn entered(&self, view: u64);
}

/// A block's ancestors, parent first. They need not be final.
pub struct Ancestors(BoxStream<'static, Arc<Block>>);

impl Ancestors {
    /// Ancestors from a list, parent first, for calling an [`App`] directly.
    pub fn from_blocks(blocks: Vec<Arc<Block>>) -> Self {
        Self(futures::stream::iter(blocks).boxed())
    }

    fn new(parent: Digested<Envelope>, older: impl Ancestry<Envelope>) -> Self {
        let blocks =
            futures::stream::iter([parent]).chain(older).map(|envelope| envelope.inner().block.clone());
        // The library ends the stream early only when it is stopping, which is no verdict.
        let blocks = blocks.chain(futures::stream::pending());
        Self(blocks.take_while(|block| std::future::ready(block.header.height > 0)).boxed())
    }

    /// The next older block, or `None` in place of height 0.
    ///
    /// The parent is at hand. Older blocks may have to be fetched, and one that peers have pruned
    /// never comes, so stop waiting when the node's own state reaches it.
    pub async fn next(&mut self) -> Option<Arc<Block>> {
        self.0.next().await
    }
}

/// Presents an [`App`] to the library.
#[derive(Clone)]
pub(crate) struct Adapter {
    pub app: Arc<dyn App>,
    pub shared: Arc<Shared>,
}

impl Application<Context> for Adapter {
    type SigningScheme = Scheme;
    type Context = Origin;
    type Block = Envelope;
    type Input = ();

    async fn propose(
        &mut self,
        (_, origin): (Context, Origin),
        mut ancestry: impl Ancestry<Envelope>,
        (): (),
    ) -> Option<Digested<Envelope>> {
        if !self.shared.gate.is_open(origin.round.view().get()) {
            return None;
        }
        let parent = ancestry.next().await?;
        let parent_hash = parent.inner().block.header.hash();
        let block = self.app.propose(Ancestors::new(parent.clone(), ancestry), parent_hash).await?;
        let envelope =
            Envelope::new(origin, block).and_then(|envelope| match envelope.follows(parent.inner()) {
                true => Ok(envelope),
                false => Err("the header does not follow its parent"),
            });
        envelope
            .inspect_err(|reason| tracing::error!(reason, "withheld our own proposal"))
            .ok()
            .map(Envelope::digested)
    }

    async fn verify(
        &mut self,
        (_, origin): (Context, Origin),
        mut ancestry: impl Ancestry<Envelope>,
    ) -> bool {
        let (Some(envelope), Some(parent)) = (ancestry.next().await, ancestry.next().await) else {
            return pending().await;
        };
        if !envelope.inner().follows(parent.inner()) {
            return false;
        }
        let block = envelope.inner().block.clone();
        self.shared.pacer.stamped(origin.round.view().get(), block.header.time_ms);
        self.app.verify(block, Ancestors::new(parent, ancestry)).await
    }
}
