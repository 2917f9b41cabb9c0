//! Operators recover a stopped chain, and slip: they repeat steps, use stale files and name the wrong nodes.

use crate::cluster::{BLOCK_TIME, Cluster, Folders, genesis_folder, keys, operators, simulate};
use stepwise_chain::{Data, Options, Storage};
use stepwise_consensus::{Ending, Provenance, RecoveryFile, Testimony};
use stepwise_host::sim::Choice;
use stepwise_node::{Refused, recorded_halt};
use stepwise_types::{Header, Height};

const ALL: &[usize] = &[0, 1, 2, 3];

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
    cluster.sites[index].machine.wipe_disk();
    (cluster.sites[index].folders, cluster.sites[index].provenance) =
        (Folders::default(), Provenance::Replacement);
}

fn split(cluster: &Cluster, groups: &[&[usize]]) {
    let machines =
        |group: &[usize]| Vec::from_iter(group.iter().map(|&index| cluster.sites[index].machine.clone()));
    for (index, group) in groups.iter().enumerate() {
        groups[..index].iter().for_each(|other| cluster.sim.partition(&machines(group), &machines(other)));
    }
}

async fn testimonies(cluster: &Cluster, nodes: &[usize]) -> Option<Vec<Testimony>> {
    let mut words = Vec::new();
    for &index in nodes {
        words.push(cluster.node(index).testify().await.ok()?);
    }
    Some(words)
}

/// Drafts once the nodes have settled, and has every operator sign.
async fn draft(cluster: &Cluster, nodes: &[usize]) -> RecoveryFile {
    cluster.pass(10 * BLOCK_TIME).await;
    for _ in 0..100 {
        let words = testimonies(cluster, nodes).await.unwrap_or_default();
        if let Ok(mut file) = Ending::of(&words).and_then(|ending| ending.draft()) {
            operators().iter().for_each(|key| file.approve(key));
            return file;
        }
        cluster.pass(BLOCK_TIME).await;
    }
    panic!("no draft: {:#?}", testimonies(cluster, nodes).await);
}

async fn apply(cluster: &Cluster, file: &RecoveryFile, nodes: &[usize]) {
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
    let step = std::time::Duration::from_millis(1);
    let finalizes = |cluster: &Cluster| {
        let votes = cluster.sim.votes().into_iter().filter(|it| matches!(it.choice, Choice::Finalize(_)));
        votes.filter(|vote| vote.signer == keys()[0].identity.public()).count()
    };
    cluster.sim.set_delay(50 * step..=50 * step);
    cluster.pass(2 * BLOCK_TIME).await;
    let before = finalizes(cluster);
    while finalizes(cluster) == before {
        cluster.host().sleep(step).await;
    }
    let height = tip(cluster, 0).height;
    cluster.host().sleep(20 * step).await;
    cluster.crash(0).await;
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
            let file = draft(cluster, ALL).await;
            assert_eq!((&file.signed.recovery.kept[..], file.loss()), (&[lost.hash()][..], None));
            split(cluster, &[&[0], &[1], &[2], &[3]]);
            apply(cluster, &file, ALL).await;
        }
        cluster.sim.heal();
        goes_on_with(cluster, &lost, ALL).await;
    });
}

#[test]
fn a_recovery_spreads_with_its_kept_block() {
    simulate(1, async |cluster| {
        let lost = lose_a_block_that_one_survivor_voted_for(cluster).await;
        apply(cluster, &draft(cluster, ALL).await, &[3]).await;
        cluster.until("it spread", || (0..3).any(|index| recoveries(cluster, index) == 1)).await;
        cluster.crash(3).await;
        goes_on_with(cluster, &lost, &[0, 1, 2]).await;
    });
}

#[test]
fn a_draft_that_did_not_hear_of_a_vote_is_refused_by_the_voter_and_a_second_one_unites_all() {
    simulate(1, async |cluster| {
        let lost = lose_a_block_that_one_survivor_voted_for(cluster).await;
        let blind = draft(cluster, &[1, 2, 3]).await;
        assert!(blind.blocks.is_empty() && blind.loss().is_some());
        assert!(refusal(cluster, &blind, 0).await.contains("a block that the recovery lacks"));
        split(cluster, &[&[0, 1], &[2, 3]]);
        apply(cluster, &blind, &[2, 3]).await;
        let second = draft(cluster, ALL).await;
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
        let (whole, blind) = (draft(cluster, ALL).await, draft(cluster, &[1, 2, 3]).await);
        split(cluster, &[&[0, 1], &[2, 3]]);
        apply(cluster, &whole, &[0, 1]).await;
        apply(cluster, &blind, &[2, 3]).await;
        cluster.sim.heal();
        apply(cluster, &draft(cluster, ALL).await, &[0]).await;
        goes_on_with(cluster, &lost, ALL).await;
        let [ours, theirs] = [0, 3].map(|index| cluster.node(index).epochs().unwrap());
        assert!(ours.encoded() != theirs.encoded() && ours.extended(theirs.handovers()).is_ok());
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
        let file = draft(cluster, ALL).await;
        apply(cluster, &file, ALL).await;
        cluster.reach(file.signed.recovery.end() + 4, ALL).await;
        let last = tip(cluster, 3);

        crash(cluster, ALL).await;
        for (site, (folders, image)) in cluster.sites.iter_mut().zip(copies) {
            site.machine.restore_disk(&image);
            (site.folders, site.provenance) = (folders, Provenance::Copy);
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
    split(cluster, &[&[0, 1], &[2, 3]]);
    let file = draft(cluster, ALL).await;
    assert!(refusal(cluster, &file, follower).await.contains("no validator"));
    cluster.sim.heal();
    split(cluster, &[&[0, 1, 2], &[3]]);
    cluster.reach(file.signed.recovery.end() + 3, &[0, 1, 2]).await;
    assert!(refusal(cluster, &file, 0).await.contains("is final, and the recovery ends at"));
    apply(cluster, &file, &[3]).await;

    // In the pause, the others ask the laggard for its terms.
    cluster.sim.heal();
    cluster.crash(2).await;
    let height = tip(cluster, 0).height;
    cluster.pass(15 * BLOCK_TIME).await;
    cluster.start(2).await;
    cluster.reach(height + 4, &[0, 1, 2, follower]).await;
    assert_eq!(Vec::from_iter((0..5).map(|index| recoveries(cluster, index))), [0, 0, 0, 1, 0]);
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
#[should_panic(expected = "known issue: stale-recovery-strands-its-taker")]
fn known_issue_a_validator_that_alone_took_a_stale_recovery_comes_back_by_itself() {
    simulate(3, async |cluster| {
        strand_a_laggard(cluster).await;
        cluster.pass(30 * BLOCK_TIME).await;
        assert!(cluster.node(3).health().voting, "known issue: stale-recovery-strands-its-taker");
    });
}

/// Gives the height that the validators had reached.
async fn restore_all_to_the_start(cluster: &mut Cluster) -> Height {
    cluster.traffic(30, ALL).await;
    let (height, (_dir, snapshot)) = (tip(cluster, 0).height, genesis_folder());
    crash(cluster, ALL).await;
    for site in &cluster.sites {
        let Storage { disks, runtimes, .. } = site.folders.storage();
        Data::open(disks, &cluster.genesis, runtimes, Options::default())
            .unwrap()
            .restore(&snapshot, true)
            .unwrap();
    }
    start(cluster, ALL).await;
    height
}

#[test]
fn operators_who_accept_the_loss_get_past_blocks_that_are_gone_and_are_told_which() {
    simulate(4, async |cluster| {
        let height = restore_all_to_the_start(cluster).await;
        let file = draft(cluster, ALL).await;
        let loss = file.loss().unwrap();
        assert!(loss.end == 0 && loss.known_height >= height, "{loss}");
        apply(cluster, &file, &[0]).await;
        cluster.until("it serves again", || ALL.iter().all(|&index| cluster.height(index) > Some(2))).await;
        assert!(tip(cluster, 0).height < height);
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
        let file = draft(cluster, ALL).await;
        assert_eq!((&file.signed.recovery.last, file.loss()), (&last, None));
        apply(cluster, &file, &[0]).await;
        goes_on_with(cluster, &last, ALL).await;
    });
}
