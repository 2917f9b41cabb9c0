//! What peers forward. No client waits for its check, so it is saved up for large batches, which cost
//! less for each signature and spread over the cores. They are checked between blocks: peers turn to a leader just
//! as it starts to run the block before its own.

use super::{
    Owner,
    admit::aside,
    can_follow,
    queue::{Admitted, FRONT, is_large},
};
use crate::Node;
use std::{
    collections::{BTreeSet, VecDeque},
    convert::Infallible,
    sync::Arc,
};
use stepwise_engine::{Rejected, Rejection};
use stepwise_types::{Height, PublicKey, Transaction};

/// A batch is checked at this count or size, and before a proposal.
const BATCH_COUNT: usize = 4096;
const BATCH_BYTES: usize = 4 << 20;

/// Past this size, batches are checked even while the node works on a block.
const PATIENT_BYTES: usize = 32 << 20;

/// The peer that sent a transaction, and the height since which it waits.
type Origin = (PublicKey, Height);

/// Peers' transactions that wait to be checked, and the peers whose transactions are being ignored.
#[derive(Default)]
pub struct Forwarded {
    unchecked: VecDeque<(Origin, Transaction)>,
    bytes: usize,
    /// Peers that forwarded a bad signature. It spoils a batch, and an honest peer checks first.
    forgers: BTreeSet<PublicKey>,
    /// The view for which `full` counts.
    view: u64,
    /// Once a peer's transaction finds no room, its later ones for the same room are dropped. A gap would tell it
    /// that the earlier one was set aside, and it would let that one rest.
    full: BTreeSet<(PublicKey, [bool; 2])>,
}

/// Which room a copy needs.
fn room((peer, since): Origin, transaction: &Transaction) -> (PublicKey, [bool; 2]) {
    (peer, [is_large(transaction), since == FRONT])
}

impl Forwarded {
    pub fn count(&self) -> usize {
        self.unchecked.len()
    }

    fn is_due(&self) -> bool {
        self.unchecked.len() >= BATCH_COUNT || self.bytes >= BATCH_BYTES
    }

    fn next_batch(&mut self, view: u64) -> Vec<(Origin, Transaction)> {
        if self.view != view {
            (self.view, self.full) = (view, BTreeSet::new());
        }
        let batch = Vec::from_iter(self.unchecked.drain(..self.unchecked.len().min(BATCH_COUNT)));
        self.bytes -= batch.iter().map(|(_, transaction)| transaction.encoded_size()).sum::<usize>();
        batch
    }

    fn wants(&self, origin: Origin, transaction: &Transaction) -> bool {
        !self.forgers.contains(&origin.0) && !self.full.contains(&room(origin, transaction))
    }

    /// Any other fault is found before the signature is checked, and so costs no more than a repeat. An honest peer
    /// that is a block ahead or behind may send thousands of those.
    fn blame(&mut self, peer: PublicKey, rejection: &Rejection) {
        if *rejection == Rejection::BadSignature && self.forgers.insert(peer) {
            tracing::warn!(%peer, "ignoring a validator that forwarded a bad signature");
        }
    }
}

impl Node {
    /// Checks each batch that is due, in a gap between blocks.
    pub(crate) async fn admit_due(&self) -> Infallible {
        loop {
            self.pool.batch_due.notified().await;
            self.between_blocks(self.genesis.params.budget()).await;
            let check = |owner: &mut Owner, node: &Node| {
                if owner.forwarded.is_due() {
                    owner.check_forwarded(node);
                }
                if owner.forwarded.is_due() {
                    node.pool.batch_due.notify_one();
                }
            };
            self.pool.ask(check).await;
        }
    }
}

impl Owner {
    /// Takes a peer's batch. The peer sends again whatever is dropped here.
    pub fn receive(&mut self, node: &Node, peer: PublicKey, batch: Vec<(Height, Transaction)>) {
        if node.may_predate_loss(&peer) {
            return;
        }
        for (since, transaction) in batch {
            self.forwarded.bytes += transaction.encoded_size();
            self.forwarded.unchecked.push_back(((peer, since), transaction));
        }
        while self.forwarded.bytes >= PATIENT_BYTES {
            self.check_forwarded(node);
        }
        if self.forwarded.is_due() {
            node.pool.batch_due.notify_one();
        }
    }

    /// Checks and pools the next batch. It pays for no signature that it has no use or no room for.
    pub(super) fn check_forwarded(&mut self, node: &Node) {
        let Self { queue, forwarded, state, waits, .. } = self;
        let mut batch = forwarded.next_batch(node.condition.lock().view);
        let (Some(head), Some(finalized)) = (node.head.borrow().clone(), state) else { return };
        batch.retain(|(origin, transaction)| {
            if transaction.expires <= head.state.height() || !forwarded.wants(*origin, transaction) {
                return false;
            }
            let id = transaction.id(&node.chain_id);
            let is_new = !head.state.has_run(&id, transaction.expires) && !queue.contains(&id);
            let is_full = is_new && !queue.has_room(transaction, Some(*origin));
            forwarded.full.extend(is_full.then(|| room(*origin, transaction)));
            is_new && !is_full
        });
        let (origins, transactions): (Vec<Origin>, Vec<Transaction>) = batch.into_iter().unzip();
        let checked = aside(transactions.len(), || head.state.admit_forwarded(transactions));
        let Ok(waits) = waits.judge(finalized, checked.iter().flatten()).map_err(|fault| node.fault(fault))
        else {
            return;
        };
        for (origin, checked) in origins.into_iter().zip(checked) {
            match checked {
                Ok(checked) if can_follow(&checked, finalized) => {
                    let room = room(origin, &checked);
                    if !queue.insert(Admitted { checked: Arc::new(checked), forwarded: Some(origin) }) {
                        forwarded.full.insert(room);
                    }
                }
                Ok(_) => {}
                Err(Rejected { rejection, .. }) => forwarded.blame(origin.0, &rejection),
            }
        }
        queue.hold_back(waits);
    }
}
