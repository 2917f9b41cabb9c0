//! A follower has no votes to tell it where the chain is, and still must answer only from the right state.

use std::time::Duration;
use stepwise_chain::Data;
use stepwise_consensus::Committee;
use stepwise_engine::{Applied, State, item::account_key};
use stepwise_node::{Halt, Storage, TransactionStatus, Unavailable, recorded_differences};
use stepwise_sim::cluster::{BLOCK_TIME, Cluster, Folders, keys, simulate, transfer};
use stepwise_state::Range;
use stepwise_types::Height;

async fn add_follower(cluster: &mut Cluster) -> usize {
    let follower = cluster.add(Folders::default());
    cluster.start(follower).await;
    cluster.reach(3, &[follower]).await;
    follower
}

#[test]
fn an_upstream_node_that_is_behind_cannot_vouch_for_the_tip() {
    simulate(1, async |cluster| {
        let follower = add_follower(cluster).await;
        cluster.crash(follower).await;
        cluster.crash(0).await;
        cluster.traffic(20, &[1, 2, 3]).await;
        let height = cluster.height(1).unwrap();

        // Of the follower's two upstream nodes, one is off and the other cannot catch up.
        let machines: Vec<_> = cluster.sites.iter().map(|site| site.machine.clone()).collect();
        cluster.sim.partition(&machines[..1], &machines[1..4]);
        cluster.crash(1).await;
        cluster.start(0).await;
        cluster.start(follower).await;
        for _ in 0..10 {
            cluster.pass(BLOCK_TIME).await;
            assert_eq!(cluster.height(follower), None, "the chain is at {height}");
        }
        cluster.sim.heal();
        cluster.reach(height, &[follower]).await;
    });
}

#[test]
fn a_follower_that_is_slower_than_the_chain_stops_answering() {
    simulate(2, async |cluster| {
        let follower = add_follower(cluster).await;
        // It slows gradually, so that it is never without a block for long enough to be stale.
        for turn in 0..150 {
            *cluster.fetch_time.lock() = Duration::from_millis(150 * turn.min(80));
            cluster.pass(BLOCK_TIME).await;
            let lag =
                cluster.height(follower).map(|height| cluster.height(0).unwrap().saturating_sub(height));
            assert!(lag <= Some(9), "it serves {lag:?} blocks behind");
        }
        *cluster.fetch_time.lock() = Duration::ZERO;
        cluster.reach(cluster.height(0).unwrap(), &[follower]).await;
    });
}

#[test]
fn a_follower_stops_answering_while_its_upstream_nodes_give_blocks_and_vouch_for_none() {
    simulate(5, async |cluster| {
        let follower = add_follower(cluster).await;
        *cluster.is_unready.lock() = true;
        for turn in 0..150 {
            *cluster.fetch_time.lock() = Duration::from_millis(150 * turn.min(80));
            cluster.serves_nothing_old(follower).await;
        }
        (*cluster.is_unready.lock(), *cluster.fetch_time.lock()) = (false, Duration::ZERO);
        cluster.reach(cluster.height(0).unwrap(), &[follower]).await;
    });
}

#[test]
fn a_silent_upstream_node_holds_up_no_payment() {
    simulate(4, async |cluster| {
        let follower = add_follower(cluster).await;
        *cluster.is_silent.lock() = true;
        cluster.reach(cluster.height(1).unwrap() + 4, &[follower]).await;
        for _ in 0..8 {
            let (id, start) = (cluster.pay(follower).await, cluster.host().elapsed());
            let status = || cluster.node(follower).transaction(&id);
            cluster.until("final", || matches!(status(), Ok(TransactionStatus::Succeeded { .. }))).await;
            assert!(cluster.host().elapsed() - start < 3 * BLOCK_TIME);
        }
    });
}

#[test]
fn two_followers_that_list_each_other_keep_up_with_a_validator_that_was_away() {
    simulate(6, async |cluster| {
        cluster.sites[0].settings.distance = Duration::from_millis(20);
        let pair = [(); 2].map(|()| cluster.add(Folders::default()));
        for (follower, other) in [(pair[0], pair[1]), (pair[1], pair[0])] {
            cluster.sites[follower].settings.upstream = vec![other, 0];
            cluster.start(follower).await;
        }
        for away in [1, 3, 60] {
            cluster.reach(cluster.height(1).unwrap() + 2, &pair).await;
            cluster.crash(0).await;
            cluster.pass(away * BLOCK_TIME).await;
            cluster.start(0).await;
            cluster.reach(cluster.height(1).unwrap() + 3, &[0]).await;
            for _ in 0..60 {
                let height = cluster.height(0).unwrap();
                cluster.pass(BLOCK_TIME / 2).await;
                assert!(
                    pair.iter().all(|&it| cluster.height(it) >= Some(height)),
                    "after {away} blocks away"
                );
            }
        }
    });
}

/// Gives stopped node 0 one more sealed block, which runs a transfer and also loses account "a7".
fn seal_a_wrong_block(cluster: &mut Cluster) -> Height {
    let Storage { disks, options, runtimes, .. } = cluster.sites[0].folders.storage();
    let data = Data::open(disks, &cluster.genesis, runtimes.clone(), options).unwrap();
    let parent = data.state().unwrap();
    let payment = cluster.sign(parent.height() + 1, transfer("a0", "a1", 1));
    let right = parent.draft().unwrap().propose(0, 0, Vec::new(), vec![payment], &|| true).unwrap();
    let loss = vec![(account_key("a7").0.to_vec(), None)];
    let (mut block, tree) = (right.block, right.applied.state.tree().apply(Range::Headers, loss).unwrap());
    block.header.ledger_root = tree.ledger_root();
    let window = (1..=block.header.height).map(|height| (height, Default::default()));
    let state = State::open(runtimes, tree, block.header.clone(), window).unwrap();
    let seal = Committee::new(&cluster.genesis).unwrap().seal(&keys(), &block.header).unwrap();
    data.commit(&block, &Applied { state, ..right.applied }, Some(&seal)).unwrap();
    block.header.height
}

#[test]
fn a_node_that_disagrees_records_only_the_keys_that_differ_at_that_height() {
    simulate(3, async |cluster| {
        let follower = add_follower(cluster).await;
        cluster.crash(2).await;
        cluster.crash(3).await;
        cluster.pass(BLOCK_TIME).await;
        cluster.crash(0).await;
        cluster.crash(1).await;
        let height = seal_a_wrong_block(cluster);
        cluster.start(0).await;

        let recorded = || recorded_differences(&cluster.sites[follower].folders.home).unwrap();
        cluster.until("recorded", || recorded().is_some()).await;
        let refusal = cluster.node(follower).serving().err();
        assert!(matches!(refusal, Some(Unavailable::Halted(Halt::Disagreement { .. }))));
        let found = recorded().unwrap();
        let accounts = Vec::from_iter(found.listed.iter().map(|difference| difference.account.as_deref()));
        assert_eq!((found.height, found.is_complete, accounts), (height, true, vec![Some("a7")]));
    });
}
