//! What peers have forwarded to this node as a leader. They send it again to the next, so it is kept only briefly.

use crate::{
    entry::{Entry, Label, memory},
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

/// Any peer may fill the clients' memory over this. As much again is kept for each peer's even part, and for each
/// member's allowance.
const MEMORY_DIVISOR: u64 = 4;

#[derive(Default)]
pub struct Copies {
    /// By number, each with its sender.
    entries: BTreeMap<u64, (PublicKey, Entry)>,
    /// Never iterated.
    numbers: HashMap<Hash, u64, RandomState>,
    peer_bytes: BTreeMap<PublicKey, u64>,
    /// Never iterated.
    member_costs: HashMap<PublicKey, u64, RandomState>,
    bytes: u64,
    pub cost: u64,
}

impl Queue {
    /// Whether a peer's copy would be kept. A second one is, only if it is the first to be accepted, or hastened.
    pub fn wants_copy(&self, peer: &PublicKey, label: Label, id: &Hash, member: &PublicKey) -> bool {
        let (room, held) = (self.room() / MEMORY_DIVISOR, self.copies.peer_bytes.get(peer).unwrap_or(&0));
        let is_news = |known: &Entry| {
            (label.is_accepted(), label.is_hastened()) > (known.is_accepted, known.is_hastened)
        };
        let is_modest =
            || self.copies.member_costs.get(member).is_none_or(|cost| *cost < self.allowance(member));
        self.copies.bytes < 2 * room
            && (self.copies.bytes < room || held * (self.size.validators as u64) < room || is_modest())
            && [self.own(id), self.copies.get(id)].into_iter().flatten().all(is_news)
    }

    /// Keeps a peer's copy, if it is [wanted](Self::wants_copy).
    pub fn insert_copy(&mut self, peer: PublicKey, label: Label, checked: Arc<Checked>) {
        if self.wants_copy(&peer, label, &checked.id(), &checked.signer) {
            self.latest += 1;
            let mut entry = Entry::new(checked, self.latest, label);
            entry.lapses = entry.lapses.min(self.height + COPY_BLOCKS);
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

    /// Those that came after a number, in their order, each with its sender.
    pub fn after(&self, number: u64) -> impl Iterator<Item = (&PublicKey, &Entry)> {
        self.entries.range(number + 1..).map(|(_, (peer, entry))| (peer, entry))
    }

    fn put(&mut self, peer: PublicKey, entry: Entry) {
        self.take(&entry.checked.id());
        self.cost += entry.cost;
        self.bytes += memory(&entry.checked);
        *self.peer_bytes.entry(peer).or_default() += memory(&entry.checked);
        *self.member_costs.entry(entry.checked.signer).or_default() += entry.cost;
        self.numbers.insert(entry.checked.id(), entry.number);
        self.entries.insert(entry.number, (peer, entry));
    }

    pub fn take(&mut self, id: &Hash) {
        if let Some((peer, entry)) = self.numbers.remove(id).and_then(|number| self.entries.remove(&number)) {
            self.cost -= entry.cost;
            self.bytes -= memory(&entry.checked);
            self.peer_bytes.entry(peer).and_modify(|bytes| *bytes -= memory(&entry.checked));
            let cost = self.member_costs.get_mut(&entry.checked.signer).expect("each copy has its member");
            *cost -= entry.cost;
            if *cost == 0 {
                self.member_costs.remove(&entry.checked.signer);
            }
        }
    }

    pub fn remove(&mut self, is_gone: impl Fn(&Entry) -> bool) {
        let gone = self.after(0).filter(|(_, entry)| is_gone(entry)).map(|(_, entry)| entry.checked.id());
        Vec::from_iter(gone).iter().for_each(|id| self.take(id));
        self.peer_bytes.retain(|_, bytes| *bytes > 0);
    }
}
