//! The free disk that a migration needs. Every check of a disk asks here, and no block's result depends on it.

use crate::Growth;
use stepwise_state::{Range, Store, TOLERATED_PERCENT, Tree};
use stepwise_types::limits::most_rewritten_bytes;

/// The free space without which a node does not start.
pub const MIN_FREE_BYTES: u64 = 64 << 20;

/// What stays free beside a block that is under way. A start gives that block up, and so finds [`MIN_FREE_BYTES`].
pub(crate) const LEFT_BYTES: u64 = 32 << 20;

/// A sample may miss this part of what the ledger grows by.
const MARGIN_PART: u64 = 8;

/// The free disk with which a node gets through a migration, in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MigrationRoom {
    /// What the records grow by.
    pub records: u64,
    /// New indexes, sums and pots, and as much again for the sorted runs that they are merged from.
    pub registers: u64,
    /// What is there in both forms at once: one block's chunk, and the large accounts that a fold has begun.
    pub under_way: u64,
    /// The dead bytes that the cleaner tolerates or that the sweep cannot free yet, and a little for the history and the votes.
    pub slack: u64,
    /// The files that a snapshot shares, and which the sweep therefore cannot free.
    pub shared: u64,
    /// The copy of the state that a follower makes for an audit.
    pub audit_copy: u64,
}

impl MigrationRoom {
    /// For a ledger that grows by so much.
    pub fn of(tree: &Tree, growth: Growth) -> Self {
        let [records, cells] = [growth.records, growth.cells].map(|bytes| bytes + bytes / MARGIN_PART);
        let ledger = ledger_bytes(tree) + records;
        let live = ledger + tree.totals(Range::Cells).bytes + cells;
        let dead = (live * TOLERATED_PERCENT / 100).max(growth.scattered);
        Self {
            records,
            registers: 2 * cells,
            under_way: most_rewritten_bytes(ledger) + growth.large_accounts,
            slack: (LEFT_BYTES + dead).max(MIN_FREE_BYTES),
            shared: 0,
            audit_copy: 0,
        }
    }

    /// The same for the node that has `store`, and may copy it to the same disk for an audit.
    pub fn in_store(self, store: &Store, makes_copy: bool) -> stepwise_state::Result<Self> {
        let audit_copy = if makes_copy { store.disk_bytes() } else { 0 };
        Ok(Self { shared: store.shared_bytes()?, audit_copy, ..self })
    }

    /// All of it.
    pub fn bytes(&self) -> u64 {
        self.records + self.registers + self.under_way + self.slack + self.shared + self.audit_copy
    }
}

/// The size of the headers and the entries.
pub(crate) fn ledger_bytes(tree: &Tree) -> u64 {
    tree.totals(Range::Headers).bytes + tree.totals(Range::Entries).bytes
}
