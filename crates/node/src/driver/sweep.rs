//! Runs the next block's sweep while the node waits for the slot.

use super::Head;
use crate::{Node, pace::Capacity};
use std::{convert::Infallible, time::Duration};
use stepwise_engine::Fault;
use stepwise_types::{Hash, Height};

enum Swept {
    More,
    Enough(Capacity),
    /// The parent is no longer a candidate.
    Gone,
}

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
                    && let Some(capacity) = self.sweep(parent, height, slot).await
                {
                    report(height + 1, capacity);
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

    async fn sweep(&self, parent: Hash, height: Height, slot: u64) -> Option<Capacity> {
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
        loop {
            // The lock is taken for one step at a time, so a proposal waits for one step at most.
            match self
                .blocking(move |node| node.step(&parent).map_err(|fault| node.fault(fault)))
                .await
                .ok()?
            {
                Swept::More => {}
                Swept::Enough(capacity) => return Some(capacity),
                Swept::Gone => return None,
            }
        }
    }

    fn step(&self, parent: &Hash) -> Result<Swept, Fault> {
        // In this order, the pace has learnt from a commit that was under way.
        let mut forks = self.forks.lock();
        let pace = self.pace.lock().clone();
        let Some(ahead) = forks.ahead(parent)? else { return Ok(Swept::Gone) };
        if !ahead.draft.can_step() || !pace.wants_step(&ahead.steps) {
            return Ok(Swept::Enough(pace.capacity(&ahead.steps)));
        }
        ahead.step(&self.host)?;
        parking_lot::MutexGuard::unlock_fair(forks);
        Ok(Swept::More)
    }

    /// The earliest stamp of a head's child.
    pub(crate) fn slot(&self, head: &Head) -> u64 {
        head.state.header().time_ms.saturating_add(self.genesis.params.block_time_ms)
    }
}
