//! The buffers of the tiles that a thread has just evicted, for those that it reads next.
//!
//! While headers do not fit, each miss evicts a tile. The allocator would link the freed memory into a list and follow that
//! again, and wait for memory each time.

use std::cell::RefCell;

use super::{TILE_BYTES, capacity};

/// A thread keeps so many of each capacity. That is about what one group of keys needs.
const MOST: usize = 64;

/// The usual capacities are multiples of this.
const STEP_BYTES: usize = 256;
const KINDS: usize = (TILE_BYTES as usize / STEP_BYTES) * 5 / 4 + 1;

thread_local! {
    static SPARE: RefCell<[Vec<Vec<u8>>; KINDS]> = const { RefCell::new([const { Vec::new() }; KINDS]) };
}

/// Keeps a buffer, or frees it.
#[inline]
pub fn keep(bytes: Vec<u8>) {
    SPARE.with_borrow_mut(|spare| {
        if let Some(alike) = spare.get_mut(bytes.capacity() / STEP_BYTES).filter(|it| it.len() < MOST) {
            alike.push(bytes);
        }
    });
}

/// A buffer of this length and the usual room for it, with any content.
#[inline]
pub fn take(length: usize) -> Vec<u8> {
    let spare = SPARE.with_borrow_mut(|spare| spare.get_mut(capacity(length) / STEP_BYTES)?.pop());
    let mut bytes = spare.unwrap_or_default();
    bytes.reserve_exact(capacity(length).saturating_sub(bytes.len()));
    bytes.resize(length, 0);
    bytes
}
