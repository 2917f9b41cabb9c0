//! Decides which job runs next.

use super::{Preparing, Producer, Running};
use crate::{
    Answer, Disagreement, Job, Offer, Output, Request, Ticket,
    job::{Ahead, Storing, Task, Unstaged},
    pace::{Limits, STALL_BLOCKS},
};
use std::{mem, sync::Arc, time::Duration};
use stepwise_engine::State;
use stepwise_types::{Block, Hash, Seal};

impl Producer {
    /// Starts a job or answers a request, and says whether there was anything to do.
    pub(super) fn serve(&mut self) -> bool {
        if !self.forks.dropped.is_empty() {
            let dropped = mem::take(&mut self.forks.dropped);
            self.start(Running::Aside, Task::Free(dropped));
        } else if let Some(state) = self.committed().filter(|_| self.needs_probe) {
            self.start(Running::Aside, Task::Probe(state.clone(), self.now.as_nanos() as u64));
            self.needs_probe = false;
        } else if self.held.is_some_and(|held| !held.may_look) && !self.is_stopped {
            return false;
        } else if let Some((ticket, request)) = self.waiting.pop_front() {
            match request {
                _ if self.is_stopped => self.answer(ticket, Answer::Unknown),
                Request::Build(offer) => self.build(ticket, offer),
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
        let is_free = self.running.is_none() && self.background.is_none() && !self.is_stopped;
        if let (Some(staging), Some(state)) = (&self.staging, self.forks.committed())
            && is_free
            && !staging.is_idle
        {
            self.background = Some(false);
            self.outputs.push(Output::Job(Job(Box::new(Task::Stage(state.clone(), staging.stager.clone())))));
        }
    }

    fn prepare(&mut self, ahead: Ahead) {
        let unstaged = match &self.staging {
            Some(staging) if staging.is_idle => Unstaged::All,
            _ => Unstaged::Floor,
        };
        self.prepare_with(ahead, unstaged);
    }

    fn prepare_with(&mut self, ahead: Ahead, unstaged: Unstaged) {
        let speed = self.staging.as_ref().map(|it| it.speed(self.params.budget()));
        self.start(Running::Aside, Task::Prepare(ahead, self.pace.clone(), unstaged, speed));
    }

    /// What each validator can take in the child of `parent`, if this node has reported for it.
    fn limits(&self, parent: &State) -> Option<Limits<'_>> {
        (self.peers.own().height == parent.height() + 1).then(|| self.peers.limits())
    }

    fn build(&mut self, ticket: Ticket, offer: Offer) {
        let Some(ahead) = self.take_draft(&offer.parent) else {
            return self.open_for(ticket, offer.parent, Request::Build(offer));
        };
        let parent = ahead.draft.parent().clone();
        self.notice_stall();
        let Some(limits) = self.limits(&parent).filter(|_| ahead.is_ready) else {
            self.waiting.push_front((ticket, Request::Build(offer)));
            return self.prepare_with(ahead, Unstaged::Floor);
        };
        let lag = parent.height() - self.committed().map_or(0, State::height);
        let waiting = offer.transactions.len() as u32;
        // Calls that may yet come take room from the sweep, but never make the block count as full.
        let expected = offer.late.as_ref().map_or(0, |late| late.expected);
        let plan = limits.plan(waiting + expected.min(limits.most_calls().saturating_sub(waiting)), lag);
        self.held_by = limits.held_by(plan.transactions).filter(|_| !ahead.steps.is_empty());
        if waiting <= plan.transactions {
            self.peers.carry(waiting);
        }
        let orders = self.pace.orders(plan, ahead.draft.begins_fold());
        self.start(Running::Building(ticket), Task::Build(ahead, offer, orders, self.pace.clone()));
    }

    fn verify(&mut self, ticket: Ticket, block: Arc<Block>) {
        match self.state(&block.header.hash()) {
            Some(state) => self.answer(ticket, Answer::Ran(state.clone())),
            None => self.execute(ticket, block.clone(), Request::Verify(block)),
        }
    }

    /// Has a block run, and keeps the place of the request that needs it.
    fn execute(&mut self, ticket: Ticket, block: Arc<Block>, request: Request) {
        let Some(ahead) = self.take_draft(&block.header.parent) else {
            return self.open_for(ticket, block.header.parent, request);
        };
        self.notice_stall();
        self.notice_absence(&block, ahead.draft.parent());
        let (header, calls) = (&block.header, block.body.transactions.len() as u32);
        let limits = self.limits(ahead.draft.parent()).filter(|_| header.sweep_steps > 0);
        self.held_by = limits.and_then(|limits| limits.held_by(calls));
        let may_wait = self.staging.as_ref().is_some_and(|it| it.may_wait(header.height));
        let is_final = matches!(request, Request::Commit { .. });
        self.waiting.push_front((ticket, request));
        let waited = self.held.map_or(Duration::ZERO, |held| self.now.saturating_sub(held.since));
        self.start(
            Running::Executing(block.clone(), waited),
            Task::Run { ahead, block, is_final, waits_by: may_wait.then(|| self.pace.clone()) },
        );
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
        if let Some(staging) = self.staging.as_mut().filter(|_| catching_up) {
            staging.replay(&held);
        }
        let Some(mut executed) = self.forks.get_mut(&hash).and_then(|fork| fork.executed.take()) else {
            return self.execute(ticket, block.clone(), Request::Commit { block, seal, catching_up });
        };
        executed.work.catching_up = catching_up;
        let full =
            self.limits(&held).map_or_else(|| self.pace.capacity(&[]).transactions, |it| it.most_calls());
        let calls_per_block = self.pace.assured(full, self.peers.carried());
        let storing = Storing { block, seal, executed, calls_per_block, spent: self.take_draft(&parent) };
        self.start(Running::Committing(ticket), Task::Commit(storing));
    }

    /// After a stall, all have a backlog to take in.
    fn notice_stall(&mut self) {
        if let Some(state) = self.forks.committed()
            && self.last_commit.is_some_and(|(at, _)| self.is_stall(self.now.saturating_sub(at)))
        {
            self.peers.stall(state.height() + 1);
        }
    }

    /// A node that has long had no block to run, while the chain went on, was paused or cut off. One that is only
    /// slow always has a block to run, and a stall of the whole chain shows in the stamps.
    fn notice_absence(&mut self, block: &Block, parent: &State) {
        let idle = self.last_run.replace(self.now).map(|at| self.now.saturating_sub(at));
        let between = Duration::from_millis(block.header.time_ms.saturating_sub(parent.header().time_ms));
        let was_away = idle.is_some_and(|idle| self.is_stall(idle)) && !self.is_stall(between);
        if let Some(staging) = self.staging.as_mut().filter(|_| was_away && self.held.is_none()) {
            staging.recover(parent);
        }
    }

    fn is_stall(&self, wait: Duration) -> bool {
        wait > self.params.block_time() * STALL_BLOCKS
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
        (self.running, self.background) = (Some(running), self.background.map(|_| true));
        self.outputs.push(Output::Job(Job(Box::new(task))));
    }
}
