//! All the work that blocks take. A job owns what it works on, so it can run on any thread.

use crate::{
    Built, Commit, Disagreement, Effort, Machine, Offer, Work,
    ahead::{Ahead, Prepared, Screening, Unstaged},
    forks::Fork,
    machine::timed,
    pace::{Limiter, Plan, fuse, sweep_fuse},
    sift::{Parts, sift},
    staging::{Aim, Piece, stage},
};
use std::{
    iter,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};
use stepwise_engine::{Applied, ApplyError, DueShare, Fault, Signatures, Stager, State, Unbuilt, weight};
use stepwise_types::{Block, Seal};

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
    Build(Ahead, Offer, Plan),
    Screen(Ahead, Screening, Unstaged),
    Run {
        ahead: Ahead,
        block: Arc<Block>,
        occasion: Occasion,
        /// Whether the budget of a replayed block has time left in which the stager can bring its work level.
        may_level: bool,
        unstaged: Unstaged,
    },
    Commit(Storing),
    Free(Vec<Fork>),
    Stage(State, Stager, Aim),
}

/// Why a node runs another's block.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Occasion {
    /// It is not known to be final, and a vote may rest on the result.
    Proposal,
    Final,
    /// It is final and the node is catching up, so no slot lies between its blocks.
    Replay {
        /// Whether the members' signatures are left to the quorum that sealed it. Each honest validator among those had
        /// checked them, or knew that the block was final already.
        trusts_seal: bool,
    },
}

pub(crate) enum Outcome {
    Drafted(Ahead),
    /// No more steps are wanted now.
    Prepared(Ahead, Prepared),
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
            Task::Build(ahead, offer, plan) => ahead.build(offer, &plan, machine),
            Task::Screen(ahead, screening, unstaged) => ahead.screen(screening, unstaged, machine),
            Task::Run {
                ahead,
                occasion: Occasion::Replay { .. },
                may_level: true,
                unstaged: Unstaged::Waits,
                ..
            } if ahead.owes_levelling() => Ok(Outcome::Waits(ahead)),
            Task::Run { ahead, block, occasion, unstaged, .. } => {
                ahead.run(&block, occasion, unstaged, machine)
            }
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
    fn build(mut self, offer: Offer, plan: &Plan, machine: &dyn Machine) -> Result<Outcome, Fault> {
        let steps = self.lead(plan, machine)?;
        let Offer { time_ms, governance, transactions, owed, late, .. } = offer;
        self.draft.owe(owed);
        let late = iter::from_fn(move || {
            Some(Vec::from_iter(late.as_ref()?.try_iter().flatten())).filter(|batch| !batch.is_empty())
        });
        let parent = self.draft.parent();
        let swept = self.cost(steps).time.min(sweep_fuse(parent.params()));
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
            time_used: &|| (spent().as_nanos() * 2000 / allowed.as_nanos().max(1)) as u64,
        };
        let limits = |has_due: bool| (&in_time as &(dyn Fn() -> bool + Sync), has_due.then_some(due));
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
        occasion: Occasion,
        unstaged: Unstaged,
        machine: &dyn Machine,
    ) -> Result<Outcome, Fault> {
        // If the draft ran them itself, their time would count as that of the calls.
        if !self.follow(block, unstaged, machine)? {
            return Ok(Outcome::Waits(self));
        }
        let is_final = occasion != Occasion::Proposal;
        let result = match self.execute(block, occasion, machine) {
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
    fn execute(
        &mut self,
        block: &Arc<Block>,
        occasion: Occasion,
        machine: &dyn Machine,
    ) -> Result<Executed, ApplyError> {
        let calls = block.body.transactions.len() as u64;
        let trusted_seal = occasion == Occasion::Replay { trusts_seal: true };
        let unchecked = (!trusted_seal)
            .then(|| Arc::new(Signatures::new(*self.draft.parent().chain_id(), block.clone())))
            .inspect(|unchecked| machine.foresee(unchecked));
        let start = machine.now();
        let applied = self.draft.apply_signed(block, || machine.charge(Effort::Calls(calls)));
        machine.charge(Effort::Roots(calls));
        let execution = machine.now().saturating_sub(start);
        let (is_signed, signatures) = timed(machine, || {
            unchecked.is_none_or(|unchecked| {
                machine.charge(Effort::Signatures(calls));
                unchecked.all_hold()
            })
        });
        if !is_signed && !matches!(applied, Err(ApplyError::Fault(Fault::Store(_)))) {
            return Err(ApplyError::Invalid("a transaction's signature does not hold".to_owned()));
        }
        Ok(self.account(applied?, Work { signatures, execution, trusted_seal, ..Work::default() }))
    }

    /// Charges a block for the steps that it took.
    fn account(&self, applied: Applied, work: Work) -> Executed {
        let steps = applied.state.header().sweep_steps;
        let cost = self.cost(steps);
        let (mut sweep, mut execution) = (cost.time, work.execution);
        *if steps == 0 { &mut execution } else { &mut sweep } += cost.opening;
        let work = Work { sweep, execution, discarded: cost.discarded, ..work };
        Executed { bound: self.bound(&applied), applied, work, sweep_bytes: cost.bytes }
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
