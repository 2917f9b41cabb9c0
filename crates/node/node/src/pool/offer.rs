//! What a leader is given for its block.

use super::owner::{Owner, can_follow};
use stepwise_engine::State;
use stepwise_types::{Transaction, Void};

/// How far the pool has been offered to one block, and how much more that may hold.
#[derive(Clone)]
pub struct Cursor {
    parent: State,
    void: Option<Void>,
    /// The last arrival number that was looked at.
    after: u64,
    calls: usize,
    bytes: usize,
}

impl Cursor {
    /// A cursor that has offered nothing yet to the block after `parent`, and will offer `calls` transactions
    /// at most, none of them `void`.
    pub fn new(parent: State, void: Option<Void>, calls: usize) -> Self {
        Self { bytes: parent.rules().max_transactions_bytes, parent, void, after: 0, calls }
    }
}

impl Owner {
    pub(super) fn offer(&mut self, mut cursor: Cursor) -> (Vec<Transaction>, Option<Cursor>) {
        while self.forwarded.count() > 0 {
            self.check_forwarded();
        }
        let order = self.queue.in_block_order(cursor.after, cursor.calls + 1, &|checked| {
            can_follow(checked, &cursor.parent) && !cursor.void.is_some_and(|void| void.covers(checked))
        });
        let mut offered = Vec::with_capacity(order.len().min(cursor.calls));
        for checked in order {
            if cursor.calls == 0 || cursor.bytes < checked.encoded_size() {
                return (offered, None);
            }
            cursor.calls -= 1;
            cursor.bytes -= checked.encoded_size();
            offered.push(Transaction::clone(checked));
        }
        (offered, Some(Cursor { after: self.queue.latest(), ..cursor }))
    }
}
