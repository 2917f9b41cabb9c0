//! Owns the lifecycle and the state that it speaks of, and wakes those who wait for either.

use crate::{
    chain::Chain,
    env::Env,
    health::{Failure, Unavailable},
    trials::Backlog,
};
use parking_lot::Mutex;
use std::{mem, sync::Arc, time::Duration};
use stepwise_chain::{Data, Error};
use stepwise_consensus::Wait;
use stepwise_engine::State;
use stepwise_lifecycle::{Anchor, Fork, Halt, Lifecycle, Phase};
use stepwise_types::Height;
use tokio::sync::watch;

pub type Event = stepwise_lifecycle::Event<Wait>;
pub type Status = stepwise_lifecycle::Status<Wait>;

/// A node that commits this many blocks after catching up has recovered from its last fault.
const RECOVERED_BLOCKS: Height = 3;

/// The pause before peers are asked again. All may be asking all, so it grows with their number.
const RETRY_PAUSE: Duration = Duration::from_millis(200);
const RETRY_PAUSE_PER_VALIDATOR: Duration = Duration::from_millis(2);

/// The latest durable state, and whether the node may serve it.
pub struct Life {
    env: Arc<Env>,
    chain: Arc<Chain>,
    /// It is never held over work, a wait or another lock, so any thread may take it.
    owned: Mutex<Owned>,
    heights: watch::Sender<Height>,
    /// The earlier states that a pending upgrade's shadow run needs.
    pub backlog: Backlog,
}

struct Owned {
    lifecycle: Lifecycle<Wait>,
    state: Option<State>,
}

impl Life {
    pub fn new(env: Arc<Env>, chain: Arc<Chain>) -> Self {
        let owned = Mutex::new(Owned { lifecycle: Lifecycle::new(env.block_time()), state: None });
        Self { env, chain, owned, heights: watch::Sender::new(0), backlog: Backlog::default() }
    }

    /// The latest finalized, durable state, if this node may answer clients.
    pub fn serving(&self) -> Result<State, Unavailable> {
        let (status, state) = self.snapshot();
        match status.phase(self.env.host.elapsed(), self.chain.recovered_through()) {
            Phase::Serving => Ok(state.expect("a node that serves has a state")),
            Phase::Opening | Phase::Syncing | Phase::Rejoining(None) => Err(Unavailable::Syncing),
            Phase::Rejoining(Some(wait)) => Err(Unavailable::Waiting(wait, self.env.names.clone())),
            Phase::Stale => Err(Unavailable::Stale),
            Phase::Disputed => Err(Unavailable::Disputed),
            Phase::Halted(halt) => Err(Unavailable::Halted(halt)),
        }
    }

    /// The status and the state of one moment.
    pub fn snapshot(&self) -> (Arc<Status>, Option<State>) {
        let owned = self.owned.lock();
        (owned.lifecycle.status().clone(), owned.state.clone())
    }

    pub fn status(&self) -> Arc<Status> {
        self.owned.lock().lifecycle.status().clone()
    }

    /// The latest durable state, whether or not the node may serve it.
    pub fn state(&self) -> Option<State> {
        self.owned.lock().state.clone()
    }

    pub fn height(&self) -> Height {
        self.status().height()
    }

    /// The timestamp of the latest durable block.
    pub fn anchor(&self) -> Option<Anchor> {
        self.status().anchor()
    }

    /// Whether the node keeps up with the peers that answer, even if it may not serve yet.
    pub fn keeps_up(&self) -> bool {
        self.status().keeps_up(self.env.host.elapsed())
    }

    pub fn is_halted(&self) -> bool {
        self.status().halt().is_some()
    }

    /// How many validators the next block has, as far as this node knows.
    pub fn validators(&self) -> usize {
        let owned = self.owned.lock();
        owned.state.as_ref().map_or(&self.env.genesis.validators, |state| &state.epoch().validators).len()
    }

    /// The pause before peers are asked again.
    pub fn retry_pause(&self) -> Duration {
        RETRY_PAUSE.max(RETRY_PAUSE_PER_VALIDATOR * self.validators() as u32)
    }

    /// Announces each durable height, and each change between serving and not. Its sender lives as long as this.
    pub fn heights(&self) -> watch::Receiver<Height> {
        self.heights.subscribe()
    }

    /// Waits for a halt.
    pub async fn halted(&self) {
        let mut heights = self.heights();
        while !self.is_halted() && heights.changed().await.is_ok() {}
    }

    /// Waits until the node has caught up, and has committed a few blocks since.
    pub async fn follow_a_while(&self) {
        let mut heights = self.heights();
        while !self.keeps_up() && heights.changed().await.is_ok() {}
        let recovered = *heights.borrow() + RECOVERED_BLOCKS;
        drop(heights.wait_for(|&height| height >= recovered).await);
    }

    /// Tells the lifecycle of an event that leaves the state as it is, and says whether that was news.
    pub fn tell(&self, event: Event) -> bool {
        let is_news = self.step(&mut self.owned.lock(), event);
        // The lock is free by now. A listener may take it while it holds the heights' lock, which would deadlock.
        if is_news {
            self.wake();
        }
        is_news
    }

    /// Has those who wait on [`Self::heights`] look again.
    pub fn wake(&self) {
        self.heights.send_modify(|_| ());
    }

    /// Continues from a state that this process did not reach block by block. It is announced after `start`.
    pub fn install(&self, state: &State, start: impl FnOnce()) {
        let (height, time_ms) = (state.height(), state.header().time_ms);
        self.backlog.break_off();
        self.backlog.push(state);
        self.replace_state(Some(state.clone()), Event::Installed { height, time_ms });
        start();
        self.heights.send_replace(height);
    }

    /// Announces the state after the next durable block.
    pub fn commit(&self, state: &State) {
        let (height, time_ms) = (state.height(), state.header().time_ms);
        self.backlog.push(state);
        let previous = self.replace_state(Some(state.clone()), Event::Committed { height, time_ms });
        self.heights.send_replace(height);
        drop(previous);
    }

    pub fn drop_state(&self) {
        self.backlog.break_off();
        self.replace_state(None, Event::DroppedState);
    }

    /// Gives the previous state, which may take long to free.
    fn replace_state(&self, state: Option<State>, event: Event) -> Option<State> {
        let mut owned = self.owned.lock();
        if let Some(params) = state.as_ref().map(State::params) {
            self.env.params.send_if_modified(|known| std::mem::replace(known, *params) != *params);
            self.step(&mut owned, Event::BlockTime(params.block_time()));
        }
        let previous = mem::replace(&mut owned.state, state);
        self.step(&mut owned, event);
        previous
    }

    fn step(&self, Owned { lifecycle, state }: &mut Owned, event: Event) -> bool {
        let is_news = lifecycle.handle(self.env.host.elapsed(), event);
        assert_eq!(lifecycle.status().height(), state.as_ref().map_or(0, State::height));
        is_news
    }

    /// Stops voting and serving, and gives the refusal. The first reason stands, unless a later one is graver.
    pub fn halt(&self, halt: Halt) -> Unavailable {
        if self.tell(Event::Halted(halt.clone())) {
            tracing::error!("halted: {halt}");
        }
        Unavailable::Halted(self.status().halt().cloned().expect("the node has halted"))
    }

    /// Gives the refusal for work that no block depends on: a read, a message or a trial. Every node can be asked for
    /// the same work, so only a failure of this machine or its storage halts it.
    pub fn refuse(&self, failure: impl Into<Failure>) -> Unavailable {
        let failure = failure.into();
        let refusal = failure.refusal().unwrap_or_else(|| self.fault(failure));
        if let Unavailable::Inconsistent(reason) = &refusal {
            tracing::error!(%reason, "refused work that met a bug");
        }
        refusal
    }

    /// Halts the node for a fault met while reading its state or history, and gives the refusal.
    pub fn fault(&self, failure: impl Into<Failure>) -> Unavailable {
        self.halt(failure.into().at(self.height()))
    }

    /// Halts for an error of catching up. Two sealed histories are no fault of this machine, and starting
    /// again would not help.
    pub fn stop_for(&self, error: Error) {
        let doubt = match self.chain.data().is_some_and(Data::may_have_twin) {
            true => ", or the chain has forked, which can look the same after a loss that 0.5.0 signed",
            false => "",
        };
        match &error {
            Error::Conflict { evidence, is_given_up, .. } => self.halt(Halt::Disagreement {
                height: evidence.height,
                finalized_root: evidence.state_root(),
                our_root: None,
                fork: Some(if *is_given_up { Fork::GivenUp } else { Fork::Rival }),
                reason: match is_given_up {
                    false => format!("{error}. Stop all payments, and follow docs/operate/disaster-recovery.md"),
                    true => format!(
                        "{error}. A recovery gave up the branch that this home is on{doubt}: keep it, make a new one, \
                         and see docs/operate/disaster-recovery.md"
                    ),
                },
            }),
            _ => self.fault(error),
        };
    }
}
