//! Admitted transactions, until they are final or expired. It has no clock, lock or I/O.
//!
//! Small and large transactions wait in separate lanes, each with its own room, its own share of what is forwarded,
//! and half of a full block. So no flood of one size delays the other.
//!
//! A node uses a [`Queue`] in four ways:
//!
//! | To | It calls |
//! |---|---|
//! | Admit a transaction | [`has_room`](Queue::has_room), and then [`insert`](Queue::insert) or [`refuse`](Queue::refuse) |
//! | Fill its own block | [`in_block_order`](Queue::in_block_order) |
//! | Forward to a leader | [`turn_to`](Queue::turn_to) and [`outgoing`](Queue::outgoing) |
//! | Follow the chain | [`finalized`](Queue::finalized), [`expect`](Queue::expect) and [`hold_back`](Queue::hold_back) |

#![deny(clippy::disallowed_methods, clippy::float_arithmetic, clippy::iter_over_hash_type)]

mod admitted;
mod lane;
mod line;
mod order;
mod outbox;
mod queue;
mod rest;
mod room;
mod samples;
mod shares;

pub use admitted::{Admitted, is_large};
pub use lane::FRONT;
pub use outbox::{BATCH_COUNT, Batch, Recipient};
pub use queue::{BlockSize, Queue};

#[cfg(test)]
mod tests;
