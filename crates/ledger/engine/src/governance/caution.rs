//! Messages that an older protocol allows, but that would do harm.
//!
//! Pools refuse them and leaders leave them out. A block that has one is still valid, since stored history may.
//! It gets no vote below protocol 3, and neither does a second draft of a call under any protocol.

use crate::{
    Fault,
    MessageError::{self, Early, Invalid, Stale},
    State, System,
    governance::ballots::MAX_SUBJECTS,
};
use stepwise_state::MAX_VALUE_BYTES;
use stepwise_types::{
    Epoch, PublicKey, RosterChange, encode,
    governance::{Action, Approval, Decision, Message, Motion},
    limits::MAX_ERROR_BYTES,
    reason::in_words,
};

/// What the system record needs beside its open motions and the validators' reports.
const OTHER_BYTES: usize = 32 << 10;

/// A validator's key and obstacle.
const REPORT_BYTES: usize = 40 + MAX_ERROR_BYTES;

/// With more validators, their reports on five changes could outgrow the system record.
const MAX_VALIDATORS: usize = (MAX_VALUE_BYTES - OTHER_BYTES) / (5 * REPORT_BYTES);

/// Their keys fill half of an epoch's record. The other half holds those validators, with the longest addresses.
const MAX_OPERATORS: usize = MAX_VALUE_BYTES / 2 / size_of::<PublicKey>();

/// Motions up to this size, such as a hold or a cancellation, have some room to themselves.
const SMALL_MOTION_BYTES: usize = 256;
const SMALL_MOTIONS_ROOM: usize = 128 << 10;

const HIDES_CALLS: &str = "the pending code does not say which calls contain others, so suspending one kind would miss those inside a batch";

/// Whether a valid message is also harmless. `decision` gives each decision that `system` has counted.
pub(crate) fn caution(
    system: &System,
    decision: impl Fn(u64) -> Result<Option<Decision>, Fault>,
    message: &Message,
) -> Result<Result<(), MessageError>, Fault> {
    let Message::Approval(approval) = message else { return Ok(Ok(())) };
    match check_harm(system, approval) {
        Ok(()) => check_outdated(system, decision, &approval.motion),
        refusal => Ok(refusal),
    }
}

fn check_harm(system: &System, approval: &Approval) -> Result<(), MessageError> {
    approval.motion.check_bounds().map_err(Invalid)?;
    if approval.motion.action == Action::Cancel {
        check_cancellation(system, &approval.motion)?;
    }
    if let Action::Roster(change) = &approval.motion.action {
        check_roster(&system.epoch, change)?;
    }
    if !system.rules().guards_corrections {
        system.spares_correction(&approval.motion.action).map_err(|reason| Invalid(in_words(reason)))?;
    }
    if system.rules().bounds_open_motions { Ok(()) } else { check_room(system, approval) }
}

/// A roster must not outgrow the store's records.
fn check_roster(epoch: &Epoch, change: &RosterChange) -> Result<(), MessageError> {
    let check =
        |kind, most, present, added, removed| match present + added > removed + usize::max(most, present) {
            true => Err(Invalid(format!("a roster cannot grow beyond {most} {kind}"))),
            false => Ok(()),
        };
    let RosterChange { add_validators, remove_validators, add_operators, remove_operators, .. } = change;
    check(
        "validators",
        MAX_VALIDATORS,
        epoch.validators.len(),
        add_validators.len(),
        remove_validators.len(),
    )?;
    check("operators", MAX_OPERATORS, epoch.operators.len(), add_operators.len(), remove_operators.len())
}

/// An old removal must not undo a newer addition, nor a correction follow calls that it does not know. Only the
/// decisions tell of those that an older protocol made, and of another draft of the same call.
pub(crate) fn check_outdated(
    system: &System,
    decision: impl Fn(u64) -> Result<Option<Decision>, Fault>,
    motion: &Motion,
) -> Result<Result<(), MessageError>, Fault> {
    let deed = match motion.action {
        Action::RemoveMembers(_) => "added one of its members",
        Action::Correct(_) => "let calls run",
        Action::Call(_) => "settled the same call",
        _ => return Ok(Ok(())),
    };
    for number in motion.sequence..system.ballots.sequence {
        if decision(number)?.is_some_and(|it| it.motion.action.outdates(&motion.action)) {
            return Ok(Err(Stale(format!("decision {number} has {deed} since"))));
        }
    }
    Ok(Ok(()))
}

/// A cancellation without a target must leave no doubt which change its signers meant.
pub(crate) fn check_cancellation(system: &System, motion: &Motion) -> Result<(), MessageError> {
    let Some((target, deadline)) = system.latest_authorization(motion.sequence) else { return Ok(()) };
    let latest = [
        system.pending.as_ref().or(system.ended.as_ref().map(|ended| &ended.pending)).map(|it| it.sequence),
        system.protocols.change.as_ref().map(|it| it.sequence),
        system.timing.change.as_ref().map(|it| it.sequence),
        system.capacity.change.as_ref().map(|it| it.sequence),
        system.roster_change.as_ref().map(|it| it.sequence),
    ];
    if !motion.plainly_cancels(target, deadline, latest.into_iter().flatten().max().unwrap_or(0)) {
        return Err(Stale(format!(
            "it would cancel {target}, but may have been meant for a later change; draft it again with this release"
        )));
    }
    Ok(())
}

/// A cancellation that is older than every pending change must not draw the approvals of operators who mean those.
fn check_leftover(system: &System, motion: &Motion) -> Result<(), MessageError> {
    match (system.latest_authorization(motion.sequence), system.authorizations().next()) {
        (None, Some((pending, _))) => Err(Stale(format!(
            "it is older than {pending}, and cannot cancel it; draft it again with this release"
        ))),
        _ => Ok(()),
    }
}

/// A block that outgrows a record halts its leader.
fn check_room(system: &System, approval: &Approval) -> Result<(), MessageError> {
    let (ballots, motion) = (&system.ballots, &approval.motion);
    if motion.action.subject().is_single() && ballots.remembered() >= MAX_SUBJECTS {
        return Err(Early("the chain remembers too many decided motions, until some expire".into()));
    }
    if ballots.would_decide(approval, system.epoch.operators.len()) {
        return Ok(());
    }
    let open = borsh::object_length(&ballots.open).unwrap_or(MAX_VALUE_BYTES);
    let (own, validators) = (encode(approval).len(), system.epoch.validators.len());
    let reserve = if encode(motion).len() > SMALL_MOTION_BYTES { SMALL_MOTIONS_ROOM } else { 0 };
    // Both the pending upgrade and the ended one have reports.
    if open + own + reserve + OTHER_BYTES + 2 * validators * REPORT_BYTES > MAX_VALUE_BYTES {
        return Err(Early("the open motions have no more room, until some are decided or expire".into()));
    }
    Ok(())
}

impl State {
    /// Why this validator is not ready for the pending code: held calls could run inside others under it.
    pub fn obstacle_of_holds(&self) -> Result<Option<String>, Fault> {
        let holds = self.holds();
        let is_missed = !holds.all && !holds.is_empty() && self.pending_code_hides_calls()?;
        Ok(is_missed
            .then(|| format!("{HIDES_CALLS}. Lift the suspension of single kinds, or suspend all calls")))
    }

    /// Refuses such a hold once the code is on chain, since no validator can take back its report.
    pub(crate) fn check_hold(&self, message: &Message) -> Result<Result<(), MessageError>, Fault> {
        let is_partial =
            matches!(message, Message::Approval(it) if matches!(it.motion.action, Action::Hold(Some(_))));
        Ok(match is_partial && self.pending_code_hides_calls()? {
            true => Err(Invalid(format!("{HIDES_CALLS}. Suspend all calls, or cancel the upgrade"))),
            false => Ok(()),
        })
    }

    fn pending_code_hides_calls(&self) -> Result<bool, Fault> {
        let Some(pending) = self.system().pending.as_ref().filter(|it| it.code_stored) else {
            return Ok(false);
        };
        match self.compiled(&pending.upgrade.code_hash) {
            // No validator is ready for it.
            Err(Fault::Vm(_)) => Ok(false),
            code => Ok(!code?.shows_kinds()),
        }
    }

    /// What only a pool refuses, since deciding it would change nothing: a leftover cancellation, and a mistyped key
    /// that would pass for removed.
    pub(crate) fn check_admission(&self, message: &Message) -> Result<(), MessageError> {
        let Message::Approval(Approval { motion, .. }) = message else { return Ok(()) };
        match &motion.action {
            Action::Cancel => check_leftover(self.system(), motion),
            Action::RemoveMembers(keys) => {
                let stranger = keys.iter().find(|key| self.members().binary_search(key).is_err());
                stranger.map_or(Ok(()), |key| Err(Invalid(format!("{key} is not a member"))))
            }
            _ => Ok(()),
        }
    }
}
