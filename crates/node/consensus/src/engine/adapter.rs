//! Presents an [`App`] to the library.

use super::{screen::Screen, supply::Supply};
use crate::{
    app::{Ancestors, App},
    gate::Gate,
    pacer::Pacer,
    protocol::{Envelope, Origin, Scheme},
};
use commonware_consensus::{Application, marshal::ancestry::Ancestry};
use commonware_cryptography::Digested;
use futures::{StreamExt, stream};
use std::{future::pending, sync::Arc};
use stepwise_host::runtime::Context;
use stepwise_types::{Block, Hash, Height};

#[derive(Clone)]
pub struct Adapter {
    pub app: Arc<dyn App>,
    /// The height of the block that the term follows.
    pub base: Height,
    pub gate: Gate,
    pub pacer: Arc<Pacer>,
    pub screen: Arc<Screen>,
    pub supply: Arc<Supply>,
    /// As in [`crate::Seat`].
    pub kept: Arc<[(Hash, Option<Arc<Block>>)]>,
}

impl Adapter {
    fn kept_at(&self, height: Height) -> Option<&(Hash, Option<Arc<Block>>)> {
        self.kept.get(usize::try_from(height - self.base - 1).ok()?)
    }

    fn ancestors(&self, parent: Digested<Envelope>, older: impl Ancestry<Envelope>) -> Ancestors {
        let base = self.base;
        let blocks = stream::iter([parent]).chain(older).map(|envelope| envelope.inner().block.clone());
        // The library ends the stream early only when it is stopping, which is no verdict.
        let blocks = blocks.chain(stream::pending());
        Ancestors(blocks.take_while(move |block| std::future::ready(block.header.height > base)).boxed())
    }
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
        if !self.gate.is_open(origin.round.view().get()) {
            return None;
        }
        let parent = ancestry.next().await?;
        let (header, ancestors) = (&parent.inner().block.header, self.ancestors(parent.clone(), ancestry));
        let block = match self.kept_at(header.height + 1) {
            Some((_, kept)) => {
                let block = kept.clone()?;
                self.app.verify(block.clone(), ancestors).await.then(|| Block::clone(&block))?
            }
            None => self.app.propose(ancestors, header.hash()).await?,
        };
        self.pacer.proposed(origin.round.view().get(), block.header.time_ms);
        let envelope = Envelope::new(origin, block, self.base).and_then(|envelope| {
            match envelope.follows(parent.inner()) {
                true => Ok(envelope),
                false => Err("the header does not follow its parent"),
            }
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
        self.supply.rebuilt(origin.round.view().get());
        let (Some(envelope), Some(parent)) = (ancestry.next().await, ancestry.next().await) else {
            return pending().await;
        };
        if !envelope.inner().follows(parent.inner()) {
            return false;
        }
        let block = envelope.inner().block.clone();
        if self.kept_at(block.header.height).is_some_and(|(hash, _)| *hash != block.header.hash()) {
            return false;
        }
        self.pacer.stamped(origin.round.view().get(), block.header.time_ms);
        self.screen.pass(&origin, envelope.inner(), self.kept_at(block.header.height).is_some()).await;
        self.app.verify(block, self.ancestors(parent, ancestry)).await
    }
}
