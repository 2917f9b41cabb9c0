//! Holds the transactions that clients sent to this node, and follows the chain.

use crate::{
    copies::Copies,
    entry::{Arrival, Entry},
    envelopes::Pinned,
    members::{Member, Members, Seat},
    outbox::Outbox,
    shares::{Volume, part},
    sleep::Wait,
};
use foldhash::fast::RandomState;
use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::Duration,
};
use stepwise_engine::Checked;
use stepwise_types::{
    Hash, Height, PublicKey, Receipt,
    api::{MemberQueue, PoolTotals},
    capacity::STANDARD_TRANSFER,
};

/// What each block holds, and who shares it. All of it is replicated state.
#[derive(Clone, Copy, Default)]
pub struct BlockSize {
    /// The time between two blocks.
    pub time: Duration,
    /// What a block's calls may weigh.
    pub weight: u64,
    /// How many validators there are.
    pub validators: usize,
    /// How many members there are.
    pub members: usize,
}

/// In calm times a call waits for so many blocks at most, or for those of so much time if they are short.
const CALM_BLOCKS: u64 = 2;
const CALM_TIME: Duration = Duration::from_millis(2500);

impl BlockSize {
    pub(crate) fn calm_wait(&self) -> Height {
        CALM_BLOCKS.max(CALM_TIME.as_millis().checked_div(self.time.as_millis()).unwrap_or(0) as u64)
    }

    /// Whether a block with calls of this weight may have left others out.
    pub fn is_full(&self, weight: u64) -> bool {
        weight > self.weight / 8 * 7
    }
}

/// Sums over the transactions that clients sent here.
#[derive(Default)]
pub struct Sums {
    pub face: u64,
    pub bytes: u64,
    pub accepted: u64,
    pub accepted_bytes: u64,
    pub held_back: u64,
    /// What the accepted ones that wait only for their turn take of this node's reservation.
    pub booked: u64,
}

/// The waiting transactions. It keeps nothing until it is told what to [`expect`](Self::expect).
#[derive(Default)]
pub struct Queue {
    /// Decides which calls are tried.
    pub(crate) salt: u64,
    /// The finalized height.
    pub(crate) height: Height,
    pub(crate) now: Arrival,
    pub(crate) size: BlockSize,
    pub(crate) members: Members,
    /// How many calm blocks the members' histories stand for.
    pub(crate) calm_blocks: u64,
    /// The weight of a block that the usual traffic leaves.
    pub(crate) spare: u64,
    /// What is added to each share while few calm blocks are known.
    pub(crate) doubt: u64,
    /// By number. Every entry comes in through [`Self::put`] and leaves through [`Self::take`], which keep the rest true.
    pub(crate) entries: BTreeMap<u64, Entry>,
    /// Never iterated.
    numbers: HashMap<Hash, u64, RandomState>,
    pub(crate) sums: Sums,
    /// The envelopes of all, and of the accepted ones.
    pinned: [Pinned; 2],
    pub(crate) latest: u64,
    /// The weight that the last block took from this node, or half of the figure before if that is more.
    pub(crate) carried: u64,
    /// A mean of that over the last calm blocks. It stands through an overload, so the nodes' figures add up to one block.
    pub(crate) usually_carried: u64,
    /// The weight of the last block that had calls, or half of the figure before if that is more.
    pub(crate) held: u64,
    pub(crate) was_full: bool,
    pub(crate) is_backlogged: bool,
    /// If memory has run out since the last block, the bytes for each unit of share that members were cut back to.
    pub(crate) ceiling: Option<u64>,
    pub(crate) copies: Copies,
    /// By recipient.
    pub(crate) outboxes: BTreeMap<u64, Outbox>,
}

impl Queue {
    /// An empty queue. Clients must not know its `salt`.
    pub fn new(salt: u64) -> Self {
        Self { salt, ..Self::default() }
    }

    /// Takes the size of the coming blocks, and makes ready for the next. It is due after each block.
    pub fn expect(&mut self, size: BlockSize) {
        self.usually_carried =
            part(self.usually_carried, size.weight.min(self.size.weight), self.size.weight);
        self.size = size;
        self.divide();
        self.claim();
    }

    /// Takes out what a finalized block ran, left expired or otherwise `barred`, and gives clients' transactions
    /// among that.
    pub fn finalized(
        &mut self,
        height: Height,
        receipts: &[Receipt],
        volume: &Volume,
        barred: impl Fn(&Checked) -> bool,
    ) -> Vec<Arc<Checked>> {
        let (mut ran, mut carried) = (Vec::new(), 0);
        self.members.all.iter_mut().for_each(|member| member.carried = 0);
        // They leave in the order in which they came, and so in about the order of their memory.
        let mut numbers = Vec::from_iter(receipts.iter().filter_map(|it| self.numbers.remove(&it.id)));
        numbers.sort_unstable();
        for number in numbers {
            let entry = self.take_unlisted(number);
            let member = &mut self.members[entry.member];
            let charge = member.charge(entry.face);
            (carried, member.carried) = (carried + charge, member.carried + charge);
            ran.push(entry.checked);
        }
        self.copies.take_all(receipts.iter().map(|it| it.id));
        ran.extend(self.remove(height, barred));
        self.was_full = self.size.is_full(volume.weight());
        let is_calm = !self.was_full && !self.is_backlogged;
        self.carried = carried.max(self.carried / 2);
        if !receipts.is_empty() {
            self.held = volume.weight().max(self.held / 2);
        }
        if is_calm && !receipts.is_empty() {
            self.usually_carried = (3 * carried.min(volume.weight()) + self.usually_carried) / 4;
        }
        self.learn(volume, is_calm);
        ran
    }

    /// Moves to a height, drops what `is_done` or has expired, and gives clients' transactions among that.
    pub fn remove(&mut self, height: Height, is_done: impl Fn(&Checked) -> bool) -> Vec<Arc<Checked>> {
        if height != self.height {
            self.now = (height, 0);
        }
        (self.height, self.ceiling) = (height, None);
        let is_gone = |entry: &Entry| entry.expires <= height || is_done(&entry.checked);
        self.copies.remove(height, is_gone);
        for member in &mut self.members.all {
            member.queued.clear();
            (member.waited, member.left) = (0, member.came);
        }
        let mut gone = Vec::new();
        for entry in self.entries.values() {
            let member = &mut self.members[entry.member];
            if is_gone(entry) {
                gone.push(entry.checked.clone());
            } else {
                member.queued.extend((!entry.is_accepted).then_some(entry.number));
                member.waited = member.waited.max(entry.waited(height));
                member.left -= entry.face;
            }
        }
        gone.iter().for_each(|checked| drop(self.take(&checked.id())));
        self.members.all.iter_mut().filter(|it| it.count == 0).for_each(|member| member.tried = None);
        self.is_backlogged = self.members.all.iter().any(|member| member.waited > self.size.calm_wait());
        gone
    }

    /// The transaction with this id, if a client or a peer has sent it here.
    pub fn get(&self, id: &Hash) -> Option<&Arc<Checked>> {
        self.own(id).or_else(|| self.copies.get(id)).map(|entry| &entry.checked)
    }

    /// How many transactions wait, from clients and from peers.
    pub fn count(&self) -> usize {
        self.entries.len() + self.copies.count()
    }

    /// The standard transfers that they count as, going by their bytes.
    pub fn common_calls(&self) -> usize {
        ((self.sums.face + self.copies.face) / STANDARD_TRANSFER) as usize
    }

    /// Clients' transactions that wait for something other than their turn.
    pub fn held_back(&self) -> usize {
        self.sums.held_back as usize
    }

    /// Whether the last block left any of this node's transactions late.
    pub fn is_backlogged(&self) -> bool {
        self.is_backlogged
    }

    /// Who signed the transactions that clients sent here.
    pub fn signers(&self) -> impl Iterator<Item = &PublicKey> {
        self.members.all.iter().filter(|it| it.count > 0).map(|it| &it.key)
    }

    /// All that wait: peers' copies, and then clients' in the order of their arrival.
    pub fn transactions(&self) -> impl Iterator<Item = &Checked> {
        self.all_entries().map(|entry| &*entry.checked)
    }

    /// The same, all in the order of their arrival.
    pub fn by_arrival(&self) -> Vec<&Checked> {
        let mut entries = Vec::from_iter(self.all_entries());
        entries.sort_by_key(|entry| entry.number);
        entries.into_iter().map(|entry| &*entry.checked).collect()
    }

    /// What clients have waiting here.
    pub fn totals(&self) -> PoolTotals {
        let Sums { accepted, bytes, .. } = self.sums;
        PoolTotals { accepted, queued: self.entries.len() as u64 - accepted, bytes, limit_bytes: self.room() }
    }

    /// The `most` members with the longest queues here, and after those with the largest shares.
    pub fn busiest(&self, most: usize) -> Vec<MemberQueue> {
        let mut members = Vec::from_iter(self.members.all.iter().filter(|it| it.count > 0 || it.history > 0));
        members.sort_unstable_by_key(|it| (Reverse((it.count, it.share)), it.key));
        members.into_iter().take(most).map(|it| self.queue_of(it.key)).collect()
    }

    /// One member's queue here, and its share.
    pub fn queue_of(&self, member: PublicKey) -> MemberQueue {
        let known @ &Member { count, accepted, .. } = self.members.get(&member);
        let share = (self.share(known) / STANDARD_TRANSFER).max(1);
        MemberQueue { member, accepted, queued: count - accepted, share }
    }

    pub(crate) fn all_entries(&self) -> impl Iterator<Item = &Entry> {
        self.copies.after(0).chain(self.entries.values())
    }

    pub(crate) fn own(&self, id: &Hash) -> Option<&Entry> {
        self.numbers.get(id).map(|number| &self.entries[number])
    }

    /// For a change that no sum depends on.
    pub(crate) fn own_mut(&mut self, id: &Hash) -> Option<&mut Entry> {
        self.entries.get_mut(self.numbers.get(id)?)
    }

    pub(crate) fn new_entry(&mut self, checked: Arc<Checked>, arrival: Arrival) -> Entry {
        self.latest += 1;
        let member = self.members.seat(&checked.signer);
        Entry::new(checked, self.latest, member, arrival, self.height)
    }

    pub(crate) fn put(&mut self, entry: Entry) {
        self.count_in(&entry, Pinned::add, |sum, part| *sum += part);
        let queued = &mut self.members[entry.member].queued;
        queued.extend((!entry.is_accepted && queued.last() < Some(&entry.number)).then_some(entry.number));
        self.numbers.insert(entry.checked.id(), entry.number);
        self.entries.insert(entry.number, entry);
    }

    pub(crate) fn take(&mut self, id: &Hash) -> Option<Entry> {
        self.numbers.remove(id).map(|number| self.take_unlisted(number))
    }

    /// The same for one whose id has just left the index.
    fn take_unlisted(&mut self, number: u64) -> Entry {
        let entry = self.entries.remove(&number).expect("each number has its entry");
        self.count_in(&entry, Pinned::remove, |sum, part| *sum -= part);
        entry
    }

    /// Changes a client's entry.
    pub(crate) fn change(&mut self, id: &Hash, change: impl FnOnce(&mut Entry)) {
        if let Some(mut entry) = self.take(id) {
            change(&mut entry);
            self.put(entry);
        }
    }

    /// Changes a member's calls or its price, and books them anew.
    pub(crate) fn change_member(&mut self, seat: Seat, change: impl FnOnce(&mut Member)) {
        let member = &mut self.members[seat];
        self.sums.booked -= member.booking(member.accepted_face);
        change(member);
        self.sums.booked += member.booking(member.accepted_face);
    }

    /// Applies an entry's part to each sum.
    fn count_in(
        &mut self,
        entry: &Entry,
        pin: impl Fn(&mut Pinned, &Entry) -> u64,
        apply: impl Fn(&mut u64, u64),
    ) {
        let own = entry.bytes + size_of_val(&entry.spares[..]) as u64;
        let bytes = own + pin(&mut self.pinned[0], entry);
        let accepted_bytes = if entry.is_accepted { own + pin(&mut self.pinned[1], entry) } else { 0 };
        let (accepted, ready) = (u64::from(entry.is_accepted), u64::from(entry.wait.is_none()));
        let held = accepted * u64::from(entry.wait == Some(Wait::Release));
        apply(&mut self.sums.face, entry.face);
        apply(&mut self.sums.bytes, bytes);
        apply(&mut self.sums.accepted, accepted);
        apply(&mut self.sums.accepted_bytes, accepted_bytes);
        apply(&mut self.sums.held_back, 1 - ready);
        self.change_member(entry.member, |member| {
            apply(&mut member.count, 1);
            apply(&mut member.accepted, accepted);
            apply(&mut member.bytes, bytes);
            apply(&mut member.face, ready * entry.face);
            apply(&mut member.held_face, held * entry.face);
            apply(&mut member.accepted_face, accepted * ready * entry.face);
        });
    }
}
