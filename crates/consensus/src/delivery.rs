//! Hands final blocks to the node in order, wherever the library's own progress stands.

use crate::{
    App,
    committee::to_seal,
    envelope::{Envelope, Marshal},
    voter::Shared,
};
use commonware_actor::Feedback;
use commonware_consensus::{Reporter, marshal::Update, types::Height};
use commonware_utils::{Acknowledgement, acknowledgement::Exact};
use parking_lot::Mutex;
use std::sync::Arc;
use stepwise_types::Block;
use tokio::sync::Notify;

/// Peers can fetch the blocks of about this long ago, within the bounds below.
const KEEP_MS: u64 = 30_000;
const KEEP_BLOCKS: (u64, u64) = (8, 64);

#[derive(Clone)]
pub struct Delivery {
    shared: Arc<Shared>,
    /// The library waits for one block at a time, so a new one means that it gave up on the last.
    offered: Arc<Mutex<Option<(Arc<Block>, Exact)>>>,
    arrival: Arc<Notify>,
}

impl Delivery {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self { shared, offered: Arc::default(), arrival: Arc::default() }
    }

    pub async fn run(self, app: Arc<dyn App>, marshal: Marshal) {
        let block_time_ms = self.shared.committee.params().block_time_ms.max(1);
        let keep = (KEEP_MS / block_time_ms).clamp(KEEP_BLOCKS.0, KEEP_BLOCKS.1);
        loop {
            self.arrival.notified().await;
            let Some((block, acknowledgement)) = self.offered.lock().take() else { continue };
            let height = block.header.height;
            self.deliver_through(block, &*app, &marshal).await;
            acknowledgement.acknowledge();
            marshal.prune(Height::new(height.saturating_sub(keep)));
        }
    }

    /// The library is ahead of a node whose state was restored from a backup. Its archive fills the
    /// gap if it can. Otherwise we wait for the node to catch up and raise the floor.
    async fn deliver_through(&self, last: Arc<Block>, app: &dyn App, marshal: &Marshal) {
        let mut applied = self.shared.applied.subscribe();
        loop {
            let height = *applied.borrow_and_update() + 1;
            let block = match height.cmp(&last.header.height) {
                std::cmp::Ordering::Greater => return,
                std::cmp::Ordering::Equal => Some(last.clone()),
                std::cmp::Ordering::Less => {
                    marshal.get_block(Height::new(height)).await.map(|coded| coded.inner().block.clone())
                }
            };
            let Some(block) = block else {
                let _ = applied.changed().await;
                continue;
            };
            let seal = marshal.get_finalization(Height::new(height)).await.as_ref().map(to_seal);
            if let Some(seal) = &seal {
                self.shared.witness.lock().sealed(&block.header, seal);
            }
            app.finalized(block, seal).await;
            self.shared.raise_applied(height);
        }
    }
}

impl Reporter for Delivery {
    type Activity = Update<Envelope>;

    fn report(&mut self, update: Update<Envelope>) -> Feedback {
        match update {
            Update::Tip(_, height, _) => self.shared.witness.lock().heard_of(height.get()),
            Update::Block(envelope, acknowledgement) => {
                *self.offered.lock() = Some((envelope.inner().block.clone(), acknowledgement));
                self.arrival.notify_one();
            }
        }
        Feedback::Ok
    }
}
