//! Keeps what jobs give back.

use super::{Held, Producer, Running};
use crate::{
    Answer, Disagreement, Output, Request, Work,
    job::{Ahead, Executed, Outcome},
    pace::{Measured, Report, Staged, Step, Update},
    staging::{Piece, Staging},
};
use std::sync::Arc;
use stepwise_engine::{Fault, State};
use stepwise_types::{Block, Header};

impl Producer {
    pub(super) fn finish(&mut self, result: Result<Outcome, Fault>) {
        if let Ok(Outcome::Staged(piece)) = result {
            return self.staged_piece(piece);
        }
        match (self.running.take().expect("a job was out"), result) {
            (_, Ok(Outcome::Nothing)) => {}
            (_, Ok(Outcome::Probed(probe))) => self.pace.calibrate(probe, self.is_cold),
            (_, Ok(Outcome::Drafted(ahead))) => self.put_back(ahead),
            (_, Ok(Outcome::Prepared(ahead, staged))) => {
                self.report(ahead.draft.parent().header(), &ahead.steps, staged);
                self.staging.iter_mut().filter(|_| staged == 0).for_each(Staging::found_empty);
                if self.preparing.is_some_and(|it| it.parent == ahead.parent) {
                    self.stop_preparing(Answer::Prepared);
                }
                self.put_back(ahead);
            }
            (_, Ok(Outcome::Waits(ahead))) => {
                let is_working = self.staging.as_ref().is_some_and(|staging| !staging.is_idle);
                let (ticket, _) = *self.waiting.front().expect("the request has kept its place");
                let since = self.held.map_or(self.now, |held| held.since);
                self.held = Some(Held { ticket, since, may_look: !is_working });
                self.put_back(ahead);
            }
            (Running::Building(ticket), Ok(Outcome::Built(ahead, executed, built))) => {
                self.keep(ahead, executed);
                self.answer(ticket, Answer::Built(Box::new(built)));
            }
            (Running::Executing(block, recovery), Ok(Outcome::Ran(ahead, mut result))) => {
                result.iter_mut().for_each(|executed| executed.work.recovery = recovery);
                self.held = None;
                self.ran(block, ahead, result)
            }
            (Running::Committing(ticket), Ok(Outcome::Stored(state, work, measured))) => {
                self.stored(state, work, measured);
                self.answer(ticket, Answer::Stored);
            }
            (running, failed) => {
                self.is_stopped = true;
                self.outputs.extend(failed.err().map(Output::Fault));
                if let Running::Building(ticket) | Running::Committing(ticket) = running {
                    self.answer(ticket, Answer::Unknown);
                }
            }
        }
    }

    fn staged_piece(&mut self, piece: Piece) {
        let was_interrupted = self.background.take().expect("a staging job was out");
        self.held = self.held.map(|held| Held { may_look: true, ..held });
        if let (Some(staging), Some(state)) = (&mut self.staging, self.forks.committed()) {
            let fault = staging.finish(piece, was_interrupted, state.height(), self.params.block_time());
            self.outputs.extend(fault.map(Output::StagingFailed));
        }
    }

    fn ran(&mut self, block: Arc<Block>, ahead: Ahead, result: Result<Executed, Disagreement>) {
        let (ticket, request) = self.waiting.pop_front().expect("the request has kept its place");
        let answer = match result {
            Ok(executed) => {
                let state = executed.applied.state.clone();
                self.keep(ahead, executed);
                if let Request::Commit { .. } = request {
                    return self.waiting.push_front((ticket, request));
                }
                Answer::Ran(state)
            }
            Err(disagreement) => {
                self.put_back(ahead);
                let reason = disagreement.reason.clone();
                if let Request::Commit { .. } = request {
                    self.disagree(block, disagreement);
                }
                Answer::Invalid(reason)
            }
        };
        self.answer(ticket, answer);
    }

    /// Keeps a block that has run. Steps on its parent are then of no more use, and would hold up its commit.
    fn keep(&mut self, ahead: Ahead, executed: Executed) {
        if self.preparing.is_some_and(|it| it.parent == ahead.parent) {
            self.stop_preparing(Answer::Unknown);
        }
        self.put_back(ahead);
        self.forks.insert(executed);
        self.last_run = Some(self.now);
    }

    fn stored(&mut self, state: State, mut work: Work, measured: Measured) {
        self.forks.advance(state.header().hash());
        self.follow_epoch(&state);
        self.pace.observe(measured);
        (self.last_commit, self.last_run) = (Some((self.now, work.total())), Some(self.now));
        let staging = self.staging.as_mut().expect("a state is kept during its commit");
        work.staging = staging.committed(&state, &work);
        if state.system().open_migration().is_none() {
            self.held_by = None;
        } else if work.catching_up || !work.recovery.is_zero() {
            self.outputs.push(Output::Say(Update::Staged(Staged { steps: 0, rate: 0 })));
        }
        self.outputs.push(Output::Committed { state, transactions: measured.transactions as usize, work });
    }

    /// Says what this node can take in the child of `parent`, and keeps that to compare others with.
    fn report(&mut self, parent: &Header, steps: &[Step], staged_steps: u32) {
        let idle = self.params.block_time().saturating_sub(self.last_commit.unwrap_or_default().1);
        let rate = self.staging.as_ref().map_or(u32::MAX, |it| it.rate(idle, self.params.step_weight));
        let staged = Staged { steps: staged_steps, rate };
        let report = Report { height: parent.height + 1, time_ms: 0, capacity: self.pace.capacity(steps) };
        if self.peers.own() != &report {
            self.outputs.extend([Update::Staged(staged), Update::Report(report.clone())].map(Output::Say));
        }
        self.peers.set_own(report, staged);
        let full_floor = self
            .staging
            .as_ref()
            .and_then(|it| it.steps_to_fill(self.pace.floor_time(), self.params.step_weight));
        self.peers.set_full_floor(full_floor.unwrap_or(0));
        let unstaged = self.staging.as_ref().map(|it| it.speed(self.params.budget()).unstaged(steps));
        // New code and demands put other work first.
        let goes_on = steps.first().is_some_and(|step| !step.is_enactment && !step.is_awaited);
        let unstaged = self.pace.capacity(&unstaged.unwrap_or_default());
        self.peers.set_unstaged(unstaged, goes_on.then_some(parent.sweep_steps));
    }
}
