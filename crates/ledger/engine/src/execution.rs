//! One block being run, after its sweep. A leader and its followers use the same code: the leader
//! drops what is left out here, and a follower refuses a block that holds any such thing.

use crate::{
    Applied, Fault, MessageError, State, System,
    calls::due::{DueShare, Schedules},
    calls::former_owners::Watch,
    calls::intake::{Fate, Intake, Terms},
    calls::{Calls, Logic, payment_ids},
    governance::Governance,
    governance::caution::{caution, check_outdated},
    governance::write_list::WriteList,
    ledger::{Replaced, Stored},
    migration::Count,
    migration::handovers::Handovers,
    migration::sweep::Stage,
    records::{self, Changes},
};
use stepwise_state::{Range, Seal};
use stepwise_types::{
    Body, Hash, Header, Outcome, Receipts, Transaction, encode,
    governance::{Action, Decision, Message},
    limits::{MAX_GOVERNANCE_BYTES, MAX_GOVERNANCE_MESSAGES},
    receipts_hash,
};
use stepwise_vm::{Block, Runtime, Signer};

pub(crate) struct Execution<'a> {
    parent: &'a State,
    staged: &'a Seal,
    governance: Governance<'a>,
    system: System,
    changes: Changes,
    runtime: &'a Runtime,
    stored: Stored<'a>,
    calls: Calls<'a>,
    schedules: Schedules,
    sweep_weight: u64,
    adoption_weight: u64,
    due_weight: u64,
    messages: usize,
    message_bytes: usize,
    intake: Intake,
}

impl<'a> Execution<'a> {
    pub fn new(
        parent: &'a State,
        stage: &'a Stage,
        runtime: &'a Runtime,
        stored: Stored<'a>,
        schedules: Schedules,
    ) -> Result<Self, Fault> {
        let definers = stage.system.catalog.current.compiled(|hash| parent.compiled(hash))?;
        let block = Block { height: parent.height() + 1, time_ms: schedules.time_ms };
        let inverse = stage.system.inverse(|hash| parent.compiled(hash))?;
        let logic = Logic { runtime, rules: stage.system.rules(), inverse, definers };
        let room = stage.call_weight(stored.conversion).min(stage.system.valid_call_weight(parent.params()));
        let mut calls = Calls::new(logic, stored, parent.params(), block, room)?;
        calls.tally.write_list = WriteList::of(&stage.system);
        calls.watch = Watch::new(parent, &stage.system)?;
        if stored.conversion.is_none() && stage.system.pending.as_ref().is_some_and(|it| it.code_stored) {
            calls.ledger.reach.reads = Some(crate::Reads::of(stored.tree));
        }
        Ok(Self {
            parent,
            governance: parent.next_governance(),
            system: stage.system.clone(),
            changes: Changes::default(),
            runtime,
            stored,
            calls,
            schedules,
            sweep_weight: stage.weight,
            adoption_weight: stage.adoption_weight(),
            due_weight: 0,
            staged: &stage.adopted.seal,
            messages: 0,
            message_bytes: 0,
            intake: Intake::new(),
        })
    }

    /// Has the result list what each call writes.
    pub fn tracing(mut self, is_tracing: bool) -> Self {
        self.calls.tally.trace = is_tracing.then(Vec::new);
        self
    }

    /// Has a leader's block take calls of this honest weight at most, and try the first `owed` whatever the time.
    pub fn within(mut self, honest_weight: u64, owed: usize) -> Self {
        (self.calls.tally.honest_room, self.intake.owed) = (honest_weight, owed);
        self
    }

    /// Adds a governance message, or says why it is left out.
    pub fn message(&mut self, message: &Message) -> Result<Result<(), MessageError>, Fault> {
        if let Message::Due(due) = message {
            let before = self.calls.tally.weight;
            let followed = self.schedules.follow(due, &mut self.system, &mut self.calls)?;
            self.due_weight += self.calls.tally.weight - before;
            return Ok(followed.map_err(MessageError::Invalid));
        }
        let bytes = self.message_bytes + encode(message).len();
        // The end of the sweep has a place of its own.
        let places = MAX_GOVERNANCE_MESSAGES
            - usize::from(self.system.rules().ends_chunks_at_keys && self.stored.conversion.is_some());
        if self.messages >= places || bytes > MAX_GOVERNANCE_BYTES {
            return Ok(Err(MessageError::Early("the block's share for governance is full".into())));
        }
        if self.system.rules().keeps_upgrade_terms
            && let Err(refusal) = crate::governance::schedule::terms::check(&self.system, message)
        {
            return Ok(Err(refusal));
        }
        let checked = match self.governance.check(&self.system, &self.stored, message)? {
            Ok(checked) => checked,
            Err(error) => return Ok(Err(error)),
        };
        if let Message::Approval(approval) = message
            && matches!(approval.motion.action, Action::Call(_))
            && self.system.rules().voids_twin_calls
            && let twin @ Err(_) = check_outdated(&self.system, |it| self.decision(it), &approval.motion)?
        {
            return Ok(twin);
        }
        let mut call_failure = None;
        if let Some(call) = self.governance.call(&self.system, message) {
            match self.calls.run_for(message, self.stored.tree, call)? {
                Ok(Outcome::Succeeded) => {}
                Ok(Outcome::Failed(reason)) => call_failure = Some(reason),
                Err(deferred) => return Ok(Err(MessageError::Early(deferred.to_string()))),
            }
        }
        self.governance.apply(&mut self.system, &mut self.changes, checked, call_failure);
        self.messages += 1;
        self.message_bytes = bytes;
        Ok(Ok(()))
    }

    /// Why a call of the operators would not succeed here, if it would not.
    pub fn refusal_of(mut self, call: &str) -> Result<Option<String>, Fault> {
        Ok(match self.calls.run_alone(Signer::Operators, call)? {
            Ok(Outcome::Succeeded) => None,
            Ok(Outcome::Failed(reason)) => Some(reason),
            Err(deferred) => Some(deferred.to_string()),
        })
    }

    /// Starts a leader's block with its scheduled calls, and gives their messages. They leave half the weight.
    pub fn due(&mut self, share: DueShare<'_>) -> Result<Vec<Message>, Fault> {
        let share = DueShare { weight: share.weight.min(self.calls.tally.room / 2), ..share };
        let dues = self.schedules.lead(share, &mut self.system, &mut self.calls)?;
        (self.messages, self.due_weight) = (dues.len(), self.calls.tally.weight);
        Ok(dues.into_iter().map(Message::Due).collect())
    }

    /// Adds those messages that a leader's block can hold without harm, and gives them.
    pub fn accepted(&mut self, messages: impl IntoIterator<Item = Message>) -> Result<Vec<Message>, Fault> {
        let mut accepted = Vec::new();
        for message in messages {
            if self.is_harmless(&message)? && self.message(&message)?.is_ok() {
                accepted.push(message);
            }
        }
        Ok(accepted)
    }

    /// Whether a message would do no harm as the block's next one.
    pub fn is_harmless(&self, message: &Message) -> Result<bool, Fault> {
        let decision = |number| self.decision(number);
        let keeps_terms = crate::governance::schedule::terms::check(&self.system, message);
        Ok(caution(&self.system, decision, message)?
            .and(keeps_terms)
            .and(self.parent.check_hold(message)?)
            .is_ok())
    }

    fn decision(&self, number: u64) -> Result<Option<Decision>, Fault> {
        self.changes.decision_over(self.parent.tree(), number)
    }

    /// Asks for each large account for which a call was left out.
    pub fn demands(&self) -> Vec<Message> {
        self.calls.tally.awaited.iter().cloned().map(|account| self.system.ask_for(account)).collect()
    }

    /// Adds the block's transactions, whose signatures hold, as [`Intake::offer`] does. It stops when `goes_on`
    /// says so of a fate, or once a leader is no longer `in_time`.
    pub fn transactions(
        &mut self,
        transactions: &[Transaction],
        goes_on: &(dyn Fn(&Fate) -> bool + Sync),
        in_time: Option<&(dyn Fn() -> bool + Sync)>,
    ) -> Result<Vec<(Hash, Fate)>, Fault> {
        let terms = Terms {
            parent: self.parent,
            runtime: self.runtime,
            goes_on,
            in_time,
            due_weight: self.due_weight,
        };
        self.intake.offer(transactions, &mut self.calls, terms)
    }

    /// Stores the block's writes and computes its header.
    pub fn finish(self, sweep_steps: u32, time_ms: u64, body: &Body) -> Result<Applied, Fault> {
        let Self { parent, governance, mut system, mut changes, mut calls, intake, .. } = self;
        let (height, calls_weight, trace) = (governance.height, calls.tally.weight, calls.tally.trace.take());
        let (usage, honest_weight) = (calls.tally.usage, calls.tally.honest_weight);
        let calls_room = calls.tally.room.min(system.call_limit(parent.params().block_time_ms));
        let receipts = Receipts { list: intake.receipts, postings: calls.tally.journal.take() };
        if let Some(watch) = &calls.watch {
            let rewritten = calls.ledger.rewritten(std::mem::take(&mut calls.tally.rewritten));
            watch.record(&mut changes, parent, &system, &rewritten)?;
        }
        if system.rules().lists_writes_in_correction {
            WriteList::record(calls.tally.write_list.take(), &mut changes, self.stored.tree, &system)?;
        }
        *parent.reads.lock() = calls.ledger.reach.reads.take();
        let Stored { tree: swept, conversion, step_weight, .. } = self.stored;
        let of_receipts = || (receipts_hash(&receipts), parent.recent.after(height, &receipts));
        let with_ids = if usage.payment_ids > 0 { &body.transactions[..] } else { &[] };
        let payments = || payment_ids::record(swept, parent, time_ms, with_ids, &receipts);
        let ((payments, (body_hash, (receipts_hash, recent))), written) = rayon::join(
            || rayon::join(payments, || rayon::join(|| body.hash(), of_receipts)),
            || calls.finish(),
        );
        let (mut written, (with_payments, payment_keys)) = (written?, payments?);
        written.tree = written.tree.with_range_of(Range::System, &with_payments);

        if let Some(handovers) = conversion.and_then(|it| Handovers::of(it, swept, step_weight)) {
            handovers
                .list_written(&Vec::from_iter(written.old.iter().map(|it| &it.key[..])), &mut changes)?;
        }
        if let Some(migration) = system.open_migration_mut() {
            for Replaced { key, items, is_deleted } in &written.old {
                // A repair can make a parked item usable before the sweep comes back to it.
                let is_parked = migration.progress.parked > 0 && records::is_parked(&written.tree, key)?;
                if is_parked {
                    changes.parked(key, None);
                }
                let from = if is_parked { Count::Parked } else { Count::Remaining };
                migration.count(*items, from, if *is_deleted { Count::Deleted } else { Count::OnAccess })?;
            }
            migration.enter(&mut written.tree, written.entering.into())?;
            migration.settle(height);
        }
        let with_outcomes = if usage.outcomes > 0 { &body.transactions[..] } else { &[] };
        let by_identity = crate::calls::long_lived::record(&mut changes, parent, with_outcomes, &receipts)?;
        if system.rules().lists_past_code && system.code_hash != parent.system().code_hash {
            changes.past_code(&parent.system().code_hash);
        }
        crate::queries::links::record(&mut changes, system.rules(), parent.header());
        system.ballots.expire(height);
        system.pass_deadline(height);
        changes.system(&written.tree, &system)?;
        let tree = changes.apply(&written.tree)?;

        let header = Header {
            height,
            parent: parent.header().hash(),
            time_ms,
            sweep_steps,
            body_hash,
            receipts_hash,
            system_root: tree.root(Range::System),
            ledger_root: tree.ledger_root(),
            code_hash: system.code_hash,
            weight: self.sweep_weight + calls_weight,
            migration: system.progress(),
        };
        let state = parent.child(tree, header, system, recent, (by_identity, payment_keys))?;
        Ok(Applied {
            state,
            receipts,
            sweep_weight: self.sweep_weight,
            adoption_weight: self.adoption_weight,
            due_weight: self.due_weight,
            usage,
            calls_weight: honest_weight,
            calls_room,
            weights: intake.weights,
            trace: trace.unwrap_or_default(),
            staged: self.staged.clone(),
        })
    }
}
