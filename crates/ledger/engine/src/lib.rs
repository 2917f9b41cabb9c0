//! Applies a block: governance, migration and transactions.
//!
//! A block's result is a pure function of the parent [`State`] and the block. The crate has no clock
//! or socket, and thread count never shows in a result. A block runs in this order:
//!
//! 1. If it is the authorized height, the new code takes over.
//! 2. The sweep converts stored items, up to the position that the block names. Before protocol 6 it takes
//!    as many steps as the header states.
//! 3. Scheduled calls run, and governance messages take effect.
//! 4. Transactions run. An item of the old layout is converted before their logic sees it.
//!    A fold converts its whole account, or has the transaction wait if the account is large.
//!
//! The first two depend on the parent alone, so a [`Draft`] computes them ahead of the proposal. A
//! [`Stager`] converts further ahead still, so that the sweep has only to adopt its work.

#![deny(clippy::disallowed_methods, clippy::float_arithmetic, clippy::iter_over_hash_type)]

mod calls;
mod draft;
mod error;
mod execution;
mod governance;
pub mod item;
mod ledger;
mod migration;
mod postings;
mod queries;
mod reads;
mod records;
pub mod registers;
mod replay;
mod runtimes;
mod state;
mod system;
pub mod weight;

pub use calls::admission::{Checked, Rejected};
pub use calls::due::{DueShare, KIND as DUE_KIND, TriedDue};
pub use calls::long_lived::{Copies, SEARCHED_BYTES, SEARCHED_STARTS, Searched};
pub use calls::named::Named;
pub use calls::payment_ids::{PAYMENT_ID_REUSED, PaymentRecord};
pub use calls::signatures::{Signatures, all_signed, survives_panic};
pub use calls::{Bodies, CALLS_PER_THREAD, RecordName, Traced};
pub use draft::{Applied, Draft, Proposal, Unbuilt};
pub use error::{ApplyError, Fault, MessageError, QueryError, Rejection};
pub use governance::ballots::{Ballots, OpenMotion};
pub use governance::capacity::Capacity;
pub use governance::correction::authorized_corrections;
pub use governance::holds::Holds;
pub use governance::keyring::{Keyring, SigningKeys};
pub use governance::schedule::{Reports, Scheduled};
pub use governance::timing::Timing;
pub use migration::account_run::AccountRun;
pub use migration::backlog::Backlog;
pub use migration::conversion::{Conversion, Converted, Converter};
pub use migration::fold::{Folded, Job, Jobs, MAX_DEMANDED, PartialFold, Unfolded};
pub use migration::growth::Growth;
pub use migration::inverse::{Inverse, Reverted, Reverter};
pub use migration::owner_check::{Owner, Ownership};
pub use migration::room::{MIN_FREE_BYTES, MigrationRoom};
pub use migration::stager::{CacheRoom, Kept, Staged, Stager, Tried, Trouble, Worked};
pub use migration::trial::misreading;
pub use migration::unit::{LIGHT_WEIGHT, RUN_ITEMS, Unit};
pub use migration::way_back::WayBack;
pub use migration::{Cursor, Migration, Parked, Pause};
pub use postings::{GiftPage, Totals, Withheld};
pub use queries::owners::Owners;
pub use queries::proof::{check_query, modules_of_proof};
pub use reads::Reads;
pub use records::epoch_key;
pub use replay::Replay;
pub use runtimes::Runtimes;
pub use state::State;
pub use stepwise_vm::Place;
pub use system::{Ended, Ending, Pending, Protocols, System};
