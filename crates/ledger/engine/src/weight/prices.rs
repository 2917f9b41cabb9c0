//! The weight of a hundred of each thing that calls do.

use super::{Part, Usage};

/// The honest table. `scripts/benchmarks/fit_weights.py` wrote the numbers. They are those of protocols 6 and 7, so new ones need a new protocol.
pub const PRICES: Usage = Usage {
    calls: 966_000,
    signatures: 1_190_000,
    call_bytes: 1_420,
    gas: 105,
    header_reads: 1_710_000,
    entry_reads: 6_100_000,
    read_bytes: 269,
    header_writes: 110_000,
    new_headers: 2_050_000,
    entry_writes: 888_000,
    written_bytes: 7_390,
    conversions: 3_290_000,
    folds: 4_640_000,
    folded_bytes: 5_200,
    converted: 337,
    registers: 524,
    outcomes: 5_470_000,
    payment_ids: 11_600_000,
    listed: 4_080_000,
    ..Usage::NONE
};

/// In half the budget of the default capacity, the minimum disk makes 20,000 random reads or reads 300 MB.
const DISK_READ: u64 = 20_000_000;
const DISK_BYTE: u64 = 1_300;

/// What a part of the ledger adds if it may be on the disk. These follow from the minimum disk, and are not fitted.
pub fn disk_prices(part: Part) -> Usage {
    match part {
        Part::Entries => Usage {
            entry_reads: DISK_READ,
            read_bytes: DISK_BYTE,
            folds: DISK_READ,
            folded_bytes: DISK_BYTE,
            ..Usage::NONE
        },
        Part::Register(_) => Usage { cold_cells: DISK_READ, ..Usage::NONE },
        Part::Outcomes => Usage { outcomes: DISK_READ, ..Usage::NONE },
        // A record's page is read when it is written, and again when it is deleted.
        Part::PaymentIds => Usage { payment_ids: 2 * DISK_READ, ..Usage::NONE },
        Part::Writes => Usage { listed: DISK_READ, ..Usage::NONE },
    }
}

/// Protocol 6 takes every register to be on the disk, and all work on its cells for reads.
pub const DISK_PRICE_OF_ALL_CELLS: Usage = Usage { registers: 5_000, ..Usage::NONE };
