//! Divides bounded room among the keys that ask for it.

use std::collections::BTreeMap;
use stepwise_types::PublicKey;

/// The room that members, or peers, hold in the pool.
#[derive(Default)]
pub struct Shares {
    held: BTreeMap<PublicKey, usize>,
    count: usize,
    bytes: usize,
}

/// The bounds on a [`Shares`].
#[derive(Clone, Copy)]
pub struct Room {
    pub count: usize,
    pub bytes: usize,
}

impl Shares {
    /// Anyone may fill three quarters of the room. The rest is for keys that hold under a quarter of the average.
    pub fn has_room(&self, key: &PublicKey, bytes: usize, room: Room) -> bool {
        let fits = |quarters: usize| {
            self.count < room.count * quarters / 4 && self.bytes + bytes <= room.bytes * quarters / 4
        };
        let is_modest = || self.held.get(key).is_none_or(|held| 4 * held * self.held.len() < self.bytes);
        fits(3) || (fits(4) && is_modest())
    }

    pub fn take(&mut self, key: PublicKey, bytes: usize) {
        *self.held.entry(key).or_default() += bytes;
        self.count += 1;
        self.bytes += bytes;
    }

    pub fn release(&mut self, key: &PublicKey, bytes: usize) {
        let held = self.held.get_mut(key).expect("only taken room is released");
        *held -= bytes;
        if *held == 0 {
            self.held.remove(key);
        }
        self.count -= 1;
        self.bytes -= bytes;
    }

    pub fn keys(&self) -> impl Iterator<Item = &PublicKey> {
        self.held.keys()
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}
