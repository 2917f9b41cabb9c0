//! The memory of evicted tiles, in which a thread makes the next ones.
//!
//! That memory has long left the processor's caches. The allocator would wait for it piece by piece, both when it is freed and
//! when it is taken again. Here the waits of a whole group of tiles overlap.

use std::cell::RefCell;

use super::{Tile, capacity};
use crate::store::cache::prefetch;

/// A thread keeps so many.
const MOST_TILES: usize = 256;

thread_local! {
    /// Each with the room that it has for bytes, the latest last.
    static SPARE: RefCell<Vec<(usize, Box<Tile>)>> = const { RefCell::new(Vec::new()) };
}

/// Takes a tile that is no longer wanted.
#[inline]
pub(super) fn keep(tile: Box<Tile>) {
    SPARE.with_borrow_mut(|spare| {
        if spare.len() == MOST_TILES {
            spare.drain(..MOST_TILES / 4);
        }
        spare.push((tile.bytes.capacity(), tile));
    });
}

/// A tile to be filled with so many bytes, whose memory the processor has started loading.
#[inline]
pub(super) fn take(length: usize) -> Box<Tile> {
    let room = capacity(length);
    let found =
        SPARE.with_borrow_mut(|spare| Some(spare.remove(spare.iter().rposition(|it| it.0 == room)?).1));
    let mut tile = found.unwrap_or_default();
    tile.bytes.reserve_exact(room - tile.bytes.len());
    prefetch(&tile.bytes[..]);
    tile.outline.expect(true);
    tile
}
