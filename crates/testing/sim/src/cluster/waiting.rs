//! Lets simulated time pass until the nodes have done something.

use super::{BLOCK_TIME, Cluster};
use std::time::Duration;
use stepwise_types::{Height, Phase};

impl Cluster {
    /// Lets time pass. As under a service manager, a process that ends is started again.
    pub async fn pass(&self, time: Duration) {
        let end = self.host().elapsed() + time;
        while self.host().elapsed() < end {
            self.host().sleep(Duration::from_millis(50)).await;
            for (index, site) in self.sites.iter().enumerate() {
                if site.endpoint.has_ended() {
                    self.crash(index).await;
                    self.start(index).await;
                }
            }
        }
    }

    /// Waits for up to five simulated minutes.
    pub async fn until(&self, what: &str, holds: impl Fn() -> bool) {
        for _ in 0..6000 {
            if holds() {
                return;
            }
            self.pass(Duration::from_millis(50)).await;
        }
        let health: Vec<_> =
            self.sites.iter().map(|site| site.endpoint.node().map(|node| node.health())).collect();
        panic!("never {what}: {health:#?}");
    }

    /// The height at which a node serves, if it does.
    pub fn height(&self, index: usize) -> Option<Height> {
        Some(self.node(index).serving().ok()?.height())
    }

    /// The last block that a node holds, whether or not it serves.
    pub fn held(&self, index: usize) -> Height {
        *self.node(index).heights().borrow()
    }

    /// The migration's phase on a node, if that serves.
    pub fn phase(&self, index: usize) -> Option<Phase> {
        Some(self.node(index).serving().ok()?.header().migration.phase)
    }

    /// Waits until these nodes serve this height or a later one.
    pub async fn reach(&self, height: Height, nodes: &[usize]) {
        let what = format!("reached {height} on {nodes:?}");
        self.until(&what, || nodes.iter().all(|&index| self.height(index) >= Some(height))).await;
    }

    /// Waits until these validators have made more blocks, and each votes and could be needed.
    pub async fn all_vote(&self, nodes: &[usize]) {
        self.reach(0, nodes).await;
        self.reach(nodes.iter().map(|&index| self.held(index)).max().unwrap() + 2, nodes).await;
        let votes = |&index: &usize| self.node(index).health().voting && !self.node(index).is_rejoining();
        self.until(&format!("saw {nodes:?} vote"), || nodes.iter().all(votes)).await;
    }

    /// Lets a block time pass, and checks that a node answers from no block that is over 22 s behind node 0's.
    pub async fn serves_nothing_old(&self, index: usize) {
        self.pass(BLOCK_TIME).await;
        let lag = self.height(index).map(|height| self.height(0).unwrap().saturating_sub(height));
        assert!(lag <= Some(11), "it serves {lag:?} blocks behind");
    }
}
