//! Finds a key's place in a list that the caller holds.
//!
//! A large block has some 300,000 accounts and ids. At five bytes each their tables stay near the processor, where
//! maps that held the keys would wait for memory on every call.

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use std::hash::BuildHasher;

/// The numbers of some distinct keys. Each method is given a way from a number to its key.
#[derive(Default)]
pub(crate) struct Numbering {
    numbers: HashTable<u32>,
    hasher: RandomState,
}

impl Numbering {
    #[inline]
    pub fn find<'k>(&self, key: &[u8], key_of: impl Fn(usize) -> &'k [u8]) -> Option<usize> {
        let found = self.numbers.find(self.hasher.hash_one(key), |number| key_of(*number as usize) == key);
        found.map(|number| *number as usize)
    }

    /// A key's number. One that it lacks gets the `next`, for which the caller must then hold it.
    #[inline]
    pub fn number<'k>(&mut self, key: &[u8], next: usize, key_of: impl Fn(usize) -> &'k [u8]) -> usize {
        let (is_it, hash) =
            (|it: &u32| key_of(*it as usize) == key, |it: &u32| self.hasher.hash_one(key_of(*it as usize)));
        *self.numbers.entry(self.hasher.hash_one(key), is_it, hash).or_insert(next as u32).get() as usize
    }

    pub fn remove(&mut self, number: usize, key: &[u8]) {
        if let Ok(entry) = self.numbers.find_entry(self.hasher.hash_one(key), |held| *held as usize == number)
        {
            entry.remove();
        }
    }

    pub fn reserve<'k>(&mut self, more: usize, key_of: impl Fn(usize) -> &'k [u8]) {
        self.numbers.reserve(more, |number| self.hasher.hash_one(key_of(*number as usize)));
    }
}
