//! All the work that blocks take. A job owns what it works on, so it can run on any thread.

use crate::{
    Built, Commit, Disagreement, Effort, Machine, Offer, Work,
    forks::Fork,
    machine::timed,
    pace::{Measured, Orders, Pace, Probe, Step},
    probe::probe,
    staging::{Piece, Speed},
};
use std::{sync::Arc, time::Duration};
use stepwise_engine::{Applied, ApplyError, Draft, Fault, Signatures, Stager, State, Worked};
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
    Prepare(Ahead, Pace, Unstaged, Option<Speed>),
    Build(Ahead, Offer, Orders, Pace),
    Run {
        ahead: Ahead,
        block: Arc<Block>,
        is_final: bool,
        /// If the block may wait for staging, what tells whether it must.
        waits_by: Option<Pace>,
    },
    Commit(Storing),
    Free(Vec<Fork>),
    Stage(State, Stager),
}

pub(crate) enum Outcome {
    Probed(Probe),
    Drafted(Ahead),
    /// No more steps are wanted now. It comes with how many are staged.
    Prepared(Ahead, u32),
    Built(Ahead, Executed, Built),
    /// The block's steps are not staged yet, and it may wait.
    Waits(Ahead),
    Ran(Ahead, Result<Executed, Disagreement>),
    Stored(State, Work, Measured),
    NotStored,
    Nothing,
    Staged(Piece),
}

/// Which steps are run ahead if none is staged. A stager that is at work would soon do them again.
#[derive(Clone, Copy)]
pub(crate) enum Unstaged {
    /// The floor.
    Floor,
    /// All that fit, since the stager cannot help.
    All,
}

/// The next block's sweep, as far as it has run.
pub(crate) struct Ahead {
    pub parent: Hash,
    pub draft: Draft,
    stager: Stager,
    pub steps: Vec<Step>,
    has_adopted: bool,
    /// Whether all the steps that are wanted have run.
    pub is_ready: bool,
    /// The time that starting the draft took, and checking its staged files.
    opening: Duration,
}

/// A block's result, and what it has cost so far.
pub(crate) struct Executed {
    pub applied: Applied,
    pub work: Work,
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
            Task::Prepare(ahead, pace, unstaged, speed) => ahead.prepare(&pace, unstaged, speed, machine),
            Task::Build(ahead, offer, orders, pace) => ahead
                .mend(orders.plan.steps, &pace, machine)
                .and_then(|ahead| ahead.build(offer, orders, machine)),
            Task::Run { ahead, block, is_final, waits_by: Some(pace) } => {
                ahead.run_or_wait(&block, is_final, &pace, machine)
            }
            Task::Run { ahead, block, is_final, .. } => ahead.run(&block, is_final, machine),
            Task::Commit(storing) => Ok(storing.commit(machine)),
            Task::Free(forks) => {
                drop(forks);
                Ok(Outcome::Nothing)
            }
            Task::Stage(state, stager) => Ok(Outcome::Staged(stage(&state, &stager, machine))),
        }))
    }
}

fn stage(state: &State, stager: &Stager, machine: &dyn Machine) -> Piece {
    let (mut worked, mut steps) = (Ok(Worked::Idle), 0);
    let (processor, wall) = timed(machine, || {
        machine.in_background(&mut |give_way| {
            worked = stager.work(state, give_way);
            if let Ok(Worked::Piece { weight, bytes }) = worked {
                machine.charge(Effort::Staging { weight, bytes });
                steps = stager.staged(state).steps;
            }
        })
    });
    Piece {
        height: state.height(),
        worked,
        staged_weight: u64::from(steps) * state.params().step_weight,
        wall,
        processor,
    }
}

impl Ahead {
    fn open(state: &State, stager: Stager, machine: &dyn Machine) -> Result<Self, Fault> {
        let (draft, opening) = timed(machine, || state.draft());
        let (parent, draft) = (state.header().hash(), draft?.adopting(&stager));
        Ok(Self { parent, draft, stager, steps: Vec::new(), has_adopted: false, is_ready: false, opening })
    }

    fn prepare(
        mut self,
        pace: &Pace,
        unstaged: Unstaged,
        speed: Option<Speed>,
        machine: &dyn Machine,
    ) -> Result<Outcome, Fault> {
        let end = machine.now() + SLICE;
        while self.draft.can_step() && pace.wants_step(&self.steps) {
            let is_staged = self.draft.next_is_staged();
            let is_wanted = || {
                if self.has_adopted {
                    // An adopted step is cheap, so its own time says nothing of the next one's.
                    speed.is_some_and(|speed| pace.floor_wants_step(&speed.unstaged(&self.steps)))
                } else {
                    matches!(unstaged, Unstaged::All) || pace.floor_wants_step(&self.steps)
                }
            };
            if !is_staged && !is_wanted() {
                break;
            }
            if machine.now() >= end {
                return Ok(Outcome::Drafted(self));
            }
            self.has_adopted |= is_staged;
            self.step(machine)?;
        }
        self.is_ready = true;
        let staged = self.stager.staged(self.draft.parent()).steps;
        Ok(Outcome::Prepared(self, staged))
    }

    /// Waiting for the stager takes longer than sweeping, so a block waits only if its steps would pass the budget.
    fn run_or_wait(
        mut self,
        block: &Arc<Block>,
        is_final: bool,
        pace: &Pace,
        machine: &dyn Machine,
    ) -> Result<Outcome, Fault> {
        self.drop_spoiled(machine);
        let step_weight = self.draft.parent().params().step_weight;
        while !self.covers(block) && self.draft.can_step() {
            if pace.must_overrun(
                &self.steps,
                block.header.sweep_steps,
                step_weight,
                block.body.transactions.len(),
            ) {
                self.stager.set_awaited(true);
                return Ok(Outcome::Waits(self));
            }
            self.step(machine)?;
        }
        self.run(block, is_final, machine)
    }

    /// Whether a block's steps have all run or are staged, or never will be.
    fn covers(&self, block: &Block) -> bool {
        let wanted = block.header.sweep_steps;
        wanted <= self.draft.steps() || !self.stager.can_stage(self.draft.parent()) || {
            let staged = self.stager.staged(self.draft.parent());
            staged.is_all || wanted <= staged.steps
        }
    }

    /// Runs and times one more step.
    fn step(&mut self, machine: &dyn Machine) -> Result<(), Fault> {
        let (draft, start) = (&mut self.draft, machine.now());
        let (is_awaited, written, unstaged, adopted) =
            (draft.is_awaited(), draft.written_bytes(), draft.unstaged_weight(), draft.adopted_weight());
        draft.step()?;
        let unstaged_weight = draft.unstaged_weight().saturating_sub(unstaged);
        machine.charge(Effort::Step { unstaged_weight });
        self.steps.push(Step {
            time: machine.now().saturating_sub(start),
            bytes: draft.written_bytes().saturating_sub(written),
            is_adopted: unstaged_weight < draft.parent().params().step_weight / 2,
            adopted_weight: draft.adopted_weight() - adopted,
            swept_weight: unstaged_weight,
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

    /// Drops spoiled steps, and runs the floor of the `planned` ones again.
    fn mend(mut self, planned: u32, pace: &Pace, machine: &dyn Machine) -> Result<Self, Fault> {
        let wanted = planned.min(self.draft.steps());
        self.drop_spoiled(machine);
        while self.draft.steps() < wanted && self.draft.can_step() && pace.floor_wants_step(&self.steps) {
            self.step(machine)?;
        }
        Ok(self)
    }

    fn build(self, offer: Offer, orders: Orders, machine: &dyn Machine) -> Result<Outcome, Fault> {
        let Offer { time_ms, governance, mut transactions, late, .. } = offer;
        let most = orders.plan.transactions.max(orders.plan.room) as usize;
        let late = late.filter(|_| transactions.len() <= orders.plan.transactions as usize);
        transactions.truncate(orders.plan.transactions as usize);
        let late = late.map(|late| late.up_to(most - transactions.len())).into_iter().flatten();
        let steps = self.draft.leaving_room(orders.plan.steps, orders.weight);
        let start = machine.now();
        let in_time = || machine.now() < start + orders.deadline;
        let proposal = self.draft.propose_with_late(
            steps,
            time_ms,
            governance,
            transactions,
            late,
            (&in_time, orders.write_limit),
        )?;
        let calls = proposal.applied.receipts.len() as u64;
        machine.charge(Effort::Calls(calls));
        machine.charge(Effort::Roots(calls));

        let work = Work { execution: machine.now().saturating_sub(start), led: true, ..Work::default() };
        let built = Built {
            block: proposal.block,
            state: proposal.applied.state.clone(),
            set_aside: proposal.set_aside,
        };
        let executed = self.account(proposal.applied, work, None);
        Ok(Outcome::Built(self, executed, built))
    }

    fn run(mut self, block: &Arc<Block>, is_final: bool, machine: &dyn Machine) -> Result<Outcome, Fault> {
        self.stager.set_awaited(false);
        let result = match self.execute(block, machine) {
            Ok(executed) => Ok(executed),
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
        // If the draft swept them again itself, the pace would learn that time as the cost of calls.
        self.drop_spoiled(machine);
        while self.draft.steps() < block.header.sweep_steps && self.draft.can_step() {
            self.step(machine)?;
        }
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
        if !is_signed && !matches!(applied, Err(ApplyError::Fault(_))) {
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
            applied,
            work: Work { sweep, execution, discarded: time(discarded), ..work },
            is_enactment: self.draft.enacts(),
            adopted_steps: taken.iter().filter(|step| step.is_adopted).count() as u64,
            sweep_bytes: taken.iter().map(|step| step.bytes).sum(),
            running,
        }
    }
}

impl Storing {
    fn commit(self, machine: &dyn Machine) -> Outcome {
        let Self { block, seal, executed, calls_per_block, spent } = self;
        let Executed { applied, work, is_enactment, adopted_steps, sweep_bytes, running } = executed;
        drop(spent);
        let calls = applied.receipts.len() as u64;
        let (uncounted, time) = timed(machine, || {
            machine.charge(Effort::Commit { calls, sweep_bytes });
            machine.commit(Commit {
                block: &block,
                seal: seal.as_ref(),
                applied: &applied,
                is_enactment,
                calls_per_block,
            })
        });
        let Some(uncounted) = uncounted else { return Outcome::NotStored };
        let work = Work { commit: time.saturating_sub(uncounted), ..work };
        let measured = Measured {
            transactions: calls,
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
