//! Counts operators' approvals until a motion has more than two-thirds.

use crate::MessageError::{self, Early, Invalid, Stale};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;
use stepwise_types::{
    Hash, Height, PublicKey, Rules, Signature, encode,
    governance::{Approval, Motion, Subject},
    limits::{MAX_MOTION_BYTES, MAX_OPEN_APPROVALS},
    quorum,
};

/// The subjects whose decisions are remembered. Their record has room for over 85,000.
pub(crate) const MAX_SUBJECTS: usize = 1 << 16;

/// The motions that operators are voting on.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ballots {
    /// The number of motions decided so far, and so the sequence number of the next.
    pub sequence: u64,
    /// Those with at least one approval.
    pub open: Vec<OpenMotion>,
    /// Absent while a decision voids every open motion. It has a record of its own.
    #[borsh(skip)]
    pub subjects: Option<Subjects>,
}

/// The latest decision on each subject. It voids the motions on that subject that were drafted before it, so
/// none is decided twice, and an old one never undoes a newer one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Subjects {
    /// The first decision that voided only its own subject's motions.
    pub from: u64,
    /// The decision's number, and the height after which it may be forgotten.
    decided: BTreeMap<Subject, (u64, Height)>,
    /// A call or a change of members is void if it was drafted before this many decisions. The decision that
    /// would have voided it may have been dropped from `decided`.
    forgotten: u64,
}

/// A motion and its approvals so far.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OpenMotion {
    /// The motion.
    pub motion: Motion,
    /// Who approved, with their signatures.
    pub approvals: Vec<(PublicKey, Signature)>,
}

impl OpenMotion {
    fn is_approved_by(&self, operator: &PublicKey) -> bool {
        self.approvals.iter().any(|(key, _)| key == operator)
    }
}

impl Ballots {
    /// Whether block `height` can count the approval.
    pub(crate) fn check(
        &self,
        approval: &Approval,
        chain_id: &Hash,
        operators: &[PublicKey],
        height: Height,
    ) -> Result<(), MessageError> {
        let Approval { motion, operator, .. } = approval;
        if motion.chain_id != *chain_id {
            return Err(Invalid(format!("the motion is for chain {}, not {chain_id}", motion.chain_id)));
        }
        if !operators.contains(operator) {
            return Err(Invalid(format!("{operator} is not an operator key")));
        }
        if encode(motion).len() > MAX_MOTION_BYTES {
            return Err(Invalid(format!("the motion is longer than the limit of {MAX_MOTION_BYTES} bytes")));
        }
        if !approval.is_signed() {
            return Err(Invalid("the signature does not match the operator and the motion".into()));
        }
        if self.is_void(motion) {
            return Err(Stale(format!(
                "motion {} is decided, or a later decision has voided it; the next is {}",
                motion.sequence, self.sequence
            )));
        }
        if motion.expires < height {
            return Err(Stale(format!("the motion expired at height {}", motion.expires)));
        }
        if motion.sequence > self.sequence {
            return Err(Early(format!("motion {} must be decided first", self.sequence)));
        }
        if self.find(motion).is_some_and(|index| self.open[index].is_approved_by(operator)) {
            return Err(Stale("this approval is on chain already".into()));
        }
        // An operator at the limit can still join others, or no motion might ever pass again.
        let started = self.open.iter().filter(|open| open.approvals[0].0 == *operator).count();
        if started >= MAX_OPEN_APPROVALS && self.find(motion).is_none() {
            return Err(Early(format!(
                "{operator} was the first to approve {MAX_OPEN_APPROVALS} open motions, so another operator must start this one"
            )));
        }
        Ok(())
    }

    /// Whether a checked approval is the one that passes its motion.
    pub(crate) fn would_decide(&self, approval: &Approval, operators: usize) -> bool {
        self.find(&approval.motion).map_or(0, |index| self.open[index].approvals.len()) + 1
            >= quorum(operators)
    }

    /// Counts a checked approval. If that passes the motion, its rivals are dropped.
    pub(crate) fn count(
        &mut self,
        approval: &Approval,
        operators: usize,
        rules: &Rules,
    ) -> Option<OpenMotion> {
        let decides = self.would_decide(approval, operators);
        let index = self.find(&approval.motion).unwrap_or_else(|| {
            self.open.push(OpenMotion { motion: approval.motion.clone(), approvals: Vec::new() });
            self.open.len() - 1
        });
        self.open[index].approvals.push((approval.operator, approval.signature));
        if !decides {
            return None;
        }
        let passed = self.open.remove(index);
        self.settle(&passed.motion, rules);
        Some(passed)
    }

    /// Gives a motion the next decision's number, and drops its rivals.
    pub(crate) fn settle(&mut self, motion: &Motion, rules: &Rules) {
        if let Some(subjects) = &mut self.subjects {
            // Single actions are many. Each is remembered for as long as a motion decided on it could be replayed.
            for subject in motion.action.subjects(rules) {
                let until = if subject.is_single() { motion.expires } else { Height::MAX };
                let entry = subjects.decided.entry(subject).or_default();
                *entry = (self.sequence, entry.1.max(until));
            }
            if rules.bounds_open_motions && subjects.decided.len() > MAX_SUBJECTS {
                subjects.decided.retain(|subject, _| !subject.is_single());
                subjects.forgotten = self.sequence + 1;
            }
        }
        if rules.voids_twin_calls {
            self.open.retain(|open| !motion.action.is_same_call(&open.motion.action));
        }
        self.sequence += 1;
        self.drop_void();
    }

    /// The subjects whose decisions are remembered.
    pub(crate) fn remembered(&self) -> usize {
        self.subjects.as_ref().map_or(0, |subjects| subjects.decided.len())
    }

    fn drop_void(&mut self) {
        let open = std::mem::take(&mut self.open);
        self.open = open.into_iter().filter(|open| !self.is_void(&open.motion)).collect();
    }

    /// From now on, a decision voids only the motions on its own subject.
    pub(crate) fn allow_concurrent(&mut self) {
        self.subjects.get_or_insert(Subjects { from: self.sequence, decided: BTreeMap::new(), forgotten: 0 });
    }

    fn is_void(&self, motion: &Motion) -> bool {
        let Some(Subjects { from, decided, forgotten }) = &self.subjects else {
            return motion.sequence < self.sequence;
        };
        let is_single = motion.action.subject().is_single();
        let mut rivals = motion.action.voided_by().into_iter().filter_map(|subject| decided.get(&subject));
        motion.sequence < *from
            || is_single && motion.sequence < *forgotten
            || rivals.any(|(number, _)| motion.sequence <= *number)
    }

    /// Drops the motions that no block after `height` can count.
    pub(crate) fn expire(&mut self, height: Height) {
        self.open.retain(|open| open.motion.expires > height);
        let Some(Subjects { decided, forgotten, .. }) = &mut self.subjects else { return };
        let expired = decided.extract_if(.., |_, (_, until)| *until <= height);
        if let Some(latest) = expired.map(|(_, (number, _))| number).max() {
            *forgotten = (*forgotten).max(latest + 1);
            self.drop_void();
        }
    }

    fn find(&self, motion: &Motion) -> Option<usize> {
        self.open.iter().position(|open| open.motion == *motion)
    }
}
