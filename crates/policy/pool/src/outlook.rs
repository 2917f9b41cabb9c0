//! Why a call waits, and which block is likely to run it. No rule of the pool depends on this guess.

use crate::{queue::Queue, sleep::Wait};
use stepwise_types::{Hash, Height, api::WaitReason};

impl Queue {
    /// What a client's transaction waits for, and its likely block if it waits only for its turn. A hold and a conversion
    /// look the same here, and are both given as `Held`.
    pub fn outlook(&self, id: &Hash) -> Option<(WaitReason, Option<Height>)> {
        let entry = self.own(id)?;
        let member = &self.members[entry.member];
        match entry.wait {
            Some(Wait::Leader) => return Some((WaitReason::Converting, None)),
            Some(Wait::Repair) => return Some((WaitReason::Parked, None)),
            Some(Wait::Release) => return Some((WaitReason::Held, None)),
            None => {}
        }
        // A member's calls leave in about the order in which they came.
        let ahead = member.charge(entry.place.saturating_sub(member.left).clamp(entry.face, member.face));
        let pace = match self.was_full && member.waited > 0 {
            true => member.carried,
            false => self.share(member).saturating_add(self.spare).min(self.size.weight),
        };
        let blocks = ahead.div_ceil(if pace == 0 { self.share(member) } else { pace }).max(1);
        let height = self.height.saturating_add(blocks);
        Some(match entry.is_accepted {
            true if blocks == 1 && member.waited <= 1 => (WaitReason::NextBlock, Some(height)),
            true => (WaitReason::Backlog, Some(height.min(entry.expires))),
            false => (WaitReason::Queued, Some(height)),
        })
    }
}
