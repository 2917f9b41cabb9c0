//! Where a tile's pages lie, and the hashes of the binary trie over them.
//!
//! All of it follows from the tile's bytes, so none of it is stored. Between each page and the next lies one branch of
//! the binary trie, a *fork*, which has the number of the page before it and shares that page's row.

use std::ops::Range as Span;

use smallvec::SmallVec;
use stepwise_types::Hash;

use crate::{
    format::{MAX_KEY_BYTES, Prefix, Range, Summary, Totals, bit_at, first_difference, page, varint},
    store::{cache::prefetch, index::CHILD, rehash::Rehash},
};

const HASH_BYTES: usize = 32;

/// So many bytes follow the last summary, which can then be copied with a fixed size.
const TAIL_BYTES: usize = 8;

/// Bytes with more runs than a tile can have items are damaged.
const MOST_RUNS: usize = super::TILE_BYTES as usize;

/// The shape of one tile.
#[derive(Default)]
#[repr(C)]
pub struct Outline {
    /// The tile's hash, then each fork's two encoded summaries. A hash of zeros is yet to be computed.
    sums: Vec<u8>,
    /// The fork above all pages, or the only page.
    top: u16,
    rows: SmallVec<[Row; 6]>,
}

#[derive(Clone, Copy, Default)]
struct Row {
    /// Where the page ends in the tile.
    end: u32,
    /// Where the fork's summaries start in the sums, and their lengths.
    start: u32,
    lengths: [u8; 2],
    bit: u16,
    /// Each is a fork's number, or a page's with [`CHILD`].
    sides: [u16; 2],
}

/// A subtree that begins with a key which is spelled out. Every page begins with one, and few have a second.
#[derive(Clone, Copy)]
struct Run<'a> {
    first: &'a [u8],
    /// How many bits all its keys share.
    bits: u16,
    /// How many it shares with the run before.
    seam: u16,
    totals: Totals,
    end: u32,
}

/// The hashes that some tiles lack, which are computed side by side.
pub struct Hashing<'a> {
    pages: Vec<&'a [u8]>,
    /// For each page, its tile and where its hash ends in that tile's sums.
    places: Vec<(u32, u32)>,
    sums: Vec<&'a mut [u8]>,
    forks: &'a mut Rehash,
}

impl Outline {
    /// That of a tile, with its prefix and size and without hashes. Damaged bytes give none, or one with another hash.
    pub fn of(tile: &[u8]) -> Option<(Self, Prefix, Totals)> {
        let mut outline = Self::default();
        outline.renew(tile).map(|(prefix, totals)| (outline, prefix, totals))
    }

    /// The same in this one's memory.
    pub fn renew(&mut self, tile: &[u8]) -> Option<(Prefix, Totals)> {
        let (runs, mut sums) = (runs(tile)?, SmallVec::from_slice(&[0; HASH_BYTES]));
        self.rows = SmallVec::new();
        let (top, bits, totals) = add(&runs, &mut self.rows, &mut sums);
        sums.extend_from_slice(&[0; TAIL_BYTES]);
        self.top = top;
        self.sums.clear();
        self.sums.reserve_exact(sums.len());
        self.sums.extend_from_slice(&sums);
        Some((Prefix::new(runs[0].first, bits), totals))
    }

    /// The tile's hash.
    #[inline]
    pub fn hash(&self) -> Hash {
        hash_before(&self.sums, HASH_BYTES)
    }

    /// The number of the only page that may hold `key`.
    #[inline]
    pub fn route(&self, key: &[u8]) -> usize {
        let (rows, mut at) = (&self.rows[..], self.top);
        while at & CHILD == 0 {
            let row = &rows[usize::from(at)];
            at = row.sides[usize::from(bit_at(key, row.bit))];
        }
        usize::from(at & !CHILD)
    }

    /// Which bytes of the tile a page takes.
    #[inline]
    pub fn span(&self, page: usize) -> Span<usize> {
        page.checked_sub(1).map_or(0, |before| self.rows[before].end as usize)..self.rows[page].end as usize
    }

    /// Each page's bytes in the tile, and its hash.
    pub fn pages(&self) -> impl Iterator<Item = (Span<usize>, Hash)> {
        (0..self.rows.len()).map(|page| (self.span(page), hash_before(&self.sums, self.hash_end(page))))
    }

    /// Drops the hashes that cover a page.
    #[inline]
    pub fn forget(&mut self, page: usize) {
        let sums = &mut self.sums;
        path(&self.rows, self.top, page).for_each(|(_, sum)| sums[sum.end - HASH_BYTES..sum.end].fill(0));
    }

    /// Gives a page a new length, and each subtree that holds it its `resized` size, which for the tile is `totals`. It changes
    /// nothing if a fork would become a page, or a summary would change its length.
    #[inline]
    pub fn resize(
        &mut self,
        page: usize,
        length: usize,
        totals: Totals,
        resized: impl Fn(Totals) -> Totals,
    ) -> Option<()> {
        let may_have = |side: u16, totals| side & CHILD != 0 || !Range::Headers.is_page(totals);
        let lengths = |it: Totals| varint::length(it.items) + varint::length(it.bytes);
        let mut sizes = SmallVec::<[(usize, Totals); 4]>::new();
        may_have(self.top, totals).then_some(())?;
        for (side, sum) in path(&self.rows, self.top, page).skip(1) {
            let was = Summary::totals_in(&self.sums[sum.clone()])?;
            let now =
                Some(resized(was)).filter(|now| may_have(side, *now) && lengths(*now) == lengths(was))?;
            sizes.push((sum.end - HASH_BYTES - lengths(now), now));
        }
        for (start, Totals { items, bytes }) in sizes {
            let mut room = &mut self.sums[start..];
            [items, bytes].into_iter().for_each(|number| varint::put(&mut room, number));
        }
        let old = self.span(page).len() as u32;
        self.rows[page..].iter_mut().for_each(|row| row.end = row.end + length as u32 - old);
        self.forget(page);
        Some(())
    }

    /// Takes the hashes of the pages that an `old` version of the tile has too.
    pub fn inherit(&mut self, tile: &[u8], old: &Self, old_tile: &[u8]) {
        for page in 0..self.rows.len() {
            // Counted from the start, or from the end.
            let places = [Some(page), (page + old.rows.len()).checked_sub(self.rows.len())];
            let is_same =
                |was: &usize| *was < old.rows.len() && old_tile[old.span(*was)] == tile[self.span(page)];
            if let Some(was) = places.into_iter().flatten().find(is_same) {
                let end = self.hash_end(page);
                self.sums[end - HASH_BYTES..end]
                    .copy_from_slice(&hash_before(&old.sums, old.hash_end(was)).0);
            }
        }
    }

    /// Has the processor start loading the tile's hash, or all its sums.
    #[inline]
    pub fn expect(&self, all: bool) {
        prefetch(if all { &self.sums[..] } else { &self.sums[..HASH_BYTES] });
    }

    /// The memory that it takes beyond its own size.
    pub fn heap_bytes(&self) -> usize {
        self.sums.capacity() + if self.rows.spilled() { self.rows.capacity() * size_of::<Row>() } else { 0 }
    }

    fn hash_end(&self, page: usize) -> usize {
        path(&self.rows, self.top, page).last().expect("a path has its top").1.end
    }
}

impl Row {
    /// Where the hash of each side ends in the sums.
    #[inline(always)]
    fn ends(&self) -> [u32; 2] {
        let middle = self.start + u32::from(self.lengths[0]);
        [middle, middle + u32::from(self.lengths[1])]
    }
}

/// Each subtree from the tile down to a page, with where its summary is in the sums. The tile's is only its hash.
#[inline(always)]
fn path(rows: &[Row], top: u16, page: usize) -> impl Iterator<Item = (u16, Span<usize>)> {
    let below = move |&(at, _): &(u16, Span<usize>)| {
        let (row, side) = (rows.get(usize::from(at))?, usize::from(page > at.into()));
        let end = row.ends()[side] as usize;
        Some((row.sides[side], end - usize::from(row.lengths[side])..end))
    };
    std::iter::successors(Some((top, 0..HASH_BYTES)), below)
}

#[inline(always)]
fn hash_before(sums: &[u8], end: usize) -> Hash {
    Hash(*sums[..end].last_chunk().expect("a hash ends there"))
}

fn runs(tile: &[u8]) -> Option<SmallVec<[Run<'_>; 12]>> {
    let (mut runs, mut rest) = (SmallVec::<[Run; 12]>::new(), tile);
    let mut next = page::take_item(&mut rest);
    while let Some((0, first, value)) = next {
        let mut totals = Totals { items: 1, bytes: (first.len() + value.len()) as u64 };
        // The last key that shares the least with the one before differs from the first where the last does.
        let (mut widest, mut end) = ((first.len(), None), tile.len() - rest.len());
        while !rest.is_empty()
            && let item @ (shared, added, value) = page::take_item(&mut rest)?
            && next.replace(item).is_some()
            && shared > 0
        {
            totals.items += 1;
            totals.bytes += (shared + added.len() + value.len()) as u64;
            if shared <= widest.0 {
                widest = (shared, added.first());
            }
            end = tile.len() - rest.len();
        }
        if first.len() > MAX_KEY_BYTES || runs.len() == MOST_RUNS {
            return None;
        }
        let bits = match widest {
            (shared, Some(byte)) => 9 * shared as u16 + first_difference(&first[shared..], &[*byte]).min(9),
            (_, None) => u16::MAX,
        };
        let seam = runs.last().map_or(0, |last| first_difference(last.first, first));
        runs.push(Run { first, bits, seam, totals, end: end as u32 });
        if end == tile.len() {
            return Some(runs);
        }
    }
    None
}

/// Adds the pages and forks of a subtree. Gives its top, the bits that its keys share, and its size.
fn add(runs: &[Run], rows: &mut SmallVec<[Row; 6]>, sums: &mut SmallVec<[u8; 1024]>) -> (u16, u16, Totals) {
    let totals = runs.iter().fold(Totals::default(), |sum, run| sum + run.totals);
    let middle = (1..runs.len()).min_by_key(|at| runs[*at].seam);
    let bits = middle.map_or(runs[0].bits, |middle| runs[middle].seam);
    let Some(middle) = middle.filter(|_| !Range::Headers.is_page(totals)) else {
        rows.push(Row { end: runs[runs.len() - 1].end, ..Row::default() });
        return (CHILD | (rows.len() - 1) as u16, bits, totals);
    };
    let left = add(&runs[..middle], rows, sums);
    let fork = rows.len() - 1;
    let right = add(&runs[middle..], rows, sums);
    let start = sums.len() as u32;
    let lengths = [(left, runs[0].first), (right, runs[middle].first)].map(|((_, bits, totals), first)| {
        let (mut summary, mut length) = ([0; u8::MAX as usize], 0);
        let mut push = |byte| {
            summary[length] = byte;
            length += 1;
        };
        Prefix::encode(first, bits, &mut push);
        varint::encode(totals.items, &mut push);
        varint::encode(totals.bytes, &mut push);
        sums.extend_from_slice(&summary[..length + HASH_BYTES]);
        (length + HASH_BYTES) as u8
    });
    rows[fork] = Row { start, lengths, bit: bits, sides: [left.0, right.0], ..rows[fork] };
    (fork as u16, bits, totals)
}

impl<'a> Hashing<'a> {
    /// Has room for so many tiles.
    pub fn new(tiles: usize, forks: &'a mut Rehash) -> Self {
        let (pages, places) = (Vec::with_capacity(4 * tiles), Vec::with_capacity(4 * tiles));
        Self { pages, places, sums: Vec::with_capacity(tiles), forks }
    }

    /// Adds what one tile lacks.
    #[inline]
    pub fn add(&mut self, outline: &'a mut Outline, tile: &'a [u8]) {
        self.add_side(outline, tile, outline.top, HASH_BYTES as u32, 0);
        self.sums.push(&mut outline.sums);
    }

    fn add_side(&mut self, outline: &Outline, tile: &'a [u8], side: u16, end: u32, depth: usize) {
        if hash_before(&outline.sums, end as usize) != Hash::default() {
            return;
        }
        let Some(row) = outline.rows.get(usize::from(side)) else {
            self.pages.push(&tile[outline.span(usize::from(side & !CHILD))]);
            return self.places.push((self.sums.len() as u32, end));
        };
        let ([middle, last], [left, right]) = (row.ends(), row.lengths);
        self.forks.add_fork(self.sums.len(), depth, [(row.start, left), (middle, right)], end);
        self.add_side(outline, tile, row.sides[0], middle, depth + 1);
        self.add_side(outline, tile, row.sides[1], last, depth + 1);
    }

    /// Computes them all.
    pub fn finish(mut self) {
        for (&(tile, end), hash) in self.places.iter().zip(page::hash_all(&self.pages)) {
            self.sums[tile as usize][end as usize - HASH_BYTES..end as usize].copy_from_slice(&hash.0);
        }
        self.forks.finish(&mut self.sums);
    }
}
