//! The checked records of the pages that calls have used lately. Headers are in [tiles](crate::tile) instead.
//!
//! A block reads each of its pages for the calls and again for the edit, and later blocks need few of them.
//! So they are copied end to end into rings, where the newest overwrite the oldest. That allocates and frees nothing,
//! and writes memory in order. The first bits of a short page's keys choose its ring, so a thread stays with one for a while.
//! Long pages are spread by their location, since the keys of all payment ids start alike.

use parking_lot::Mutex;

use super::{
    cache::{prefetch, prefetch_lines},
    record::Location,
};
use crate::Range;

const RINGS: usize = 64;

/// An entry's key starts with its account's, which has this length.
const ACCOUNT_KEY_BYTES: usize = 32;

/// A longer record is not held.
const LONGEST: u32 = 24 << 10;

/// The bytes of a ring at first, and at most. That is 64 MiB in all, and 512 MiB.
const RING_BYTES: [usize; 2] = [1 << 20, 8 << 20];

/// A ring has a bucket for so many of its bytes.
const BUCKET_BYTES: usize = 8 << 10;

/// The rings grow until they hold the pages of so many blocks.
const BLOCKS: usize = 2;

/// Pages by their location. It allocates only as it fills.
pub struct Recent([Shared; RINGS]);

#[repr(align(128))]
struct Shared(Mutex<Ring>);

/// Some of the pages.
pub struct Ring {
    bytes: Vec<u8>,
    capacity: usize,
    /// How many bytes it has ever taken or skipped.
    written: u64,
    /// Empty until the first record comes.
    buckets: Vec<Bucket>,
    bucket_count: usize,
}

/// Four records, each with its [number](Location::id) and what `written` was at its end.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket([(u64, u64); 4]);

impl Default for Recent {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Shared(Mutex::new(Ring::of(RING_BYTES[0])))))
    }
}

impl Recent {
    /// The ring for a record whose page's keys start as `key` does, unless it is very long.
    #[inline]
    pub fn ring(&self, key: &[u8], location: Location) -> Option<&Mutex<Ring>> {
        let number = match u64::from(location.size) <= Range::Cells.page_bytes() {
            true => usize::from(*key.first().unwrap_or(&0)) * RINGS / 256,
            // The first bits of that choose its bucket.
            false => location.bucket(RINGS << 16) % RINGS,
        };
        (location.size <= LONGEST).then(|| &self.0[number].0)
    }

    /// Makes room for blocks that change as many pages as these sorted `keys` do, in a range with so many `bytes`. Rings
    /// that grow start empty, so they grow by half at least.
    pub fn fit<'k>(&self, range: Range, keys: impl Iterator<Item = &'k [u8]>, bytes: u64) {
        // An account's entries lie side by side, and a fold changes all of them.
        let mut last = None;
        let is_apart = |key: &&'k [u8]| {
            let account = key.first_chunk::<ACCOUNT_KEY_BYTES>();
            range != Range::Entries || std::mem::replace(&mut last, account) != account
        };
        // Half of those in the system range are in a queue, and the next block needs other pages than the rest.
        let changes = keys.filter(is_apart).count() / if range == Range::System { 2 * BLOCKS } else { 1 };
        // Pages are about three quarters full.
        let wanted = (changes * BLOCKS * range.page_bytes() as usize / 4 * 3).min(2 * bytes as usize) / RINGS;
        for mut ring in self.0.iter().map(|ring| ring.0.lock()) {
            if ring.capacity < RING_BYTES[1] && wanted > ring.capacity / 2 * 3 {
                let capacity = wanted.min(RING_BYTES[1]);
                *ring = Ring { bytes: Vec::with_capacity(capacity), ..Ring::of(capacity) };
            }
        }
    }
}

impl Ring {
    fn of(capacity: usize) -> Self {
        Self {
            bytes: Vec::new(),
            capacity,
            written: 0,
            buckets: Vec::new(),
            bucket_count: capacity / BUCKET_BYTES,
        }
    }

    /// Has the processor start loading what a look-up reads first.
    #[inline]
    pub fn expect(&self, location: Location) {
        self.buckets.get(location.bucket(self.bucket_count)).into_iter().for_each(prefetch_lines);
    }

    /// A record if it is held, and whether it is soon to be overwritten.
    #[inline]
    pub fn get(&self, location: Location) -> Option<(&[u8], bool)> {
        let Bucket(bucket) = self.buckets.get(location.bucket(self.bucket_count))?;
        let (_, end) = bucket.iter().find(|(id, end)| *id == location.id() && *end > 0)?;
        let (start, capacity) = (end - u64::from(location.size), self.capacity as u64);
        let (age, record) = (self.written - start, &self.bytes[(start % capacity) as usize..]);
        (age <= capacity).then(|| (&record[..location.size as usize], age > capacity / 2))
    }

    /// Holds a record in place of the oldest.
    pub fn insert(&mut self, location: Location, record: &[u8]) {
        let mut start = (self.written % self.capacity as u64) as usize;
        if start + record.len() > self.capacity {
            (self.written, start) = (self.written + (self.capacity - start) as u64, 0);
        }
        let end = start + record.len();
        if self.bytes.len() < end {
            self.bytes.truncate(start);
            self.bytes.reserve_exact(end.next_power_of_two().min(self.capacity) - start);
            self.bytes.extend_from_slice(record);
        } else {
            self.bytes[start..end].copy_from_slice(record);
            prefetch(&self.bytes[end..(end + (1 << 10)).min(self.bytes.len())]);
        }
        self.written += record.len() as u64;
        self.buckets.resize(self.bucket_count, Bucket::default());
        let bucket = location.bucket(self.bucket_count);
        let ways = self.buckets[bucket].0.iter_mut();
        let way = ways.min_by_key(|(id, end)| (*id != location.id(), *end)).expect("a bucket has ways");
        *way = (location.id(), self.written);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keys(count: usize) -> impl Iterator<Item = &'static [u8]> {
        std::iter::repeat_n(&[0][..], count)
    }

    #[test]
    fn the_entries_of_one_account_count_as_one_page() {
        let grows = |entries_each: u32| {
            let recent = Recent::default();
            let keys = Vec::from_iter((0..40_000).map(|at| (at / entries_each).to_be_bytes().repeat(10)));
            recent.fit(Range::Entries, keys.iter().map(Vec::as_slice), 1 << 30);
            recent.0[0].0.lock().capacity > RING_BYTES[0]
        };
        assert_eq!([grows(1), grows(16)], [true, false]);
    }

    #[test]
    fn large_blocks_make_the_rings_grow_up_to_their_bound() {
        let recent = Recent::default();
        let location = |at: u32| Location { segment: 1, offset: at * 8000, size: 8000 };
        let holds_first = |count| {
            let mut ring = recent.ring(&[], location(0)).unwrap().lock();
            (0..count).for_each(|at| ring.insert(location(at), &[7; 8000]));
            (0..10).any(|at| ring.get(location(at)).is_some())
        };
        assert!(!holds_first(250));
        recent.fit(Range::Cells, keys(40_000), 1 << 20);
        assert!(!holds_first(250), "a small state needs no more");
        recent.fit(Range::Cells, keys(40_000), 1 << 30);
        assert!(holds_first(250));
        recent.fit(Range::Cells, keys(1 << 20), 1 << 40);
        assert!(holds_first(500) && !holds_first(1100));
    }

    #[test]
    fn a_ring_gives_a_record_as_it_was_put_or_not_at_all() {
        let recent = Recent::default();
        for longest in [2 << 10, 24 << 10] {
            let location =
                |at: u32| Location { segment: longest, offset: at, size: longest - at * at % 1999 };
            let record = |at: u32| vec![at as u8; location(at).size as usize];
            let mut ring = recent.ring(&[], location(0)).unwrap().lock();
            for at in 0..3000 {
                ring.insert(location(at), &record(at));
                assert!(ring.get(location(at)).is_some());
                for old in (0..at).filter(|old| (old + at) % 50 == 0) {
                    assert!(ring.get(location(old)).is_none_or(|(held, _)| held == record(old)));
                }
            }
            assert!(ring.get(location(0)).is_none());
        }
    }
}
