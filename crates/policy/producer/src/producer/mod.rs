//! The one owner of a node's block production.

mod finish;
mod serve;

use crate::{
    Answer, Disagreement, Event, Machine, Output, Request, Ticket,
    ahead::Ahead,
    forks::Forks,
    pace::{Limiter, Reports, Staged, Standing, Update, fuse},
    staging::Staging,
    waits::Waits,
};
use std::{collections::VecDeque, mem, sync::Arc, time::Duration};
use stepwise_engine::{Stager, State, weight::Limits};
use stepwise_types::{Block, Genesis, Hash, Header, Height, Params, PublicKey};

/// What building a block takes whatever it holds, as a count of calls.
const FIXED_CALLS: u32 = 500;

/// On cold caches a node runs no more than one part in so many of a full block.
const COLD_PARTS: u64 = 4;

/// One node's forks, drafts, staging and pace.
pub struct Producer {
    /// The terms of the block that was last worked on, or of the next one.
    params: Params,
    forks: Forks,
    /// Present whenever the producer has a state.
    staging: Option<Staging>,
    reports: Reports,
    /// Whether it was founded with no validators, as in a rehearsal. It then waits for none, whichever a state names.
    is_alone: bool,
    /// A follower is its owner's check on the validators, so it takes their word for no signature.
    is_follower: bool,
    standing: Standing,
    /// When it last said that it had fallen behind.
    fell_behind_at: Option<Duration>,
    /// The latest height for which this node has seen a proposal with steps, and how many.
    proposals: (Height, u32),
    /// The requests that have no job yet, in order.
    waiting: VecDeque<(Ticket, Request)>,
    /// Steps are run on this block when nothing else waits.
    preparing: Option<Preparing>,
    /// The job on a block that is out.
    running: Option<Running>,
    /// Whether a staging job is out.
    is_staging: bool,
    waits: Waits,
    is_cold: bool,
    is_stopped: bool,
    /// The committed height at which a damaged staged file last cost the forks.
    dropped_forks_at: Option<Height>,
    /// The time of the latest event.
    now: Duration,
    /// When the last block was committed.
    last_commit: Option<Duration>,
    /// Its transactions and how long they ran, and the same for the steps of this migration's largest or longest splice.
    last_calls: (u32, Duration),
    last_splice: (u32, Duration),
    /// All that it took, without waits.
    last_total: Option<Duration>,
    /// When a job on a block last started or ended, apart from preparing and building. A leader that was paused
    /// builds before it hears that its view is over.
    last_run: Option<Duration>,
    outputs: Vec<Output>,
}

#[derive(Clone, Copy)]
struct Preparing {
    ticket: Ticket,
    parent: Hash,
}

/// Which request, if any, gets the result of the running job.
enum Running {
    /// None directly. A request that needed the job is looked at again when it ends.
    Aside,
    /// The first waiting request, which is about the block with this header.
    Executing(Header),
    Building(Ticket),
    Committing(Ticket),
}

impl Producer {
    /// A producer that has no state yet. A follower has no identity.
    pub fn new(genesis: &Genesis, identity: Option<PublicKey>) -> Self {
        let is_alone = genesis.validators.is_empty();
        Self {
            params: genesis.params,
            forks: Forks::default(),
            staging: None,
            reports: Reports::new(identity, genesis.validators.iter().map(|it| it.identity)),
            is_alone,
            is_follower: identity.is_none(),
            standing: Standing::default(),
            fell_behind_at: None,
            proposals: (0, 0),
            waiting: VecDeque::new(),
            preparing: None,
            running: None,
            is_staging: false,
            waits: Waits::default(),
            is_cold: true,
            is_stopped: false,
            dropped_forks_at: None,
            now: Duration::ZERO,
            last_commit: None,
            last_calls: Default::default(),
            last_splice: Default::default(),
            last_total: None,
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
                self.staging = Some(Staging::new(stager, &state));
                self.standing.start(state.height());
                self.try_held();
                self.follow_epoch(&state);
                self.follow_terms(&state);
                self.forks.reset(state);
            }
            Event::Tick(tip) => self.tick(tip),
            Event::Warmed => self.is_cold = false,
            Event::Heard(peer, Update::Report(report)) => self.reports.hear(peer, &report),
            Event::Heard(peer, Update::Staged(staged)) => self.reports.hear_staged(peer, staged),
            Event::Heard(peer, Update::Reach(reach, splice)) => self.reports.hear_reach(peer, reach, splice),
            Event::Heard(peer, Update::Saved(saved)) => self.reports.hear_saved(peer, saved),
            Event::Heard(_, Update::Clock(_) | Update::Guess(_)) => {}
            Event::Asked(ticket, Request::Prepare { parent }) => {
                self.stop_preparing(Answer::Unknown);
                self.preparing = Some(Preparing { ticket, parent });
            }
            Event::Asked(ticket, Request::Screen(header)) => {
                self.count_proposal(header.height);
                match self.reports.ready_for(header.height) >= Some(header.sweep_steps) {
                    true => self.answer(ticket, Answer::Screened(true)),
                    false => self.waiting.push_back((ticket, Request::Screen(header))),
                }
            }
            Event::Asked(ticket, request) => self.waiting.push_back((ticket, request)),
            Event::Done(done) => self.finish(*done.0),
        }
        while self.running.is_none() && self.serve() {}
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
                    Output::Job(job) if !job.is_background() || !self.waits.is_empty() => {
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

    /// How long before the slot a leader starts on this many calls. It sizes nothing: a wrong figure only makes the block
    /// early or late. Calls beyond those of the last block, and all under new code, get the minimum machine's time.
    pub fn building_time(&self, calls: u64, limits: &Limits, is_enactment: bool) -> Duration {
        let ((last, time), fuse) = (self.last_calls, fuse(&self.params));
        let (calls, full) =
            (calls.try_into().unwrap_or(u32::MAX), limits.transfers().try_into().unwrap_or(u32::MAX));
        let known = time * (calls.min(last) + FIXED_CALLS) / (last + FIXED_CALLS);
        let more = fuse * calls.min(full).saturating_sub(last) / full.max(1);
        (self.last_splice.1 + known + more)
            .clamp(if is_enactment { fuse } else { Duration::ZERO }, self.params.budget())
    }

    /// Whether a job on a block is out.
    pub fn is_busy(&self) -> bool {
        self.running.is_some()
    }

    /// Whether a block is waiting for the stager, whose work then counts against the budget.
    pub fn awaits_staging(&self) -> bool {
        !self.waits.is_empty()
    }

    /// Whether the stager still had work when the last block was committed.
    pub fn is_staging_without_rest(&self) -> bool {
        self.staging.as_ref().is_some_and(|it| it.had_work_left)
    }

    /// Whether a block is too large for this node until it has warmed its caches.
    pub fn needs_warmth(&self, calls: usize) -> bool {
        self.is_cold && self.committed().is_some_and(|it| calls as u64 > it.limits().transfers() / COLD_PARTS)
    }

    /// Whether a block that is not committed yet has had to wait for staging.
    pub fn has_waited(&self) -> bool {
        self.waits.has_any()
    }

    /// The steps that this node stages in a slot, if it is [outrun](Standing::is_outrun).
    pub fn outrun_at(&self) -> Option<u32> {
        self.standing.is_outrun().then(|| self.rate())
    }

    /// What limits the pace of a running sweep, if this node can tell.
    pub fn limiter(&self) -> Option<Limiter> {
        self.reports.limiter()
    }

    /// The steps that each validator has staged, by the reports that stand.
    pub fn staged(&self) -> Vec<(PublicKey, u32)> {
        self.reports.staged()
    }

    /// The stager of the committed state's store.
    pub fn stager(&self) -> Option<Stager> {
        self.staging.as_ref().map(|staging| staging.stager.clone())
    }

    /// Forgets the state if it is below `height` and no commit is under way. It then gives all that it held of that
    /// store, to be dropped where that may block.
    pub fn give_up_below(&mut self, height: Height) -> Option<impl Send + use<>> {
        let is_kept = self.committed().is_some_and(|state| state.height() >= height)
            || matches!(self.running, Some(Running::Committing(_)));
        (!is_kept).then(|| {
            self.try_held();
            (mem::take(&mut self.forks), self.staging.take())
        })
    }

    fn tick(&mut self, tip: Height) {
        let Some(state) = self.forks.committed() else { return };
        let (tip, system) = (tip.max(state.height()), state.system());
        // A block may become final without this node hearing of it, as when its disk stalls. So it keeps asking its peers.
        let budget = self.params.budget();
        if let Some(is_final) = self.waits.longer_than(budget * 3 / 4, self.now)
            && (is_final || self.fell_behind_at.is_none_or(|at| self.now >= at + budget / 2))
        {
            self.fell_behind_at = Some(self.now);
            self.standing.fell_behind(!self.is_cold && self.reports.is_slow(self.rate()));
            self.outputs.push(Output::FellBehind);
        }
        let may_sweep = system.open_migration().is_some()
            || system.pending.as_ref().is_some_and(|it| it.upgrade.height <= tip);
        if may_sweep && self.standing.says_behind(state.height(), tip, self.now, &self.params) {
            let saved = self.staging.as_ref().and_then(|it| Some(it.kept.clone()?.reach));
            let words = [saved.map(|it| Update::Reach(it, u32::MAX)), Some(Update::Staged(Staged::BEHIND))];
            self.outputs.extend(words.into_iter().flatten().map(Output::Say));
        }
        self.say_saved();
        if !self.is_staging && !self.waits.is_empty() {
            self.staging.iter_mut().for_each(Staging::retry);
            self.try_held();
        }
    }

    fn say_saved(&mut self) {
        if let Some(saved) = self.staging.as_mut().and_then(|it| it.says_saved(self.now, &self.params)) {
            self.reports.set_own_levelling_rate(saved.levelling_rate);
            self.outputs.push(Output::Say(Update::Saved(saved)));
        }
    }

    /// Has the requests that wait for the stager looked at again.
    fn try_held(&mut self) {
        self.waiting.extend(self.waits.release());
    }

    /// Gives how many proposals of that height came before this one.
    fn count_proposal(&mut self, height: Height) -> u32 {
        let before = if self.proposals.0 == height { self.proposals.1 } else { 0 };
        self.proposals = (height, before.saturating_add(1));
        before
    }

    /// Hears the validators of the block after `state`, and those that are to join them.
    fn follow_epoch(&mut self, state: &State) {
        self.reports
            .set_validators(state.epoch().validators.iter().filter(|_| !self.is_alone).map(|it| it.identity));
        let coming = state.system().proposed_epoch().or(state.system().next_epoch.as_deref().cloned());
        self.reports.set_newcomers(coming.iter().flat_map(|it| &it.validators).map(|it| it.identity));
    }

    /// Goes by the block time and the budget of the block after `state`.
    fn follow_terms(&mut self, state: &State) {
        self.params = *state.params();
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
        self.outputs.push(Output::Answer(ticket, answer));
    }
}
