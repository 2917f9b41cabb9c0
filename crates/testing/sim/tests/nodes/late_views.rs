//! Consensus asks a validator about a block after it has run that block's child.

use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use std::sync::Arc;
use stepwise_chain::{Request, Response};
use stepwise_consensus::{Ancestors, App};
use stepwise_sim::cluster::simulate;
use stepwise_types::{Block, Hash, Height, Seal};

/// The first of the two blocks.
const LATE: Height = 21;

/// It hears of no seal from that block on, and judges the block again after its child.
struct Late {
    app: Arc<dyn App>,
    block: Mutex<Option<Arc<Block>>>,
    is_done: Arc<Mutex<bool>>,
}

impl App for Late {
    fn propose(&self, _: Ancestors, _: Hash) -> BoxFuture<'_, Option<Block>> {
        async { None }.boxed()
    }

    fn verify(&self, block: Arc<Block>, ancestors: Ancestors) -> BoxFuture<'_, bool> {
        async move {
            let is_valid = self.app.verify(block.clone(), ancestors).await;
            let parent = self.block.lock().replace(block.clone());
            if block.header.height == LATE + 1 {
                assert!(self.app.verify(parent.unwrap(), Ancestors::from_blocks(Vec::new())).await);
                *self.is_done.lock() = true;
            }
            is_valid
        }
        .boxed()
    }

    fn finalized(&self, block: Arc<Block>, seal: Option<Seal>) -> BoxFuture<'_, ()> {
        if block.header.height < LATE {
            self.app.finalized(block, seal)
        } else {
            std::future::pending().boxed()
        }
    }

    fn entered(&self, view: u64) {
        self.app.entered(view);
    }
}

#[test]
fn a_late_verdict_on_its_parent_hides_no_block_that_a_validator_has_run() {
    simulate(1, async |cluster| {
        let is_done = Arc::<Mutex<bool>>::default();
        let shared = is_done.clone();
        cluster.kill(3).await;
        cluster.sites[3].wrap = Some(Arc::new(move |_, app| {
            Arc::new(Late { app, block: Mutex::default(), is_done: shared.clone() })
        }));
        cluster.start(3).await;
        cluster.until("it judged both", || *is_done.lock()).await;
        let answer = cluster.node(3).answer(Request::Ran).await;
        assert!(matches!(answer, Response::Ran(height) if height > LATE));
    });
}
