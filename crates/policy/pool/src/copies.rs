//! What peers have forwarded to this node as a leader. They send it again to the next, so it is kept only briefly.

use crate::{
    entry::{Entry, Label},
    envelopes::Pinned,
    queue::Queue,
};
use foldhash::fast::RandomState;
use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};
use stepwise_engine::Checked;
use stepwise_types::{Hash, Height, PublicKey};

/// The blocks for which a copy is kept.
pub const COPY_BLOCKS: Height = 3;

/// Any peer may fill the clients' memory over this. As much again is kept for the members' shares, and as much again for
/// the peers' even parts, so that each can send what it claims.
const MEMORY_DIVISOR: u64 = 4;

/// No transaction is both here and among the clients'.
#[derive(Default)]
pub struct Copies {
    /// By number, each with its sender.
    entries: BTreeMap<u64, (PublicKey, Entry)>,
    /// Never iterated.
    numbers: HashMap<Hash, u64, RandomState>,
    /// Never iterated in order.
    peer_bytes: HashMap<PublicKey, u64, RandomState>,
    /// Never iterated in order.
    member_faces: HashMap<PublicKey, u64, RandomState>,
    /// A copy of an envelope comes in one peer's batch, so its bytes are that peer's.
    pinned: Pinned,
    bytes: u64,
    pub face: u64,
}

impl Queue {
    /// Whether a peer's copy would be kept. If the transaction is here already, it only takes in the peer's label.
    pub fn wants_copy(&mut self, peer: &PublicKey, label: Label, id: &Hash, member: &PublicKey) -> bool {
        if let Some(copy) = self.copies.get_mut(id) {
            copy.hear(peer, label);
            (copy.ready_at, copy.arrival) = (self.height, copy.arrival.min(label.arrival()));
            return false;
        } else if let Some(entry) = self.own_mut(id) {
            entry.hear(peer, label);
            return false;
        }
        let Copies { peer_bytes, member_faces, bytes, .. } = &self.copies;
        let (room, validators) = (self.room() / MEMORY_DIVISOR, self.size.validators as u64);
        let is_fair = || peer_bytes.get(peer).is_none_or(|held| held * validators < room);
        let is_modest =
            || member_faces.get(member).is_none_or(|face| *face < self.share(self.members.get(member)));
        *bytes < room || is_fair() && *bytes < 3 * room || is_modest() && *bytes < 2 * room
    }

    /// Keeps a peer's copy, if it is [wanted](Self::wants_copy).
    pub fn insert_copy(&mut self, peer: PublicKey, label: Label, checked: Arc<Checked>) {
        if self.wants_copy(&peer, label, &checked.id(), &checked.signer) {
            let mut entry = self.new_entry(checked, label.arrival());
            entry.hear(&peer, label);
            self.copies.put(peer, entry);
        }
    }
}

impl Copies {
    pub fn count(&self) -> usize {
        self.entries.len()
    }

    pub fn get(&self, id: &Hash) -> Option<&Entry> {
        Some(&self.entries[self.numbers.get(id)?].1)
    }

    pub fn get_mut(&mut self, id: &Hash) -> Option<&mut Entry> {
        Some(&mut self.entries.get_mut(self.numbers.get(id)?)?.1)
    }

    /// Those that came after a number, in their order.
    pub fn after(&self, number: u64) -> impl Iterator<Item = &Entry> {
        self.entries.range(number + 1..).map(|(_, (_, entry))| entry)
    }

    fn put(&mut self, peer: PublicKey, entry: Entry) {
        self.face += entry.face;
        let bytes = entry.bytes + self.pinned.add(&entry);
        self.bytes += bytes;
        *self.peer_bytes.entry(peer).or_default() += bytes;
        *self.member_faces.entry(entry.checked.signer).or_default() += entry.face;
        self.numbers.insert(entry.checked.id(), entry.number);
        self.entries.insert(entry.number, (peer, entry));
    }

    pub fn take(&mut self, id: &Hash) -> Option<Entry> {
        self.numbers.remove(id).and_then(|number| self.take_unlisted(number))
    }

    /// Drops those of these that are here, in the order in which they came.
    pub fn take_all(&mut self, ids: impl Iterator<Item = Hash>) {
        if !self.entries.is_empty() {
            let mut numbers = Vec::from_iter(ids.filter_map(|id| self.numbers.remove(&id)));
            numbers.sort_unstable();
            numbers.into_iter().for_each(|number| drop(self.take_unlisted(number)));
        }
    }

    fn take_unlisted(&mut self, number: u64) -> Option<Entry> {
        let (peer, entry) = self.entries.remove(&number)?;
        self.face -= entry.face;
        let bytes = entry.bytes + self.pinned.remove(&entry);
        self.bytes -= bytes;
        self.peer_bytes.entry(peer).and_modify(|held| *held = held.saturating_sub(bytes));
        self.member_faces.entry(entry.checked.signer).and_modify(|face| *face -= entry.face);
        Some(entry)
    }

    /// Drops those that no peer has sent lately by `height`, and those that are gone.
    pub fn remove(&mut self, height: Height, is_gone: impl Fn(&Entry) -> bool) {
        let gone = self.after(0).filter(|entry| entry.ready_at + COPY_BLOCKS <= height || is_gone(entry));
        Vec::from_iter(gone.map(|entry| entry.checked.id())).iter().for_each(|id| drop(self.take(id)));
        self.peer_bytes.retain(|_, bytes| *bytes > 0);
        self.member_faces.retain(|_, face| *face > 0);
    }
}
