//! What waits for a block, and what became of it.

mod admit;
mod door;
mod forwarded;
mod messages;
mod outcomes;
mod queue;
mod shares;

pub use door::Door;
pub use forwarded::Forwarded;
pub use messages::{MESSAGE_BATCH, Messages};
pub use outcomes::{OUTCOME_BYTES, OUTCOME_COUNT, Outcomes};
pub use queue::Admitted;

use crate::TransactionStatus;
use queue::Queue;
use stepwise_engine::{State, weight::TYPICAL_TRANSACTION};
use stepwise_types::{Hash, PublicKey, Receipt};

/// Waiting transactions and recent outcomes, both as of the same finalized block.
pub struct Pool {
    pub queue: Queue,
    outcomes: Outcomes,
}

impl Pool {
    pub fn new(salt: [u8; 16], validators: usize) -> Self {
        Self { queue: Queue::new(validators), outcomes: Outcomes::new(salt, OUTCOME_BYTES) }
    }

    pub fn status(&self, id: &Hash) -> TransactionStatus {
        if self.queue.contains(id) {
            return TransactionStatus::Pending;
        }
        self.outcomes.get(id).unwrap_or(TransactionStatus::Unknown)
    }

    /// Whether a transaction is known to have run.
    pub fn has_run(&self, id: &Hash) -> bool {
        self.outcomes.get(id).is_some_and(|status| status != TransactionStatus::Expired)
    }

    /// Takes in the next finalized block. The queue holds only transactions that have not run, and it
    /// sees every block, so what expires in it has never run.
    pub fn finalized(
        &mut self,
        state: &State,
        receipts: &[Receipt],
        block_capacity: u32,
        is_enactment: bool,
    ) {
        self.queue.has_parked_items = state.header().migration.parked > 0;
        let by_weight = state.system().block_weight / TYPICAL_TRANSACTION;
        let expired =
            self.queue.finalized(state.height(), receipts, by_weight.min(block_capacity.into()) as usize);
        if is_enactment {
            self.queue.wake();
        }
        self.follow_jobs(state);
        self.outcomes.add(state.height(), self.outcomes.digest(receipts, &expired));
        // What a removed member has sent would stay at the front, and keep all behind it out of blocks.
        let is_removed = |signer: &PublicKey| state.members().binary_search(signer).is_err();
        if self.queue.signers().any(is_removed) {
            self.queue.advance(state.height(), |admitted| is_removed(&admitted.transaction.signer));
        }
    }

    /// Holds back what waits for a large account, and lets go what no longer does.
    fn follow_jobs(&mut self, state: &State) {
        let jobs = state.system().open_migration().map(|migration| &migration.jobs);
        self.queue.release(|account| jobs.is_some_and(|jobs| jobs.is_demanded(account)));
        if jobs.is_none_or(|jobs| jobs.demanded().is_empty()) {
            return;
        }
        let (ids, calls): (Vec<_>, Vec<_>) =
            self.queue.free().map(|it| (it.id, &*it.transaction.call)).unzip();
        // It only saves work. A block would leave these out anyway, and meet any fault itself.
        let awaited = state.awaited_by(&calls).unwrap_or_default();
        self.queue.hold_back(ids.into_iter().zip(awaited));
    }

    /// Moves to a state whose blocks were not seen one by one. What is past its expiry may have run in
    /// a block that this node never held, so it is forgotten and not called expired.
    pub fn jump(&mut self, state: &State, outcomes: Outcomes) {
        self.queue.advance(state.height(), |admitted| !admitted.can_follow(state));
        self.outcomes = outcomes;
    }
}

impl Admitted {
    /// Whether it has neither run nor expired by this state.
    pub fn can_follow(&self, state: &State) -> bool {
        self.transaction.expires > state.height() && !state.has_run(&self.id, self.transaction.expires)
    }
}
