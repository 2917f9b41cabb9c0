//! Which calls the operators held back. Such a call may expire though a node accepted it.

use super::calls::Op;
use std::collections::{BTreeMap, BTreeSet};
use stepwise_types::{
    Height,
    governance::{Action, Decision},
};

/// The blocks that a call may need after its hold is lifted, to reach a leader again.
const GRACE_BLOCKS: Height = 2;

/// Whether a hold kept `op` out of a block so close to its expiry that it could not run afterwards.
pub fn kept_out(decisions: &BTreeMap<u64, Decision>, op: &Op, expires: Height) -> bool {
    (expires.saturating_sub(GRACE_BLOCKS)..=expires).any(|height| {
        let mut held = BTreeSet::new();
        for decision in decisions.values().filter(|it| it.refusal.is_none() && it.height < height) {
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
