//! Tiles: the leaves of the headers' trie. Nothing here affects a root.
//!
//! A tile is the largest subtree that has at most [`TILE_BYTES`] of keys and values, or a single item. Its record is its
//! pages end to end, which read like one long page. So a tile splits and merges by the rule for pages, whatever the
//! ledger's size or its keys, and every edit that works on pages works on tiles.
//!
//! The tiles that payments use are [resident](resident), each with its [outline](outline). A block changes their bytes
//! in place and hashes only the pages that it has changed. Its commit writes just a [patch](crate::store::patch).

mod edit;
mod outline;
mod read;
pub mod resident;
mod spare;

use stepwise_types::Hash;

use crate::{
    store::{
        cache::prefetch,
        patch::{self, Patch},
    },
    trie::desk::Desk,
};
use outline::{Hashing, Outline};
pub use read::pairs_in_memory;

/// The most bytes of keys and values in a tile of several items. See `journal/decisions/tiles.md`.
pub const TILE_BYTES: u32 = 4 << 10;

/// One version of a tile in memory, which has been checked against its hash.
#[derive(Default)]
#[repr(C)]
pub struct Tile {
    bytes: Vec<u8>,
    /// Whether it has been used since eviction last passed it.
    is_used: bool,
    /// The CRC-32 of these bytes, if it is known. A first patch needs that.
    checksum: Option<u32>,
    outline: Outline,
    /// The hash of the version before the last edit, and the edits that lead back there. Clients read that version until
    /// the block is final, and a rival block starts from it.
    before: (Hash, Patch),
}

impl Tile {
    /// Makes the rest anew from its bytes, without hashes. Damaged bytes give none, or a tile with another hash.
    fn renew(&mut self, checksum: Option<u32>) -> Option<()> {
        (self.is_used, self.checksum, self.before) = (true, checksum, Default::default());
        self.outline.renew(&self.bytes).map(drop)
    }

    /// The only page that may hold `key`.
    #[inline]
    fn page_of(&self, key: &[u8]) -> &[u8] {
        &self.bytes[self.outline.span(self.outline.route(key))]
    }

    /// Has the processor start loading what a read or an edit of `key` needs.
    #[inline]
    fn expect(&self, key: &[u8], is_edit: bool) {
        self.outline.expect(is_edit);
        prefetch(self.page_of(key));
    }

    /// The bytes before the last edit, if those had this hash.
    fn bytes_before(&self, hash: &Hash) -> Option<Vec<u8>> {
        let (_, undo) = Some(&self.before).filter(|(before, _)| before == hash)?;
        let mut bytes = Vec::with_capacity(self.bytes.len() + undo.len());
        patch::apply_edits(undo, &self.bytes, &mut bytes).map(|()| bytes)
    }

    /// The memory that it takes, with the allocator's usual waste and its place on a shelf.
    fn memory_bytes(&self) -> u64 {
        let undo = if self.before.1.spilled() { self.before.1.capacity() } else { 0 };
        (self.bytes.capacity() + (size_of::<Self>() + self.outline.heap_bytes() + undo) / 8 * 9 + 48) as u64
    }
}

/// The room for a tile of some length. The allocator would round up as far, so the tile can grow into the rest for nothing.
#[inline]
fn capacity(length: usize) -> usize {
    length.next_multiple_of(length.next_power_of_two().div_ceil(8))
}

/// A copy with that room.
#[inline]
fn with_room(bytes: &[u8]) -> Vec<u8> {
    let mut copy = Vec::with_capacity(capacity(bytes.len()));
    copy.extend_from_slice(bytes);
    copy
}

/// The hash of each of several tiles. Bytes that are no tile have one that nothing matches.
pub fn hash_all(tiles: &[&[u8]]) -> Vec<Hash> {
    let mut outlines =
        Vec::from_iter(tiles.iter().map(|tile| Outline::of(tile).map(|(outline, ..)| outline)));
    Desk::with(|desk| {
        let mut hashing = Hashing::new(tiles.len(), &mut desk.rehash);
        for (outline, tile) in outlines.iter_mut().zip(tiles) {
            outline.iter_mut().for_each(|outline| hashing.add(outline, tile));
        }
        hashing.finish();
    });
    outlines.iter().map(|outline| outline.as_ref().map(Outline::hash).unwrap_or_default()).collect()
}
