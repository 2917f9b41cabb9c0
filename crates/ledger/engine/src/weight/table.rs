//! The prices of one block's calls.

use super::{
    PRICES, Part, Residence, Usage,
    prices::{DISK_PRICE_OF_ALL_CELLS, disk_prices},
};
use crate::{Fault, State};
use stepwise_types::Rules;

/// The parts that have a counter to themselves. Registers share one, which counts only those on the disk.
const COUNTED_APART: [Part; 4] = [Part::Entries, Part::Outcomes, Part::PaymentIds, Part::Writes];

/// Weighs the calls of a block.
#[derive(Clone, Copy)]
pub(crate) struct Table {
    rules: &'static Rules,
    prices: Usage,
}

impl Table {
    /// For a block whose calls start from a state that lies so.
    pub fn new(rules: &'static Rules, residence: &Residence) -> Self {
        let mut prices = PRICES;
        if rules.prices_cached_cells {
            prices += disk_prices(Part::Register(0));
            for part in COUNTED_APART.into_iter().filter(|part| residence.is_on_disk(*part)) {
                prices += disk_prices(part);
            }
        } else if residence.is_large() {
            prices += DISK_PRICE_OF_ALL_CELLS;
            for part in COUNTED_APART {
                prices += disk_prices(part);
            }
        }
        Self { rules, prices }
    }

    /// What a call weighs under the protocol, and its honest weight.
    #[inline]
    pub fn weigh(&self, usage: &Usage) -> (u64, u64) {
        let honest = usage.at(&self.prices);
        (if self.rules.weighs_honestly { honest } else { usage.first_weight(self.rules) }, honest)
    }
}

impl State {
    /// The honest weight of this `usage` in the next block.
    pub fn weigh(&self, usage: &Usage) -> Result<u64, Fault> {
        Ok(Table::new(self.rules(), &self.residence()?).weigh(usage).1)
    }

    /// The same once the ledger has outgrown the cache, with these parts `on_disk`.
    pub fn weigh_grown(&self, usage: &Usage, on_disk: &[Part]) -> u64 {
        Table::new(self.rules(), &Residence { kept: Vec::new(), on_disk: on_disk.into() }).weigh(usage).1
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::weight::RANDOM_READ;
    use stepwise_types::{Hash, Protocol, encode};

    fn table(version: u32, on_disk: &[Part]) -> Table {
        let rules = Protocol::numbered(version).unwrap().rules().unwrap();
        Table::new(rules, &Residence { kept: Vec::new(), on_disk: on_disk.into() })
    }

    #[test]
    fn the_prices_of_protocol_6_are_pinned() {
        let prices = |on_disk: &[Part]| {
            let mut prices = Vec::from_iter(table(6, on_disk).prices.counters());
            assert_eq!(prices.pop(), Some(("cold_cells", 0)));
            prices
        };
        let hash = Hash::of(&encode(&[prices(&[]), prices(&[Part::Entries])]));
        assert_eq!(hash.to_string(), "a966f5bf128d65328dd65586d3bc2c2e0783950c7167f24f6bbf87a0ba025143");
    }

    #[test]
    fn all_but_headers_weigh_the_disk_once_they_cannot_be_cached() {
        let all = [&COUNTED_APART[..], &[Part::Register(1)]].concat();
        let added = |version, usage| table(version, &all).weigh(&usage).0 - table(6, &[]).weigh(&usage).0;
        for (version, cell) in [
            (6, Usage { registers: RANDOM_READ, ..Usage::NONE }),
            (7, Usage { cold_cells: 1, ..Usage::NONE }),
        ] {
            for usage in [
                Usage { entry_reads: 1, ..Usage::NONE },
                Usage { folds: 1, ..Usage::NONE },
                Usage { outcomes: 1, ..Usage::NONE },
                cell,
            ] {
                assert_eq!(added(version, usage), 200_000, "{usage:?}");
            }
            assert_eq!(added(version, Usage { header_reads: 1, ..Usage::NONE }), 0);
        }
    }

    #[test]
    fn a_part_weighs_the_disk_only_if_it_may_be_there_itself() {
        let usages = [
            Usage { entry_reads: 1, ..Usage::NONE },
            Usage { outcomes: 1, ..Usage::NONE },
            Usage { payment_ids: 1, ..Usage::NONE },
            Usage { listed: 1, ..Usage::NONE },
            Usage { registers: RANDOM_READ, ..Usage::NONE },
        ];
        for (at, part) in COUNTED_APART.into_iter().enumerate() {
            let is_dearer = |usage: &Usage| table(7, &[part]).weigh(usage) > table(7, &[]).weigh(usage);
            assert_eq!(Vec::from_iter((0..usages.len()).filter(|it| is_dearer(&usages[*it]))), [at]);
        }
    }
}
