//! Divides bounded room among the keys that ask for it.

use std::collections::BTreeMap;
use stepwise_types::PublicKey;

/// The bytes that members, or peers, hold in the pool.
#[derive(Default)]
pub struct Shares {
    held: BTreeMap<PublicKey, usize>,
    /// How many keys hold each amount.
    holders: BTreeMap<usize, usize>,
    bytes: usize,
}

impl Shares {
    /// Whether a key holds under a quarter of the average.
    pub fn is_modest(&self, key: &PublicKey) -> bool {
        self.held.get(key).is_none_or(|held| 4 * held * self.held.len() < self.bytes)
    }

    /// Whether a key holds over six times the others' average, and over a third of all.
    pub fn is_dominant(&self, key: &PublicKey) -> bool {
        let held = self.held_by(key);
        held * self.count().saturating_sub(1) > 6 * (self.bytes - held) && 3 * held > self.bytes
    }

    /// Whether a key holds over a quarter as much as the largest holder.
    pub fn is_large(&self, key: &PublicKey) -> bool {
        4 * self.held_by(key) > self.largest()
    }

    fn largest(&self) -> usize {
        self.holders.last_key_value().map_or(1, |(held, _)| *held)
    }

    /// Whether some of `room` is left for a key. Anyone may fill three quarters. Of the rest, the largest holder gets
    /// nothing, one with half as much gets half, and so on. So the more a key holds, the sooner it is refused.
    pub fn leaves(&self, key: &PublicKey, room: usize) -> bool {
        let [bytes, room, held, largest] =
            [self.bytes, room, self.held_by(key), self.largest()].map(|it| it as u128);
        4 * bytes * largest < room * (4 * largest - held)
    }

    pub fn held_by(&self, key: &PublicKey) -> usize {
        self.held.get(key).copied().unwrap_or(0)
    }

    pub fn take(&mut self, key: PublicKey, bytes: usize) {
        let held = self.held.entry(key).or_default();
        let before = std::mem::replace(held, *held + bytes);
        self.recount(before, before + bytes);
        self.bytes += bytes;
    }

    pub fn release(&mut self, key: PublicKey, bytes: usize) {
        let left = subtract(&mut self.held, key, bytes);
        self.recount(left + bytes, left);
        self.bytes -= bytes;
    }

    fn recount(&mut self, before: usize, after: usize) {
        if before > 0 {
            subtract(&mut self.holders, before, 1);
        }
        if after > 0 {
            *self.holders.entry(after).or_default() += 1;
        }
    }

    /// How many keys hold any.
    pub fn count(&self) -> usize {
        self.held.len()
    }

    pub fn keys(&self) -> impl Iterator<Item = &PublicKey> {
        self.held.keys()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

/// Takes back what was added to a sum, and gives what is left. A sum that comes to zero is forgotten.
pub fn subtract<K: Ord>(sums: &mut BTreeMap<K, usize>, key: K, amount: usize) -> usize {
    let std::collections::btree_map::Entry::Occupied(mut sum) = sums.entry(key) else {
        panic!("only what was added is taken back")
    };
    *sum.get_mut() -= amount;
    if *sum.get() == 0 { sum.remove() } else { *sum.get() }
}
