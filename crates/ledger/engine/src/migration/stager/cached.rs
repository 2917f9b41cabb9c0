//! Which staged work stays in the page cache, if that cannot hold both ledgers.
//!
//! Levelling reads a staged header for each account that a block has changed, which is more than a disk can do. So only the
//! first stretches are cached and kept level. The others are *cold*: they lag, and leave the cache to what payments read. Each
//! chunk frees the old files behind it, which makes room for the next stretches. Those are then read in order, and levelled once.
//!
//! The kernel would keep whatever was written last in place of the ledger. So staged entries leave the cache once they are
//! synced, and so does what a [count](super::count) reads of staged work and writes of its own.

use super::{stretch::Stretch, table::Table};
use crate::{Fault, migration::room::ledger_bytes};
use stepwise_state::{Range, Tree};

/// What the page cache can hold beside the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CacheRoom {
    /// So much of the staged headers.
    pub header_bytes: u64,
    /// Whether all of a fold's staged entries fit too. Levelling reads few of those.
    pub has_entries: bool,
}

impl Default for CacheRoom {
    /// Everything fits.
    fn default() -> Self {
        Self { header_bytes: u64::MAX, has_entries: true }
    }
}

impl CacheRoom {
    /// Whether staged entries and a count fit too. The room must then take this ledger's entries and a whole second ledger.
    pub(super) fn has_all(self, ledger: &Tree) -> bool {
        self.header_bytes / 3 >= ledger_bytes(ledger) / 2
    }
}

impl Table {
    /// Takes out of the page cache the stretches that a scan of these keys has finished, unless they are kept level.
    pub(super) fn uncache_scanned(&self, range: Range, [first, last]: &[Vec<u8>; 2]) -> Result<(), Fault> {
        let warm = 0..self.cold().start;
        for index in (self.passed(range, first)..self.passed(range, last)).filter(|it| !warm.contains(it)) {
            match range {
                Range::Headers => self.stretches[index].excerpt.tree.uncache(range)?,
                _ => self.stretches[index].seal.uncache(),
            }
        }
        Ok(())
    }

    /// The indexes of the cold stretches. The first never is, and nor is one of entries alone.
    pub(super) fn cold(&self) -> std::ops::Range<usize> {
        let (end, mut bytes) = (self.stretches.partition_point(|it| it.range == Range::Headers), 0);
        let fitting = self.stretches[..end].iter().take_while(|stretch| {
            bytes += stretch.excerpt.tree.totals(Range::Headers).bytes;
            bytes <= self.cache.header_bytes
        });
        fitting.count().max(1).min(end)..end
    }

    /// Takes out of the page cache what has no room there, of the stretches that start at these keys.
    pub(super) fn uncache(&self, starts: &[Vec<u8>]) -> Result<(), Fault> {
        let cold = self.cold();
        for index in starts.iter().map(|key| self.passed(Range::Headers, key)).filter(|it| *it < cold.end) {
            let tree = &self.stretches[index].excerpt.tree;
            if cold.contains(&index) {
                tree.uncache(Range::Headers)?;
            }
            if !self.cache.has_entries {
                tree.uncache(Range::Entries)?;
            }
        }
        Ok(())
    }
}

impl Stretch {
    /// Whether it has whole accounts.
    pub fn folds(&self) -> bool {
        self.range == Range::Headers && !self.excerpt.spans[Range::Entries as usize].is_empty()
    }
}
