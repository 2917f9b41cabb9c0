//! Which change a cancellation is for, and the motion that can withdraw no other.

use super::{Failure, Plan, Tally, drafting::joinable, judge, nothing_pending};
use stepwise_types::{
    Height,
    api::{Ending, Governance, PendingUpgrade, Scheduled},
    governance::{Action, Authorization, ChangeKind, Decision, Motion},
};

/// An authorized change, pending or ended.
struct Change {
    name: Authorization,
    height: Height,
    lock_height: Height,
    ending: Option<Ending>,
}

impl Change {
    fn can_be_cancelled(&self, chain: &Governance) -> bool {
        self.ending.is_none() && chain.height < self.lock_height
    }

    /// The latest listed decision that can have withdrawn it.
    fn cancellation<'a>(&self, chain: &'a Governance) -> Option<&'a Decision> {
        let cancels = |action: &Action| *action == Action::Cancel || *action == Action::Withdraw(self.name);
        chain.decisions.iter().find(|it| it.refusal.is_none() && cancels(&it.motion.action))
    }

    /// Whether it may have been pending at any time since the decision with this number.
    fn may_outlast(&self, chain: &Governance, number: u64) -> bool {
        let Some(decision) = chain.decisions.iter().find(|it| it.number == number) else { return true };
        match self.ending {
            None => true,
            Some(Ending::Enacted) => self.height > decision.height,
            Some(Ending::Lapsed) => self.lock_height >= decision.height,
            Some(Ending::Cancelled) => self.cancellation(chain).is_some_and(|it| it.number > number),
        }
    }
}

/// The changes that the chain still shows, the latest first.
fn changes(chain: &Governance) -> Vec<Change> {
    fn scheduled<T>(change: ChangeKind, terms: &Scheduled<T>) -> Change {
        let name = Authorization { change, decision: terms.sequence };
        Change { name, height: terms.height, lock_height: terms.lock_height, ending: terms.ending }
    }
    let upgrade = |terms: &PendingUpgrade, ending| {
        let name = Authorization { change: ChangeKind::Upgrade, decision: terms.sequence };
        Change { name, height: terms.terms.height, lock_height: terms.lock_height, ending }
    };
    let all = [
        chain.pending.as_ref().map(|pending| upgrade(pending, None)),
        chain.ended.as_ref().map(|ended| upgrade(&ended.upgrade, Some(ended.ending))),
        chain.rules.protocol_change.as_ref().map(|it| scheduled(ChangeKind::Protocol, it)),
        chain.rules.block_time_change.as_ref().map(|it| scheduled(ChangeKind::BlockTime, it)),
        chain.rules.capacity_change.as_ref().map(|it| scheduled(ChangeKind::Capacity, it)),
        chain.roster_change.as_ref().map(|it| scheduled(ChangeKind::Roster, it)),
    ];
    let mut changes = Vec::from_iter(all.into_iter().flatten());
    changes.sort_by_key(|change| std::cmp::Reverse(change.name.decision));
    changes
}

/// How the change that this decision authorized has ended, if the chain still shows it. A pending one has no ending.
pub(super) fn ending_of(chain: &Governance, decision: u64) -> Option<Option<Ending>> {
    changes(chain).into_iter().find(|change| change.name.decision == decision).map(|change| change.ending)
}

/// The latest change of the kind that `action` would authorize.
fn latest_like(chain: &Governance, action: &Action) -> Option<Change> {
    let kind = match action {
        Action::Upgrade(_) => ChangeKind::Upgrade,
        Action::Protocol(_) => ChangeKind::Protocol,
        Action::BlockTime(_) => ChangeKind::BlockTime,
        Action::Capacity(_) => ChangeKind::Capacity,
        Action::Roster(_) => ChangeKind::Roster,
        _ => return None,
    };
    changes(chain).into_iter().find(|change| change.name.change == kind)
}

/// The number of the decision that authorized it, if it is pending.
pub(super) fn pending_like(chain: &Governance, action: &Action) -> Option<u64> {
    latest_like(chain, action).filter(|change| change.ending.is_none()).map(|change| change.name.decision)
}

/// Whether a change of the motion's kind has been cancelled since it was drafted.
pub(super) fn is_before_cancellation(chain: &Governance, motion: &Motion) -> bool {
    let cancelled = latest_like(chain, &motion.action).filter(|it| it.ending == Some(Ending::Cancelled));
    cancelled.and_then(|change| change.cancellation(chain)).is_some_and(|it| it.number >= motion.sequence)
}

/// A request that names no kind must have had only one meaning ever since its `target` was decided.
fn check_is_plain(chain: &Governance, all: &[Change], target: &Change) -> Result<(), Failure> {
    let number = target.name.decision;
    let other = all.iter().find(|it| it.name != target.name && it.may_outlast(chain, number));
    let doubt = match other {
        Some(other) => {
            let state = match other.ending {
                None if other.can_be_cancelled(chain) => "is pending too",
                None => "is locked in",
                Some(Ending::Cancelled) => "is cancelled already",
                Some(Ending::Enacted) => "is enacted",
                Some(Ending::Lapsed) => "has lapsed",
            };
            format!("{} {state}", other.name)
        }
        None if chain.decisions.iter().any(|it| it.number == number && it.approvals.is_empty()) => {
            "the chain has scheduled that by itself".to_owned()
        }
        None => return Ok(()),
    };
    Err(Failure::Declined(format!(
        "this could cancel {}, but {doubt}, so nothing was signed. Name the kind that you mean with --change",
        target.name
    )))
}

/// Cancels the pending change of this kind, or the only one that can be meant.
pub(super) fn plan(chain: &Governance, kind: Option<ChangeKind>) -> Result<Plan, Failure> {
    let all = changes(chain);
    let named = Vec::from_iter(all.iter().filter(|it| kind.is_none_or(|kind| it.name.change == kind)));
    let Some(target) = named.iter().find(|change| change.can_be_cancelled(chain)) else {
        return too_late(chain, &named);
    };
    if kind.is_none() {
        check_is_plain(chain, &all, target)?;
    }
    // A motion without a target withdraws the latest pending change that was authorized before its sequence number.
    let later = all.iter().filter(|it| it.ending.is_none() && it.name.decision > target.name.decision);
    let next_pending = later.map(|it| it.name).min_by_key(|name| name.decision);
    let sequence = next_pending.map_or(chain.sequence, |name| name.decision);
    let is_meant = |open: &Motion| match open.action {
        Action::Withdraw(name) => name == target.name,
        // An earlier release or protocol may have started it.
        Action::Cancel => {
            (target.name.decision + 1..=sequence).contains(&open.sequence)
                && open.plainly_cancels(target.name, target.lock_height, all[0].name.decision)
        }
        _ => false,
    };
    let (sequence, action) = match chain.rules.in_force().names_cancelled_change {
        true => (chain.sequence, Action::Withdraw(target.name)),
        false => (sequence, Action::Cancel),
    };
    // It is worth nothing after the lock height. By then only another cancellation can have ended its target.
    let new = Motion { chain_id: chain.chain_id, sequence, expires: target.lock_height, action };
    if let Some(later) = next_pending.filter(|_| judge(&new, chain).is_some()) {
        return Err(Failure::RuledOut(format!(
            "under protocol {}, no motion can reach {} any more while {later} is pending. Cancel that first, or \
             wait until it has ended",
            chain.rules.protocol, target.name
        )));
    }
    Ok(Plan::Approve(joinable(chain, is_meant).unwrap_or(new)))
}

/// With nothing left to cancel, a request is a repeat only if nothing that it could mean went ahead.
fn too_late(chain: &Governance, named: &[&Change]) -> Result<Plan, Failure> {
    if let Some(Change { name, lock_height, .. }) = named.iter().find(|change| change.ending.is_none()) {
        return Err(Failure::RuledOut(format!("{name} was locked in at height {lock_height}")));
    }
    let Some(latest) = named.first() else {
        return Err(Failure::RuledOut("no such change is pending".into()));
    };
    let cancelled = latest.cancellation(chain);
    let went_ahead =
        |height| named.iter().any(|it| it.ending == Some(Ending::Enacted) && it.lock_height >= height);
    match cancelled.filter(|it| latest.ending == Some(Ending::Cancelled) && !went_ahead(it.height)) {
        Some(decision) => Ok(Plan::Done(Tally::decided(decision.clone(), chain.threshold))),
        None if latest.name.change == ChangeKind::Upgrade => Err(Failure::RuledOut(nothing_pending(chain))),
        None => Err(Failure::RuledOut(format!("{} has ended, and nothing is left to cancel", latest.name))),
    }
}
