//! Has the next block's steps run while the node waits for the slot.

use super::Head;
use crate::Node;
use std::{convert::Infallible, time::Duration};
use stepwise_producer::{Request, pace::preparing_time};
use stepwise_types::Hash;

impl Node {
    /// Prepares the child of each new head.
    pub(crate) async fn sweep_ahead(&self) -> Infallible {
        let mut heads = self.head.subscribe();
        loop {
            let head = heads.borrow_and_update().as_ref().map(|head| (head.hash, self.slot(head)));
            let sweep = async {
                if let Some((parent, slot)) = head {
                    self.prepare(parent, slot).await;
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

    async fn prepare(&self, parent: Hash, slot: u64) {
        self.wait_out(|| self.until(slot).saturating_sub(preparing_time(&self.genesis.params))).await;
        while self.condition.lock().caught_up.is_none() {
            self.host.sleep(self.tick().max(Duration::from_millis(50))).await;
        }
        self.ask(Request::Prepare { parent }).await;
    }

    /// The earliest stamp of a head's child.
    pub(crate) fn slot(&self, head: &Head) -> u64 {
        head.state.header().time_ms.saturating_add(self.genesis.params.block_time_ms)
    }
}
