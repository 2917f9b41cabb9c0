//! A node keeps every valid call while memory lasts. Then it drops the latest of the member furthest over its share.

use crate::{
    entry::{COMMON_COST, OVERHEAD_BYTES, memory},
    queue::{Member, Queue},
};
use std::{collections::BinaryHeap, sync::Arc};
use stepwise_engine::Checked;
use stepwise_types::{PublicKey, limits::EXPIRY_WINDOW};

/// The memory for clients' transactions. It holds about 730,000 transfers.
pub const MAX_BYTES: u64 = 512 << 20;

impl Queue {
    /// The memory for clients' transactions. It holds no more common calls than could run before the furthest expiry.
    pub(crate) fn room(&self) -> u64 {
        MAX_BYTES.min(self.size.most_calls().saturating_mul(EXPIRY_WINDOW * (COMMON_COST + OVERHEAD_BYTES)))
    }

    /// Whether a new transaction of this member would be kept. It is cheap, so it comes before the signature.
    pub fn has_room(&self, member: &PublicKey) -> bool {
        let is_below = |ceiling| self.excess(member) < ceiling;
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
        let mut members = BinaryHeap::from_iter(self.members.keys().map(|key| (self.excess(key), *key)));
        while let Some((excess, key)) = members.pop() {
            let Some(last) = self.members.get(&key).and_then(|member| member.queued.last()) else { continue };
            let last = self.entries[last].checked.clone();
            // A member that was cut back is not let in again for the few calls that it would soon lose.
            self.ceiling = Some(excess - excess / 8);
            if self.sums.bytes - memory(&last) < self.room() {
                break;
            }
            self.take(&last.id());
            dropped.push(last);
            members.push((self.excess(&key), key));
        }
        dropped
    }

    /// A member's bytes for each common call of its share.
    fn excess(&self, member: &PublicKey) -> u64 {
        self.members
            .get(member)
            .map_or(0, |it| it.bytes * COMMON_COST / self.shares.of(member).max(COMMON_COST))
    }
}
