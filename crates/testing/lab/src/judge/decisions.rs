//! What the operators' decisions had put in force at a height: holds, members and the authorized upgrade.

use super::calls::Op;
use std::collections::{BTreeMap, BTreeSet};
use stepwise_types::{
    Height, PublicKey,
    governance::{Action, Decision, Upgrade},
    limits::EXPIRY_WINDOW,
};

/// By number.
pub type Decisions = BTreeMap<u64, Decision>;

/// The blocks that a call may need after its hold is lifted or its item repaired, to reach a leader again.
pub const GRACE_BLOCKS: Height = 2;

/// Those that were carried out in time to bind block `height`, in order, with their numbers.
fn before(decisions: &Decisions, height: Height) -> impl DoubleEndedIterator<Item = (&u64, &Decision)> {
    decisions.iter().filter(move |(_, it)| it.refusal.is_none() && it.height < height)
}

/// Whether a hold kept `op` out of a block so close to its expiry that it could not run afterwards.
pub fn kept_out(decisions: &Decisions, op: &Op, expires: Height) -> bool {
    (expires.saturating_sub(GRACE_BLOCKS)..=expires).any(|height| {
        let mut held = BTreeSet::new();
        for (_, decision) in before(decisions, height) {
            match &decision.motion.action {
                Action::Hold(kind) => _ = held.insert(kind.as_deref()),
                Action::Lift(Some(kind)) => _ = held.remove(&Some(kind.as_str())),
                Action::Lift(None) => held.clear(),
                _ => {}
            }
        }
        let kinds = op.kinds();
        held.into_iter().any(|kind| kind.is_none_or(|kind| kinds.is_empty() || kinds.contains(&kind)))
    })
}

/// Whether block `height` had to leave out the calls of `signer`, since the operators had removed it.
pub fn is_removed(decisions: &Decisions, signer: &PublicKey, height: Height) -> bool {
    let last_word = before(decisions, height).rev().find_map(|(_, decision)| match &decision.motion.action {
        Action::RemoveMembers(keys) if keys.contains(signer) => Some(true),
        Action::AddMembers(keys) if keys.contains(signer) => Some(false),
        _ => None,
    });
    last_word == Some(true)
}

/// Whether that was so for any block in the life of a transaction. A node drops it at the first such block.
pub fn was_removed(decisions: &Decisions, signer: &PublicKey, expires: Height) -> bool {
    was_removed_by(decisions, signer, expires, expires)
}

/// The same for the blocks up to `last`.
pub fn was_removed_by(decisions: &Decisions, signer: &PublicKey, expires: Height, last: Height) -> bool {
    let first = expires.saturating_sub(EXPIRY_WINDOW);
    let changes =
        before(decisions, expires.min(last)).map(|(_, it)| it.height + 1).filter(|height| *height > first);
    changes.chain([first]).any(|height| is_removed(decisions, signer, height))
}

/// The latest upgrade that was authorized before block `height`, unless it was withdrawn.
pub fn authorized(decisions: &Decisions, lead_blocks: u64, height: Height) -> Option<Upgrade> {
    // Each change that is not withdrawn has its height here, by the number of its decision.
    let (mut changes, mut latest) = (BTreeMap::new(), None);
    for (&number, decision) in before(decisions, height) {
        match &decision.motion.action {
            Action::Upgrade(upgrade) => {
                changes.insert(number, upgrade.height);
                latest = Some((number, *upgrade));
            }
            Action::Protocol(change) => _ = changes.insert(number, change.height),
            Action::BlockTime(change) => _ = changes.insert(number, change.height),
            Action::Capacity(change) => _ = changes.insert(number, change.height),
            Action::Roster(change) => _ = changes.insert(number, change.height),
            Action::Withdraw(target) => _ = changes.remove(&target.decision),
            // It means the latest change that its signers could know of, and that has not locked in or lapsed.
            Action::Cancel => {
                let is_open = |height: Height| decision.height.saturating_add(lead_blocks) <= height;
                let target =
                    changes.range(..decision.motion.sequence).rev().find(|(_, height)| is_open(**height));
                match target.map(|(number, _)| *number) {
                    Some(number) => _ = changes.remove(&number),
                    None => latest = None,
                }
            }
            _ => {}
        }
    }
    latest.filter(|(number, _)| changes.contains_key(number)).map(|(_, upgrade)| upgrade)
}
