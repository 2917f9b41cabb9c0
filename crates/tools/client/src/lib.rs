//! A client for the HTTP API.
//!
//! A [`Client`] asks one node once. [`Nodes`] asks several until enough agree or a deadline passes, and
//! [`governance`] builds the steps of an upgrade on it.

mod client;
mod connections;
pub mod correction;
mod credentials;
mod error;
mod feed;
mod flow;
mod genesis;
pub mod governance;
pub mod keys;
mod member;
mod nodes;
mod pairs;
pub mod pay_run;
pub mod payment;
pub mod payment_ids;
mod pkcs11;
mod proof;
mod reads;
mod seen;
mod sending;
mod signed_answers;
mod signer;
mod source;
mod statements;
mod witnesses;

pub use client::{Client, without_login};
pub use credentials::Certificates;
pub use error::Error;
pub use genesis::served_genesis;
pub use nodes::Nodes;
pub use pkcs11::KeyUri;
pub use proof::{FalseProof, Verifier, age};
pub use seen::Seen;
pub use signer::Signer;
pub use statements::whole_statement;
pub use stepwise_files as files;
pub use witnesses::Tip;
