//! Traffic that sets in on an idle chain is no overload.

use stepwise_sim::cluster::{genesis_of, simulate_from, transfer};
use stepwise_types::Protocol;

/// The first block gets only the last moments of the traffic, and its leader has timed no call before.
#[test]
fn a_small_first_block_of_traffic_makes_no_node_queue_the_next() {
    simulate_from(genesis_of(400, 600_000_000, 1_000_000), Protocol::newest(), 4, 1, async |cluster| {
        let all = [0, 1, 2, 3];
        cluster.all_vote(&all).await;
        for calls in [0, 150, 1000, 1000] {
            let height = cluster.held(0);
            for node in all {
                let batch = (0..calls).map(|_| cluster.sign(height + 50, transfer("a0", "a1", 1))).collect();
                let verdicts = cluster.node(node).submit(batch).await;
                assert_eq!(verdicts.iter().flatten().count(), calls, "node {node} after block {height}");
            }
            cluster.reach(height + 1, &all).await;
        }
    });
}
