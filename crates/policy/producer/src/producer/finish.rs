//! Keeps what jobs give back.

use super::{Producer, Running};
use crate::{
    Answer, Disagreement, Output, Request, Ticket, Work,
    job::{Ahead, Executed, Outcome},
    pace::{Chunk, FULL_SPEED_BLOCKS, Measured, Report, Staged, Update, staging_time},
    staging::{Piece, Staging},
};
use stepwise_engine::{Fault, Migration, State};
use stepwise_types::Height;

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
                self.offer(&ahead, staged);
                self.staging.iter_mut().filter(|_| staged.steps == 0).for_each(Staging::found_empty);
                if self.preparing.is_some_and(|it| it.parent == ahead.parent) {
                    self.stop_preparing(Answer::Prepared);
                }
                self.put_back(ahead);
            }
            (Running::Executing(header), Ok(Outcome::Waits(ahead))) => {
                let (ticket, request) = self.served();
                self.waits.hold(ticket, request, &header, self.now);
                self.put_back(ahead);
            }
            (_, Ok(Outcome::Screened(ahead, fits))) => {
                let (ticket, _) = self.served();
                self.answer(ticket, Answer::Screened(fits));
                self.put_back(ahead);
            }
            (Running::Building(ticket), Ok(Outcome::Built(ahead, executed, built))) => {
                self.keep(ahead, executed);
                self.answer(ticket, Answer::Built(Box::new(built)));
            }
            (_, Ok(Outcome::Ran(ahead, result))) => self.ran(ahead, result),
            (Running::Committing(ticket), Ok(Outcome::Stored(state, work, measured))) => {
                self.stored(state, work, measured);
                self.answer(ticket, Answer::Stored);
            }
            (Running::Committing(ticket), Ok(Outcome::Spoiled(block, seal))) => {
                self.drop_forks();
                self.waiting.push_front((ticket, Request::Commit { block, seal, catching_up: false }));
            }
            (running, Err(_)) if self.blames_staged_file() => {
                self.drop_forks();
                if let Running::Building(ticket) = running {
                    self.answer(ticket, Answer::Unknown);
                }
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

    /// Whether a job may have failed on a damaged staged file. Damage to the committed state shows again without it.
    fn blames_staged_file(&self) -> bool {
        self.dropped_forks_at != self.committed().map(State::height)
            && self.staging.as_ref().is_some_and(|staging| staging.stager.has_lost_file())
    }

    /// Forgets all that may use a damaged staged file. Those blocks are then staged and run again.
    fn drop_forks(&mut self) {
        let Some(state) = self.committed().cloned() else { return };
        self.dropped_forks_at = Some(state.height());
        self.standing.fault(state.height(), self.now);
        self.forks.reset(state);
    }

    /// Takes the request that the job on a block was for.
    fn served(&mut self) -> (Ticket, Request) {
        self.waiting.pop_front().expect("the request has kept its place")
    }

    fn staged_piece(&mut self, piece: Piece) {
        let was_interrupted = self.background.take().expect("a staging job was out");
        self.try_held();
        if let (Some(staging), Some(state)) = (&mut self.staging, self.forks.committed()) {
            let failure =
                staging.finish(piece, was_interrupted, state.height(), (self.now, self.params.block_time()));
            if let Some(failure) = failure {
                self.standing.fault(state.height(), self.now);
                self.is_stopped |= matches!(failure, Output::Fault(_));
                self.outputs.push(failure);
            }
        }
    }

    fn ran(&mut self, ahead: Ahead, result: Result<Executed, Disagreement>) {
        let (ticket, request) = self.served();
        let answer = match result {
            Ok(executed) => {
                let state = executed.applied.state.clone();
                self.keep(ahead, executed);
                self.last_run = Some(self.now);
                if let Request::Commit { .. } = request {
                    return self.waiting.push_front((ticket, request));
                }
                Answer::Ran(state)
            }
            Err(disagreement) => {
                self.put_back(ahead);
                let reason = disagreement.reason.clone();
                if let Request::Commit { block, .. } = request {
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
        self.try_held();
    }

    fn stored(&mut self, state: State, mut work: Work, measured: Measured) {
        self.forks.advance(state.header().hash());
        self.follow_epoch(&state);
        self.pace.observe(measured);
        let is_paced = self.last_commit.is_some_and(|(at, _)| self.now >= at + self.params.block_time() / 2);
        let is_live = is_paced && self.peers.own().height >= state.height();
        (self.last_commit, self.last_run) = (Some((self.now, work)), Some(self.now));
        let staging = self.staging.as_mut().expect("a state is kept during its commit");
        work.staging = staging.committed(&state);
        self.standing.committed(state.height(), &work, is_live, &self.params);
        self.waits.forget_through(state.height());
        self.try_held();
        self.outputs.push(Output::Committed {
            state,
            transactions: (measured.transactions - measured.due) as usize,
            work,
        });
    }

    /// Says what this node can take in the block that it has prepared, and keeps that to compare others with.
    fn offer(&mut self, ahead: &Ahead, staged: stepwise_engine::Staged) {
        let parent = ahead.draft.parent();
        let report =
            Report { height: parent.height() + 1, time_ms: 0, capacity: self.pace.capacity(&ahead.steps) };
        let steps = report.capacity.steps(0);
        let is_all =
            |it: &Migration| staged.is_all && steps >= staged.steps || it.ceiling.steps == Some(steps);
        let chunk = Chunk {
            is_all: parent.system().open_migration().is_some_and(is_all),
            leaves_slack: age(parent, report.height) >= FULL_SPEED_BLOCKS
                && !ahead.steps.first().is_some_and(|step| step.is_awaited),
        };
        let staged = Staged { steps: staged.steps, rate: self.rate_at(parent, report.height) };
        if self.peers.own() != &report {
            self.outputs.extend([Update::Staged(staged), Update::Report(report.clone())].map(Output::Say));
        }
        self.peers.set_own(report, staged, chunk);
    }

    /// The steps that this node stages for the block at `height`, in the migration of `state`.
    pub(super) fn rate_at(&self, state: &State, height: Height) -> u32 {
        let (_, last) = self.last_commit.unwrap_or_default();
        self.steps_in(staging_time(&self.params, age(state, height), last.total() - last.sweep, last.sweep))
    }
}

/// How many blocks after H that `height` is.
fn age(state: &State, height: Height) -> Height {
    state.system().open_migration().map_or(0, |it| height - it.enacted_at)
}
