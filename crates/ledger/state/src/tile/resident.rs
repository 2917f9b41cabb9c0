//! The tiles in memory.
//!
//! They stand in key order, and each place in the keys has one version. A tile that comes takes the place of all that it
//! overlaps, so they never take more memory than one ledger's headers. Whoever wants one checks its hash, and reads the
//! disk if that is another version. Any tile can be dropped at any time, since its record and its patch make it again.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use smallvec::SmallVec;

use super::{Tile, spare};
use crate::{
    format::Prefix,
    store::cache::{prefetch, prefetch_lines},
};

/// The first bits of a key choose its shelf, so a thread with sorted keys stays with one for a while.
const SHELF_BITS: u32 = 6;

/// A shelf doubles its buckets when they have more tiles than this on average.
const BUCKET_TILES: usize = 2;

/// Eviction has the processor load the tiles of so many buckets ahead.
const AHEAD: usize = 6;

/// What a store's tiles may take at first.
const FIRST_LIMIT_BYTES: u64 = 2 << 30;

/// One store's tiles in memory.
pub struct Resident {
    shelves: [Padded; 1 << SHELF_BITS],
    limit_bytes: AtomicU64,
}

#[derive(Default)]
#[repr(align(128))]
struct Padded(Mutex<Shelf>);

/// The tiles under one prefix.
#[derive(Default)]
pub struct Shelf {
    /// By the next bits of the keys. There are none, or a power of two.
    buckets: Vec<Bucket>,
    count: usize,
    bytes: u64,
    /// The bucket that eviction looks at next.
    hand: usize,
}

/// Tiles by their places, ascending.
#[derive(Default)]
#[repr(align(64))]
struct Bucket(SmallVec<[(u64, Box<Tile>); 3]>);

/// The first 64 bits of the lowest key under a prefix.
#[inline]
pub fn place(prefix: &Prefix) -> u64 {
    prefix.lowest().iter().zip((0..8).rev()).map(|(byte, at)| u64::from(*byte) << (8 * at)).sum()
}

impl Default for Resident {
    fn default() -> Self {
        Self { shelves: std::array::from_fn(|_| Padded::default()), limit_bytes: FIRST_LIMIT_BYTES.into() }
    }
}

impl Resident {
    /// Lends the shelf of a place. Afterwards the tiles that have not been used lately go, until it is within its limit.
    #[inline]
    pub fn with_shelf<T>(&self, place: u64, work: impl FnOnce(&mut Shelf) -> T) -> T {
        let mut shelf = self.shelves[(place >> (64 - SHELF_BITS)) as usize].0.lock();
        let result = work(&mut shelf);
        shelf.evict(self.shelf_bytes());
        result
    }

    /// Whether two places are on one shelf.
    #[inline]
    pub fn are_together(a: u64, b: u64) -> bool {
        (a ^ b).leading_zeros() >= SHELF_BITS
    }

    /// Whether the shelf of a place has room for more.
    pub fn has_room(&self, place: u64) -> bool {
        self.with_shelf(place, |shelf| shelf.bytes < self.shelf_bytes() / 16 * 15)
    }

    /// Sets how much memory they may take.
    pub fn limit(&self, bytes: u64) {
        self.limit_bytes.store(bytes, Relaxed);
        self.trim();
    }

    /// Brings every shelf within its limit, and gives the memory that they take.
    pub fn trim(&self) -> u64 {
        let trim = |Padded(shelf): &Padded| shelf.lock().evict(self.shelf_bytes());
        self.shelves.iter().map(trim).sum()
    }

    #[inline]
    fn shelf_bytes(&self) -> u64 {
        self.limit_bytes.load(Relaxed) >> SHELF_BITS
    }
}

impl Shelf {
    /// Has the processor load the tiles at some places, and in each what a key needs. Those waits overlap.
    #[inline]
    pub fn expect<'k>(&self, wanted: impl Iterator<Item = (u64, &'k [u8])> + Clone, is_edit: bool) {
        wanted.clone().filter_map(|(place, _)| self.buckets.get(self.bucket(place))).for_each(prefetch_lines);
        let tiles = wanted.filter_map(|(place, key)| {
            self.find(place).map(|(bucket, at)| (&*self.buckets[bucket].0[at].1, key))
        });
        tiles.clone().for_each(|(tile, _)| prefetch(tile));
        tiles.for_each(|(tile, key)| tile.expect(key, is_edit));
    }

    /// The tile at a place, in whatever version.
    #[inline]
    pub fn get(&mut self, place: u64) -> Option<&Tile> {
        let (bucket, at) = self.find(place)?;
        let tile = &mut self.buckets[bucket].0[at].1;
        tile.is_used = true;
        Some(tile)
    }

    /// Takes that tile out, to be edited.
    #[inline]
    pub fn take(&mut self, place: u64) -> Option<Box<Tile>> {
        let (bucket, at) = self.find(place)?;
        let (_, tile) = self.buckets[bucket].0.remove(at);
        (self.count, self.bytes) = (self.count - 1, self.bytes - tile.memory_bytes());
        Some(tile)
    }

    /// Puts a tile in place of those that begin under its prefix.
    #[inline]
    pub fn put(&mut self, prefix: &Prefix, mut tile: Box<Tile>) {
        if self.count >= BUCKET_TILES * self.buckets.len() {
            self.grow();
        }
        let first = place(prefix);
        let last = first | u64::MAX.checked_shr(prefix.key_bits().max(SHELF_BITS)).unwrap_or(0);
        for bucket in self.bucket(first)..=self.bucket(last) {
            self.drop_from(bucket, |place, _| (first..=last).contains(&place));
        }
        tile.is_used = true;
        (self.count, self.bytes) = (self.count + 1, self.bytes + tile.memory_bytes());
        let bucket = self.bucket(first);
        let Bucket(tiles) = &mut self.buckets[bucket];
        tiles.insert(tiles.partition_point(|(place, _)| *place < first), (first, tile));
    }

    #[inline(always)]
    fn bucket(&self, place: u64) -> usize {
        (((place << SHELF_BITS >> 32) * self.buckets.len() as u64) >> 32) as usize
    }

    #[inline(always)]
    fn find(&self, place: u64) -> Option<(usize, usize)> {
        let bucket = self.bucket(place);
        Some((bucket, self.buckets.get(bucket)?.0.binary_search_by_key(&place, |(place, _)| *place).ok()?))
    }

    #[cold]
    fn grow(&mut self) {
        let buckets = std::iter::repeat_with(Bucket::default).take((2 * self.buckets.len()).max(1)).collect();
        for (place, tile) in std::mem::replace(&mut self.buckets, buckets).into_iter().flat_map(|it| it.0) {
            let bucket = self.bucket(place);
            self.buckets[bucket].0.push((place, tile));
        }
        self.hand *= 2;
    }

    /// Goes round the buckets, and drops the tiles that have not been used since the last round. Gives the bytes left.
    #[inline]
    fn evict(&mut self, limit_bytes: u64) -> u64 {
        let mut ahead = 0..AHEAD;
        while self.bytes > limit_bytes {
            for step in std::mem::replace(&mut ahead, AHEAD - 1..AHEAD) {
                let Bucket(tiles) = &self.buckets[(self.hand + step) % self.buckets.len()];
                tiles.iter().for_each(|(_, tile)| prefetch(&**tile));
            }
            self.drop_from(self.hand, |_, tile| !std::mem::take(&mut tile.is_used));
            self.hand = (self.hand + 1) % self.buckets.len();
        }
        self.bytes
    }

    #[inline]
    fn drop_from(&mut self, bucket: usize, goes: impl Fn(u64, &mut Tile) -> bool) {
        let (Bucket(tiles), mut at) = (&mut self.buckets[bucket], 0);
        while let Some((place, tile)) = tiles.get_mut(at) {
            if goes(*place, tile) {
                (self.count, self.bytes) = (self.count - 1, self.bytes - tile.memory_bytes());
                spare::keep(tiles.remove(at).1);
            } else {
                at += 1;
            }
        }
    }
}
