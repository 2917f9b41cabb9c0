//! A follower accepts only what a validator has, and keeps that until it has run.

use super::{BLOCK, Clients, PADDING, VALIDATORS};
use futures::{
    FutureExt,
    future::{BoxFuture, join_all},
};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use stepwise_chain::{Request, Response, Source, SourceError};
use stepwise_host::Host;
use stepwise_node::{Node, Refused, Reply, Role, TransactionStatus, Upstream};
use stepwise_sim::cluster::{
    BLOCK_TIME, Cluster, Folders, genesis_of, simulate, simulate_from, simulate_with, transfer,
};
use stepwise_types::{Hash, Protocol, Transaction, governance::Message};

/// A validator that takes all but some transactions.
struct Refusing {
    node: Node,
    refused: Mutex<Vec<Transaction>>,
    /// Whether its replies are lost on the way back.
    is_mute: Mutex<bool>,
    /// What has reached it. A request takes a millisecond for each transaction.
    sent: Mutex<Vec<Transaction>>,
    host: Host,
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

    fn submit(&self, transactions: Vec<Transaction>) -> BoxFuture<'_, Result<Vec<Reply>, SourceError>> {
        async move {
            self.host.sleep(Duration::from_millis(transactions.len() as u64)).await;
            self.sent.lock().extend(transactions.clone());
            let mut replies = Vec::new();
            for transaction in transactions {
                let is_refused = self.refused.lock().contains(&transaction);
                replies.push(match is_refused {
                    true => Reply::Full,
                    false => self.node.submit(vec![transaction]).await.remove(0).into(),
                });
            }
            if *self.is_mute.lock() {
                Err(SourceError("the connection broke".to_owned()))
            } else {
                Ok(replies)
            }
        }
        .boxed()
    }

    fn govern(&self, message: Message) -> BoxFuture<'_, Result<(), SourceError>> {
        self.node.govern(message).map(|_| Ok(())).boxed()
    }
}

/// Starts a follower of nodes 0 and 1.
async fn follow(cluster: &Cluster) -> (Node, [Arc<Refusing>; 2]) {
    let upstream = [0, 1].map(|index| {
        let (refused, is_mute, sent) = Default::default();
        Arc::new(Refusing { node: cluster.node(index), refused, is_mute, sent, host: cluster.host().clone() })
    });
    let host = cluster.sim.machine().boot();
    let follower = Node::new(host.clone(), cluster.genesis.clone(), None, Folders::default().storage());
    let (running, role) = (follower.clone(), Role::Follower(vec![upstream[0].clone(), upstream[1].clone()]));
    host.spawn("node", async move { drop(running.run(role).await) });
    cluster.until("served", || follower.serving().is_ok_and(|state| state.height() >= 4)).await;
    (follower, upstream)
}

/// Starts a follower of each list of sites.
async fn add_followers(cluster: &mut Cluster, lists: impl IntoIterator<Item = Vec<usize>>) -> Vec<usize> {
    let mut followers = Vec::new();
    for upstream in lists {
        let follower = cluster.add(Folders::default());
        cluster.sites[follower].settings.upstream = upstream;
        followers.push(follower);
    }
    for &follower in &followers {
        cluster.start(follower).await;
    }
    cluster.reach(cluster.height(0).unwrap() + 2, &followers).await;
    followers
}

fn payment(cluster: &mut Cluster) -> Transaction {
    cluster.sign(cluster.height(1).unwrap() + 30, transfer("a0", "a1", 1))
}

fn is_kept(verdict: &Result<Hash, Refused>) -> bool {
    matches!(verdict, Ok(_) | Err(Refused::Queued))
}

fn has_run(node: &Node, id: &Hash) -> bool {
    matches!(node.transaction(id), Ok(TransactionStatus::Succeeded { .. }))
}

#[test]
fn refused_transactions_hold_up_no_later_ones_and_run_only_if_they_are_sent_again() {
    simulate_from(genesis_of(400, 600_000_000, 1_000_000), Protocol::newest(), 4, 1, async |cluster| {
        let (follower, upstream) = follow(cluster).await;

        // They fill several requests, and all of the first are refused.
        let (expires, call) = (cluster.height(0).unwrap() + 50, transfer("a0", "a1", 1).to_string());
        let sent =
            Vec::from_iter((0..100).map(|_| cluster.sign(expires, call.clone() + &" ".repeat(40_000))));
        let ids = Vec::from_iter(sent.iter().map(|it| it.id(&follower.chain_id())));
        upstream.iter().for_each(|node| *node.refused.lock() = sent[..20].to_vec());
        let verdicts = follower.submit(sent.clone()).await;
        assert_eq!(verdicts[..20], vec![Err(Refused::Full); 20]);
        upstream.iter().for_each(|node| node.refused.lock().clear());
        cluster.pass(3 * BLOCK_TIME).await;
        assert!(ids[20..].iter().all(|id| has_run(&follower, id)));
        cluster.pass(6 * BLOCK_TIME).await;
        assert!(ids[..20].iter().all(|id| follower.transaction(id) == Ok(TransactionStatus::Unknown)));
        assert!(follower.submit(sent).await.iter().all(Result::is_ok));
        cluster.until("all have run", || ids.iter().all(|id| has_run(&follower, id))).await;
    });
}

/// It needs three requests, and the last is the shortest.
#[test]
fn a_large_array_reaches_one_upstream_node_in_its_order() {
    simulate_from(genesis_of(400, 600_000_000, 1_000_000), Protocol::newest(), 4, 1, async |cluster| {
        let (follower, upstream) = follow(cluster).await;
        let (expires, call) = (cluster.height(0).unwrap() + 50, transfer("a0", "a1", 1).to_string());
        let sent = Vec::from_iter((0..30).map(|_| cluster.sign(expires, call.clone() + &" ".repeat(40_000))));
        assert!(follower.submit(sent.clone()).await.iter().all(Result::is_ok));
        assert!(upstream.iter().any(|node| *node.sent.lock() == sent));
    });
}

/// Each array takes several blocks, and they come at different moments of the relay's rounds. A second validator
/// would get the transactions one by one, so that a leader finds the first with it and the later with the other.
#[test]
fn an_array_that_takes_several_blocks_runs_in_its_order_through_a_follower() {
    simulate(9, async |cluster| {
        let (follower, _) = follow(cluster).await;
        for array in 0..4 {
            let first = follower.serving().unwrap().height() + 1;
            let call = transfer("a0", "a1", 1).to_string() + &" ".repeat(PADDING);
            let sent = Vec::from_iter((0..200).map(|_| cluster.sign(first + 49, &call)));
            let ids = Vec::from_iter(sent.iter().map(|it| it.id(&follower.chain_id())));
            assert!(follower.submit(sent).await.iter().all(is_kept));
            cluster.until("all have run", || ids.iter().all(|id| has_run(&follower, id))).await;
            let (last, history) = (follower.serving().unwrap().height(), follower.history().unwrap());
            let receipts = (first..=last).flat_map(|height| history.receipts(height).unwrap().unwrap());
            assert!(last > first + 3, "array {array} took only blocks {first} to {last}");
            assert!(receipts.map(|receipt| receipt.id).eq(ids), "array {array} ran out of order");
            cluster.pass(BLOCK_TIME * array / 2).await;
        }
    });
}

/// The relay goes on to the other node every two blocks.
#[test]
fn new_payments_stay_with_the_upstream_node_that_takes_them() {
    simulate(8, async |cluster| {
        let (follower, [first, _]) = follow(cluster).await;
        for _ in 0..16 {
            let sent = payment(cluster);
            assert!(follower.submit(vec![sent.clone()]).await[0].is_ok());
            assert!(first.sent.lock().contains(&sent));
            cluster.pass(BLOCK_TIME / 2).await;
        }
    });
}

#[test]
fn followers_that_all_list_each_other_say_promptly_that_their_validator_is_off() {
    simulate(7, async |cluster| {
        let list = |own| Vec::from_iter([0].into_iter().chain((4..9).filter(|other| *other != own)));
        let followers = add_followers(cluster, (4..9).map(list)).await;
        cluster.crash(0).await;
        let (sent, start) = (payment(cluster), cluster.host().elapsed());
        assert_eq!(cluster.node(followers[0]).submit(vec![sent]).await, [Err(Refused::Unconfirmed)]);
        assert!(cluster.host().elapsed() - start < Duration::from_secs(5));
    });
}

/// In a lasting overload, the upstream nodes never have room for it.
#[test]
fn a_follower_accepts_nothing_that_its_upstream_nodes_keep_refusing() {
    simulate(1, async |cluster| {
        let ((follower, upstream), sent) = (follow(cluster).await, vec![payment(cluster)]);
        upstream.iter().for_each(|node| *node.refused.lock() = sent.clone());
        for _ in 0..10 {
            assert_eq!(follower.submit(sent.clone()).await, [Err(Refused::Full)]);
            assert_eq!(follower.health().pool_transactions, 0);
            cluster.pass(BLOCK_TIME / 2).await;
        }
    });
}

#[test]
fn nothing_accepted_expires_in_a_sudden_flood_over_many_followers() {
    simulate_with(VALIDATORS, 10, async |cluster| {
        let followers = add_followers(cluster, (0..48).map(|it| vec![it % VALIDATORS])).await;
        let mut clients = Clients::default();
        clients.offer(cluster, 120 * BLOCK, &followers).await;
        clients.longest_wait(cluster).await;
        assert!(clients.taken.len() >= 2 * BLOCK && clients.ran(cluster) >= 45 * BLOCK);
    });
}

/// One upstream node takes it and its reply is lost, and the other is full. Either may be asked first.
#[test]
fn a_follower_that_may_have_passed_a_payment_on_does_not_call_it_refused() {
    simulate(2, async |cluster| {
        let (follower, [full, mute]) = follow(cluster).await;
        *mute.is_mute.lock() = true;
        let mut verdicts = Vec::new();
        for _ in 0..8 {
            let sent = payment(cluster);
            full.refused.lock().push(sent.clone());
            let id = sent.id(&follower.chain_id());
            let verdict = follower.submit(vec![sent]).await.remove(0);
            cluster.pass(3 * BLOCK_TIME).await;
            assert_eq!(
                verdict,
                Err(if has_run(&follower, &id) { Refused::Unconfirmed } else { Refused::Full })
            );
            verdicts.push(verdict);
        }
        assert!(verdicts.contains(&Err(Refused::Unconfirmed)) && verdicts.contains(&Err(Refused::Full)));
    });
}

#[test]
fn a_follower_that_is_cut_off_says_so_promptly() {
    simulate(3, async |cluster| {
        let follower = add_followers(cluster, [vec![0]]).await[0];
        *cluster.is_silent.lock() = true;
        for _ in 0..3 {
            let (sent, start) = (payment(cluster), cluster.host().elapsed());
            let (node, id) = (cluster.node(follower), sent.id(&cluster.genesis.chain_id()));
            // The repeat comes while the first waits for its reply.
            let repeat = async {
                cluster.pass(Duration::from_millis(500)).await;
                assert_eq!(node.transaction(&id), Ok(TransactionStatus::Unknown));
                node.submit(vec![sent.clone()]).await
            };
            let verdicts = futures::join!(node.submit(vec![sent.clone()]), repeat);
            assert_eq!(verdicts, (vec![Err(Refused::Unconfirmed)], vec![Err(Refused::Unconfirmed)]));
            assert!(cluster.host().elapsed() - start < Duration::from_secs(4));
        }
    });
}

#[test]
fn a_followers_payment_outlives_the_validator_that_took_it() {
    simulate(4, async |cluster| {
        let follower = add_followers(cluster, [vec![0, 1]]).await[0];
        let id = cluster.pay(follower).await;
        let holds = |index: &usize| cluster.node(*index).transaction(&id) == Ok(TransactionStatus::Pending);
        cluster.crash((0..2).find(holds).unwrap()).await;
        cluster.until("run", || has_run(&cluster.node(follower), &id)).await;
    });
}

#[test]
fn a_follower_sends_few_payments_twice() {
    simulate(5, async |cluster| {
        let (follower, upstream) = follow(cluster).await;
        for _ in 0..100 {
            assert!(follower.submit(vec![payment(cluster)]).await[0].is_ok());
            cluster.pass(BLOCK_TIME / 10).await;
        }
        let sent: usize = upstream.iter().map(|node| node.sent.lock().len()).sum();
        assert!(sent < 150, "{sent} were sent");
    });
}

/// New payments reach both all the time, so each of their requests to the other could take some along.
#[test]
fn two_followers_that_list_each_other_answer_promptly() {
    simulate(6, async |cluster| {
        (0..2).for_each(|_| _ = cluster.add(Folders::default()));
        for (follower, other) in [(4, 5), (5, 4)] {
            cluster.sites[follower].settings.upstream = vec![other, 0];
            cluster.sites[follower].settings.distance = Duration::from_millis(3);
        }
        for follower in [4, 5] {
            cluster.start(follower).await;
        }
        cluster.reach(4, &[4, 5]).await;
        let (sent, host) = (Vec::from_iter((0..1600).map(|_| payment(cluster))), cluster.host());
        let send = async |(turn, sent): (u32, Transaction), node: Node| {
            host.sleep(turn * Duration::from_millis(4)).await;
            let start = host.elapsed();
            (node.submit(vec![sent]).await.remove(0), host.elapsed() - start)
        };
        let sends =
            (0..).zip(sent).map(|it| (it.0 as usize % 2, it)).map(|(to, it)| send(it, cluster.node(4 + to)));
        for (verdict, wait) in join_all(sends).await {
            assert!(is_kept(&verdict) && wait < Duration::from_secs(1), "{verdict:?} after {wait:?}");
        }
    });
}
