//! What a leader is given for its block.

use super::owner::Owner;
use parking_lot::Mutex;
use std::time::Duration;
use stepwise_engine::State;
use stepwise_types::{Transaction, Void};

/// How far the pool has been offered to one block, and how much more that may hold.
#[derive(Clone)]
pub struct Cursor {
    parent: State,
    void: Option<Void>,
    /// The last arrival number that was looked at.
    after: u64,
    weight: u64,
    bytes: usize,
}

impl Cursor {
    /// A cursor that has offered nothing yet to the block after `parent`, and will offer nothing that is `void`.
    pub fn new(parent: State, void: Option<Void>) -> Self {
        // Calls may weigh less than they are charged, and some may be left out.
        let weight = parent.limits().calls / 2 * 3;
        Self { bytes: parent.rules().max_transactions_bytes, parent, void, after: 0, weight }
    }
}

/// The transactions from a cursor on, in order.
#[derive(Default)]
pub struct Offered {
    pub transactions: Vec<Transaction>,
    /// So many of the first have places that nodes have reserved in this block.
    pub owed: usize,
    /// If none was left out, the cursor for those that arrive later.
    pub rest: Option<Cursor>,
}

/// What a waiting transaction has added to the last two offers. In a long backlog an offer takes longer than a proposal
/// may be late, so a leader starts that much earlier.
pub struct OrderingCost(Mutex<[Duration; 2]>);

/// The time of an offer from fewer transactions is mostly fixed.
const TIMED_FROM: usize = 4096;

impl Default for OrderingCost {
    fn default() -> Self {
        Self(Mutex::new([Duration::from_micros(2); 2]))
    }
}

impl OrderingCost {
    /// How long an offer should take, when so many are `waiting`.
    pub fn time(&self, waiting: usize) -> Duration {
        let [last, earlier] = *self.0.lock();
        if waiting < TIMED_FROM { Duration::ZERO } else { last.max(earlier).saturating_mul(waiting as u32) }
    }

    pub fn observe(&self, waiting: usize, time: Duration) {
        if waiting >= TIMED_FROM {
            let mut costs = self.0.lock();
            *costs = [time / waiting as u32, costs[0]];
        }
    }
}

impl Owner {
    pub(super) fn offer(&mut self, mut cursor: Cursor) -> Offered {
        while self.forwarded.count() > 0 {
            self.check_forwarded();
        }
        let can_follow = self.follows(&cursor.parent);
        let (owed, order) = self.queue.offer(cursor.after, cursor.weight, &|checked| {
            can_follow(checked) && !cursor.void.is_some_and(|void| void.covers(checked))
        });
        drop(can_follow);
        let mut transactions = Vec::with_capacity(order.size_hint().0);
        for (checked, weight) in order {
            if cursor.bytes < checked.encoded_size() {
                return Offered { transactions, owed, rest: None };
            }
            cursor.bytes -= checked.encoded_size();
            cursor.weight = cursor.weight.saturating_sub(weight);
            transactions.push(Transaction::clone(checked));
            if cursor.weight == 0 {
                return Offered { transactions, owed, rest: None };
            }
        }
        Offered { transactions, owed, rest: Some(Cursor { after: self.queue.latest(), ..cursor }) }
    }
}
