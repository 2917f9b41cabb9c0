//! Forgets what belongs to blocks that the operators have given up.

use crate::{
    chain::handed_over,
    life::{Event, Life},
    pool::Pool,
};
use parking_lot::Mutex;
use std::sync::Arc;
use stepwise_chain::Peers;
use stepwise_types::{Hash, Height};

/// Acts once on each accepted loss.
pub struct Losses {
    life: Arc<Life>,
    pool: Arc<Pool>,
    /// The last recovery whose lost heights have been forgotten.
    forgotten: Mutex<Hash>,
}

impl Losses {
    pub fn new(life: Arc<Life>, pool: Arc<Pool>) -> Self {
        Self { life, pool, forgotten: Mutex::default() }
    }

    /// Stops waiting for the final blocks that the operators have given up.
    pub fn forget_lost(&self, peers: &Peers) {
        let epochs = peers.epochs();
        self.pool.empty_after_loss(&epochs);
        let Some(loss) = epochs.losses().pop() else { return };
        if std::mem::replace(&mut *self.forgotten.lock(), loss.hash()) != loss.hash() {
            self.forget_above(loss.end().max(handed_over(epochs.latest())), peers);
        }
    }

    /// Forgets that any block above `height` was said to be final.
    pub fn forget_above(&self, height: Height, peers: &Peers) {
        self.life.tell(Event::LostAbove(height));
        peers.forget_final_above(height);
    }
}
