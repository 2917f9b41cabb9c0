//! More than f homes that are restored or made again. Every run also fails on a fork or a double vote.

use crate::{
    cluster::{BLOCK_TIME, Backup, Cluster, HOUR, Node, run, run_started},
    coming_back::next_vote,
    toy::Entry,
};
use futures::future::join_all;
use std::{ops::Range, time::Duration};
use stepwise_consensus::Wait;
use stepwise_host::sim::Choice;
use stepwise_signer::Mark;
use stepwise_types::quorum;

const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);

#[test]
fn a_restored_quorum_waits_for_the_rest_takes_their_blocks_and_goes_on_only_with_marks() {
    let cases = [(false, false), (false, true), (true, true), (true, false)];
    for (seed, (has_marks, is_empty)) in cases.into_iter().cycle().take(8).enumerate() {
        let size = [4, 7][seed / 4];
        let (restored, rest) = (0..quorum(size), quorum(size)..size);
        run_started(seed as u64, size, async |cluster| {
            let backup =
                |index: usize| if is_empty { Backup::default() } else { cluster.nodes[index].backup() };
            let backups = Vec::from_iter(restored.clone().map(backup));
            cluster.advance(1 + seed as u64).await;
            cluster.sleep(SECOND).await;
            cluster.crash(0..size).await;
            let height = cluster.height();
            cluster.nodes.iter().zip(&backups).for_each(|(node, backup)| node.restore(backup));
            cluster.reboot(restored.clone().filter(|_| !has_marks)).await;

            cluster.start(restored.clone());
            cluster.stays_silent(2 * MINUTE).await;
            assert!(restored.clone().all(|index| cluster.nodes[index].status().unwrap().tip.is_none()));
            if has_marks {
                cluster.assert_waits(restored.clone(), Wait::Silent, rest.clone());
                cluster.start(rest.clone());
                assert!(cluster.advance(1).await <= 3 * BLOCK_TIME);
                cluster.all_sign().await;
            } else {
                let wait = if is_empty { Wait::Unfounded } else { Wait::Unmarked };
                cluster.assert_waits(restored.clone(), wait, restored.clone());
                cluster.start(rest.clone());
                cluster.stays_silent(MINUTE).await;
                assert!(cluster.nodes.iter().all(|node| node.height() == height));
                cluster.assert_waits(0..size, Wait::Unmarked, restored.clone());
            }
        });
    }
}

/// They cannot know that they were only moved: backups from before a change of validators see the same.
#[test]
fn homes_that_were_only_moved_wait_until_a_quorum_is_vouched_for() {
    run_started(1, 4, async |cluster| {
        cluster.reboot(0..4).await;
        cluster.start(0..3);
        cluster.stays_silent(MINUTE).await;
        cluster.assert_waits(0..3, Wait::Unmarked, 0..3);
        cluster.start([3]);
        for vouched in 0..3 {
            cluster.stays_silent(MINUTE).await;
            cluster.assert_waits(0..4, Wait::Unmarked, vouched..4);
            cluster.crash([vouched]).await;
            cluster.vouch([vouched]).await;
            cluster.start([vouched]);
        }
        assert!(cluster.advance(1).await < BLOCK_TIME);
    });
}

#[test]
fn a_moved_home_that_has_joined_completes_a_quorum_after_a_power_cut() {
    run_started(1, 4, async |cluster| {
        cluster.reboot([0]).await;
        cluster.start([0]);
        cluster.advance(13).await;
        cluster.crash(0..4).await;
        cluster.start(0..3);
        assert!(cluster.advance(1).await <= MINUTE);
    });
}

/// Restores the first three to before two blocks, of which the fourth has the only trace. All are left off.
async fn restore_three(cluster: &Cluster, has_marks: bool) {
    cluster.sleep(SECOND).await;
    let backups = Vec::from_iter(cluster.nodes[..3].iter().map(Node::backup));
    cluster.advance(2).await;
    cluster.crash(0..4).await;
    cluster.reboot((0..3).filter(|_| !has_marks)).await;
    cluster.nodes.iter().zip(&backups).for_each(|(node, backup)| node.restore(backup));
}

pub async fn intact(cluster: &Cluster) -> Vec<bool> {
    let voters = Vec::from_iter(cluster.nodes.iter().filter_map(|node| node.voter.lock().clone()));
    join_all(voters.iter().map(async |voter| voter.votes().await.is_intact)).await
}

#[test]
fn a_home_that_is_made_again_releases_no_backups_or_images_however_often_they_restart() {
    for has_marks in [true, false] {
        run_started(5, 4, async |cluster| {
            restore_three(cluster, has_marks).await;
            cluster.start(0..3);
            cluster.stays_silent(MINUTE).await;
            cluster.reboot([3]).await;
            cluster.nodes[3].restore(&Backup::default());
            for _ in 0..3 {
                cluster.crash(0..3).await;
                cluster.start((0..4).filter(|&index| !cluster.nodes[index].machine.is_running()));
                cluster.stays_silent(MINUTE).await;
                assert_eq!(intact(cluster).await, [false; 4]);
                cluster.assert_waits(0..4, if has_marks { Wait::LostRecords } else { Wait::Unmarked }, 0..4);
                assert_eq!(cluster.nodes[3].height(), cluster.nodes[0].height());
            }
        });
    }
}

#[test]
fn images_of_a_quorum_are_not_intact_and_sign_nothing_however_young() {
    for (seed, has_marks) in [(8, true), (11, false)] {
        run_started(seed, 4, async |cluster| {
            restore_three(cluster, has_marks).await;
            for time in [HOUR, MINUTE] {
                cluster.start(0..3);
                cluster.stays_silent(time).await;
                assert_eq!(intact(cluster).await, [false; 3]);
                if has_marks {
                    cluster.assert_waits(0..3, Wait::Silent, 3..4);
                }
                cluster.crash(0..3).await;
            }
        });
    }
}

#[test]
fn two_images_and_a_validator_that_missed_their_blocks_sign_and_serve_nothing() {
    for has_marks in [true, false] {
        run_started(15, 4, async |cluster| {
            cluster.crash([3]).await;
            let backups = [0, 1].map(|index| cluster.nodes[index].backup());
            cluster.advance(3).await;
            cluster.crash(0..3).await;
            cluster.reboot((0..2).filter(|_| !has_marks)).await;
            cluster.nodes.iter().zip(&backups).for_each(|(node, backup)| node.restore(backup));
            cluster.start([0, 1, 3]);
            cluster.stays_silent(5 * MINUTE).await;
            assert_eq!(intact(cluster).await, [false, false, true]);
        });
    }
}

/// Only they knew the block to be final, and the one validator that voted with them is outnumbered.
#[test]
fn copies_that_lack_only_their_votes_to_finalize_do_not_give_up_a_final_view() {
    for has_marks in [true, false] {
        run_started(13, 4, async |cluster| {
            let check_in = |nodes: Range<usize>, time| {
                cluster.nodes[nodes].iter().for_each(|node| node.behaviour.lock().checking = time);
            };
            cluster.turn_of(0).await;
            check_in(1..3, SECOND);
            check_in(3..4, 2 * MINUTE);
            next_vote(cluster, 0, |choice| matches!(choice, Choice::Finalize(_))).await;
            cluster.sleep(SECOND / 5).await;
            let (backups, height) = ([1, 2].map(|index| cluster.nodes[index].backup()), cluster.height());
            cluster.partition(&[1, 2], &[0, 3]);
            cluster.advance(1).await;
            cluster.crash(0..4).await;
            let last = cluster
                .nodes
                .iter()
                .find_map(|node| node.ledger.lock().get(height as usize).cloned())
                .unwrap();
            cluster.nodes[1..].iter().zip(&backups).for_each(|(node, backup)| node.restore(backup));
            if !has_marks {
                cluster.reboot(1..3).await;
            }
            check_in(1..3, 2 * MINUTE);
            cluster.sim.heal();
            cluster.start(0..4);
            cluster.sleep(MINUTE).await;
            check_in(0..4, Duration::ZERO);
            assert!(!replaces(cluster, &last).await);
            if has_marks {
                cluster.advance(2).await;
            } else {
                cluster.assert_waits(0..4, Wait::Unmarked, 1..3);
            }
        });
    }
}

#[test]
fn a_vouched_home_that_the_quorum_needs_gives_up_an_invalid_block() {
    run_started(14, 4, async |cluster| {
        cluster.nodes.iter().for_each(|node| node.behaviour.lock().checking = SECOND);
        cluster.turn_of(1).await;
        cluster.nodes[2].behaviour.lock().tamper = Some(|block| block.header.ledger_root.0[0] ^= 1);
        cluster.turn_of(2).await;
        next_vote(cluster, 2, |choice| matches!(choice, Choice::Notarize(_))).await;
        cluster.sleep(SECOND / 2).await;
        cluster.crash(0..4).await;
        cluster.reboot([0]).await;
        cluster.vouch([0]).await;
        cluster.start([0, 1, 3]);
        cluster.advance(1).await;
    });
}

/// Whether the first node comes to hold another block in the place of `last`.
async fn replaces(cluster: &Cluster, last: &Entry) -> bool {
    cluster.sleep(2 * MINUTE).await;
    let (header, ledger) = (&last.block.header, cluster.nodes[0].ledger.lock());
    ledger.get(header.height as usize - 1).is_some_and(|entry| entry.block.header != *header)
}

#[test]
fn founders_that_are_all_made_again_never_found_the_chain_anew_even_if_vouched_for() {
    for has_marks in [true, false] {
        run_started(12, 4, async |cluster| {
            cluster.crash(0..4).await;
            cluster.reboot((0..4).filter(|_| !has_marks)).await;
            cluster.nodes.iter().for_each(|node| node.restore(&Backup::default()));
            cluster.start(0..4);
            for _ in 0..2 {
                cluster.stays_silent(2 * MINUTE).await;
                cluster.assert_waits(0..4, if has_marks { Wait::LostRecords } else { Wait::Unfounded }, 0..4);
                cluster.vouch(0..4).await;
            }
        });
    }
}

#[test]
fn running_homes_found_a_chain_as_soon_as_a_quorum_has_first_marks() {
    for running in [3, 4] {
        run(3, 4, BLOCK_TIME, async |cluster| {
            cluster.nodes.iter().for_each(|node| node.witness.set(None));
            cluster.start(0..running);
            for marked in 0..3 {
                cluster.stays_silent(MINUTE).await;
                if marked + 1 < running {
                    cluster.assert_waits(0..running, Wait::Unfounded, marked..running);
                }
                cluster.nodes[marked].witness.set(Some(Mark::first()));
            }
            assert!(cluster.advance(1).await < BLOCK_TIME);
            cluster.all_sign().await;
        });
    }
}

#[test]
fn a_home_that_is_moved_while_another_validator_is_gone_waits_for_that_or_to_be_vouched_for() {
    for is_vouched_for in [true, false] {
        run_started(2, 4, async |cluster| {
            cluster.crash([0, 3]).await;
            let votes = cluster.votes_of(0);
            cluster.reboot([0]).await;
            cluster.start([0]);
            cluster.sleep(MINUTE).await;
            cluster.assert_waits(0..1, Wait::Needed, 3..4);
            assert_eq!(cluster.votes_of(0), votes);
            if is_vouched_for {
                cluster.crash([0]).await;
                cluster.vouch([0]).await;
            }
            cluster.start([if is_vouched_for { 0 } else { 3 }]);
            assert!(cluster.advance(1).await < 2 * BLOCK_TIME);
            cluster.all_sign().await;
            assert_eq!(cluster.nodes[0].status().unwrap().wait, None);
        });
    }
}

#[test]
fn only_those_that_vote_count_as_voters() {
    run_started(4, 10, async |cluster| {
        let voters = || cluster.nodes[0].status().unwrap().voters;
        assert_eq!(voters(), cluster.identities(1..10));
        cluster.nodes[9].voter.lock().as_ref().unwrap().stop();
        cluster.crash([8]).await;
        cluster.nodes[8].behaviour.lock().lagging = true;
        cluster.start([8]);
        cluster.sleep(2 * SECOND).await;
        assert_eq!(voters(), cluster.identities(1..8));
        assert_eq!(cluster.nodes[0].status().unwrap().connected.len(), 9);

        // The chain stalls, and the rest still count.
        cluster.nodes[6..8].iter().for_each(|node| node.machine.set_paused(true));
        cluster.sleep(MINUTE).await;
        assert_eq!(voters(), cluster.identities(1..6));
    });
}
