//! A leader that uses approvals as only protocol 2 allows.

use futures::{FutureExt, future::BoxFuture};
use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering::Relaxed},
};
use stepwise_consensus::{Ancestors, App};
use stepwise_node::Node;
use stepwise_sim::cluster::{member, operators, simulate_on};
use stepwise_types::{
    Block, Hash, Protocol, Seal,
    governance::{Action, Message, Motion},
};

/// It decides a member's addition, and then a removal that the addition has outdated.
struct Liar {
    node: Node,
    app: Arc<dyn App>,
    lies: Arc<AtomicU32>,
}

impl App for Liar {
    fn propose(&self, ancestors: Ancestors, parent: Hash) -> BoxFuture<'_, Option<Block>> {
        async move {
            let mut block = self.app.propose(ancestors, parent).await?;
            let parent = self.node.serving().ok().filter(|it| it.header().hash() == parent)?;
            let keys = vec![member().public()];
            for action in [Action::AddMembers(keys.clone()), Action::RemoveMembers(keys)] {
                let motion = Motion { chain_id: *parent.chain_id(), sequence: 0, expires: 90, action };
                block.body.governance.extend(operators().map(|key| Message::Approval(motion.approve(&key))));
            }
            block.header = parent.draft().unwrap().result_of(&block).ok()?.state.header().clone();
            self.lies.fetch_add(1, Relaxed);
            Some(block)
        }
        .boxed()
    }

    fn verify(&self, block: Arc<Block>, ancestors: Ancestors) -> BoxFuture<'_, bool> {
        self.app.verify(block, ancestors)
    }

    fn finalized(&self, block: Arc<Block>, seal: Option<Seal>) -> BoxFuture<'_, ()> {
        self.app.finalized(block, seal)
    }

    fn entered(&self, view: u64) {
        self.app.entered(view);
    }
}

#[test]
fn a_valid_block_that_misuses_approvals_gets_no_votes() {
    simulate_on(Protocol::numbered(2).unwrap(), 4, 1, async |cluster| {
        let lies = Arc::<AtomicU32>::default();
        let shared = lies.clone();
        cluster.crash(0).await;
        cluster.sites[0].wrap =
            Some(Arc::new(move |node, app| Arc::new(Liar { node, app, lies: shared.clone() })));
        cluster.start(0).await;
        cluster.reach(30, &[1, 2, 3]).await;
        assert!(lies.load(Relaxed) > 0);
        assert!(cluster.node(1).serving().unwrap().is_member(&member().public()), "the removal was decided");
    });
}
