//! Large blocks among enough validators for each to decline some shards. Times are simulated.

use crate::cluster::{BLOCK_TIME, Cluster, run_started};
use std::{sync::atomic::Ordering::Relaxed, time::Duration};

/// A block takes six shards. A validator has its own, and wants those of the seven after it.
const SIZE: usize = 16;
const SHARD_BYTES: usize = 10_000;

fn with_large_blocks(test: impl AsyncFnOnce(&mut Cluster)) {
    run_started(1, SIZE, async |cluster| {
        cluster.sim.set_delay(Duration::from_millis(15)..=Duration::from_millis(16));
        cluster.nodes.iter().for_each(|node| node.behaviour.lock().body_bytes = 6 * SHARD_BYTES);
        cluster.advance(6).await;
        test(cluster).await;
    });
}

/// How many shards' worth of bytes a validator sends for a block, on average over the next few.
async fn shards_sent(cluster: &Cluster) -> usize {
    let hosts = Vec::from_iter(cluster.nodes.iter().map(|node| node.host.lock().clone().unwrap()));
    let sent = || hosts.iter().map(|host| host.traffic().unwrap().sent_bytes.load(Relaxed)).sum::<u64>();
    let before = sent();
    cluster.advance(2).await;
    (sent() - before) as usize / (2 * SIZE * SHARD_BYTES)
}

#[test]
fn a_validator_gets_only_a_few_more_shards_than_a_block_takes() {
    with_large_blocks(async |cluster| {
        let (height, view) = (cluster.height(), cluster.view());
        let sent = shards_sent(cluster).await;
        assert!((7..=9).contains(&sent), "{sent} of 15");
        assert!(cluster.longest_interval(0, height) <= BLOCK_TIME + Duration::from_millis(50));
        assert_eq!(cluster.view() - view, cluster.height() - height);
    });
}

#[test]
fn a_block_keeps_its_view_when_the_suppliers_of_a_needed_validator_fail() {
    // A frozen machine closes no connection, like one that withholds its shard.
    for is_frozen in [false, true] {
        with_large_blocks(async |cluster| {
            cluster.turn_of(8).await;
            cluster.sleep(BLOCK_TIME / 4).await;
            let (height, view) = (cluster.height(), cluster.view());
            match is_frozen {
                true => cluster.nodes[1..6].iter().for_each(|node| node.machine.set_paused(true)),
                false => cluster.crash(1..6).await,
            }
            cluster.until("a block", || cluster.nodes[0].height() > height).await;
            let delay = cluster.longest_interval(0, height) - BLOCK_TIME;
            assert!((BLOCK_TIME / 5..BLOCK_TIME / 3).contains(&delay), "{delay:?}");

            cluster.until("six more", || cluster.nodes[0].height() == height + 7).await;
            let ledger = cluster.nodes[0].ledger.lock().clone();
            let after = ledger[height as usize + 6].applied_at - ledger[height as usize - 1].applied_at;
            assert!(after <= 7 * BLOCK_TIME + delay + Duration::from_millis(200), "{after:?}");
            assert_eq!(cluster.view() - view, 7);
        });
    }
}

#[test]
fn a_validator_that_restarts_gets_its_shards_before_it_has_given_any_order() {
    with_large_blocks(async |cluster| {
        cluster.turn_of(8).await;
        cluster.crash(0..6).await;
        cluster.start([0]);
        cluster.advance(2).await;
        let height = cluster.nodes[0].height();
        cluster.advance(4).await;
        assert!(cluster.longest_interval(0, height + 1) <= BLOCK_TIME + Duration::from_millis(200));
    });
}
