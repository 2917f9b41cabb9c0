//! A change that is authorized for a height. It starts exactly there if enough validators are ready, or lapses.

pub(crate) mod terms;

use crate::{Ending, MessageError};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;
use stepwise_types::{Epoch, Height, PublicKey, governance::Readiness, quorum, reason::Reason};

/// Each validator that has reported, with its obstacle if it is not ready.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reports(BTreeMap<PublicKey, Option<String>>);

impl Reports {
    /// The validators that are ready.
    pub fn ready(&self) -> usize {
        self.values().filter(|obstacle| obstacle.is_none()).count()
    }

    /// A validator's report, if it has made one.
    pub fn get(&self, validator: &PublicKey) -> Option<&Option<String>> {
        self.0.get(validator)
    }

    /// Every report, in the order of the validators' keys.
    pub fn values(&self) -> impl Iterator<Item = &Option<String>> {
        self.0.values()
    }

    /// Reports only move towards "ready", so that replaying an old one changes nothing.
    pub(crate) fn check(&self, report: &Readiness) -> Result<(), MessageError> {
        match self.get(&report.validator) {
            None => Ok(()),
            Some(Some(_)) if report.obstacle.is_none() => Ok(()),
            Some(_) => Err(MessageError::Stale("this validator has reported already".into())),
        }
    }

    /// The same where a last step leads from any report to an objection.
    pub(crate) fn check_with_objections(
        &self,
        report: &Readiness,
        is_locked_in: bool,
    ) -> Result<(), MessageError> {
        if self.get(&report.validator).is_some_and(Readiness::is_objection) {
            return Err(MessageError::Stale("this validator has objected".into()));
        }
        if Readiness::is_objection(&report.obstacle) && !is_locked_in { Ok(()) } else { self.check(report) }
    }

    pub(crate) fn add(&mut self, report: &Readiness) {
        self.0.insert(report.validator, report.obstacle.clone());
    }

    /// Whether this validator has reported ready.
    pub fn is_ready(&self, validator: &PublicKey) -> bool {
        self.get(validator) == Some(&None)
    }

    /// Has those who are ready say so again, since they may have failed meanwhile.
    pub(crate) fn call_roll(&mut self) {
        for report in self.0.values_mut() {
            report.get_or_insert_with(|| Reason::Unconfirmed.into());
        }
    }

    /// Whether this validator was ready, and has yet to say so again.
    pub fn is_unconfirmed(&self, validator: &PublicKey) -> bool {
        self.get(validator) == Some(&Some(Reason::Unconfirmed.into()))
    }

    /// Forgets the reports of those who are not validators of `epoch`.
    pub(crate) fn keep(&mut self, epoch: &Epoch) {
        self.0.retain(|validator, _| epoch.has_validator(validator));
    }

    /// The fewest further reports with which the roster can change from `old` to `new`.
    pub fn missing_for(&self, old: &Epoch, new: &Epoch) -> usize {
        let joining = new.validators.iter().filter(|it| !old.has_validator(&it.identity));
        let newcomers = joining.filter(|it| !self.is_ready(&it.identity)).count();
        let lack = |epoch: &Epoch| quorum(epoch.validators.len()).saturating_sub(self.ready_in(epoch));
        lack(new).max(newcomers + lack(old))
    }

    fn ready_in(&self, epoch: &Epoch) -> usize {
        epoch.validators.iter().filter(|validator| self.is_ready(&validator.identity)).count()
    }

    /// Why a change lapses, unless a quorum of the epoch's validators is ready.
    pub(crate) fn shortfall(&self, epoch: &Epoch) -> Option<String> {
        let (ready, needed) = (self.ready_in(epoch), quorum(epoch.validators.len()));
        (ready < needed).then(|| Reason::NotReady.with(&[&ready, &needed]))
    }
}

/// An authorized change, pending or ended.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Scheduled<T> {
    /// What it changes to.
    pub to: T,
    /// The first block under it.
    pub height: Height,
    /// The number of the decision that authorized it.
    pub sequence: u64,
    /// The last block for readiness and for cancelling.
    pub deadline: Height,
    /// Who is ready.
    pub reports: Reports,
    /// How it ended, once it has.
    pub ending: Option<Ending>,
}

impl<T> Scheduled<T> {
    /// Whether it has not ended.
    pub fn is_pending(&self) -> bool {
        self.ending.is_none()
    }

    pub(crate) fn pending_as(&mut self, sequence: u64) -> Option<(&mut Reports, &mut Option<Ending>)> {
        (self.is_pending() && self.sequence == sequence).then_some((&mut self.reports, &mut self.ending))
    }

    /// Whether it takes effect with block `height`.
    pub fn starts_at(&self, height: Height) -> bool {
        self.is_pending() && self.height == height
    }
}
