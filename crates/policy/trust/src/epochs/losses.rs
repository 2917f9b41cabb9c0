//! What follows from the recoveries in which the operators accepted a loss.
//!
//! Heights are used again after one, so whatever was signed for the lost blocks could run in the new ones. Nobody knows
//! how far those went, and no clock can be trusted to tell. So all that is signed afterwards names the recovery, for good.

use super::Epochs;
use crate::{Cut, Outline, Recovery, Relation, Sealed, compare, legacy};
use stepwise_types::{Hash, Header, Height, NonceTag, Rules, Void};

/// A height that no chain reaches, and that every reader of JSON holds exactly.
const FOR_GOOD: Height = (1 << 53) - 1;

impl Epochs {
    /// The recoveries that may have given up blocks, oldest first. Of several such from one block, the last stands in for
    /// the others.
    pub fn losses(&self) -> Vec<&Recovery> {
        let recoveries = self.tenures.iter().filter_map(|tenure| tenure.recovery());
        let losses = Vec::from_iter(recoveries.filter(|recovery| recovery.may_lose_payments));
        let lasting = losses.chunk_by(|earlier, later| earlier.last == later.last).filter_map(<[_]>::last);
        lasting.copied().collect()
    }

    /// The latest of them, if it began a branch. What is signed after it bears a mark of its hash.
    pub fn branch(&self) -> Option<&Recovery> {
        self.losses().pop().filter(|loss| loss.begins_branch())
    }

    /// Where their branches begin.
    pub fn cuts(&self) -> Vec<Cut> {
        self.losses()
            .into_iter()
            .map(|recovery| Cut { end: recovery.end(), recovery: recovery.hash() })
            .collect()
    }

    /// Compares the branches of two chains of trust at a block that `theirs` leads to. It is unknown if they do not, or
    /// if these terms can lead there too.
    pub fn compare_branches(&self, theirs: &Self, Sealed { header, seal }: &Sealed) -> Relation {
        let can_follow =
            self.extended(theirs.handovers()).is_ok_and(|extended| extended.verify(header, seal));
        if can_follow || !theirs.verify(header, seal) {
            return Relation::Unknown;
        }
        // Terms decide every later height, so they rule that block out even if we hold none so high.
        let ours = Outline::up_to(Height::MAX).with_cuts(self.cuts());
        compare(&ours, &Outline::ending_in(header).with_cuts(theirs.cuts()))
    }

    /// The branch that the approvals and reports of readiness in the block at `height` must sign. There is none for a
    /// block that the recovery keeps, or if an earlier release drafted that.
    pub fn bound_branch(&self, height: Height) -> Option<Hash> {
        self.branch().filter(|loss| loss.is_bound() && loss.end() < height).map(Recovery::hash)
    }

    /// The transactions that nodes keep out of the block at `height`, which has these rules. After a loss that 0.5.0
    /// signed, validators of the earlier protocols know no tag, so none may call a transaction void.
    pub fn void_at(&self, height: Height, rules: &Rules) -> Option<Void> {
        let latest = if rules.tags_after_any_loss { self.losses().pop() } else { self.branch() };
        let nonce_tag = NonceTag(latest.filter(|loss| loss.end() < height)?.hash().0.as_chunks().0[0]);
        Some(Void { through: FOR_GOOD, nonce_tag })
    }

    /// Those of them that make the block invalid. Under the earlier protocols they are fewer if 0.6.0 signed the loss.
    pub fn invalid_in(&self, header: &Header, rules: &Rules, block_time_ms: u64) -> Option<Void> {
        let void = self.void_at(header.height, rules)?;
        if rules.tags_after_any_loss || self.bound_branch(header.height).is_some() {
            return Some(void);
        }
        Some(Void {
            through: legacy::void_through(self, header.height, header.time_ms, block_time_ms),
            ..void
        })
    }
}
