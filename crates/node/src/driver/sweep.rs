//! Has the next block's steps run while the node waits for the slot.

use super::Head;
use crate::Node;
use std::{convert::Infallible, time::Duration};
use stepwise_producer::Request;
use stepwise_types::{Hash, Height};

impl Node {
    /// Prepares the child of each new head.
    pub(crate) async fn sweep_ahead(&self, say: impl Fn(stepwise_producer::pace::Word, ())) -> Infallible {
        let mut words = self.driver.words.subscribe();
        tokio::select! { biased; never = async { loop { if let Ok(word) = words.recv().await { say(word, ()) } } } => never, never = self.prepare_heads() => never }
    }

    async fn prepare_heads(&self) -> Infallible {
        let mut heads = self.head.subscribe();
        loop {
            let head = heads
                .borrow_and_update()
                .as_ref()
                .map(|head| (head.hash, head.state.height(), self.slot(head)));
            let sweep = async {
                if let Some((parent, height, slot)) = head {
                    self.prepare(parent, height, slot).await;
                }
                std::future::pending().await
            };
            tokio::select! {
                biased;
                _ = heads.changed() => {}
                () = sweep => {}
            }
        }
    }

    /// It does so twice: once the parent is committed, and a budget before the slot, for what has been staged since.
    async fn prepare(&self, parent: Hash, height: Height, slot: u64) {
        let left = || self.until(slot.saturating_sub(self.genesis.params.budget_ms));
        let mut heights = self.heights();
        tokio::select! {
            biased;
            _ = heights.wait_for(|&committed| committed >= height) => {}
            () = self.wait_out(left) => {}
        }
        while self.condition.lock().caught_up.is_none() {
            self.host.sleep(self.tick().max(Duration::from_millis(50))).await;
        }
        if !left().is_zero() {
            self.ask(Request::Prepare { parent, is_last: false }).await;
            self.wait_out(left).await;
        }
        self.ask(Request::Prepare { parent, is_last: true }).await;
    }

    /// The earliest stamp of a head's child.
    pub(crate) fn slot(&self, head: &Head) -> u64 {
        head.state.header().time_ms.saturating_add(self.genesis.params.block_time_ms)
    }
}
