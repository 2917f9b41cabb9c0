//! Traffic that sets in on an idle chain is no overload.

use std::time::Duration;
use stepwise_producer::Effort;
use stepwise_sim::cluster::{Cluster, genesis_of, simulate_from, transfer};
use stepwise_types::Protocol;

const ALL: &[usize] = &[0, 1, 2, 3];

/// Sends each node so many calls in each of some blocks.
async fn all_are_accepted(cluster: &mut Cluster, blocks: [usize; 4]) {
    cluster.all_vote(ALL).await;
    for calls in blocks {
        let height = cluster.held(0);
        for &node in ALL {
            let batch = (0..calls).map(|_| cluster.sign(height + 50, transfer("a0", "a1", 1))).collect();
            let verdicts = cluster.node(node).submit(batch).await;
            assert_eq!(verdicts.iter().flatten().count(), calls, "node {node} after block {height}");
        }
        cluster.reach(height + 1, ALL).await;
    }
}

/// The first block gets only the last moments of the traffic, and its leader has timed no call before.
#[test]
fn a_small_first_block_of_traffic_makes_no_node_queue_the_next() {
    simulate_from(genesis_of(400, 600_000_000, 1_000_000), Protocol::newest(), 4, 1, async |cluster| {
        all_are_accepted(cluster, [0, 150, 1000, 1000]).await;
    });
}

/// Each node's probe shows room for about 2,200 calls, and its pool counts on half of that.
#[test]
fn a_first_block_with_room_to_spare_makes_no_node_queue_the_next() {
    simulate_from(genesis_of(400, 600_000_000, 1_000_000), Protocol::newest(), 4, 1, async |cluster| {
        cluster.crash_all(ALL).await;
        for &node in ALL {
            cluster.start(node).await;
            cluster.node(node).model_costs(|effort| match effort {
                Effort::Calls(calls) => Duration::from_micros(100 * calls),
                _ => Duration::ZERO,
            });
        }
        all_are_accepted(cluster, [0, 300, 300, 300]).await;
    });
}
