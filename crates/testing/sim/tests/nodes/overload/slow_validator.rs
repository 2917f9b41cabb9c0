//! Full blocks beside a validator that is steadily slower than the others.

use std::time::Duration;
use stepwise_fixtures::ledger::{Chain, accounts};
use stepwise_node::TransactionStatus;
use stepwise_producer::Effort;
use stepwise_sim::cluster::{Cluster, genesis_of, simulate_from, transfer};
use stepwise_types::{Hash, Height, Protocol};

/// The calls that take a usual validator three quarters of its budget.
const FULL: usize = 1200;

/// A block with room for those and a quarter more.
const ROOMY: u64 = 1500;

fn model(cluster: &Cluster, index: usize, percent: u64) {
    cluster.node(index).model_costs(move |effort| match effort {
        Effort::Calls(calls) => Duration::from_micros(calls * 40_000 / percent),
        _ => Duration::ZERO,
    });
}

/// The calls that a machine with this percent of the usual speed runs in about three fifths of its budget.
fn limit_for(percent: u64) -> u64 {
    408_000 * percent / 40_000
}

/// The weight of a block of so many transfers between the same two accounts.
fn weight_of(calls: u64) -> u64 {
    let mut chain = Chain::new(&accounts(2, 0));
    let two = Vec::from_iter((0..2).map(|_| chain.sign(&transfer("a0", "a1", 1))));
    let weights = chain.propose(0, Vec::new(), two).applied.weights;
    weights[0] + (calls - 1) * weights[1]
}

/// Runs a test on four validators, of which the last has this percent of the others' speed. A block holds so many `calls`.
fn beside_speed(percent: u64, calls: u64, test: impl AsyncFnOnce(&mut Cluster) + Send) {
    simulate_from(genesis_of(400, weight_of(calls), 1_000_000), Protocol::newest(), 4, 1, async |cluster| {
        for (index, speed) in [100, 100, 100, percent].into_iter().enumerate() {
            model(cluster, index, speed);
        }
        send(cluster, FULL / 4, 8).await;
        test(cluster).await;
    });
}

/// Sends so many `calls` to the fast validators in each of some `blocks`. Each comes back with whether it got a 202.
async fn send(cluster: &mut Cluster, calls: usize, blocks: usize) -> Vec<(usize, Hash, bool)> {
    let (mut sent, chain_id) = (Vec::new(), cluster.genesis.chain_id());
    for _ in 0..blocks {
        let height = cluster.held(0);
        for node in 0..3 {
            let batch =
                Vec::from_iter((0..calls / 3).map(|_| cluster.sign(height + 6, transfer("a0", "a1", 1))));
            let verdicts = cluster.node(node).submit(batch.clone()).await;
            sent.extend(
                batch.iter().zip(verdicts).map(|(it, verdict)| (node, it.id(&chain_id), verdict.is_ok())),
            );
        }
        cluster.reach(height + 1, &[0]).await;
    }
    sent
}

/// In how many of nine blocks the last validator has passed its budget.
fn overruns_since(cluster: &Cluster, start: Height) -> usize {
    let works = (start..start + 9).map(|height| cluster.node(3).work(height).unwrap());
    works.filter(|work| work.overruns(cluster.genesis.params.budget())).count()
}

/// The blocks in which the slow validator passes its budget, in an overload.
fn overruns_at(percent: u64) -> usize {
    let mut overruns = 0;
    beside_speed(percent, limit_for(percent), async |cluster| {
        let start = cluster.held(0);
        send(cluster, FULL, 10).await;
        overruns = overruns_since(cluster, start);
    });
    overruns
}

#[test]
fn full_blocks_fit_a_validator_at_under_a_third_of_the_speed() {
    assert_eq!(overruns_at(100), 0);
    assert_eq!(overruns_at(30), 0);
}

/// What a burst has cost, while the usual traffic went on.
#[derive(Debug, PartialEq)]
struct Payday {
    has_expiries: bool,
    has_overruns: bool,
    /// Whether the last validator has told the others that it is below the minimum.
    is_named: bool,
}

/// The last validator has this percent of the speed, and blocks hold so many `calls`. No accepted payment may expire.
fn payday(percent: u64, calls: u64) -> Payday {
    let mut payday = None;
    beside_speed(percent, calls, async |cluster| {
        let start = cluster.held(0);
        let sent = [send(cluster, FULL, 12).await, send(cluster, FULL / 2, 7).await].concat();
        let is_expired = |(node, id, _): &&(usize, Hash, bool)| {
            cluster.node(*node).transaction(id) == Ok(TransactionStatus::Expired)
        };
        assert!(sent.iter().filter(is_expired).all(|(.., is_accepted)| !is_accepted));
        let carries = cluster.node(0).peer(&cluster.sites[3].identity()).carries.unwrap();
        payday = Some(Payday {
            has_expiries: sent.iter().any(|it| is_expired(&it)),
            has_overruns: overruns_since(cluster, start) + overruns_since(cluster, start + 9) > 0,
            is_named: carries < cluster.node(0).serving().unwrap().capacity(),
        });
    });
    payday.unwrap()
}

/// A block holds all that is offered, which takes the validator at half speed 960 ms of 666. The status names it.
#[test]
fn no_payment_of_a_payday_expires_beside_a_validator_at_half_speed() {
    let fits = Payday { has_expiries: false, has_overruns: false, is_named: true };
    assert_eq!(payday(100, ROOMY), fits);
    assert_eq!(payday(50, ROOMY), Payday { has_overruns: true, ..fits });
}

#[test]
fn a_payday_within_the_capacity_costs_the_minimum_machine_neither_its_budget_nor_a_payment() {
    assert_eq!(payday(300, ROOMY), Payday { has_expiries: false, has_overruns: false, is_named: false });
}

/// That payday needs blocks of 848 calls if none is to expire, and those would take this validator 678 ms.
#[test]
fn a_validator_at_half_speed_keeps_its_budget_in_a_payday_beyond_the_capacity() {
    assert_eq!(
        payday(50, limit_for(30)),
        Payday { has_expiries: true, has_overruns: false, is_named: false }
    );
}

/// The full blocks that the last validator misses, and then replays over its budget at this percent of the others' speed.
fn overruns_in_a_replay(usual_percent: u64, percent: u64) -> usize {
    let mut overruns = 0;
    beside_speed(usual_percent, limit_for(usual_percent), async |cluster| {
        let start = cluster.held(0) + 1;
        cluster.split(&[&[0, 1, 2], &[3]]);
        send(cluster, FULL, 10).await;
        model(cluster, 3, percent);
        cluster.sim.heal();
        cluster.reach(start + 10, &[3]).await;
        overruns = overruns_since(cluster, start);
    });
    overruns
}

#[test]
fn a_validator_at_half_speed_replays_full_blocks_within_its_budget() {
    assert_eq!(overruns_in_a_replay(100, 100), 0);
    assert_eq!(overruns_in_a_replay(50, 50), 0);
}

/// For one block a call costs it 1.6 times as much, as it did on real machines while many peers connected.
#[test]
fn full_blocks_fit_a_validator_that_slows_down_for_a_moment() {
    beside_speed(100, limit_for(100), async |cluster| {
        let start = cluster.held(0);
        for (percent, blocks) in [(100, 5), (62, 1), (100, 4)] {
            model(cluster, 3, percent);
            send(cluster, FULL, blocks).await;
        }
        assert_eq!(overruns_since(cluster, start), 0);
    });
}
