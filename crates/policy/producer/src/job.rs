//! All the work that blocks take. A job owns what it works on, so it can run on any thread.

use crate::{
    Built, Commit, Disagreement, Effort, Machine, Offer, Work,
    forks::Fork,
    machine::timed,
    pace::{Limiter, fuse, sweep_fuse},
    sift::{Parts, sift},
    staging::{Aim, Piece, stage},
};
use std::{
    iter,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use stepwise_engine::{
    Applied, ApplyError, Draft, DueShare, Fault, Signatures, Staged, Stager, State, Unbuilt, WriteLimit,
    weight,
};
use stepwise_types::{Block, Hash, Seal};

/// A job that runs steps ahead ends after this long, so that a proposal does not wait for many.
const SLICE: Duration = Duration::from_millis(20);

/// Scheduled calls get one of this many parts of a block, however many payments wait.
const DUE_PARTS: u64 = 10;

/// Work that may block.
pub struct Job(pub(crate) Box<Task>);

/// The end of a job, for [`crate::Event::Done`].
pub struct Done(pub(crate) Box<Result<Outcome, Fault>>);

pub(crate) enum Task {
    /// Starts the draft on a block.
    Open(State, Stager),
    Prepare(Ahead, Unstaged),
    /// Builds a block with so many steps.
    Build(Ahead, Offer, u32),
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
    Drafted(Ahead),
    /// No more steps are wanted now. It comes with how many are staged.
    Prepared(Ahead, Staged),
    Screened(Ahead, bool),
    Built(Ahead, Executed, Built),
    /// The block's steps are not staged yet.
    Waits(Ahead),
    Ran(Ahead, Result<Executed, Disagreement>),
    /// It comes with the count of the block's transactions.
    Stored(State, Work, usize),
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
    steps: Vec<Step>,
    /// Whether a call or a query waits for the first step, and whether that can be staged.
    pub is_awaited: bool,
    pub can_be_staged: bool,
    /// Whether all the steps that are wanted have run.
    pub is_ready: bool,
    /// The time that starting the draft took, and checking its staged files.
    opening: Duration,
}

/// What one step took, and about what it adds to the commit.
struct Step {
    time: Duration,
    bytes: u64,
}

/// A block's result, and what it has cost so far.
pub(crate) struct Executed {
    pub applied: Applied,
    pub work: Work,
    /// The rule that left no room for another step, if one did.
    pub bound: Option<Limiter>,
    sweep_bytes: u64,
}

/// A final block on its way to the disk.
pub(crate) struct Storing {
    pub block: Arc<Block>,
    pub seal: Option<Seal>,
    pub executed: Executed,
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
            Task::Open(state, stager) => Ahead::open(&state, stager, machine).map(Outcome::Drafted),
            Task::Prepare(ahead, unstaged) => ahead.prepare(unstaged, machine),
            Task::Build(ahead, offer, steps) => ahead.build(offer, steps, machine),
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
        let (parent, draft) = (state.header().hash(), draft?.adopting(&stager).within_limits());
        let (is_awaited, can_be_staged) = (draft.is_awaited(), draft.next_can_be_staged());
        Ok(Self {
            parent,
            draft,
            stager,
            steps: Vec::new(),
            is_awaited,
            can_be_staged,
            is_ready: false,
            opening,
        })
    }

    fn prepare(mut self, unstaged: Unstaged, machine: &dyn Machine) -> Result<Outcome, Fault> {
        let (end, limits) = (machine.now() + SLICE, self.draft.parent().limits());
        while self.draft.can_step() && self.has_room(&limits, unstaged) && !self.must_wait(unstaged) {
            if machine.now() >= end {
                return Ok(Outcome::Drafted(self));
            }
            self.step(machine)?;
        }
        self.is_ready = true;
        let staged = self.stager.staged(self.draft.parent());
        Ok(Outcome::Prepared(self, staged))
    }

    /// Whether another step is within the limits and the fuse. The first always is.
    fn has_room(&self, limits: &weight::Limits, unstaged: Unstaged) -> bool {
        let (draft, params) = (&self.draft, self.draft.parent().params());
        let (weight, limit) = match unstaged == Unstaged::Waits && draft.next_can_be_staged() {
            true => (draft.adopted_weight() + draft.unstaged_weight(), limits.sweep),
            false => (draft.unstaged_weight(), limits.unstaged),
        };
        self.steps.is_empty()
            || weight + params.step_weight <= limit && time(&self.steps) < sweep_fuse(params)
    }

    /// The steps that have run within the fuse, and the first in any case.
    pub fn ready(&self) -> u32 {
        let is_over = self.steps.len() > 1 && time(&self.steps) > sweep_fuse(self.draft.parent().params());
        self.steps.len() as u32 - u32::from(is_over)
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
        let (written, unstaged) = (draft.written_bytes(), draft.unstaged_weight());
        draft.step()?;
        machine.charge(Effort::Step { unstaged_weight: draft.unstaged_weight().saturating_sub(unstaged) });
        let bytes = draft.written_bytes().saturating_sub(written);
        self.steps.push(Step { time: machine.now().saturating_sub(start), bytes });
        Ok(())
    }

    /// Drops the steps whose staged files were damaged after they ran.
    fn drop_spoiled(&mut self, machine: &dyn Machine) {
        self.opening += timed(machine, || self.draft.drop_spoiled()).1;
        self.steps.truncate(self.draft.steps() as usize);
    }

    fn build(mut self, offer: Offer, steps: u32, machine: &dyn Machine) -> Result<Outcome, Fault> {
        self.drop_spoiled(machine);
        let Offer { time_ms, governance, transactions, late, .. } = offer;
        let late = iter::from_fn(move || {
            Some(Vec::from_iter(late.as_ref()?.try_iter().flatten())).filter(|batch| !batch.is_empty())
        });
        let (parent, steps) = (self.draft.parent(), steps.min(self.draft.steps()));
        let swept = time(&self.steps[..steps as usize]).min(sweep_fuse(parent.params()));
        let (start, allowed, blew_fuse) =
            (machine.now(), fuse(parent.params()) - swept, AtomicBool::new(false));
        let spent = || machine.now().saturating_sub(start);
        let in_time = || {
            blew_fuse.fetch_or(spent() >= allowed, Relaxed);
            !blew_fuse.load(Relaxed)
        };
        // Scheduled calls also get half of what payments leave, and they leave payments half of the time.
        let (limit, waiting) = (parent.limits().calls, transactions.iter().map(weight::least_of).sum());
        let due = DueShare {
            weight: limit / DUE_PARTS + limit.saturating_sub(waiting) / 2,
            bytes: u64::MAX,
            time_used: &|| (spent().as_nanos() * 2000 / allowed.as_nanos().max(1)) as u64,
        };
        let limits = |has_due: bool| {
            (&in_time as &(dyn Fn() -> bool + Sync), WriteLimit::NONE, has_due.then_some(due))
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

        let work =
            Work { execution: spent(), led: true, blew_fuse: blew_fuse.load(Relaxed), ..Work::default() };
        let built = Built {
            block: proposal.block,
            state: proposal.applied.state.clone(),
            set_aside: proposal.set_aside,
            bug,
        };
        let executed = self.account(proposal.applied, work);
        Ok(Outcome::Built(self, executed, built))
    }

    fn run(
        mut self,
        block: &Arc<Block>,
        is_final: bool,
        unstaged: Unstaged,
        machine: &dyn Machine,
    ) -> Result<Outcome, Fault> {
        // If the draft ran them itself, their time would count as that of the calls.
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
        let start = machine.now();
        let applied = self.draft.apply_signed(block, || machine.charge(Effort::Calls(calls)));
        machine.charge(Effort::Roots(calls));
        let execution = machine.now().saturating_sub(start);
        let (is_signed, signatures) = timed(machine, || {
            machine.charge(Effort::Signatures(calls));
            unchecked.all_hold()
        });
        if !is_signed && !matches!(applied, Err(ApplyError::Fault(Fault::Store(_)))) {
            return Err(ApplyError::Invalid("a transaction's signature does not hold".to_owned()));
        }
        Ok(self.account(applied?, Work { signatures, execution, ..Work::default() }))
    }

    /// Charges a block for the steps that it took.
    fn account(&self, applied: Applied, work: Work) -> Executed {
        let (taken, discarded) =
            self.steps.split_at(self.steps.len().min(applied.state.header().sweep_steps as usize));
        let (mut sweep, mut execution) = (time(taken), work.execution);
        *if taken.is_empty() { &mut execution } else { &mut sweep } += self.opening;
        Executed {
            bound: self.bound(&applied),
            applied,
            work: Work { sweep, execution, discarded: time(discarded), ..work },
            sweep_bytes: taken.iter().map(|step| step.bytes).sum(),
        }
    }

    fn bound(&self, applied: &Applied) -> Option<Limiter> {
        let (header, parent) = (applied.state.header(), self.draft.parent());
        let calls = weight::of_typical_transaction(parent.rules()) * applied.receipts.len() as u64;
        let ceiling = applied.state.system().open_migration().and(parent.next_ceiling())?;
        let is_heavy = !parent.has_weight_for_step(applied.sweep_weight, calls).ok()?
            || applied.sweep_weight + parent.params().step_weight > parent.limits().sweep;
        let is_all = header.sweep_steps == self.draft.steps() && !self.draft.can_step();
        let is_at_ceiling =
            ceiling.steps == Some(header.sweep_steps) || ceiling.items.is_some() && is_all && !is_heavy;
        if is_at_ceiling { Some(Limiter::Ceiling) } else { is_heavy.then_some(Limiter::Allowance) }
    }
}

impl Storing {
    fn commit(self, machine: &dyn Machine) -> Outcome {
        let Self { block, seal, executed: Executed { applied, work, sweep_bytes, .. }, spent } = self;
        drop(spent);
        if applied.staged.check().is_err() {
            return Outcome::Spoiled(block, seal);
        }
        let calls = applied.calls();
        let (uncounted, time) = timed(machine, || {
            machine.charge(Effort::Commit { calls, sweep_bytes });
            machine.commit(Commit { block: &block, seal: seal.as_ref(), applied: &applied })
        });
        let Some(uncounted) = uncounted else { return Outcome::NotStored };
        let work = Work { commit: time.saturating_sub(uncounted), ..work };
        Outcome::Stored(applied.state, work, applied.receipts.len())
    }
}

fn time(steps: &[Step]) -> Duration {
    steps.iter().map(|step| step.time).sum()
}
