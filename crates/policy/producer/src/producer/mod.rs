//! The one owner of a node's block production.

mod finish;
mod serve;

use crate::{
    Answer, Disagreement, Event, Machine, Output, Request, Ticket,
    forks::Forks,
    job::Ahead,
    pace::{Pace, Peers, Speeds, Update},
    staging::Staging,
};
use std::{collections::VecDeque, mem, sync::Arc, time::Duration};
use stepwise_engine::State;
use stepwise_types::{Block, Genesis, Hash, Header, Height, Params, PublicKey};

/// One node's forks, drafts, staging and pace.
pub struct Producer {
    params: Params,
    forks: Forks,
    /// Present whenever the producer has a state.
    staging: Option<Staging>,
    pace: Pace,
    peers: Peers,
    held_by: Option<PublicKey>,
    /// The requests that have no job yet, in order.
    waiting: VecDeque<(Ticket, Request)>,
    /// Steps are run on this block when nothing else waits.
    preparing: Option<Preparing>,
    /// The job on a block that is out.
    running: Option<Running>,
    /// If a staging job is out, whether another job has run beside it.
    background: Option<bool>,
    held: Option<Held>,
    is_cold: bool,
    needs_probe: bool,
    is_stopped: bool,
    /// The time of the latest event.
    now: Duration,
    /// When the last block was committed, and the time that it took.
    last_commit: Option<(Duration, Duration)>,
    /// When a job on a block last started or ended, apart from preparing.
    last_run: Option<Duration>,
    outputs: Vec<Output>,
}

#[derive(Clone, Copy)]
struct Preparing {
    ticket: Ticket,
    parent: Hash,
}

/// The first request, while it waits for staging.
#[derive(Clone, Copy)]
struct Held {
    ticket: Ticket,
    since: Duration,
    /// Whether the stager may have done more since it last looked.
    may_look: bool,
}

/// Which request, if any, gets the result of the running job.
enum Running {
    /// None directly. A request that needed the job is looked at again when it ends.
    Aside,
    /// The first waiting request, which has this block run after waiting so long for staging.
    Executing(Arc<Block>, Duration),
    Building(Ticket),
    Committing(Ticket),
}

impl Producer {
    /// A producer that has no state yet. A follower has no identity.
    pub fn new(genesis: &Genesis, identity: Option<PublicKey>) -> Self {
        Self {
            params: genesis.params,
            forks: Forks::default(),
            staging: None,
            pace: Pace::new(&genesis.params),
            peers: Peers::new(identity, genesis.validators.iter().map(|it| it.identity)),
            held_by: None,
            waiting: VecDeque::new(),
            preparing: None,
            running: None,
            background: None,
            held: None,
            is_cold: true,
            needs_probe: false,
            is_stopped: false,
            now: Duration::ZERO,
            last_commit: None,
            last_run: None,
            outputs: Vec::new(),
        }
    }

    /// Takes in an event at the time `now` of a monotonic clock, and gives what follows from it.
    #[must_use]
    pub fn handle(&mut self, now: Duration, event: Event) -> Vec<Output> {
        self.now = now;
        match event {
            Event::Start(state, stager) => {
                (self.staging, self.needs_probe) = (Some(Staging::new(stager, &state)), true);
                self.follow_epoch(&state);
                self.forks.reset(state);
            }
            Event::Carried(calls) => self.peers.carry(calls),
            Event::Recalled(speeds) => self.peers.recall(&speeds),
            Event::Warmed => self.needs_probe |= mem::take(&mut self.is_cold),
            Event::Heard(peer, Update::Report(report)) => self.peers.hear(peer, report),
            Event::Heard(peer, Update::Staged(staged)) => self.peers.hear_staged(peer, staged),
            Event::Heard(_, Update::Clock(_)) => {}
            Event::Asked(ticket, Request::Prepare { parent }) => {
                self.stop_preparing(Answer::Unknown);
                self.preparing = Some(Preparing { ticket, parent });
            }
            Event::Asked(ticket, request) => self.waiting.push_back((ticket, request)),
            Event::Done(done) => self.finish(*done.0),
        }
        while self.running.is_none() && self.serve() {}
        if let Some(staging) = self.staging.as_ref().filter(|it| !it.is_idle) {
            staging.stager.set_owed(self.peers.owed());
        }
        self.stage();
        mem::take(&mut self.outputs)
    }

    /// Handles an event, and runs in line every job on a block that follows. It gives the other outputs. A
    /// background job among them is the caller's to run, when it has time.
    pub fn settle(&mut self, machine: &dyn Machine, event: Event) -> Vec<Output> {
        let (mut events, mut outputs) = (VecDeque::from([event]), Vec::new());
        while let Some(event) = events.pop_front() {
            for output in self.handle(machine.now(), event) {
                match output {
                    Output::Job(job) if !job.is_background() || self.held.is_some() => {
                        events.push_back(Event::Done(job.run(machine)))
                    }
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

    /// Whether a block is too large for this node until it has warmed its caches.
    pub fn needs_warmth(&self, calls: usize) -> bool {
        self.is_cold && calls > self.pace.capacity(&[]).transactions as usize
    }

    /// If a proposal has more steps than this node has reported, a check that says whether they would fit its budget.
    /// The check may block. A node that cannot tell has no doubt.
    pub fn doubt(&self, header: &Header) -> Option<impl FnOnce() -> bool + Send + use<>> {
        let (own, staging) = (self.peers.own(), self.staging.as_ref()?);
        let reported = if own.height == header.height { own.capacity.steps(0) } else { 0 };
        let steps = Some(header.sweep_steps).filter(|&steps| steps > reported.max(1))?;
        let unstaged = staging.steps_within(self.params.budget(), self.params.step_weight)?;
        let (stager, parent) = (staging.stager.clone(), self.state(&header.parent)?.clone());
        Some(move || {
            let staged = stager.staged(&parent);
            staged.is_all || u64::from(steps.saturating_sub(staged.steps)) <= unstaged
        })
    }

    /// The validator that limited the last block's steps, if one did.
    pub fn held_by(&self) -> Option<PublicKey> {
        self.held_by
    }

    /// The steps that each validator last said it had staged, but for silent ones.
    pub fn staged(&self) -> Vec<(PublicKey, u32)> {
        self.peers.staged()
    }

    /// How fast the other validators usually are, for [`Event::Recalled`].
    pub fn speeds(&self) -> Speeds {
        self.peers.speeds()
    }

    /// Forgets the state if it is below `height` and no commit is under way. It then gives all that it held of that
    /// store, to be dropped where that may block.
    pub fn give_up_below(&mut self, height: Height) -> Option<impl Send + use<>> {
        let is_kept = self.committed().is_some_and(|state| state.height() >= height)
            || matches!(self.running, Some(Running::Committing(_)));
        (!is_kept).then(|| {
            self.held = None;
            (mem::take(&mut self.forks), self.staging.take())
        })
    }

    /// Sizes blocks for the validators of the one after `state`.
    fn follow_epoch(&mut self, state: &State) {
        self.peers.set_validators(state.epoch().validators.iter().map(|it| it.identity));
    }

    fn stop_preparing(&mut self, answer: Answer) {
        if let Some(Preparing { ticket, .. }) = self.preparing.take() {
            self.answer(ticket, answer);
        }
    }

    fn put_back(&mut self, ahead: Ahead) {
        if let Some(fork) = self.forks.get_mut(&ahead.parent) {
            fork.ahead = Some(ahead);
        }
    }

    fn disagree(&mut self, block: Arc<Block>, disagreement: Disagreement) {
        self.is_stopped = true;
        self.outputs.push(Output::Disagrees(block, Box::new(disagreement)));
    }

    fn answer(&mut self, ticket: Ticket, answer: Answer) {
        // Its block may never run, and the next must not be charged for the wait.
        self.held.take_if(|held| held.ticket == ticket);
        self.outputs.push(Output::Answer(ticket, answer));
    }
}
