//! Holds a validator's keys, and decides what they may sign. No clock, disk or socket.

#![deny(clippy::disallowed_methods, clippy::float_arithmetic, clippy::iter_over_hash_type)]

mod joins;
mod keys;
mod mark;
mod witness;

pub use joins::{Join, Joins};
pub use keys::Keys;
pub use mark::{Mark, Past, Place};
pub use witness::{MemoryWitness, Witness, WitnessError, place_first, release, vouch};
