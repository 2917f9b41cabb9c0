//! Finalized history, snapshots and their transfer between nodes.
//!
//! - [`History`] stores finalized blocks, and [`Data`] keeps it in step with a node's state.
//! - [`Epochs`] says who may seal each height, from the genesis document and the handovers since.
//! - A [`HistoryArchive`] keeps blocks for longer than a node does.
//! - A [`Snapshot`] is a folder with the state at one height.
//! - A [`Server`] answers [`Request`]s from a node's data. [`Peers`] asks them over any transport, and
//!   believes only what it can check against the genesis document.

#![deny(clippy::disallowed_methods, clippy::float_arithmetic, clippy::iter_over_hash_type)]

mod data;
mod disks;
mod epochs;
mod error;
mod history;
mod history_archive;
mod inherited;
mod snapshot;
mod sync;

pub use data::{Data, Dispute, Options};
pub use disks::{Disks, Storage, read_record, write_record};
pub use error::{Error, Result};
pub use history::{History, Retention};
pub use history_archive::{CheckedArchive, HistoryArchive, NAME_STARTS, Objects};
pub use inherited::{inherited_height, note_inherited_height};
pub use snapshot::{Archived, Snapshot, Writer};
pub use stepwise_trust::{Epochs, Handover, Sealed, Tenure};
pub use sync::{
    Difference, Differences, MAX_REQUEST_BYTES, MAX_RESPONSE_BYTES, Offer, Part, Peers, Proposal,
    ProposalPart, Request, Response, Server, Source, SourceError, Supply, Tip, Transfer, fetch_genesis,
};
