//! Changes of the validators, and recoveries. Every run also fails on a fork, a double vote, or an
//! epoch whose last block lacks a seal of its own.

use crate::{
    cluster::{BLOCK_TIME, Backup, Cluster, HOUR, Node, run, run_started},
    random_faults::{for_seeds, strike_and_heal},
    toy::Term,
};
use rand::{RngExt, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use std::time::Duration;
use stepwise_consensus::{Committee, Keys};
use stepwise_host::sim::Choice;
use stepwise_trust::Recovery;
use stepwise_types::Height;

const SECOND: Duration = Duration::from_secs(1);

pub fn add_machines(cluster: &mut Cluster, count: u8) {
    let nodes = (0..count).map(|index| Node::new(cluster.sim.machine(), Keys::from_seed([100 + index; 32])));
    cluster.nodes.extend(Vec::from_iter(nodes));
}

pub fn schedule(cluster: &Cluster, first_height: Height, members: impl IntoIterator<Item = usize>) {
    let validators = Vec::from_iter(members.into_iter().map(|index| cluster.nodes[index].keys.validator()));
    let (genesis, mut terms) = (&cluster.genesis, cluster.terms.lock());
    let number = terms.last().map_or(0, |term| term.committee.term().epoch) + 1;
    let committee = Committee::new(genesis).unwrap().of_epoch(number, first_height, &validators);
    terms.push(Term { committee: committee.unwrap(), kept: Vec::new() });
}

pub async fn reach(cluster: &Cluster, height: Height) {
    cluster.until("the height", || cluster.height() >= height).await;
}

async fn sign(cluster: &Cluster, nodes: &[usize]) {
    let (height, nodes) =
        (cluster.height(), Vec::from_iter(nodes.iter().map(|&index| &cluster.nodes[index])));
    cluster
        .until("they sign", || nodes.iter().all(|node| node.is_signing() && node.height() >= height))
        .await;
}

#[test]
fn blocks_keep_their_time_while_the_set_grows_shrinks_and_is_replaced_whole() {
    run(1, 4, BLOCK_TIME, async |cluster| {
        add_machines(cluster, 5);
        cluster.sim.set_delay(Duration::from_millis(10)..=Duration::from_millis(105));
        cluster.nodes.iter().for_each(|node| node.behaviour.lock().work = 3 * SECOND / 2);
        for (first_height, members) in [(5, 1..5), (8, 0..8), (11, 0..4), (14, 4..9), (15, 5..9)] {
            schedule(cluster, first_height, members);
        }
        cluster.start(0..9);
        reach(cluster, 18).await;
        let ledger = cluster.nodes[8].ledger.lock();
        let stamps = Vec::from_iter(ledger[1..].iter().map(|entry| entry.block.header.time_ms));
        let longest = stamps.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap();
        println!("across five changes, the longest interval is {longest} ms");
        assert!(longest < 6500, "{stamps:?}");
    });
}

/// In one of the runs, the liar leads the next view and builds on that block.
#[test]
fn a_last_block_that_misses_its_view_is_proposed_again_and_gets_no_child_in_its_term() {
    for liar in 0..4 {
        run_started(2, 4, async |cluster| {
            let last = cluster.height() + 2;
            schedule(cluster, last + 1, 0..4);
            cluster.nodes[liar].behaviour.lock().overruns = true;
            reach(cluster, last - 1).await;
            let view = cluster.view();
            // It is notarized, but executed too late to be finalized in its view.
            cluster.nodes.iter().for_each(|node| node.behaviour.lock().checking = 6 * SECOND);
            cluster.sleep(BLOCK_TIME + SECOND).await;
            cluster.nodes.iter().for_each(|node| node.behaviour.lock().checking = Duration::ZERO);
            reach(cluster, last + 2).await;
            let votes = cluster.votes_of((liar + 1) % 4);
            let is_again = |view_now: u64| (view + 1..view + 4).contains(&view_now);
            assert!(
                votes.iter().any(|vote| is_again(vote.view) && matches!(vote.choice, Choice::Finalize(_)))
            );
        });
    }
}

#[test]
fn disk_images_from_the_start_of_a_term_never_begin_it_again() {
    for has_marks in [true, false] {
        run_started(5, 4, async |cluster| {
            let last = cluster.height() + 1;
            schedule(cluster, last + 1, 0..4);
            while cluster.nodes.iter().any(|node| node.height() < last) {
                cluster.sleep(Duration::from_millis(1)).await;
            }
            let backups = Vec::from_iter(cluster.nodes[..3].iter().map(Node::backup));
            cluster.advance(2).await;
            cluster.crash(0..4).await;
            cluster.nodes.iter().zip(&backups).for_each(|(node, backup)| node.restore(backup));
            if !has_marks {
                cluster.reboot(0..3).await;
            }
            cluster.start(0..3);
            cluster.stays_silent(HOUR).await;
            assert_eq!(cluster.nodes[0].height(), last);
        });
    }
}

#[test]
fn a_validator_that_slept_through_several_changes_can_complete_a_quorum_at_once() {
    run(3, 4, BLOCK_TIME, async |cluster| {
        add_machines(cluster, 2);
        for (first_height, members) in [(5, [0, 1, 2, 4]), (7, [0, 1, 4, 5]), (9, [0, 2, 4, 5])] {
            schedule(cluster, first_height, members);
        }
        cluster.start(0..6);
        reach(cluster, 3).await;
        cluster.crash([0]).await;
        reach(cluster, 11).await;
        cluster.crash([2]).await;
        cluster.start([0]);
        cluster.advance(3).await;
    });
}

#[test]
fn power_may_fail_on_all_at_any_point_of_a_change_and_one_disk_come_back_old_or_empty() {
    for_seeds(0..24, |seed| {
        run(seed, 4, BLOCK_TIME, async |cluster| {
            add_machines(cluster, 1);
            schedule(cluster, 4, 1..5);
            cluster.start(0..5);
            reach(cluster, 2).await;
            let backups = [None, Some(cluster.nodes[1].backup()), Some(Backup::default())];
            // From before the last block's proposal until after the new set's first block.
            cluster
                .sleep(
                    BLOCK_TIME - SECOND / 5
                        + Duration::from_millis(
                            [0, 210, 230, 300, 420, 500, 900, 6400][seed as usize / 3 % 8],
                        ),
                )
                .await;
            cluster.crash(0..5).await;
            backups[seed as usize % 3].iter().for_each(|backup| cluster.nodes[1].restore(backup));
            cluster.start(0..5);
            reach(cluster, 7).await;
            sign(cluster, &[1, 2, 3, 4]).await;
        });
    });
}

#[test]
fn random_faults_among_random_changes_cause_no_fork_no_double_vote_and_no_lasting_stall() {
    for_seeds(0..12, |seed| {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        run(seed, 7, SECOND, async |cluster| {
            cluster
                .sim
                .set_delay(Duration::from_millis(1)..=Duration::from_millis(random.random_range(2..200)));
            cluster.start(0..7);
            cluster.all_sign().await;
            let (mut first_height, mut members) = (cluster.height() + 3, Vec::new());
            for _ in 0..8 {
                first_height += random.random_range(1..5);
                let size = random.random_range(4..=7);
                members = (0..7).sample(&mut random, size);
                schedule(cluster, first_height, members.clone());
            }
            strike_and_heal(cluster, &mut random).await;
            reach(cluster, first_height.max(cluster.height()) + 3).await;
            sign(cluster, &members).await;
        });
    });
}

/// Node 3 has voted to finalize a block, and never hears that it became final.
#[test]
fn a_recovery_keeps_a_block_that_only_the_lost_disks_knew_to_be_final() {
    run_started(4, 4, async |cluster| {
        cluster.turn_of(1).await;
        (0..3).for_each(|index| cluster.nodes[index].behaviour.lock().checking = SECOND);
        let (height, votes) = (cluster.height(), cluster.votes_of(3).len());
        cluster.sleep(SECOND).await;
        let height = height.max(cluster.height());
        let has_voted = || matches!(cluster.votes_of(3)[votes..], [.., last] if matches!(last.choice, Choice::Finalize(_)) && last.view == cluster.view() - 1 && last.view % 4 == 1);
        cluster.until("its vote", has_voted).await;
        cluster.partition(&[3], &[0, 1, 2]);
        reach(cluster, height + 1).await;
        let lost =
            cluster.nodes.iter().find_map(|node| node.ledger.lock().get(height as usize).cloned()).unwrap();
        cluster.crash(0..4).await;
        for node in &cluster.nodes[..3] {
            node.restore(&Backup::default());
            node.witness.set(None);
        }
        cluster.sim.heal();
        cluster.start(0..4);
        cluster.sleep(30 * SECOND).await;
        assert_eq!(cluster.height(), height);

        let mut votes = Vec::new();
        for node in &cluster.nodes {
            let voter = node.voter.lock().clone().unwrap();
            votes.push(voter.votes().await);
        }
        assert_eq!(Vec::from_iter(votes.iter().map(|votes| votes.is_intact)), [false, false, false, true]);
        let kept = votes.pop().unwrap().blocks;
        let recovery = Recovery {
            chain_id: cluster.genesis.chain_id(),
            epoch: 0,
            number: 1,
            last: cluster.nodes[3].ledger.lock().last().unwrap().block.header.clone(),
            kept: kept.iter().map(|block| block.header.hash()).collect(),
            may_lose_payments: true,
            occasion: None,
        };
        let committee = Committee::new(&cluster.genesis).unwrap().recovered(&recovery).unwrap();
        cluster.terms.lock().push(Term { committee, kept });
        cluster.advance(3).await;
        cluster.all_sign().await;
        assert_eq!(cluster.nodes[0].ledger.lock()[height as usize].block.header, lost.block.header);
    });
}
