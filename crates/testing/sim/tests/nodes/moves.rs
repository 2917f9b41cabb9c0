//! Validators move to other machines, and nobody edits the others' settings.

use std::time::Duration;
use stepwise_sim::cluster::{Cluster, keys_of, simulate};
use stepwise_state::{Disk, MemDisk};

const ALL: &[usize] = &[0, 1, 2, 3];

async fn move_and_vote(cluster: &mut Cluster, index: usize, running: &[usize]) {
    cluster.relocate(index).await;
    cluster.start(index).await;
    cluster.all_vote(running).await;
}

#[test]
fn validators_that_have_all_moved_meet_again_after_a_loss_of_power() {
    move_all_and_lose_power(true);
}

#[test]
fn validators_that_have_all_moved_and_lost_their_marks_meet_again_once_they_are_vouched_for() {
    move_all_and_lose_power(false);
}

fn move_all_and_lose_power(keeps_marks: bool) {
    simulate(1, async |cluster| {
        for &index in ALL {
            move_and_vote(cluster, index, ALL).await;
        }
        cluster.crash_all(ALL).await;
        ALL.iter().filter(|_| !keeps_marks).for_each(|&index| cluster.lose_mark(index));
        cluster.start_all(&ALL[1..]).await;
        if !keeps_marks {
            cluster.stay_silent_until_vouched_for(&ALL[1..]).await;
            let have_met = || ALL[1..].iter().all(|&index| cluster.node(index).health().connected.len() == 2);
            cluster.until("they had met", have_met).await;
            // Their words wait for its answer.
            cluster.start(0).await;
        }
        cluster.all_vote(&ALL[1..]).await;
    });
}

#[test]
fn a_validator_that_missed_two_moves_is_found_while_the_only_one_that_stayed_is_down() {
    // In the order of their keys, the first is the end that dials the second and the fourth.
    let mut order = [0, 1, 2, 3];
    order.sort_by_key(|&index| keys_of(index).identity.public());
    let (absent, movers, unmoved) = (order[0], [order[1], order[3]], order[2]);
    simulate(2, async |cluster| {
        cluster.crash(absent).await;
        for mover in movers {
            move_and_vote(cluster, mover, &[movers[0], movers[1], unmoved]).await;
        }
        cluster.crash(unmoved).await;
        cluster.start(absent).await;
        cluster.all_vote(&[movers[0], movers[1], absent]).await;
    });
}

#[test]
fn a_founder_that_lost_its_disks_learns_where_a_newcomer_has_moved() {
    simulate(3, async |cluster| {
        let (new, all) = (cluster.newcomers(1, ALL).await, &[0, 1, 2, 3, 4]);
        cluster.change(all, &new, &[]).await;
        move_and_vote(cluster, 4, all).await;
        for &founder in ALL {
            cluster.crash(founder).await;
            cluster.wipe(founder);
            cluster.start(founder).await;
            cluster.all_vote(all).await;
        }
    });
}

#[test]
fn a_second_move_counts_though_the_new_machines_clock_is_behind() {
    simulate(4, async |cluster| {
        move_and_vote(cluster, 3, ALL).await;
        cluster.relocate(3).await;
        // Only its peers know of the first move.
        cluster.sites[3].folders.home = MemDisk::default();
        cluster.sites[3].machine.set_clock_offset_ms(-3_600_000);
        cluster.start(3).await;
        cluster.until("connected", || cluster.node(3).health().peers == 3).await;
        let (record, address) = (
            || cluster.sites[0].folders.home.read("moves").unwrap_or_default(),
            cluster.sites[3].settings.address.clone().unwrap(),
        );
        cluster.until("stored", || record().windows(address.len()).any(|it| it == address.as_bytes())).await;
    });
}

#[test]
fn corrected_peers_are_found_though_older_addresses_were_announced() {
    simulate(5, async |cluster| {
        for &index in ALL {
            move_and_vote(cluster, index, ALL).await;
        }
        for &index in ALL {
            cluster.relocate(index).await;
        }
        let peers = cluster.addresses(0..4);
        for site in &mut cluster.sites {
            (site.settings.address, site.settings.peers) = (None, peers.clone());
        }
        cluster.start_all(ALL).await;
        cluster.all_vote(ALL).await;
        cluster.until("connected", || ALL.iter().all(|&it| cluster.node(it).health().peers == 3)).await;
        // A link that is up is left alone.
        for _ in 0..600 {
            cluster.pass(Duration::from_millis(100)).await;
            assert!(ALL.iter().all(|&index| cluster.node(index).health().peers == 3));
        }
    });
}
