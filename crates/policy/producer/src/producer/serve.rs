//! Decides which job runs next.

use super::{Preparing, Producer, Running};
use crate::{
    Answer, Disagreement, Job, Offer, Output, Request, Ticket,
    ahead::{Ahead, Screening, Unstaged},
    job::{Occasion, Storing, Task},
    pace::{Calls, Plan, levelling_wait, stays_empty},
    staging::{Aim, Staging},
};
use std::{mem, sync::Arc, time::Duration};
use stepwise_engine::State;
use stepwise_types::{Block, Hash, Header, Phase, Seal};

/// The stager goes by the committed state, so a block on a later one may wait in vain. After so many block times it
/// is swept, since its parent may become final only with it.
const UNCOMMITTED_PATIENCE: u32 = 4;

impl Producer {
    /// Starts a job or answers a request, and says whether there was anything to do.
    pub(super) fn serve(&mut self) -> bool {
        if !self.forks.dropped.is_empty() {
            let dropped = mem::take(&mut self.forks.dropped);
            self.start(Running::Aside, Task::Free(dropped));
        } else if let Some((ticket, request)) = self.waiting.pop_front() {
            match request {
                _ if self.is_stopped => self.answer(ticket, Answer::Unknown),
                Request::Build(offer) => self.build(ticket, offer),
                Request::Screen(header) => self.screen(ticket, header),
                Request::Verify(block) => self.verify(ticket, block),
                Request::Commit { block, seal, catching_up } => self.commit(ticket, block, seal, catching_up),
                Request::Prepare { .. } => unreachable!("it has a place of its own"),
            }
        } else if let Some(Preparing { parent, .. }) = self.preparing {
            match self.take_draft(&parent).filter(|_| !self.is_stopped) {
                Some(ahead) => self.prepare(ahead),
                None if !self.is_stopped && self.open(&parent) => {}
                None => self.stop_preparing(Answer::Unknown),
            }
        } else {
            return false;
        }
        true
    }

    /// Has the stager work whenever no block does.
    pub(super) fn stage(&mut self) {
        let is_free = self.running.is_none() && !self.is_staging && !self.is_stopped;
        if let (Some(staging), Some(state)) = (&self.staging, self.forks.committed())
            && is_free
            && staging.has_work(!self.waits.is_empty())
        {
            let owed = self.reports.least_steps().max(self.waits.steps());
            let owed = owed.saturating_add(self.forks.uncommitted_steps());
            let aim = Aim { is_awaited: !self.waits.is_empty(), owed, rate: self.rate() };
            self.is_staging = true;
            self.outputs.push(Output::Job(Job(Box::new(Task::Stage(
                state.clone(),
                staging.stager.clone(),
                aim,
            )))));
        }
    }

    /// The steps that this node stages in so much time.
    pub(super) fn steps_in(&self, time: Duration) -> u32 {
        self.staging.as_ref().map_or(u32::MAX, |it| it.steps_in(time, self.params.step_weight))
    }

    /// Those that it stages in a slot.
    pub(super) fn rate(&self) -> u32 {
        self.steps_in(self.params.block_time())
    }

    /// What becomes of unstaged steps in a child of `parent` that has `waited` so long for them.
    fn unstaged(&self, parent: &State, waited: Duration) -> Unstaged {
        let is_in_vain = match self.committed().is_some_and(|it| it.height() == parent.height()) {
            true => self.staging.as_ref().is_none_or(Staging::is_stuck),
            false => waited >= self.params.block_time() * UNCOMMITTED_PATIENCE,
        };
        if is_in_vain { Unstaged::IsSwept } else { Unstaged::Waits }
    }

    fn prepare(&mut self, ahead: Ahead) {
        self.follow_terms(ahead.draft.parent());
        let unstaged = self.unstaged(ahead.draft.parent(), Duration::ZERO);
        self.start(Running::Aside, Task::Prepare(ahead, unstaged));
    }

    fn build(&mut self, ticket: Ticket, mut offer: Offer) {
        let Some(ahead) = self.take_draft(&offer.parent) else {
            return self.open_for(ticket, offer.parent, Request::Build(offer));
        };
        let parent = ahead.draft.parent().clone();
        self.follow_terms(&parent);
        if !(ahead.is_ready && self.reports.ready_for(parent.height() + 1).is_some()) {
            self.waiting.push_front((ticket, Request::Build(offer)));
            return self.prepare(ahead);
        }
        let failed = self.count_proposal(parent.height() + 1);
        let mut plan = self.reports.plan(failed, offer.transactions.len() as u64);
        if stays_empty(parent.height().saturating_sub(self.committed().map_or(0, State::height))) {
            (plan, offer.transactions, offer.late) = (Plan::Steps(0), Vec::new(), None);
        }
        self.start(Running::Building(ticket), Task::Build(ahead, offer, plan));
    }

    /// A node that has had a fault waits for up to a slot's staging, since the chain may need its vote. Any other
    /// waits only for what its budget has to spare.
    fn screen(&mut self, ticket: Ticket, header: Header) {
        let (slot, budget) = (self.params.block_time(), self.params.budget());
        let screening = Screening {
            steps: header.sweep_steps,
            most_awaited: self.steps_in(if self.standing.is_recovering() { slot } else { budget / 4 }),
            most_swept: self.steps_in(budget / 2),
        };
        self.work_on(ticket, &header, Request::Screen(header.clone()), |ahead, unstaged| {
            Task::Screen(ahead, screening, unstaged)
        });
    }

    fn verify(&mut self, ticket: Ticket, block: Arc<Block>) {
        match self.state(&block.header.hash()) {
            Some(state) => self.answer(ticket, Answer::Ran(state.clone())),
            None => self.execute(ticket, block.clone(), Request::Verify(block)),
        }
    }

    fn execute(&mut self, ticket: Ticket, block: Arc<Block>, request: Request) {
        let occasion = match request {
            Request::Commit { catching_up: true, .. } => Occasion::Replay { trusts_seal: !self.is_follower },
            Request::Commit { .. } => Occasion::Final,
            _ => Occasion::Proposal,
        };
        let header = block.header.clone();
        let may_level = self.waits.of(&header, self.now) < levelling_wait(self.last_total, &self.params);
        self.work_on(ticket, &header, request, |ahead, unstaged| Task::Run {
            ahead,
            block,
            occasion,
            may_level,
            unstaged,
        });
    }

    /// Starts a job on a block, and keeps the place of the request that needs it.
    fn work_on(
        &mut self,
        ticket: Ticket,
        header: &Header,
        request: Request,
        task: impl FnOnce(Ahead, Unstaged) -> Task,
    ) {
        let Some(ahead) = self.take_draft(&header.parent) else {
            return self.open_for(ticket, header.parent, request);
        };
        self.follow_terms(ahead.draft.parent());
        self.notice_absence(header, ahead.draft.parent());
        self.waiting.push_front((ticket, request));
        self.waits.pause(header, self.now);
        let unstaged = self.unstaged(ahead.draft.parent(), self.waits.of(header, self.now));
        self.start(Running::Executing(header.clone()), task(ahead, unstaged));
    }

    fn commit(&mut self, ticket: Ticket, block: Arc<Block>, seal: Option<Seal>, catching_up: bool) {
        let (height, hash, parent) = (block.header.height, block.header.hash(), block.header.parent);
        let held = match self.committed() {
            Some(held) if height <= held.height() => return self.answer(ticket, Answer::Old),
            Some(held) if height == held.height() + 1 => held.clone(),
            _ => return self.answer(ticket, Answer::Unknown),
        };
        if parent != held.header().hash() {
            let reason = "it holds another parent".to_owned();
            self.disagree(block, Disagreement { reason, ours: None, state: None });
            return self.answer(ticket, Answer::Unknown);
        }
        let Some(mut executed) = self.forks.get_mut(&hash).and_then(|fork| fork.executed.take()) else {
            return self.execute(ticket, block.clone(), Request::Commit { block, seal, catching_up });
        };
        let waited = self.waits.of(&block.header, self.now);
        executed.work.recovery = waited;
        executed.work.catching_up = catching_up || self.standing.is_recovering() && !waited.is_zero();
        let goes_on = block.header.migration.phase == Phase::Migrating;
        let (steps, end) = (block.header.sweep_steps, block.chunk_end());
        self.reports.committed(height, (steps, end), goes_on, executed.bound);
        self.reports.set_calls(Calls {
            count: executed.applied.calls(),
            weight: block.header.weight.saturating_sub(executed.applied.sweep_weight),
            limit: held.limits().calls,
            follow_h: executed.applied.state.system().open_migration().is_some(),
        });
        let storing = Storing { block, seal, executed, spent: self.take_draft(&parent) };
        self.start(Running::Committing(ticket), Task::Commit(storing));
    }

    /// A node to which a block comes much later than its stamp says was paused or cut off. One that is only slow
    /// always has a block to run, and a stall of the whole chain shows in the stamps.
    fn notice_absence(&mut self, header: &Header, parent: &State) {
        let idle = self.last_run.replace(self.now).map(|at| self.now.saturating_sub(at));
        let between = Duration::from_millis(header.time_ms.saturating_sub(parent.header().time_ms));
        if idle > Some(between.saturating_add(self.params.budget()))
            && self.waits.of(header, self.now).is_zero()
        {
            self.standing.fault(parent.height());
        }
    }

    fn take_draft(&mut self, parent: &Hash) -> Option<Ahead> {
        self.forks.get_mut(parent)?.ahead.take()
    }

    /// Starts the draft on a block, and says whether that block is here.
    fn open(&mut self, parent: &Hash) -> bool {
        let found = self.state(parent).zip(self.staging.as_ref());
        let task = found.map(|(state, staging)| Task::Open(state.clone(), staging.stager.clone()));
        task.map(|task| self.start(Running::Aside, task)).is_some()
    }

    /// Starts the draft that a request needs, and keeps its place.
    fn open_for(&mut self, ticket: Ticket, parent: Hash, request: Request) {
        match self.open(&parent) {
            true => self.waiting.push_front((ticket, request)),
            false => self.answer(ticket, Answer::Unknown),
        }
    }

    fn start(&mut self, running: Running, task: Task) {
        self.running = Some(running);
        self.outputs.push(Output::Job(Job(Box::new(task))));
    }
}
