//! A node that is far behind takes the faster way, and loses no history by it.

use std::time::Duration;
use stepwise_producer::Effort;
use stepwise_sim::cluster::{BLOCK_TIME, Cluster, genesis_of, simulate, simulate_from};
use stepwise_state::Disk;
use stepwise_types::{Height, Protocol};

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

#[test]
fn a_state_that_is_given_up_for_lack_of_room_is_not_kept_open_and_the_blocks_stay() {
    lose_power_in_a_download(false);
}

#[test]
fn a_state_stays_for_the_download_on_a_disk_of_two_states_and_so_do_the_blocks() {
    lose_power_in_a_download(true);
}

fn lose_power_in_a_download(has_room: bool) {
    simulate_from(genesis_of(20_000, 6_000_000, 1_000_000), Protocol::newest(), 4, 43, async |cluster| {
        let backup = cluster.sites[3].folders.copy();
        cluster.traffic(90, &[0, 1, 2]).await;
        cluster.crash(3).await;
        let (disk, history) = (backup.state.clone(), backup.history.clone());
        cluster.sites[3].folders = backup;
        cluster.start(3).await;
        let cost = |effort| if let Effort::Commit { .. } = effort { BLOCK_TIME / 4 } else { Duration::ZERO };
        cluster.node(3).model_costs(cost);
        cluster.until("opened", || cluster.node(3).health().header.is_some()).await;
        let size = disk.used_bytes();
        disk.set_capacity(Some(if has_room { size * 2 } else { size * 21 / 20 }));
        cluster.sim.set_delay(Duration::from_millis(100)..=Duration::from_millis(120));
        let is_downloading = || history.read("installing").is_ok_and(|marker| marker == b"2 download\n");
        cluster.until("gave up its state", is_downloading).await;
        assert_eq!(disk.used_bytes() >= size / 2, has_room);
        assert_eq!(disk.removed_but_open_bytes(), 0);

        // The power fails in the middle of the download.
        cluster.crash(3).await;
        disk.set_capacity(None);
        cluster.start(3).await;
        cluster.settle(&[0, 3]).await;
        assert_eq!(cluster.node(3).history().unwrap().first(), Some(1));
    });
}

#[test]
fn consensus_keeps_only_a_few_of_the_blocks_that_a_slow_validator_has_not_run() {
    simulate(44, async |cluster| {
        cluster.node(3).model_costs(|effort| match effort {
            Effort::Commit { .. } => 1000 * BLOCK_TIME,
            _ => Duration::ZERO,
        });
        let mut sizes = Vec::new();
        for _ in 0..3 {
            cluster.reach(cluster.height(0).unwrap() + 50, &[0]).await;
            sizes.push([0, 3].map(|index| cluster.sites[index].machine.disk_image().bytes()));
        }
        let [level, lagging] = sizes[2];
        assert!(lagging < 3 * level, "{sizes:?}");
    });
}

#[test]
fn validators_that_were_left_behind_vote_again_even_if_the_chain_has_stopped_for_them() {
    for (seed, slow) in [(45, &[3][..]), (46, &[2, 3]), (47, &[0, 1, 2, 3])] {
        simulate(seed, async |cluster| {
            let (host, until) = (cluster.host().clone(), cluster.host().elapsed() + 100 * BLOCK_TIME);
            let cost = move |effort| match effort {
                Effort::Commit { .. } if host.elapsed() < until => 5 * BLOCK_TIME,
                _ => Duration::ZERO,
            };
            slow.iter().for_each(|&index| cluster.node(index).model_costs(cost.clone()));
            cluster.pass(95 * BLOCK_TIME).await;
            cluster.crash(0).await;
            cluster.all_vote(&[1, 2, 3]).await;
            cluster.traffic(3, &[1, 2, 3]).await;
            cluster.settle(&[1, 2, 3]).await;
        });
    }
}
