//! Witnesses that are slow, down or emptied, and marks that are left behind. Every run also fails on a fork or a
//! double vote.

use crate::{
    cluster::{BLOCK_TIME, Cluster, HOUR, run, run_started},
    coming_back::{lose_an_unseen_vote, next_vote},
    random_faults::for_seeds,
    restores::intact,
    terms::{add_machines, reach, schedule},
};
use std::time::Duration;
use stepwise_consensus::Wait;
use stepwise_host::sim::Choice;
use stepwise_signer::{Mark, Past};

const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);

fn set_distance(cluster: &Cluster, millis: u64) {
    cluster.nodes.iter().for_each(|node| node.behaviour.lock().witness_delay = Duration::from_millis(millis));
}

#[test]
fn no_vote_leaves_before_the_witness_has_it() {
    run_started(9, 4, async |cluster| {
        set_distance(cluster, 35);
        cluster.crash([3]).await;
        for _ in 0..16 {
            next_vote(cluster, 0, |_| true).await;
            let vote = cluster.votes_of(0).pop().unwrap();
            let Past::In(place) = cluster.nodes[0].witness.get().unwrap().past else { panic!("no place") };
            let is_finalize = matches!(vote.choice, Choice::Finalize(_));
            assert!(vote.view <= if is_finalize { place.finalized } else { place.voted });
        }
    });
}

#[test]
fn power_may_fail_on_all_before_or_after_each_write_to_a_witness() {
    for_seeds(0..12, |seed| {
        run_started(seed, 4, async |cluster| {
            set_distance(cluster, 35);
            cluster.turn_of(0).await;
            // The leader votes first. Each of the next two writes takes 70 ms.
            next_vote(cluster, 0, |choice| matches!(choice, Choice::Notarize(_))).await;
            cluster.sleep(Duration::from_millis(20 * seed)).await;
            cluster.crash(0..4).await;
            cluster.start(0..3 + seed as usize % 2);
            assert!(cluster.advance(1).await <= 3 * BLOCK_TIME);
            cluster.all_sign().await;
        });
    });
}

#[test]
fn after_a_power_cut_of_a_day_the_chain_resumes_even_if_f_stay_off() {
    for running in [3, 4] {
        run_started(7, 4, async |cluster| {
            cluster.crash(0..4).await;
            cluster.sleep(24 * HOUR).await;
            cluster.start(0..running);
            assert!(cluster.advance(1).await < BLOCK_TIME);
        });
    }
}

#[test]
fn a_validator_abstains_while_its_witness_is_down_and_says_so() {
    for_seeds(0..4, |seed| {
        run_started(seed, 4, async |cluster| {
            // It fails between two views, or under the write of a vote.
            cluster.sleep(SECOND).await;
            if seed % 2 == 1 {
                next_vote(cluster, 0, |choice| matches!(choice, Choice::Notarize(_))).await;
            }
            cluster.nodes[0].behaviour.lock().is_witness_down = true;
            let votes = cluster.votes_of(0);
            cluster.advance(10 * seed + 2).await;
            let status = cluster.nodes[0].status().unwrap();
            assert_eq!((cluster.votes_of(0), status.signing, status.dependable), (votes, false, false));
            assert_eq!(status.wait, Some(Wait::Witness("it is down".into())));
            cluster.crash([1]).await;
            cluster.nodes[0].behaviour.lock().is_witness_down = false;
            assert!(cluster.advance(1).await <= 3 * BLOCK_TIME);
        });
    });
}

#[test]
fn running_validators_notice_that_witnesses_rebooted_even_on_a_stalled_chain() {
    run_started(1, 4, async |cluster| {
        cluster.crash([2, 3]).await;
        cluster.sleep(MINUTE).await;
        cluster.nodes[..2].iter().for_each(|node| node.witness.set(None));
        cluster.sleep(2 * SECOND).await;
        assert!(cluster.nodes[..2].iter().all(|node| node.status().unwrap().wait == Some(Wait::MarkLost)));
        cluster.crash([0, 1]).await;
        cluster.start(0..3);
        cluster.stays_silent(MINUTE).await;
        cluster.vouch([0, 1]).await;
        cluster.stays_silent(MINUTE).await;
        cluster.start([3]);
        cluster.advance(2).await;
    });
}

/// The witness holds another token, as it does for a process that is resumed from a snapshot.
#[test]
fn a_process_whose_mark_has_moved_on_casts_no_vote_and_counts_in_no_roll_call() {
    run_started(2, 4, async |cluster| {
        cluster.crash([3]).await;
        next_vote(cluster, 0, |choice| matches!(choice, Choice::Notarize(_))).await;
        let (witness, votes, height) = (&cluster.nodes[0].witness, cluster.votes_of(0), cluster.height());
        let later = Some(Mark { token: [1; 16], ..witness.get().unwrap() });
        witness.set(later.clone());
        cluster.sleep(MINUTE).await;
        cluster.crash([1]).await;
        cluster.start([1]);
        cluster.sleep(MINUTE).await;
        // Nor has its vote to finalize left inside a certificate.
        assert_eq!((cluster.votes_of(0), cluster.height(), witness.get()), (votes, height, later));
        assert_eq!(cluster.nodes[0].status().unwrap().wait, Some(Wait::Superseded));
        assert_eq!(cluster.nodes[1].status().unwrap().tip, None);
        cluster.crash([0]).await;
        cluster.start([0]);
        cluster.advance(2).await;
    });
}

#[test]
fn homes_that_were_left_behind_with_their_marks_void_each_other() {
    run_started(3, 4, async |cluster| {
        let mut left = Vec::new();
        for (index, node) in cluster.nodes.iter().enumerate() {
            cluster.crash([index]).await;
            left.push((node.backup(), node.witness.get()));
            node.witness.set(None);
            cluster.start([index]);
            cluster.all_sign().await;
            cluster.advance(2).await;
        }
        cluster.crash(0..4).await;
        for (node, (backup, mark)) in cluster.nodes[..3].iter().zip(left) {
            node.restore(&backup);
            node.witness.set(mark);
        }
        cluster.start(0..3);
        cluster.stays_silent(5 * MINUTE).await;
        cluster.assert_waits(0..3, Wait::Unmarked, 0..2);
    });
}

#[test]
fn old_disks_that_missed_a_change_of_validators_do_not_go_on_in_their_term() {
    run(4, 4, BLOCK_TIME, async |cluster| {
        add_machines(cluster, 1);
        cluster.start(0..5);
        reach(cluster, 3).await;
        cluster.crash([3]).await;
        let backups = [0, 1].map(|index| cluster.nodes[index].backup());
        schedule(cluster, 6, [0, 1, 2, 4]);
        reach(cluster, 8).await;
        cluster.crash(0..5).await;
        let terms = std::mem::take(&mut *cluster.terms.lock());
        cluster.nodes.iter().zip(&backups).for_each(|(node, backup)| node.restore(backup));
        cluster.start([0, 1, 3]);
        cluster.stays_silent(5 * MINUTE).await;
        assert_eq!(intact(cluster).await, [false, false, true]);
        *cluster.terms.lock() = terms;
    });
}

#[test]
fn a_false_word_is_dropped_once_a_peer_shows_a_later_vote() {
    run_started(5, 4, async |cluster| {
        cluster.crash([3]).await;
        let backup = cluster.nodes[0].backup();
        cluster.advance(3).await;
        cluster.reboot([0]).await;
        cluster.nodes[0].restore(&backup);
        cluster.vouch([0]).await;
        let votes = cluster.votes_of(0);
        cluster.start([0]);
        cluster.sleep(MINUTE).await;
        assert_eq!((cluster.votes_of(0), intact(cluster).await), (votes, vec![false, true, true]));
    });
}

#[test]
fn a_validator_that_has_testified_finalizes_nothing_until_a_quorum_answers_again() {
    run_started(6, 4, async |cluster| {
        cluster.turn_of(1).await;
        cluster.nodes[0].behaviour.lock().checking = SECOND;
        next_vote(cluster, 0, |choice| matches!(choice, Choice::Notarize(_))).await;
        cluster.sleep(SECOND / 2).await;
        cluster.crash(1..4).await;
        let voter = cluster.nodes[0].voter.lock().clone().unwrap();
        let view = voter.testify().await.view;
        cluster.sleep(MINUTE).await;
        assert_eq!(voter.votes().await.view, view);
        cluster.start(1..3);
        cluster.advance(3).await;
    });
}

/// These are the limits of the design: the validator is then one of the faulty.
#[test]
fn a_witness_from_a_snapshot_or_a_false_word_can_contradict_a_vote_that_nobody_saw_without_a_fork() {
    for is_snapshot in [true, false] {
        run_started(10, 4, async |cluster| {
            let mark = lose_an_unseen_vote(cluster).await;
            cluster.nodes[0].witness.set(mark.filter(|_| is_snapshot));
            cluster.vouch((0..1).filter(|_| !is_snapshot)).await;
            cluster.start([0]);
            cluster.advance(3).await;
            cluster.excused = vec![0];
            assert_eq!(cluster.sim.double_votes().len(), 1);
        });
    }
}

#[test]
fn a_validator_counts_the_remote_witness_of_a_peer_that_connects_late() {
    run(7, 4, BLOCK_TIME, async |cluster| {
        cluster.nodes.iter().for_each(|node| node.behaviour.lock().is_witness_remote = true);
        cluster.start(0..4);
        cluster.advance(5).await;
        cluster.all_sign().await;
        cluster.crash([0]).await;
        cluster.partition(&[0], &[3]);
        cluster.start([0]);
        cluster.all_sign().await;
        cluster.advance(2).await;
        let count = || cluster.nodes[0].status().unwrap().remotely_witnessed;
        assert_eq!(count(), 3);
        cluster.sim.heal();
        cluster.advance(20).await;
        assert_eq!(cluster.nodes[0].status().unwrap().connected.len(), 3);
        assert_eq!(count(), 4);
    });
}

#[test]
fn peers_whose_witnesses_are_down_are_not_said_to_have_lost_their_marks() {
    run_started(7, 4, async |cluster| {
        cluster.nodes[..2].iter().for_each(|node| node.behaviour.lock().is_witness_down = true);
        cluster.sleep(2 * MINUTE).await;
        cluster.assert_waits(2..4, Wait::Unwitnessed, 0..2);
        cluster.nodes[0].behaviour.lock().is_witness_down = false;
        cluster.advance(2).await;
    });
}
