//! How much of a block a transaction fills, going by its size. Pools and the pace count alike. It is not protocol.

use stepwise_types::Transaction;

/// The cost of a common call, such as a transfer. No call costs less.
pub const COMMON_COST: u64 = 256;

/// Up to this size a longer call usually does more, as a batch does. Further bytes are usually a memo.
const WORKING_BYTES: u64 = 1024;

/// So many bytes of a memo weigh as much as one byte of a common call.
const MEMO_BYTES_PER_COST: u64 = 6;

/// How much of a block a transaction is taken to fill. Every node can tell it without running the call.
pub fn cost(transaction: &Transaction) -> u64 {
    let size = transaction.encoded_size() as u64;
    size.clamp(COMMON_COST, WORKING_BYTES) + size.saturating_sub(WORKING_BYTES) / MEMO_BYTES_PER_COST
}

/// The common calls that these count as.
pub fn in_calls(transactions: &[Transaction]) -> u64 {
    transactions.iter().map(|it| cost(it) / COMMON_COST).sum()
}

/// Keeps those that start within so many common `calls`.
pub fn truncate(transactions: &mut Vec<Transaction>, calls: u64) {
    let starts =
        transactions.iter().scan(0, |sum, it| Some(std::mem::replace(sum, *sum + cost(it) / COMMON_COST)));
    transactions.truncate(starts.take_while(|start| *start < calls).count());
}
