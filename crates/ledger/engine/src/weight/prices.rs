//! The weight of a hundred of each thing that calls do.

use super::Usage;

/// The honest table. `scripts/benchmarks/fit_weights.py` wrote the numbers. They are protocol 6's, so new ones need a new protocol.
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
};

/// What a ledger adds that is too large for memory. These follow from the minimum disk, and are not fitted: in half
/// the budget of the default capacity, it makes 20,000 random reads or reads 300 MB.
pub const DISK_PRICES: Usage = Usage {
    entry_reads: 20_000_000,
    read_bytes: 1_300,
    folds: 20_000_000,
    folded_bytes: 1_300,
    registers: 5_000,
    outcomes: 20_000_000,
    payment_ids: 40_000_000,
    listed: 20_000_000,
    ..Usage::NONE
};
