//! Work that the optimizer cannot remove, for the variants that are right but costly.

use alloc::vec::Vec;
use core::hint::black_box;

/// About 120 µs of ordinary work.
pub const PADDING_ROUNDS: u32 = 69_000;

/// Ordinary work for about the gas of [`slow`].
pub const MATCHING_ROUNDS: u32 = 1_300;

/// Arithmetic at about the usual time per unit of gas.
pub fn ordinary(rounds: u32) {
    let mut state = black_box(1u64);
    for _ in 0..rounds {
        state ^= state << 13;
        state ^= state >> 7;
        state ^= state << 17;
    }
    black_box(state);
}

/// Writes one byte in every 256 of most of memory. A store is cheap in gas, but the host has to
/// restore the memory around each one.
pub fn slow() {
    let mut memory = Vec::<u8>::with_capacity(3 << 19);
    for stretch in black_box(memory.spare_capacity_mut()).as_chunks_mut::<8192>().0 {
        for card in black_box(stretch).as_chunks_mut::<256>().0 {
            card[0].write(1);
        }
    }
    black_box(memory);
}
