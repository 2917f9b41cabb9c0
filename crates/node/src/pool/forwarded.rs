//! What peers forward. No client waits for its check, so it is saved up for large batches, which cost
//! less for each signature and spread over the cores.

use crate::{Node, Refused};
use std::{collections::BTreeSet, mem};
use stepwise_engine::Rejection;
use stepwise_types::{PublicKey, Transaction};

/// A batch is checked at this count or size, and before a proposal.
const BATCH_COUNT: usize = 8192;
const BATCH_BYTES: usize = 4 << 20;

/// Transactions that are not checked yet, each with the peer that sent it.
#[derive(Default)]
pub struct Forwarded {
    unchecked: Vec<(PublicKey, Transaction)>,
    bytes: usize,
    /// Peers that sent a bad signature, which spoils a whole batch. An honest one checks first.
    ignored: BTreeSet<PublicKey>,
}

impl Node {
    /// Takes a peer's batch. The peer sends again whatever is dropped here.
    pub(crate) fn hold_forwarded(&self, peer: PublicKey, transactions: Vec<Transaction>) {
        let mut forwarded = self.forwarded.lock();
        if forwarded.ignored.contains(&peer) {
            return;
        }
        forwarded.bytes += transactions.iter().map(Transaction::encoded_size).sum::<usize>();
        forwarded.unchecked.extend(transactions.into_iter().map(|transaction| (peer, transaction)));
        if forwarded.unchecked.len() >= BATCH_COUNT || forwarded.bytes >= BATCH_BYTES {
            drop(forwarded);
            self.admit_forwarded();
        }
    }

    /// Checks and pools everything that peers have sent. It waits for a check that is under way.
    pub(crate) fn admit_forwarded(&self) {
        let mut forwarded = self.forwarded.lock();
        let mut batch = mem::take(&mut forwarded.unchecked);
        forwarded.bytes = 0;
        let Some(head) = self.head.borrow().clone() else { return };
        batch.retain(|(peer, transaction)| {
            let id = transaction.id(&self.chain_id);
            let pool = self.pool.lock();
            transaction.expires > head.state.height()
                && !head.state.has_run(&id, transaction.expires)
                && !pool.queue.contains(&id)
                && pool.queue.has_room(transaction, Some(peer))
        });
        let (peers, transactions): (Vec<_>, _) = batch.into_iter().unzip();
        // A fault has halted the node.
        let verdicts =
            self.admit(&head.state, transactions, peers.iter().copied().map(Some)).unwrap_or_default();
        for (peer, verdict) in peers.into_iter().zip(verdicts) {
            if verdict == Err(Refused::Invalid(Rejection::BadSignature)) && forwarded.ignored.insert(peer) {
                tracing::warn!(%peer, "ignoring a validator that forwarded a bad signature");
            }
        }
    }
}
