//! What consensus asks of the node.

use futures::{StreamExt, future::BoxFuture, stream::BoxStream};
use std::sync::Arc;
use stepwise_types::{Block, Hash, Header, Seal};

/// Builds, checks and applies blocks. Any of the futures may be dropped before it ends.
///
/// Every block given to it has a body that matches its header.
pub trait App: Send + Sync + 'static {
    /// Builds and executes a child of the header whose hash is `parent`, and returns it at its slot.
    /// `None` gives up the view at once. The leader is not asked to verify its own block.
    fn propose(&self, ancestors: Ancestors, parent: Hash) -> BoxFuture<'_, Option<Block>>;

    /// Whether the next proposal may be too heavy to run. The vote to notarize then waits for the whole block, and
    /// for [`Self::can_take`]. It must not block.
    fn screens(&self) -> bool {
        false
    }

    /// Whether this node would run a proposal in its budget, as far as it can tell at once. Nodes may differ.
    /// After `false` it is asked to verify the block only if the others notarize it.
    fn can_take<'a>(&'a self, _header: &'a Header) -> BoxFuture<'a, bool> {
        Box::pin(async { true })
    }

    /// The same for harm that the rules allow. No honest leader does any, so a refusal holds however many propose it.
    fn is_harmless<'a>(&'a self, _block: &'a Arc<Block>) -> BoxFuture<'a, bool> {
        Box::pin(async { true })
    }

    /// Executes a block, whose height and parent hash are already checked. The validator votes to
    /// finalize it only after `true`. `false` must mean invalid for ever and on every node, so stay
    /// pending while state is missing or the block's stamp is in the future.
    fn verify(&self, block: Arc<Block>, ancestors: Ancestors) -> BoxFuture<'_, bool>;

    /// Applies a final block, and returns once it is durable. Blocks come one at a time, each the
    /// child of the last one or of the floor. It may be one that the node has applied by itself.
    /// One that came without a seal comes again, before the first call returns, if its seal turns up.
    fn finalized(&self, block: Arc<Block>, seal: Option<Seal>) -> BoxFuture<'_, ()>;

    /// Says that a view has begun, as [`crate::Committee::chain_view`] numbers it. It must not block.
    fn entered(&self, view: u64);

    /// Returns once the next message that repairs a missed block may be handled. Each such block is erasure-coded
    /// again and stored, which a node that is fetching it by itself has no use for. It must return in the end.
    fn before_repair(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }
}

/// A block's ancestors, parent first. They need not be final.
pub struct Ancestors(pub(crate) BoxStream<'static, Arc<Block>>);

impl Ancestors {
    /// Ancestors from a list, parent first, for calling an [`App`] directly.
    pub fn from_blocks(blocks: Vec<Arc<Block>>) -> Self {
        Self(futures::stream::iter(blocks).boxed())
    }

    /// The next older block, or `None` in place of the block that the term follows.
    ///
    /// The parent is at hand. Older blocks may have to be fetched, and one that peers have pruned
    /// never comes, so stop waiting when the node's own state reaches it.
    pub async fn next(&mut self) -> Option<Arc<Block>> {
        self.0.next().await
    }
}
