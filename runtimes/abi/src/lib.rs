//! The constants and encodings that a node and a runtime share. `docs/reference/runtime.md` describes them.
//!
//! Every entry point has the type `(address: i32, length: i32) -> i64`. The host puts the input at
//! the top of the module's memory, and the result is a [`Reply`].

#![no_std]

extern crate alloc;

mod fold;
mod manifest;
pub mod model;
mod owner;
mod rate;
mod registers;
mod totals;
mod wire;

pub use fold::{Folded, MAX_FOLD_ENTRIES, NewEntry};
pub use manifest::Manifest;
pub use owner::{OWNER_SECTION, OwnerPlace, Ownership};
pub use rate::{RATE_SECTION, ROUNDING, Rate};
pub use registers::{ANSWER_BYTES, MAX_CELLS, MAX_GUARDS, MAX_REGISTERS, REGISTERS_SECTION};
pub use registers::{Ask, Cell, Gift, Listed, Located, Register, RegisterKind, Request, Term};
pub use totals::{Bucket, Imbalance, imbalance};
pub use wire::{Block, Holding, Imported, Item, Place, Reply, Signer, read_optional, read_short};
pub use wire::{write_optional, write_short};

/// Covers the encodings here, the accepted modules and the gas costs.
pub const VERSION: u8 = 1;

/// The custom section that holds the [`Manifest`].
pub const MANIFEST_SECTION: &str = "stepwise";

/// The custom section that holds the [`Bucket`]s. A module that has it asks the host to check its calls' totals.
pub const BUCKETS_SECTION: &str = "stepwise-buckets";

/// The custom section that holds the schema and the author's expectations, as JSON. Only tools read it.
pub const SCHEMA_SECTION: &str = "stepwise-schema";

/// The module name of the host's functions.
pub const HOST_MODULE: &str = "stepwise";

/// What `get` and `next` return if there is no such item.
pub const ABSENT: u32 = u32::MAX;

/// The id of the account that holds a runtime's settings.
pub const SETTINGS_ACCOUNT: &str = "";

/// The longest account id.
pub const MAX_ACCOUNT_BYTES: usize = 255;

/// The longest sub-key of an entry. The shortest is one byte.
pub const MAX_KEY_BYTES: usize = 64;

/// The longest body of a header or an entry.
pub const MAX_BODY_BYTES: usize = 64 << 10;

/// The most that `get` or `next` writes to its buffer.
pub const READ_BUFFER_BYTES: usize = 1 + MAX_KEY_BYTES + MAX_BODY_BYTES;

/// The longest name of an asset or a bucket.
pub const MAX_NAME_BYTES: usize = 32;
