//! What clients are told about transactions. It answers for the height that the node serves, even while the
//! pool's owner is still a block behind.

use super::outcomes::Outcomes;
use crate::health::TransactionStatus;
use parking_lot::{Mutex, MutexGuard};
use std::{collections::HashMap, mem, sync::Arc};
use stepwise_engine::Checked;
use stepwise_types::{Hash, Height, Receipt, Transaction};

/// How the chain moved on.
pub enum Progress {
    /// By one block, with these receipts.
    Block(Arc<[Receipt]>),
    /// By blocks that were not seen one by one, whose outcomes were read from the history.
    Jump(Outcomes),
}

/// The height from which a transaction without a filed outcome has expired. A long-lived one may have run before any
/// block that a jump reads, so only the pool's owner can tell.
pub fn sure_expiry(transaction: &Transaction) -> Height {
    transaction.starts.map_or(transaction.expires, |_| Height::MAX)
}

pub struct Statuses {
    /// A new block only leaves its receipts here. Whoever next needs them sorts them in.
    unfiled: Mutex<Vec<(Height, Progress)>>,
    filed: Mutex<Filed>,
}

pub struct Filed {
    height: Height,
    /// Every block after this one was seen.
    jumped_to: Height,
    outcomes: Outcomes,
    /// The expiry of each transaction that clients sent here, until its outcome is filed. Never iterated.
    pending: HashMap<Hash, Height>,
}

impl Statuses {
    pub fn new(outcomes: Outcomes) -> Self {
        let filed = Filed { height: 0, jumped_to: 0, outcomes, pending: HashMap::new() };
        Self { unfiled: Mutex::default(), filed: Mutex::new(filed) }
    }

    /// It never waits for a reader.
    pub fn note(&self, height: Height, progress: Progress) {
        self.unfiled.lock().push((height, progress));
    }

    pub fn lock(&self) -> MutexGuard<'_, Filed> {
        let mut filed = self.filed.lock();
        let unfiled = mem::take(&mut *self.unfiled.lock());
        for (height, progress) in unfiled {
            filed.height = height;
            match progress {
                Progress::Block(receipts) => filed.add(&receipts, &[]),
                Progress::Jump(outcomes) => (filed.outcomes, filed.jumped_to) = (outcomes, height),
            }
        }
        filed
    }
}

impl Filed {
    /// What had become of a transaction by the block at `served`.
    pub fn status(&self, id: &Hash, served: Height) -> TransactionStatus {
        use TransactionStatus::{Expired, Failed, Pending, Succeeded, Unknown};
        match (self.outcomes.get(id), self.pending.get(id)) {
            (Some(Succeeded { height } | Failed { height, .. }), held) if height > served => {
                held.map_or(Unknown, |_| Pending)
            }
            (Some(status), _) => status,
            (None, Some(&expires)) if expires > served => Pending,
            // What expired before a jump may have run in a block that this node never held.
            (None, Some(&expires)) if expires > self.jumped_to => Expired,
            (None, _) => Unknown,
        }
    }

    /// Whether a transaction is known to have run.
    pub fn has_run(&self, id: &Hash) -> bool {
        self.outcomes.get(id).is_some_and(|status| status != TransactionStatus::Expired)
    }

    pub fn accepted(&mut self, ids: impl IntoIterator<Item = (Hash, Height)>) {
        self.pending.extend(ids);
    }

    /// Forgets transactions that the pool no longer holds, and remembers those of them that have `expired`.
    pub fn settled(&mut self, gone: &[Arc<Checked>], expired: &[Hash]) {
        for checked in gone {
            self.pending.remove(&checked.id());
        }
        self.add(&[], expired);
    }

    pub fn forget_pending(&mut self) {
        self.pending.clear();
    }

    fn add(&mut self, receipts: &[Receipt], expired: &[Hash]) {
        let digest = self.outcomes.digest(self.height, receipts, expired);
        self.outcomes.add(digest);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use TransactionStatus::{Expired, Pending, Succeeded, Unknown};
    use stepwise_types::Outcome;

    #[test]
    fn only_what_a_client_sent_here_is_pending_while_its_block_is_not_served() {
        let (statuses, id) = (Statuses::new(Outcomes::new([0; 16], 1 << 20)), Hash([1; 32]));
        statuses.note(1, Progress::Block([Receipt { id, expires: 9, outcome: Outcome::Succeeded }].into()));
        assert_eq!(
            [0, 1].map(|served| statuses.lock().status(&id, served)),
            [Unknown, Succeeded { height: 1 }]
        );
    }

    #[test]
    fn answers_follow_the_served_height_without_the_owner() {
        let outcomes = || Outcomes::new([0; 16], 1 << 20);
        let (statuses, ids) = (Statuses::new(outcomes()), [1, 2, 3].map(|byte| Hash([byte; 32])));
        let at = |served| ids.map(|id| statuses.lock().status(&id, served));
        statuses.lock().accepted(ids.into_iter().zip([9, 1, 2]));
        let receipt = Receipt { id: ids[0], expires: 9, outcome: Outcome::Succeeded };
        statuses.note(1, Progress::Block([receipt].into()));
        assert_eq!(at(0), [Pending, Pending, Pending]);
        assert_eq!(at(1), [Succeeded { height: 1 }, Expired, Pending]);
        statuses.note(5, Progress::Jump(outcomes()));
        assert_eq!(at(5)[2], Unknown);
    }
}
