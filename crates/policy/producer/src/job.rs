//! All the work that blocks take. A job owns what it works on, so it can run on any thread.

use crate::{
    Built, Commit, Disagreement, Effort, Machine, Offer, Work,
    forks::Fork,
    machine::timed,
    pace::{Limiter, Measured, Orders, Pace, Probe, Step},
    probe::probe,
    sift::{Parts, sift},
    staging::{Aim, Piece, stage},
};
use std::{iter, sync::Arc, time::Duration};
use stepwise_engine::{
    Applied, ApplyError, Draft, DueShare, Fault, Signatures, Staged, Stager, State, Unbuilt, size, weight,
};
use stepwise_types::{Block, Hash, Seal};

/// A job that runs steps ahead ends after this long, so that a proposal does not wait for many.
const SLICE: Duration = Duration::from_millis(20);

/// Work that may block.
pub struct Job(pub(crate) Box<Task>);

/// The end of a job, for [`crate::Event::Done`].
pub struct Done(pub(crate) Box<Result<Outcome, Fault>>);

pub(crate) enum Task {
    Probe(State, u64),
    /// Starts the draft on a block.
    Open(State, Stager),
    Prepare(Ahead, Pace, Unstaged),
    Build(Ahead, Offer, Orders),
    Screen(Ahead, Screening, Unstaged),
    Run {
        ahead: Ahead,
        block: Arc<Block>,
        is_final: bool,
        unstaged: Unstaged,
    },
    Commit(Storing),
    Free(Vec<Fork>),
    Stage(State, Stager, Aim),
}

pub(crate) enum Outcome {
    Probed(Probe),
    Drafted(Ahead),
    /// No more steps are wanted now. It comes with how many are staged.
    Prepared(Ahead, Staged),
    Screened(Ahead, bool),
    Built(Ahead, Executed, Built),
    /// The block's steps are not staged yet.
    Waits(Ahead),
    Ran(Ahead, Result<Executed, Disagreement>),
    Stored(State, Work, Measured),
    NotStored,
    /// A staged file was damaged after the final block had adopted from it.
    Spoiled(Arc<Block>, Option<Seal>),
    Nothing,
    Staged(Piece),
}

/// What becomes of a step that could be staged, and is not.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Unstaged {
    Waits,
    /// The stager cannot help, so the block converts it.
    IsSwept,
}

/// What decides the first vote for a proposal.
pub(crate) struct Screening {
    pub steps: u32,
    /// How many of them this node would wait for, and how many it could sweep in the block if it had to.
    pub most_awaited: u32,
    pub most_swept: u32,
}

/// The next block's sweep, as far as it has run.
pub(crate) struct Ahead {
    pub parent: Hash,
    pub draft: Draft,
    stager: Stager,
    pub steps: Vec<Step>,
    /// Whether all the steps that are wanted have run.
    pub is_ready: bool,
    /// Whether the parent has left records that were due.
    pub has_overdue: bool,
    /// The time that starting the draft took, and checking its staged files.
    opening: Duration,
}

/// A block's result, and what it has cost so far.
pub(crate) struct Executed {
    pub applied: Applied,
    pub work: Work,
    /// The rule that left no room for another step, if one did.
    pub bound: Option<Limiter>,
    is_enactment: bool,
    adopted_steps: u64,
    sweep_bytes: u64,
    /// The part of the execution that came before the roots, unless this node led.
    running: Option<Duration>,
}

/// A final block on its way to the disk.
pub(crate) struct Storing {
    pub block: Arc<Block>,
    pub seal: Option<Seal>,
    pub executed: Executed,
    pub planned_calls: u32,
    pub calls_per_block: u32,
    /// The parent's draft, which no block needs any more.
    pub spent: Option<Ahead>,
}

impl Job {
    /// Whether it is staging, which may run beside another job and gives way to it.
    pub fn is_background(&self) -> bool {
        matches!(*self.0, Task::Stage(..))
    }

    /// Does the work.
    pub fn run(self, machine: &dyn Machine) -> Done {
        Done(Box::new(match *self.0 {
            // A real fault is for the block that needs the page.
            Task::Probe(state, round) => {
                Ok(probe(&state, round, machine).map_or(Outcome::Nothing, Outcome::Probed))
            }
            Task::Open(state, stager) => Ahead::open(&state, stager, machine).map(Outcome::Drafted),
            Task::Prepare(ahead, pace, unstaged) => ahead.prepare(&pace, unstaged, machine),
            Task::Build(ahead, offer, orders) => ahead.build(offer, orders, machine),
            Task::Screen(ahead, screening, unstaged) => ahead.screen(screening, unstaged, machine),
            Task::Run { ahead, block, is_final, unstaged } => ahead.run(&block, is_final, unstaged, machine),
            Task::Commit(storing) => Ok(storing.commit(machine)),
            Task::Free(forks) => {
                drop(forks);
                Ok(Outcome::Nothing)
            }
            Task::Stage(state, stager, aim) => Ok(Outcome::Staged(stage(&state, &stager, aim, machine))),
        }))
    }
}

impl Ahead {
    fn open(state: &State, stager: Stager, machine: &dyn Machine) -> Result<Self, Fault> {
        let (draft, opening) = timed(machine, || state.draft());
        let (parent, draft) = (state.header().hash(), draft?.adopting(&stager));
        let has_overdue = !state.due_by(state.header().time_ms)?.is_empty();
        Ok(Self { parent, draft, stager, steps: Vec::new(), is_ready: false, has_overdue, opening })
    }

    fn prepare(mut self, pace: &Pace, unstaged: Unstaged, machine: &dyn Machine) -> Result<Outcome, Fault> {
        let end = machine.now() + SLICE;
        while self.draft.can_step() && pace.wants_step(&self.steps) && !self.must_wait(unstaged) {
            if machine.now() >= end {
                return Ok(Outcome::Drafted(self));
            }
            self.step(machine)?;
        }
        self.is_ready = true;
        let staged = self.stager.staged(self.draft.parent());
        Ok(Outcome::Prepared(self, staged))
    }

    fn screen(
        mut self,
        screening: Screening,
        unstaged: Unstaged,
        machine: &dyn Machine,
    ) -> Result<Outcome, Fault> {
        let (Screening { steps, most_awaited, most_swept }, parent) = (screening, self.draft.parent());
        let missing = steps.saturating_sub(self.stager.staged(parent).steps.max(self.draft.steps()));
        let can_stage = unstaged == Unstaged::Waits && self.stager.can_stage(parent);
        let fits =
            steps <= parent.most_steps()? && missing <= if can_stage { most_awaited } else { most_swept };
        if fits && can_stage && !self.advance(steps, unstaged, machine)? {
            return Ok(Outcome::Waits(self));
        }
        Ok(Outcome::Screened(self, fits))
    }

    /// Runs a block's `steps`, as far as the rules allow. It gives `false` if it has to wait for one.
    fn advance(&mut self, steps: u32, unstaged: Unstaged, machine: &dyn Machine) -> Result<bool, Fault> {
        self.drop_spoiled(machine);
        while self.draft.steps() < steps && self.draft.can_step() {
            if self.must_wait(unstaged) {
                return Ok(false);
            }
            self.step(machine)?;
        }
        Ok(true)
    }

    fn must_wait(&self, unstaged: Unstaged) -> bool {
        unstaged == Unstaged::Waits && self.draft.waits_for_staging()
    }

    /// Runs and times one more step.
    fn step(&mut self, machine: &dyn Machine) -> Result<(), Fault> {
        let (draft, start) = (&mut self.draft, machine.now());
        let (is_awaited, written, unstaged) =
            (draft.is_awaited(), draft.written_bytes(), draft.unstaged_weight());
        let is_unstageable = !draft.next_can_be_staged();
        draft.step()?;
        let unstaged_weight = draft.unstaged_weight().saturating_sub(unstaged);
        machine.charge(Effort::Step { unstaged_weight });
        self.steps.push(Step {
            time: machine.now().saturating_sub(start),
            bytes: draft.written_bytes().saturating_sub(written),
            is_adopted: unstaged_weight < draft.parent().params().step_weight / 2,
            is_unstageable,
            is_awaited,
            is_enactment: draft.enacts(),
        });
        Ok(())
    }

    /// Drops the steps whose staged files were damaged after they ran.
    fn drop_spoiled(&mut self, machine: &dyn Machine) {
        self.opening += timed(machine, || self.draft.drop_spoiled()).1;
        self.steps.truncate(self.draft.steps() as usize);
    }

    fn build(mut self, offer: Offer, orders: Orders, machine: &dyn Machine) -> Result<Outcome, Fault> {
        self.drop_spoiled(machine);
        let Offer { time_ms, governance, mut transactions, late, .. } = offer;
        let most = u64::from(orders.plan.transactions.max(orders.plan.room));
        let late = late.filter(|_| size::in_calls(&transactions) <= orders.plan.transactions.into());
        size::truncate(&mut transactions, orders.plan.transactions.into());
        let late = late.map(|late| late.up_to(most - size::in_calls(&transactions))).into_iter().flatten();
        let steps = self.draft.leaving_room(orders.plan.steps, orders.weight);
        let start = machine.now();
        let in_time = || machine.now() < start + orders.deadline;
        let due_ns = orders.due_time.as_nanos().max(1);
        let due = DueShare {
            weight: orders.due_calls * weight::of_typical_transaction(self.draft.parent().rules()),
            bytes: orders.due_bytes,
            time_used: &|| (machine.now().saturating_sub(start).as_nanos() * 1000 / due_ns) as u64,
        };
        let limits = |has_due: bool| {
            (&in_time as &(dyn Fn() -> bool + Sync), orders.write_limit, has_due.then_some(due))
        };
        let whole = self.draft.propose_with_late(
            steps,
            time_ms,
            governance.clone(),
            transactions,
            late,
            limits(true),
        );
        let build = |Parts { has_due, governance, transactions }: Parts<'_>| {
            self.draft
                .propose_with_late(
                    steps,
                    time_ms,
                    governance.into(),
                    transactions.into(),
                    iter::empty(),
                    limits(has_due),
                )
                .map_err(|unbuilt| unbuilt.fault)
        };
        let (proposal, bug) = match whole {
            Ok(proposal) => (proposal, None),
            Err(Unbuilt { fault, transactions }) if fault.may_be_bug() => {
                let offered = Parts { has_due: true, governance: &governance, transactions: &transactions };
                (sift(self.draft.parent().chain_id(), offered, in_time, build)?, Some(fault))
            }
            Err(unbuilt) => return Err(unbuilt.fault),
        };
        let calls = proposal.applied.calls();
        machine.charge(Effort::Calls(calls));
        machine.charge(Effort::Roots(calls));

        let work = Work { execution: machine.now().saturating_sub(start), led: true, ..Work::default() };
        let built = Built {
            block: proposal.block,
            state: proposal.applied.state.clone(),
            set_aside: proposal.set_aside,
            bug,
        };
        let executed = self.account(proposal.applied, work, None);
        Ok(Outcome::Built(self, executed, built))
    }

    fn run(
        mut self,
        block: &Arc<Block>,
        is_final: bool,
        unstaged: Unstaged,
        machine: &dyn Machine,
    ) -> Result<Outcome, Fault> {
        // If the draft ran them itself, the pace would learn that time as the cost of calls.
        if !self.advance(block.header.sweep_steps, unstaged, machine)? {
            return Ok(Outcome::Waits(self));
        }
        let result = match self.execute(block, machine) {
            Ok(executed) => Ok(executed),
            // Every voter may meet the same in a proposal. If only this one does, it halts once the block is final.
            Err(ApplyError::Fault(fault)) if fault.may_be_bug() && !is_final => {
                Err(Disagreement { reason: fault.to_string(), ours: None, state: None })
            }
            Err(ApplyError::Fault(fault)) => return Err(fault),
            Err(ref error @ ApplyError::Mismatch { ref ours, .. }) => {
                let state = is_final.then(|| self.draft.result_of(block).ok()).flatten().map(|it| it.state);
                Err(Disagreement { reason: error.to_string(), ours: Some((**ours).clone()), state })
            }
            Err(error) => Err(Disagreement { reason: error.to_string(), ours: None, state: None }),
        };
        Ok(Outcome::Ran(self, result))
    }

    /// Signatures come last, so that cores which the calls leave idle can check them meanwhile.
    fn execute(&mut self, block: &Arc<Block>, machine: &dyn Machine) -> Result<Executed, ApplyError> {
        let calls = block.body.transactions.len() as u64;
        let unchecked = Arc::new(Signatures::new(*self.draft.parent().chain_id(), block.clone()));
        machine.foresee(&unchecked);
        let (start, mut running) = (machine.now(), None);
        let applied = self.draft.apply_signed(block, || {
            machine.charge(Effort::Calls(calls));
            running = Some(machine.now().saturating_sub(start));
        });
        machine.charge(Effort::Roots(calls));
        let execution = machine.now().saturating_sub(start);
        let (is_signed, signatures) = timed(machine, || {
            machine.charge(Effort::Signatures(calls));
            unchecked.all_hold()
        });
        if !is_signed && !matches!(applied, Err(ApplyError::Fault(Fault::Store(_)))) {
            return Err(ApplyError::Invalid("a transaction's signature does not hold".to_owned()));
        }
        Ok(self.account(applied?, Work { signatures, execution, ..Work::default() }, running))
    }

    /// Charges a block for the steps that it took.
    fn account(&self, applied: Applied, work: Work, running: Option<Duration>) -> Executed {
        let (taken, discarded) = self.steps.split_at(applied.state.header().sweep_steps as usize);
        let time = |steps: &[Step]| steps.iter().map(|step| step.time).sum::<Duration>();
        let (mut sweep, mut execution) = (time(taken), work.execution);
        *if taken.is_empty() { &mut execution } else { &mut sweep } += self.opening;
        Executed {
            bound: self.bound(&applied),
            applied,
            work: Work { sweep, execution, discarded: time(discarded), ..work },
            is_enactment: self.draft.enacts(),
            adopted_steps: taken.iter().filter(|step| step.is_adopted).count() as u64,
            sweep_bytes: taken.iter().map(|step| step.bytes).sum(),
            running,
        }
    }

    fn bound(&self, applied: &Applied) -> Option<Limiter> {
        let (header, parent) = (applied.state.header(), self.draft.parent());
        let typical = weight::of_typical_transaction(parent.rules()) * applied.receipts.len() as u64;
        // A leader keeps somewhat more free for calls than they turn out to weigh.
        let calls = typical.max(header.weight - applied.sweep_weight) / 4 * 5;
        let ceiling = applied.state.system().open_migration().and(parent.next_ceiling())?;
        let is_heavy = !parent.has_weight_for_step(applied.sweep_weight, calls).ok()?;
        let is_all = header.sweep_steps == self.draft.steps() && !self.draft.can_step();
        let is_at_ceiling =
            ceiling.steps == Some(header.sweep_steps) || ceiling.items.is_some() && is_all && !is_heavy;
        if is_at_ceiling { Some(Limiter::Ceiling) } else { is_heavy.then_some(Limiter::Allowance) }
    }
}

impl Storing {
    fn commit(self, machine: &dyn Machine) -> Outcome {
        let Self { block, seal, executed, planned_calls, calls_per_block, spent } = self;
        let Executed { applied, work, is_enactment, adopted_steps, sweep_bytes, running, .. } = executed;
        drop(spent);
        if applied.staged.check().is_err() {
            return Outcome::Spoiled(block, seal);
        }
        let calls = applied.calls();
        let (uncounted, time) = timed(machine, || {
            machine.charge(Effort::Commit { calls, sweep_bytes });
            machine.commit(Commit {
                block: &block,
                seal: seal.as_ref(),
                applied: &applied,
                is_enactment,
                planned_calls,
                calls_per_block,
            })
        });
        let Some(uncounted) = uncounted else { return Outcome::NotStored };
        let work = Work { commit: time.saturating_sub(uncounted), ..work };
        let due = calls - applied.receipts.len() as u64;
        let measured = Measured {
            transactions: applied.common_calls + due,
            due,
            signatures: (!work.led).then_some(work.signatures),
            execution: work.execution,
            running,
            weight: block.header.weight - applied.sweep_weight,
            written_bytes: applied.written_bytes,
            is_enactment,
            adopted_steps,
            sweep_bytes,
            commit: work.commit,
        };
        Outcome::Stored(applied.state, work, measured)
    }
}
