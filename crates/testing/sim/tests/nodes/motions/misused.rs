//! A leader that uses approvals as only an earlier protocol allows.

use futures::{FutureExt, future::BoxFuture};
use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering::Relaxed},
};
use stepwise_consensus::{Ancestors, App};
use stepwise_node::Node;
use stepwise_sim::cluster::{Cluster, member, operators, simulate_on, transfer};
use stepwise_types::{
    Block, Hash, Protocol, Seal,
    governance::{Action, Message, Motion},
};

struct Liar {
    node: Node,
    app: Arc<dyn App>,
    messages: Vec<Message>,
    lies: Arc<AtomicU32>,
}

impl App for Liar {
    fn propose(&self, ancestors: Ancestors, parent: Hash) -> BoxFuture<'_, Option<Block>> {
        async move {
            let mut block = self.app.propose(ancestors, parent).await?;
            let parent = self.node.serving().ok().filter(|it| it.header().hash() == parent)?;
            let end = block.body.governance.len() - block.chunk_end().iter().len();
            block.body.governance.splice(end..end, self.messages.clone());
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

/// From its next start, this validator adds `messages` to each of its blocks that stays valid. Gives their count.
pub fn lie_with(cluster: &mut Cluster, index: usize, messages: Vec<Message>) -> Arc<AtomicU32> {
    let lies = Arc::<AtomicU32>::default();
    let shared = lies.clone();
    cluster.sites[index].wrap = Some(Arc::new(move |node, app| {
        Arc::new(Liar { node, app, messages: messages.clone(), lies: shared.clone() })
    }));
    lies
}

/// Has a liar offer to decide both actions, which were drafted together, in one block.
async fn offer_both(cluster: &mut Cluster, actions: [Action; 2]) {
    let chain_id = cluster.genesis.chain_id();
    let approve = |action| {
        let motion = Motion { chain_id, sequence: 0, expires: 90, action };
        operators().map(|key| Message::Approval(motion.approve(&key)))
    };
    cluster.crash(0).await;
    let lies = lie_with(cluster, 0, actions.map(approve).concat());
    cluster.start(0).await;
    cluster.reach(30, &[1, 2, 3]).await;
    assert!(lies.load(Relaxed) > 0);
}

#[test]
fn a_valid_block_that_misuses_approvals_gets_no_votes() {
    simulate_on(Protocol::numbered(2).unwrap(), 4, 1, async |cluster| {
        let keys = vec![member().public()];
        offer_both(cluster, [Action::AddMembers(keys.clone()), Action::RemoveMembers(keys)]).await;
        assert!(cluster.node(1).serving().unwrap().is_member(&member().public()), "the removal was decided");
    });
}

#[test]
fn before_the_raise_a_valid_block_that_passes_two_drafts_of_a_call_gets_no_votes() {
    simulate_on(Protocol::numbered(5).unwrap(), 4, 1, async |cluster| {
        let call = transfer("a1", "a2", 1);
        offer_both(cluster, [format!("{call}"), format!("{call:#}")].map(Action::Call)).await;
        assert_eq!(cluster.node(1).serving().unwrap().system().ballots.sequence, 0);
    });
}
