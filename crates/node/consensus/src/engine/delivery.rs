//! Hands final blocks to the node in order, wherever the library's own progress stands.

use super::supply::Supply;
use crate::{
    app::App,
    progress::Progress,
    protocol::{Envelope, Marshal, to_seal},
};
use commonware_actor::Feedback;
use commonware_consensus::{
    Reporter,
    marshal::{Identifier, Update},
    types::Height,
};
use commonware_utils::{Acknowledgement, acknowledgement::Exact};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use stepwise_host::Host;
use stepwise_types::{Block, Seal};
use tokio::sync::Notify;

/// How often the library is asked for the seal of a block that the node has not taken without one.
const SEAL_PAUSE: Duration = Duration::from_secs(1);

/// A final block, and the way to say that it is applied.
type Offer = (Arc<Block>, Exact);

#[derive(Clone)]
pub struct Delivery {
    host: Host,
    /// The height of the block that the term follows.
    base: u64,
    progress: Arc<Progress>,
    supply: Arc<Supply>,
    /// The library waits for one block at a time, so a new one means that it gave up on the last.
    offered: Arc<Mutex<Option<Offer>>>,
    arrival: Arc<Notify>,
}

impl Delivery {
    pub fn new(host: Host, base: u64, progress: Arc<Progress>, supply: Arc<Supply>) -> Self {
        Self { host, base, progress, supply, offered: Arc::default(), arrival: Arc::default() }
    }

    /// The library counts from the block that the term follows.
    fn in_term(&self, height: u64) -> Height {
        Height::new(height.saturating_sub(self.base))
    }

    pub async fn run(self, app: Arc<dyn App>, marshal: Marshal) {
        self.progress.delivery_begun().await;
        let processed = marshal.get_processed().await.map_or(0, |processed| processed.height().get());
        self.deliver_archived(self.base + processed, &*app, &marshal).await;
        loop {
            self.arrival.notified().await;
            let Some((block, acknowledgement)) = self.offered.lock().take() else { continue };
            let height = block.header.height;
            let mut applied = self.progress.watch_applied();
            while !self.deliver_archived(height.saturating_sub(1), &*app, &marshal).await {
                // The node has to catch up by itself and raise the floor.
                let _ = applied.changed().await;
            }
            if *applied.borrow() < height {
                self.deliver(block, &*app, &marshal).await;
            }
            acknowledgement.acknowledge();
            marshal.prune(self.in_term(height.saturating_sub(self.progress.kept_blocks())));
        }
    }

    /// The library is ahead of a node whose state was restored from a backup. Fills the gap up to
    /// `last` from its archive, and says whether that was enough.
    async fn deliver_archived(&self, last: u64, app: &dyn App, marshal: &Marshal) -> bool {
        loop {
            let next = self.progress.applied() + 1;
            if next > last {
                return true;
            }
            let Some(coded) = marshal.get_block(self.in_term(next)).await else { return false };
            self.deliver(coded.inner().block.clone(), app, marshal).await;
        }
    }

    /// The node takes an epoch's last block only with its seal. After a crash the library may offer the block
    /// first, and find the seal a moment later.
    async fn deliver(&self, block: Arc<Block>, app: &dyn App, marshal: &Marshal) {
        // A node whose last block no seal covers could prove its state to no peer.
        let (height, mut seal) = (self.in_term(block.header.height), self.seal_of(&block, marshal).await);
        while seal.is_none() && marshal.get_info(Identifier::Latest).await.is_none_or(|last| last.0 <= height)
        {
            self.host.sleep(SEAL_PAUSE).await;
            seal = self.seal_of(&block, marshal).await;
        }
        let is_sealed = seal.is_some();
        let with_late_seal = async {
            loop {
                self.host.sleep(SEAL_PAUSE).await;
                if let Some(seal) = self.seal_of(&block, marshal).await {
                    break app.finalized(block.clone(), Some(seal)).await;
                }
            }
        };
        tokio::select! {
            biased;
            () = app.finalized(block.clone(), seal) => {}
            () = with_late_seal, if !is_sealed => {}
        }
        self.progress.raise_applied(block.header.height);
    }

    async fn seal_of(&self, block: &Block, marshal: &Marshal) -> Option<Seal> {
        let finalization = marshal.get_finalization(self.in_term(block.header.height)).await?;
        self.progress.certificates().sealed(&block.header, &finalization);
        Some(to_seal(&finalization))
    }
}

impl Reporter for Delivery {
    type Activity = Update<Envelope>;

    fn report(&mut self, update: Update<Envelope>) -> Feedback {
        match update {
            Update::Tip(_, height, _) => self.progress.certificates().heard_of(self.base + height.get()),
            Update::Block(envelope, acknowledgement) => {
                // A block that others have made final first is never shown to this validator as a proposal.
                self.supply.rebuilt(envelope.inner().origin.round.view().get());
                *self.offered.lock() = Some((envelope.inner().block.clone(), acknowledgement));
                self.arrival.notify_one();
            }
        }
        Feedback::Ok
    }
}
