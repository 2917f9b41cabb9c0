//! Promises about blocks whose size is about to change.

use stepwise_engine::Ending;
use stepwise_node::TransactionStatus;
use stepwise_sim::cluster::{genesis_of, simulate, simulate_from, transfer};
use stepwise_types::{
    Protocol,
    capacity::{CapacityChange, capacities},
    governance::Action,
};

#[test]
#[should_panic(expected = "known issue: reservations-ignore-coming-blocks")]
fn known_issue_calls_that_are_accepted_before_blocks_shrink_run() {
    simulate_from(genesis_of(400, 60_000_000, 1_000_000), Protocol::newest(), 4, 1, async |cluster| {
        let (height, block_time_ms) = (cluster.held(0) + 20, cluster.genesis.params.block_time_ms);
        let capacity = *capacities(block_time_ms).start();
        cluster.decide(Action::Capacity(CapacityChange { capacity, height })).await;
        cluster.reach(height - 2, &[0]).await;
        let (expires, mut accepted) = (height + 40, Vec::new());
        for node in 0..4 {
            let calls = Vec::from_iter((0..2000).map(|_| cluster.sign(expires, transfer("a0", "a1", 1))));
            accepted
                .extend(cluster.node(node).submit(calls).await.into_iter().flatten().map(|id| (node, id)));
        }
        cluster.reach(expires + 1, &[0, 1, 2, 3]).await;
        assert_eq!(cluster.node(0).serving().unwrap().capacity(), capacity);
        let has_expired =
            |(node, id): &(usize, _)| cluster.node(*node).transaction(id) == Ok(TransactionStatus::Expired);
        assert!(!accepted.iter().any(has_expired), "known issue: reservations-ignore-coming-blocks");
    });
}

#[test]
#[should_panic(expected = "known issue: quiet-chain-takes-any-capacity")]
fn known_issue_a_validator_that_has_measured_nothing_is_not_ready_for_the_largest_capacity() {
    simulate(1, async |cluster| {
        let (height, block_time_ms) = (cluster.held(0) + 20, cluster.genesis.params.block_time_ms);
        let capacity = *capacities(block_time_ms).end();
        cluster.decide(Action::Capacity(CapacityChange { capacity, height })).await;
        cluster.reach(height, &[0]).await;
        let ending = cluster.node(0).serving().unwrap().system().capacity.change.clone().unwrap().ending;
        assert!(matches!(ending, Some(Ending::Lapsed(_))), "known issue: quiet-chain-takes-any-capacity");
    });
}
