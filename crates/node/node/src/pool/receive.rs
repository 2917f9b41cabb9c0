//! Checks what peers have forwarded, and pools it.

use super::{
    forwarded::Origin,
    loss::may_predate_loss,
    owner::{Owner, can_follow},
};
use crate::priority::aside;
use std::sync::Arc;
use stepwise_engine::Rejected;
use stepwise_host::panics::contain;
use stepwise_types::{PublicKey, Transaction};

impl Owner {
    /// Takes a peer's batch. The peer sends again whatever is dropped here.
    pub fn receive(&mut self, peer: PublicKey, batch: Vec<(u64, Transaction)>) {
        if may_predate_loss(&self.chain, &self.voting, &peer) {
            return;
        }
        self.forwarded.add(peer, batch);
        while self.forwarded.is_overdue() {
            self.check_forwarded();
        }
        if self.forwarded.is_due() {
            self.batch_due.notify_one();
        }
    }

    /// Checks and pools the next batch. It pays for no signature that it has no use or no room for.
    pub(super) fn check_forwarded(&mut self) {
        let Self { queue, forwarded, state, waits, .. } = self;
        let mut batch = forwarded.next_batch();
        let (Some(head), Some(finalized)) = (self.heads.get(), state) else { return };
        batch.retain(|((peer, label), transaction)| {
            if transaction.expires <= head.state.height() || !forwarded.trusts(peer) {
                return false;
            }
            let id = transaction.id(&self.env.chain_id);
            !head.state.has_run(&id, transaction) && queue.wants_copy(peer, *label, &id, &transaction.signer)
        });
        let (origins, transactions): (Vec<Origin>, Vec<Transaction>) = batch.into_iter().unzip();
        let is_checked = head.state.header() == finalized.header();
        let check = || aside(transactions.len(), || head.state.admit_forwarded(transactions));
        let Ok(checked) = contain(check) else { return };
        let Ok(waits) =
            waits.judge(finalized, checked.iter().flatten()).map_err(|fault| self.life.refuse(fault))
        else {
            return;
        };
        for ((peer, label), checked) in origins.into_iter().zip(checked) {
            match checked {
                Ok(checked) if head.state.may_repeat_older(&checked) => {}
                Ok(checked) if is_checked || can_follow(&checked, finalized) => {
                    queue.insert_copy(peer, label, Arc::new(checked))
                }
                Ok(_) => {}
                Err(Rejected { rejection, .. }) => forwarded.blame(peer, &rejection),
            }
        }
        queue.hold_back(waits);
    }
}
