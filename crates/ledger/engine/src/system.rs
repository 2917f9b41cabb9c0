//! The part of system state that every block reads, and the life of an upgrade in it.

use crate::{
    Ballots, Capacity, Cursor, Holds, Jobs, Keyring, Migration, Ownership, Reports, Scheduled, Timing,
    WayBack, registers::Catalog,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{collections::BTreeMap, sync::Arc};
use stepwise_types::{
    Epoch, Hash, Height, Layout, Params, Progress, Protocol, PublicKey, RosterChange, Rules, Unsupported,
    correction::Correcting,
    governance::{Authorization, ChangeKind, Mode, Readiness, Upgrade},
    limits::ROLL_CALL_BLOCKS,
    reason::Reason,
};

/// The chain's current rules and the state of their change. `records.rs` stores the fields that the derived encoding skips.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct System {
    /// The code that runs.
    pub code_hash: Hash,
    /// The layout that it stores.
    pub layout: Layout,
    /// The limit on a block's weight.
    pub block_weight: u64,
    /// The motions that operators are voting on.
    pub ballots: Ballots,
    /// The authorized upgrade. There is one at a time.
    pub pending: Option<Pending>,
    /// What became of the last authorization.
    pub ended: Option<Ended>,
    /// The latest migration, open or finished.
    pub migration: Option<Migration>,
    /// The node's own rules.
    #[borsh(skip)]
    pub protocols: Protocols,
    /// The block time.
    #[borsh(skip)]
    pub timing: Timing,
    /// The capacity.
    #[borsh(skip)]
    pub capacity: Capacity,
    /// The calls that later blocks must leave out.
    #[borsh(skip)]
    pub holds: Holds,
    /// The latest correction of a conversion.
    #[borsh(skip)]
    pub correction: Option<Correcting>,
    /// The latest authorized change of validators or operators.
    #[borsh(skip)]
    pub roster_change: Option<Scheduled<RosterChange>>,
    /// What the latest change of layout replaced, if that change was provisional.
    #[borsh(skip)]
    pub way_back: Option<WayBack>,
    /// Whether the pending code is stored, and has an inverse.
    #[borsh(skip)]
    pub pending_reverts: bool,
    /// The registers.
    #[borsh(skip)]
    pub catalog: Catalog,
    /// The record that each schedule's cursor passed last, by its number.
    #[borsh(skip)]
    pub due: BTreeMap<u8, Vec<u8>>,
    /// Which modules say who owns a header.
    #[borsh(skip)]
    pub ownership: Ownership,
    /// The [mark](Correcting::mark) of the correction that the latest one replaced.
    #[borsh(skip)]
    pub correction_follows: Option<Hash>,
    /// The first block whose writes are listed for a correction.
    #[borsh(skip)]
    pub writes_listed_from: Option<Height>,
    /// The validators and operators. Each epoch after the first has a record of its own, for good.
    #[borsh(skip)]
    pub epoch: Arc<Epoch>,
    /// The next epoch, once it is locked in. Its record is there from then on.
    #[borsh(skip)]
    pub next_epoch: Option<Arc<Epoch>>,
    /// The members' keys. Each member that has changed them has a record of its own.
    #[borsh(skip)]
    pub keyring: Keyring,
}

/// The protocol in force, those before it, and its latest change. Every version encodes this alike.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Protocols {
    /// The one in force.
    pub current: Protocol,
    /// Each earlier one, with the first height after it.
    pub earlier: Vec<(Protocol, Height)>,
    /// The latest authorized change.
    pub change: Option<Scheduled<Protocol>>,
}

impl Protocols {
    /// The protocol of a past block, or of the next one.
    pub fn at(&self, height: Height) -> Protocol {
        let earlier = self.earlier.iter().find(|(_, end)| height < *end).map(|(protocol, _)| *protocol);
        let next = self.change.as_ref().filter(|change| change.starts_at(height)).map(|change| change.to);
        earlier.or(next).unwrap_or(self.current)
    }

    /// The change that has not ended.
    pub fn pending(&self) -> Option<&Scheduled<Protocol>> {
        self.change.as_ref().filter(|change| change.is_pending())
    }

    /// Whether the chain may schedule `protocol` by itself. A cancellation stands until the operators authorize a change
    /// again, or a newer protocol exists.
    pub fn may_raise_to(&self, protocol: Protocol) -> bool {
        let bars = |change: &Scheduled<Protocol>| {
            change.is_pending()
                || change.ending == Some(Ending::Cancelled) && change.to.version >= protocol.version
        };
        protocol.version > self.current.version && !self.change.as_ref().is_some_and(bars)
    }

    pub(crate) fn pending_mut(&mut self) -> Option<&mut Scheduled<Protocol>> {
        self.change.as_mut().filter(|change| change.is_pending())
    }
}

/// An upgrade that is authorized but not enacted.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pending {
    /// The authorized terms.
    pub upgrade: Upgrade,
    /// The number of the decision that authorized it.
    pub sequence: u64,
    /// The last block for its code, for readiness and for cancelling.
    pub deadline: Height,
    /// Whether the code is on chain.
    pub code_stored: bool,
    /// The layout that the stored code converts from.
    pub converts_from: Option<Layout>,
    /// Who is ready.
    pub reports: Reports,
}

/// An authorization that is no longer pending.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ended {
    /// How it stood at the end.
    pub pending: Pending,
    /// The block in which it ended.
    pub height: Height,
    /// How it ended.
    pub ending: Ending,
}

/// How an authorization ended.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Ending {
    /// It took effect.
    Enacted,
    /// The operators withdrew it.
    Cancelled,
    /// The deadline passed, for the reason given, and nothing changed.
    Lapsed(String),
}

impl System {
    /// The rules in force. In a draft, those of the block being built.
    pub fn rules(&self) -> &'static Rules {
        self.protocols.current.rules().expect("no state opens, and no block starts, without its rules")
    }

    /// The migration, while two layouts are stored.
    pub fn open_migration(&self) -> Option<&Migration> {
        self.migration.as_ref().filter(|migration| migration.is_open())
    }

    pub(crate) fn open_migration_mut(&mut self) -> Option<&mut Migration> {
        self.migration.as_mut().filter(|migration| migration.is_open())
    }

    /// The counters of the latest migration.
    pub fn progress(&self) -> Progress {
        self.migration.as_ref().map(|migration| migration.progress).unwrap_or_default()
    }

    /// The change of validators or operators that has not ended.
    pub fn pending_roster(&self) -> Option<&Scheduled<RosterChange>> {
        self.roster_change.as_ref().filter(|change| change.is_pending())
    }

    /// The pending changes, each with its deadline.
    pub(crate) fn authorizations(&self) -> impl Iterator<Item = (Authorization, Height)> {
        let kinds = [
            (ChangeKind::Upgrade, self.pending.as_ref().map(|it| (it.sequence, it.deadline))),
            (ChangeKind::Protocol, self.protocols.pending().map(|it| (it.sequence, it.deadline))),
            (ChangeKind::BlockTime, self.timing.pending().map(|it| (it.sequence, it.deadline))),
            (ChangeKind::Capacity, self.capacity.pending().map(|it| (it.sequence, it.deadline))),
            (ChangeKind::Roster, self.pending_roster().map(|it| (it.sequence, it.deadline))),
        ];
        kinds.into_iter().filter_map(|(change, pending)| {
            pending.map(|(decision, deadline)| (Authorization { change, decision }, deadline))
        })
    }

    /// What a cancellation without a target withdraws: the latest pending change that its signers could know of.
    pub(crate) fn latest_authorization(&self, drafted: u64) -> Option<(Authorization, Height)> {
        self.authorizations().filter(|(it, _)| it.decision < drafted).max_by_key(|(it, _)| it.decision)
    }

    /// What `validator` signs as the chain id in its next report on the change that decision `sequence` authorized.
    pub fn report_scope(&self, chain_id: &Hash, sequence: u64, validator: &PublicKey) -> Hash {
        let change =
            self.pending_roster().filter(|it| it.sequence == sequence && self.rules().dates_readiness);
        let confirms = change.is_some_and(|change| change.reports.is_unconfirmed(validator));
        if confirms { Readiness::confirming(chain_id) } else { *chain_id }
    }

    /// The epoch that the pending change would start, whether or not it is locked in.
    pub fn proposed_epoch(&self) -> Option<Epoch> {
        self.epoch.changed(&self.pending_roster()?.to).ok()
    }

    /// The reports on, and the ending of, the pending change other than an upgrade that this decision authorized.
    pub(crate) fn scheduled_mut(&mut self, sequence: u64) -> Option<(&mut Reports, &mut Option<Ending>)> {
        let protocol = self.protocols.change.as_mut().and_then(|change| change.pending_as(sequence));
        let timing = self.timing.change.as_mut().and_then(|change| change.pending_as(sequence));
        let capacity = self.capacity.change.as_mut().and_then(|change| change.pending_as(sequence));
        let roster = self.roster_change.as_mut().and_then(|change| change.pending_as(sequence));
        protocol.or(timing).or(capacity).or(roster)
    }

    fn start_epoch(&mut self, epoch: Arc<Epoch>) {
        if epoch.operators != self.epoch.operators {
            // The operators have changed, so open motions lose their approvals. Those who remain can send
            // theirs again.
            self.ballots.open.clear();
        }
        self.pending.iter_mut().for_each(|pending| pending.reports.keep(&epoch));
        self.protocols.pending_mut().into_iter().for_each(|change| change.reports.keep(&epoch));
        self.timing.pending_mut().into_iter().for_each(|change| change.reports.keep(&epoch));
        self.capacity.pending_mut().into_iter().for_each(|change| change.reports.keep(&epoch));
        self.roster_change.iter_mut().for_each(|change| change.ending = Some(Ending::Enacted));
        self.epoch = epoch;
    }

    /// Locks the pending change of roster in, if the old validators can end their epoch and the new ones can start theirs.
    fn lock_roster(&mut self) -> Result<(), String> {
        let Some(Scheduled { to, reports, .. }) = self.pending_roster() else { return Ok(()) };
        let next = self.epoch.changed(to)?;
        let absent =
            to.add_validators.iter().map(|it| it.validator.identity).find(|key| !reports.is_ready(key));
        let lack = reports.shortfall(&self.epoch).or(reports.shortfall(&next));
        lack.or(absent.map(|key| Reason::NewcomerNotReady.with(&[&key]))).map_or(Ok(()), Err)?;
        self.next_epoch = Some(Arc::new(next));
        Ok(())
    }

    /// Puts a protocol in force.
    pub(crate) fn adopt(&mut self, protocol: Protocol) -> Result<(), Unsupported> {
        if protocol.rules()?.concurrent_motions {
            self.ballots.allow_concurrent();
        }
        self.protocols.current = protocol;
        Ok(())
    }

    /// Starts block `height`: a pending block time, capacity, epoch, protocol and code take over if this is their height.
    /// The ledger has `items` items.
    pub(crate) fn enact(&mut self, founded: &Params, height: Height, items: u64) -> Result<(), Unsupported> {
        self.enact_timing(founded, height);
        self.enact_capacity(founded, height);
        if let Some(epoch) = self.next_epoch.take_if(|epoch| epoch.first_height == height) {
            self.start_epoch(epoch);
        }
        if let Some(change) = self.protocols.change.as_mut().filter(|change| change.starts_at(height)) {
            change.ending = Some(Ending::Enacted);
            let protocol = change.to;
            self.protocols.earlier.push((self.protocols.current, height));
            let was_bounded = self.rules().bounds_motions;
            self.adopt(protocol)?;
            if self.rules().bounds_motions && !was_bounded {
                self.bound_block_weight(founded);
            }
        }
        self.enact_code(height, items);
        Ok(())
    }

    /// The part of [`Self::enact`] that concerns the code.
    pub(crate) fn enact_code(&mut self, height: Height, items: u64) {
        let Some(pending) = self.pending.as_ref().filter(|pending| pending.upgrade.height == height) else {
            return;
        };
        let (upgrade @ Upgrade { code_hash, layout, ceiling, mode, .. }, converts_from) =
            (pending.upgrade, pending.converts_from);
        let inverses = self.provisional().filter(|_| mode == Mode::Return).map(|way| &way.inverses[..]);
        let converters = [&[code_hash], inverses.unwrap_or_default()].concat();
        self.lead_way_back(&upgrade, converts_from);
        self.lead_ownership(&upgrade, self.open_migration().is_some_and(|it| converts_from == Some(it.from)));
        let filing = self.lead_registers(&upgrade, converts_from);
        let binds_ceiling = self.rules().binds_latest_ceiling && ceiling != Default::default();
        if layout != self.layout {
            self.due.clear();
            self.writes_listed_from = None;
            // Before F, a return finds these in its layout already.
            let Progress { remaining, parked, .. } = self.progress();
            let items = items.saturating_sub(remaining + parked);
            self.migration = Some(Migration {
                from: self.layout,
                to: layout,
                old_code: self.code_hash,
                converters,
                enacted_at: height,
                finished_at: None,
                ceiling,
                pause: None,
                cursor: Cursor::Headers(Vec::new()),
                retry: None,
                progress: Progress { total: items, remaining: items, ..Progress::default() },
                jobs: Jobs::default(),
                reversible: 0,
                definers: Default::default(),
                ownership: Ownership::default(),
                filing,
            });
        } else if let Some(migration) = self.open_migration_mut() {
            if converts_from == Some(migration.from) {
                migration.repair(code_hash, ceiling);
            } else if binds_ceiling {
                migration.ceiling = ceiling;
            }
        }
        if let Some(migration) = self.open_migration_mut() {
            migration.settle(height);
        }
        (self.code_hash, self.layout) = (code_hash, layout);
        self.inform_migration();
        self.end(height, Ending::Enacted);
    }

    /// Ends block `height`: a change whose deadline it is lapses unless the network is ready.
    pub(crate) fn pass_deadline(&mut self, height: Height) {
        let (rules, validators) = (self.rules(), &self.epoch.clone());
        let lapse = |reason| Ending::Lapsed(rules.stored(reason));
        if let Some(change) = self.roster_change.as_mut().filter(|change| change.is_pending())
            && rules.dates_readiness
            && change.deadline == height + ROLL_CALL_BLOCKS
        {
            change.reports.call_roll();
        }
        if self.pending_roster().is_some_and(|change| change.deadline == height) {
            let ending = self.lock_roster().err().map(lapse);
            self.roster_change.iter_mut().for_each(|change| change.ending = ending.clone());
        }
        if let Some(change) = self.protocols.pending_mut().filter(|change| change.deadline == height) {
            change.ending = change.reports.shortfall(validators).map(lapse);
        }
        if let Some(change) = self.timing.pending_mut().filter(|change| change.deadline == height) {
            change.ending = change.reports.shortfall(validators).map(lapse);
        }
        if let Some(change) = self.capacity.pending_mut().filter(|change| change.deadline == height) {
            change.ending = change.reports.shortfall(validators).map(lapse);
        }
        let Some(pending) = self.pending.as_ref().filter(|pending| pending.deadline == height) else {
            return;
        };
        let lack = if pending.code_stored {
            self.unmet_need().or(pending.reports.shortfall(validators))
        } else {
            Some(Reason::NoCode.into())
        };
        if let Some(reason) = lack {
            self.end(height, lapse(reason));
        }
    }

    pub(crate) fn end(&mut self, height: Height, ending: Ending) {
        (self.pending_reverts, self.catalog.pending) = Default::default();
        self.ended = self.pending.take().map(|pending| Ended { pending, height, ending });
    }
}
