//! A transaction as the queue takes it, and the room that it needs.

use std::sync::Arc;
use stepwise_engine::Checked;
use stepwise_types::{Height, PublicKey, Transaction};

/// A transaction counts as at least this size, since blocks fill by count as well as by bytes.
pub const COMMON_BYTES: usize = 256;

/// The largest transaction in the small lane.
const SMALL_BYTES: usize = 1024;

/// A transaction that passed admission.
pub struct Admitted {
    /// The transaction.
    pub checked: Arc<Checked>,
    /// The peer that forwarded it, and the height since which that says it has waited.
    pub forwarded: Option<(PublicKey, Height)>,
}

/// Whether a transaction belongs in the lane for large ones.
pub fn is_large(transaction: &Transaction) -> bool {
    transaction.encoded_size() > SMALL_BYTES
}

pub fn size(transaction: &Transaction) -> usize {
    transaction.encoded_size().max(COMMON_BYTES)
}
