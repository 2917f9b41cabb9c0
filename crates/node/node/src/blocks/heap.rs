//! Has the heap's pages touched before a block needs them.
//!
//! The first touch of a page takes a virtual machine up to 14 µs, and the allocator keeps what is freed for a minute. It keeps
//! that for one group of threads, so a block finds it only in part. All that is touched is lost to the page cache meanwhile.

use super::shares::SPARE_BYTES;
use crate::memory::available_memory_bytes;
use std::hint::black_box;

/// The smallest page of memory.
const PAGE_BYTES: usize = 4 << 10;

const PIECE_BYTES: u64 = 4 << 20;

/// No more is touched than this part of the state's size.
const STATE_PER_HEAP: u64 = 2;

/// Sees to it that so many `bytes` of the heap are free and touched, as far as there is room. It may block.
///
/// It stops once the memory `is_wanted`. A block that ran meanwhile would find it taken, and make the heap grow for good.
pub fn reserve(bytes: u64, state_bytes: u64, is_wanted: impl Fn() -> bool) {
    let room = available_memory_bytes().unwrap_or(u64::MAX).saturating_sub(SPARE_BYTES);
    let pieces = bytes.min(state_bytes / STATE_PER_HEAP).min(room / 2) / PIECE_BYTES;
    let touched = |_| {
        let mut piece = Vec::with_capacity(PIECE_BYTES as usize);
        piece.spare_capacity_mut().iter_mut().step_by(PAGE_BYTES).for_each(|byte| _ = byte.write(1u8));
        black_box(piece)
    };
    drop(Vec::from_iter((0..pieces).take_while(|_| !is_wanted()).map(touched)));
}
