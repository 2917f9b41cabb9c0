//! A follower misses an accepted loss, and still holds what it accepted before.

use crate::branches::{FOUNDERS, go_back};
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use std::sync::Arc;
use stepwise_chain::{Request, Response, Source, SourceError};
use stepwise_node::{Node, Reply, Role, Upstream};
use stepwise_sim::cluster::{BLOCK_TIME, Cluster, Folders, operators, simulate, transfer};
use stepwise_types::{
    Transaction,
    governance::{Action, Message, Motion},
};

/// What gets through to an upstream node.
#[derive(Clone, Copy, PartialEq)]
enum Passing {
    Everything,
    /// Blocks, but it does not seem ready.
    Blocks,
    Nothing,
    /// Submissions, and no question.
    Submissions,
    /// Submissions, and the question for its handovers. So the follower cannot yet check those.
    Handovers,
    /// It seems ready, says that it has had no other term, and takes nothing.
    OldHome,
}

/// An upstream node that gets nothing run.
struct Gate {
    behind: Mutex<(Node, Passing)>,
    /// The transactions and messages that it took.
    taken: Mutex<usize>,
}

impl Gate {
    fn answer<T: Send + 'static>(&self, answer: Option<T>) -> BoxFuture<'_, Result<T, SourceError>> {
        async { answer.ok_or_else(|| SourceError("a proxy said 502".to_owned())) }.boxed()
    }

    fn take(&self, count: usize) -> Option<()> {
        matches!(self.behind.lock().1, Passing::Everything | Passing::Submissions | Passing::Handovers)
            .then(|| *self.taken.lock() += count)
    }
}

impl Source for Gate {
    fn ask(&self, request: Request) -> BoxFuture<'_, Result<Response, SourceError>> {
        let (node, passing) = self.behind.lock().clone();
        match (passing, &request) {
            (Passing::Everything | Passing::Blocks, _) | (Passing::Handovers, Request::Handovers { .. }) => {
                async move { Ok(node.answer(request).await) }.boxed()
            }
            (Passing::OldHome, Request::Handovers { .. }) => {
                self.answer(Some(Response::Handovers(Vec::new())))
            }
            _ => self.answer(None),
        }
    }

    fn name(&self) -> String {
        "gate".to_owned()
    }
}

impl Upstream for Gate {
    fn ready(&self) -> BoxFuture<'_, Result<(), SourceError>> {
        self.answer((!matches!(self.behind.lock().1, Passing::Blocks | Passing::Nothing)).then_some(()))
    }

    fn submit(&self, transactions: Vec<Transaction>) -> BoxFuture<'_, Result<Vec<Reply>, SourceError>> {
        self.answer(self.take(transactions.len()).map(|()| vec![Reply::Taken; transactions.len()]))
    }

    fn govern(&self, _: Message) -> BoxFuture<'_, Result<(), SourceError>> {
        self.answer(self.take(1))
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Meanwhile {
    NoLoss,
    Loss,
    /// It gives up a change of roster that the follower has seen.
    LossOfItsTerm,
}

/// A follower of two nodes is cut off with a payment and an approval. It gives how many of them it relays afterwards.
fn relayed(meanwhile: Meanwhile, afterwards: [Passing; 2]) -> usize {
    let mut relayed = 0;
    simulate(1, async |cluster| {
        cluster.all_vote(FOUNDERS).await;
        let backups = Vec::from_iter(FOUNDERS.iter().map(|&index| cluster.back_up(index)));
        let mut running = FOUNDERS.to_vec();
        if meanwhile == Meanwhile::LossOfItsTerm {
            let new = cluster.newcomers(1, FOUNDERS).await;
            running.extend(&new);
            cluster.change(&running, &new, &[]).await;
        }
        let gates = [0, 1].map(|index| {
            Arc::new(Gate { behind: Mutex::new((cluster.node(index), Passing::Everything)), taken: 0.into() })
        });
        let pass = |cluster: &Cluster, passing: [Passing; 2]| {
            (0..2).for_each(|index| *gates[index].behind.lock() = (cluster.node(index), passing[index]));
        };
        let host = cluster.sim.machine().boot();
        let follower = Node::new(host.clone(), cluster.genesis.clone(), None, Folders::default().storage());
        let (node, role) = (follower.clone(), Role::Follower(vec![gates[0].clone(), gates[1].clone()]));
        host.spawn("node", async move { drop(node.run(role).await) });
        cluster.until("served", || follower.serving().is_ok()).await;

        let state = follower.serving().unwrap();
        let (chain_id, expires) = (follower.chain_id(), state.height() + 50);
        let (sequence, action) = (state.system().ballots.sequence, Action::BlockWeight(7_000_000));
        let approval = Motion { chain_id, sequence, expires, action }.approve(&operators()[0]);
        follower.govern(Message::Approval(approval)).await.unwrap();
        follower.submit(vec![cluster.sign(expires, transfer("a0", "a1", 1))]).await.remove(0).unwrap();
        pass(cluster, [Passing::Blocks; 2]);
        cluster.pass(6 * BLOCK_TIME).await;
        pass(cluster, [Passing::Nothing; 2]);
        match meanwhile {
            Meanwhile::NoLoss => cluster.pass(20 * BLOCK_TIME).await,
            _ => go_back(cluster, &running, &backups).await,
        }

        gates.iter().for_each(|gate| *gate.taken.lock() = 0);
        pass(cluster, afterwards);
        cluster.pass(10 * BLOCK_TIME).await;
        relayed = gates.iter().map(|gate| *gate.taken.lock()).sum();
    });
    relayed
}

#[test]
fn after_a_silence_without_a_loss_a_follower_relays_what_waited() {
    assert_eq!(relayed(Meanwhile::NoLoss, [Passing::Handovers; 2]), 2);
}

#[test]
fn a_follower_relays_nothing_to_a_node_that_does_not_say_whether_there_was_a_loss() {
    assert_eq!(relayed(Meanwhile::Loss, [Passing::Submissions; 2]), 0);
}

#[test]
fn one_nodes_word_that_there_was_no_loss_does_not_hold_for_the_next() {
    assert_eq!(relayed(Meanwhile::Loss, [Passing::OldHome, Passing::Handovers]), 0);
}

#[test]
fn a_follower_in_a_term_that_was_given_up_relays_nothing() {
    assert_eq!(relayed(Meanwhile::LossOfItsTerm, [Passing::Handovers; 2]), 0);
}
