//! Full blocks beside a validator that is steadily slower than the others.

use std::time::Duration;
use stepwise_node::TransactionStatus;
use stepwise_producer::Effort;
use stepwise_sim::cluster::{Cluster, genesis_of, simulate_from, transfer};
use stepwise_types::{Hash, Protocol};

/// About what a usual validator offers for a block.
const FULL: usize = 1200;

/// Runs a test on four validators, of which the last has this percent of the others' speed.
fn beside_speed(percent: u64, test: impl AsyncFnOnce(&mut Cluster) + Send) {
    simulate_from(genesis_of(400, 600_000_000, 1_000_000), Protocol::newest(), 4, 1, async |cluster| {
        for (index, speed) in [100, 100, 100, percent].into_iter().enumerate() {
            cluster.node(index).model_costs(move |effort| match effort {
                Effort::Calls(calls) | Effort::Probe(calls) => Duration::from_micros(calls * 40_000 / speed),
                _ => Duration::ZERO,
            });
        }
        send(cluster, FULL / 4, 8).await;
        test(cluster).await;
    });
}

/// Sends so many `calls` to the fast validators in each of some `blocks`.
async fn send(cluster: &mut Cluster, calls: usize, blocks: usize) -> Vec<(usize, Hash)> {
    let (mut sent, chain_id) = (Vec::new(), cluster.genesis.chain_id());
    for _ in 0..blocks {
        let height = cluster.held(0);
        for node in 0..3 {
            let batch =
                Vec::from_iter((0..calls / 3).map(|_| cluster.sign(height + 6, transfer("a0", "a1", 1))));
            sent.extend(batch.iter().map(|it| (node, it.id(&chain_id))));
            cluster.node(node).submit(batch).await;
        }
        cluster.reach(height + 1, &[0]).await;
    }
    sent
}

/// The blocks in which the slow validator passes its budget, in an overload.
fn overruns_at(percent: u64) -> usize {
    let mut overruns = 0;
    beside_speed(percent, async |cluster| {
        let (start, budget) = (cluster.held(0), cluster.genesis.params.budget());
        send(cluster, FULL, 10).await;
        let works = (start..start + 9).map(|height| cluster.node(3).work(height).unwrap());
        overruns = works.filter(|work| work.overruns(budget)).count();
    });
    overruns
}

#[test]
#[should_panic(expected = "known issue: slower-validator-overruns")]
fn known_issue_full_blocks_fit_a_validator_at_under_a_third_of_the_speed() {
    assert_eq!(overruns_at(100), 0);
    assert_eq!(overruns_at(30), 0, "known issue: slower-validator-overruns");
}

/// The payments that expire after a burst, while the usual traffic goes on.
fn expiries_at(percent: u64) -> usize {
    let mut expired = 0;
    beside_speed(percent, async |cluster| {
        let sent = [send(cluster, FULL, 12).await, send(cluster, FULL / 2, 7).await].concat();
        let is_expired = |(node, id): &&(usize, Hash)| {
            cluster.node(*node).transaction(id) == Ok(TransactionStatus::Expired)
        };
        expired = sent.iter().filter(is_expired).count();
    });
    expired
}

#[test]
#[should_panic(expected = "known issue: payday-backlog")]
fn known_issue_no_payment_of_a_payday_expires_beside_a_validator_at_half_speed() {
    assert_eq!(expiries_at(100), 0);
    assert_eq!(expiries_at(50), 0, "known issue: payday-backlog");
}
