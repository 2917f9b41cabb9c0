//! A change of roster, and then an ordinary fault.

use std::time::Duration;
use stepwise_sim::cluster::{BLOCK_TIME, Cluster, Folders, simulate, simulate_with};

const FOUNDERS: &[usize] = &[0, 1, 2, 3];

#[test]
fn a_crash_of_all_between_an_epochs_last_block_and_its_seal_stops_nothing() {
    simulate(1, async |cluster| {
        let new = cluster.newcomers(1, FOUNDERS).await;
        let (last, all) = (cluster.schedule(0, &new, &[]).await, &[0, 1, 2, 3, 4]);
        cluster.lock_in(0, last).await;
        cluster.until("level", || all.iter().all(|&index| cluster.held(index) == last - 1)).await;
        let stall = |time| cluster.sites.iter().for_each(|site| site.machine.slow_down_disk("-seals", time));
        stall(10 * BLOCK_TIME);
        cluster.pass(2 * BLOCK_TIME).await;
        assert!(all.iter().all(|&index| cluster.held(index) == last - 1));
        cluster.crash_all(all).await;
        stall(Duration::ZERO);
        cluster.start_all(all).await;
        cluster.reach(last + 2, all).await;
    });
}

#[test]
fn the_next_roster_fetches_an_epochs_last_blocks_from_those_who_left() {
    simulate(2, async |cluster| {
        let leavers = cluster.newcomers(3, FOUNDERS).await;
        cluster.change(&[0, 4, 5, 6], &leavers, &[1, 2, 3]).await;
        let (new, next) = (cluster.newcomers(3, FOUNDERS).await, &[0, 7, 8, 9]);
        let last = cluster.schedule(0, &new, &leavers).await;
        cluster.lock_in(0, last).await;
        cluster.crash_all(next).await;
        cluster.until("ended", || leavers.iter().all(|&index| cluster.held(index) == last)).await;
        // Each learns of the handover before it gets the block.
        let handovers = cluster.node(4).epochs().unwrap();
        for &index in next {
            cluster.open(index).learn(&Vec::from_iter(handovers.handovers().cloned())).unwrap();
        }
        cluster.crash_all(&leavers).await;
        cluster.start_all(next).await;
        cluster.pass(3 * BLOCK_TIME).await;
        cluster.start_all(&leavers).await;
        cluster.reach(last + 2, next).await;
    });
}

#[test]
fn a_handover_whose_block_is_final_only_on_a_dead_validator_stops_nothing() {
    simulate(3, async |cluster| {
        let new = cluster.newcomers(1, FOUNDERS).await;
        let (last, rest) = (cluster.schedule(0, &new, &[]).await, &[1, 2, 3, new[0]]);
        cluster.lock_in(0, last).await;
        cluster.crash_all(&[3, new[0]]).await;
        cluster.crash_after_voting(&[1, 2]).await;
        cluster.until("ended", || cluster.held(0) == last).await;
        let epochs = cluster.node(0).epochs().unwrap();
        cluster.crash(0).await;
        assert!(rest.iter().all(|&index| cluster.open(index).history().last() < Some(last)));
        cluster.open(3).learn(&Vec::from_iter(epochs.handovers().cloned())).unwrap();
        cluster.start_all(rest).await;
        cluster.reach(last + 2, rest).await;
    });
}

#[test]
fn a_validator_that_missed_a_removal_waits_only_for_a_quorum_of_those_who_stay() {
    simulate_with(7, 3, async |cluster| {
        cluster.crash(0).await;
        cluster.change(&[1, 2, 3], &[], &[4, 5, 6]).await;
        cluster.crash_all(&[1, 2, 3]).await;
        cluster.start(0).await;
        cluster.pass(2 * BLOCK_TIME).await;
        cluster.start_all(&[1, 2]).await;
        cluster.all_vote(&[0, 1, 2]).await;
    });
}

#[test]
fn damage_heals_in_a_roster_that_is_smaller_than_the_founders_quorum() {
    simulate_with(7, 4, async |cluster| {
        cluster.change(FOUNDERS, &[], &[4, 5, 6]).await;
        cluster.damage(0);
        cluster.all_vote(FOUNDERS).await;
    });
}

/// Three validators keep failing, and the fourth brings them old blocks. Those look new by the slow clock.
#[test]
fn a_slow_clock_makes_no_failing_validator_of_a_smaller_roster_discard_its_vote_record() {
    simulate_with(7, 4, async |cluster| {
        cluster.change(FOUNDERS, &[], &[4, 5, 6]).await;
        cluster.crash_all(FOUNDERS).await;
        let behind = Vec::from_iter(cluster.sites.iter().map(|site| site.folders.copy()));
        cluster.start_all(FOUNDERS).await;
        cluster.all_vote(FOUNDERS).await;
        cluster.reach(cluster.held(0) + 6, FOUNDERS).await;
        cluster.crash_all(FOUNDERS).await;
        for (site, folders) in cluster.sites.iter_mut().zip(behind).take(3) {
            (site.folders, site.failed_runs) = (folders, 4);
        }
        cluster.sites[0].machine.set_clock_offset_ms(-3_600_000);
        cluster.start_all(&[0, 1, 2]).await;
        cluster.pass(2 * BLOCK_TIME).await;
        cluster.start(3).await;
        cluster.pass(30 * BLOCK_TIME).await;
        assert!(cluster.node(0).testify().await.unwrap().is_intact);
    });
}

#[test]
fn a_damaged_validator_that_missed_replacements_finds_its_new_peers() {
    simulate(5, async |cluster| {
        cluster.damage(0);
        cluster.pass(BLOCK_TIME / 2).await;
        cluster.crash(0).await;
        let new = cluster.newcomers(2, FOUNDERS).await;
        cluster.change(&[1, 4, 5], &new, &[2, 3]).await;
        cluster.start(0).await;
        cluster.all_vote(&[0, 1, 4, 5]).await;
    });
}

#[test]
fn founders_that_have_left_do_not_keep_a_validator_from_fetching_the_state() {
    simulate(6, async |cluster| {
        cluster.keep_little_history().await;
        cluster.crash(0).await;
        let new = cluster.newcomers(3, FOUNDERS).await;
        cluster.change(&new, &new, &[1, 2, 3]).await;
        let needed = cluster.open(0).state().unwrap().height() + 1;
        while new.iter().any(|&index| cluster.node(index).history().unwrap().block(needed).unwrap().is_some())
        {
            cluster.traffic(4, &new).await;
        }
        cluster.crash(6).await;
        let listed = cluster.addresses(new);
        cluster.sites[0].settings.peers.extend(listed);
        cluster.start(0).await;
        cluster.all_vote(&[0, 4, 5]).await;
    });
}

/// Replaces all founders while a follower watches, and then lets copies of their old homes seal other blocks.
async fn revive_founders(cluster: &mut Cluster, stops_before_the_change: bool) -> usize {
    cluster.crash_all(FOUNDERS).await;
    let copies = [0, 1, 2, 3].map(|index| cluster.back_up(index));
    cluster.start_all(FOUNDERS).await;
    let new = cluster.newcomers(4, FOUNDERS).await;
    let follower = cluster.add(Folders::default());
    cluster.sites[follower].settings.upstream = vec![0, 4];
    cluster.start(follower).await;
    let last = cluster.schedule(0, &new, FOUNDERS).await;
    cluster.reach(if stops_before_the_change { last - 10 } else { last + 1 }, &[follower]).await;
    cluster.crash(follower).await;
    cluster.reach(last + 2, &new).await;
    cluster
        .open(follower)
        .learn(&Vec::from_iter(cluster.node(4).epochs().unwrap().handovers().cloned()))
        .unwrap();

    cluster.crash_all(FOUNDERS).await;
    let machines = Vec::from_iter(cluster.sites.iter().map(|site| site.machine.clone()));
    cluster.sim.partition(&machines[..4], &machines[4..]);
    copies.iter().enumerate().for_each(|(index, copy)| cluster.return_to(index, copy));
    cluster.start_all(FOUNDERS).await;
    cluster.reach(last - 8, &[0]).await;
    follower
}

#[test]
fn validators_that_have_left_cannot_halt_a_follower_that_knows_it() {
    for is_behind in [false, true] {
        simulate(7, async |cluster| {
            let follower = revive_founders(cluster, is_behind).await;
            // At first only the former validator answers.
            cluster.crash(4).await;
            cluster.start(follower).await;
            for _ in 0..4 {
                cluster.pass(BLOCK_TIME).await;
                assert_eq!(cluster.node(follower).serving().err(), Some(stepwise_node::Unavailable::Syncing));
            }
            cluster.start(4).await;
            cluster.reach(cluster.held(5) + 10, &[follower]).await;
        });
    }
}

#[test]
fn a_flipped_bit_in_the_stored_peers_keeps_no_validator_from_the_newcomer() {
    simulate(30, async |cluster| {
        let (new, all) = (cluster.newcomers(1, FOUNDERS).await, &[0, 1, 2, 3, 4]);
        cluster.change(all, &new, &[]).await;
        let home = cluster.sites[0].folders.home.clone();
        // The count, a key, the mark of an address, its length and its text.
        for (offset, is_damaged) in
            [0, 3, 4, 35, 36, 37, 40, 41, 50].into_iter().zip([false, true].into_iter().cycle())
        {
            if is_damaged {
                cluster.damage(0);
            }
            assert!(home.flip("peers", offset));
            cluster.pass(BLOCK_TIME / 10).await;
            cluster.crash(0).await;
            cluster.start(0).await;
            cluster.all_vote(all).await;
            cluster.until("connected", || cluster.node(0).health().peers == 4).await;
        }
    });
}
