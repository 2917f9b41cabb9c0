//! The weight table. It is protocol: weights come from content only, and every node must agree.
//!
//! A call's *honest* weight is its [`Usage`] at the [`PRICES`], which are fitted to its time. It limits a block from
//! protocol 6 on, and an honest leader's before. The constants here weigh conversions and registers, and the calls of
//! protocols 1 to 5.

mod disk_room;
mod limits;
mod prices;
mod residence;
mod table;
mod usage;

pub(crate) use disk_room::DiskRoom;
pub use limits::Limits;
pub use prices::{PRICES, disk_prices};
pub use residence::{Part, Residence};
pub(crate) use table::Table;
pub use usage::{Usage, least_of};

use crate::{Fault, State};
use stepwise_types::{Rules, capacity::STANDARD_TRANSFER, governance::Ceiling};

/// Gas that weighs one unit.
pub const GAS_PER_UNIT: u64 = 6;

/// A byte of a call, which is sent, hashed and stored.
pub const CALL_BYTE: u64 = 20;

/// The first access to an item in a block: a random read of its page.
pub const RANDOM_READ: u64 = 4_000;

/// The first write to an item in a block: its page and the path above are hashed and stored again.
pub const RANDOM_WRITE: u64 = 8_000;

/// Looking up and storing the outcome of a long-lived transaction.
pub const OUTCOME: u64 = RANDOM_READ + RANDOM_WRITE;

/// The sweep passing an item.
pub const SCAN: u64 = 60;

/// The three calls of one conversion, apart from their gas.
pub const CONVERSION: u64 = 200;

/// A byte of an item, read or written.
pub const ITEM_BYTE: u64 = 1;

/// A conversion that fails: the trap, and the record that lists the item.
pub const FAILED_CONVERSION: u64 = 200_000;

/// Reading a converted header again for its owner, if the converter may change that.
pub const COMPARED_OWNER: u64 = 2_000;

/// The same if it has, with the records that list the change.
pub const HANDOVER: u64 = COMPARED_OWNER + 3 * RANDOM_WRITE;

/// An entry that a fold makes: sorting it, and putting it in its page.
pub const NEW_ENTRY: u64 = 300;

/// A byte of holdings that a fold must add up, because old and new entries do not match one to one.
pub const UNSETTLED_BYTE: u64 = 10;

/// Reading and rewriting a page of entries, for a large account's new entries that land apart.
pub const ENTRY_PAGE: u64 = 32_000;

/// A cell that a conversion adds to a new register: sorting it, and storing it in a run. Its bytes count too.
pub const NEW_CELL: u64 = 200;

/// Merging such a cell into its register.
pub const MERGED_CELL: u64 = 400;

/// A call's change to a cell, or its guard on one. The first in a block also weighs a random read, and a change a write.
pub const CELL_CHANGE: u64 = 200;

/// A block's first change to a cell, once its calls have paid for every page of that register: sorting it, and putting it
/// in its page.
pub const CELL_IN_PAID_PAGE: u64 = 1_500;

/// Deleting some cells in a row, apart from their bytes.
pub const DELETION: u64 = 64_000;

/// The bytes of deleted cells that weigh one unit. Only their branches are read.
pub const DELETED_BYTES_PER_UNIT: u64 = 8;

/// A turn of a large account's job: finding its place again, and its records.
pub const TURN: u64 = 4_000;

/// The most that an account weighs if a fold converts it at once. A lighter step lowers it.
pub const SMALL_ACCOUNT: u64 = 4_000_000;

/// What an entry counts towards [`SMALL_ACCOUNT`] before it is converted, besides twice its bytes.
pub const TYPICAL_ENTRY: u64 = 1_000;

/// A byte that every node keeps in memory for the [expiry window](stepwise_types::limits::EXPIRY_WINDOW). At the default
/// capacity, blocks that hold nothing else leave 400 MB.
const REMEMBERED_BYTE: u64 = 1_000;

/// What a node keeps beside the text of an error.
const ERROR_OVERHEAD_BYTES: u64 = 48;

/// A plain transfer between two cold accounts, under protocol 1.
pub const TYPICAL_TRANSACTION: u64 = 55_000;

/// The weight of such a transfer under `rules`. A leader reserves this much for each candidate.
pub fn of_typical_transaction(rules: &Rules) -> u64 {
    if rules.weighs_honestly { STANDARD_TRANSFER } else { rules.transaction_weight + 35_000 }
}

impl State {
    /// The ceiling on the next block's sweep, if it has one to continue or begin.
    pub fn next_ceiling(&self) -> Option<Ceiling> {
        Some(self.next_system().ok()?.open_migration()?.ceiling)
    }

    /// Whether the next block could have one more step, if its steps and its calls weigh so much. For pacing only.
    pub fn has_weight_for_step(&self, steps: u64, calls: u64) -> Result<bool, Fault> {
        let system = self.next_system()?;
        let Some(migration) = system.open_migration() else { return Ok(false) };
        let unit = self.conversion_of(migration)?.unit();
        let beside_calls = system.allowance(unit).saturating_add(system.block_weight.saturating_sub(calls));
        Ok(steps.saturating_add(self.params().step_weight) <= beside_calls.min(system.chunk_weight(unit)))
    }
}

/// The weight of an error that no earlier call of its block has had. Nodes keep each such text once, to answer clients.
pub(crate) fn of_new_error(text: &str) -> u64 {
    (text.len() as u64 + ERROR_OVERHEAD_BYTES) * REMEMBERED_BYTE
}

pub(crate) fn of_gas(gas: u64) -> u64 {
    gas / GAS_PER_UNIT
}

pub(crate) fn of_conversion(gas: u64, new_bytes: usize) -> u64 {
    CONVERSION + of_gas(gas) + of_bytes(new_bytes)
}

pub(crate) fn of_scan(key: &[u8], value: &[u8]) -> u64 {
    SCAN + of_bytes(key.len() + value.len())
}

pub(crate) fn of_bytes(length: usize) -> u64 {
    length as u64 * ITEM_BYTE
}
