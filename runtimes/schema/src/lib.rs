//! What a runtime stores and accepts, what its author expects of it, and the checks of both.
//!
//! A module carries a [`Description`]: a [`Schema`], which is derived from its code, and the [`Expectations`] that
//! its author wrote. An [`Upgrade`] compares two descriptions and the records under them, and a [`Review`] is all
//! that can be checked without a ledger. The tools, an author's native tests and the validators' trial use this
//! crate. No block's result depends on it.

mod compare;
mod compiled;
mod coverage;
mod crossings;
mod description;
mod example;
mod expectations;
mod expression;
mod gains;
mod items;
#[cfg(feature = "native")]
mod native;
mod parts;
mod plan;
mod pots;
mod probes;
mod replay;
mod review;
mod shape;
mod unseen;
mod upgrade;
mod value;
mod vary;
mod verdict;

pub use description::{Description, Schema};
pub use example::includes;
pub use example::{Module, Records, TRAPPED};
pub use expectations::Expectations;
pub use gains::{ROWS, gained_fields, given_fields};
pub use items::{Entries, Items};
#[cfg(feature = "native")]
pub use native::check_upgrade;
pub use parts::{InParts, UNCHECKED};
pub use pots::{with_pots, without_pots};
pub use review::{Review, Subject};
pub use shape::Shape;
pub use upgrade::Upgrade;
pub use value::Value;
pub use verdict::{accepts, accepts_in_call, changed_outcome, is_same_error, is_trap};

use serde::Serialize;
use std::fmt;

/// A stored record of some account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Item<'a> {
    /// The entry's or the setting's key, or `None` for a header.
    pub key: Option<&'a [u8]>,
    /// The stored bytes.
    pub body: &'a [u8],
}

/// A check that does not hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Problem {
    /// The name under which it can be accepted, such as `header.tier` or `call.batch-gone`.
    pub kind: String,
    /// The key of the entry or setting that it concerns.
    #[serde(skip)]
    pub key: Option<Vec<u8>>,
    /// What is wrong.
    pub reason: String,
}

impl Problem {
    fn new(kind: impl Into<String>, reason: impl Into<String>) -> Self {
        Self { kind: kind.into(), key: None, reason: reason.into() }
    }

    fn at(self, key: Option<&[u8]>) -> Self {
        Self { key: key.map(<[u8]>::to_vec), ..self }
    }
}

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.kind, self.reason)
    }
}

/// The three types of record. A field's path starts with the name of one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Root {
    Header,
    Entry,
    Setting,
}

impl Root {
    const ALL: [Self; 3] = [Self::Header, Self::Entry, Self::Setting];

    /// The settings' own header is empty, and is no record.
    fn of(account: &str, key: Option<&[u8]>) -> Option<Self> {
        match (account == stepwise_abi::SETTINGS_ACCOUNT, key) {
            (false, None) => Some(Self::Header),
            (false, Some(_)) => Some(Self::Entry),
            (true, key) => key.map(|_| Self::Setting),
        }
    }

    fn name(self) -> &'static str {
        ["header", "entry", "setting"][self as usize]
    }
}

/// The SDK's call for corrections. It comes and goes with them, and `stepwise correction prepare` tests it.
const CORRECT: &str = "call.correct";

/// Whether `path` is `outer` or a part of it.
fn is_within(path: &str, outer: &str) -> bool {
    path.strip_prefix(outer).is_some_and(|rest| rest.is_empty() || rest.starts_with(['.', '[']))
}
