//! The prices of one block's calls.

use super::{PRICES, Usage};
use stepwise_state::{Range, Tree};
use stepwise_types::Rules;

/// A minimum machine's page cache holds all headers, and so many bytes of entries.
const CACHED_ENTRY_BYTES: u64 = 8 << 30;

/// A random read from the disk. At the default capacity a minimum machine makes 20,000 a second.
const DISK_READ: u64 = 200_000;

/// Weighs the calls of a block.
#[derive(Clone, Copy)]
pub(crate) struct Table {
    rules: &'static Rules,
    prices: Usage,
}

impl Table {
    /// For a block whose calls start from `tree`.
    pub fn new(rules: &'static Rules, tree: &Tree) -> Self {
        Self::for_entries(rules, tree.totals(Range::Entries).bytes)
    }

    /// No state can tell which entries a node has cached, but their size tells how many cannot be.
    fn for_entries(rules: &'static Rules, bytes: u64) -> Self {
        let missed_percent = bytes.saturating_sub(CACHED_ENTRY_BYTES).div_ceil((bytes / 100).max(1));
        let disk = DISK_READ * missed_percent;
        Self {
            rules,
            prices: Usage { entry_reads: PRICES.entry_reads + disk, folds: PRICES.folds + disk, ..PRICES },
        }
    }

    /// What a call weighs under the protocol, and its honest weight.
    #[inline]
    pub fn weigh(&self, usage: &Usage) -> (u64, u64) {
        let honest = usage.at(&self.prices);
        (if self.rules.weighs_honestly { honest } else { usage.first_weight(self.rules) }, honest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use stepwise_types::Protocol;

    #[test]
    fn a_read_of_entries_weighs_the_disk_as_often_as_they_cannot_be_cached() {
        let rules = Protocol::newest().rules().unwrap();
        let weigh = |usage, gib: u64| Table::for_entries(rules, gib << 30).weigh(&usage).0;
        let added = |usage| [0, 8, 16, 800].map(|gib| (weigh(usage, gib) - weigh(usage, 0)) / 10_000);
        assert_eq!(added(Usage { entry_reads: 1, ..Usage::default() }), [0, 0, 10, 19]);
        assert_eq!(added(Usage { folds: 1, ..Usage::default() }), [0, 0, 10, 19]);
        assert_eq!(added(Usage { header_reads: 1, ..Usage::default() }), [0; 4]);
    }
}
