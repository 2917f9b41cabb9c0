//! Applies a block: governance, migration and transactions.
//!
//! A block's result is a pure function of the parent [`State`] and the block. The crate has no clock
//! or socket, and thread count never shows in a result. A block runs in this order:
//!
//! 1. If it is the authorized height, the new code takes over.
//! 2. The sweep converts stored items, for as many steps as the header states.
//! 3. Scheduled calls run, and governance messages take effect.
//! 4. Transactions run. An item of the old layout is converted before their logic sees it.
//!    A fold converts its whole account, or has the transaction wait if the account is large.
//!
//! The first two depend on the parent alone, so a [`Draft`] computes them ahead of the proposal. A
//! [`Stager`] converts further ahead still, so that the sweep has only to adopt its work.

#![deny(clippy::disallowed_methods, clippy::float_arithmetic, clippy::iter_over_hash_type)]

mod admission;
mod backlog;
mod ballots;
mod calls;
mod caution;
mod conversion;
mod correction;
mod draft;
mod due;
mod error;
mod execution;
mod fold;
mod former_owners;
mod governance;
mod handovers;
mod holds;
mod inverse;
pub mod item;
mod keyring;
mod ledger;
mod links;
mod long_lived;
mod migration;
mod numbering;
mod owner_check;
mod owners;
mod postings;
mod privacy;
mod proof;
mod recent;
mod records;
pub mod registers;
mod replay;
mod room;
mod rows;
mod runtimes;
mod schedule;
mod signatures;
pub mod size;
mod stager;
mod state;
mod sweep;
mod system;
mod timing;
mod trial;
mod unit;
mod way_back;
pub mod weight;
mod write_list;

pub use admission::{Checked, Rejected};
pub use backlog::Backlog;
pub use ballots::{Ballots, OpenMotion};
pub use calls::{Bodies, CALLS_PER_THREAD, RecordName, Traced};
pub use conversion::{Conversion, Converted, Converter};
pub use correction::authorized_corrections;
pub use draft::{Applied, Draft, Proposal, Unbuilt, WriteLimit};
pub use due::{DueShare, KIND as DUE_KIND};
pub use error::{ApplyError, Fault, MessageError, QueryError, Rejection};
pub use fold::{Folded, Job, Jobs, MAX_DEMANDED, PartialFold, Unfolded};
pub use holds::Holds;
pub use inverse::{Inverse, Reverted, Reverter};
pub use keyring::{Keyring, SigningKeys};
pub use long_lived::{Copies, SEARCHED_STARTS};
pub use migration::{Cursor, Migration, Parked, Pause};
pub use owner_check::{Owner, Ownership};
pub use owners::Owners;
pub use postings::{GiftPage, Totals, Withheld};
pub use proof::{check_query, modules_of_proof};
pub use records::epoch_key;
pub use replay::Replay;
pub use room::room_to_migrate;
pub use runtimes::Runtimes;
pub use schedule::{Reports, Scheduled};
pub use signatures::{Signatures, all_signed, survives_panic};
pub use stager::{Staged, Stager, Worked};
pub use state::State;
pub use stepwise_vm::Place;
pub use system::{Ended, Ending, Pending, Protocols, SinceV2, SinceV4, System};
pub use timing::Timing;
pub use trial::misreading;
pub use unit::{LIGHT_WEIGHT, RUN_ITEMS, Unit};
pub use way_back::WayBack;
