//! Orders of events that the seeded simulation came upon, set up on purpose.

use crate::cluster::{BLOCK_TIME, simulate};
use futures::{FutureExt, future::BoxFuture};
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};
use stepwise_chain::{Request, Response, Source, SourceError};
use stepwise_consensus::{Ancestors, App, Host};
use stepwise_node::{Node, Role, Upstream};
use stepwise_types::{Transaction, governance::Message};

/// A peer whose first answer is a slow "pruned".
struct Late {
    host: Host,
    node: Node,
    has_answered: AtomicBool,
}

impl Source for Late {
    fn ask(&self, request: Request) -> BoxFuture<'_, Result<Response, SourceError>> {
        async move {
            if self.has_answered.swap(true, Ordering::Relaxed) {
                return Ok(self.node.answer(request).await);
            }
            self.host.sleep(BLOCK_TIME).await;
            Ok(Response::Pruned)
        }
        .boxed()
    }

    fn name(&self) -> String {
        "late".to_owned()
    }
}

impl Upstream for Late {
    fn ready(&self) -> BoxFuture<'_, Result<(), SourceError>> {
        async { Ok(()) }.boxed()
    }

    fn submit(&self, _: Vec<Transaction>) -> BoxFuture<'_, Result<(), SourceError>> {
        unreachable!("no client uses the follower")
    }

    fn govern(&self, _: Message) -> BoxFuture<'_, Result<(), SourceError>> {
        unreachable!("no client uses the follower")
    }
}

#[test]
fn a_state_is_kept_when_the_pruned_blocks_have_come_another_way() {
    simulate(1, async |cluster| {
        let (old, from) = (cluster.sites[0].folders.copy(), cluster.height(0).unwrap());
        cluster.traffic(3, &[0, 1, 2, 3]).await;
        // No later state will be offered.
        cluster.crash(2).await;
        cluster.crash(3).await;
        cluster.pass(BLOCK_TIME).await;

        let (host, tip) = (cluster.sim.machine().boot(), cluster.height(0).unwrap());
        let node = Node::new(host.clone(), cluster.genesis.clone(), None, old.storage());
        let peer = Late { host: host.clone(), node: cluster.node(0), has_answered: AtomicBool::new(false) };
        let running = node.clone();
        host.spawn("node", async move { running.run(Role::Follower(vec![Arc::new(peer)])).await });
        cluster.pass(BLOCK_TIME / 2).await;
        let history = cluster.node(0).history().unwrap();
        for height in from + 1..=tip {
            let (block, seal) = (history.block(height).unwrap().unwrap(), history.seal(height).unwrap());
            node.finalized(Arc::new(block), seal).await;
        }
        cluster.until("served", || node.serving().is_ok_and(|state| state.height() == tip)).await;
    });
}

#[test]
fn commits_that_overtake_a_verification_at_any_point_leave_its_verdict() {
    for polls in 0..8 {
        simulate(13, async |cluster| {
            let machines: Vec<_> = cluster.sites.iter().map(|site| site.machine.clone()).collect();
            cluster.sim.partition(&machines[..3], &machines[3..]);
            cluster.pass(BLOCK_TIME).await;
            let (node, ahead, held) = (cluster.node(3), cluster.node(0), cluster.height(3).unwrap());
            cluster.reach(held + 5, &[0, 1, 2]).await;
            let history = ahead.history().unwrap();
            let block = |distance: u64| Arc::new(history.block(held + distance).unwrap().unwrap());

            let ancestors = Ancestors::from_blocks([4, 3, 2, 1].map(block).into());
            let verdict = node.verify(block(5), ancestors).shared();
            for _ in 0..polls {
                verdict.clone().now_or_never();
                cluster.pass(BLOCK_TIME / 20).await;
            }
            for distance in 1..=3 {
                node.finalized(block(distance), history.seal(held + distance).unwrap()).await;
            }
            let what = format!("a verdict after {polls} polls");
            cluster.until(&what, || verdict.clone().now_or_never() == Some(true)).await;
        });
    }
}
