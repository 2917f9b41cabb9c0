//! Agreement on blocks, and the links between validators.
//!
//! This crate wraps commonware's simplex, erasure-coded broadcast and authenticated connections.
//! None of the library's types leave it. A node gets a [`Host`], starts a [`Network`], catches up
//! over its [`Links`], and then calls [`Network::vote`] with its [`App`]. The same code runs in a
//! process and, many nodes at once, in a [`sim`]ulation.

mod app;
mod comeback;
mod committee;
mod delivery;
mod engine;
mod envelope;
mod host;
mod inbox;
mod keys;
mod link;
mod network;
mod relay;
mod runtime;
mod scheme;
pub mod sim;
mod timing;
mod voter;

pub use app::{Ancestors, App};
pub use comeback::Discard;
pub use committee::Committee;
pub use host::{Host, HostConfig, Task, Traffic};
pub use keys::Keys;
pub use link::{Link, Links};
pub use network::Network;
pub use voter::{Floor, Status, Voter};

/// Why a key, a genesis document, an address or a seal was refused.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Error(String);
