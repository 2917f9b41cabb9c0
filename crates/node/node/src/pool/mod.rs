//! What waits for a block, and what became of it. `docs/internals/pool.md` explains the design.
//!
//! One task, the `keeper`, holds the `owner` of the queue, and others reach it through a `handle`. It takes clients'
//! transactions from the `intake` and peers' from `forwarded`, and follows the news of finalized blocks. Clients read
//! `statuses`. Governance `messages` have a pool of their own. A follower has a validator `confirm` each new transaction.

mod admit;
mod asked;
mod confirm;
mod forwarded;
mod handle;
mod intake;
mod keeper;
mod loss;
mod messages;
mod offer;
mod outcomes;
mod owner;
mod recall;
mod receive;
mod statuses;
mod waits;

pub use handle::Pool;
pub use keeper::Keeper;
pub use messages::{MESSAGE_BATCH, Messages};
pub use offer::{Cursor, Offered};
pub use outcomes::{OUTCOME_BYTES, OUTCOME_COUNT, Outcomes};
pub use owner::Owner;
pub use recall::recall_volumes;

/// The most batches that one recipient is sent at a time: 120,000 small transactions a second, within a link's quota.
pub const BATCHES_PER_TICK: usize = 6;
