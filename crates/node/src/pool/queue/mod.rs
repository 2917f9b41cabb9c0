//! Admitted transactions, in arrival order, until they are final or expired.

mod drain;
mod held_back;
mod order;

use super::shares::{Room, Shares};
use drain::{BLOCKS_HELD, Drain, Drained};
use std::{
    collections::{BTreeMap, HashMap},
    time::Duration,
};
use stepwise_types::{Hash, Height, PublicKey, Receipt, Transaction, limits::MAX_TRANSACTIONS_BYTES};

/// The most that clients' transactions may take. Peers' copies may take as much again.
const MAX_COUNT: usize = 500_000;
const MAX_BYTES: usize = 4 * MAX_TRANSACTIONS_BYTES;

/// The blocks for which a peer's copy is kept.
const COPY_BLOCKS: Height = 3;

/// The longest wait before a transaction that was set aside is offered again.
const MAX_REST: Height = 8;

/// What one member's transactions may have on offer at once, past the size of a common transaction each.
/// Its other large ones wait, or they would use up the bytes that this node forwards and a block holds.
const BULK_BYTES: usize = MAX_TRANSACTIONS_BYTES / 4;
const COMMON_BYTES: usize = 384;

/// A transaction that passed admission.
pub struct Admitted {
    pub id: Hash,
    pub transaction: Transaction,
    /// Its share of the time that admission took.
    pub checking: Duration,
    /// The peer that forwarded it, unless a client sent it here.
    pub peer: Option<PublicKey>,
    /// The finalized height at which a client handed it to any node. It sets the order in blocks.
    pub since: Height,
}

/// A transaction's `since` and arrival number, by which leaders order one node's transactions.
type Turn = (Height, u64);

struct Entry {
    admitted: Admitted,
    /// The finalized height at which it came here.
    arrived: Height,
    /// How often a block left it out while taking later ones.
    passed_over: u32,
    /// The finalized height from which it is offered again.
    resumes: Height,
    /// The large account for whose conversion it is held back.
    awaits: Option<String>,
}

/// The waiting transactions.
pub struct Queue {
    height: Height,
    /// By arrival number.
    entries: BTreeMap<u64, Entry>,
    /// Never iterated.
    numbers: HashMap<Hash, u64>,
    next_number: u64,
    /// Clients' transactions, by member.
    local: Shares,
    /// Those of them that were passed over. They take room, but delay nobody.
    local_passed_over: usize,
    /// Each member's bulk that is on offer, or has waited, since the last block.
    bulk: BTreeMap<PublicKey, usize>,
    /// Peers' copies, by peer.
    forwarded: Shares,
    drain: Drain,
    /// Whether some items wait for a repair, so that leaders set aside every transaction on them.
    pub has_parked_items: bool,
}

impl Queue {
    pub fn new(validators: usize) -> Self {
        Self {
            height: 0,
            entries: BTreeMap::new(),
            numbers: HashMap::new(),
            next_number: 0,
            local: Shares::default(),
            local_passed_over: 0,
            bulk: BTreeMap::new(),
            forwarded: Shares::default(),
            drain: Drain::new(validators, MAX_COUNT),
            has_parked_items: false,
        }
    }

    pub fn contains(&self, id: &Hash) -> bool {
        self.numbers.contains_key(id)
    }

    pub fn count(&self) -> usize {
        self.entries.len()
    }

    pub fn bytes(&self) -> usize {
        self.local.bytes() + self.forwarded.bytes()
    }

    /// Whether blocks are full, and leave this node's transactions waiting.
    pub fn is_backlogged(&self) -> bool {
        self.drain.is_backlogged()
    }

    /// How many fresh transactions a leader is sent.
    pub fn window(&self) -> usize {
        self.drain.window()
    }

    /// Who signed the transactions that clients sent here.
    pub fn signers(&self) -> impl Iterator<Item = &PublicKey> {
        self.local.keys()
    }

    /// Whether the transaction would be taken now.
    pub fn has_room(&self, transaction: &Transaction, peer: Option<&PublicKey>) -> bool {
        let size = transaction.encoded_size();
        let room = |count: usize| Room { count: count.min(MAX_COUNT), bytes: MAX_BYTES };
        if let Some(peer) = peer {
            return self.forwarded.has_room(peer, size, room(self.drain.capacity * BLOCKS_HELD));
        }
        let backlog = self.local.count().saturating_sub(self.local_passed_over);
        let spare = transaction.expires.checked_sub(self.height + self.drain.blocks_needed(backlog));
        // Most members can use three quarters of the room.
        let count = spare.map(|spare| self.drain.room(spare) + self.local_passed_over * 4 / 3);
        count.is_some_and(|count| self.local.has_room(&transaction.signer, size, room(count)))
    }

    /// Adds a transaction, and says whether it is now held.
    pub fn insert(&mut self, admitted: Admitted) -> bool {
        let held = self.numbers.get(&admitted.id).map(|number| &self.entries[number]);
        // A peer's copy may be dropped, so a client's replaces it.
        if held.is_some_and(|held| held.admitted.peer.is_none() || admitted.peer.is_some()) {
            return true;
        }
        if !self.has_room(&admitted.transaction, admitted.peer.as_ref()) {
            return false;
        }
        self.remove(&admitted.id);
        let size = admitted.transaction.encoded_size();
        match admitted.peer {
            Some(peer) => self.forwarded.take(peer, size),
            None => self.local.take(admitted.transaction.signer, size),
        }
        self.numbers.insert(admitted.id, self.next_number);
        let mut entry = Entry { admitted, arrived: self.height, passed_over: 0, resumes: 0, awaits: None };
        entry.ration(&mut self.bulk, self.height);
        self.entries.insert(self.next_number, entry);
        self.next_number += 1;
        true
    }

    /// Clients' transactions to forward, from an arrival number on. Each comes with its number, and
    /// whether it is fresh: no block has passed it over.
    pub fn outgoing(&self, from: u64) -> impl Iterator<Item = (u64, &Admitted, bool)> {
        (self.entries.range(from..))
            .filter(|(_, entry)| entry.admitted.peer.is_none() && entry.resumes <= self.height)
            .map(|(&number, entry)| (number, &entry.admitted, entry.is_fresh()))
    }

    /// The finalized height.
    pub fn height(&self) -> Height {
        self.height
    }

    /// The first arrival number of those that have come back on offer after `height`.
    pub fn first_resumed(&self, height: Height) -> Option<u64> {
        let is_resumed = |entry: &Entry| (height + 1..=self.height).contains(&entry.resumes);
        let mut local = self.entries.iter().filter(|(_, entry)| entry.admitted.peer.is_none());
        local.find(|(_, entry)| is_resumed(entry)).map(|(&number, _)| number)
    }

    /// Rests transactions that this node's own proposal could not run.
    pub fn set_aside(&mut self, ids: &[Hash]) {
        for number in ids.iter().filter_map(|id| self.numbers.get(id)) {
            self.entries.get_mut(number).expect("the maps agree").pass_over(self.height + 1);
        }
    }

    /// Ends every rest, since new code may have repaired what they were waiting for.
    pub fn wake(&mut self) {
        for entry in self.entries.values_mut().filter(|it| it.passed_over > 0 && it.awaits.is_none()) {
            (entry.passed_over, entry.arrived) = (0, self.height);
            entry.resumes = entry.resumes.min(self.height);
            entry.admitted.since = entry.admitted.since.min(self.height);
        }
    }

    /// Takes out what a finalized block ran, and gives the ids that it left expired.
    pub fn finalized(&mut self, height: Height, receipts: &[Receipt], capacity: usize) -> Vec<Hash> {
        let ran = receipts.iter().filter_map(|receipt| self.remove(&receipt.id));
        let ran = ran.filter(|(_, entry)| entry.admitted.peer.is_none());
        let ran: Vec<Turn> = ran.map(|(number, entry)| (entry.admitted.since, number)).collect();
        let own = ran.len();
        let (since, number) = self.front(ran);
        // Leaders keep the order, so they set these aside or never received them.
        for (_, entry) in self.entries.range_mut(..number) {
            if entry.admitted.peer.is_none() && entry.resumes < height && entry.admitted.since <= since {
                entry.pass_over(height);
            }
        }
        let expired = self.advance(height, |_| false);
        self.bulk.clear();
        self.entries.values_mut().for_each(|entry| entry.ration(&mut self.bulk, height));

        let local = self.entries.values().filter(|entry| entry.admitted.peer.is_none());
        self.local_passed_over = local.filter(|entry| entry.passed_over > 0).count();
        let oldest = self.entries.values().filter(|entry| entry.is_fresh()).map(|entry| entry.arrived).min();
        let waited = oldest.map_or(0, |arrived| height.saturating_sub(arrived));
        self.drain.observe(Drained { own, all: receipts.len(), waited, capacity });
        expired
    }

    /// How far a block got through this node's transactions, given those that it ran.
    ///
    /// A resend that another node also holds may run long before its turn here. So one counts only if
    /// no more were left out before it than ran, unless parked items can explain any number.
    fn front(&self, mut ran: Vec<Turn>) -> Turn {
        ran.sort_unstable_by_key(|&(_, number)| number);
        let fresh = self.entries.iter().filter(|(_, entry)| entry.is_fresh());
        let mut left = fresh.map(|(&number, _)| number).skip(1);
        let is_in_turn =
            |&(_, number): &Turn| left.next().is_none_or(|left| left > number) || self.has_parked_items;
        ran.into_iter().filter(is_in_turn).max().unwrap_or_default()
    }

    /// Moves to a height, drops what is `done` or cannot run after it, and gives the ids past expiry.
    pub fn advance(&mut self, height: Height, done: impl Fn(&Admitted) -> bool) -> Vec<Hash> {
        self.height = height;
        let (mut expired, mut dropped) = (Vec::new(), Vec::new());
        for Entry { admitted, arrived, .. } in self.entries.values() {
            if admitted.transaction.expires <= height {
                expired.push(admitted.id);
            } else if done(admitted) || (admitted.peer.is_some() && arrived + COPY_BLOCKS <= height) {
                dropped.push(admitted.id);
            }
        }
        for id in expired.iter().chain(&dropped) {
            self.remove(id);
        }
        expired
    }

    fn remove(&mut self, id: &Hash) -> Option<(u64, Entry)> {
        let (number, entry) = self.entries.remove_entry(&self.numbers.remove(id)?)?;
        let transaction = &entry.admitted.transaction;
        match &entry.admitted.peer {
            Some(peer) => self.forwarded.release(peer, transaction.encoded_size()),
            None => self.local.release(&transaction.signer, transaction.encoded_size()),
        }
        Some((number, entry))
    }
}

impl Entry {
    /// Whether a client sent it here, and it waits for nothing but its turn.
    fn is_fresh(&self) -> bool {
        self.admitted.peer.is_none() && self.passed_over == 0
    }

    /// Makes a client's large transaction wait for the next block, if its member has enough on offer.
    fn ration(&mut self, bulk: &mut BTreeMap<PublicKey, usize>, height: Height) {
        let Admitted { transaction, peer, since, .. } = &mut self.admitted;
        let bytes = transaction.encoded_size().saturating_sub(COMMON_BYTES);
        if bytes == 0 || peer.is_some() || self.resumes > height {
            return;
        }
        let offered = bulk.entry(transaction.signer).or_default();
        *offered += bytes;
        if *offered > BULK_BYTES {
            (self.resumes, self.arrived, *since) = (height + 1, height + 1, height + 1);
        }
    }

    /// The first time costs no wait, since a lost message looks the same.
    fn pass_over(&mut self, height: Height) {
        let rest = (1 << self.passed_over.min(8)) - 1;
        self.passed_over += 1;
        self.resumes = height + MAX_REST.min(rest);
        if rest > 0 {
            self.admitted.since = self.resumes;
        }
    }
}

#[cfg(test)]
mod tests;
