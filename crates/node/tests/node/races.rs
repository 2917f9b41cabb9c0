//! Orders of events that the seeded simulation came upon, set up on purpose.

use crate::cluster::{BLOCK_TIME, simulate};
use futures::{FutureExt, future::BoxFuture};
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};
use stepwise_chain::{Request, Response, Source, SourceError};
use stepwise_consensus::{App, Host};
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
