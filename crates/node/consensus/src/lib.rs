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
//! | `validator`, `voter`, `app`, `wait` | What the node calls, what it must provide, and what it is told |
//! | `engine` | Wires the library's actors to the app |
//! | `roll_call` | Asks the other validators what the signer must know, and answers them |
//! | `keeper`, `gate` | Run `stepwise_signer`, which decides what may be signed, against the witness |
//! | `pacer`, `progress`, `certificates`, `attendance` | Each owns one fact: the view's deadlines, the heights, the certificates, and who votes |
//! | `record` | Consensus storage in the home |
//! | `rebuild` | Restores a final block to that storage from the node's history |
//! | `network` | Connections, addresses, and bounded queues for each term |
//! | `protocol` | The timeouts, and the types of `stepwise_trust` |
//! | `hooks` | Lets a simulation watch a node, slow it or make it lie |

#![deny(clippy::disallowed_methods, clippy::float_arithmetic, clippy::iter_over_hash_type)]

mod app;
mod attendance;
mod audience;
mod certificates;
mod engine;
mod gate;
pub mod hooks;
mod keeper;
mod network;
mod pacer;
mod progress;
mod protocol;
mod rebuild;
mod record;
mod roll_call;
mod validator;
mod voter;
mod wait;

pub use app::{Ancestors, App};
pub use network::{Link, Links, Transport, Vet};
pub use protocol::{
    Committee, Ending, Error, Keys, Recovery, RecoveryFile, SignedRecovery, Term, Testimony, longest_view,
};
pub use rebuild::SealedRun;
pub use record::{Discard, check_word};
pub use roll_call::{Absentee, Inquiry};
pub use validator::{Network, Seat, StartingPoint};
pub use voter::{Status, Voter, Votes};
pub use wait::Wait;

/// Whether a panic in this source file is a failure of consensus: of this crate, its library or the storage under both.
///
/// The task cannot tell, since the library's tasks also run the node's code. The cryptography crate does not count: it
/// also checks transactions, and touches no storage.
pub fn is_own_source(file: &str) -> bool {
    let is_beside = |root: &str| file.starts_with(root.trim_end_matches("lib.rs"));
    let is_library = file.contains("commonware-") && !file.contains("commonware-cryptography");
    is_library || is_beside(file!()) || is_beside(stepwise_host::ROOT_SOURCE)
}

#[test]
fn a_panic_is_its_own_only_in_its_sources_and_those_below_it() {
    let own =
        [file!(), "crates/node/host/src/runtime/storage.rs", "registry/commonware-storage-1.0.0/src/lib.rs"];
    let others = ["crates/ledger/engine/src/lib.rs", "registry/commonware-cryptography-1.0.0/src/lib.rs"];
    assert_eq!((own.map(is_own_source), others.map(is_own_source)), ([true; 3], [false; 2]));
}
