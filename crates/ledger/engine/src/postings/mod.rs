//! Explains every balance: what each account holds in a state, and the postings by which blocks change that.
//!
//! Nothing here is part of a block's result. `calls/journal.rs` makes the postings that a header commits to.

mod balances;
mod calls;
mod gifts;

pub use balances::Totals;
pub use gifts::{GiftPage, Withheld};
