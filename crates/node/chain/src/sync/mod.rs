//! Fetching finalized blocks and state from peers, none of which is trusted.
//!
//! Trust starts at the genesis document, which names the first validators. Their seal vouches for a header,
//! and their last header for their successors.
//! A header vouches for its parent, its body, its receipts and its state's roots, and a root vouches for
//! each chunk below it. Nothing is stored or returned before its link to a seal is checked.

mod agreement;
mod archiver;
mod blocks;
mod branches;
mod differences;
mod download;
mod flow;
mod gap;
mod handovers;
mod import;
mod intake;
mod legacy;
mod lineage;
mod offers;
mod peers;
mod protocol;
mod quorum;
mod recall;
mod refill;
mod replay;
mod server;
mod showing;
mod supply;
mod timing;
mod trial;

pub use blocks::Tip;
pub use differences::{Difference, Differences};
pub use handovers::Proposal;
pub use import::Transfer;
pub use peers::{Peers, Source, SourceError, fetch_genesis};
pub use protocol::{MAX_REQUEST_BYTES, MAX_RESPONSE_BYTES, Offer, Part, ProposalPart, Request, Response};
pub use server::Server;
use stepwise_trust::Sealed;
pub use supply::Supply;
