//! A migration that is staged in the background, and adopted by blocks.

use crate::cluster::{Cluster, simulate};
use stepwise_types::Phase;

const ALL: &[usize] = &[0, 1, 2, 3];

fn staged(cluster: &Cluster, index: usize) -> Vec<u32> {
    cluster.node(index).staging().staged.into_iter().map(|(_, steps)| steps).collect()
}

#[test]
fn validators_stage_from_the_block_before_h_and_a_silent_ones_report_lapses() {
    simulate(30, async |cluster| {
        let enactment = cluster.upgrade().await;
        cluster.reach(enactment - 2, ALL).await;
        assert_eq!(staged(cluster, 0), [0; 4]);
        cluster.reach(enactment, ALL).await;
        assert!(staged(cluster, 0).iter().all(|&steps| steps > 0), "{:?}", staged(cluster, 0));
        // The operators' ceiling holds the pace, and no validator does.
        assert_eq!(cluster.node(0).staging().held_by, None);

        cluster.crash(3).await;
        cluster.traffic(4, &[0, 1, 2]).await;
        assert_eq!((cluster.phase(0), staged(cluster, 0).len()), (Some(Phase::Migrating), 3));
        cluster.start(3).await;
        cluster.until("heard again", || staged(cluster, 0).len() == 4).await;
        cluster.until("finished", || cluster.phase(3) == Some(Phase::Finished)).await;
        cluster.settle(ALL).await;
    });
}
