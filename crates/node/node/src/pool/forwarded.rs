//! What peers forward. No client waits for its check, so it is saved up for large batches, which cost
//! less for each signature and spread over the cores. They are checked between blocks: peers turn to a leader just
//! as it starts to run the block before its own.

use std::collections::{BTreeSet, VecDeque};
use stepwise_engine::Rejection;
use stepwise_pool::Label;
use stepwise_types::{PublicKey, Transaction, api::SentBytes};

/// A batch is checked at this count or size, and before a proposal.
const BATCH_COUNT: usize = 4096;
const BATCH_BYTES: usize = 4 << 20;

/// Past this size, batches are checked even while the node works on a block.
const PATIENT_BYTES: usize = 32 << 20;

/// The peer that sent a transaction, and what it says of it.
pub type Origin = (PublicKey, Label);

/// Peers' transactions that wait to be checked, and the peers whose transactions are being ignored.
#[derive(Default)]
pub struct Forwarded {
    /// Each with its bytes.
    unchecked: VecDeque<(Origin, Transaction, usize)>,
    bytes: usize,
    /// Peers that forwarded a bad signature. It spoils a batch, and an honest peer checks first.
    forgers: BTreeSet<PublicKey>,
}

impl Forwarded {
    pub fn count(&self) -> usize {
        self.unchecked.len()
    }

    pub fn add(&mut self, peer: PublicKey, batch: Vec<(u64, Transaction)>) {
        let mut size = SentBytes::default();
        for (label, transaction) in batch {
            let bytes = size.of(&transaction);
            self.bytes += bytes;
            self.unchecked.push_back(((peer, Label(label)), transaction, bytes));
        }
    }

    pub fn is_overdue(&self) -> bool {
        self.bytes >= PATIENT_BYTES
    }

    pub fn is_due(&self) -> bool {
        self.unchecked.len() >= BATCH_COUNT || self.bytes >= BATCH_BYTES
    }

    pub fn next_batch(&mut self) -> Vec<(Origin, Transaction)> {
        let batch = self.unchecked.drain(..self.unchecked.len().min(BATCH_COUNT));
        let take = |(origin, transaction, bytes)| {
            self.bytes -= bytes;
            (origin, transaction)
        };
        batch.map(take).collect()
    }

    pub fn trusts(&self, peer: &PublicKey) -> bool {
        !self.forgers.contains(peer)
    }

    /// Any other fault is found before the signature is checked, and so costs no more than a repeat. An honest peer
    /// that is a block ahead or behind may send thousands of those.
    pub fn blame(&mut self, peer: PublicKey, rejection: &Rejection) {
        if *rejection == Rejection::BadSignature && self.forgers.insert(peer) {
            tracing::warn!(%peer, "ignoring a validator that forwarded a bad signature");
        }
    }
}
