//! More than f homes that are put back or made again. Every run also fails on a fork or a double vote.

use crate::{
    cluster::{BLOCK_TIME, Backup, Cluster, Node, run, run_started},
    coming_back::next_vote,
    toy::Entry,
};
use futures::future::join_all;
use std::{collections::BTreeSet, ops::Range, time::Duration};
use stepwise_consensus::{Provenance, Wait};
use stepwise_host::sim::Choice;
use stepwise_types::{PublicKey, faults, quorum};

const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);

fn identities(cluster: &Cluster, nodes: Range<usize>) -> BTreeSet<PublicKey> {
    cluster.nodes[nodes].iter().map(|node| node.keys.identity.public()).collect()
}

fn set_provenance(cluster: &Cluster, nodes: Range<usize>, provenance: Provenance) {
    cluster.nodes[nodes].iter().for_each(|node| node.behaviour.lock().provenance = provenance);
}

fn assert_waits(cluster: &Cluster, nodes: Range<usize>, wait: &Wait) {
    for node in &cluster.nodes[nodes] {
        assert_eq!(node.status().unwrap().wait.as_ref(), Some(wait));
    }
}

#[test]
fn a_restored_quorum_waits_for_the_rest_takes_their_blocks_and_names_the_lost_records() {
    use Provenance::{Copy, Original, Replacement, Unmarked};
    let cases = [(Copy, false), (Replacement, true), (Unmarked, true), (Original, false)];
    for (seed, (provenance, is_empty)) in cases.into_iter().cycle().take(8).enumerate() {
        let size = [4, 7][seed / 4];
        let (restored, rest) = (0..quorum(size), quorum(size)..size);
        run_started(seed as u64, size, async |cluster| {
            let backup =
                |index: usize| if is_empty { Backup::default() } else { cluster.nodes[index].backup() };
            let backups = Vec::from_iter(restored.clone().map(backup));
            cluster.advance(1 + seed as u64).await;
            cluster.sleep(SECOND).await;
            cluster.crash(0..size).await;
            let (height, votes) = (cluster.height(), cluster.sim.votes().len());
            cluster.nodes.iter().zip(&backups).for_each(|(node, backup)| node.restore(backup));
            set_provenance(cluster, restored.clone(), provenance);

            cluster.start(restored.clone());
            let silent = identities(cluster, rest.clone());
            // A whole disk image looks original, so it waits for a while only.
            let (time, wait) = match provenance {
                Original => (10 * SECOND, Wait::Briefly(silent)),
                _ => (2 * MINUTE, Wait::Silent(silent)),
            };
            cluster.sleep(time).await;
            assert_waits(cluster, restored.clone(), &wait);
            assert!(restored.clone().all(|index| cluster.nodes[index].status().unwrap().tip.is_none()));
            assert_eq!(cluster.sim.votes().len(), votes);

            cluster.start(rest.clone());
            cluster.sleep(MINUTE).await;
            assert!(cluster.nodes.iter().all(|node| node.height() == height));
            for node in &cluster.nodes {
                let wait = node.status().unwrap().wait;
                let Some(Wait::LostRecords(lost)) = wait else { panic!("{provenance:?}: {wait:?}") };
                assert!(lost.len() > faults(size) && lost.is_subset(&identities(cluster, restored.clone())));
            }
        });
    }
}

/// They cannot know that they were only moved: backups from before a change of validators see the same.
#[test]
fn homes_that_were_only_moved_wait_until_a_quorum_is_vouched_for() {
    run_started(1, 4, async |cluster| {
        cluster.crash(0..4).await;
        let votes = cluster.sim.votes().len();
        set_provenance(cluster, 0..4, Provenance::Copy);
        cluster.start(0..3);
        cluster.sleep(MINUTE).await;
        assert_waits(cluster, 0..3, &Wait::Silent(identities(cluster, 3..4)));
        cluster.start([3]);
        let height = cluster.height();
        for vouched in 0..3 {
            cluster.sleep(MINUTE).await;
            if vouched < 2 {
                assert_waits(cluster, 0..4, &Wait::Doubtful(identities(cluster, vouched..4)));
                assert_eq!(cluster.sim.votes().len(), votes);
            } else {
                assert_waits(cluster, 2..4, &Wait::Copied);
                assert_eq!(cluster.height(), height);
            }
            cluster.crash([vouched]).await;
            set_provenance(cluster, vouched..vouched + 1, Provenance::Original);
            cluster.start([vouched]);
        }
        assert!(cluster.advance(1).await < BLOCK_TIME);
    });
}

#[test]
fn a_moved_home_that_signed_as_a_change_was_due_becomes_an_original_once_that_has_lapsed() {
    run_started(1, 4, async |cluster| {
        let behaviour = &cluster.nodes[0].behaviour;
        cluster.crash([0]).await;
        set_provenance(cluster, 0..1, Provenance::Copy);
        let last_vote = behaviour.lock().last_vote;
        behaviour.lock().end = Some(cluster.height());
        cluster.start([0]);
        cluster.advance(10).await;
        assert!(behaviour.lock().last_vote > last_vote);
        assert_eq!(behaviour.lock().provenance, Provenance::Copy);

        behaviour.lock().end = None;
        cluster.advance(3).await;
        assert_eq!(behaviour.lock().provenance, Provenance::Original);
        cluster.crash(0..4).await;
        cluster.start(0..3);
        let height = cluster.height();
        cluster.sleep(MINUTE).await;
        assert!(cluster.height() > height);
    });
}

/// Puts the first three back to before two blocks, of which the fourth has the only trace. All are left off.
async fn put_back_three(cluster: &Cluster, provenance: Provenance) {
    cluster.sleep(SECOND).await;
    let backups = Vec::from_iter(cluster.nodes[..3].iter().map(Node::backup));
    cluster.advance(2).await;
    cluster.crash(0..4).await;
    cluster.nodes.iter().zip(&backups).for_each(|(node, backup)| node.restore(backup));
    set_provenance(cluster, 0..3, provenance);
}

async fn intact(cluster: &Cluster) -> Vec<bool> {
    let voters = Vec::from_iter(cluster.nodes.iter().filter_map(|node| node.voter.lock().clone()));
    join_all(voters.iter().map(async |voter| voter.votes().await.is_intact)).await
}

#[test]
fn a_home_that_is_made_again_releases_no_backups_or_old_images_however_often_they_restart() {
    // Backups of 0.4.0 are unmarked, and backups without their birthmarks seem replaced.
    for provenance in [Provenance::Copy, Provenance::Aged, Provenance::Unmarked, Provenance::Replacement] {
        run_started(5, 4, async |cluster| {
            put_back_three(cluster, provenance).await;
            let votes = cluster.sim.votes().len();
            cluster.start(0..3);
            cluster.sleep(MINUTE).await;
            assert_waits(cluster, 0..3, &Wait::Silent(identities(cluster, 3..4)));
            cluster.nodes[3].restore(&Backup::default());
            set_provenance(cluster, 3..4, Provenance::Replacement);
            for _ in 0..3 {
                cluster.crash(0..3).await;
                cluster.start((0..4).filter(|&index| !cluster.nodes[index].machine.is_running()));
                cluster.sleep(MINUTE).await;
                assert_eq!((cluster.sim.votes().len(), intact(cluster).await), (votes, vec![false; 4]));
                assert_waits(cluster, 0..4, &Wait::Doubtful(identities(cluster, 0..4)));
                assert_eq!(cluster.nodes[3].height(), cluster.nodes[0].height());
            }
        });
    }
}

#[test]
fn a_copy_that_peers_have_cleared_becomes_an_original_only_when_it_may_vote() {
    run_started(6, 4, async |cluster| {
        cluster.crash([0]).await;
        set_provenance(cluster, 0..1, Provenance::Copy);
        cluster.start([0]);
        let node = &cluster.nodes[0];
        cluster.until("its muster", || node.status().is_some_and(|status| status.tip.is_some())).await;
        cluster.sleep(SECOND).await;
        assert!(node.status().is_some_and(|status| !status.dependable && status.wait.is_none()));
        assert_eq!((node.behaviour.lock().provenance, node.is_signing()), (Provenance::Copy, false));
        cluster.all_sign().await;
        assert_eq!(node.behaviour.lock().provenance, Provenance::Original);
    });
}

#[test]
fn after_a_long_power_cut_all_resume_once_all_have_answered() {
    for provenance in [Provenance::Aged, Provenance::Unmarked] {
        run_started(7, 4, async |cluster| {
            cluster.crash(0..4).await;
            set_provenance(cluster, 0..4, provenance);
            cluster.start(0..3);
            cluster.sleep(MINUTE).await;
            assert_waits(cluster, 0..3, &Wait::Silent(identities(cluster, 3..4)));
            cluster.start([3]);
            assert!(cluster.advance(1).await < BLOCK_TIME);
        });
    }
}

/// As after the library has cut the journals at a bad page, or with images on machines that remember the votes.
#[test]
fn journals_that_lack_the_vote_in_the_birthmarks_are_not_intact_and_sign_nothing() {
    run_started(8, 4, async |cluster| {
        put_back_three(cluster, Provenance::Original).await;
        for index in 0..3 {
            let mut votes = cluster.votes_of(index).into_iter();
            let last = votes.rfind(|vote| matches!(vote.choice, Choice::Finalize(_))).unwrap();
            cluster.nodes[index].behaviour.lock().last_vote = last.view;
        }
        let votes = cluster.sim.votes().len();
        for _ in 0..2 {
            cluster.start(0..3);
            cluster.sleep(MINUTE).await;
            assert_eq!((cluster.sim.votes().len(), intact(cluster).await), (votes, vec![false; 3]));
            assert_waits(cluster, 0..3, &Wait::Silent(identities(cluster, 3..4)));
            cluster.crash(0..3).await;
        }
    });
}

/// Only they knew the block to be final, and the one original that voted with them is outnumbered.
#[test]
fn copies_that_lack_only_their_votes_to_finalize_do_not_give_up_a_final_view() {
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
        let last =
            cluster.nodes.iter().find_map(|node| node.ledger.lock().get(height as usize).cloned()).unwrap();
        cluster.nodes[1..].iter().zip(&backups).for_each(|(node, backup)| node.restore(backup));
        set_provenance(cluster, 1..3, Provenance::Copy);
        check_in(1..3, 2 * MINUTE);
        cluster.sim.heal();
        cluster.start(0..4);
        cluster.sleep(MINUTE).await;
        check_in(0..4, Duration::ZERO);
        assert!(!replaces(cluster, &last).await);
        assert_waits(cluster, 1..3, &Wait::Copied);
    });
}

#[test]
fn an_aged_home_that_the_quorum_needs_gives_up_an_invalid_block_after_the_originals() {
    run_started(14, 4, async |cluster| {
        cluster.nodes.iter().for_each(|node| node.behaviour.lock().checking = SECOND);
        cluster.turn_of(1).await;
        cluster.nodes[2].behaviour.lock().tamper = Some(|block| block.header.ledger_root.0[0] ^= 1);
        cluster.turn_of(2).await;
        next_vote(cluster, 2, |choice| matches!(choice, Choice::Notarize(_))).await;
        cluster.sleep(SECOND / 2).await;
        cluster.crash(0..4).await;
        set_provenance(cluster, 0..1, Provenance::Aged);
        cluster.start([0, 1, 3]);
        cluster.advance(1).await;
    });
}

#[test]
fn no_vote_to_finalize_leaves_before_the_birthmarks_name_it() {
    run_started(9, 4, async |cluster| {
        for _ in 0..3 {
            next_vote(cluster, 0, |choice| matches!(choice, Choice::Finalize(_))).await;
            let mut votes = cluster.votes_of(0).into_iter();
            let last = votes.rfind(|vote| matches!(vote.choice, Choice::Finalize(_))).unwrap();
            assert_eq!(cluster.nodes[0].behaviour.lock().last_vote, last.view);
        }
    });
}

#[test]
fn second_homes_hold_up_a_founding_and_name_the_remedy() {
    for (second, others) in [(2, Provenance::Original), (1, Provenance::Copy)] {
        run(10, 4, BLOCK_TIME, async |cluster| {
            set_provenance(cluster, 0..second, Provenance::Replacement);
            set_provenance(cluster, second..4, others);
            cluster.start(0..4);
            cluster.sleep(MINUTE).await;
            assert_waits(cluster, 0..4, &Wait::SecondHomes(identities(cluster, 0..second)));
            cluster.crash(0..second).await;
            set_provenance(cluster, 0..second, Provenance::Original);
            cluster.start(0..second);
            cluster.advance(1).await;
        });
    }
}

/// Whether the first node comes to hold another block in the place of `last`.
async fn replaces(cluster: &Cluster, last: &Entry) -> bool {
    cluster.sleep(2 * MINUTE).await;
    let (header, ledger) = (&last.block.header, cluster.nodes[0].ledger.lock());
    ledger.get(header.height as usize - 1).is_some_and(|entry| entry.block.header != *header)
}

#[test]
#[should_panic(expected = "known issue: young disk images")]
fn known_issue_young_images_of_a_quorum_on_rebooted_machines_fork_the_chain() {
    run_started(11, 4, async |cluster| {
        put_back_three(cluster, Provenance::Original).await;
        let last = cluster.nodes[3].ledger.lock().last().cloned().unwrap();
        cluster.start(0..3);
        assert!(!replaces(cluster, &last).await, "known issue: young disk images");
    });
}

/// Every founder gets a home that has never run. It says whether a final block is then replaced.
async fn is_founded_again(cluster: &Cluster, provenance: Provenance) -> bool {
    cluster.crash(0..4).await;
    let last = cluster.nodes[3].ledger.lock().last().cloned().unwrap();
    cluster.nodes.iter().for_each(|node| node.restore(&Backup::default()));
    set_provenance(cluster, 0..4, provenance);
    cluster.start(0..4);
    replaces(cluster, &last).await
}

#[test]
fn founders_that_all_join_again_from_backups_of_their_keys_wait_and_name_the_remedy() {
    run_started(12, 4, async |cluster| {
        assert!(!is_founded_again(cluster, Provenance::Unmarked).await);
        assert_waits(cluster, 0..4, &Wait::SecondHomes(identities(cluster, 0..4)));
    });
}

#[test]
fn founders_that_are_all_made_again_from_old_copies_wait_and_name_the_remedy() {
    run_started(12, 4, async |cluster| {
        assert!(!is_founded_again(cluster, Provenance::OldCopy).await);
        assert_waits(cluster, 0..4, &Wait::SecondHomes(identities(cluster, 0..4)));
    });
}

#[test]
fn old_copies_found_a_chain_beside_more_than_f_that_are_new_or_vouched_for() {
    for others in [Provenance::Copy, Provenance::Original] {
        run(3, 4, BLOCK_TIME, async |cluster| {
            set_provenance(cluster, 0..2, others);
            set_provenance(cluster, 2..4, Provenance::OldCopy);
            cluster.start(0..4);
            cluster.advance(1).await;
            cluster.all_sign().await;
        });
    }
}

/// The homes are copied again from where `deploy init` wrote them, within a day.
#[test]
#[should_panic(expected = "known issue: founded twice")]
fn known_issue_founders_that_are_all_made_again_found_the_chain_anew() {
    run_started(12, 4, async |cluster| {
        assert!(!is_founded_again(cluster, Provenance::Copy).await, "known issue: founded twice");
    });
}

#[test]
fn copied_keys_found_a_chain_beside_more_than_f_originals() {
    run(3, 4, BLOCK_TIME, async |cluster| {
        set_provenance(cluster, 2..4, Provenance::Unmarked);
        cluster.start(0..4);
        cluster.advance(1).await;
        cluster.all_sign().await;
    });
}

#[test]
fn a_home_that_is_moved_while_another_validator_is_gone_waits_for_that_or_to_be_vouched_for() {
    for is_vouched_for in [true, false] {
        run_started(2, 4, async |cluster| {
            cluster.crash([0, 3]).await;
            let votes = cluster.votes_of(0);
            set_provenance(cluster, 0..1, Provenance::Copy);
            cluster.start([0]);
            cluster.sleep(MINUTE).await;
            assert_waits(cluster, 0..1, &Wait::Copied);
            assert_eq!(cluster.votes_of(0), votes);
            if is_vouched_for {
                cluster.crash([0]).await;
                set_provenance(cluster, 0..1, Provenance::Original);
            }
            cluster.start([if is_vouched_for { 0 } else { 3 }]);
            assert!(cluster.advance(1).await < 2 * BLOCK_TIME);
            cluster.all_sign().await;
            assert_eq!(cluster.nodes[0].status().unwrap().wait, None);
        });
    }
}

#[test]
fn copied_homes_found_only_with_everyone_and_homes_from_copied_or_used_keys_never_do() {
    for provenance in [Provenance::Copy, Provenance::Unmarked, Provenance::Replacement] {
        run(3, 4, BLOCK_TIME, async |cluster| {
            set_provenance(cluster, 0..4, provenance);
            cluster.start(0..3);
            cluster.sleep(MINUTE).await;
            assert_eq!(cluster.sim.votes(), []);
            cluster.start([3]);
            cluster.sleep(MINUTE).await;
            assert_eq!(cluster.sim.votes().is_empty(), provenance != Provenance::Copy);
        });
    }
}

#[test]
fn only_those_that_vote_count_as_voters() {
    run_started(4, 10, async |cluster| {
        let voters = || cluster.nodes[0].status().unwrap().voters;
        assert_eq!(voters(), identities(cluster, 1..10));
        cluster.nodes[9].voter.lock().as_ref().unwrap().stop();
        cluster.crash([8]).await;
        cluster.nodes[8].behaviour.lock().lagging = true;
        cluster.start([8]);
        cluster.sleep(2 * SECOND).await;
        assert_eq!(voters(), identities(cluster, 1..8));
        assert_eq!(cluster.nodes[0].status().unwrap().connected.len(), 9);

        // The chain stalls, and the rest still count.
        cluster.nodes[6..8].iter().for_each(|node| node.machine.set_paused(true));
        cluster.sleep(MINUTE).await;
        assert_eq!(voters(), identities(cluster, 1..6));
    });
}
