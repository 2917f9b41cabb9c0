//! Attacks on the rules for starting to sign. Every run also fails on any double vote.

use crate::cluster::{BLOCK_TIME, Backup, Cluster, run, run_started};
use std::time::Duration;
use stepwise_host::sim::Choice;

const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);

fn last_view_voted(cluster: &Cluster, index: usize) -> u64 {
    cluster.votes_of(index).last().unwrap().view
}

/// Returns within a fraction of a network delay of the node's next vote of some kind.
pub async fn next_vote(cluster: &Cluster, index: usize, is_wanted: fn(&Choice) -> bool) {
    let count = || cluster.votes_of(index).iter().filter(|vote| is_wanted(&vote.choice)).count();
    let before = count();
    while count() == before {
        cluster.sleep(Duration::from_millis(2)).await;
    }
}

#[test]
fn a_new_chain_starts_promptly_with_up_to_f_absent() {
    for (size, absent) in [(4, &[][..]), (4, &[1]), (4, &[3]), (7, &[1, 2]), (7, &[3, 4])] {
        run(1, size, BLOCK_TIME, async |cluster| {
            cluster.start((0..size).filter(|index| !absent.contains(index)));
            let wait = cluster.advance(1).await;
            println!("{size} validators, {absent:?} absent: first block after {wait:?}");
            assert!(wait < BLOCK_TIME);
            cluster.start(absent.iter().copied());
            cluster.all_sign().await;
        });
    }
}

/// The liar answers two validators, which could begin at once with it, and not the third. Then it stops.
#[test]
fn a_liar_cannot_keep_a_validator_out_of_the_founding() {
    for (seed, head_start) in [(0, Duration::ZERO), (1, MINUTE)] {
        run(seed, 4, BLOCK_TIME, async |cluster| {
            cluster.start([0, 1]);
            cluster.sleep(head_start).await;
            cluster.partition(&[2], &[3]);
            cluster.start([2]);
            cluster.sleep(SECOND).await;
            cluster.start([3]);
            cluster.advance(1).await;
            cluster.crash([2]).await;
            cluster.advance(3).await;
        });
    }
}

#[test]
fn a_validator_that_never_makes_a_record_only_delays_the_founding() {
    run(2, 4, BLOCK_TIME, async |cluster| {
        // It hears one peer, and so no quorum.
        cluster.partition(&[3], &[1, 2]);
        cluster.start(0..4);
        assert!(cluster.advance(1).await < 3 * BLOCK_TIME);
    });
}

#[test]
fn nothing_is_signed_without_a_quorums_answer_or_before_catching_up() {
    run_started(2, 4, async |cluster| {
        cluster.crash([0]).await;
        let before = cluster.votes_of(0);
        cluster.partition(&[0], &[1, 2]);
        cluster.start([0]);
        cluster.sleep(MINUTE).await;
        assert_eq!(cluster.nodes[0].status().unwrap().tip, None);

        cluster.nodes[0].behaviour.lock().lagging = true;
        cluster.sim.heal();
        cluster.sleep(MINUTE).await;
        assert!(cluster.nodes[0].status().unwrap().tip.is_some());
        assert_eq!(cluster.votes_of(0), before);

        // It is muted, so its views cost no time.
        let height = cluster.nodes[1].height();
        cluster.advance(8).await;
        assert!(cluster.longest_interval(1, height) < BLOCK_TIME + SECOND / 2);

        cluster.nodes[0].behaviour.lock().lagging = false;
        cluster.all_sign().await;
    });
}

#[test]
fn a_restarted_validator_abstains_for_two_views() {
    run_started(3, 4, async |cluster| {
        cluster.turn_of(1).await;
        cluster.sleep(SECOND).await;
        let certified = cluster.view() - 1;
        cluster.crash([0]).await;
        cluster.start([0]);
        cluster.advance(5).await;
        let first = cluster.votes_of(0).into_iter().find(|vote| vote.view > certified).unwrap();
        assert_eq!(first.view, certified + 3);
    });
}

#[test]
fn a_cluster_that_lost_power_restarts_unattended() {
    for seed in 0..8 {
        run_started(seed, 4, async |cluster| {
            // From the proposal to just after its finalization, in steps.
            next_vote(cluster, 0, |choice| matches!(choice, Choice::Notarize(_))).await;
            cluster.sleep(Duration::from_millis(4 * seed)).await;
            cluster.crash(0..4).await;
            cluster.sleep(MINUTE).await;
            cluster.start(0..3 + seed as usize % 2);
            let wait = cluster.advance(1).await;
            println!("power loss, seed {seed}: final after {wait:?}");
            assert!(wait <= 3 * BLOCK_TIME);
            cluster.advance(2).await;
            cluster.all_sign().await;
        });
    }
}

#[test]
fn power_may_fail_again_at_any_point_of_the_restart() {
    run(4, 4, BLOCK_TIME, async |cluster| {
        for uptime_ms in (0..1500).step_by(60).chain([20_000]).chain((0..1500).step_by(60)) {
            cluster.start(0..4);
            cluster.sleep(Duration::from_millis(uptime_ms)).await;
            cluster.crash(0..4).await;
        }
        cluster.start(0..4);
        cluster.advance(3).await;
        cluster.all_sign().await;
    });
}

#[test]
fn a_validator_that_the_quorum_needs_resumes_from_its_record() {
    for (seed, downtime) in [(0, Duration::ZERO), (1, Duration::ZERO), (2, 5 * SECOND), (3, MINUTE)] {
        run_started(seed, 4, async |cluster| {
            cluster.crash([3]).await;
            cluster.advance(3 + seed).await;
            cluster.sleep(SECOND).await;
            let view = cluster.view();
            cluster.crash([0]).await;
            cluster.sleep(downtime).await;
            cluster.start([0]);
            let wait = cluster.advance(1).await;
            println!("needed, down for {downtime:?}: final after {wait:?}");
            assert!(wait <= 3 * BLOCK_TIME, "{wait:?}");
            let mut doubtful = cluster.votes_of(0);
            doubtful.retain(|vote| (view..view + 2).contains(&vote.view));
            assert_eq!(doubtful.iter().map(|vote| vote.choice).collect::<Vec<_>>(), [Choice::Nullify; 2]);
        });
    }
}

#[test]
fn an_abstainer_resumes_if_the_chain_stalls_meanwhile() {
    run_started(5, 4, async |cluster| {
        cluster.crash([0]).await;
        cluster.advance(20).await;
        cluster.start([0]);
        cluster.until("it catches up", || cluster.nodes[0].height() == cluster.height()).await;
        assert!(!cluster.nodes[0].is_signing());
        cluster.crash([1]).await;
        cluster.advance(3).await;
    });
}

/// The victim votes to finalize a view that then stalls, and loses the vote with its disk. Were it
/// to trust the disk, it would give that view up.
#[test]
fn an_old_or_empty_disk_stays_silent_on_a_stalled_chain() {
    for (seed, empty) in [(0, true), (1, false), (2, false)] {
        run_started(seed, 4, async |cluster| {
            cluster.sleep(SECOND).await;
            let backup = if empty { Backup::default() } else { cluster.nodes[0].backup() };
            cluster.crash([3]).await;
            cluster.advance(seed).await;
            cluster.nodes[1].behaviour.lock().work = 2 * MINUTE;
            cluster.nodes[2].behaviour.lock().work = SECOND;
            next_vote(cluster, 0, |choice| matches!(choice, Choice::Finalize(_))).await;
            cluster.sleep(SECOND / 10).await;
            let before = cluster.votes_of(0);
            // The second start finds a journal again, which is still no record.
            for restore in [true, false] {
                cluster.reboot([0]).await;
                if restore {
                    cluster.nodes[0].restore(&backup);
                }
                cluster.start([0]);
                cluster.sleep(MINUTE).await;
                assert_eq!(cluster.votes_of(0), before);
            }
            cluster.nodes[1].behaviour.lock().work = Duration::ZERO;
            cluster.start([3]);
            cluster.advance(3).await;
            cluster.all_sign().await;
        });
    }
}

/// The leader's proposal reaches nobody, so no peer can tell that its disk is old.
#[test]
fn a_leader_does_not_propose_twice_from_a_disk_that_looks_valid() {
    run_started(6, 4, async |cluster| {
        cluster.crash([3]).await;
        cluster.turn_of(1).await;
        cluster.sleep(SECOND).await;
        let backup = cluster.nodes[1].backup();
        cluster.partition(&[1], &[0, 2]);
        next_vote(cluster, 1, |choice| matches!(choice, Choice::Notarize(_))).await;
        cluster.crash([1]).await;
        cluster.sleep(10 * SECOND).await;
        cluster.nodes[1].restore(&backup);
        cluster.sim.heal();
        cluster.start([1]);
        cluster.advance(3).await;
    });
}

#[test]
fn an_emptied_disk_is_not_taken_for_a_new_chain() {
    run(7, 4, BLOCK_TIME, async |cluster| {
        cluster.start(0..3);
        cluster.advance(3).await;
        cluster.reboot([0, 3]).await;
        cluster.nodes[0].restore(&Backup::default());
        let before = last_view_voted(cluster, 0);
        // It hears of no certificate from node 3, which has never run.
        cluster.partition(&[0, 3], &[1, 2]);
        cluster.start([0, 3]);
        cluster.sleep(MINUTE).await;
        assert!(!cluster.nodes[0].is_signing() && cluster.votes_of(3).is_empty());
        cluster.sim.heal();
        cluster.sleep(MINUTE).await;
        assert!(last_view_voted(cluster, 0) == before && cluster.votes_of(3).is_empty());
    });
}

#[test]
fn every_machine_in_turn_can_be_replaced_by_an_empty_one() {
    run_started(8, 4, async |cluster| {
        for index in 0..4 {
            cluster.reboot([index]).await;
            cluster.nodes[index].restore(&Backup::default());
            cluster.start([index]);
            cluster.all_sign().await;
        }
        cluster.crash(0..4).await;
        cluster.start(0..4);
        cluster.advance(3).await;
    });
}

#[test]
fn one_disk_may_be_old_or_empty_after_a_power_loss() {
    for seed in 0..6 {
        run_started(seed, 4, async |cluster| {
            let backup = if seed == 0 { Backup::default() } else { cluster.nodes[2].backup() };
            cluster.advance(seed).await;
            next_vote(cluster, 2, |choice| matches!(choice, Choice::Finalize(_))).await;
            cluster.crash(0..4).await;
            cluster.nodes[2].restore(&backup);
            cluster.start(0..4);
            cluster.advance(3).await;
            cluster.all_sign().await;
        });
    }
}

#[test]
fn a_notarized_block_that_is_invalid_does_not_block_the_restart() {
    run_started(9, 4, async |cluster| {
        cluster.nodes.iter().for_each(|node| node.behaviour.lock().checking = SECOND);
        cluster.turn_of(1).await;
        cluster.nodes[2].behaviour.lock().tamper = Some(|block| block.header.ledger_root.0[0] ^= 1);
        cluster.turn_of(2).await;
        next_vote(cluster, 2, |choice| matches!(choice, Choice::Notarize(_))).await;
        cluster.sleep(SECOND / 2).await;
        cluster.crash(0..4).await;
        let (leader, follower) = (cluster.votes_of(2).pop().unwrap(), cluster.votes_of(0).pop().unwrap());
        assert!(matches!((leader.choice, follower.choice), (Choice::Finalize(_), Choice::Notarize(_))));
        assert_eq!((leader.view % 4, follower.view), (2, leader.view));
        cluster.start(0..4);
        let wait = cluster.advance(1).await;
        println!("power loss on an invalid block: final after {wait:?}");
        assert!(wait <= 3 * BLOCK_TIME);
    });
}

/// No peer saw the lost vote or its notarization, the chain is stalled, and the image is exactly what an earlier power
/// cut would have left.
#[test]
fn a_restored_disk_contradicts_no_vote_that_nobody_saw() {
    for has_mark in [true, false] {
        run_started(10, 4, async |cluster| {
            lose_an_unseen_vote(cluster).await;
            if !has_mark {
                cluster.nodes[0].witness.set(None);
            }
            cluster.start([0]);
            cluster.sleep(MINUTE).await;
            cluster.start([3]);
            cluster.advance(3).await;
        });
    }
}

/// Leaves node 3 off, and node 0 off with a disk from before its last vote to finalize. It gives the mark of that time.
pub async fn lose_an_unseen_vote(cluster: &Cluster) -> Option<stepwise_signer::Mark> {
    cluster.crash([3]).await;
    cluster.turn_of(1).await;
    cluster.sleep(5 * SECOND).await;
    let (backup, mark) = (cluster.nodes[0].backup(), cluster.nodes[0].witness.get());
    for peer in [1, 2] {
        cluster.sim.cut(&cluster.nodes[0].machine, &cluster.nodes[peer].machine);
    }
    next_vote(cluster, 0, |choice| matches!(choice, Choice::Finalize(_))).await;
    cluster.crash([0]).await;
    cluster.sleep(10 * SECOND).await;
    cluster.nodes[0].restore(&backup);
    cluster.sim.heal();
    mark
}

/// One of the three founders stops for good, as a liar may. The fourth's first mark shows that it never voted.
#[test]
fn a_validator_that_missed_the_founding_replaces_one_that_stops() {
    run(11, 4, BLOCK_TIME, async |cluster| {
        cluster.start(0..3);
        cluster.advance(2).await;
        cluster.sleep(SECOND).await;
        cluster.crash([2]).await;
        let height = cluster.height();
        cluster.start([3]);
        cluster.sleep(5 * MINUTE).await;
        assert!(cluster.height() > height);
    });
}

/// The validator may not sign before it holds that block, and the chain cannot move until it signs.
#[test]
fn a_block_that_only_a_lost_peer_knew_as_final_is_still_fetched() {
    for seed in 0..4 {
        run_started(seed, 4, async |cluster| {
            cluster.crash([0]).await;
            cluster.nodes[3].behaviour.lock().checking = SECOND;
            cluster.turn_of(1).await;
            next_vote(cluster, 3, |choice| matches!(choice, Choice::Notarize(_))).await;
            cluster.sleep(SECOND / 2).await;
            for peer in [1, 2] {
                cluster.sim.cut(&cluster.nodes[3].machine, &cluster.nodes[peer].machine);
            }
            cluster.advance(1).await;
            let height = cluster.nodes[3].height();
            assert_eq!([1, 2].map(|peer| cluster.nodes[peer].height()), [height - 1; 2]);

            cluster.start([0]);
            let has_heard = || cluster.nodes[0].status().is_some_and(|status| status.tip == Some(height));
            while !has_heard() {
                cluster.sleep(Duration::from_millis(2)).await;
            }
            cluster.sleep(Duration::from_millis(20)).await;
            cluster.crash([3]).await;
            cluster.advance(3).await;
        });
    }
}
