//! A node sends each leader the front of its queue, and a follower does the same for its upstream node.
//!
//! The front is a window of the first calls by rounds, and a window of the oldest. A node needs both, since it sees
//! only its own part of each member's queue. The nodes' rates add up to about a block, so a leader gets a few blocks
//! however many nodes there are. Accepted calls go too: all until they are late, and then a window of those due first.
//!
//! Each member's allowance is sent first, so that another's flood fills neither the link nor the leader's room before it.

use crate::{
    entry::{Entry, Label},
    order::{CanRun, add, by_arrival},
    queue::Queue,
};
use foldhash::fast::RandomState;
use std::{
    collections::{BTreeSet, HashMap, HashSet},
    sync::Arc,
};
use stepwise_engine::Checked;
use stepwise_types::{Hash, PublicKey};

/// A batch holds this many transactions at most, and is closed at this size.
pub const BATCH_COUNT: usize = 4096;
const BATCH_BYTES: usize = 512 << 10;

/// A window is so many times the node's rate, so that the rate can grow.
const WINDOW_BLOCKS: u64 = 2;

/// Orders what is sent: whether a call is past its member's allowance, and its arrival number.
type Place = (bool, u64);

/// One recipient's progress, by arrival numbers.
#[derive(Default)]
pub struct Outbox {
    /// The block after which the front was chosen.
    head: Option<Hash>,
    /// Some of these may have left the queue since.
    unsent: BTreeSet<Place>,
    /// What members have spent of their allowances. Never iterated.
    charged: HashMap<PublicKey, u64, RandomState>,
    /// Never iterated.
    pub sent: HashSet<u64, RandomState>,
    /// What the window has left for queued calls that come later.
    spare: u64,
}

impl Outbox {
    /// Takes in an entry that is new or has changed.
    pub fn note(&mut self, entry: &Entry, queue: &Queue) {
        if !entry.is_awake() || self.sent.contains(&entry.number) {
            return;
        }
        let (is_excess, signer) = (self.charge(entry, queue), entry.checked.signer);
        // Past the window, a call must not overtake one of its member's that was left out.
        let is_modest = || !is_excess && self.charged[&signer] >= queue.members[&signer].load;
        if entry.is_accepted || self.spare > 0 || is_modest() {
            self.spare = self.spare.saturating_sub(entry.cost);
            self.unsent.insert((is_excess, entry.number));
        } else {
            self.charged.insert(signer, u64::MAX);
        }
    }

    /// Charges an entry to its member, and says whether the allowance was spent before it.
    fn charge(&mut self, Entry { checked, cost, load, .. }: &Entry, queue: &Queue) -> bool {
        let charged = self.charged.entry(checked.signer).or_default();
        // What was spent on calls that no longer wait is free again.
        let before = if queue.members[&checked.signer].load == *load { 0 } else { *charged };
        *charged = before.saturating_add(*cost);
        before >= queue.allowance(&checked.signer)
    }
}

/// Whom a batch is for.
#[derive(Clone, Copy)]
pub struct Recipient<'a> {
    /// A view, or a round of relaying. A new number is sent the whole front again.
    pub number: u64,
    /// The block that the next one will probably extend.
    pub head: Hash,
    /// Whether a transaction could be in the block after the head.
    pub can_run: CanRun<'a>,
}

/// Transactions to send together, each member's in the order of their arrival.
#[derive(Default)]
pub struct Batch {
    entries: Vec<(Place, Label, Arc<Checked>)>,
    /// Whether more are ready to go.
    pub has_more: bool,
}

impl Batch {
    /// Whether it holds no transaction.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Each with its label.
    pub fn transactions(&self) -> impl Iterator<Item = (Label, &Arc<Checked>)> {
        self.entries.iter().map(|(_, label, checked)| (*label, checked))
    }
}

impl Queue {
    /// A recipient's next batch.
    pub fn outgoing(&mut self, Recipient { number, head, can_run }: Recipient<'_>) -> Batch {
        let mut outbox = self.outboxes.remove(&number).unwrap_or_default();
        if outbox.head.replace(head) != Some(head) {
            self.choose_front(&mut outbox, can_run);
        }
        let (mut entries, mut bytes) = (Vec::new(), 0);
        while bytes < BATCH_BYTES
            && entries.len() < BATCH_COUNT
            && let Some(place @ (_, next)) = outbox.unsent.pop_first()
        {
            if let Some(entry) = self.entries.get(&next).filter(|it| it.is_awake() && can_run(&it.checked))
                && outbox.sent.insert(next)
            {
                bytes += entry.checked.encoded_size();
                entries.push((place, entry.label(), entry.checked.clone()));
            }
        }
        let has_more = !outbox.unsent.is_empty();
        self.outboxes.insert(number, outbox);
        Batch { entries, has_more }
    }

    fn choose_front(&self, outbox: &mut Outbox, can_run: CanRun<'_>) {
        let window = WINDOW_BLOCKS * self.rate();
        let is_owed = |entry: &&Entry| entry.is_accepted && entry.is_awake() && can_run(&entry.checked);
        let is_fresh = |entry: &&Entry| !entry.is_late(self.height, &self.size) && is_owed(entry);
        let mut front = Vec::from_iter(self.entries.values().filter(is_fresh));
        for by_share in [true, false] {
            let mut sum = 0;
            let first =
                self.in_rounds(by_share, can_run).take_while(|entry| add(&mut sum, entry.cost) < window);
            front.extend(first);
            outbox.spare = window.saturating_sub(sum);
        }
        let (mut owed, mut sum) = (Vec::from_iter(self.entries.values().filter(is_owed)), 0);
        owed.sort_by_cached_key(|entry| entry.due());
        front.extend(owed.into_iter().take_while(|entry| add(&mut sum, entry.cost) < window));
        outbox.charged.clear();
        let front = by_arrival(front.into_iter()).into_iter();
        outbox.unsent = front.map(|entry| (outbox.charge(entry, self), entry.number)).collect();
        outbox.unsent.retain(|(_, number)| !outbox.sent.contains(number));
    }

    /// Takes back the batch that could not be sent just now.
    pub fn take_back(&mut self, recipient: u64, batch: Batch) {
        let outbox = self.outboxes.get_mut(&recipient).expect("the batch came from it");
        for (place @ (_, number), ..) in batch.entries {
            outbox.sent.remove(&number);
            outbox.unsent.insert(place);
        }
    }

    /// Forgets the recipients before this one.
    pub fn turn_to(&mut self, recipient: u64) {
        self.outboxes.retain(|number, _| *number >= recipient);
    }
}
