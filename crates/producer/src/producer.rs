//! Decides which job runs next, and keeps what jobs give back.

use crate::{
    Answer, Disagreement, Event, Job, Machine, Offer, Output, Request, Ticket,
    forks::Forks,
    job::{Ahead, Executed, Outcome, Storing, Task},
    pace::{Pace, Peers, Report, Step, Turn},
};
use std::{collections::VecDeque, sync::Arc, time::Duration};
use stepwise_engine::State;
use stepwise_types::{Block, Genesis, Hash, Height, PublicKey, Seal, faults};

/// The chain has stalled after this many block times without a commit.
const STALL_BLOCKS: u32 = 5;

/// One node's forks, drafts and pace.
pub struct Producer {
    identity: Option<PublicKey>,
    faults: usize,
    block_time: Duration,
    forks: Forks,
    pace: Pace,
    peers: Peers,
    /// The requests that have no job yet, in order.
    waiting: VecDeque<(Ticket, Request)>,
    /// The block on which steps are run when nothing else waits.
    preparing: Option<(Ticket, Hash)>,
    /// The job that is out.
    running: Option<Running>,
    is_stopped: bool,
    /// The time of the latest event, and of the latest commit.
    now: Duration,
    committed_at: Option<Duration>,
    outputs: VecDeque<Output>,
}

/// Who waits for the job that is out.
enum Running {
    /// Nobody, or a request that keeps its place and is looked at again.
    Aside,
    /// The same, for this final block.
    Final(Arc<Block>),
    Answering(Ticket),
    Committing(Ticket),
}

impl Producer {
    /// A producer that has no state yet. A follower has no identity.
    pub fn new(genesis: &Genesis, identity: Option<PublicKey>) -> Self {
        Self {
            identity,
            faults: faults(genesis.validators.len().max(1)),
            block_time: genesis.params.block_time(),
            forks: Forks::default(),
            pace: Pace::new(&genesis.params),
            peers: Peers::new(identity, genesis.validators.iter().map(|it| it.identity)),
            waiting: VecDeque::new(),
            preparing: None,
            running: None,
            is_stopped: false,
            now: Duration::ZERO,
            committed_at: None,
            outputs: VecDeque::new(),
        }
    }

    /// Takes in an event at the time `now` of a monotonic clock, and gives what follows from it.
    #[must_use]
    pub fn handle(&mut self, now: Duration, event: Event) -> Vec<Output> {
        self.now = now;
        match event {
            Event::Start(state) => self.forks.reset(Some(state)),
            Event::Cold(is_cold) => self.pace.set_cold(is_cold),
            Event::Heard(peer, report) => self.peers.hear(peer, report),
            Event::Asked(ticket, Request::Prepare { parent }) => {
                self.stop_preparing();
                self.preparing = Some((ticket, parent));
            }
            Event::Asked(ticket, request) => self.waiting.push_back((ticket, request)),
            Event::Done(done) => self.finish(*done.0),
        }
        while self.running.is_none() && self.serve() {}
        self.outputs.drain(..).collect()
    }

    /// Handles an event and runs every job that follows, in line. It gives the other outputs.
    pub fn settle(&mut self, machine: &dyn Machine, event: Event) -> Vec<Output> {
        let (mut events, mut outputs) = (VecDeque::from([event]), Vec::new());
        while let Some(event) = events.pop_front() {
            for output in self.handle(machine.now(), event) {
                match output {
                    Output::Job(job) => events.push_back(Event::Done(job.run(machine))),
                    output => outputs.push(output),
                }
            }
        }
        outputs
    }

    /// The latest durable state.
    pub fn committed(&self) -> Option<&State> {
        self.forks.committed()
    }

    /// The state after the committed block or one of its executed descendants.
    pub fn state(&self, block: &Hash) -> Option<&State> {
        self.forks.state(block)
    }

    /// This node's model of its own speed.
    pub fn pace(&self) -> &Pace {
        &self.pace
    }

    /// Whether a job on a block is out.
    pub fn is_busy(&self) -> bool {
        self.running.is_some()
    }

    /// The transactions that a block can hold at present.
    pub fn calls_per_block(&self) -> u32 {
        self.pace.capacity(&[]).transactions
    }

    /// Forgets the state if it is below `height` and no commit is under way, and says whether it has none now.
    pub fn give_up_below(&mut self, height: Height) -> bool {
        let is_kept = self.committed().is_some_and(|state| state.height() >= height)
            || matches!(self.running, Some(Running::Committing(_)));
        if !is_kept {
            self.forks.reset(None);
        }
        !is_kept
    }

    /// Starts a job or answers a request, and says whether there was anything to do.
    fn serve(&mut self) -> bool {
        if !self.forks.dropped.is_empty() {
            let dropped = std::mem::take(&mut self.forks.dropped);
            self.start(Running::Aside, Task::Free(dropped));
        } else if let Some((ticket, request)) = self.waiting.pop_front() {
            match request {
                _ if self.is_stopped => self.answer(ticket, Answer::Unknown),
                Request::Build(offer) => self.build(ticket, offer),
                Request::Verify(block) => self.verify(ticket, block),
                Request::Commit { block, seal, catching_up } => self.commit(ticket, block, seal, catching_up),
                Request::Prepare { .. } => unreachable!("it has a place of its own"),
            }
        } else if let Some((ticket, parent)) = self.preparing {
            self.prepare(ticket, parent);
        } else {
            return false;
        }
        true
    }

    /// One step is a job, so a proposal waits for one step at most.
    fn prepare(&mut self, ticket: Ticket, parent: Hash) {
        let Some(fork) = self.forks.get_mut(&parent).filter(|_| !self.is_stopped) else {
            return self.stop_preparing();
        };
        match fork.ahead.take() {
            None => {
                let task = Task::Open(fork.state.clone());
                self.start(Running::Aside, task)
            }
            Some(ahead) if ahead.draft.can_step() && self.pace.wants_step(&ahead.steps) => {
                self.start(Running::Aside, Task::Step(ahead))
            }
            Some(ahead) => {
                let height = fork.state.height() + 1;
                let report = self.report(height, &ahead.steps);
                self.put_back(ahead);
                self.preparing = None;
                self.answer(ticket, Answer::Prepared(report));
            }
        }
    }

    fn stop_preparing(&mut self) {
        if let Some((ticket, _)) = self.preparing.take() {
            self.answer(ticket, Answer::Unknown);
        }
    }

    /// Makes this node's report, and keeps it to compare others with.
    fn report(&mut self, height: Height, steps: &[Step]) -> Report {
        let report = Report { height, time_ms: 0, capacity: self.pace.capacity(steps) };
        if let Some(identity) = self.identity {
            self.peers.hear(identity, report.clone());
        }
        report
    }

    fn build(&mut self, ticket: Ticket, offer: Offer) {
        let Some(ahead) = self.take_draft(&offer.parent) else {
            return self.open_for(ticket, offer.parent, Request::Build(offer));
        };
        if ahead.steps.is_empty() && ahead.draft.can_step() {
            self.waiting.push_front((ticket, Request::Build(offer)));
            return self.start(Running::Aside, Task::Step(ahead));
        }
        let height = ahead.draft.parent().height() + 1;
        // The sweep may not have come as far as its report.
        self.report(height, &ahead.steps);
        self.notice_stall(height);
        let orders = self.pace.lead(&Turn {
            steps: &ahead.steps,
            is_enactment: ahead.draft.enacts(),
            waiting: offer.transactions.len() as u32,
            reports: &self.peers.capacities(height),
            faults: self.faults,
            lag: height - 1 - self.committed().map_or(0, State::height),
        });
        self.start(Running::Answering(ticket), Task::Build(ahead, offer, orders));
    }

    fn verify(&mut self, ticket: Ticket, block: Arc<Block>) {
        if let Some(state) = self.state(&block.header.hash()) {
            return self.answer(ticket, Answer::Ran(state.clone()));
        }
        match self.take_draft(&block.header.parent) {
            Some(ahead) => {
                self.start(Running::Answering(ticket), Task::Run { ahead, block, is_final: false })
            }
            None => self.open_for(ticket, block.header.parent, Request::Verify(block)),
        }
    }

    fn commit(&mut self, ticket: Ticket, block: Arc<Block>, seal: Option<Seal>, catching_up: bool) {
        let (height, hash, parent) = (block.header.height, block.header.hash(), block.header.parent);
        match self.committed() {
            Some(held) if height <= held.height() => return self.answer(ticket, Answer::Old),
            Some(held) if height == held.height() + 1 && parent == held.header().hash() => {}
            Some(held) if height == held.height() + 1 => {
                let reason = "it holds another parent".to_owned();
                self.disagree(block, Disagreement { reason, ours: None, state: None });
                return self.answer(ticket, Answer::Unknown);
            }
            _ => return self.answer(ticket, Answer::Unknown),
        }
        let spent = self.take_draft(&parent);
        if let Some(mut executed) = self.forks.get_mut(&hash).and_then(|fork| fork.executed.take()) {
            executed.work.catching_up = catching_up;
            self.notice_stall(height);
            let storing = Storing { block, seal, executed, calls_per_block: self.calls_per_block(), spent };
            return self.start(Running::Committing(ticket), Task::Commit(storing));
        }
        let again = Request::Commit { block: block.clone(), seal, catching_up };
        let Some(ahead) = spent else { return self.open_for(ticket, parent, again) };
        self.waiting.push_front((ticket, again));
        self.start(Running::Final(block.clone()), Task::Run { ahead, block, is_final: true });
    }

    fn notice_stall(&mut self, height: Height) {
        if self.committed_at.is_some_and(|at| self.now > at + self.block_time * STALL_BLOCKS) {
            self.peers.stall(height);
        }
    }

    fn take_draft(&mut self, parent: &Hash) -> Option<Ahead> {
        self.forks.get_mut(parent)?.ahead.take()
    }

    fn put_back(&mut self, ahead: Ahead) {
        if let Some(fork) = self.forks.get_mut(&ahead.parent) {
            fork.ahead = Some(ahead);
        }
    }

    /// Starts the draft that a request needs, and keeps its place.
    fn open_for(&mut self, ticket: Ticket, parent: Hash, request: Request) {
        let Some(state) = self.state(&parent).cloned() else { return self.answer(ticket, Answer::Unknown) };
        self.waiting.push_front((ticket, request));
        self.start(Running::Aside, Task::Open(state));
    }

    fn start(&mut self, running: Running, task: Task) {
        self.running = Some(running);
        self.outputs.push_back(Output::Job(Job(Box::new(task))));
    }

    fn finish(&mut self, result: Result<Outcome, stepwise_engine::Fault>) {
        let running = self.running.take().expect("a job was out");
        let answer = match result {
            Ok(Outcome::Freed) => return,
            Ok(Outcome::Drafted(ahead)) => return self.put_back(ahead),
            Ok(Outcome::Built(ahead, executed, built)) => {
                self.keep(ahead, executed);
                Answer::Built(Box::new(built))
            }
            Ok(Outcome::Ran(ahead, Ok(executed))) => {
                let state = executed.applied.state.clone();
                self.keep(ahead, executed);
                Answer::Ran(state)
            }
            Ok(Outcome::Ran(ahead, Err(disagreement))) => {
                self.put_back(ahead);
                if let Running::Final(block) = running {
                    return self.disagree(block, disagreement);
                }
                Answer::Invalid(disagreement.reason)
            }
            Ok(Outcome::Stored(state, work, measured)) => {
                self.forks.advance(state.header().hash());
                self.pace.observe(measured);
                self.committed_at = Some(self.now);
                let transactions = measured.transactions as usize;
                self.outputs.push_back(Output::Committed { state, transactions, work });
                Answer::Stored
            }
            Ok(Outcome::NotStored) => {
                self.is_stopped = true;
                Answer::Unknown
            }
            Err(fault) => {
                self.is_stopped = true;
                self.outputs.push_back(Output::Fault(fault));
                Answer::Unknown
            }
        };
        if let Running::Answering(ticket) | Running::Committing(ticket) = running {
            self.answer(ticket, answer);
        }
    }

    /// Keeps a block that has run. Steps on its parent are then of no more use, and would hold up its commit.
    fn keep(&mut self, ahead: Ahead, executed: Executed) {
        if self.preparing.is_some_and(|(_, parent)| parent == ahead.parent) {
            self.stop_preparing();
        }
        self.put_back(ahead);
        self.forks.insert(executed);
    }

    fn disagree(&mut self, block: Arc<Block>, disagreement: Disagreement) {
        self.is_stopped = true;
        self.outputs.push_back(Output::Disagrees(block, Box::new(disagreement)));
    }

    fn answer(&mut self, ticket: Ticket, answer: Answer) {
        self.outputs.push_back(Output::Answer(ticket, answer));
    }
}
