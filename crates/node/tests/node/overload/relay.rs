//! A follower whose upstream node answers 429 to some of its transactions.

use crate::cluster::{BLOCK_TIME, Cluster, Folders, genesis_of, simulate, simulate_from, transfer};
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use std::sync::Arc;
use stepwise_chain::{Request, Response, Source, SourceError};
use stepwise_node::{Node, Role, TransactionStatus, Upstream};
use stepwise_types::{Protocol, Transaction, governance::Message};

/// A validator that takes all but some transactions.
struct Refusing {
    node: Node,
    refused: Mutex<Vec<Transaction>>,
}

impl Source for Refusing {
    fn ask(&self, request: Request) -> BoxFuture<'_, Result<Response, SourceError>> {
        self.node.answer(request).map(Ok).boxed()
    }

    fn name(&self) -> String {
        "upstream".to_owned()
    }
}

impl Upstream for Refusing {
    fn ready(&self) -> BoxFuture<'_, Result<(), SourceError>> {
        async { Ok(()) }.boxed()
    }

    fn submit(&self, mut transactions: Vec<Transaction>) -> BoxFuture<'_, Result<(), SourceError>> {
        let refused = transactions.extract_if(.., |it| self.refused.lock().contains(it)).count();
        let result = if refused == 0 { Ok(()) } else { Err(SourceError("its pool is full".to_owned())) };
        self.node.submit(transactions).map(|_| result).boxed()
    }

    fn govern(&self, message: Message) -> BoxFuture<'_, Result<(), SourceError>> {
        self.node.govern(message).map(|_| Ok(())).boxed()
    }
}

/// Starts a follower of node 0.
async fn follow(cluster: &Cluster) -> (Node, Arc<Refusing>) {
    let upstream = Arc::new(Refusing { node: cluster.node(0), refused: Mutex::default() });
    let host = cluster.sim.machine().boot();
    let follower = Node::new(host.clone(), cluster.genesis.clone(), None, Folders::default().storage());
    let (running, role) = (follower.clone(), Role::Follower(vec![upstream.clone()]));
    host.spawn("node", async move { drop(running.run(role).await) });
    cluster.until("served", || follower.serving().is_ok_and(|state| state.height() >= 4)).await;
    (follower, upstream)
}

#[test]
fn refused_transactions_hold_up_no_later_ones_and_are_offered_again() {
    simulate_from(genesis_of(400, 600_000_000, 1_000_000), Protocol::newest(), 4, 1, async |cluster| {
        let (follower, upstream) = follow(cluster).await;

        // They fill several of the relay's batches, and all of the first are refused.
        let (expires, call) = (cluster.height(0).unwrap() + 50, transfer("a0", "a1", 1).to_string());
        let sent =
            Vec::from_iter((0..100).map(|_| cluster.sign(expires, call.clone() + &" ".repeat(40_000))));
        *upstream.refused.lock() = sent[..20].to_vec();
        let ids = Vec::from_iter(follower.submit(sent).await.into_iter().map(Result::unwrap));
        let has_run = |id| matches!(follower.transaction(id), Ok(TransactionStatus::Succeeded { .. }));
        cluster.pass(3 * BLOCK_TIME).await;
        assert_eq!(ids.iter().filter(|id| has_run(id)).count(), 80);
        upstream.refused.lock().clear();
        cluster.until("all have run", || ids.iter().all(has_run)).await;
    });
}

/// In a lasting overload, the upstream node never has room for it.
#[test]
#[should_panic(expected = "known issue: lasting-overload-expires-accepted")]
fn known_issue_a_follower_accepts_nothing_that_its_upstream_node_keeps_refusing() {
    simulate(1, async |cluster| {
        let (follower, upstream) = follow(cluster).await;
        let expires = cluster.height(0).unwrap() + 30;
        let sent = vec![cluster.sign(expires, transfer("a0", "a1", 1))];
        *upstream.refused.lock() = sent.clone();
        let verdict = follower.submit(sent).await.remove(0);
        cluster.reach(expires + 3, &[0]).await;
        let status = verdict.map(|id| follower.transaction(&id));
        assert!(
            status != Ok(Ok(TransactionStatus::Expired)),
            "known issue: lasting-overload-expires-accepted"
        );
    });
}
