//! What each leader, or upstream node, has yet to be sent. Each gets clients' transactions in their turn.

use crate::{
    admitted::size,
    lane::{FRONT, Lane, Shelf, Turn},
    queue::Queue,
};
use std::{cmp::Reverse, collections::BinaryHeap, sync::Arc};
use stepwise_engine::Checked;
use stepwise_types::{Hash, Height};

/// A batch holds this many transactions at most, and is closed to each lane at this size.
pub const BATCH_COUNT: usize = 4096;
const BATCH_BYTES: usize = 512 << 10;

/// One recipient's progress in one lane.
#[derive(Default)]
pub struct Outbox {
    /// Some of these may have left the lane since.
    unsent: BinaryHeap<Reverse<Turn>>,
    /// The fresh transactions that were sent, and that `head` has not run.
    sent: Vec<Arc<Checked>>,
    sent_bytes: usize,
    head: Hash,
}

impl Outbox {
    pub fn add(&mut self, turn: Turn) {
        self.unsent.push(Reverse(turn));
    }
}

/// Whom a batch is for.
#[derive(Clone, Copy)]
pub struct Recipient<'a> {
    /// A view, or a round of relaying. A new number is sent everything again.
    pub number: u64,
    /// Whether it is sent no more than its block can use.
    pub is_leader: bool,
    /// The block that the next one will probably extend, and whether a transaction can still run after it.
    pub head: Hash,
    /// Whether a transaction could be in the block after the head.
    pub can_run: &'a dyn Fn(&Checked) -> bool,
}

/// Transactions to send together, in the order of their arrival.
#[derive(Default)]
pub struct Batch {
    entries: Vec<(Turn, Arc<Checked>)>,
    /// Whether more small ones are ready to go.
    pub has_more: bool,
}

impl Batch {
    /// Whether it holds no transaction.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Each with the height since which it waits.
    pub fn transactions(&self) -> impl Iterator<Item = (Height, &Checked)> {
        self.entries.iter().map(|((since, _), checked)| (*since, &**checked))
    }
}

impl Queue {
    /// A recipient's next batch. Large transactions go only with the last of the small ones.
    pub fn outgoing(&mut self, recipient: Recipient<'_>) -> Batch {
        let [small, large] = &mut self.lanes;
        let mut entries = Vec::new();
        let has_more = small.fill(recipient, &mut entries);
        if !has_more {
            large.fill(recipient, &mut entries);
        }
        entries.sort_by_key(|((_, number), _)| *number);
        Batch { entries, has_more }
    }

    /// Takes back the batch that could not be sent just now.
    pub fn take_back(&mut self, recipient: u64, batch: Batch) {
        for (turn, checked) in batch.entries {
            let lane = self.lane_mut(&checked);
            let is_fresh = lane.get(&checked.id()).is_some_and(|entry| entry.is_fresh());
            let outbox = lane.outboxes.get_mut(&recipient).expect("the batch came from it");
            outbox.add(turn);
            // The batch's fresh transactions are the last that were noted.
            if is_fresh && let Some(noted) = outbox.sent.pop() {
                outbox.sent_bytes -= size(&noted);
            }
        }
    }

    /// Forgets the recipients before this one.
    pub fn turn_to(&mut self, recipient: u64) {
        self.lanes.iter_mut().for_each(|lane| lane.outboxes.retain(|number, _| *number >= recipient));
    }
}

impl Lane {
    /// Adds to a batch, and says whether that is full.
    fn fill(&mut self, recipient: Recipient<'_>, batch: &mut Vec<(Turn, Arc<Checked>)>) -> bool {
        let window = if recipient.is_leader { self.room.window() } else { usize::MAX };
        let own = &self.shelves[Shelf::Own as usize];
        let everything =
            || Outbox { unsent: own.keys().copied().map(Reverse).collect(), ..Outbox::default() };
        let outbox = self.outboxes.entry(recipient.number).or_insert_with(everything);
        if outbox.head != recipient.head {
            outbox.sent.retain(|checked| (recipient.can_run)(checked));
            (outbox.head, outbox.sent_bytes) = (recipient.head, outbox.sent.iter().map(|it| size(it)).sum());
        }
        let mut bytes = 0;
        while let Some(&Reverse(turn)) = outbox.unsent.peek()
            && (outbox.sent_bytes < window || turn.0 == FRONT)
        {
            if bytes >= BATCH_BYTES || batch.len() == BATCH_COUNT {
                return true;
            }
            outbox.unsent.pop();
            if let Some(entry) = own.get(&turn).filter(|entry| (recipient.can_run)(&entry.checked)) {
                bytes += size(&entry.checked);
                batch.push((turn, entry.checked.clone()));
                if entry.is_fresh() {
                    outbox.sent_bytes += size(&entry.checked);
                    outbox.sent.push(entry.checked.clone());
                }
            }
        }
        false
    }
}
