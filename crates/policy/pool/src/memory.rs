//! A node keeps every valid call while memory lasts. Then it drops the latest of the member furthest over its share.

use crate::{entry::OVERHEAD_BYTES, members::Member, queue::Queue, shares::part};
use std::{collections::BinaryHeap, sync::Arc};
use stepwise_engine::Checked;
use stepwise_types::{PublicKey, capacity::STANDARD_TRANSFER, limits::EXPIRY_WINDOW};

/// The memory for clients' transactions. It holds about 730,000 transfers, and grows if those are under four blocks.
pub const MAX_BYTES: u64 = 512 << 20;

const LEAST_BLOCKS: u64 = 4;

/// About the memory of one transfer.
const TRANSFER_BYTES: u64 = 256 + OVERHEAD_BYTES;

impl Queue {
    /// The memory for clients' transactions. It holds no more transfers than could run before the furthest expiry.
    pub(crate) fn room(&self) -> u64 {
        let block = (self.size.weight / STANDARD_TRANSFER).saturating_mul(TRANSFER_BYTES);
        MAX_BYTES.clamp(block.saturating_mul(LEAST_BLOCKS), block.saturating_mul(EXPIRY_WINDOW))
    }

    /// Whether a new transaction of this member would be kept. It is cheap, so it comes before the signature.
    pub fn has_room(&self, member: &PublicKey) -> bool {
        let is_below = |ceiling| self.excess(self.members.get(member)) < ceiling;
        self.sums.accepted_bytes < self.room()
            && (self.sums.bytes < self.room() || self.ceiling.is_none_or(is_below))
    }

    /// Accepted calls are never dropped. So a member may pin only as much memory with them as all leave unpinned.
    pub(crate) fn may_pin(&self, member: &Member) -> bool {
        member.bytes + self.sums.accepted_bytes < self.room()
    }

    /// Drops queued calls while the rest would still fill the memory, and gives them.
    pub fn shed(&mut self) -> Vec<Arc<Checked>> {
        let mut dropped = Vec::new();
        if self.sums.bytes < self.room() {
            return dropped;
        }
        let members = self.members.all.iter().enumerate().filter(|(_, it)| !it.queued.is_empty());
        let mut members = BinaryHeap::from_iter(members.map(|(seat, it)| (self.excess(it), seat)));
        while let Some((excess, seat)) = members.pop() {
            let Some(last) = self.members[seat].queued.last() else { continue };
            if let Some(last) = self.entries.get(last).filter(|it| !it.is_accepted) {
                // A member that was cut back is not let in again for the few calls that it would soon lose.
                self.ceiling = Some(excess - excess / 8);
                if self.sums.bytes - last.bytes < self.room() {
                    break;
                }
                dropped.extend(self.take(&last.checked.id()).map(|it| it.checked));
            }
            self.members[seat].queued.pop();
            members.push((self.excess(&self.members[seat]), seat));
        }
        dropped
    }

    /// A member's bytes for each transfer of its share.
    fn excess(&self, member: &Member) -> u64 {
        part(member.bytes, STANDARD_TRANSFER, self.share(member).max(STANDARD_TRANSFER))
    }
}
