//! What governance messages do. This is native code, so no runtime can close the path to its repair.

pub(crate) mod ballots;
pub(crate) mod capacity;
pub(crate) mod caution;
pub(crate) mod correction;
pub(crate) mod holds;
pub(crate) mod keyring;
pub(crate) mod schedule;
pub(crate) mod timing;
pub(crate) mod write_list;

use crate::{
    Conversion, Ending, Fault, Job,
    MessageError::{self, Early, Invalid, Stale},
    OpenMotion, Pause, Pending, Reports, Scheduled, System,
    governance::caution::check_cancellation,
    ledger::Stored,
    records::{self, Changes},
};
use stepwise_types::{
    Genesis, Hash, Height, KeyChange, Params, Protocol, PublicKey,
    governance::{
        Action, Approval, Authorization, Ceiling, Decision, Message, Mode, Motion, ProtocolChange, Readiness,
        Upgrade,
    },
    limits::{MAX_CODE_BYTES, MAX_ERROR_BYTES},
    reason::Reason,
};
use stepwise_vm::Manifest;

/// The governance rules for one block.
#[derive(Clone, Copy)]
pub(crate) struct Governance<'a> {
    pub chain_id: &'a Hash,
    pub genesis: &'a Genesis,
    pub height: Height,
}

/// A message that the block can hold.
pub(crate) enum Checked<'m> {
    Approval(&'m Approval),
    Upload(&'m [u8], Manifest),
    Readiness(&'m Readiness),
    Demand(&'m str),
    Urge(&'m str),
    Correction(u64),
    Keys(&'m KeyChange),
    Raise(Protocol),
}

impl Governance<'_> {
    /// Whether the block can hold `message`, beside these accounts.
    pub fn check<'m>(
        &self,
        system: &System,
        stored: &Stored<'_>,
        message: &'m Message,
    ) -> Result<Result<Checked<'m>, MessageError>, Fault> {
        Ok(match message {
            Message::Approval(approval) => check_action(system, &approval.motion.action)
                .and_then(|()| match system.rules().bounds_motions {
                    true => approval.motion.check_bounds().map_err(Invalid),
                    false => Ok(()),
                })
                .and_then(|()| {
                    system.ballots.check(approval, self.chain_id, &system.epoch.operators, self.height)
                })
                .and_then(|()| check_target(system, &approval.motion))
                .map(|()| Checked::Approval(approval)),
            Message::Upload(code) => match check_upload(system, stored, code) {
                Ok((manifest, mode)) => match system.refuses_registers(stored.tree, &manifest, mode)? {
                    Some(reason) => Err(Invalid(reason)),
                    None => Ok(Checked::Upload(code, manifest)),
                },
                Err(error) => Err(error),
            },
            Message::Readiness(report) => {
                self.check_readiness(system, report).map(|()| Checked::Readiness(report))
            }
            Message::Correction(call) => {
                system.check_correction(call).map(|()| Checked::Correction(call.index))
            }
            Message::Demand(account) => {
                system.check_demand(stored, account, false)?.map(|()| Checked::Demand(account))
            }
            Message::Raise(protocol) => match system.protocols.may_raise_to(*protocol) {
                true => Ok(Checked::Raise(*protocol)),
                false => Err(Stale(format!("the chain cannot raise itself to {protocol}"))),
            },
            Message::Due(_) => Err(Invalid("only a block's leader runs scheduled calls".into())),
            Message::Sweep(_) => Err(Invalid("only a block's last message says where its sweep ends".into())),
            Message::Urge(account) => {
                system.check_demand(stored, account, true)?.map(|()| Checked::Urge(account))
            }
            Message::Keys(change) => {
                let is_member = records::is_member(stored.tree, &change.to.member)?;
                system.check_key_change(self.chain_id, change, is_member).map(|()| Checked::Keys(change))
            }
        })
    }

    /// The operators' call that `message` would pass, unless its decision would refuse it. The caller runs it before
    /// [`Self::apply`], which cannot take it back.
    pub fn call<'m>(&self, system: &System, message: &'m Message) -> Option<&'m str> {
        if let Message::Correction(proven) = message {
            return Some(&proven.call);
        }
        let Message::Approval(approval) = message else { return None };
        let Action::Call(call) = &approval.motion.action else { return None };
        let decides = system.ballots.would_decide(approval, system.epoch.operators.len());
        (decides && guard(system, &approval.motion.action).is_ok()).then_some(call)
    }

    /// Applies a message. `call_failure` says why its call failed, if it had one that did.
    pub fn apply(
        &self,
        system: &mut System,
        changes: &mut Changes,
        message: Checked<'_>,
        call_failure: Option<String>,
    ) {
        const PENDING: &str = "it was checked against the pending upgrade";
        match message {
            Checked::Approval(approval) => {
                let number = system.ballots.sequence;
                let (operators, rules) = (system.epoch.operators.len(), system.rules());
                let passed = system.ballots.count(approval, operators, rules);
                if let Some(OpenMotion { motion, approvals }) = passed {
                    let refusal = self.carry_out(system, changes, &motion, number).err();
                    let refusal = refusal.map(|reason| system.rules().stored(reason));
                    let refusal = refusal.or(call_failure);
                    changes.decision(&Decision { number, motion, height: self.height, approvals, refusal });
                }
            }
            Checked::Raise(protocol) => self.raise(system, changes, protocol),
            Checked::Upload(code, manifest) => {
                let pending = system.pending.as_mut().expect(PENDING);
                (pending.code_stored, pending.converts_from) = (true, manifest.converts_from);
                system.pending_reverts = manifest.reverts && system.rules().returns;
                system.catalog.pending = crate::registers::Defined::by(Hash::of(code), &manifest);
                changes.code(code);
            }
            Checked::Readiness(report) => match system.scheduled_mut(report.sequence) {
                Some((reports, _)) => reports.add(report),
                None => system.pending.as_mut().expect(PENDING).reports.add(report),
            },
            Checked::Keys(change) => system.keyring.set(changes, &change.to),
            Checked::Correction(index) => system.count_correction(index, call_failure),
            Checked::Urge(account) => {
                system.open_migration_mut().expect("it was checked against the migration").jobs.urge(account);
            }
            Checked::Demand(account) => {
                let migration = system.open_migration_mut().expect("it was checked against the migration");
                migration.jobs.add(Job { account: account.to_owned(), is_demanded: true });
            }
        }
    }

    /// A raise is a decision that nobody approved. So reports, cancellations and audits treat it like any other.
    fn raise(&self, system: &mut System, changes: &mut Changes, protocol: Protocol) {
        let (params, number) = (self.params(system), system.ballots.sequence);
        let height = system.timing.height_after(&params, self.height, params.notice_blocks);
        let action = Action::Protocol(ProtocolChange { protocol, height, leave_behind: false });
        let motion = Motion { chain_id: *self.chain_id, sequence: number, expires: self.height, action };
        let rules = system.rules();
        system.ballots.settle(&motion, rules);
        let refusal =
            self.carry_out(system, changes, &motion, number).err().map(|reason| rules.stored(reason));
        changes.decision(&Decision { number, motion, height: self.height, approvals: Vec::new(), refusal });
    }

    fn check_readiness(&self, system: &System, report: &Readiness) -> Result<(), MessageError> {
        let roster = system.pending_roster().filter(|change| change.sequence == report.sequence);
        let mut newcomers = roster.iter().flat_map(|change| &change.to.add_validators);
        if !system.epoch.has_validator(&report.validator)
            && !newcomers.any(|it| it.validator.identity == report.validator)
        {
            return Err(Invalid(format!("{} is not a validator", report.validator)));
        }
        if report.obstacle.as_ref().is_some_and(|obstacle| obstacle.len() > MAX_ERROR_BYTES) {
            return Err(Invalid(format!("the obstacle is longer than the limit of {MAX_ERROR_BYTES} bytes")));
        }
        if !report.is_signed(&system.report_scope(self.chain_id, report.sequence, &report.validator)) {
            return Err(Invalid("the signature does not match the validator and the report".into()));
        }
        let protocol = system.protocols.pending().filter(|change| change.sequence == report.sequence);
        let timing = system.timing.pending().filter(|change| change.sequence == report.sequence);
        if let Some(change) = roster.filter(|_| system.rules().roster_objections) {
            return change.reports.check_with_objections(report, self.height > change.deadline);
        }
        let capacity = system.capacity.pending().filter(|change| change.sequence == report.sequence);
        let reports = protocol.map(|it| &it.reports).or(timing.map(|it| &it.reports));
        if let Some(reports) = reports.or(capacity.map(|it| &it.reports)).or(roster.map(|it| &it.reports)) {
            return reports.check(report);
        }
        let pending = match &system.pending {
            Some(pending) if pending.sequence == report.sequence => pending,
            _ if report.sequence < system.ballots.sequence => {
                return Err(Stale("that upgrade has ended".into()));
            }
            _ => return Err(Early("that upgrade is not authorized yet".into())),
        };
        if !pending.code_stored {
            return Err(Early("the code is not on chain yet".into()));
        }
        match system.rules().objections_count {
            true => pending.reports.check_with_objections(report, self.height > pending.deadline),
            false => pending.reports.check(report),
        }
    }

    fn carry_out(
        &self,
        system: &mut System,
        changes: &mut Changes,
        motion: &Motion,
        number: u64,
    ) -> Result<(), String> {
        guard(system, &motion.action)?;
        match &motion.action {
            Action::Upgrade(upgrade) => system.pending = Some(self.authorize(system, upgrade, number)?),
            Action::Protocol(ProtocolChange { protocol, height, .. }) => {
                let current = system.protocols.current;
                if protocol.version <= current.version {
                    return Err(Reason::OlderProtocol.with(&[&protocol.version, &current.version]));
                }
                system.protocols.change =
                    Some(self.schedule(system, system.protocols.pending(), *protocol, *height, number)?);
            }
            Action::Roster(terms) => {
                system.epoch.changed(terms)?;
                let pending = system.pending_roster();
                system.roster_change =
                    Some(self.schedule(system, pending, terms.clone(), terms.height, number)?);
            }
            Action::BlockTime(terms) => {
                let change = self.schedule(system, system.timing.pending(), *terms, terms.height, number)?;
                system.allows_block_time(&self.params(system), terms)?;
                system.timing.change = Some(change);
            }
            Action::Capacity(terms) => {
                stepwise_types::capacity::check(terms.capacity, self.params(system).block_time_ms)?;
                system.capacity.change =
                    Some(self.schedule(system, system.capacity.pending(), *terms, terms.height, number)?);
            }
            Action::Cancel => self.cancel(system, system.latest_authorization(motion.sequence))?,
            Action::Withdraw(target) => {
                let pending = system.authorizations().find(|(it, _)| it == target);
                self.cancel(system, pending)?
            }
            Action::Confirm(enacted_at) => system.confirm(*enacted_at)?,
            Action::Hold(kind) => system.holds.hold(kind.as_ref(), self.height + 1)?,
            Action::Lift(kind) => system.holds.lift(kind.as_ref())?,
            Action::BeginCorrection => system.begin_correction(self.height + 1)?,
            Action::Correct(terms) => system.authorize_correction(terms, self.height + 1)?,
            Action::StopCorrection => system.stop_correction()?,
            Action::Pause => {
                system.open_migration_mut().ok_or(Reason::NoMigration)?.pause = Some(Pause::Operators)
            }
            Action::Resume => system.open_migration_mut().ok_or(Reason::NoMigration)?.pause = None,
            Action::Pace(ceiling) => {
                system.open_migration_mut().ok_or(Reason::NoMigration)?.ceiling = moving(ceiling)?;
                if system.rules().binds_latest_ceiling
                    && let Some(pending) =
                        system.pending.as_mut().filter(|it| it.upgrade.layout == system.layout)
                {
                    pending.upgrade.ceiling = *ceiling;
                }
            }
            Action::BlockWeight(weight) => {
                let least = system.least_block_weight(&self.genesis.params);
                if *weight < least {
                    return Err(Reason::LightBlock.with(&[&least]));
                }
                (system.block_weight, system.capacity.chosen) = (*weight, None);
            }
            Action::AddMembers(keys) => {
                if let Some(key) = keys.iter().find(|key| !can_be_member(system, key)) {
                    return Err(Reason::UnusableMember.with(&[key]));
                }
                keys.iter().for_each(|key| changes.member(key, true));
            }
            Action::RemoveMembers(keys) => keys.iter().for_each(|key| changes.member(key, false)),
            Action::MemberKeys(keys) => {
                system.check_keys(keys)?;
                system.keyring.set(changes, keys);
            }
            // It has run already, so only `guard` may refuse it.
            Action::Call(_) => {}
        }
        Ok(())
    }

    fn authorize(&self, system: &System, upgrade: &Upgrade, sequence: u64) -> Result<Pending, String> {
        if let Some(pending) = &system.pending {
            return Err(Reason::Pending.with(&[&pending.upgrade.height]));
        }
        system.allows(upgrade)?;
        let is_return = upgrade.mode == Mode::Return;
        let deadline =
            self.deadline(system, upgrade.height, is_return || system.open_migration().is_some())?;
        moving(&upgrade.ceiling)?;
        Ok(Pending {
            // The name has served, and members' older programs could not read a status that showed it.
            upgrade: Upgrade { replaces: None, ..*upgrade },
            sequence,
            deadline,
            code_stored: is_return,
            converts_from: None,
            reports: Default::default(),
        })
    }

    /// Authorizes a change, unless one of its kind is `pending`.
    fn schedule<T>(
        &self,
        system: &System,
        pending: Option<&Scheduled<T>>,
        to: T,
        height: Height,
        sequence: u64,
    ) -> Result<Scheduled<T>, String> {
        if let Some(pending) = pending {
            return Err(Reason::ChangePending.with(&[&pending.height]));
        }
        let is_repair = system.open_migration().is_some() && !system.rules().keeps_full_notice;
        let deadline = self.deadline(system, height, is_repair)?;
        Ok(Scheduled { to, height, sequence, deadline, reports: Reports::default(), ending: None })
    }

    fn params(&self, system: &System) -> Params {
        system.timing.params(&self.genesis.params)
    }

    /// The block at which a change for `height` locks in, if that leaves enough notice.
    fn deadline(&self, system: &System, height: Height, is_repair: bool) -> Result<Height, String> {
        let params = &self.params(system);
        let notice = if is_repair { params.repair_notice_blocks } else { params.notice_blocks };
        let earliest = system.timing.height_after(params, self.height, notice);
        if height < earliest {
            return Err(Reason::ShortNotice.with(&[&(earliest - self.height), &earliest]));
        }
        Ok(system.timing.height_before(params, height, params.lead_blocks))
    }

    fn cancel(&self, system: &mut System, target: Option<(Authorization, Height)>) -> Result<(), String> {
        let (Authorization { decision: sequence, .. }, deadline) = target.ok_or(Reason::NothingPending)?;
        if self.height > deadline {
            return Err(Reason::LockedIn.with(&[&deadline]));
        }
        match system.scheduled_mut(sequence) {
            Some((_, ending)) => *ending = Some(Ending::Cancelled),
            None => system.end(self.height, Ending::Cancelled),
        }
        Ok(())
    }
}

/// The refusals that come before any effect of a decided action.
fn guard(system: &System, action: &Action) -> Result<(), String> {
    if system.rules().guards_corrections { system.spares_correction(action) } else { Ok(()) }
}

pub(crate) fn can_be_member(system: &System, key: &PublicKey) -> bool {
    key.is_sound() && !system.epoch.operators.contains(key) && !system.epoch.has_validator(key)
}

/// An action that the protocol lacks stays out of blocks, since older binaries cannot read it.
fn check_action(system: &System, action: &Action) -> Result<(), MessageError> {
    let is_known = match action {
        Action::Correct(_) | Action::StopCorrection => system.rules().corrects_conversions,
        Action::BeginCorrection => system.rules().lists_writes_in_correction,
        Action::Hold(_) | Action::Lift(_) => system.rules().holds_calls,
        Action::Roster(_) => system.rules().changes_roster,
        Action::MemberKeys(_) => system.rules().has_signing_keys,
        Action::BlockTime(_) => system.rules().changes_block_time,
        Action::Capacity(_) => system.rules().changes_capacity,
        Action::Withdraw(_) => system.rules().names_cancelled_change,
        Action::Upgrade(Upgrade { replaces: Some(_), .. }) => system.rules().names_replaced_module,
        Action::Upgrade(Upgrade { mode: Mode::Provisional | Mode::Return, .. }) | Action::Confirm(_) => {
            system.rules().returns
        }
        _ => true,
    };
    let lack =
        || format!("{} has no such motion: run `stepwise upgrade protocol` first", system.protocols.current);
    if is_known { Ok(()) } else { Err(Invalid(lack())) }
}

/// A cancellation whose target has ended must neither withdraw another change nor void its cancellation.
fn check_target(system: &System, motion: &Motion) -> Result<(), MessageError> {
    match &motion.action {
        Action::Withdraw(target) if system.authorizations().all(|(it, _)| it != *target) => {
            Err(Stale(format!("{target} is not pending")))
        }
        Action::Cancel if system.rules().names_cancelled_change => check_cancellation(system, motion),
        _ => Ok(()),
    }
}

fn check_upload(system: &System, stored: &Stored<'_>, code: &[u8]) -> Result<(Manifest, Mode), MessageError> {
    if code.len() > MAX_CODE_BYTES {
        return Err(Invalid(format!("the module is larger than the limit of {MAX_CODE_BYTES} bytes")));
    }
    let Some(pending) = &system.pending else {
        return Err(Invalid("no upgrade is authorized".into()));
    };
    let (hash, authorized) = (Hash::of(code), pending.upgrade.code_hash);
    if hash != authorized {
        return Err(Invalid(format!("the module's hash is {hash}, but {authorized} is authorized")));
    }
    if pending.code_stored {
        return Err(Stale("the module is on chain already".into()));
    }
    let manifest = stepwise_vm::check(code).map_err(|refusal| Invalid(refusal.to_string()))?;
    fits(system, stored.conversion, &manifest, &pending.upgrade).map_err(Invalid)?;
    Ok((manifest, pending.upgrade.mode))
}

/// Whether a module can follow the current one under these terms. `open` is the conversion under way.
pub(crate) fn fits(
    system: &System,
    open: Option<&Conversion>,
    manifest: &Manifest,
    upgrade: &Upgrade,
) -> Result<(), String> {
    if upgrade.mode == Mode::Return {
        // That code has run on this chain, and the terms name it.
        return Ok(());
    }
    if manifest.reads_block && !system.rules().shows_block {
        return Err(
            "the module reads the block's height or time: run `stepwise upgrade protocol` first".into()
        );
    }
    if manifest.rate.is_some() && !system.rules().converts_at_rate {
        return Err("the module declares a rate: run `stepwise upgrade protocol` first".into());
    }
    if manifest.buckets.is_none() && system.rules().requires_buckets {
        return Err(stepwise_vm::UNCHECKED.into());
    }
    if manifest.layout != upgrade.layout {
        return Err(format!(
            "the module stores layout {}, but {} is authorized",
            manifest.layout, upgrade.layout
        ));
    }
    if manifest.layout != system.layout && manifest.converts_from != Some(system.layout) {
        return Err(format!("the module does not convert from the current layout, {}", system.layout));
    }
    if upgrade.mode == Mode::Provisional && manifest.converts_from.is_some() && !manifest.reverts {
        return Err(stepwise_vm::NO_INVERSE.into());
    }
    open.filter(|_| system.open_migration().is_some()).map_or(Ok(()), |open| open.takes_repair(manifest))
}

/// A ceiling of zero would be a pause that does not show as one.
fn moving(ceiling: &Ceiling) -> Result<Ceiling, String> {
    if ceiling.steps == Some(0) || ceiling.items == Some(0) {
        return Err(Reason::ZeroCeiling.into());
    }
    Ok(*ceiling)
}
