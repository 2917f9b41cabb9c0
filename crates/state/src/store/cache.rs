//! Checked records that payments have used lately.

use std::{collections::HashMap, hash::BuildHasherDefault};

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHasher;

use super::record::Location;

const CAPACITY_BYTES: usize = 128 << 20;
const SHARDS: usize = 32;
const GENERATION_BYTES: usize = CAPACITY_BYTES / SHARDS / 2;
/// The map's slot and the allocator's header for one record.
const OVERHEAD_BYTES: usize = 128;

/// A byte-bounded cache. It allocates only as it fills.
#[derive(Default)]
pub struct Cache {
    shards: [Mutex<Shard>; SHARDS],
}

type Generation = HashMap<Location, Bytes, BuildHasherDefault<FxHasher>>;

/// When the young generation is full it becomes the old one. What was not used meanwhile is dropped.
#[derive(Default)]
struct Shard {
    young: Generation,
    young_bytes: usize,
    old: Generation,
}

impl Cache {
    /// The record at `location`, if it is held.
    pub fn get(&self, location: Location) -> Option<Bytes> {
        let mut shard = self.shard(location).lock();
        if let Some(record) = shard.young.get(&location) {
            return Some(record.clone());
        }
        let record = shard.old.remove(&location)?;
        shard.insert(location, record.clone());
        Some(record)
    }

    /// Holds a record, unless it would push out a large share of the others.
    pub fn insert(&self, location: Location, record: Bytes) {
        if record.len() <= GENERATION_BYTES / 8 {
            self.shard(location).lock().insert(location, record);
        }
    }

    /// Drops a record that the latest commit no longer uses.
    pub fn remove(&self, location: Location) {
        let mut shard = self.shard(location).lock();
        match shard.young.remove(&location) {
            Some(record) => shard.young_bytes -= record.len() + OVERHEAD_BYTES,
            None => drop(shard.old.remove(&location)),
        }
    }

    fn shard(&self, location: Location) -> &Mutex<Shard> {
        &self.shards[(location.offset.wrapping_mul(0x9e37_79b9) >> 16) as usize % SHARDS]
    }
}

impl Shard {
    fn insert(&mut self, location: Location, record: Bytes) {
        let bytes = record.len() + OVERHEAD_BYTES;
        if self.young_bytes + bytes > GENERATION_BYTES {
            std::mem::swap(&mut self.young, &mut self.old);
            self.young.clear();
            self.young_bytes = 0;
        }
        if self.young.insert(location, record).is_none() {
            self.young_bytes += bytes;
        }
    }
}
