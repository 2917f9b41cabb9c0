//! A node sends each leader the front of its queue, and a follower does the same for its upstream node.
//!
//! The front is what the node claims, a window of the oldest calls, and a window of those that are least beyond their
//! members' shares. A node needs both, since it sees only its own part of each member's queue. The windows follow what
//! blocks take from each node, so a leader gets a few blocks however many nodes there are.
//!
//! A member with no late call also has its whole share sent, and before the windows. So another's flood fills neither the
//! link nor the leader's room before it.

use crate::{
    entry::Label,
    order::{CanRun, Charged, add},
    queue::Queue,
    shares::part,
};
use foldhash::fast::RandomState;
use std::{
    collections::{HashSet, VecDeque},
    sync::Arc,
};
use stepwise_engine::Checked;
use stepwise_types::{Hash, api::SentBytes};

/// A batch holds this many transactions at most, and is closed at this size.
pub const BATCH_COUNT: usize = 4096;
const BATCH_BYTES: usize = 512 << 10;

/// A window is so many times what blocks take from the node, so that this can grow: after a full block, and otherwise.
const FULL_WINDOW: u64 = 2;
const CALM_WINDOW: u64 = 6;

/// One recipient's progress, by arrival numbers.
#[derive(Default)]
pub struct Outbox {
    /// The block after which the front was chosen, unless it has to be chosen again.
    pub head: Option<Hash>,
    /// The last number that was looked at.
    seen: u64,
    /// What goes first, and the rest. Some of these may have left the queue since.
    unsent: [VecDeque<u64>; 2],
    /// The charges of each member's calls that were looked at.
    charged: Vec<u64>,
    /// Never iterated.
    pub sent: HashSet<u64, RandomState>,
    /// What the window has left for calls that come later.
    spare: u64,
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
    entries: Vec<(u64, Label, Arc<Checked>)>,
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
        outbox.charged.resize(self.members.all.len(), 0);
        if outbox.head.replace(head) != Some(head) {
            self.choose_front(&mut outbox, can_run);
        } else {
            for (entry, charge) in self.by_age(self.entries.range(outbox.seen + 1..).map(|it| it.1), can_run)
            {
                let is_in_window = outbox.spare > 0;
                outbox.spare = outbox.spare.saturating_sub(charge);
                self.consider(&mut outbox, (entry, charge), is_in_window);
            }
        }
        outbox.seen = self.latest;
        let (mut entries, mut bytes, mut size) = (Vec::new(), 0, SentBytes::default());
        while bytes < BATCH_BYTES
            && entries.len() < BATCH_COUNT
            && let Some(next) = outbox.unsent.iter_mut().find_map(VecDeque::pop_front)
        {
            if let Some(entry) = self.entries.get(&next).filter(|it| it.is_awake())
                && outbox.sent.insert(next)
            {
                bytes += size.of(&entry.checked);
                entries.push((next, entry.label(), entry.checked.clone()));
            }
        }
        let has_more = outbox.unsent.iter().any(|it| !it.is_empty());
        self.outboxes.insert(number, outbox);
        Batch { entries, has_more }
    }

    fn choose_front(&self, outbox: &mut Outbox, can_run: CanRun<'_>) {
        let (block, blocks) = (self.size.weight, if self.was_full { FULL_WINDOW } else { CALM_WINDOW });
        let rate = self.carried.max(block / self.size.validators.max(1) as u64);
        let window = rate.saturating_mul(blocks).min(block / 2 * 3);
        let calls = self.by_age(self.entries.values(), can_run);

        let mut sum = 0;
        let mut is_in_window =
            Vec::from_iter(calls.iter().map(|(_, charge)| add(&mut sum, *charge) < window));
        outbox.spare = window.saturating_sub(sum);
        if outbox.spare == 0 {
            let shares =
                Vec::from_iter(self.members.all.iter().map(|it| part(self.share(it), window, block)));
            let (mut spent, mut ranked) = (self.members.tally(), Vec::new());
            for (index, (entry, charge)) in calls.iter().enumerate() {
                let before = add(&mut spent[entry.member], *charge);
                let excess = i128::from(before + charge) - i128::from(shares[entry.member]);
                ranked.extend((before < window).then_some((excess, index)));
            }
            ranked.sort_unstable();
            let mut sum = 0;
            let first = ranked.into_iter().take_while(|(_, index)| add(&mut sum, calls[*index].1) < window);
            first.for_each(|(_, index)| is_in_window[index] = true);
        }
        outbox.unsent = Default::default();
        outbox.charged.fill(0);
        for (call, is_in_window) in calls.into_iter().zip(is_in_window) {
            self.consider(outbox, call, is_in_window);
        }
    }

    /// Decides whether a member's next call is sent, and how soon.
    fn consider(&self, outbox: &mut Outbox, (entry, charge): Charged<'_>, is_in_window: bool) {
        let (member, before) = (&self.members[entry.member], add(&mut outbox.charged[entry.member], charge));
        let is_within = |share: u64| before < share.max(1) && member.waited <= self.size.calm_wait();
        let goes_first = entry.is_claimed || is_within(member.share);
        if (goes_first || is_in_window || is_within(self.share(member)))
            && !outbox.sent.contains(&entry.number)
        {
            outbox.unsent[usize::from(!goes_first)].push_back(entry.number);
        }
    }

    /// Takes back the batch that could not be sent just now.
    pub fn take_back(&mut self, recipient: u64, batch: Batch) {
        let outbox = self.outboxes.get_mut(&recipient).expect("the batch came from it");
        for (number, ..) in batch.entries.into_iter().rev() {
            outbox.sent.remove(&number);
            outbox.unsent[0].push_front(number);
        }
    }

    /// Forgets the recipients before this one.
    pub fn turn_to(&mut self, recipient: u64) {
        self.outboxes.retain(|number, _| *number >= recipient);
    }

    /// Has each recipient's front chosen again, since an earlier call may now belong in it.
    pub(crate) fn reopen_fronts(&mut self) {
        self.outboxes.values_mut().for_each(|outbox| outbox.head = None);
    }
}
