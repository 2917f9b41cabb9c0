//! The stored records that a block has read, kept for the shadow run. No block's result depends on anything here.
//!
//! A block's edits take the old branches out of the caches. So its parent's records cost far more to read a second time.

use crate::State;
use stepwise_state::{Batch, Range, Tree};
use stepwise_types::Hash;

/// A block's reads are kept up to this many bytes in each range.
const MOST_BYTES: u64 = 8 << 20;

/// Some records of one state, in the order in which a block's calls first named them.
#[derive(Default)]
pub struct Reads {
    /// The roots of that state's headers and entries.
    roots: [Hash; 2],
    headers: Batch,
    /// An absent entry has an empty value.
    entries: Batch,
}

impl Reads {
    pub(crate) fn of(tree: &Tree) -> Self {
        Self { roots: roots(tree), ..Self::default() }
    }

    /// The keys and stored values of the headers.
    pub fn headers(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.headers.iter()
    }

    /// The same of the entries, with nothing for one that is absent.
    pub fn entries(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        self.entries.iter().map(|(key, value)| (key, Some(value).filter(|it| !it.is_empty())))
    }

    pub(crate) fn add_header(&mut self, key: &Hash, value: Option<&[u8]>) {
        value.into_iter().for_each(|value| add(&mut self.headers, &key.0, value));
    }

    pub(crate) fn add_entry(&mut self, key: &[u8], value: Option<&[u8]>) {
        add(&mut self.entries, key, value.unwrap_or_default());
    }
}

fn add(batch: &mut Batch, key: &[u8], value: &[u8]) {
    if batch.totals(0..batch.len()).bytes < MOST_BYTES {
        batch.push(key, value);
    }
}

fn roots(tree: &Tree) -> [Hash; 2] {
    [Range::Headers, Range::Entries].map(|range| tree.root(range))
}

impl State {
    /// What the last block that ran on this state has read of it, if an upgrade was pending. Only the first caller gets any.
    pub fn take_reads(&self) -> Reads {
        self.reads.lock().take_if(|it| it.roots == roots(&self.tree)).unwrap_or_default()
    }
}
