//! Keeps what jobs give back.

use super::{Producer, Running};
use crate::{
    Answer, Disagreement, Output, Request, Ticket, Work,
    ahead::{Ahead, Prepared},
    job::{Executed, Outcome},
    pace::{Next, Report, Staged, Update, most_spliced},
    staging::{Piece, Staging, is_migrating},
};
use stepwise_engine::{Fault, State};

impl Producer {
    pub(super) fn finish(&mut self, result: Result<Outcome, Fault>) {
        if let Ok(Outcome::Staged(piece)) = result {
            return self.staged_piece(piece);
        }
        match (self.running.take().expect("a job was out"), result) {
            (_, Ok(Outcome::Nothing)) => {}
            (_, Ok(Outcome::Drafted(ahead))) => self.put_back(ahead),
            (_, Ok(Outcome::Prepared(ahead, prepared))) => {
                self.staging.iter_mut().filter(|_| prepared.staged == 0).for_each(Staging::found_empty);
                self.report(&ahead, prepared);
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
            (Running::Committing(ticket), Ok(Outcome::Stored(state, work, transactions))) => {
                self.stored(state, work, transactions);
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
        self.standing.fault(state.height());
        self.forks.reset(state);
    }

    /// Takes the request that the job on a block was for.
    fn served(&mut self) -> (Ticket, Request) {
        self.waiting.pop_front().expect("the request has kept its place")
    }

    fn staged_piece(&mut self, piece: Piece) {
        self.is_staging = false;
        self.try_held();
        if let (Some(staging), Some(state)) = (&mut self.staging, self.forks.committed()) {
            let failure = staging.finish(piece, state.height(), (self.now, self.params.block_time()));
            if let Some(failure) = failure {
                if is_migrating(state) {
                    self.standing.fault(state.height());
                }
                self.is_stopped |= matches!(failure, Output::Fault(_));
                self.outputs.push(failure);
            }
        }
        self.say_saved();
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
        let header = executed.applied.state.header();
        self.reports.ran(header.height, header.sweep_steps);
        self.forks.insert(executed);
        self.try_held();
    }

    fn stored(&mut self, state: State, mut work: Work, transactions: usize) {
        self.forks.advance(state.header().hash());
        self.follow_epoch(&state);
        let is_paced = self.last_commit.is_some_and(|at| self.now >= at + self.params.block_time() / 2);
        let is_live = is_paced && (0..2).any(|more| self.reports.ready_for(state.height() + more).is_some());
        (self.last_commit, self.last_run) = (Some(self.now), Some(self.now));
        self.last_calls = (transactions as u32, work.execution);
        self.last_total = Some(work.total());
        if state.system().pending.is_none() && !is_migrating(&state) {
            self.reports.forget_saved();
        }
        let splice = (state.header().sweep_steps, work.sweep);
        if !(state.rules().ends_chunks_at_keys && is_migrating(&state)) {
            self.last_splice = Default::default();
        } else if splice.0 >= self.last_splice.0 || splice.1 > self.last_splice.1 {
            self.last_splice = splice;
        }
        let staging = self.staging.as_mut().expect("a state is kept during its commit");
        work.staging = staging.committed(&state);
        self.standing.committed(state.height(), &work, is_live, &self.params);
        self.waits.forget_through(state.height());
        self.try_held();
        self.outputs.push(Output::Committed { state, transactions, work });
    }

    /// Says how far this node has come for the block that it has prepared, and keeps that to compare others with.
    fn report(&mut self, ahead: &Ahead, Prepared { ready, staged, reach, splices }: Prepared) {
        let (parent, staged) = (ahead.draft.parent(), Staged { steps: staged, rate: self.rate() });
        let height = parent.height() + 1;
        let enacted_at = parent.system().open_migration().map(|it| it.enacted_at);
        let next = Next {
            height,
            enacted_at: enacted_at.or(ahead.can_be_staged.then_some(height)),
            is_awaited: ahead.is_awaited,
            can_be_staged: ahead.can_be_staged,
        };
        self.reports.ran(parent.height(), parent.header().sweep_steps);
        let rate = self.staging.as_ref().is_some_and(|it| it.rate.is_known()).then_some(staged.rate);
        let splice = most_spliced(rate, self.last_splice, parent.params());
        self.reports.set_own_splice(splice);
        self.reports.set_cursor(ahead.draft.position_after(0));
        if self.reports.set_own(next, ready, staged, reach.clone().filter(|_| splices)) {
            let report = Report::new(height, ready, parent.limits().transfers());
            let reach = reach.map(|reach| Update::Reach(reach, splice));
            let words = [Some(Update::Staged(staged)), reach, Some(Update::Report(report))];
            self.outputs.extend(words.into_iter().flatten().map(Output::Say));
        }
    }
}
