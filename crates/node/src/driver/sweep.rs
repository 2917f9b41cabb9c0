//! Has the next block's sweep run while the node waits for the slot.

use super::Head;
use crate::Node;
use std::{convert::Infallible, time::Duration};
use stepwise_producer::{Answer, Request, pace::Capacity};
use stepwise_types::{Hash, Height};

impl Node {
    /// Sweeps ahead of each new head, then reports what fits in the block at the next height.
    pub(crate) async fn sweep_ahead(&self, report: impl Fn(Height, Capacity)) -> Infallible {
        let mut heads = self.head.subscribe();
        loop {
            let head = heads
                .borrow_and_update()
                .as_ref()
                .map(|head| (head.hash, head.state.height(), self.slot(head)));
            let sweep = async {
                if let Some((parent, height, slot)) = head
                    && let Answer::Prepared(prepared) = self.sweep(parent, height, slot).await
                {
                    report(prepared.height, prepared.capacity);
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

    async fn sweep(&self, parent: Hash, height: Height, slot: u64) -> Answer {
        // The parent's votes and commit come first, for as long as that leaves time to sweep.
        let latest_start = slot.saturating_sub(self.genesis.params.budget_ms);
        let mut heights = self.heights();
        tokio::select! {
            biased;
            _ = heights.wait_for(|&committed| committed >= height) => {}
            () = self.wait_out(|| self.until(latest_start)) => {}
        }
        while self.condition.lock().caught_up.is_none() {
            self.host.sleep(self.tick().max(Duration::from_millis(50))).await;
        }
        self.ask(Request::Prepare { parent }).await
    }

    /// The earliest stamp of a head's child.
    pub(crate) fn slot(&self, head: &Head) -> u64 {
        head.state.header().time_ms.saturating_add(self.genesis.params.block_time_ms)
    }
}
