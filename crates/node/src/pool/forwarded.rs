//! What peers forward. No client waits for its check, so it is saved up for large batches, which cost
//! less for each signature and spread over the cores. They are checked between blocks: peers turn to a leader just
//! as it starts to run the block before its own.

use crate::{Node, Refused};
use std::{
    collections::{BTreeMap, VecDeque},
    convert::Infallible,
};
use stepwise_engine::Rejection;
use stepwise_types::{Height, PublicKey, Transaction};

/// A batch is checked at this count or size, and before a proposal.
const BATCH_COUNT: usize = 4096;
const BATCH_BYTES: usize = 4 << 20;

/// Past this size, batches are checked even while the node works on a block.
const PATIENT_BYTES: usize = 32 << 20;

/// A peer with more invalid transactions than this in a batch is ignored for the view. They take no room,
/// so nothing else bounds their checks. An honest peer has some only if it is a block ahead or behind.
const MAX_INVALID: usize = 64;

/// Transactions that are not checked yet.
#[derive(Default)]
pub struct Forwarded {
    /// Each with the peer that sent it, and the height since which it waits.
    unchecked: VecDeque<((PublicKey, Height), Transaction)>,
    bytes: usize,
    /// The last view in which each peer is ignored.
    ignored: BTreeMap<PublicKey, u64>,
}

impl Forwarded {
    fn is_due(&self) -> bool {
        self.unchecked.len() >= BATCH_COUNT || self.bytes >= BATCH_BYTES
    }

    fn ignores(&self, peer: &PublicKey, view: u64) -> bool {
        self.ignored.get(peer) >= Some(&view)
    }

    fn ignore(&mut self, peer: PublicKey, through: u64) {
        let last = self.ignored.entry(peer).or_default();
        *last = through.max(*last);
    }
}

impl Node {
    /// Takes a peer's batch. The peer sends again whatever is dropped here.
    pub(crate) fn hold_forwarded(&self, peer: PublicKey, batch: Vec<(Height, Transaction)>) {
        let mut forwarded = self.forwarded.lock();
        for (since, transaction) in batch {
            forwarded.bytes += transaction.encoded_size();
            forwarded.unchecked.push_back(((peer, since), transaction));
        }
        while forwarded.bytes >= PATIENT_BYTES {
            self.admit_batch(&mut forwarded);
        }
        if forwarded.is_due() {
            self.forwarded_due.notify_one();
        }
    }

    /// Checks each batch that is due, in a gap between blocks.
    pub(crate) async fn admit_due(&self) -> Infallible {
        loop {
            self.forwarded_due.notified().await;
            self.between_blocks(self.genesis.params.budget()).await;
            self.blocking(|node| {
                let mut forwarded = node.forwarded.lock();
                if forwarded.is_due() {
                    node.admit_batch(&mut forwarded);
                    node.forwarded_due.notify_one();
                }
            })
            .await;
        }
    }

    /// Checks and pools everything that peers have sent. It waits for a check that is under way.
    pub(crate) fn admit_forwarded(&self) {
        let mut forwarded = self.forwarded.lock();
        while !forwarded.unchecked.is_empty() {
            self.admit_batch(&mut forwarded);
        }
    }

    /// Once a peer's transaction finds no room, its later ones are dropped for the rest of the view. A
    /// gap would tell it that the earlier one was set aside, and it would let that one rest.
    fn admit_batch(&self, forwarded: &mut Forwarded) {
        let count = forwarded.unchecked.len().min(BATCH_COUNT);
        let mut batch: Vec<_> = forwarded.unchecked.drain(..count).collect();
        forwarded.bytes -= batch.iter().map(|(_, transaction)| transaction.encoded_size()).sum::<usize>();
        let Some(head) = self.head.borrow().clone() else { return };
        let view = self.condition.lock().view;
        batch.retain(|((peer, _), transaction)| {
            let id = transaction.id(&self.chain_id);
            let pool = self.pool.lock();
            let is_new = transaction.expires > head.state.height()
                && !head.state.has_run(&id, transaction.expires)
                && !pool.queue.contains(&id);
            if is_new && !pool.queue.has_room(transaction, Some(peer)) {
                forwarded.ignore(*peer, view);
            }
            is_new && !forwarded.ignores(peer, view)
        });
        let (origins, transactions): (Vec<_>, _) = batch.into_iter().unzip();
        let verdicts =
            self.admit(&head.state, transactions, origins.iter().map(|&(peer, since)| (Some(peer), since)));
        let mut invalid = BTreeMap::<PublicKey, usize>::new();
        // An error has halted the node.
        for ((peer, _), verdict) in origins.into_iter().zip(verdicts.unwrap_or_default()) {
            match verdict {
                Err(Refused::Full) => forwarded.ignore(peer, view),
                // It spoils a whole batch, and an honest peer checks first.
                Err(Refused::Invalid(Rejection::BadSignature)) if !forwarded.ignores(&peer, u64::MAX) => {
                    tracing::warn!(%peer, "ignoring a validator that forwarded a bad signature");
                    forwarded.ignore(peer, u64::MAX);
                }
                Err(Refused::Invalid(Rejection::Expired { .. })) | Ok(_) => {}
                Err(_) => {
                    let count = invalid.entry(peer).or_default();
                    *count += 1;
                    if *count > MAX_INVALID {
                        forwarded.ignore(peer, view);
                    }
                }
            }
        }
    }
}
