//! A client for the HTTP API.
//!
//! A [`Client`] asks one node once. [`Nodes`] retries and fails over until a deadline, and
//! [`governance`] builds the steps of an upgrade on it.

mod client;
pub mod correction;
mod error;
pub mod files;
pub mod governance;
pub mod keys;
mod nodes;
mod proof;
mod same_json;
mod sending;
mod source;
mod witnesses;

pub use client::{Client, without_login};
pub use error::Error;
pub use nodes::Nodes;
pub use proof::{FalseProof, Verifier};
pub use witnesses::Tip;
