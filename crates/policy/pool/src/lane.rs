//! The waiting transactions of one size: what is accepted, and in which turn.

use crate::{
    admitted::{Admitted, COMMON_BYTES, size},
    line::{Line, Rank},
    outbox::Outbox,
    rest::Wait,
    room::{Drained, LATE_BLOCKS, Room},
    samples::Samples,
    shares::{Shares, subtract},
};
use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};
use stepwise_engine::Checked;
use stepwise_types::{Hash, Height, PublicKey, Receipt, Transaction, limits::PROMISED_EXPIRY};

/// The `since` of a modest member's transaction that goes before a backlog. Any other's is higher.
pub const FRONT: Height = 0;

/// The most blocks by which a near expiry moves a transaction forward. Clients choose their expiry.
pub const MAX_HEAD_START: Height = 8;

/// The blocks for which a peer's copy is kept.
pub const COPY_BLOCKS: Height = 3;

/// Memory is bounded by this many of the largest blocks for clients, and as many of the expected ones for peers.
pub const BLOCKS_IN_MEMORY: usize = 4;

/// The height since which a transaction has waited, and its arrival number. Leaders keep each node's in this order.
pub type Turn = (Height, u64);

pub struct Entry {
    pub checked: Arc<Checked>,
    /// Its size, or more if calls of its time proved dear. Room is counted in this.
    pub load: usize,
    pub turn: Turn,
    /// The height in its turn before any block left it out.
    pub since: Height,
    /// The peer that forwarded it, unless a client sent it here.
    pub peer: Option<PublicKey>,
    /// The finalized height at which it came here.
    pub arrived: Height,
    /// How often a block left it out while taking later ones.
    pub passed_over: u32,
    /// Why it is not on offer.
    pub wait: Option<Wait>,
}

/// Where an entry is kept.
#[derive(Clone, Copy)]
pub enum Shelf {
    /// Clients' transactions that are on offer.
    Own,
    /// Peers' copies that are on offer.
    Copies,
    Resting,
}

/// Every entry comes in through [`Self::put`] and leaves through [`Self::take`], which keep the sums true.
pub struct Lane {
    /// The finalized height.
    pub height: Height,
    pub room: Room,
    pub samples: Samples,
    /// What waits outside since an outage.
    pub line: Option<Line>,
    /// The bound on clients' transactions in memory.
    pub max_bytes: usize,
    /// By recipient.
    pub outboxes: BTreeMap<u64, Outbox>,
    pub shelves: [BTreeMap<Turn, Entry>; 3],
    /// Never iterated.
    places: HashMap<Hash, (Shelf, Turn)>,
    /// How many entries are dropped at each height, unless they have run.
    lapses: BTreeMap<Height, usize>,
    /// The load of fresh entries, by the height at which they arrived.
    fresh: BTreeMap<Height, usize>,
    /// Clients' transactions that are not fresh. They take memory, but delay nobody.
    pub held_back: usize,
    /// Clients' transactions, by their size, and the fresh ones among them by their load.
    pub members: Shares,
    queued: Shares,
    /// Peers' copies: ordinary ones, and those at the front.
    peers: [Shares; 2],
    /// The load that went to the front since the last block.
    moved_forward: usize,
}

impl Lane {
    pub fn new() -> Self {
        Self {
            height: 0,
            room: Room::new(),
            samples: Samples::default(),
            line: None,
            max_bytes: 0,
            outboxes: BTreeMap::new(),
            shelves: Default::default(),
            places: HashMap::new(),
            lapses: BTreeMap::new(),
            fresh: BTreeMap::new(),
            held_back: 0,
            members: Shares::default(),
            queued: Shares::default(),
            peers: Default::default(),
            moved_forward: 0,
        }
    }

    pub fn shelf(&self, shelf: Shelf) -> &BTreeMap<Turn, Entry> {
        &self.shelves[shelf as usize]
    }

    pub fn get(&self, id: &Hash) -> Option<&Entry> {
        self.places.get(id).map(|(shelf, turn)| &self.shelf(*shelf)[turn])
    }

    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.shelves.iter().flat_map(BTreeMap::values)
    }

    pub fn count(&self) -> usize {
        self.places.len()
    }

    pub fn bytes(&self) -> usize {
        self.members.bytes() + self.peers.iter().map(Shares::bytes).sum::<usize>()
    }

    fn backlog(&self) -> usize {
        self.queued.bytes()
    }

    /// The blocks for which a client has had a transaction, if it signed the furthest expiry that is always taken.
    fn age(&self, expires: Height) -> Height {
        (self.height + PROMISED_EXPIRY).saturating_sub(expires)
    }

    /// Whether a client's transaction would be taken now.
    pub fn has_room(&self, transaction: &Transaction) -> bool {
        let (backlog, signer) = (self.backlog(), &transaction.signer);
        let blocks_left = transaction.expires.saturating_sub(self.height);
        let fits = match self.rank(transaction) {
            Some(rank) => backlog < self.room.for_rank(&rank),
            None => {
                blocks_left >= self.room.blocks_needed(backlog)
                    && self.queued.leaves(signer, self.room.size(self.age(transaction.expires), blocks_left))
                    || self.goes_to_front(transaction)
            }
        };
        fits && !self.room.is_too_late(blocks_left) && self.members.leaves(signer, self.max_bytes)
    }

    /// The line, while the oldest get in first.
    fn ordered_line(&self) -> Option<&Line> {
        self.line.as_ref().filter(|line| line.first().is_some() && self.room.is_overloaded())
    }

    /// Where a transaction stands, if its age decides.
    fn rank(&self, transaction: &Transaction) -> Option<Rank> {
        self.ordered_line()?.rank(transaction, &self.queued)
    }

    /// A modest member passes a backlog, however long, unless too many have done so already.
    fn goes_to_front(&self, transaction: &Transaction) -> bool {
        self.backlog() > self.room.rate()
            && self.rank(transaction).is_none()
            && self.moved_forward < self.room.front_allowance()
            && self.members.is_modest(&transaction.signer)
            && transaction.expires > self.height + LATE_BLOCKS
    }

    /// Whether a peer's copy would be taken now. Those at the front have a block of room to themselves.
    pub fn has_room_for_copy(&self, peer: &PublicKey, since: Height) -> bool {
        let peers = &self.peers[usize::from(since == FRONT)];
        let blocks = if since == FRONT { 1 } else { BLOCKS_IN_MEMORY };
        peers.leaves(peer, blocks * self.room.block())
    }

    /// Adds a transaction under an arrival number, and says whether it is now held.
    pub fn insert(&mut self, Admitted { checked, forwarded }: Admitted, number: u64) -> bool {
        // A peer's copy may be dropped, so a client's replaces it.
        if self.get(&checked.id()).is_some_and(|held| held.peer.is_none() || forwarded.is_some()) {
            return true;
        }
        let load = self.samples.load(size(&checked));
        let since = match forwarded {
            Some((peer, since)) if self.has_room_for_copy(&peer, since) => since,
            None if self.has_room(&checked) => self.since(&checked, load),
            None => {
                self.line.iter_mut().for_each(|line| line.join(&checked));
                return false;
            }
            Some(_) => return false,
        };
        self.take(&checked.id());
        let peer = forwarded.map(|(peer, _)| peer);
        self.line.iter_mut().for_each(|line| line.leave(&checked.id()));
        self.put(Entry {
            checked,
            load,
            turn: (since, number),
            since,
            peer,
            arrived: self.height,
            passed_over: 0,
            wait: None,
        });
        true
    }

    /// What was signed earlier goes before what only got in earlier, and behind a backlog modest members go first.
    fn since(&mut self, transaction: &Transaction, load: usize) -> Height {
        // On an idle node, an expiry this near is the client's habit and no sign of age.
        let is_idle = self.backlog() <= self.room.rate() && !self.room.is_overloaded();
        if self.age(transaction.expires) > MAX_HEAD_START && is_idle {
            return self.now();
        }
        if self.goes_to_front(transaction) {
            self.moved_forward += load;
            return FRONT;
        }
        let head_start = self.age(transaction.expires).clamp(self.least_head_start(), MAX_HEAD_START);
        self.height.saturating_sub(head_start).max(FRONT + 1)
    }

    /// While the oldest get in first, all that came later would overtake one that had less than they.
    pub fn least_head_start(&self) -> Height {
        let first = self.ordered_line().and_then(Line::first);
        first.map_or(0, |expires| self.age(expires).min(MAX_HEAD_START))
    }

    /// The `since` of what starts to wait now.
    pub fn now(&self) -> Height {
        self.height.max(FRONT + 1)
    }

    /// Takes in the block at `height`. It gives clients' transactions that are no longer held.
    pub fn finalized(
        &mut self,
        height: Height,
        receipts: &[Receipt],
        has_parked_items: bool,
        is_crowded: bool,
    ) -> Vec<Arc<Checked>> {
        let ran = Vec::from_iter(
            receipts.iter().filter_map(|receipt| self.take(&receipt.id)).filter(|entry| entry.peer.is_none()),
        );
        let (turns, load) = (ran.iter().map(|it| it.turn), ran.iter().map(|it| it.load).sum());
        self.notice_left_out(height, turns.collect(), has_parked_items);
        let mut gone = self.advance(height);
        let waited = self.fresh.keys().next().map_or(0, |arrived| height.saturating_sub(*arrived));
        // While the young yield, the queue is too short to show the backlog that waits outside.
        let is_kept_short = self.ordered_line().is_some() && self.backlog() >= load;
        let waited = if is_kept_short { waited.max(LATE_BLOCKS) } else { waited };
        self.room.observe(Drained { own: load, calls: receipts.len(), waited });
        if self.backlog() == 0 {
            self.samples.forget();
        }
        if is_crowded && ran.is_empty() {
            self.room.suspect_overload(receipts.len() * COMMON_BYTES);
        }
        if let Some(mut line) = self.line.take() {
            receipts.iter().for_each(|receipt| line.leave(&receipt.id));
            if is_crowded {
                line.see_backlog();
            }
            self.line = line.advance(height, self.room.block(), self.room.wait(self.backlog()));
        }
        gone.extend(ran.into_iter().map(|entry| entry.checked));
        gone
    }

    /// Moves to a height, and gives clients' transactions that expire by it. It looks only if something lapses.
    pub fn advance(&mut self, height: Height) -> Vec<Arc<Checked>> {
        (self.height, self.moved_forward) = (height, 0);
        self.end_rests();
        match self.lapses.range(..=height).next() {
            Some(_) => self.remove(|entry| entry.lapses() <= height),
            None => Vec::new(),
        }
    }

    /// Drops what `is_done`, and gives clients' transactions among that.
    pub fn remove(&mut self, is_done: impl Fn(&Entry) -> bool) -> Vec<Arc<Checked>> {
        let ids = Vec::from_iter(self.entries().filter(|it| is_done(it)).map(|it| it.checked.id()));
        let gone = ids.iter().filter_map(|id| self.take(id));
        gone.filter(|entry| entry.peer.is_none()).map(|entry| entry.checked).collect()
    }

    pub fn put(&mut self, entry: Entry) {
        let bytes = size(&entry.checked);
        *self.lapses.entry(entry.lapses()).or_default() += 1;
        let (shares, key) = self.shares(&entry);
        shares.take(key, bytes);
        match entry.is_fresh() {
            true => {
                *self.fresh.entry(entry.arrived).or_default() += entry.load;
                self.queued.take(key, entry.load);
            }
            false => self.held_back += usize::from(entry.peer.is_none()),
        }
        let shelf = match (&entry.wait, entry.peer) {
            (Some(_), _) => Shelf::Resting,
            (None, Some(_)) => Shelf::Copies,
            (None, None) => {
                self.outboxes.values_mut().for_each(|outbox| outbox.add(entry.turn));
                Shelf::Own
            }
        };
        self.places.insert(entry.checked.id(), (shelf, entry.turn));
        self.shelves[shelf as usize].insert(entry.turn, entry);
    }

    pub fn take(&mut self, id: &Hash) -> Option<Entry> {
        let (shelf, turn) = self.places.remove(id)?;
        let entry = self.shelves[shelf as usize].remove(&turn).expect("each place has its entry");
        let bytes = size(&entry.checked);
        subtract(&mut self.lapses, entry.lapses(), 1);
        let (shares, key) = self.shares(&entry);
        shares.release(key, bytes);
        match entry.is_fresh() {
            true => {
                subtract(&mut self.fresh, entry.arrived, entry.load);
                self.queued.release(key, entry.load);
            }
            false => self.held_back -= usize::from(entry.peer.is_none()),
        }
        Some(entry)
    }

    /// Whose room an entry takes.
    fn shares(&mut self, entry: &Entry) -> (&mut Shares, PublicKey) {
        match entry.peer {
            Some(peer) => (&mut self.peers[usize::from(entry.turn.0 == FRONT)], peer),
            None => (&mut self.members, entry.checked.signer),
        }
    }
}

impl Entry {
    /// Whether a client sent it here, and it waits for nothing but its turn.
    pub fn is_fresh(&self) -> bool {
        self.peer.is_none() && self.passed_over == 0 && self.wait.is_none()
    }

    fn lapses(&self) -> Height {
        let kept = if self.peer.is_some() { self.arrived + COPY_BLOCKS } else { Height::MAX };
        kept.min(self.checked.expires)
    }
}
