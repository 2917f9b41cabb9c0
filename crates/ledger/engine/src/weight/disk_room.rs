//! The room that a fold's calls have for the entries on the disk.
//!
//! The first payment on an old account must read its entries, and on a large ledger that takes the disk about as long as the
//! whole block takes the cores. The two work side by side, and validators read ahead between blocks. So in a fold the disk has
//! as much room again as the calls. Only what exceeds that counts as their weight.

use super::{Part, Residence, Usage, disk_prices};
use stepwise_types::Rules;

/// What is left of that room in one block.
pub(crate) struct DiskRoom {
    left: u64,
}

impl DiskRoom {
    /// It has the size of this `room` if the rules give it one, and the entries may be on the disk.
    pub fn new(rules: &Rules, residence: &Residence, room: u64) -> Self {
        Self { left: if rules.defers_entries && residence.is_on_disk(Part::Entries) { room } else { 0 } }
    }

    /// The part of a call's weight that it would take.
    #[inline]
    pub fn share_of(&self, usage: &Usage) -> u64 {
        if self.left == 0 { 0 } else { usage.at(&disk_prices(Part::Entries)).min(self.left) }
    }

    #[inline]
    pub fn take(&mut self, share: u64) {
        self.left -= share;
    }
}
