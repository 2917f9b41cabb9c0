//! What time it is, for a node whose wall clock may be wrong, and whose peers' may be too.
//!
//! **A wall clock that has booted sets no stamp by itself.** A validator gets its steady clock from its machine's memory,
//! its witness, more than f peers or its operator. Until then it neither leads nor votes for a block, and shows its
//! wall clock only as a guess. `TimeGuess::is_evident` has the one case in which guesses are enough.
//!
//! Validators show each other their steady clocks. A stamp moves by more than the block time only where a quorum's
//! clocks agree, and otherwise the chain goes on by monotonic clocks.

mod witness;

use crate::{env::Env, life::Life, voting::Voting};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    convert::Infallible,
    mem::discriminant,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use stepwise_consensus::{Committee, Link};
use stepwise_host::ClockMemory;
use stepwise_lifecycle::{
    Anchor,
    clock::{Clocks, Dials, Reading, Shown, Steady, Trouble},
};
use stepwise_producer::pace::Update;
use stepwise_types::{Header, PublicKey, api::TimeGuess, faults, lag::stale_after};

/// A steady clock that has jumped by this much is shown again at once.
const JUMP_MS: u64 = 100;

/// A vote that waits for longer than this is reported.
const NOTICED_WAIT: Duration = Duration::from_secs(1);

/// A node's knowledge of the time.
pub struct Clock {
    env: Arc<Env>,
    life: Arc<Life>,
    voting: Arc<Voting>,
    clocks: Mutex<Clocks>,
    /// Only a validator that knows the time has one.
    steady: Mutex<Option<Steady>>,
    /// Whether any remote witness has said what it holds.
    has_asked_witness: AtomicBool,
    /// Whether this process has heard a quorum's steady clocks, its own among them.
    has_heard_quorum: AtomicBool,
    /// The stamp that a vote last waited for, and until when that is worth saying.
    wait: Mutex<Option<(Trouble, Duration)>>,
    /// Only a validator has one.
    committee: Mutex<Option<Committee>>,
}

impl Clock {
    pub fn new(env: Arc<Env>, life: Arc<Life>, voting: Arc<Voting>) -> Self {
        Self {
            clocks: Mutex::new(Clocks::new(env.genesis.validators.len(), env.block_time())),
            env,
            life,
            voting,
            steady: Mutex::default(),
            has_asked_witness: AtomicBool::default(),
            has_heard_quorum: AtomicBool::default(),
            wait: Mutex::default(),
            committee: Mutex::default(),
        }
    }

    /// Counts only the clocks of these validators from now on.
    pub fn set_committee(&self, committee: &Committee) {
        *self.committee.lock() = Some(committee.clone());
        self.clocks.lock().set_validators(committee.members());
    }

    /// A view that can be given up ends within this time.
    fn longest_view(&self) -> Option<Duration> {
        Some(stepwise_consensus::longest_view(self.committee.lock().as_ref()?, &self.env.params()))
    }

    pub fn trouble(&self) -> Option<Trouble> {
        let wait = self.wait.lock().filter(|(_, until)| self.env.host.elapsed() < *until);
        let latest = self.life.anchor();
        if self.env.identity.is_none() {
            let latest = latest.filter(|_| self.life.serving().is_ok())?;
            let (chain, age) = (latest.at(self.env.host.elapsed()), stale_after(self.env.block_time()));
            return Trouble::of_follower(self.dials().wall, chain, age);
        }
        if let Some(guess) = self.guess() {
            return (self.is_left_to_guess() && !guess.is_evident()).then_some(Trouble::Lost(guess));
        }
        wait.map(|(trouble, _)| trouble).or_else(|| self.read(latest?.time_ms).trouble(self.dials().wall))
    }

    /// The wall clock of a validator that has a state and does not know the time.
    pub fn guess(&self) -> Option<TimeGuess> {
        let last = self.life.anchor().filter(|_| self.env.identity.is_some() && self.steady().is_none())?;
        Some(self.clocks.lock().guess(self.seen_now(self.dials().wall), last.time_ms))
    }

    /// Whether the validator could vote, and so has heard from all who might have told it the time.
    fn is_left_to_guess(&self) -> bool {
        self.has_asked_witness.load(Relaxed)
            && self.voting.has_rejoined()
            && self.life.status().is_caught_up()
    }

    fn steady(&self) -> Option<Steady> {
        *self.steady.lock()
    }

    fn dials(&self) -> Dials {
        Dials { wall: self.env.host.now_ms(), since_boot: self.env.host.since_boot().as_millis() as u64 }
    }

    /// The steady clock, or else the wall clock.
    pub fn now_ms(&self) -> u64 {
        self.own().clock.time_ms
    }

    fn own(&self) -> Shown {
        let (steady, dials) = (self.steady(), self.dials());
        Shown {
            clock: self.seen_now(steady.map_or(dials.wall, |it| it.read(dials))),
            is_steady: steady.is_some(),
        }
    }

    /// Goes on from the steady clock of this machine's last process.
    pub fn recall(&self, memory: &dyn ClockMemory) {
        *self.steady.lock() =
            memory.offset_ms().map(|offset_ms| Steady::with_offset(offset_ms, self.dials()));
    }

    /// Brings the steady clock up to date, or starts it if the time can be known.
    fn adjust(&self, accepted_offset_ms: Option<i64>) -> Option<Steady> {
        let (reading, dials) = (self.read(self.final_ms()), self.dials());
        let slack_ms = self.clocks.lock().slack_ms();
        let to_take = self.steady().is_none().then(|| self.time_to_take(dials)).flatten();
        let mut steady = self.steady.lock();
        if let Some(offset_ms) = accepted_offset_ms {
            tracing::info!("took the time from its operator");
            *steady = Some(Steady::with_offset(offset_ms, dials));
        } else if let Some(steady) = &mut *steady {
            steady.slew(dials);
            if let Some(agreed) = reading.agreed() {
                steady.compare(dials, agreed, slack_ms);
                self.has_heard_quorum.store(true, Relaxed);
            }
        } else if let Some(time) = to_take {
            tracing::info!("took the time from the validators' clocks");
            *steady = Some(Steady::at(time, dials));
        }
        *steady
    }

    fn time_to_take(&self, dials: Dials) -> Option<u64> {
        let last_block_ms = self.is_left_to_guess().then(|| self.final_ms());
        self.clocks.lock().time_to_take(self.seen_now(dials.wall), last_block_ms)
    }

    /// Waits until this validator can stamp a block.
    pub async fn await_time(&self) {
        while !self.has_heard_quorum.load(Relaxed) {
            self.env.host.sleep(self.env.tick()).await;
        }
    }

    fn final_ms(&self) -> u64 {
        self.life.anchor().map_or(0, |anchor| anchor.time_ms)
    }

    /// Whether this validator would soon accept a proposal's stamp. If not, it does not help to notarize the block, so
    /// the chain never has to go on through a Byzantine leader's stamp.
    pub fn is_plausible(&self, header: &Header) -> bool {
        let wait = self.read(self.final_ms()).until_accepted(header.time_ms);
        let is_plausible = wait.is_some_and(|wait| wait <= self.env.block_time() + NOTICED_WAIT);
        if !is_plausible {
            self.note_wait(header);
        }
        is_plausible
    }

    fn note_wait(&self, header: &Header) {
        let (own, until) = (self.now_ms(), self.env.host.elapsed() + NOTICED_WAIT);
        let gap = Duration::from_secs(own.abs_diff(header.time_ms).div_ceil(1000));
        let side = if header.time_ms > own { "ahead of" } else { "behind" };
        *self.wait.lock() = Some((Trouble::Waits { height: header.height, gap, side }, until));
    }

    /// Reads the clocks for a child of the block with this stamp.
    pub fn read(&self, parent_ms: u64) -> Reading {
        let (own, mut clocks) = (self.own(), self.clocks.lock());
        clocks.set_block_time(self.env.block_time());
        clocks.read(own, parent_ms)
    }

    /// Starts the block time that must pass after a block with this stamp, once `wait` is over.
    pub fn accept_stamp_in(&self, time_ms: u64, wait: Duration) {
        self.clocks.lock().accept(Anchor { time_ms, seen: self.env.host.elapsed() + wait });
    }

    pub fn hear(&self, peer: PublicKey, time_ms: u64, is_steady: bool) {
        self.voting.heard_clock(peer, is_steady);
        self.clocks.lock().hear(peer, Shown { clock: self.seen_now(time_ms), is_steady });
    }

    fn seen_now(&self, time_ms: u64) -> Anchor {
        Anchor { time_ms, seen: self.env.host.elapsed() }
    }

    /// Waits until this validator may vote for a block's stamp.
    ///
    /// A wrong stamp normally costs its leader the view. But those who have voted to finalize the block cannot
    /// give the view up, so if they are needed, the chain can only go on through it. Then it is accepted, once
    /// one view has outlasted every timeout, or more views have failed than there can be faulty leaders. A validator that
    /// does not know the time cannot tell how wrong a stamp is, and accepts none.
    pub async fn await_stamp(&self, header: &Header, parent_ms: u64) {
        let (start, first_view) = (self.env.host.elapsed(), self.voting.view());
        let (mut view, mut entered) = (first_view, start);
        loop {
            let left = self.read(parent_ms).until_accepted(header.time_ms);
            if left.is_some_and(|left| left.is_zero()) {
                self.accept_stamp_in(header.time_ms, Duration::ZERO);
                return;
            }
            let (now, current, height) = (self.env.host.elapsed(), self.voting.view(), self.life.height());
            if current != view {
                (view, entered) = (current, now);
            }
            let is_open = height < header.height;
            let since =
                if view - first_view > faults(self.life.validators()) as u64 + 1 { start } else { entered };
            if is_open
                && self.steady().is_some()
                && self.longest_view().is_some_and(|longest| now - since > longest)
            {
                tracing::warn!(
                    height = header.height,
                    "accepted a wrong stamp, since the chain waits for it"
                );
                self.clocks.lock().accept(Anchor { time_ms: header.time_ms, seen: start });
                return;
            }
            if is_open && left.is_none_or(|left| left > NOTICED_WAIT) {
                self.note_wait(header);
            }
            self.env.host.sleep(left.unwrap_or(Duration::MAX).min(self.env.tick())).await;
        }
    }

    /// Runs the steady clock, and shows it to each peer: when that connects, when the clock jumps, and once a period.
    /// It also logs each new kind of trouble.
    pub async fn show(&self, link: &Link, memory: &dyn ClockMemory) -> Infallible {
        let (mut shown, mut logged, mut kept) = (BTreeMap::<PublicKey, Shown>::new(), None, None);
        loop {
            if let Some(Steady { offset_ms, .. }) = self.adjust(memory.take_acceptance())
                && kept.replace(offset_ms) != Some(offset_ms)
            {
                memory.keep(offset_ms);
                self.voting.took_time();
            }
            let (own, peers) = (self.own(), link.peers());
            let (Anchor { time_ms, seen: now }, period) = (own.clock, self.clocks.lock().period());
            shown.retain(|peer, Shown { clock, is_steady }| {
                let is_true = clock.at(now).abs_diff(time_ms) < JUMP_MS && *is_steady == own.is_steady;
                is_true && now < clock.seen + period && peers.binary_search(peer).is_ok()
            });
            let update = if own.is_steady { Update::Clock(time_ms) } else { Update::Guess(time_ms) };
            for peer in peers {
                if !shown.contains_key(&peer) && link.send(peer, update.encode().into()) {
                    shown.insert(peer, own);
                }
            }
            let trouble = self.trouble();
            match trouble {
                _ if trouble.as_ref().map(discriminant) == logged => {}
                Some(trouble) => tracing::warn!("clocks: {trouble}"),
                None => tracing::info!("clocks: all is well again"),
            }
            logged = trouble.as_ref().map(discriminant);
            self.env.host.sleep(self.env.tick()).await;
        }
    }

    /// About how long it is until a stamp near the latest final one. No vote depends on it.
    pub fn until(&self, time_ms: u64) -> Duration {
        let carried = self.life.anchor().map_or(0, |anchor| anchor.at(self.env.host.elapsed()));
        Duration::from_millis(time_ms.saturating_sub(self.now_ms().max(carried)))
    }
}
