//! Divides bounded room among the keys that ask for it.

use std::collections::BTreeMap;
use stepwise_types::PublicKey;

/// The bytes that members, or peers, hold in the pool.
#[derive(Default)]
pub struct Shares {
    held: BTreeMap<PublicKey, usize>,
    bytes: usize,
}

impl Shares {
    /// Whether a key holds under a quarter of the average.
    pub fn is_modest(&self, key: &PublicKey) -> bool {
        self.held.get(key).is_none_or(|held| 4 * held * self.held.len() < self.bytes)
    }

    /// Whether `used` leaves a key some of `room`. Anyone may fill three quarters, and modest keys the rest.
    pub fn leaves(&self, key: &PublicKey, used: usize, room: usize) -> bool {
        4 * used < 3 * room || used < room && self.is_modest(key)
    }

    pub fn take(&mut self, key: PublicKey, bytes: usize) {
        *self.held.entry(key).or_default() += bytes;
        self.bytes += bytes;
    }

    pub fn release(&mut self, key: PublicKey, bytes: usize) {
        subtract(&mut self.held, key, bytes);
        self.bytes -= bytes;
    }

    pub fn keys(&self) -> impl Iterator<Item = &PublicKey> {
        self.held.keys()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

/// Takes back what was added to a sum, and forgets a sum that comes to zero.
pub fn subtract<K: Ord>(sums: &mut BTreeMap<K, usize>, key: K, amount: usize) {
    let std::collections::btree_map::Entry::Occupied(mut sum) = sums.entry(key) else {
        panic!("only what was added is taken back")
    };
    *sum.get_mut() -= amount;
    if *sum.get() == 0 {
        sum.remove();
    }
}
