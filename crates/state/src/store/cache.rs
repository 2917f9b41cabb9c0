//! Checked records that payments have used lately.

use std::{collections::HashMap, hash::BuildHasherDefault};

use parking_lot::Mutex;
use rustc_hash::FxHasher;

use super::record::{Location, Record};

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

/// When the young generation is full it becomes the old one. What was not used meanwhile is dropped.
#[derive(Default)]
#[repr(align(64))]
struct Shard {
    /// Each record, and whether it is young.
    records: HashMap<Location, (Record, bool), BuildHasherDefault<FxHasher>>,
    young_bytes: usize,
}

impl Cache {
    /// The record at `location`, if it is held.
    pub fn get(&self, location: Location) -> Option<Record> {
        let mut shard = self.shard(location).lock();
        let (record, is_young) = shard.records.get_mut(&location)?;
        let record = record.clone();
        if !std::mem::replace(is_young, true) {
            shard.grow(location);
        }
        Some(record)
    }

    /// Holds a record, unless it would push out a large share of the others.
    pub fn insert(&self, location: Location, record: Record) {
        if record.len() <= GENERATION_BYTES / 8 {
            let mut shard = self.shard(location).lock();
            if !matches!(shard.records.insert(location, (record, true)), Some((_, true))) {
                shard.grow(location);
            }
        }
    }

    /// Drops a record that the latest commit no longer uses.
    pub fn remove(&self, location: Location) {
        let mut shard = self.shard(location).lock();
        if let Some((_, true)) = shard.records.remove(&location) {
            shard.young_bytes -= held_bytes(location);
        }
    }

    fn shard(&self, location: Location) -> &Mutex<Shard> {
        &self.shards[(location.offset.wrapping_mul(0x9e37_79b9) >> 16) as usize % SHARDS]
    }
}

impl Shard {
    /// Counts a record that has just become young.
    fn grow(&mut self, location: Location) {
        self.young_bytes += held_bytes(location);
        if self.young_bytes > GENERATION_BYTES {
            self.records.retain(|_, (_, is_young)| std::mem::take(is_young));
            self.young_bytes = 0;
        }
    }
}

fn held_bytes(location: Location) -> usize {
    location.size as usize + OVERHEAD_BYTES
}
