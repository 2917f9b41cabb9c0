//! The next block, before its content is known.

mod chunk;

use crate::{
    ApplyError, Conversion, Fault, Stager, State, Worked, all_signed,
    calls::due::{DueShare, Schedules},
    calls::intake::{Fate, LeftOut},
    calls::{Deferred, Traced},
    execution::Execution,
    ledger::Stored,
    migration::chunk::Aim,
    migration::stager::Census,
    migration::sweep::{Stage, Sweep},
    migration::unit::Units,
    records, weight,
};
use std::{iter, sync::Arc};
use stepwise_state::{Seal, Store};
use stepwise_types::{Block, Body, Hash, Header, Position, Receipts, Transaction, governance::Message};
use stepwise_vm::Runtime;

/// The work on a block that depends on its parent alone: enactment and the sweep.
///
/// It keeps the state after every move of the sweep, so it serves any proposal on the same parent. Clones are cheap.
#[derive(Clone)]
pub struct Draft {
    parent: State,
    runtime: Runtime,
    conversion: Option<Conversion>,
    /// In the order of their positions, from the one with no step.
    stages: Vec<Stage>,
    /// The end of a chunk that rewrites the most bytes, and whether its own keep to that under any protocol.
    farthest: Position,
    is_within_limits: bool,
    stager: Option<Stager>,
    is_tracing: bool,
    /// The most honest weight of a proposal's calls.
    honest_room: u64,
    /// The candidates that a proposal tries whatever the time.
    owed: usize,
}

/// The result of a block.
#[derive(Clone)]
pub struct Applied {
    /// The state after it, which nothing has made durable yet.
    pub state: State,
    /// One for each transaction, in order, and the postings.
    pub receipts: Receipts,
    /// The sweep's part of the header's weight.
    pub sweep_weight: u64,
    /// What the sweep has taken from the calls' room, from protocol 6 on.
    pub adoption_weight: u64,
    /// The scheduled calls' part of the header's weight.
    pub due_weight: u64,
    /// What its calls did.
    pub usage: weight::Usage,
    /// Their honest weight, under every protocol.
    pub calls_weight: u64,
    /// The most that they could have weighed beside its sweep.
    pub calls_room: u64,
    /// Each transaction's part of that, in order. Pools charge members by it.
    pub weights: Vec<u64>,
    /// The calls that succeeded, in order, if the draft was [tracing](Draft::tracing).
    pub trace: Vec<Traced>,
    /// The staged files that the state uses. It must not be committed once one has changed.
    pub staged: Seal,
}

impl Applied {
    /// Whether its calls have left under an eighth of their room.
    pub fn is_full(&self) -> bool {
        self.calls_weight >= self.calls_room / 8 * 7
    }

    /// Its transactions, and as many more as its scheduled calls weigh. For pacing only.
    pub fn calls(&self) -> u64 {
        self.receipts.len() as u64 + self.due_weight / weight::of_typical_transaction(self.state.rules())
    }
}

/// A leader's block.
pub struct Proposal {
    /// The block.
    pub block: Block,
    /// Its result.
    pub applied: Applied,
    /// The candidates that need an item that is parked or being converted, or are very heavy. They may
    /// run later.
    pub set_aside: Vec<Hash>,
}

/// Why a leader has no block.
#[derive(Debug)]
pub struct Unbuilt {
    /// What it met.
    pub fault: Fault,
    /// The candidates that were in the block by then, or had yet to run.
    pub transactions: Vec<Transaction>,
}

impl Draft {
    pub(crate) fn new(parent: &State) -> Result<Self, Fault> {
        let (system, mut tree) = (parent.with_giants(parent.next_system()?)?, parent.tree().tidy()?);
        if system.layout < parent.system().layout {
            // A return begins, and parked items have its layout.
            tree = records::without_parked(&tree)?;
        }
        let migration = system.open_migration();
        let conversion = migration.map(|migration| parent.conversion_of(migration)).transpose()?;
        let farthest = match migration.zip(conversion.as_ref()) {
            Some((migration, conversion)) => migration.farthest_end(&tree, conversion.unit())?,
            None => Position::HIGHEST,
        };
        Ok(Self {
            parent: parent.clone(),
            runtime: parent.compiled(&system.code_hash)?,
            conversion,
            stages: vec![Stage::new(tree, system)?],
            farthest,
            is_within_limits: false,
            stager: None,
            is_tracing: false,
            honest_room: u64::MAX,
            owed: 0,
        })
    }

    /// Has each step adopt what `stager` has staged by then. No result depends on it.
    pub fn adopting(self, stager: &Stager) -> Self {
        Self { stager: Some(stager.clone()), ..self }
    }

    /// Has a block's result list what each call writes.
    pub fn tracing(self) -> Self {
        Self { is_tracing: true, ..self }
    }

    /// Has a proposal keep to [`State::limits`] and to the most rewritten bytes, even if its protocol allows more. Other
    /// leaders' blocks need not.
    pub fn within_limits(self) -> Self {
        Self { honest_room: self.parent.limits().calls, is_within_limits: true, ..self }
    }

    /// Why a call of the operators would not succeed in this block, if it would not. Nothing is kept.
    pub fn refusal_of(&self, call: &str) -> Result<Option<String>, Fault> {
        self.execution(self.last(), self.parent.header().time_ms, None)?.refusal_of(call)
    }

    /// Has a proposal try so many of its first candidates even if it is no longer in time.
    pub fn owe(&mut self, candidates: usize) {
        self.owed = candidates;
    }

    /// The state that it builds on.
    pub fn parent(&self) -> &State {
        &self.parent
    }

    /// The steps computed so far.
    pub fn steps(&self) -> u32 {
        self.last().steps
    }

    /// About how many bytes of items the steps so far add to the commit. For pacing only.
    pub fn written_bytes(&self) -> u64 {
        self.last().bytes
    }

    /// The weight that the steps so far converted themselves, since it was not staged. For pacing only.
    pub fn unstaged_weight(&self) -> u64 {
        self.last().weight - self.last().adopted.weight
    }

    /// The rest of their weight. For pacing only.
    pub fn adopted_weight(&self) -> u64 {
        self.last().adopted.weight
    }

    /// Whether the next step would adopt nearly all that it passes. For pacing only.
    pub fn next_is_staged(&self) -> bool {
        let Stage { tree, system, .. } = self.last();
        let staged = |(stager, sweep): (&Stager, Sweep<'_>)| stager.ahead_of(tree, system, sweep.units, 1);
        self.stager.as_ref().zip(self.sweep()).and_then(staged).is_some_and(|staged| staged.steps > 0)
    }

    /// Whether a stager has yet to stage the next step.
    pub fn waits_for_staging(&self) -> bool {
        self.next_can_be_staged() && !self.next_is_staged()
    }

    /// Whether a stager can do the next step's work beforehand. For pacing only.
    pub fn next_can_be_staged(&self) -> bool {
        self.last().system.can_be_staged(self.parent.params().step_weight)
    }

    /// Whether new code takes over in this block.
    pub fn enacts(&self) -> bool {
        self.last().system.code_hash != self.parent.system().code_hash
    }

    /// Whether a call or a query waits for the next step, which goes to a large account.
    pub fn is_awaited(&self) -> bool {
        self.last().is_awaited()
    }

    /// Whether a block may have one more step than was computed.
    pub fn can_step(&self) -> bool {
        self.sweep().is_some_and(|sweep| match self.ends_at_key() {
            true => sweep.can_extend(self.last(), self.bounded(Aim::towards(&Position::HIGHEST, u32::MAX))),
            false => sweep.can_step(self.last()),
        })
    }

    /// Computes one more step, if [`Self::can_step`].
    pub fn step(&mut self) -> Result<(), Fault> {
        if self.ends_at_key() {
            self.extend(Aim::towards(&Position::HIGHEST, self.steps() + 1))?;
        } else if let Some(sweep) = self.sweep().filter(|_| self.can_step()) {
            let stage = sweep.step(self.last())?;
            self.stages.push(stage);
        }
        Ok(())
    }

    /// Whether the sweep of a block with this header would take too much memory if none of it were staged.
    pub fn is_heavy(&self, header: &Header) -> bool {
        header.sweep_steps > 0 && header.weight > self.last().system.block_weight
    }

    /// Computes up to `steps` steps for a caller that has no stager, and keeps their pages in `store` and not in
    /// memory. The parent must be that store's latest commit. `reached` is told how far each step has come.
    pub fn stage_steps(
        &mut self,
        steps: u32,
        store: &Store,
        reached: &mut dyn FnMut(&Position),
    ) -> Result<(), Fault> {
        self.stage_from(&self.parent.clone(), steps, store, reached)
    }

    fn stage_from(
        &mut self,
        committed: &State,
        steps: u32,
        store: &Store,
        reached: &mut dyn FnMut(&Position),
    ) -> Result<(), Fault> {
        let stager = self.stager.insert(Stager::new(store.clone())).clone();
        stager.set_awaited(true);
        while self.steps() < steps && self.can_step() {
            while self.waits_for_staging() && stager.work(committed, &|| ())? != Worked::Idle {}
            self.step()?;
            reached(&self.last().position);
        }
        Ok(())
    }

    /// Stages the steps of a block with this header, if it [is heavy](Self::is_heavy). The parent is the state that `store`
    /// has last `committed`, or its child.
    pub fn stage_if_heavy(
        mut self,
        header: &Header,
        committed: &State,
        store: &Store,
    ) -> Result<Self, Fault> {
        if self.is_heavy(header) {
            self.stage_from(committed, header.sweep_steps, store, &mut |_| ())?;
        }
        Ok(self)
    }

    /// Forgets the steps from the first that adopted from a file which has been changed since.
    pub fn drop_spoiled(&mut self) {
        self.stages.truncate(self.intact_stages().len());
    }

    /// Builds a block with at most `steps` of the computed steps, and as many candidates as fit, in
    /// order, while `in_time` holds. The candidates' signatures must have been checked. It runs no scheduled call.
    pub fn propose(
        &self,
        steps: u32,
        time_ms: u64,
        governance: Vec<Message>,
        candidates: Vec<Transaction>,
        in_time: &(dyn Fn() -> bool + Sync),
    ) -> Result<Proposal, Fault> {
        self.propose_with_late(steps, time_ms, governance, candidates, iter::empty(), (in_time, None))
            .map_err(|unbuilt| unbuilt.fault)
    }

    /// The same as [`Self::propose`]. Once the candidates have run it goes on to each `late` batch, while there is
    /// room and time. It first runs scheduled calls if they have a share.
    pub fn propose_with_late(
        &self,
        steps: u32,
        time_ms: u64,
        governance: Vec<Message>,
        mut candidates: Vec<Transaction>,
        late: impl Iterator<Item = Vec<Transaction>>,
        limits: (&(dyn Fn() -> bool + Sync), Option<DueShare<'_>>),
    ) -> Result<Proposal, Unbuilt> {
        let mut body = Body::default();
        self.fill(steps, time_ms, governance, (&mut candidates, &mut body), late, limits)
            .map_err(|fault| Unbuilt { fault, transactions: [body.transactions, candidates].concat() })
    }

    /// Moves transactions from `batch`, which the `late` ones refill, to `body`. After a fault, the two hold them all.
    fn fill(
        &self,
        steps: u32,
        time_ms: u64,
        mut governance: Vec<Message>,
        (batch, body): (&mut Vec<Transaction>, &mut Body),
        late: impl Iterator<Item = Vec<Transaction>>,
        (in_time, due): (&(dyn Fn() -> bool + Sync), Option<DueShare<'_>>),
    ) -> Result<Proposal, Fault> {
        let block_weight = self.last().system.block_weight;
        let wanted = weight::of_typical_transaction(self.parent.rules()).saturating_mul(batch.len() as u64);
        let (steps, intact) = (self.leaving_room(steps, wanted), self.intact_stages());
        let stage = &intact[intact.partition_point(|stage| stage.steps <= steps) - 1];
        let census = self.census();
        let mut execution =
            self.execution(stage, time_ms, census.as_deref())?.within(self.honest_room, self.owed);
        let mut set_aside = Vec::new();
        stage.system.ration_demands(&mut governance);
        body.governance = due.map_or(Ok(Vec::new()), |share| execution.due(share))?;
        body.governance.extend(execution.accepted(governance)?);

        // One very heavy call must not close the block to those behind it.
        let has_room = |fate: &Fate| match fate {
            Err(LeftOut::Deferred(Deferred::TooHeavy(weight))) => *weight > block_weight / 16,
            Err(LeftOut::NoRoom) => false,
            _ => true,
        };
        for next in iter::once(std::mem::take(batch)).chain(late.take_while(|_| in_time())) {
            *batch = next;
            let fates = execution.transactions(batch, &has_room, Some(in_time))?;
            let is_whole = fates.len() == batch.len() && fates.last().is_none_or(|(_, fate)| has_room(fate));
            body.transactions.reserve(fates.len());
            for (transaction, (id, fate)) in batch.drain(..).zip(fates) {
                match fate {
                    Ok(()) => body.transactions.push(transaction),
                    Err(LeftOut::Deferred(_)) if has_room(&fate) => set_aside.push(id),
                    Err(_) => {}
                }
            }
            if !is_whole {
                break;
            }
        }
        // No call affects a demand, and no demand a call, so they may as well be added last.
        body.governance.extend(execution.accepted(execution.demands())?);
        let names_end = self.ends_at_key() && stage.steps > 0;
        body.governance.extend(names_end.then(|| Message::Sweep(stage.position.clone())));
        let (applied, body) = (execution.finish(stage.steps, time_ms, body)?, std::mem::take(body));
        Ok(Proposal { block: Block { header: applied.state.header().clone(), body }, applied, set_aside })
    }

    /// Whether another leader's block has no message that this node would leave out for its harm. It runs no step.
    pub fn is_harmless(&self, block: &Block) -> Result<bool, Fault> {
        let mut execution = self.execution(&self.stages[0], block.header.time_ms, None)?;
        for message in
            block.body.governance.iter().filter(|it| !matches!(it, Message::Due(_) | Message::Sweep(_)))
        {
            if !execution.is_harmless(message)? {
                return Ok(false);
            }
            // Its validity is judged with the whole block.
            let _ = execution.message(message)?;
        }
        Ok(true)
    }

    /// Runs another node's block, and checks it against its header.
    pub fn apply(&mut self, block: &Block) -> Result<Applied, ApplyError> {
        if !all_signed(self.parent.chain_id(), &block.body.transactions) {
            return Err(ApplyError::Invalid("a transaction's signature does not hold".into()));
        }
        self.apply_signed(block, || ())
    }

    /// The same as [`Self::apply`], for a caller that checks the signatures itself. It calls
    /// `before_roots` once the transactions have run, which is as far as a leader's `in_time` reaches.
    pub fn apply_signed(
        &mut self,
        block: &Block,
        before_roots: impl FnOnce(),
    ) -> Result<Applied, ApplyError> {
        let applied = self.run(block, before_roots)?;
        match applied.state.header() {
            ours if *ours == block.header => Ok(applied),
            ours => {
                Err(ApplyError::Mismatch { ours: ours.clone().into(), stated: block.header.clone().into() })
            }
        }
    }

    /// What a block runs to here, whatever its header states. It is for explaining a mismatch, and
    /// checks no transaction's signature.
    pub fn result_of(&mut self, block: &Block) -> Result<Applied, ApplyError> {
        self.run(block, || ())
    }

    fn run(&mut self, block: &Block, before_roots: impl FnOnce()) -> Result<Applied, ApplyError> {
        let Block { header, body } = block;
        if header.parent != self.parent.header().hash() || header.height != self.parent.height() + 1 {
            return Err(ApplyError::Invalid(format!("it does not follow block {}", self.parent.height())));
        }
        let index = self.sweep_of(block)?;
        let (stage, census) = (&self.stages[index], self.census());
        let mut execution = self.execution(stage, header.time_ms, census.as_deref())?;
        for message in &body.governance[..body.governance.len() - block.chunk_end().iter().len()] {
            let added = execution.message(message)?;
            added.map_err(|error| ApplyError::Invalid(format!("a governance message: {error}")))?;
        }
        if let Some((id, Err(left_out))) =
            execution.transactions(&body.transactions, &Result::is_ok, None)?.pop()
        {
            return Err(ApplyError::Invalid(format!("transaction {id}: {left_out}")));
        }
        before_roots();
        Ok(execution.finish(stage.steps, header.time_ms, body)?)
    }

    /// Transactions go first: cuts `steps` until they have the `wanted` weight, but keeps some.
    pub fn leaving_room(&self, steps: u32, wanted: u64) -> u32 {
        let (wanted, conversion) = (wanted.min(self.last().system.block_weight), self.conversion.as_ref());
        let fitting = self.stages.partition_point(|stage| stage.call_weight(conversion) >= wanted) - 1;
        self.stages[fitting].steps.max(self.kept_steps()).min(steps).min(self.steps())
    }

    /// The stages before the first that adopted from a file which has been changed since.
    fn intact_stages(&self) -> &[Stage] {
        &self.stages[..self.stages.partition_point(|stage| stage.adopted.seal.check().is_ok())]
    }

    fn census(&self) -> Option<Arc<Census>> {
        self.stager.as_ref()?.census(&self.parent)
    }

    fn execution<'a>(
        &'a self,
        stage: &'a Stage,
        time_ms: u64,
        census: Option<&'a Census>,
    ) -> Result<Execution<'a>, Fault> {
        let stage = self.closed(stage)?;
        let stored = Stored {
            tree: &stage.tree,
            layout: stage.system.layout,
            conversion: self.conversion.as_ref(),
            step_weight: self.parent.params().step_weight,
            defers_entries: stage.system.rules().defers_entries,
            census,
        };
        let schedules = Schedules::new(&self.stages[0].system, time_ms);
        Ok(Execution::new(&self.parent, stage, &self.runtime, stored, schedules)?.tracing(self.is_tracing))
    }

    fn sweep(&self) -> Option<Sweep<'_>> {
        let (step_weight, height) = (self.parent.params().step_weight, self.parent.height() + 1);
        let units = Units { conversion: self.conversion.as_ref()?, step_weight, give_way: &|| () };
        let staged = self.stager.as_ref().and_then(|stager| stager.table(&self.last().system, step_weight));
        Some(Sweep { units, height, staged: staged.unwrap_or_default() })
    }

    fn last(&self) -> &Stage {
        self.stages.last().expect("stage 0 is always there")
    }
}
