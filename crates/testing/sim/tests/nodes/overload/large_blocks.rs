//! The pool leaves the cores to a large block.

use std::time::Duration;
use stepwise_node::TransactionStatus;
use stepwise_producer::Effort;
use stepwise_sim::cluster::{Cluster, simulate};
use stepwise_types::{BlockTimeChange, governance::Action};

const ALL: [usize; 4] = [0, 1, 2, 3];

#[test]
fn a_payment_waits_only_for_a_large_block_in_a_long_slot_and_still_makes_the_next() {
    simulate(3, async |cluster| {
        cluster.traffic(3, &ALL).await;
        assert_eq!(longest_wait_ms(cluster, 500).await, 0, "2 s blocks leave no time to wait");

        let state = cluster.node(0).serving().unwrap();
        let height = state.height() + state.notice_blocks(false) + 4;
        cluster.decide(Action::BlockTime(BlockTimeChange { block_time_ms: 6000, height })).await;
        cluster.reach(height, &ALL).await;
        for (running_ms, expected) in [(500, 0..1), (1200, 1000..1300), (1900, 1500..1600)] {
            let waited = longest_wait_ms(cluster, running_ms).await;
            assert!(expected.contains(&waited), "{waited} ms beside blocks of {running_ms}");
        }
        cluster.settle(&ALL).await;
    });
}

/// Pays at node 0 through four blocks that each run there for so long, unless it leads. Gives the longest wait for an answer, or zero
/// if all were prompt. A payment that has waited for a block must be in the next one.
async fn longest_wait_ms(cluster: &mut Cluster, running_ms: u64) -> u128 {
    cluster.node(0).model_costs(move |effort| match effort {
        Effort::Signatures(_) => Duration::from_millis(running_ms),
        _ => Duration::ZERO,
    });
    cluster.reach(cluster.held(0) + 2, &ALL).await;
    let (end, mut waits) = (cluster.held(0) + 4, Vec::new());
    while cluster.held(0) < end {
        let (start, running) = (cluster.host().elapsed(), cluster.held(0) + 1);
        let id = cluster.pay(0).await;
        let waited = (cluster.host().elapsed() - start).as_millis();
        waits.extend((waited > 100).then_some((id, running + 1, waited)));
        cluster.pass(Duration::from_millis(100)).await;
    }
    cluster.reach(end + 2, &ALL).await;
    for &(id, height, _) in &waits {
        assert_eq!(
            cluster.node(0).transaction(&id),
            Ok(TransactionStatus::Succeeded { height }),
            "{waits:?}"
        );
    }
    waits.iter().map(|(.., waited)| *waited).max().unwrap_or(0)
}
