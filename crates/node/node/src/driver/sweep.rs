//! Has the next block's steps run while the node waits for the slot.

use crate::{
    blocks::{Heads, Jobs},
    clock::Clock,
    env::Env,
    life::Life,
};
use futures::future::join;
use std::{convert::Infallible, sync::Arc, time::Duration};
use stepwise_producer::{
    Event, Request, is_migrating,
    pace::{preparing_time, topping_up_time},
};
use stepwise_types::Hash;

/// Starts each block's steps ahead of its slot.
pub struct Sweeper {
    pub env: Arc<Env>,
    pub life: Arc<Life>,
    pub clock: Arc<Clock>,
    pub heads: Arc<Heads>,
    pub jobs: Arc<Jobs>,
}

impl Sweeper {
    /// Prepares the child of each new head, and keeps the producer's time.
    pub async fn sweep_ahead(&self) -> Infallible {
        join(self.follow_heads(), self.tick()).await.0
    }

    async fn tick(&self) -> Infallible {
        loop {
            self.env.host.sleep(self.env.tick()).await;
            self.jobs.tell(Event::Tick(self.life.status().network_height()));
        }
    }

    async fn follow_heads(&self) -> Infallible {
        let mut heads = self.heads.subscribe();
        loop {
            let head = heads
                .borrow_and_update()
                .as_ref()
                .map(|head| (head.hash, head.slot(), is_migrating(&head.state), *head.state.params()));
            let sweep = async {
                if let Some((parent, slot, sweeps, ref params)) = head {
                    self.prepare(parent, slot, preparing_time(params)).await;
                    if sweeps {
                        self.prepare(parent, slot, topping_up_time(params)).await;
                    }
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

    async fn prepare(&self, parent: Hash, slot: u64, lead: Duration) {
        self.env.wait_out(|| self.clock.until(slot).saturating_sub(lead)).await;
        while !self.life.status().is_caught_up() {
            self.env.host.sleep(self.env.tick().max(Duration::from_millis(50))).await;
        }
        self.jobs.ask(Request::Prepare { parent }).await;
    }
}
