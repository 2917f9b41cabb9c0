//! Checks what peers have forwarded, and pools it.

use super::{
    forwarded::{Origin, room},
    loss::may_predate_loss,
    owner::{Owner, can_follow},
};
use crate::priority::aside;
use std::sync::Arc;
use stepwise_engine::Rejected;
use stepwise_pool::Admitted;
use stepwise_types::{Height, PublicKey, Transaction};

impl Owner {
    /// Takes a peer's batch. The peer sends again whatever is dropped here.
    pub fn receive(&mut self, peer: PublicKey, batch: Vec<(Height, Transaction)>) {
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
        let mut batch = forwarded.next_batch(self.voting.view());
        let (Some(head), Some(finalized)) = (self.heads.get(), state) else { return };
        batch.retain(|(origin, transaction)| {
            if transaction.expires <= head.state.height() || !forwarded.wants(*origin, transaction) {
                return false;
            }
            let id = transaction.id(&self.env.chain_id);
            let is_new = !head.state.has_run(&id, transaction.expires) && !queue.contains(&id);
            let is_full = is_new && !queue.has_room(transaction, Some(*origin));
            if is_full {
                forwarded.note_full(room(*origin, transaction));
            }
            is_new && !is_full
        });
        let (origins, transactions): (Vec<Origin>, Vec<Transaction>) = batch.into_iter().unzip();
        let checked = aside(transactions.len(), || head.state.admit_forwarded(transactions));
        let Ok(waits) =
            waits.judge(finalized, checked.iter().flatten()).map_err(|fault| self.life.fault(fault))
        else {
            return;
        };
        for (origin, checked) in origins.into_iter().zip(checked) {
            match checked {
                Ok(checked) if can_follow(&checked, finalized) => {
                    let room = room(origin, &checked);
                    if !queue.insert(Admitted { checked: Arc::new(checked), forwarded: Some(origin) }) {
                        forwarded.note_full(room);
                    }
                }
                Ok(_) => {}
                Err(Rejected { rejection, .. }) => forwarded.blame(origin.0, &rejection),
            }
        }
        queue.hold_back(waits);
    }
}
