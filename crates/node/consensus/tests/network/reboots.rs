//! Reboots of machines that are their own witnesses. Every run also fails on a fork or a double vote.

use crate::{
    cluster::{BLOCK_TIME, Backup, Cluster, HOUR, Node, run, run_started},
    coming_back::next_vote,
    random_faults::for_seeds,
    terms::{add_machines, reach, schedule},
};
use std::time::Duration;
use stepwise_consensus::Wait;
use stepwise_host::sim::Choice;

const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);

/// Checks that a validator without a mark stays out of a chain that needs it, and says why. Then it vouches for it.
async fn waits_for_a_word(cluster: &Cluster, index: usize) {
    let votes = cluster.votes_of(index);
    cluster.sleep(5 * MINUTE).await;
    assert_eq!(cluster.votes_of(index), votes);
    let wait = cluster.nodes[index].status().unwrap().wait.unwrap();
    assert!(matches!(wait, Wait::Needed(_)) && wait.to_string().contains("`stepwise node vouch`"), "{wait}");
    cluster.vouch([index]).await;
}

#[test]
fn after_a_power_cut_on_all_nothing_is_signed_or_served_until_a_quorum_is_vouched_for() {
    for_seeds(0..8, |seed| {
        run_started(seed, 4, async |cluster| {
            next_vote(cluster, 0, |choice| matches!(choice, Choice::Notarize(_))).await;
            cluster.sleep(Duration::from_millis(4 * seed)).await;
            cluster.reboot(0..4).await;
            cluster.sleep(MINUTE).await;
            let running = 0..3 + seed as usize % 2;
            cluster.start(running.clone());
            cluster.stays_silent(if seed < 2 { HOUR } else { MINUTE }).await;
            cluster.assert_waits(running.clone(), Wait::Unmarked, running.clone());
            for index in 0..3 {
                cluster.stays_silent(MINUTE).await;
                cluster.vouch([index]).await;
            }
            if !running.contains(&3) {
                cluster.stays_silent(MINUTE).await;
                cluster.assert_waits(running, Wait::Silent, 3..4);
                cluster.start([3]);
            }
            assert!(cluster.advance(1).await <= 3 * BLOCK_TIME);
            cluster.advance(2).await;
            cluster.all_sign().await;
        });
    });
}

#[test]
fn up_to_f_rejoin_with_no_person_and_are_counted_on_only_once_they_vote() {
    for size in [4, 7] {
        run_started(6, size, async |cluster| {
            for first in 0..size {
                let rebooted = (first..first + size / 3).map(|index| index % size);
                cluster.reboot(rebooted.clone()).await;
                cluster.start(rebooted);
                let status = || cluster.nodes[first].status();
                cluster.until("answers", || status().is_some_and(|status| status.tip.is_some())).await;
                cluster.sleep(SECOND).await;
                assert!(status().is_some_and(|it| !it.dependable && !it.signing && it.wait.is_none()));
                let all_count = || cluster.nodes.iter().all(|node| node.status().unwrap().dependable);
                assert!(cluster.until("all are dependable", all_count).await <= 3 * BLOCK_TIME);
                assert!(cluster.all_sign().await < SECOND);
            }
        });
    }
}

#[test]
fn a_validator_that_the_quorum_needs_resumes_once_it_is_vouched_for() {
    for (seed, downtime) in [(0, Duration::ZERO), (1, Duration::ZERO), (2, 5 * SECOND), (3, MINUTE)] {
        run_started(seed, 4, async |cluster| {
            cluster.crash([3]).await;
            cluster.advance(3 + seed).await;
            cluster.sleep(SECOND).await;
            cluster.reboot([0]).await;
            cluster.sleep(downtime).await;
            cluster.start([0]);
            waits_for_a_word(cluster, 0).await;
            assert!(cluster.advance(1).await <= 3 * BLOCK_TIME);
        });
    }
}

#[test]
fn a_chain_that_stalls_just_after_a_join_goes_on_once_the_joiner_is_vouched_for() {
    run_started(5, 4, async |cluster| {
        cluster.reboot([0]).await;
        cluster.advance(20).await;
        cluster.start([0]);
        cluster.until("it catches up", || cluster.nodes[0].height() == cluster.height()).await;
        assert!(!cluster.nodes[0].is_signing());
        cluster.crash([1]).await;
        waits_for_a_word(cluster, 0).await;
        cluster.advance(3).await;
    });
}

#[test]
fn a_leader_with_an_old_disk_stays_silent_until_the_others_go_on() {
    run_started(6, 4, async |cluster| {
        cluster.crash([3]).await;
        cluster.turn_of(1).await;
        cluster.sleep(SECOND).await;
        let backup = cluster.nodes[1].backup();
        cluster.partition(&[1], &[0, 2]);
        next_vote(cluster, 1, |choice| matches!(choice, Choice::Notarize(_))).await;
        cluster.reboot([1]).await;
        cluster.sleep(10 * SECOND).await;
        cluster.nodes[1].restore(&backup);
        cluster.sim.heal();
        let votes = cluster.votes_of(1);
        cluster.start([1]);
        cluster.sleep(5 * MINUTE).await;
        assert_eq!(cluster.votes_of(1), votes);
        cluster.start([3]);
        cluster.advance(3).await;
        cluster.all_sign().await;
    });
}

#[test]
fn one_disk_may_be_old_or_empty_if_the_others_are_vouched_for() {
    for seed in 0..6 {
        run_started(seed, 4, async |cluster| {
            let backup = if seed == 0 { Backup::default() } else { cluster.nodes[2].backup() };
            cluster.advance(seed).await;
            next_vote(cluster, 2, |choice| matches!(choice, Choice::Finalize(_))).await;
            cluster.reboot(0..4).await;
            cluster.nodes[2].restore(&backup);
            cluster.start(0..4);
            cluster.stays_silent(MINUTE).await;
            cluster.vouch([0, 1, 3]).await;
            cluster.advance(3).await;
            cluster.all_sign().await;
        });
    }
}

#[test]
fn a_validator_that_slept_through_several_changes_completes_a_quorum_once_it_is_vouched_for() {
    run(3, 4, BLOCK_TIME, async |cluster| {
        add_machines(cluster, 2);
        for (first_height, members) in [(5, [0, 1, 2, 4]), (7, [0, 1, 4, 5]), (9, [0, 2, 4, 5])] {
            schedule(cluster, first_height, members);
        }
        cluster.start(0..6);
        reach(cluster, 3).await;
        cluster.reboot([0]).await;
        reach(cluster, 11).await;
        cluster.crash([2]).await;
        cluster.start([0]);
        waits_for_a_word(cluster, 0).await;
        cluster.advance(3).await;
    });
}

#[test]
fn newcomers_that_have_lost_their_first_marks_replace_every_validator() {
    run_started(4, 4, async |cluster| {
        add_machines(cluster, 4);
        cluster.nodes[4..].iter().for_each(|node| node.witness.set(None));
        cluster.crash(0..4).await;
        schedule(cluster, cluster.height() + 5, 4..8);
        cluster.start(0..8);
        cluster.advance(8).await;
    });
}

#[test]
fn all_may_reboot_again_at_any_point_after_they_are_vouched_for() {
    run_started(4, 4, async |cluster| {
        for uptime_ms in (0..1500).step_by(60).chain([20_000]).chain((0..1500).step_by(60)) {
            cluster.reboot(0..4).await;
            cluster.vouch(0..4).await;
            cluster.start(0..4);
            cluster.sleep(Duration::from_millis(uptime_ms)).await;
        }
        cluster.reboot(0..4).await;
        cluster.start(0..4);
        cluster.stays_silent(MINUTE).await;
        cluster.vouch(0..3).await;
        cluster.advance(3).await;
        cluster.all_sign().await;
    });
}

#[test]
fn all_may_reboot_at_any_point_of_a_change_if_the_latest_homes_are_vouched_for() {
    for_seeds(0..24, |seed| {
        run(seed, 4, BLOCK_TIME, async |cluster| {
            add_machines(cluster, 1);
            schedule(cluster, 4, 1..5);
            cluster.start(0..5);
            reach(cluster, 2).await;
            let backup = &[None, Some(cluster.nodes[1].backup()), Some(Backup::default())][seed as usize % 3];
            let point = Duration::from_millis([0, 210, 230, 300, 420, 500, 900, 6400][seed as usize / 3]);
            cluster.sleep(BLOCK_TIME - SECOND / 5 + point).await;
            cluster.reboot(0..5).await;
            backup.iter().for_each(|backup| cluster.nodes[1].restore(backup));
            cluster.start(0..5);
            cluster.stays_silent(MINUTE).await;
            cluster.vouch((0..5).filter(|&index| index != 1 || backup.is_none())).await;
            reach(cluster, 7).await;
            let signs = |node: &Node| node.is_signing() && node.height() >= 7;
            cluster.until("they sign", || cluster.nodes[1..].iter().all(signs)).await;
        });
    });
}
