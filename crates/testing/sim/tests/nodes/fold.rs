//! Calls that wait for large accounts in a fold keep their order.

use serde_json::{Value, json};
use stepwise_engine::MAX_DEMANDED;
use stepwise_node::TransactionStatus;
use stepwise_sim::cluster::{BALANCE, Cluster, genesis_of, simulate_from, transfer};
use stepwise_types::{
    Hash, Height, Phase, Protocol,
    governance::{Action, Ceiling, Message, Upgrade},
};

const V3: &[u8] = include_bytes!("../../../../../runtimes/dist/marrow-v3.wasm");

pub const STEP_WEIGHT: u64 = 50_000;

/// With the steps of these tests, so many holds make an account large.
const LARGE: usize = 60;

/// Runs `test` under protocols 2 and 3, in a fold of so many `steps` a block whose cursor hardly moves. Account
/// number `n` has `holds[n]` holds of one cent.
fn in_a_fold(holds: &[usize], steps: u32, test: impl AsyncFn(&mut Cluster) + Sync) {
    for protocol in &Protocol::known()[1..] {
        simulate_from(genesis_of(2000, 100_000_000, STEP_WEIGHT), *protocol, 4, 1, async |cluster| {
            before_a_fold(cluster, holds).await;
            let height = authorize_fold(cluster, Ceiling { steps: Some(steps), items: Some(1) }).await;
            cluster.reach(height, &[0]).await;
            assert_eq!(cluster.phase(0), Some(Phase::Migrating));
            test(cluster).await;
        });
    }
}

/// Upgrades to v2, and gives account number `n` so many holds of one cent.
pub async fn before_a_fold(cluster: &mut Cluster, holds: &[usize]) {
    let enactment = cluster.upgrade_at_full_pace().await;
    let all = holds.iter().enumerate().flat_map(|(account, holds)| (0..*holds).map(move |it| (account, it)));
    for calls in Vec::from_iter(all.map(|(account, id)| place(account, id))).chunks(500) {
        let ids = send(cluster, calls).await;
        all_succeed(cluster, &ids).await;
    }
    cluster.reach(enactment, &[0]).await;
    cluster.until("on v2", || cluster.phase(0) == Some(Phase::Finished)).await;
}

/// Has the operators upgrade to v3, and gives the enactment height.
pub async fn authorize_fold(cluster: &Cluster, ceiling: Ceiling) -> Height {
    let height = cluster.height(0).unwrap() + 9;
    let upgrade = Upgrade { ceiling, skip_trial: true, ..Upgrade::new(Hash::of(V3), height, 3) };
    cluster.decide(Action::Upgrade(upgrade)).await;
    cluster.node(0).govern(Message::Upload(V3.to_vec())).await.unwrap();
    height
}

fn place(account: usize, hold: usize) -> Value {
    json!({"place_hold": {"account": format!("a{account}"), "hold": hold.to_string(), "amount": "1"}})
}

fn release(account: usize, hold: usize) -> Value {
    json!({"release_hold": {"account": format!("a{account}"), "hold": hold.to_string()}})
}

/// The id of each call that node 0 has room for.
async fn offer(cluster: &mut Cluster, calls: &[Value]) -> Vec<Option<Hash>> {
    let expires = cluster.height(0).unwrap() + 90;
    let signed = calls.iter().map(|call| cluster.sign(expires, call)).collect();
    cluster.node(0).submit(signed).await.into_iter().map(Result::ok).collect()
}

async fn send(cluster: &mut Cluster, calls: &[Value]) -> Vec<Hash> {
    offer(cluster, calls).await.into_iter().map(Option::unwrap).collect()
}

async fn outcomes(cluster: &Cluster, ids: &[Hash]) -> Vec<TransactionStatus> {
    let status = |id| cluster.node(0).transaction(id).unwrap();
    cluster.until("all have run", || ids.iter().all(|id| status(id) != TransactionStatus::Pending)).await;
    ids.iter().map(status).collect()
}

async fn all_succeed(cluster: &Cluster, ids: &[Hash]) {
    let failed = outcomes(cluster, ids)
        .await
        .into_iter()
        .find(|it| !matches!(it, TransactionStatus::Succeeded { .. }));
    assert_eq!(failed, None);
}

#[test]
fn a_transfer_to_a_larger_account_is_not_overtaken() {
    // The second time, the transfer comes when its payer is being converted already.
    for is_late in [false, true] {
        in_a_fold(&[4 * LARGE, 12 * LARGE], 2, async |cluster| {
            if is_late {
                send(cluster, &[transfer("a500", "a0", 1)]).await;
                let is_asked_for =
                    || !cluster.node(0).serving().unwrap().system().jobs_for_calls().is_empty();
                cluster.until("asked for", is_asked_for).await;
            }
            let all = BALANCE - 4 * LARGE as u64 + u64::from(is_late);
            let ids = send(cluster, &[transfer("a0", "a1", all), transfer("a0", "a100", 1)]).await;
            let outcomes = outcomes(cluster, &ids).await;
            assert!(
                matches!(
                    outcomes[..],
                    [TransactionStatus::Succeeded { .. }, TransactionStatus::Failed { .. }]
                ),
                "{outcomes:?}"
            );
        });
    }
}

#[test]
fn more_accounts_than_can_be_in_demand_keep_the_order_of_their_calls() {
    let holds = [LARGE; 2 * MAX_DEMANDED + 20];
    in_a_fold(&holds, 20, async |cluster| {
        let (mut ids, mut sent) = (Vec::new(), vec![0; holds.len()]);
        for _ in 0..20 {
            let next =
                |(account, sent): (usize, &usize)| [place, release][sent % 2](account, LARGE + sent / 2);
            let mut calls = Vec::from_iter(sent.iter().enumerate().map(next));
            // A later call that runs shows the pool that blocks have left the others out.
            calls.push(transfer("a500", "a501", 1));
            for (sent, id) in sent.iter_mut().zip(offer(cluster, &calls).await) {
                *sent += usize::from(id.is_some());
                ids.extend(id);
            }
            cluster.reach(cluster.height(0).unwrap() + 1, &[0]).await;
        }
        assert!(sent.iter().all(|sent| *sent >= 4), "{sent:?}");
        all_succeed(cluster, &ids).await;
    });
}

#[test]
fn a_giants_payment_runs_in_the_block_that_finishes_its_job_if_that_is_h_or_the_next() {
    // The job takes nine steps.
    for (steps, delay) in [(12, 0), (6, 1)] {
        simulate_from(
            genesis_of(2000, 100_000_000, STEP_WEIGHT),
            Protocol::newest(),
            4,
            1,
            async |cluster| {
                before_a_fold(cluster, &[4 * LARGE]).await;
                let enactment = authorize_fold(cluster, Ceiling { steps: Some(steps), items: None }).await;
                cluster.reach(enactment - 1, &[0]).await;
                let ids = send(cluster, &[transfer("a500", "a0", 1)]).await;
                let outcome = outcomes(cluster, &ids).await.remove(0);
                assert!(
                    matches!(outcome, TransactionStatus::Succeeded { height, .. } if height == enactment + delay),
                    "{outcome:?}, with H at {enactment}"
                );
            },
        );
    }
}
