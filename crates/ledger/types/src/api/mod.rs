//! The JSON bodies and limits of the HTTP API, shared by the server and its clients.
//!
//! Answers may gain fields, so readers ignore those they do not know.

mod checkpoint;
mod clock;
mod excerpt;
mod feed;
mod final_call;
mod health;
mod ledger;
mod machines;
mod member;
mod party_fields;
mod pool;
mod problem;
mod proof;
mod proposal;
mod statement;
mod status;
mod submission;
mod time_left;
mod timetable;
mod trial;
mod upgrade;
mod verdict;

pub use checkpoint::*;
pub use clock::*;
pub use excerpt::*;
pub use feed::*;
pub use final_call::*;
pub use health::*;
pub use ledger::*;
pub use machines::{Machines, SlowMachine};
pub use member::*;
pub use party_fields::*;
pub use pool::*;
pub use problem::*;
pub use proof::*;
pub use proposal::*;
pub use statement::*;
pub use status::*;
pub use submission::*;
pub use time_left::*;
pub use timetable::Timetable;
pub use trial::*;
pub use upgrade::*;
pub use verdict::*;

use crate::{Hash, Nonce, NonceTag, PublicKey, Signature};
use utoipa::{
    PartialSchema, ToSchema,
    openapi::{ObjectBuilder, RefOr, Schema, Type},
};

/// The header in which every answer names the node's chain.
pub const CHAIN_HEADER: &str = "stepwise-chain";

/// The most calls in one request.
pub const MAX_BATCH: usize = 10_000;

/// The largest body of a request that carries transactions or a governance message.
pub const MAX_BODY_BYTES: usize = 8 << 20;

/// A recovery, or a node's testimony for one. It holds whole blocks in hex, and two of the largest must fit.
pub const MAX_RECOVERY_BYTES: usize = 4 * crate::limits::MAX_BLOCK_BYTES + (1 << 20);

/// The longest that a node holds a request open for `?wait=`. A larger value is cut to this.
pub const MAX_WAIT_SECONDS: u64 = 60;

/// How many followers may pass `POST /v1/tip` on.
pub const MAX_HOPS: u8 = 8;

macro_rules! hex_schemas {
    ($($name:ident),*) => {$(
        impl PartialSchema for $name {
            fn schema() -> RefOr<Schema> {
                let pattern = format!("^[0-9a-fA-F]{{{}}}$", 2 * size_of::<Self>());
                ObjectBuilder::new().schema_type(Type::String).pattern(Some(pattern)).into()
            }
        }

        impl ToSchema for $name {}
    )*};
}

hex_schemas!(Hash, PublicKey, Signature, Nonce, NonceTag);
