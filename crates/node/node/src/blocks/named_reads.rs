//! Reads what a block's calls name before it runs, while the ledger is not all in memory.

use super::WorkLog;
use crate::{env::Env, life::Life, priority::aside};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use std::sync::Arc;
use stepwise_host::panics::contain;
use stepwise_types::{Block, Hash};

/// The device gets so many reads at once. A block's own reads, and the warming, go in between.
const AT_ONCE: usize = 512;

/// Reads for one block after another.
pub struct NamedReads {
    env: Arc<Env>,
    life: Arc<Life>,
    work: Arc<WorkLog>,
    /// The block that was read for last. It is held while that lasts.
    last: Mutex<Option<Hash>>,
}

impl NamedReads {
    pub fn new(env: Arc<Env>, life: Arc<Life>, work: Arc<WorkLog>) -> Self {
        Self { env, life, work, last: Mutex::default() }
    }

    /// Starts on a block, unless it was the last. The reading goes on if the future is dropped.
    pub fn start(self: &Arc<Self>, block: &Arc<Block>) -> BoxFuture<'static, ()> {
        let (this, block) = (self.clone(), block.clone());
        self.env.host.blocking(move || {
            let (mut last, hash, host) = (this.last.lock(), block.header.hash(), &this.env.host);
            if last.replace(hash) != Some(hash) {
                let start = host.elapsed();
                drop(contain(|| aside(block.body.transactions.len(), || read(&this.life, &block))));
                this.work.note_ahead(block.header.height, host.elapsed().saturating_sub(start), 0);
            }
        })
    }
}

/// It ends once the block is committed. A fault is for the block that needs those bytes.
fn read(life: &Life, block: &Block) -> Option<()> {
    let earlier_state = || life.state().filter(|state| state.height() < block.header.height);
    let transactions = &block.body.transactions;
    let mut named = earlier_state()?.named_by(transactions).ok()?;
    while named.count() > 0 {
        earlier_state()?.load_named(named.take(AT_ONCE)).ok()?;
    }
    // In a fold, a payment also moves its accounts' entries.
    for calls in transactions.chunks(AT_ONCE) {
        let (state, calls) = (earlier_state()?, Vec::from_iter(calls.iter().map(|it| &*it.call)));
        state.read_ahead(&state.entries_wanted(&calls).ok()?).ok()?;
    }
    Some(())
}
