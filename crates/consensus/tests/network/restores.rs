//! More than f homes that are put back or made again. Every run also fails on a fork or a double vote.

use crate::cluster::{BLOCK_TIME, Backup, Cluster, run, run_started};
use std::{collections::BTreeSet, ops::Range, time::Duration};
use stepwise_consensus::{Provenance, Wait};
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

#[test]
fn homes_that_were_only_moved_resume_once_all_have_answered() {
    run_started(1, 4, async |cluster| {
        cluster.crash(0..4).await;
        set_provenance(cluster, 0..4, Provenance::Copy);
        cluster.start(0..3);
        cluster.sleep(MINUTE).await;
        assert_waits(cluster, 0..3, &Wait::Silent(identities(cluster, 3..4)));
        cluster.start([3]);
        assert!(cluster.advance(1).await < BLOCK_TIME);
    });
}

#[test]
fn one_home_can_be_moved_while_another_validator_is_gone() {
    run_started(2, 4, async |cluster| {
        cluster.crash([0, 3]).await;
        set_provenance(cluster, 0..1, Provenance::Copy);
        cluster.start([0]);
        assert!(cluster.advance(1).await < 2 * BLOCK_TIME);
    });
}

#[test]
fn homes_that_may_have_served_found_only_with_everyone_and_those_that_have_never_do() {
    for provenance in [Provenance::Copy, Provenance::Unmarked, Provenance::Replacement] {
        run(3, 4, BLOCK_TIME, async |cluster| {
            set_provenance(cluster, 0..4, provenance);
            cluster.start(0..3);
            cluster.sleep(MINUTE).await;
            assert_eq!(cluster.sim.votes(), []);
            cluster.start([3]);
            cluster.sleep(MINUTE).await;
            assert_eq!(cluster.sim.votes().is_empty(), provenance == Provenance::Replacement);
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
