//! Clocks, tasks, sockets and files: real ones, or simulated.
//!
//! A node reaches the world through a [`Host`], so the same code runs in a process and, many nodes at
//! once, in a [`sim`]ulation. [`runtime`] is the same machine as the consensus library sees it.

#![deny(clippy::disallowed_methods, clippy::float_arithmetic, clippy::iter_over_hash_type)]

mod clock_memory;
mod host;
pub mod panics;
pub mod runtime;
pub mod sim;

pub use clock_memory::{ClockMemory, ClockReply, WitnessClock};
pub use host::{Host, HostConfig, Task, Traffic};

/// This file, as a panic would name it.
pub const ROOT_SOURCE: &str = file!();
