//! A forkable Merkle trie on an append-only store.
//!
//! A [`Tree`] is an immutable set of items in four [`Range`]s. Its roots depend on those items
//! alone. Every change makes a fork that lives in memory until [`Store::commit`] writes it.
//!
//! - `format` holds the rules that decide a root. They are consensus rules.
//! - `trie` reads and edits trees, and knows nothing of how they are committed.
//! - `tile` holds the headers' leaves in memory, where payments change them in place.
//! - `store` writes records to segment files and counts which bytes are still in use.
//! - `builder` makes a trie from sorted items by a second algorithm, which checks the first.
//!
//! ```
//! use std::sync::Arc;
//! use stepwise_state::{MemDisk, Range, Store};
//!
//! let store = Store::create(Arc::new(MemDisk::new()))?;
//! let (empty, _) = store.latest();
//! let fork = empty.apply(Range::Headers, vec![(b"alice".to_vec(), Some(b"10".to_vec()))])?;
//! store.commit(&fork, b"block 1")?;
//! assert_eq!(fork.get(Range::Headers, b"alice")?.unwrap(), "10");
//! assert_eq!(empty.get(Range::Headers, b"alice")?, None);
//! # Ok::<(), stepwise_state::Fault>(())
//! ```

#![deny(clippy::disallowed_methods, clippy::float_arithmetic, clippy::iter_over_hash_type)]

mod builder;
mod disk;
mod fault;
mod format;
mod proof;
mod store;
mod sync;
mod tile;
mod tree;
mod trie;

pub use builder::{Builder, Pages, RootBuilder};
pub use bytes::Bytes;
pub use disk::{Disk, DiskFile, DiskLock, MemDisk, OsDisk, Unreadable};
pub use fault::{Fault, Result};
pub use format::hashes::hash_each;
pub use format::{
    Change, ChangeRef, MAX_KEY_BYTES, MAX_VALUE_BYTES, Range, Roots, Totals, ledger_root, page::Batch,
};
pub use format::{empty_root, ledger_halves, ledger_root_of};
pub use proof::Proof;
pub use store::{
    Store,
    cache::prefetch,
    pins::Seal,
    saved::{Base, SAVED_NAME, Saved, SavedExcerpt},
    scratch::{Predictor, Scratch, Writing},
    space::TOLERATED_PERCENT,
    spool::{Beside, Spool},
    warming::{Need, NeededFile},
    write_log::WRITE_LOG_BYTES,
};
pub use sync::{Chunk, ChunkId, Held, ImportError, Importer, MAX_CHUNK_BYTES, Marks, Unpacked};
pub use tree::Tree;
pub use trie::{
    difference::Difference,
    excerpt::Excerpt,
    revision::{Revised, Revision},
    rewrite::{Decided, Extent, Limit, Mark, Rewriter, Rewritten, Verdict},
    scanner::Scanner,
    spans::Spans,
    splice::{Replacement, Slice},
};
