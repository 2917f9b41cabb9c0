//! Calls on an item that cannot be converted are no backlog. A follower shows it, since it never leads a block.

use std::time::Duration;
use stepwise_engine::item::account_key;
use stepwise_node::{Refused, TransactionStatus};
use stepwise_producer::Effort;
use stepwise_sim::cluster::{BALANCE, BLOCK_TIME, Cluster, Folders, genesis_of, simulate_from, transfer};
use stepwise_types::{Hash, Nonce, Phase, Protocol, SecretKey, Transaction, governance::Action};

const TRAP: &[u8] = include_bytes!("../../../../../../runtimes/dist/faulty/marrow-v2-trap-one.wasm");
const REPAIR: &[u8] = include_bytes!("../../../../../../runtimes/dist/faulty/marrow-v2-repair.wasm");

/// The balance that the faulty code cannot convert.
const MARK: u64 = 424_242;

async fn send(cluster: &Cluster, node: usize, transactions: Vec<Transaction>) -> Vec<Hash> {
    let verdicts = cluster.node(node).submit(transactions).await;
    verdicts.into_iter().map(|verdict| verdict.expect("blocks have room")).collect()
}

/// Sends calls on a parked item, which the node keeps without a promise.
async fn queue(cluster: &Cluster, node: usize, transactions: Vec<Transaction>) -> Vec<Hash> {
    let ids = transactions.iter().map(|it| it.id(&cluster.genesis.chain_id())).collect();
    for verdict in cluster.node(node).submit(transactions).await {
        assert_eq!(verdict, Err(Refused::Queued));
    }
    ids
}

async fn all_run(cluster: &Cluster, node: usize, ids: &[Hash]) {
    let status = |id| cluster.node(node).transaction(id).unwrap();
    cluster.until("run", || ids.iter().all(|id| status(id) != TransactionStatus::Pending)).await;
    assert!(ids.iter().all(|id| status(id) != TransactionStatus::Expired));
}

/// Authorizes code that cannot convert the account which is swept last, and gives that account.
async fn trap_last(cluster: &mut Cluster, accounts: u64) -> String {
    let swept_last = (10..accounts).map(|it| format!("a{it}")).max_by_key(|it| account_key(it)).unwrap();
    let mark = cluster.sign(50, transfer(&swept_last, "a8", BALANCE - MARK));
    send(cluster, 0, vec![mark]).await;
    cluster.authorize(TRAP, true).await;
    swept_last
}

/// One member sends a burst to the marked account in that phase of the migration. Another then sends 20 calls a block.
fn others_get_in_beside(burst: usize, phase: Phase, accounts: u64) {
    // A node expects blocks of about 1,450 calls.
    simulate_from(genesis_of(accounts, 60_000_000, 1_000_000), Protocol::newest(), 4, 1, async |cluster| {
        let (follower, other) = (cluster.add(Folders::default()), SecretKey::from_seed([100; 32]));
        cluster.start(follower).await;
        cluster.decide(Action::AddMembers(vec![other.public()])).await;
        let swept_last = trap_last(cluster, accounts).await;
        cluster.until("in that phase", || cluster.phase(follower) == Some(phase)).await;

        let expires = cluster.height(follower).unwrap() + 50;
        let burst = (0..burst).map(|_| cluster.sign(expires, transfer("a2", &swept_last, 1))).collect();
        let waiting = match phase {
            Phase::NeedsRepair => queue(cluster, follower, burst).await,
            _ => send(cluster, follower, burst).await,
        };
        let (mut nonces, mut taken) = ((0u128..).map(|it| Nonce(it.to_be_bytes())), Vec::new());
        for _ in 0..12 {
            let (height, call) = (cluster.height(follower).unwrap(), transfer("a3", "a4", 1).to_string());
            let sign = |nonce| {
                Transaction::sign(&cluster.genesis.chain_id(), &other, height + 50, nonce, call.clone())
            };
            taken.extend(send(cluster, follower, nonces.by_ref().take(20).map(sign).collect()).await);
            cluster.reach(height + 1, &[follower]).await;
        }
        let parked = cluster.node(follower).serving().unwrap().header().migration.parked;
        assert_eq!(parked, u64::from(phase == Phase::NeedsRepair));
        all_run(cluster, follower, &taken).await;

        assert_eq!(cluster.node(follower).transaction(&waiting[0]), Ok(TransactionStatus::Pending));
        cluster.authorize(REPAIR, true).await;
        all_run(cluster, follower, &waiting).await;
    });
}

#[test]
fn calls_on_an_item_that_fails_ahead_of_the_sweep_keep_nobody_out() {
    others_get_in_beside(300, Phase::Migrating, 4000);
}

#[test]
fn a_burst_on_a_parked_item_keeps_nobody_out() {
    others_get_in_beside(1100, Phase::NeedsRepair, 400);
}

/// The call comes before the sweep has found that its item cannot be converted.
#[test]
#[should_panic(expected = "known issue: k121-accepted-sleepers")]
fn known_issue_a_call_that_is_accepted_before_its_item_is_parked_runs() {
    simulate_from(genesis_of(4000, 60_000_000, 1_000_000), Protocol::newest(), 4, 1, async |cluster| {
        let swept_last = trap_last(cluster, 4000).await;
        cluster.until("migrating", || cluster.phase(1) == Some(Phase::Migrating)).await;
        let expires = cluster.held(1) + 10;
        let call = cluster.sign(expires, transfer("a2", &swept_last, 1));
        let verdict = cluster.node(1).submit(vec![call]).await.remove(0);
        cluster.reach(expires + 1, &[1]).await;
        let has_expired = |id| cluster.node(1).transaction(&id) == Ok(TransactionStatus::Expired);
        assert!(!verdict.is_ok_and(has_expired), "known issue: k121-accepted-sleepers");
    });
}

/// The node that holds the call takes three block times over the repair, as a busy one does with 300 ms blocks.
#[test]
fn a_call_with_two_blocks_left_after_its_repair_runs() {
    simulate_from(genesis_of(400, 60_000_000, 1_000_000), Protocol::newest(), 4, 1, async |cluster| {
        let mark = cluster.sign(50, transfer("a5", "a8", BALANCE - MARK));
        send(cluster, 0, vec![mark]).await;
        cluster.authorize(TRAP, true).await;
        cluster.until("parked", || cluster.phase(1) == Some(Phase::NeedsRepair)).await;

        let repair = cluster.authorize(REPAIR, true).await;
        let calls = [2, 30].map(|blocks| cluster.sign(repair + blocks, transfer("a2", "a5", 1)));
        let ids = queue(cluster, 1, calls.into()).await;
        cluster.reach(repair - 1, &[1]).await;
        cluster.node(1).model_costs(|effort| match effort {
            Effort::Roots(_) => 3 * BLOCK_TIME,
            _ => Duration::ZERO,
        });
        cluster.reach(repair, &[1]).await;
        cluster.node(1).model_costs(|_| Duration::ZERO);
        all_run(cluster, 1, &ids[1..]).await;
        cluster.reach(repair + 3, &[1]).await;
        let status = cluster.node(1).transaction(&ids[0]).unwrap();
        assert!(matches!(status, TransactionStatus::Succeeded { .. }), "{status:?}");
    });
}
