//! Forgets what belongs to blocks that the operators have given up.

use crate::{
    life::{Event, Life},
    pool::Pool,
};
use parking_lot::Mutex;
use std::sync::Arc;
use stepwise_chain::Peers;
use stepwise_types::Hash;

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
            self.life.tell(Event::LostAbove(recovery.end()));
            peers.forget_final_above(recovery.end());
        }
    }
}
