//! The weight of a hundred of each thing that calls do.

use super::Usage;

/// The honest table.
pub const PRICES: Usage = Usage {
    calls: 3_500_000,
    call_bytes: 2_000,
    gas: 15,
    header_reads: 1_800_000,
    entry_reads: 3_000_000,
    read_bytes: 200,
    header_writes: 1_000_000,
    entry_writes: 4_000_000,
    written_bytes: 600,
    conversions: 300_000,
    folds: 1_000_000,
    converted: 200,
    registers: 200,
    outcomes: 2_500_000,
    payment_ids: 5_000_000,
    listed: 2_500_000,
};
