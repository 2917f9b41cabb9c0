//! Holds a validator's mark in memory: its own machine's, or another node's. What a mark means is the signer's concern.
//!
//! One rule runs through the crate: **a mark is moved, and never copied.** Whoever passes one on erases it first, so
//! a failure on the way can lose it, which costs a join, but cannot leave two.
//!
//! A validator reaches its witness through its [`Custody`]. Every node answers others at its [`Desk`].

mod clock;
pub mod commands;
mod custody;
mod desk;
mod first;
mod last_votes;
mod line;
mod machine;
mod memory;
mod outage;
mod parts;
mod remote;
mod slot;
mod stamp;
mod trail;
mod wards;
mod wire;
mod word;

pub use clock::{ClockFiles, RemoteClock};
pub use custody::Custody;
pub use desk::Desk;
pub use first::{Delivery, deliver_first_mark, note_new_key, pass_first_mark};
pub use line::{Dial, Line, unreadable};
pub use memory::{MEMORY_VARIABLE, Memory};
pub use parts::Parts;
pub use slot::{Owner, Slot};
pub use wards::Wards;
pub use word::Saying;

use std::fmt::Display;
use stepwise_signer::WitnessError;

fn unusable(reason: impl Display) -> WitnessError {
    WitnessError::Unreachable(reason.to_string())
}

#[cfg(test)]
mod tests;
