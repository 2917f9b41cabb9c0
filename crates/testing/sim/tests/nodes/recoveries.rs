//! Operators recover a stopped chain, and slip: they repeat steps, use stale files and name the wrong nodes.

mod epochs;
mod losses;

use stepwise_node::{Refused, TransactionStatus, Unavailable, recorded_halt};
use stepwise_sim::cluster::{BLOCK_TIME, Backup, Cluster, Folders, genesis_folder, operators, simulate};
use stepwise_trust::RecoveryFile;
use stepwise_types::{
    Header, Height,
    governance::{Action, Message, Motion},
    limits::EXPIRY_WINDOW,
};

pub const ALL: &[usize] = &[0, 1, 2, 3];

fn tip(cluster: &Cluster, index: usize) -> Header {
    cluster.node(index).health().header.unwrap()
}

fn recoveries(cluster: &Cluster, index: usize) -> u8 {
    cluster.node(index).epochs().unwrap().term().recoveries
}

async fn crash(cluster: &Cluster, nodes: &[usize]) {
    for &index in nodes {
        cluster.crash(index).await;
    }
}

async fn start(cluster: &Cluster, nodes: &[usize]) {
    for &index in nodes {
        cluster.start(index).await;
    }
}

/// Makes a stopped validator's home again from its keys.
fn remake(cluster: &mut Cluster, index: usize) {
    cluster.wipe(index);
    cluster.lose_mark(index);
}

pub async fn apply(cluster: &Cluster, file: &RecoveryFile, nodes: &[usize]) {
    for &index in nodes {
        cluster.node(index).recover(file.clone()).await.unwrap();
    }
}

async fn refusal(cluster: &Cluster, file: &RecoveryFile, index: usize) -> String {
    match cluster.node(index).recover(file.clone()).await {
        Err(Refused::Rejected(reason)) => reason,
        other => panic!("node {index} said {other:?}"),
    }
}

/// Validators 2 and 3 lose their disks, with a block that is final there. Validator 0 has only voted to finalize
/// it, and 1 was off. It gives that block.
async fn lose_a_block_that_one_survivor_voted_for(cluster: &mut Cluster) -> Header {
    cluster.traffic(2, ALL).await;
    cluster.crash(1).await;
    cluster.pass(2 * BLOCK_TIME).await;
    cluster.crash_after_voting(&[0]).await;
    let height = cluster.open(0).history().last().unwrap();
    cluster.until("it is final", || [2, 3].iter().any(|&index| tip(cluster, index).height > height)).await;
    let lost = [2, 3].map(|index| tip(cluster, index)).into_iter().max_by_key(|it| it.height).unwrap();
    crash(cluster, &[2, 3]).await;
    [2, 3].into_iter().for_each(|index| remake(cluster, index));
    start(cluster, ALL).await;
    lost
}

async fn goes_on_with(cluster: &Cluster, block: &Header, nodes: &[usize]) {
    cluster.reach(block.height + 2, nodes).await;
    for &index in nodes {
        assert_eq!(
            cluster.node(index).history().unwrap().header(block.height).unwrap().as_ref(),
            Some(block)
        );
    }
}

#[test]
fn a_kept_block_is_kept_by_every_later_recovery_until_it_is_sealed() {
    simulate(1, async |cluster| {
        let lost = lose_a_block_that_one_survivor_voted_for(cluster).await;
        for _ in 0..3 {
            let file = cluster.draft(ALL).await;
            assert_eq!((&file.signed.recovery.kept[..], file.loss()), (&[lost.hash()][..], None));
            cluster.split(&[&[0], &[1], &[2], &[3]]);
            apply(cluster, &file, ALL).await;
        }
        cluster.sim.heal();
        goes_on_with(cluster, &lost, ALL).await;
    });
}

#[test]
fn after_a_recovery_no_node_serves_before_the_kept_block_and_a_new_one() {
    simulate(1, async |cluster| {
        let kept = lose_a_block_that_one_survivor_voted_for(cluster).await;
        cluster.crash(1).await;
        remake(cluster, 1);
        start(cluster, &[1]).await;
        // Nodes that have been up for longer refuse clients anyway, for want of a new block.
        let file = loop {
            cluster.pass(BLOCK_TIME / 10).await;
            if let Some(file) = cluster.try_draft(ALL).await.filter(|file| !file.blocks.is_empty()) {
                break file;
            }
        };
        assert!(file.loss().is_some() && file.signed.recovery.kept == [kept.hash()]);
        apply(cluster, &file, ALL).await;
        cluster.sim.set_delay(BLOCK_TIME / 10..=BLOCK_TIME / 10);
        while cluster.held(0) < kept.height + 3 {
            for &index in ALL {
                let (served, health) = (cluster.height(index), cluster.node(index).health());
                assert!(served.is_none_or(|height| height > kept.height), "it serves block {served:?}");
                assert_eq!(health.unavailable.is_none(), served.is_some());
            }
            cluster.pass(BLOCK_TIME / 20).await;
        }
        goes_on_with(cluster, &kept, ALL).await;
    });
}

#[test]
fn a_recovery_spreads_with_its_kept_block() {
    simulate(1, async |cluster| {
        let lost = lose_a_block_that_one_survivor_voted_for(cluster).await;
        apply(cluster, &cluster.draft(ALL).await, &[3]).await;
        cluster.until("it spread", || (0..3).any(|index| recoveries(cluster, index) == 1)).await;
        cluster.crash(3).await;
        goes_on_with(cluster, &lost, &[0, 1, 2]).await;
    });
}

#[test]
fn a_draft_that_did_not_hear_of_a_vote_is_refused_by_the_voter_and_a_second_one_unites_all() {
    simulate(1, async |cluster| {
        let lost = lose_a_block_that_one_survivor_voted_for(cluster).await;
        let blind = cluster.draft(&[1, 2, 3]).await;
        assert!(blind.blocks.is_empty() && blind.loss().is_some());
        assert!(refusal(cluster, &blind, 0).await.contains("a block that the recovery lacks"));
        cluster.split(&[&[0, 1], &[2, 3]]);
        apply(cluster, &blind, &[2, 3]).await;
        let second = cluster.draft(ALL).await;
        // What the first gave up, the second does not claim to have.
        assert!(second.signed.recovery.number == 2 && second.loss().is_some());
        apply(cluster, &second, &[2, 3]).await;
        cluster.sim.heal();
        goes_on_with(cluster, &lost, ALL).await;
    });
}

#[test]
fn validators_that_took_two_drafts_with_one_number_are_united_by_a_third() {
    simulate(1, async |cluster| {
        let lost = lose_a_block_that_one_survivor_voted_for(cluster).await;
        let (whole, blind) = (cluster.draft(ALL).await, cluster.draft(&[1, 2, 3]).await);
        cluster.split(&[&[0, 1], &[2, 3]]);
        apply(cluster, &whole, &[0, 1]).await;
        apply(cluster, &blind, &[2, 3]).await;
        cluster.sim.heal();
        apply(cluster, &cluster.draft(ALL).await, &[0]).await;
        goes_on_with(cluster, &lost, ALL).await;
        let [ours, theirs] = [0, 3].map(|index| cluster.node(index).epochs().unwrap());
        assert!(ours.encoded() != theirs.encoded() && ours.extended(theirs.handovers()).is_ok());
    });
}

#[test]
fn a_recovery_that_names_a_past_term_is_refused() {
    simulate(1, async |cluster| {
        let lost = lose_a_block_that_one_survivor_voted_for(cluster).await;
        let (whole, mut stale) = (cluster.draft(ALL).await, cluster.draft(&[1, 2, 3]).await);
        apply(cluster, &whole, ALL).await;
        goes_on_with(cluster, &lost, ALL).await;
        let new = cluster.newcomers(1, ALL).await;
        cluster.change(&[0, 1, 2, 3, 4], &new, &[]).await;
        for (number, cause) in [(1, "another history"), (2, "names a past term")] {
            stale.signed.recovery.number = number;
            operators().iter().for_each(|key| stale.approve(key));
            for index in 0..5 {
                let reason = refusal(cluster, &stale, index).await;
                assert!(reason.contains(cause) && recoveries(cluster, index) == 0, "{reason}");
            }
        }
        cluster.traffic(2, ALL).await;
    });
}

#[test]
fn an_earlier_recovery_releases_no_copies_of_the_homes() {
    simulate(2, async |cluster| {
        crash(cluster, ALL).await;
        let copies = [0, 1]
            .map(|index| (cluster.sites[index].folders.copy(), cluster.sites[index].machine.disk_image()));
        [2, 3].into_iter().for_each(|index| remake(cluster, index));
        start(cluster, ALL).await;
        let file = cluster.draft(ALL).await;
        apply(cluster, &file, ALL).await;
        cluster.reach(file.signed.recovery.end() + 4, ALL).await;
        let last = tip(cluster, 3);

        crash(cluster, ALL).await;
        for (site, (folders, image)) in cluster.sites.iter_mut().zip(copies) {
            site.machine.restore_disk(&image);
            site.folders = folders;
            site.witness().set(None);
        }
        remake(cluster, 2);
        start(cluster, &[0, 1, 2]).await;
        cluster.pass(10 * BLOCK_TIME).await;
        for index in 0..3 {
            assert!(refusal(cluster, &file, index).await.contains("did not hear this run"));
        }
        cluster.pass(20 * BLOCK_TIME).await;
        assert!((0..3).all(|index| tip(cluster, index).height <= file.signed.recovery.end()));
        cluster.start(3).await;
        cluster
            .until("they have its blocks", || (0..3).all(|index| tip(cluster, index).height >= last.height))
            .await;
        assert!(ALL.iter().all(|&index| recorded_halt(&cluster.sites[index].folders.home).is_none()));
    });
}

/// A split stops the chain, and operators sign. Three validators then go on, and only the fourth takes the recovery.
async fn strand_a_laggard(cluster: &mut Cluster) {
    let follower = cluster.add(Folders::default());
    cluster.start(follower).await;
    cluster.reach(3, &[follower]).await;
    cluster.split(&[&[0, 1], &[2, 3]]);
    let file = cluster.draft(ALL).await;
    assert!(refusal(cluster, &file, follower).await.contains("no validator"));
    cluster.sim.heal();
    cluster.split(&[&[0, 1, 2], &[3]]);
    cluster.reach(file.signed.recovery.end() + 3, &[0, 1, 2]).await;
    assert!(refusal(cluster, &file, 0).await.contains("is final, and the recovery ends at"));
    apply(cluster, &file, &[3]).await;

    // In the pause, the others ask the laggard for its terms. Two are too few to call it back.
    cluster.sim.heal();
    cluster.crash(2).await;
    let height = tip(cluster, 0).height;
    cluster.pass(15 * BLOCK_TIME).await;
    assert_eq!([0, 1, 3, follower].map(|index| recoveries(cluster, index)), [0, 0, 1, 0]);
    cluster.start(2).await;
    cluster.reach(height + 4, &[0, 1, 2, follower]).await;
    assert_eq!([0, 1, 2, follower].map(|index| recoveries(cluster, index)), [0; 4]);
}

#[test]
fn a_stale_recovery_that_one_laggard_takes_halts_nobody_and_a_new_home_mends_the_laggard() {
    simulate(3, async |cluster| {
        strand_a_laggard(cluster).await;
        cluster.crash(3).await;
        remake(cluster, 3);
        cluster.start(3).await;
        cluster.until("it votes", || cluster.node(3).health().voting).await;
    });
}

#[test]
fn a_validator_that_alone_took_a_stale_recovery_comes_back_by_itself() {
    simulate(3, async |cluster| {
        strand_a_laggard(cluster).await;
        cluster.pass(30 * BLOCK_TIME).await;
        assert!(cluster.node(3).health().voting);
        cluster.crash(0).await;
        cluster.traffic(3, &[3, 1, 2]).await;
        cluster.settle(&[1, 2, 3]).await;
    });
}

#[test]
fn a_validator_that_took_a_rival_draft_with_the_same_number_is_not_banned_and_comes_back() {
    simulate(3, async |cluster| {
        cluster.traffic(2, ALL).await;
        crash(cluster, ALL).await;
        [2, 3].into_iter().for_each(|index| remake(cluster, index));
        start(cluster, ALL).await;
        let first = cluster.draft(ALL).await;
        cluster.crash(3).await;
        cluster.start(3).await;
        let second = cluster.draft(ALL).await;
        assert!(second.loss().is_none() && first.signed.recovery != second.signed.recovery);
        apply(cluster, &first, &[2]).await;
        apply(cluster, &second, &[0, 1, 3]).await;
        while !matches!(cluster.node(2).serving(), Err(Unavailable::Halted(_))) {
            assert_eq!(cluster.node(2).health().peers, 3, "it was banned");
            cluster.pass(BLOCK_TIME / 10).await;
            assert!(cluster.held(0) < second.signed.recovery.end() + 20, "it did not find out");
        }
        cluster.all_vote(ALL).await;
    });
}

pub fn restore_to_the_start(cluster: &Cluster, index: usize) {
    cluster.open(index).restore(&genesis_folder().1, true).unwrap();
}

#[test]
fn no_validator_takes_a_recovery_that_keeps_a_byzantine_validators_invalid_block() {
    simulate(4, async |cluster| {
        crash(cluster, ALL).await;
        ALL.iter().for_each(|&index| cluster.lose_mark(index));
        let highest = ALL.iter().max_by_key(|&&index| cluster.open(index).history().last()).unwrap();
        let copy = cluster.add(cluster.sites[*highest].folders.copy());
        let state = cluster.open(copy).state().unwrap();
        start(cluster, ALL).await;
        let sound = cluster.draft(ALL).await;
        let mut words = cluster.testimonies(ALL).await.unwrap();
        let (last, body) = (&sound.signed.recovery.last, stepwise_types::Body::default());
        let (height, parent) = (last.height + 1, last.hash());
        let header = Header { height, parent, body_hash: body.hash(), ledger_root: parent, ..last.clone() };
        let early =
            state.draft().unwrap().propose(0, last.time_ms, Vec::new(), Vec::new(), &|| true).unwrap();
        assert_eq!(state.header(), last);
        for block in [stepwise_types::Block { header, body }, early.block] {
            (words[3].held_view, words[3].blocks) = (1000, vec![block.into()]);
            let mut file = stepwise_trust::Ending::of(&words).unwrap().draft().unwrap();
            stepwise_sim::cluster::operators().iter().for_each(|key| file.approve(key));
            for &index in ALL {
                assert!(refusal(cluster, &file, index).await.contains("is invalid"));
            }
        }
        apply(cluster, &sound, ALL).await;
        cluster.all_vote(ALL).await;
    });
}

#[test]
fn a_validator_says_that_consensus_is_failing_until_it_testifies_from_its_record() {
    simulate(5, async |cluster| {
        assert!(!cluster.node(0).testify().await.unwrap().is_failing);
        cluster.node(0).stand_down("consensus failed".to_owned());
        assert!(cluster.node(0).testify().await.unwrap().is_failing);
        crash(cluster, ALL).await;
        cluster.sites[0].failed_runs = 3;
        start(cluster, &[0]).await;
        cluster.pass(BLOCK_TIME).await;
        cluster.node(0).stand_down("consensus failed".to_owned());
        assert!(!cluster.node(0).testify().await.unwrap().is_failing);
    });
}

#[test]
fn validators_whose_consensus_keeps_failing_testify_from_their_records_and_lose_nothing() {
    simulate(5, async |cluster| {
        cluster.traffic(3, ALL).await;
        cluster.settle(ALL).await;
        cluster.pass(BLOCK_TIME / 4).await;
        let last = tip(cluster, 0);
        crash(cluster, ALL).await;
        cluster.sites.iter_mut().for_each(|site| site.failed_runs = 3);
        start(cluster, ALL).await;
        let file = cluster.draft(ALL).await;
        assert_eq!((&file.signed.recovery.last, file.loss()), (&last, None));
        apply(cluster, &file, &[0]).await;
        goes_on_with(cluster, &last, ALL).await;
    });
}

#[test]
fn drafting_again_proves_no_more_than_the_first_draft_did() {
    simulate(1, async |cluster| {
        let lost = lose_a_block_that_one_survivor_voted_for(cluster).await;
        for _ in 0..3 {
            let file = cluster.draft(ALL).await;
            assert_eq!(file.verdict().name(), "unproven");
            cluster.split(&[&[0, 1], &[2, 3]]);
            apply(cluster, &file, ALL).await;
            cluster.until("all have marks", || cluster.sites.iter().all(|site| site.has_mark())).await;
        }
        cluster.sim.heal();
        goes_on_with(cluster, &lost, ALL).await;
    });
}

#[test]
#[should_panic(expected = "known issue: the block is left out")]
fn known_issue_an_unproven_recovery_keeps_a_block_that_its_only_voter_hides() {
    simulate(1, async |cluster| {
        let lost = lose_a_block_that_one_survivor_voted_for(cluster).await;
        assert!(cluster.draft(ALL).await.signed.recovery.allows(&lost));
        let mut words = cluster.testimonies(ALL).await.unwrap();
        words[0].blocks.clear();
        let file = stepwise_trust::Ending::of(&words).unwrap().draft().unwrap();
        let is_kept = file.signed.recovery.allows(&lost);
        assert!(is_kept || file.loss().is_some(), "known issue: the block is left out");
    });
}
