//! The power fails after consensus has stored a final block, and before it has stored the seal.

use std::time::Duration;
use stepwise_chain::History;
use stepwise_sim::cluster::{BLOCK_TIME, simulate};

const SYNC: Duration = Duration::from_millis(40);

/// Without that seal it could offer no state, though it may be the only validator that has one.
#[test]
fn a_validator_that_restarts_alone_can_prove_its_last_block() {
    for moment in 0..16 {
        simulate(1, async |cluster| {
            let all = [0, 1, 2, 3];
            cluster.all_vote(&all).await;
            cluster.sites[3].machine.slow_down_disk("", SYNC);
            let next = cluster.held(0) + 1;
            cluster.node(0).heights().wait_for(|height| *height >= next).await.map(drop).unwrap();
            cluster.host().sleep(SYNC / 2 * moment).await;
            cluster.crash(3).await;
            cluster.split(&[&[0, 1, 2], &[3]]);
            cluster.start(3).await;
            cluster.pass(3 * BLOCK_TIME).await;
            let (held, disks) = (cluster.held(3), cluster.sites[3].folders.copy().disks());
            let seal = History::open(disks.history, Default::default()).unwrap().seal(held).unwrap();
            assert!(seal.is_some(), "block {held} has no seal after a cut at moment {moment}");
            cluster.sim.heal();
            cluster.all_vote(&all).await;
        });
    }
}
