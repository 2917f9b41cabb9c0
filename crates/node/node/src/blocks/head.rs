//! The block that the next one will probably extend.

use crate::{env::Env, life::Life};
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::SeqCst},
};
use stepwise_engine::State;
use stepwise_types::{Hash, Height, Params};
use tokio::sync::watch;

/// Consensus may be deciding a block that is so far past the last one that this node has run.
const UNSEEN_BLOCKS: Height = 4;

/// An executed block, which need not be final.
#[derive(Clone)]
pub struct Head {
    pub hash: Hash,
    pub state: State,
}

impl Head {
    pub fn new(state: State) -> Self {
        Self { hash: state.header().hash(), state }
    }

    /// The earliest stamp of its child.
    pub fn slot(&self) -> u64 {
        self.state.header().time_ms.saturating_add(self.state.params().block_time_ms)
    }
}

/// The node's present [`Head`]. It has none while it has no state.
pub struct Heads {
    life: Arc<Life>,
    head: watch::Sender<Option<Head>>,
    /// The highest that the head has been. A view that is judged late moves the head back.
    highest: AtomicU64,
}

impl Heads {
    pub fn new(life: Arc<Life>) -> Self {
        Self { life, head: watch::Sender::new(None), highest: AtomicU64::new(0) }
    }

    pub fn get(&self) -> Option<Head> {
        self.head.borrow().clone()
    }

    /// No block that this process has voted to finalize is higher.
    pub fn height(&self) -> Height {
        self.highest.load(SeqCst).max(self.life.height())
    }

    /// The terms by which consensus waits for the next block. Around a change it goes by the longer block time, since
    /// this node may not have run the block before, and a view that ends too early costs a block.
    pub fn patient_params(&self, env: &Env) -> Params {
        let durable = env.params();
        let Some(Head { state, .. }) = self.get() else { return durable };
        let coming = state.system().timing.pending().filter(|it| it.height <= state.height() + UNSEEN_BLOCKS);
        let times = [durable.block_time_ms, state.params().block_time_ms];
        let longest = times.into_iter().fold(coming.map_or(0, |it| it.to.block_time_ms), u64::max);
        env.genesis.params.at_block_time(longest)
    }

    pub fn subscribe(&self) -> watch::Receiver<Option<Head>> {
        self.head.subscribe()
    }

    /// Starts again from a final state, or from none.
    pub fn reset(&self, state: Option<State>) {
        self.head.send_replace(state.map(Head::new));
    }

    /// Turns the sweep and the forwarding to a new head, unless a later block is committed already.
    pub fn follow(&self, new: Head) {
        self.highest.fetch_max(new.state.height(), SeqCst);
        self.head.send_if_modified(|head| {
            let is_new = head.as_ref().is_some_and(|head| head.hash != new.hash)
                && new.state.height() >= self.life.height();
            if is_new {
                *head = Some(new);
            }
            is_new
        });
    }
}
