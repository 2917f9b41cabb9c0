//! What clients are told about transactions. It answers for the height that the node serves, even while the
//! pool's owner is still a block behind.

use super::outcomes::Outcomes;
use crate::health::TransactionStatus;
use parking_lot::{Mutex, MutexGuard};
use std::{
    collections::{HashMap, HashSet},
    mem,
    sync::Arc,
};
use stepwise_engine::{Checked, State};
use stepwise_types::{Hash, Height, Outcome, Receipt, Transaction};

/// At least so many copies of other transactions are remembered. One that is sent again is found again.
const REMEMBERED_COPIES: usize = 1 << 16;

/// How the chain moved on.
pub enum Progress {
    /// By one block, with these receipts.
    Block(Arc<[Receipt]>),
    /// By blocks that were not seen one by one, whose outcomes were read from the history.
    Jump(Outcomes),
}

/// The height from which a transaction without a filed outcome has expired. A long-lived one may have run before any
/// block that a jump reads, and one with a payment id in a repeat. So only the pool's owner can tell for those.
pub fn sure_expiry(transaction: &Transaction) -> Height {
    if transaction.starts.is_some() || transaction.payment_key().is_some() {
        Height::MAX
    } else {
        transaction.expires
    }
}

fn ended(height: Height, outcome: Outcome) -> TransactionStatus {
    match outcome {
        Outcome::Succeeded => TransactionStatus::Succeeded { height },
        Outcome::Failed(error) => TransactionStatus::Failed { height, error },
    }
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
    /// Those of them that are calls of envelopes, and that another envelope's call can end. Never iterated.
    repeatable: HashMap<Hash, Arc<Checked>>,
    /// The outcomes of transactions in whose place a copy has run: the newer ones, and the older. Never iterated.
    copies: [HashMap<Hash, TransactionStatus>; 2],
}

impl Statuses {
    pub fn new(outcomes: Outcomes) -> Self {
        let (pending, repeatable, copies) = Default::default();
        let filed = Filed { height: 0, jumped_to: 0, outcomes, pending, repeatable, copies };
        Self { unfiled: Mutex::default(), filed: Mutex::new(filed) }
    }

    /// It never waits for a reader.
    pub fn note(&self, height: Height, progress: Progress) {
        self.unfiled.lock().push((height, progress));
    }

    /// What had become of a transaction by the `served` state. No receipt says that a repeat or a copy has ended.
    pub fn status(&self, id: &Hash, served: &State) -> TransactionStatus {
        let filed = self.lock();
        let status = filed.status(id, served.height());
        let Some(call) = filed.repeatable.get(id).filter(|_| status == TransactionStatus::Pending).cloned()
        else {
            return status;
        };
        if call.payment_key().is_none() {
            let copy = filed.status(&call.identity(served.chain_id()), served.height());
            return if matches!(copy, TransactionStatus::Succeeded { .. } | TransactionStatus::Failed { .. }) {
                copy
            } else {
                status
            };
        }
        drop(filed);
        // The pool's owner meets any fault itself.
        let ran = served.copies().and_then(|copies| copies.ran(&call)).ok().flatten();
        ran.map_or(status, |(height, outcome)| ended(height, outcome))
    }

    pub fn lock(&self) -> MutexGuard<'_, Filed> {
        let mut filed = self.filed.lock();
        let unfiled = mem::take(&mut *self.unfiled.lock());
        for (height, progress) in unfiled {
            filed.height = height;
            match progress {
                Progress::Block(receipts) => filed.add(&receipts, &[]),
                Progress::Jump(outcomes) => {
                    (filed.outcomes, filed.jumped_to, filed.copies) = (outcomes, height, Default::default())
                }
            }
        }
        filed
    }
}

impl Filed {
    /// What had become of a transaction by the block at `served`.
    pub fn status(&self, id: &Hash, served: Height) -> TransactionStatus {
        use TransactionStatus::{Expired, Failed, Pending, Succeeded, Unknown};
        match (self.outcome(id), self.pending.get(id)) {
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
        self.outcome(id).is_some_and(|status| status != TransactionStatus::Expired)
    }

    fn outcome(&self, id: &Hash) -> Option<TransactionStatus> {
        let own = self.outcomes.get(id);
        match own {
            None | Some(TransactionStatus::Expired) => {
                self.copies.iter().find_map(|it| it.get(id)).cloned().or(own)
            }
            ran => ran,
        }
    }

    /// Gives a transaction the outcome of its copy with the id `other`, and says whether that is known to have run.
    pub fn is_copy(&mut self, id: Hash, other: &Hash) -> bool {
        let ran = self.outcome(other).filter(|status| *status != TransactionStatus::Expired);
        ran.map(|status| self.remember_copy(id, status)).is_some()
    }

    /// Gives a transaction the outcome that a copy of it had in block `height`.
    pub fn copy_ran(&mut self, id: Hash, height: Height, outcome: Outcome) {
        self.remember_copy(id, ended(height, outcome));
    }

    fn remember_copy(&mut self, id: Hash, status: TransactionStatus) {
        let [newer, older] = &mut self.copies;
        if newer.len() == REMEMBERED_COPIES {
            *older = mem::take(newer);
        }
        newer.insert(id, status);
    }

    /// Notes the calls that clients have sent here, and that the pool now holds.
    pub fn taken(&mut self, calls: &[Arc<Checked>]) {
        self.accepted(calls.iter().map(|call| (call.id(), sure_expiry(call))));
        for call in calls.iter().filter(|call| call.part.is_some() && sure_expiry(call) == Height::MAX) {
            // The record from which it had an outcome has gone, or the pool would not hold it.
            if call.payment_key().is_some() {
                self.copies.iter_mut().for_each(|copies| drop(copies.remove(&call.id())));
            }
            self.repeatable.entry(call.id()).or_insert_with(|| call.clone());
        }
    }

    pub fn accepted(&mut self, ids: impl IntoIterator<Item = (Hash, Height)>) {
        self.pending.extend(ids);
    }

    /// Forgets transactions that the pool no longer holds, and remembers those of them that have `expired`. A call with a
    /// payment id is not among those: another copy may still run it, and whoever asks by its id cannot tell that it has one.
    pub fn settled(&mut self, gone: &[Arc<Checked>], expired: &[Hash]) {
        for checked in gone {
            self.pending.remove(&checked.id());
            if checked.part.is_some() {
                self.repeatable.remove(&checked.id());
            }
        }
        let under_ids = gone.iter().filter(|it| !expired.is_empty() && it.payment_key().is_some());
        let under_ids = HashSet::<_>::from_iter(under_ids.map(|it| it.id()));
        self.add(&[], &Vec::from_iter(expired.iter().copied().filter(|id| !under_ids.contains(id))));
    }

    pub fn forget_pending(&mut self) {
        self.pending.clear();
        self.repeatable.clear();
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
    fn a_repeat_ends_with_the_served_state_without_the_owner() {
        use stepwise_fixtures::ledger::{Chain, accounts, transfer};
        let (mut chain, statuses) =
            (Chain::new(&accounts(2, 0)), Statuses::new(Outcomes::new([0; 16], 1 << 20)));
        let [first, mut repeat] = [(); 2].map(|()| chain.enclose(Some("x"), &[transfer("a0", "a1", 1)]));
        let repeat = Arc::new(Checked::vouched(chain.state.chain_id(), repeat.remove(0)));
        statuses.lock().taken(std::slice::from_ref(&repeat));
        assert_eq!(statuses.status(&repeat.id(), &chain.state), Pending);
        chain.finalize(chain.propose(0, Vec::new(), first).block);
        assert_eq!(statuses.status(&repeat.id(), &chain.state), Succeeded { height: 1 });
    }

    #[test]
    fn a_copy_that_has_expired_under_a_payment_id_is_not_called_final() {
        use stepwise_fixtures::ledger::{Chain, accounts, transfer};
        let (mut chain, statuses) =
            (Chain::new(&accounts(2, 0)), Statuses::new(Outcomes::new([0; 16], 1 << 20)));
        let calls = [Some("x"), None].map(|id| chain.enclose(id, &[transfer("a0", "a1", 1)]).remove(0));
        let calls = calls.map(|call| Arc::new(Checked::vouched(chain.state.chain_id(), call)));
        let ids = calls.each_ref().map(|call| call.id());
        statuses.lock().taken(&calls);
        statuses.lock().settled(&calls, &ids);
        assert_eq!(ids.map(|id| statuses.status(&id, &chain.state)), [Unknown, Expired]);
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
