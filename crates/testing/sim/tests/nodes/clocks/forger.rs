//! A leader that stamps its blocks in the future.

use super::*;
use futures::future::BoxFuture;
use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering},
};
use stepwise_consensus::{Ancestors, App};
use stepwise_types::{Block, Seal};

/// It stamps its blocks an hour ahead, and counts them. It votes to notarize every block, and to finalize none.
struct Forger(Arc<dyn App>, Arc<AtomicU32>);

impl App for Forger {
    fn propose(&self, ancestors: Ancestors, parent: Hash) -> BoxFuture<'_, Option<Block>> {
        Box::pin(async move {
            let mut block = self.0.propose(ancestors, parent).await?;
            block.header.time_ms += HOUR as u64;
            self.1.fetch_add(1, Ordering::Relaxed);
            Some(block)
        })
    }

    fn verify(&self, _: Arc<Block>, _: Ancestors) -> BoxFuture<'_, bool> {
        Box::pin(std::future::pending())
    }

    fn finalized(&self, block: Arc<Block>, seal: Option<Seal>) -> BoxFuture<'_, ()> {
        self.0.finalized(block, seal)
    }

    fn entered(&self, view: u64) {
        self.0.entered(view);
    }
}

async fn start_forger(cluster: &mut Cluster) -> Arc<AtomicU32> {
    let forged = Arc::<AtomicU32>::default();
    let count = forged.clone();
    cluster.kill(3).await;
    cluster.sites[3].wrap = Some(Arc::new(move |_, app| Arc::new(Forger(app, count.clone()))));
    cluster.start(3).await;
    forged
}

/// Two have voted to finalize, and so cannot give up the view.
#[test]
fn a_validator_gives_in_to_a_notarized_stamp_that_the_chain_waits_for() {
    simulate(28, async |cluster| {
        start_forger(cluster).await;
        cluster.reach(height(cluster) + 8, &[0, 1, 2]).await;
        cluster.accept_clocks(&[1, 2], HOUR);
        let first = height(cluster);
        cluster.reach(first + 8, &[0, 1, 2]).await;
        let now = cluster.host().now_ms() as i64;
        assert!((first..first + 8).any(|height| stamp(cluster, height) > now), "no vote was split");
    });
}

#[test]
fn a_byzantine_leaders_stamp_does_not_become_final_though_its_view_outlasts_every_timeout() {
    simulate(27, async |cluster| {
        let forged = start_forger(cluster).await;
        cluster.until("a forged stamp", || forged.load(Ordering::Relaxed) > 0).await;
        cluster.pass(BLOCK_TIME / 4).await;
        let first = height(cluster);
        cluster.split(&[&[0, 1], &[2, 3]]);
        cluster.pass(20 * BLOCK_TIME).await;
        cluster.sim.heal();
        cluster.reach(first + 5, &[0, 1, 2]).await;
        let now = cluster.host().now_ms() as i64;
        assert!((first..=height(cluster)).all(|height| stamp(cluster, height) <= now));
    });
}
