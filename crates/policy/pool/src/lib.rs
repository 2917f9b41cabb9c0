//! The transactions that wait for a block. It has no clock, lock or I/O. `docs/internals/pool.md` explains the rules.
//!
//! | Rule | Module | A node calls |
//! |---|---|---|
//! | Keep every valid call while memory lasts | `memory` | [`has_room`](Queue::has_room) |
//! | A call is charged by weight, and a member's share follows its usual weight | `members`, `shares` | [`finalized`](Queue::finalized), [`recall`](Queue::recall) |
//! | Accept what has a reserved place, and queue the rest | `reserve` | [`insert`](Queue::insert) |
//! | A block takes the oldest calls, within the members' shares | `order` | [`in_block_order`](Queue::in_block_order) |
//! | An envelope's calls keep their order, and are spread | `envelopes` | [`in_block_order`](Queue::in_block_order) |
//! | Send the leader the front of the queue | `outbox`, `copies` | [`outgoing`](Queue::outgoing), [`insert_copy`](Queue::insert_copy) |
//! | A call stays while any key that signed it does | `signatures` | [`revoke`](Queue::revoke) |
//! | A call that cannot run sleeps | `sleep` | [`hold_back`](Queue::hold_back), [`wake`](Queue::wake) |
//! | Say why a call waits | `outlook` | [`outlook`](Queue::outlook) |

#![deny(clippy::disallowed_methods, clippy::float_arithmetic, clippy::iter_over_hash_type)]

mod copies;
mod entry;
mod envelopes;
mod members;
mod memory;
mod order;
mod outbox;
mod outlook;
mod queue;
mod reserve;
mod shares;
mod signatures;
mod sleep;

pub use entry::Label;
pub use outbox::{BATCH_COUNT, Batch, Recipient};
pub use queue::{BlockSize, Queue};
pub use reserve::Answer;
pub use shares::Volume;

#[cfg(test)]
mod tests;
