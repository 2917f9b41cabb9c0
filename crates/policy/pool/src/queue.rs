//! Holds the transactions that clients sent to this node, and follows the chain.

use crate::{
    copies::Copies,
    entry::{Arrival, COMMON_COST, Entry, memory},
    outbox::Outbox,
    shares::{Shares, Volume},
    sleep::Wait,
};
use foldhash::fast::RandomState;
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};
use stepwise_engine::Checked;
use stepwise_types::{
    Hash, Height, PublicKey, Receipt,
    api::{MemberQueue, PoolTotals},
};

/// What the network's coming blocks may hold, and who shares them.
#[derive(Clone, Copy, Default)]
pub struct BlockSize {
    /// The time between two blocks.
    pub time: Duration,
    /// The common calls that fit a block's time.
    pub calls: usize,
    /// What one of them weighs.
    pub call_weight: u64,
    /// What a block may weigh.
    pub block_weight: u64,
    /// How many validators there are.
    pub validators: usize,
    /// How many members there are.
    pub members: usize,
}

/// A queue runs soon if it fits so many blocks, or those of so much time. A short stall then shows as no backlog.
const SOON_BLOCKS: u64 = 2;
const SOON: Duration = Duration::from_millis(2500);

impl BlockSize {
    pub(crate) fn soon_blocks(&self) -> u64 {
        SOON_BLOCKS.max(SOON.as_millis().checked_div(self.time.as_millis()).unwrap_or(0) as u64)
    }

    /// The common calls that fit a block's weight. Unlike those that fit its time, this is no estimate.
    pub(crate) fn most_calls(&self) -> u64 {
        self.block_weight / self.call_weight.max(1)
    }

    /// The cost that a block is expected to hold.
    pub(crate) fn cost(&self) -> u64 {
        self.most_calls().min(self.calls as u64).max(1) * COMMON_COST
    }
}

/// One member's transactions at this node.
#[derive(Default)]
pub struct Member {
    /// Those that are awake, oldest first: when each is due, and its number.
    pub line: BTreeSet<(Height, u64)>,
    /// The numbers of those that are not accepted.
    pub queued: BTreeSet<u64>,
    pub count: usize,
    pub promised: u64,
    pub bytes: u64,
    /// The load of those that wait only for their turn.
    pub load: u64,
    /// Whether the last block left one of those late.
    pub is_behind: bool,
    /// The load of the accepted ones that wait for a release, after which they need room.
    pub held_load: u64,
    /// What the last two that were tried weighed.
    pub tried: [u64; 2],
}

/// Sums over all members. Loads count only what waits for nothing but its turn.
#[derive(Default)]
pub struct Sums {
    pub cost: u64,
    pub bytes: u64,
    pub load: u64,
    pub promised: u64,
    pub accepted_bytes: u64,
    pub accepted_load: u64,
    pub reserved_load: u64,
    pub modest_load: u64,
    pub held_back: u64,
}

/// The waiting transactions. It keeps nothing until it is told what to [`expect`](Self::expect).
#[derive(Default)]
pub struct Queue {
    /// The finalized height.
    pub(crate) height: Height,
    pub(crate) now: Arrival,
    pub(crate) size: BlockSize,
    pub(crate) shares: Shares,
    /// By number. Every entry comes in through [`Self::put`] and leaves through [`Self::take`], which keep the rest true.
    pub(crate) entries: BTreeMap<u64, Entry>,
    /// Never iterated.
    numbers: HashMap<Hash, u64, RandomState>,
    pub(crate) members: BTreeMap<PublicKey, Member>,
    pub(crate) sums: Sums,
    pub(crate) latest: u64,
    /// The cost that the last block took from this node, or half of the figure before if that is more.
    pub(crate) carried: u64,
    /// Whether the last block was nearly full, or left a call late here.
    pub(crate) is_crowded: bool,
    is_backlogged: bool,
    /// The load that it may still promise before the next block.
    pub(crate) promisable: u64,
    /// The height of the last [record](Self::record) of the shares.
    pub(crate) recorded_at: Option<Height>,
    /// If memory has run out since the last block, the bytes for each unit of share that members were cut back to.
    pub(crate) ceiling: Option<u64>,
    pub(crate) copies: Copies,
    /// By recipient.
    pub(crate) outboxes: BTreeMap<u64, Outbox>,
}

impl Queue {
    /// Takes the size of the coming blocks.
    pub fn expect(&mut self, size: BlockSize) {
        self.size = size;
        self.shares.divide(size.cost(), size.members);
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
        receipts.iter().for_each(|receipt| self.copies.take(&receipt.id));
        let ran = Vec::from_iter(receipts.iter().filter_map(|receipt| self.take(&receipt.id)));
        self.carried = ran.iter().map(|entry| entry.cost).sum::<u64>().max(self.carried / 2);
        let mut gone = self.remove(height, barred);
        // A node counts on less than blocks are planned for, until it has timed one.
        let room = BlockSize { calls: self.size.calls.max(volume.planned), ..self.size }.cost();
        self.is_crowded = self.is_backlogged || 8 * volume.cost() > 7 * room;
        self.promisable = self.promisable_in_slot();
        self.shares.learn(volume, self.is_crowded || self.sums.load > volume.cost());
        gone.extend(ran.into_iter().map(|entry| entry.checked));
        gone
    }

    /// Moves to a height, drops what `is_done` or has expired, and gives clients' transactions among that.
    pub fn remove(&mut self, height: Height, is_done: impl Fn(&Checked) -> bool) -> Vec<Arc<Checked>> {
        if height != self.height {
            self.now = (height, 0);
        }
        (self.height, self.ceiling, self.promisable) = (height, None, u64::MAX);
        let is_gone = |entry: &Entry| entry.lapses <= height || is_done(&entry.checked);
        self.copies.remove(is_gone);
        let ids = Vec::from_iter(self.entries.values().filter(|it| is_gone(it)).map(|it| it.checked.id()));
        let gone = ids.iter().filter_map(|id| self.take(id)).map(|entry| entry.checked).collect();
        for member in self.members.values_mut() {
            let mut line = member.line.iter().map(|(_, number)| &self.entries[number]);
            member.is_behind = line.any(|it| it.is_late(height, &self.size));
        }
        self.is_backlogged = self.members.values().any(|member| member.is_behind);
        if self.is_backlogged {
            self.keep_promises();
        }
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

    /// The common calls that they count as.
    pub fn common_calls(&self) -> usize {
        ((self.sums.cost + self.copies.cost) / COMMON_COST) as usize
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
        self.members.keys()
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
        let Sums { promised: accepted, bytes, .. } = self.sums;
        PoolTotals { accepted, queued: self.entries.len() as u64 - accepted, bytes, limit_bytes: self.room() }
    }

    /// The `most` members with the longest queues here, and after those with the largest shares.
    pub fn busiest(&self, most: usize) -> Vec<MemberQueue> {
        let idle = self.shares.known().filter(|key| !self.members.contains_key(key));
        let mut members = Vec::from_iter(self.members.keys().chain(idle).map(|key| self.queue_of(*key)));
        members.sort_by_key(|it| Reverse((it.accepted + it.queued, it.share)));
        members.truncate(most);
        members
    }

    /// One member's queue here, and its share.
    pub fn queue_of(&self, member: PublicKey) -> MemberQueue {
        let (count, accepted) = self.members.get(&member).map_or((0, 0), |it| (it.count as u64, it.promised));
        let share = (self.shares.of(&member) / COMMON_COST).max(1);
        MemberQueue { member, accepted, queued: count - accepted, share }
    }

    pub(crate) fn all_entries(&self) -> impl Iterator<Item = &Entry> {
        self.copies.after(0).map(|(_, entry)| entry).chain(self.entries.values())
    }

    pub(crate) fn own(&self, id: &Hash) -> Option<&Entry> {
        self.numbers.get(id).map(|number| &self.entries[number])
    }

    /// The cost that this node can count on in each block: an even part, or what blocks have been taking from it.
    pub(crate) fn rate(&self) -> u64 {
        self.carried.max(self.even_part())
    }

    /// A block's cost, divided among the validators.
    pub(crate) fn even_part(&self) -> u64 {
        self.size.cost().div_ceil(self.size.validators.max(1) as u64)
    }

    pub(crate) fn put(&mut self, entry: Entry) {
        let member = self.members.entry(entry.checked.signer).or_default();
        member.count += 1;
        member.line.extend(entry.is_awake().then(|| (entry.due(), entry.number)));
        member.queued.extend((!entry.is_accepted).then_some(entry.number));
        parts(&entry, member, &mut self.sums).into_iter().for_each(|(sum, part)| *sum += part);
        let mut outboxes = std::mem::take(&mut self.outboxes);
        outboxes.values_mut().for_each(|outbox| outbox.note(&entry, self));
        self.outboxes = outboxes;
        self.numbers.insert(entry.checked.id(), entry.number);
        self.entries.insert(entry.number, entry);
    }

    pub(crate) fn take(&mut self, id: &Hash) -> Option<Entry> {
        let entry = self.entries.remove(&self.numbers.remove(id)?).expect("each number has its entry");
        let member = self.members.get_mut(&entry.checked.signer).expect("each entry has its member");
        member.count -= 1;
        member.line.remove(&(entry.due(), entry.number));
        member.queued.remove(&entry.number);
        parts(&entry, member, &mut self.sums).into_iter().for_each(|(sum, part)| *sum -= part);
        if member.count == 0 {
            self.members.remove(&entry.checked.signer);
        }
        Some(entry)
    }

    /// Changes a client's entry.
    pub(crate) fn change(&mut self, id: &Hash, change: impl FnOnce(&mut Entry)) {
        if let Some(mut entry) = self.take(id) {
            change(&mut entry);
            self.put(entry);
        }
    }
}

/// Each sum, with what an entry adds to it.
fn parts<'a>(entry: &Entry, member: &'a mut Member, sums: &'a mut Sums) -> [(&'a mut u64, u64); 13] {
    let bytes = memory(&entry.checked) + size_of_val(&entry.spares[..]) as u64;
    let (accepted, ready) = (u64::from(entry.is_accepted), entry.wait.is_none());
    let load = if ready { entry.load } else { 0 };
    let held_load = if entry.wait == Some(Wait::Release) { entry.load } else { 0 };
    [
        (&mut member.bytes, bytes),
        (&mut member.load, load),
        (&mut member.promised, entry.is_promised.into()),
        (&mut member.held_load, accepted * held_load),
        (&mut sums.cost, entry.cost),
        (&mut sums.bytes, bytes),
        (&mut sums.load, load),
        (&mut sums.promised, entry.is_promised.into()),
        (&mut sums.accepted_bytes, accepted * bytes),
        (&mut sums.accepted_load, accepted * load),
        (&mut sums.reserved_load, u64::from(entry.is_promised && entry.uses_reserve) * load),
        (&mut sums.modest_load, u64::from(entry.is_promised && entry.is_modest) * load),
        (&mut sums.held_back, (!ready).into()),
    ]
}
