//! One block being run, after its sweep. A leader and its followers use the same code: the leader
//! drops what is left out here, and a follower refuses a block that holds any such thing.

use crate::{
    Applied, Fault, MessageError, Rejection, State, System, WriteLimit,
    calls::due::{DueShare, Schedules},
    calls::former_owners::Watch,
    calls::numbering::Numbering,
    calls::{BATCH, Batch, Calls, Deferred, Logic, Preparer, held},
    governance::Governance,
    governance::caution::{caution, check_outdated},
    governance::write_list::WriteList,
    ledger::{Replaced, Stored},
    migration::Count,
    migration::handovers::Handovers,
    migration::sweep::Stage,
    records::{self, Changes},
    weight,
};
use rayon::prelude::*;
use std::{collections::BTreeSet, iter};
use stepwise_state::{Range, Seal};
use stepwise_types::{
    Body, Hash, Header, Outcome, Receipt, Receipts, Rules, Transaction, encode,
    governance::{Action, Decision, Message},
    limits::{MAX_GOVERNANCE_BYTES, MAX_GOVERNANCE_MESSAGES},
    receipts_hash,
};
use stepwise_vm::{Block, Runtime};

/// A batch ends once its calls have so many bytes for each that it could hold. They are read before any is timed.
const BATCH_BYTES_PER_CALL: usize = 512;

/// In a fold, a batch ends once its accounts weigh this many steps. They are converted before any call is
/// weighed, so nothing else bounds that work and its memory.
const BATCH_STEPS: u64 = 3;

/// A leader runs calls of the weight of so many transfers whatever the time, so that a slow one still makes progress.
const UNTIMED_CALLS: u64 = 500;

/// Why a transaction is not in the block.
#[derive(Debug, thiserror::Error)]
pub(crate) enum LeftOut {
    #[error(transparent)]
    Rejected(Rejection),
    #[error("it has run already")]
    Repeated,
    #[error("the block's transactions would pass its limit of bytes")]
    NoRoom,
    #[error(transparent)]
    Deferred(Deferred),
}

/// Whether a transaction went into the block.
pub(crate) type Fate = Result<(), LeftOut>;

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
    due_weight: u64,
    messages: usize,
    message_bytes: usize,
    transaction_bytes: usize,
    /// What storing the outcomes of long-lived transactions will write.
    outcome_bytes: u64,
    write_limit: WriteLimit,
    /// The places of the receipts, by id.
    ids: Numbering,
    /// The identities of the long-lived transactions among them.
    identities: BTreeSet<Hash>,
    receipts: Vec<Receipt>,
    /// The honest weight of each.
    weights: Vec<u64>,
}

/// A batch of transactions, as far as the parent block decides about them.
struct Checked<'t> {
    batch: &'t [Transaction],
    fates: Vec<(Hash, Fate)>,
    runnable: Batch<'t>,
}

impl<'t> Checked<'t> {
    /// Takes a batch off the front of `rest`.
    fn take(
        parent: &State,
        rules: &Rules,
        preparer: &mut Preparer<'_>,
        rest: &mut &'t [Transaction],
    ) -> Result<Self, Fault> {
        let mut bytes = 0;
        let fits = |transaction: &&Transaction| {
            let had_room = bytes < BATCH.max(preparer.width) * BATCH_BYTES_PER_CALL;
            bytes += transaction.call.len();
            had_room
        };
        let batch = &rest[..rest.iter().take(preparer.width).take_while(fits).count()];
        let mut fates: Vec<_> = (batch.par_iter().with_min_len(64))
            .map(|transaction| {
                let id = transaction.id(parent.chain_id());
                let fate = match parent.check_envelope(transaction) {
                    Ok(()) if parent.try_has_run(&id, transaction)? => Err(LeftOut::Repeated),
                    checked => checked.map_err(LeftOut::Rejected),
                };
                Ok((id, fate))
            })
            .collect::<Result<_, Fault>>()?;
        let texts = Vec::from_iter(batch.iter().map(|transaction| transaction.call.as_str()));
        for ((_, fate), is_held) in
            fates.iter_mut().zip(held(parent.holds(), rules, preparer.runtime, &texts)?)
        {
            if is_held && fate.is_ok() {
                *fate = Err(LeftOut::Deferred(Deferred::Held));
            }
        }
        let runnable = batch.iter().zip(&fates).filter(|(_, (_, fate))| fate.is_ok());
        let calls: Vec<_> = runnable.map(|(transaction, _)| transaction).collect();
        let runnable = preparer.prepare(&calls, parent.params().step_weight.saturating_mul(BATCH_STEPS))?;
        let end = (0..fates.len()).filter(|index| fates[*index].1.is_ok()).nth(runnable.len());
        fates.truncate(end.unwrap_or(batch.len()));
        *rest = &rest[fates.len()..];
        Ok(Self { batch: &batch[..fates.len()], fates, runnable })
    }
}

impl<'a> Execution<'a> {
    pub fn new(
        parent: &'a State,
        stage: &'a Stage,
        runtime: &'a Runtime,
        stored: Stored<'a>,
        schedules: Schedules,
    ) -> Result<Self, Fault> {
        let definers = stage.system.v4.catalog.current.compiled(|hash| parent.compiled(hash))?;
        let block = Block { height: parent.height() + 1, time_ms: schedules.time_ms };
        let inverse = stage.system.inverse(|hash| parent.compiled(hash))?;
        let logic = Logic { runtime, rules: stage.system.rules(), inverse, definers };
        let mut calls = Calls::new(logic, stored, block, stage.call_weight(stored.conversion))?;
        calls.write_list = WriteList::of(&stage.system);
        calls.watch = Watch::new(parent, &stage.system)?;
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
            due_weight: 0,
            staged: &stage.adopted.seal,
            messages: 0,
            message_bytes: 0,
            transaction_bytes: 0,
            outcome_bytes: 0,
            write_limit: WriteLimit::NONE,
            ids: Numbering::default(),
            identities: BTreeSet::new(),
            receipts: Vec::new(),
            weights: Vec::new(),
        })
    }

    /// Has the result list what each call writes.
    pub fn tracing(mut self, is_tracing: bool) -> Self {
        self.calls.trace = is_tracing.then(Vec::new);
        self
    }

    /// Has a leader's block take no transaction past this limit.
    pub fn limited(self, write_limit: WriteLimit) -> Self {
        Self { write_limit, ..self }
    }

    /// Has a leader's block take calls of this honest weight at most.
    pub fn within(mut self, honest_weight: u64) -> Self {
        self.calls.honest_room = honest_weight;
        self
    }

    fn written_bytes(&self) -> u64 {
        self.transaction_bytes as u64 + self.outcome_bytes + self.calls.written_bytes()
    }

    /// Adds a governance message, or says why it is left out.
    pub fn message(&mut self, message: &Message) -> Result<Result<(), MessageError>, Fault> {
        if let Message::Due(due) = message {
            let before = self.calls.weight;
            let followed = self.schedules.follow(due, &mut self.system, &mut self.calls)?;
            self.due_weight += self.calls.weight - before;
            return Ok(followed.map_err(MessageError::Invalid));
        }
        let bytes = self.message_bytes + encode(message).len();
        if self.messages == MAX_GOVERNANCE_MESSAGES || bytes > MAX_GOVERNANCE_BYTES {
            return Ok(Err(MessageError::Early("the block's share for governance is full".into())));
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

    /// Starts a leader's block with its scheduled calls, and gives their messages. They leave half the weight.
    pub fn due(&mut self, share: DueShare<'_>) -> Result<Vec<Message>, Fault> {
        let share = DueShare { weight: share.weight.min(self.calls.room / 2), ..share };
        let dues = self.schedules.lead(share, &mut self.system, &mut self.calls)?;
        (self.messages, self.due_weight) = (dues.len(), self.calls.weight);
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
        Ok(caution(&self.system, decision, message)?.and(self.parent.check_hold(message)?).is_ok())
    }

    fn decision(&self, number: u64) -> Result<Option<Decision>, Fault> {
        self.changes.decision_over(self.parent.tree(), number)
    }

    /// Asks for each large account for which a call was left out.
    pub fn demands(&self) -> Vec<Message> {
        self.calls.awaited.iter().cloned().map(|account| self.system.ask_for(account)).collect()
    }

    /// Adds the block's transactions, whose signatures hold, and gives each one's id and fate. It stops
    /// when `goes_on` says so of a fate, or once `in_time` does not hold. That is first asked after the first
    /// batch or the weight of [`UNTIMED_CALLS`], whichever ends sooner.
    ///
    /// Calls are settled one after another, so the other cores prepare the next batch meanwhile.
    pub fn transactions(
        &mut self,
        transactions: &[Transaction],
        goes_on: impl Fn(&Fate) -> bool + Sync,
        in_time: &(dyn Fn() -> bool + Sync),
    ) -> Result<Vec<(Hash, Fate)>, Fault> {
        let (parent, mut preparer) = (self.parent, Preparer::new(self.runtime, self.stored));
        // Growing these would copy them again and again, while the other cores wait.
        self.ids.reserve(transactions.len(), |at| &self.receipts[at].id.0);
        self.receipts.reserve(transactions.len());
        self.calls.reserve(transactions.len());
        preparer.reserve(transactions.len());
        let (mut rest, rules) = (transactions, self.system.rules());
        let mut batches = iter::from_fn(|| {
            (!rest.is_empty()).then(|| Checked::take(parent, rules, &mut preparer, &mut rest))
        });
        let (mut fates, mut next) = (Vec::with_capacity(transactions.len()), batches.next());
        let untimed = self.due_weight + UNTIMED_CALLS * weight::of_typical_transaction(self.system.rules());
        while let Some(batch) = next {
            let is_due =
                |fate: &Fate, weight| goes_on(fate) && (fates.is_empty() && weight < untimed || in_time());
            let batch = batch?;
            let end = fates.len() + batch.batch.len();
            let ran;
            (ran, next) = rayon::join(|| self.run(batch, is_due), || batches.next());
            fates.extend(ran?);
            if fates.len() < end || !fates.last().is_some_and(|(_, fate)| goes_on(fate)) || !in_time() {
                break;
            }
        }
        Ok(fates)
    }

    fn run(
        &mut self,
        checked: Checked<'_>,
        goes_on: impl Fn(&Fate, u64) -> bool,
    ) -> Result<Vec<(Hash, Fate)>, Fault> {
        let Checked { batch, fates: checked, runnable } = checked;
        let (mut calls, most_bytes) =
            (self.calls.load(runnable)?, self.system.rules().max_transactions_bytes);
        let mut fates = Vec::with_capacity(batch.len());
        for (transaction, (id, mut fate)) in batch.iter().zip(checked) {
            if fate.is_ok() {
                let bytes = self.transaction_bytes + transaction.encoded_size();
                let identity = self.parent.second_name(transaction);
                fate = if self.holds(&identity.unwrap_or(id)) {
                    self.calls.skip(&mut calls)?;
                    Err(LeftOut::Repeated)
                } else if bytes > most_bytes
                    || self.write_limit.is_reached(self.receipts.len(), self.written_bytes())
                {
                    self.calls.skip(&mut calls)?;
                    Err(LeftOut::NoRoom)
                } else {
                    let before = self.calls.honest_weight;
                    let ran = self.calls.run(&mut calls)?;
                    ran.map_err(LeftOut::Deferred).map(|outcome| {
                        self.weights.push(self.calls.honest_weight - before);
                        self.transaction_bytes = bytes;
                        self.identities.extend(identity);
                        self.outcome_bytes += transaction.starts.map_or(0, |_| Range::System.page_bytes());
                        self.receipts.push(Receipt { id, expires: transaction.expires, outcome });
                        self.ids.insert(self.receipts.len() - 1, |at| &self.receipts[at].id.0);
                    })
                };
            }
            let goes_on = goes_on(&fate, self.calls.weight);
            fates.push((id, fate));
            if !goes_on {
                break;
            }
        }
        Ok(fates)
    }

    /// Whether the block has a transaction with this id or identity.
    fn holds(&self, name: &Hash) -> bool {
        self.ids.find(&name.0, |at| &self.receipts[at].id.0).is_some() || self.identities.contains(name)
    }

    /// Stores the block's writes and computes its header.
    pub fn finish(self, sweep_steps: u32, time_ms: u64, body: &Body) -> Result<Applied, Fault> {
        let written_bytes = self.written_bytes();
        let Self { parent, governance, mut system, mut changes, mut calls, receipts, .. } = self;
        let (height, calls_weight, trace) = (governance.height, calls.weight, calls.trace.take());
        let (usage, honest_weight) = (calls.usage, calls.honest_weight);
        let receipts = Receipts { list: receipts, postings: calls.journal.take() };
        if let Some(watch) = &calls.watch {
            watch.record(&mut changes, parent, &system, &calls.ledger.rewritten())?;
        }
        if system.rules().lists_writes_in_correction {
            WriteList::record(calls.write_list.take(), &mut changes, self.stored.tree, &system)?;
        }
        let Stored { tree: swept, conversion, step_weight, .. } = self.stored;
        let (written, (body_hash, receipts_hash)) =
            rayon::join(|| calls.finish(), || (body.hash(), receipts_hash(&receipts)));
        let mut written = written?;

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
        let by_identity =
            crate::calls::long_lived::record(&mut changes, parent, &body.transactions, &receipts)?;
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
        let state = parent.child(tree, header, system, &receipts, by_identity)?;
        Ok(Applied {
            state,
            receipts,
            sweep_weight: self.sweep_weight,
            due_weight: self.due_weight,
            usage,
            calls_weight: honest_weight,
            weights: self.weights,
            common_calls: crate::size::in_calls(&body.transactions),
            written_bytes,
            trace: trace.unwrap_or_default(),
            staged: self.staged.clone(),
        })
    }
}
