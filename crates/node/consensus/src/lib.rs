//! Agreement on blocks, and the links between validators.
//!
//! This crate wraps commonware's simplex, erasure-coded broadcast and authenticated connections.
//! None of the library's types leave it. A node gets a `Host`, starts a [`Network`], catches up
//! over its [`Links`], and then calls [`Network::vote`] with its [`App`]. The same code runs in a
//! process and, many nodes at once, in a simulation.
//! `tests/network/toy.rs` is a whole small node.
//!
//! | Module | Job |
//! |---|---|
//! | `voter`, `app` | What the node calls, and what it must provide |
//! | `engine` | Wires the library's actors to the app |
//! | `comeback`, `pacer` | When a validator may sign after a start, and when a view ends. Both act through `shared` |
//! | `network` | Connections, addresses, and bounded queues for each term |
//! | `protocol` | Keys, signatures, blocks and timeouts, on which all validators must agree |
//! | `hooks` | Lets a simulation watch a node, slow it or make it lie |

#![deny(clippy::disallowed_methods, clippy::float_arithmetic, clippy::iter_over_hash_type)]

mod app;
mod comeback;
mod engine;
pub mod hooks;
mod network;
mod pacer;
mod protocol;
mod shared;
mod voter;

pub use app::{Ancestors, App};
pub use comeback::{Birthmarks, Discard, Inquiry, Provenance, Wait};
pub use network::{Link, Links, Network, Vet};
pub use protocol::{
    Basis, Committee, Cut, Ending, Error, Heard, Keys, Loss, NextRoster, Objection, Occasion, Recovery,
    RecoveryFile, SignedRecovery, Term, Testimony, longest_view,
};
pub use voter::{Seat, StartingPoint, Status, Voter, Votes};
