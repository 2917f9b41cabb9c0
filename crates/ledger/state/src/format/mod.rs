//! The rules that turn a set of items into a root. Changing any of them forks the chain.
//!
//! A set of items is one page if it is a single item, or if its keys and values together fit the
//! range's page size. Otherwise it splits in two at the first bit in which its keys differ. No rule
//! looks at how the set came to be, so equal contents have equal roots.

pub(crate) mod hashes;
mod levels;
pub mod page;
mod parents;
mod prefix;
pub mod run;
mod summary;
pub mod varint;

use std::ops::Add;

use borsh::{BorshDeserialize, BorshSerialize};
use stepwise_types::Hash;

use crate::{Fault, Result};
pub use levels::{Levels, Side};
pub use parents::Parents;
pub use prefix::{Prefix, bit_at, first_difference, shared_bytes};
pub use summary::{Summary, halves};

/// The longest key. The shortest is one byte.
pub const MAX_KEY_BYTES: usize = 128;

/// The longest value.
pub const MAX_VALUE_BYTES: usize = 4 << 20;

/// One of the separate tries in a tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Range {
    /// One small item per account. Small pages keep a transfer cheap.
    Headers,
    /// The bulk data of accounts.
    Entries,
    /// Validators, code, and the progress of an upgrade.
    System,
    /// What the host keeps across accounts: indexes, sums and pots. Most ledgers have none, and then no encoding mentions it.
    Cells,
}

/// A key and its new value, or `None` to delete it.
pub type Change = (Vec<u8>, Option<Vec<u8>>);

/// The same, borrowed.
pub type ChangeRef<'a> = (&'a [u8], Option<&'a [u8]>);

/// The root of each range, in the order of [`Range::ALL`].
pub type Roots = [Hash; Range::ALL.len()];

impl Range {
    /// Every range.
    pub const ALL: [Self; 4] = [Self::Headers, Self::Entries, Self::System, Self::Cells];

    /// The most bytes of keys and values in a page of several items.
    pub const fn page_bytes(self) -> u64 {
        match self {
            Self::Headers => 1 << 10,
            Self::Cells => 4 << 10,
            Self::Entries | Self::System => 16 << 10,
        }
    }

    pub(crate) fn is_page(self, totals: Totals) -> bool {
        totals.items == 1 || totals.bytes <= self.page_bytes()
    }
}

/// The size of a set of items.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Totals {
    /// How many items there are.
    pub items: u64,
    /// The bytes of their keys and values.
    pub bytes: u64,
}

impl Add for Totals {
    type Output = Self;

    /// Saturates, because a peer's totals are added up before their hash can be checked.
    fn add(self, other: Self) -> Self {
        Self { items: self.items.saturating_add(other.items), bytes: self.bytes.saturating_add(other.bytes) }
    }
}

/// The root of all accounts, from its [two halves](ledger_halves).
pub fn ledger_root(headers: &Hash, entries: &Hash) -> Hash {
    Hash::of_parts(&[b"stepwise-ledger-v1", &headers.0, &entries.0])
}

/// The root of the headers, and that of the entries with the cells. Without cells, the second is the entries' own root.
pub fn ledger_halves([headers, entries, _, cells]: &Roots) -> [Hash; 2] {
    let joined = || Hash::of_parts(&[b"stepwise-cells-v1", &entries.0, &cells.0]);
    [*headers, if *cells == empty_root() { *entries } else { joined() }]
}

/// The [`ledger_root`] of a tree with these roots.
pub fn ledger_root_of(roots: &Roots) -> Hash {
    let [headers, rest] = ledger_halves(roots);
    ledger_root(&headers, &rest)
}

/// The root of a range without items.
pub fn empty_root() -> Hash {
    page::hash(&[])
}

/// Checks that an item is within the limits and comes after `previous`, which is empty at first.
#[inline]
pub fn check_item(previous: &[u8], key: &[u8], value: &[u8]) -> Result<()> {
    let problem = if key.is_empty() || key.len() > MAX_KEY_BYTES {
        format!("a key has {} bytes, and must have 1 to {MAX_KEY_BYTES}", key.len())
    } else if value.len() > MAX_VALUE_BYTES {
        format!("a value has {} bytes, and may have {MAX_VALUE_BYTES} at most", value.len())
    } else if !previous.is_empty() && key <= previous {
        format!("keys must ascend, but {} follows {}", hex::encode(key), hex::encode(previous))
    } else {
        return Ok(());
    };
    Err(Fault::Misuse(problem))
}
