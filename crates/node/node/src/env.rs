//! What a node is given at its start, and the terms of its next block.

use std::{sync::Arc, time::Duration};
use stepwise_chain::Storage;
use stepwise_host::Host;
use stepwise_types::{Genesis, Hash, Names, Params, PublicKey};
use tokio::sync::watch;

/// It is in the home only while a probe times the disk.
const PROBE_FILE: &str = "probe";

/// A node's machine, chain and name.
pub struct Env {
    pub host: Host,
    pub genesis: Genesis,
    pub chain_id: Hash,
    /// A follower has none.
    pub identity: Option<PublicKey>,
    pub storage: Storage,
    pub names: Arc<Names>,
    /// Those of the latest durable state, or the genesis document's until there is one. Only `Life` sets them.
    pub params: watch::Sender<Params>,
}

impl Env {
    pub fn params(&self) -> Params {
        *self.params.borrow()
    }

    pub fn block_time(&self) -> Duration {
        self.params().block_time()
    }

    /// Sleeps for a `time` that was derived from the block time, or until that changes.
    pub async fn rest(&self, time: Duration) {
        self.host.timeout(time, self.new_block_time()).await;
    }

    /// Waits until the block time changes.
    pub async fn new_block_time(&self) {
        let before = self.block_time();
        let _ = self.params.subscribe().wait_for(|params| params.block_time() != before).await;
    }

    /// How often the node's loops look for work.
    pub fn tick(&self) -> Duration {
        (self.block_time() / 20).clamp(Duration::from_millis(20), Duration::from_millis(100))
    }

    /// The patience of work that a client or a peer waits for. A few pieces this far apart cost a block little.
    pub fn short_patience(&self) -> Duration {
        self.params().budget() / 8
    }

    pub fn free_bytes(&self) -> u64 {
        self.storage.disks.state.free_bytes().unwrap_or(0)
    }

    /// Makes a small write durable, and gives the time that it blocked. A disk that fails here is for the next commit to find.
    pub fn probe_disk(&self) -> Duration {
        let (home, start) = (&self.storage.home, self.host.elapsed());
        drop(home.replace(PROBE_FILE, &[0]).and_then(|()| home.remove(PROBE_FILE)));
        self.host.elapsed().saturating_sub(start)
    }

    /// Waits until no time is `left`. A clock may be set meanwhile, so it asks again at each tick.
    pub async fn wait_out(&self, left: impl Fn() -> Duration) {
        while let left = left()
            && !left.is_zero()
        {
            self.host.sleep(left.min(self.tick())).await;
        }
    }

    /// Runs work that may block, on a clone of `handle`. It runs to its end even if the future is dropped.
    pub async fn blocking<H: Clone + Send + 'static, T: Send + 'static>(
        &self,
        handle: &H,
        work: impl FnOnce(&H) -> T + Send + 'static,
    ) -> T {
        let handle = handle.clone();
        self.host.blocking(move || work(&handle)).await
    }

    /// The same for work on the node's disks.
    pub async fn on_disk<T: Send + 'static>(&self, work: impl FnOnce(&Storage) -> T + Send + 'static) -> T {
        self.blocking(&self.storage, work).await
    }
}
