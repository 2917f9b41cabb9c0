//! Signed, hashed and served data, with pinned encodings. No disk, clock or socket.
//!
//! Binary forms are Borsh, which gives each value one encoding. Enum variants and fields are only
//! ever appended, and `tests/golden.rs` pins the bytes.

#![deny(clippy::disallowed_methods, clippy::float_arithmetic, clippy::iter_over_hash_type)]

pub mod api;
mod block;
mod block_time;
mod bytes;
mod call_list;
pub mod capacity;
pub mod correction;
pub mod due;
mod envelope;
mod epoch;
mod genesis;
pub mod governance;
mod governance_branch;
mod governance_words;
mod keys;
pub mod lag;
pub mod limits;
mod member_keys;
mod names;
pub mod payment_list;
mod position;
pub mod postings;
mod progress;
mod protocol;
pub mod reason;
mod receipts;
mod same_json;
mod transaction;
mod upgrade;

pub use block::{Block, Body, Header, Outcome, Receipt, Seal, encoded_body_hash, state_root};
pub use block_time::{BlockTimeChange, rescaled};
pub use bytes::{Hash, HexError, Nonce, NonceTag, PublicKey, Signature};
pub use call_list::{CallList, EnvelopeNumbers, Enveloped, PLACE_BYTES, Place, SignedEnvelope, write_calls};
pub use envelope::{BadEnvelope, Envelope, Part, call_id, payment_key};
pub use epoch::{Epoch, Newcomer, RosterChange};
pub use genesis::{Genesis, GenesisError, Held, Params, Validator};
pub use keys::{SecretKey, Signing};
pub use member_keys::{KeyChange, MemberKeys};
pub use names::Names;
pub use position::{Leg, Position};
pub use progress::{Phase, Progress};
pub use protocol::{Formats, Protocol, Rules, Unsupported};
pub use receipts::{Receipts, encoded_receipts_hash, receipts_hash};
pub use same_json::same_json;
pub use transaction::{Transaction, Void};

/// A block's position in the chain. Genesis is 0.
pub type Height = u64;

/// The version of an item's stored form.
pub type Layout = u16;

/// The pinned binary form of a value.
pub fn encode(value: &impl borsh::BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to memory cannot fail")
}

/// The same as [`encode`] for a value of many megabytes. It measures first, and so copies and touches no more memory than that.
pub fn encode_large(value: &impl borsh::BorshSerialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(borsh::object_length(value).expect("counting cannot fail"));
    value.serialize(&mut bytes).expect("writing to memory cannot fail");
    bytes
}

/// An account in words. The one with the empty id holds no member's money, but the runtime's settings.
pub fn account_in_words(id: &str) -> String {
    if id.is_empty() { "the runtime's settings".to_owned() } else { format!("account {id:?}") }
}

/// How many of `count` keys make more than two-thirds.
pub const fn quorum(count: usize) -> usize {
    count * 2 / 3 + 1
}

/// How many of `count` validators may fail or lie: all that a quorum leaves out.
pub const fn faults(count: usize) -> usize {
    count.saturating_sub(quorum(count))
}
