//! Forgets what belongs to blocks that the operators have given up.

use crate::{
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
        self.pool.empty_after_loss(&peers.epochs());
        let latest = peers.epochs().latest().clone();
        let Some(recovery) = latest.recovery().filter(|it| it.may_lose_payments) else { return };
        let term = latest.committee.id();
        if std::mem::replace(&mut *self.forgotten.lock(), term) != term {
            self.forget_above(recovery.end(), peers);
        }
    }

    /// Forgets that any block above `height` was said to be final.
    pub fn forget_above(&self, height: Height, peers: &Peers) {
        self.life.tell(Event::LostAbove(height));
        peers.forget_final_above(height);
    }
}
