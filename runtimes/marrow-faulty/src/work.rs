//! Work that the optimizer cannot remove, for the variants that are right but costly.

use core::hint::black_box;

pub const PADDING_ROUNDS: u32 = 60_000;

/// These two cost about the same gas.
pub const ORDINARY_ROUNDS: u32 = 1_000;
pub const SLOW_ROUNDS: u32 = 1_000;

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

/// Placeholder until calibrated.
pub fn slow(rounds: u32) {
    ordinary(rounds);
}
