//! A node that is far behind takes the faster way, and loses no history by it.

use crate::cluster::{BLOCK_TIME, Cluster, simulate};
use std::time::Duration;
use stepwise_producer::Effort;
use stepwise_types::Height;

/// Puts a node back by 90 blocks, which cost it `each`. Gives the blocks that it ran, and those until it was level.
async fn put_back(cluster: &mut Cluster, index: usize, each: Duration) -> (usize, Height) {
    let backup = cluster.sites[index].folders.copy();
    cluster.traffic(90, &[0, 1, 2]).await;
    cluster.crash(index).await;
    cluster.sites[index].folders = backup;
    let returned = cluster.height(0).unwrap();
    cluster.start(index).await;
    let cost = move |effort| if let Effort::Commit { .. } = effort { each } else { Duration::ZERO };
    cluster.node(index).model_costs(cost);
    cluster.reach(returned, &[index]).await;
    let waited = cluster.height(0).unwrap() - returned;

    cluster.settle(&[0, index]).await;
    let block = |index, height| cluster.node(index).history().unwrap().block(height).unwrap();
    assert!((1..=returned).all(|height| block(index, height) == Some(block(0, height).unwrap())));
    ((1..=returned).filter_map(|height| cluster.node(index).work(height)).count(), waited)
}

#[test]
fn a_validator_with_an_old_disk_is_level_within_ten_blocks_and_votes_again() {
    simulate(40, async |cluster| {
        let (ran, waited) = put_back(cluster, 3, BLOCK_TIME / 4).await;
        assert!(ran < 10 && waited <= 10, "it ran {ran} blocks, and was level after {waited}");
        cluster.until("voting", || !cluster.node(3).is_rejoining()).await;
        cluster.crash(1).await;
        cluster.traffic(3, &[0, 2, 3]).await;
    });
}

#[test]
fn a_short_backlog_is_run() {
    simulate(41, async |cluster| assert!(put_back(cluster, 3, BLOCK_TIME / 20).await.0 >= 89));
}

#[test]
fn a_follower_runs_every_block() {
    simulate(42, async |cluster| {
        let follower = cluster.add(Default::default());
        cluster.start(follower).await;
        cluster.reach(3, &[follower]).await;
        assert!(put_back(cluster, follower, BLOCK_TIME / 4).await.0 >= 89);
    });
}
