//! Stands between consensus and an honest node: notes what is final, and adds the time that work takes.

use super::World;
use futures::{FutureExt, future::BoxFuture};
use std::sync::Arc;
use stepwise_consensus::{Ancestors, App};
use stepwise_types::{Block, Hash, Header, Seal};

pub struct Watched {
    pub world: Arc<World>,
    pub site: usize,
    pub node: Arc<dyn App>,
}

impl Watched {
    /// Holds back a result, so that a block that has run may still lose its view.
    async fn late<T>(&self, work: BoxFuture<'_, T>) -> T {
        let result = work.await;
        let slowness = self.world.slowness.lock()[self.site];
        if !slowness.is_zero() {
            self.world.host.sleep(self.world.up_to(slowness)).await;
        }
        result
    }
}

impl App for Watched {
    fn propose(&self, ancestors: Ancestors, parent: Hash) -> BoxFuture<'_, Option<Block>> {
        // A node shows a block while it still stores it.
        let shown = self.world.endpoints[self.site].node().and_then(|node| node.health().header);
        let stored = shown.map_or(0, |header| header.height.saturating_sub(1));
        let built = self.node.propose(ancestors, parent).inspect(move |block| {
            if let Some(Block { header, .. }) = block {
                self.world.count("proposals");
                let mut proposed = self.world.proposed.lock();
                let earlier = proposed.entry(header.height).and_modify(|count| *count += 1).or_default();
                let handicap = ((header.height - 1).saturating_sub(stored), *earlier);
                self.world.record.lock().handicaps.insert(header.hash(), handicap);
            }
        });
        self.late(built.boxed()).boxed()
    }

    fn screens(&self) -> bool {
        self.node.screens()
    }

    fn can_take<'a>(&'a self, header: &'a Header) -> BoxFuture<'a, bool> {
        self.node.can_take(header)
    }

    fn is_harmless<'a>(&'a self, block: &'a Arc<Block>) -> BoxFuture<'a, bool> {
        self.node.is_harmless(block)
    }

    fn verify(&self, block: Arc<Block>, ancestors: Ancestors) -> BoxFuture<'_, bool> {
        self.late(self.node.verify(block, ancestors)).boxed()
    }

    fn finalized(&self, block: Arc<Block>, seal: Option<Seal>) -> BoxFuture<'_, ()> {
        self.world.finalized(self.site, &block);
        self.node.finalized(block, seal)
    }

    fn entered(&self, view: u64) {
        self.node.entered(view);
    }

    fn before_repair(&self) -> BoxFuture<'_, ()> {
        self.node.before_repair()
    }
}
