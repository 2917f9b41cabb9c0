//! The order in which a leader takes waiting transactions.

use super::{Admitted, MAX_COUNT, Queue};
use std::collections::BTreeMap;
use stepwise_engine::State;
use stepwise_types::limits::MAX_TRANSACTIONS_BYTES;

impl Queue {
    /// What can follow `parent`, oldest first. What one node sends past its share of a block goes last.
    ///
    /// A transaction's age is its sender's word. With shares of one in `faults + 1`, validators that
    /// back-date a flood still leave a share to the others.
    pub fn in_block_order(&self, parent: &State, faults: usize) -> impl Iterator<Item = &Admitted> + use<'_> {
        let most_count = self.block_capacity.unwrap_or(MAX_COUNT).div_ceil(faults + 1);
        let most_bytes = MAX_TRANSACTIONS_BYTES / (faults + 1);
        let mut taken = BTreeMap::new();
        let runnable = self.candidates().filter(|admitted| admitted.can_follow(parent));
        let (within, past): (Vec<_>, Vec<_>) = runnable.partition(|admitted| {
            let (count, bytes) = taken.entry(admitted.peer).or_insert((0, 0));
            *count += 1;
            *bytes += admitted.transaction.encoded_size();
            *count <= most_count && *bytes <= most_bytes
        });
        within.into_iter().chain(past)
    }
}
