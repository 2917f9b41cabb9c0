//! A motion before it is signed, and what its signers are warned of.

use super::{Governance, UpgradeKind};
use crate::{
    Hash, Height, Signing,
    governance::{Action, Approval, Mode, Motion},
};

/// A motion as operators pass it round.
#[derive(serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    /// The motion.
    #[serde(flatten)]
    pub motion: Motion,
    /// As in [`Governance::branch`], when it was drafted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub branch: Option<Hash>,
    /// The height of the provisional upgrade that enacting it would make final, as its drafter saw the chain. It is
    /// for operators who sign offline, and no approval covers it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub closes_way_back_from: Option<Height>,
    /// The module that an upgrade replaces, under a protocol whose motions cannot name that. No approval covers it either.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaces: Option<Hash>,
    /// The last height that leaves the notice period, if that is before the motion expires. No approval covers it either.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub decide_by: Option<Height>,
}

impl Proposal {
    /// The proposal of a motion on this chain.
    pub fn new(chain: &Governance, motion: Motion) -> Self {
        let closes_way_back_from = chain.way_back_closed_by(&motion.action, false);
        let decide_by = Some(chain.last_height_for(&motion)).filter(|last| *last < motion.expires);
        Self { motion, branch: chain.branch, closes_way_back_from, replaces: None, decide_by }
    }

    /// The module that it replaces, if it says so.
    pub fn replaced(&self) -> Option<Hash> {
        let Action::Upgrade(terms) = self.motion.action else { return None };
        terms.replaces.or(self.replaces)
    }

    /// One operator's approval of it.
    pub fn approve<K: Signing>(&self, key: &K) -> Result<Approval, K::Error> {
        self.motion.approve_with(self.branch, key)
    }
}

impl Action {
    /// The module that it would run, unless it only returns to an earlier one.
    pub fn new_code(&self) -> Option<Hash> {
        let Self::Upgrade(terms) = self else { return None };
        (terms.mode != Mode::Return).then_some(terms.code_hash)
    }
}

/// The warning beside a motion that makes the provisional upgrade of this height final.
pub fn closes_way_back(height: Height) -> String {
    format!("enacting this CLOSES THE WAY BACK from the provisional upgrade of height {height}")
}

impl Governance {
    /// Whether a migration is open.
    pub fn is_migrating(&self) -> bool {
        self.migration.enactment_height.is_some() && self.migration.finish_height.is_none()
    }

    /// The height of the provisional upgrade that enacting `action` would make final. Of a repair, only its module tells.
    pub fn way_back_closed_by(&self, action: &Action, module_closes: bool) -> Option<Height> {
        let Action::Upgrade(terms) = action else { return None };
        let closes = (terms.layout > self.layout || module_closes) && terms.mode != Mode::Return;
        self.provisional.filter(|_| closes).map(|it| it.enactment_height)
    }

    /// The blocks by which a decision must precede its action's height. Only a change of code may have a repair's.
    pub fn notice_for(&self, action: &Action) -> u64 {
        match (action, self.provisional) {
            (Action::Upgrade(terms), Some(provisional)) if terms.mode == crate::governance::Mode::Return => {
                provisional.notice_blocks
            }
            (Action::Upgrade(_), _) => self.notice_blocks,
            _ => self.notice_blocks.max(self.change_notice_blocks),
        }
    }

    /// The height of the last pending change of protocol or block time that comes no later than an upgrade at `height`.
    pub fn change_of_terms_by(&self, height: Height) -> Option<Height> {
        let protocol = self.rules.protocol_change.as_ref().filter(|it| it.ending.is_none());
        let block_time = self.rules.block_time_change.as_ref().filter(|it| it.ending.is_none());
        let heights = protocol.map(|it| it.height).into_iter().chain(block_time.map(|it| it.height));
        heights.filter(|it| *it <= height).max()
    }

    /// The last height at which a motion can be decided with effect.
    pub fn last_height_for(&self, Motion { action, expires, .. }: &Motion) -> Height {
        action
            .height()
            .map_or(*expires, |height| height.saturating_sub(self.notice_for(action)).min(*expires))
    }

    /// The notice in which the minimum machine tries an upgrade of this kind, and converts the ledger ahead.
    pub fn notice_to_stage(&self, kind: UpgradeKind) -> u64 {
        self.notice_blocks.max(self.trial_notice_blocks).max(match kind {
            UpgradeKind::Records => 0,
            UpgradeKind::Fold => self.fold_notice_blocks,
            UpgradeKind::Registers => self.register_notice_blocks,
        })
    }

    /// Says so if an upgrade's height leaves the validators too little time to try it on every item.
    pub fn short_notice(&self, action: &Action) -> Option<String> {
        let Action::Upgrade(terms) = action else { return None };
        let (left, needed) = (terms.height.saturating_sub(self.height), self.trial_notice_blocks);
        (terms.gets_full_trial(self.is_migrating()) && left < needed).then(|| {
            format!(
                "the notice is too short for a full trial, without which the upgrade lapses: that takes about {needed} \
                 blocks from the upload, and height {} is {left} away",
                terms.height
            )
        })
    }

    /// What a motion can say of the module that it replaces.
    pub fn naming(&self, replaced: Hash) -> Option<Hash> {
        self.rules.in_force().names_replaced_module.then_some(replaced)
    }
}
