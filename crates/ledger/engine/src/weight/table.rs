//! The prices of one block's calls.

use super::{PRICES, Usage, prices::DISK_PRICES};
use stepwise_state::{Range, Tree};
use stepwise_types::Rules;

/// A minimum machine's page cache holds all headers, and so many bytes of everything else.
pub const CACHED_BYTES: u64 = 4 << 30;

/// Weighs the calls of a block.
#[derive(Clone, Copy)]
pub(crate) struct Table {
    rules: &'static Rules,
    prices: Usage,
}

impl Table {
    /// For a block whose calls start from `tree`.
    pub fn new(rules: &'static Rules, tree: &Tree) -> Self {
        let ranges = [Range::Entries, Range::Cells, Range::System];
        Self::for_bytes(rules, ranges.map(|range| tree.totals(range).bytes).iter().sum())
    }

    /// No state can tell what a node has cached, and a lying leader would choose what it has not. So once anything
    /// must be on the disk, everything but a header weighs as if it were.
    fn for_bytes(rules: &'static Rules, bytes: u64) -> Self {
        let mut prices = PRICES;
        prices += if bytes > CACHED_BYTES { DISK_PRICES } else { Usage::NONE };
        Self { rules, prices }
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
    use stepwise_types::{Hash, Protocol, encode};

    #[test]
    fn the_prices_of_protocol_6_are_pinned() {
        let rules = Protocol::numbered(6).unwrap().rules().unwrap();
        let prices = |bytes| Vec::from_iter(Table::for_bytes(rules, bytes).prices.counters());
        let hash = Hash::of(&encode(&[4 << 30, (4 << 30) + 1].map(prices)));
        assert_eq!(hash.to_string(), "a966f5bf128d65328dd65586d3bc2c2e0783950c7167f24f6bbf87a0ba025143");
    }

    #[test]
    fn all_but_headers_weigh_the_disk_once_they_cannot_be_cached() {
        let rules = Protocol::newest().rules().unwrap();
        let weigh = |usage, gib: u64| Table::for_bytes(rules, gib << 30).weigh(&usage).0;
        let added = |usage| [4, 5, 800].map(|gib| weigh(usage, gib) - weigh(usage, 0));
        for usage in [
            Usage { entry_reads: 1, ..Usage::NONE },
            Usage { folds: 1, ..Usage::NONE },
            Usage { outcomes: 1, ..Usage::NONE },
            Usage { registers: super::super::RANDOM_READ, ..Usage::NONE },
        ] {
            assert_eq!(added(usage), [0, 200_000, 200_000], "{usage:?}");
        }
        assert_eq!(added(Usage { header_reads: 1, ..Usage::NONE }), [0; 3]);
    }
}
