//! What time it is, for a node whose wall clock may be wrong, and whose peers' may be too.
//!
//! Validators show each other their steady clocks. A stamp moves by more than the block time only where a quorum's
//! clocks agree, and otherwise the chain goes on by monotonic clocks. `docs/internals/consensus.md` has the rules.

mod leaps;
mod rules;
mod steady;
#[cfg(test)]
mod tests;

pub use leaps::Leaps;

use crate::{env::Env, life::Life, voting::Voting};
use parking_lot::Mutex;
use rules::{Clocks, Reading, Trouble};
use std::{collections::BTreeMap, convert::Infallible, mem::discriminant, sync::Arc, time::Duration};
use steady::{Dials, Steady};
use stepwise_consensus::{Committee, Link};
use stepwise_host::{ClockMemory, ClockSetting};
use stepwise_lifecycle::Anchor;
use stepwise_producer::pace::Update;
use stepwise_types::{Header, PublicKey, faults, lag::stale_after};

/// A steady clock that has jumped by this much is shown again at once.
const JUMP_MS: u64 = 100;

/// A vote that waits for longer than this is reported.
const NOTICED_WAIT: Duration = Duration::from_secs(1);

/// A node's knowledge of the time.
pub struct Clock {
    env: Arc<Env>,
    life: Arc<Life>,
    voting: Arc<Voting>,
    pub leaps: Arc<Leaps>,
    clocks: Mutex<Clocks>,
    /// Only a validator has one.
    steady: Mutex<Option<Steady>>,
    /// The stamp that a vote last waited for, and until when that is worth saying.
    wait: Mutex<Option<(Trouble, Duration)>>,
    /// Only a validator has one.
    committee: Mutex<Option<Committee>>,
}

impl Clock {
    pub fn new(env: Arc<Env>, life: Arc<Life>, voting: Arc<Voting>, leaps: Arc<Leaps>) -> Self {
        Self {
            clocks: Mutex::new(Clocks::new(env.genesis.validators.len(), env.block_time())),
            env,
            life,
            voting,
            leaps,
            steady: Mutex::default(),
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
        wait.map(|(trouble, _)| trouble)
            .or_else(|| self.read(latest?.time_ms).trouble(self.dials().wall))
            .or_else(|| (!self.leaps.trusts(latest?.time_ms)).then_some(Trouble::Leap))
    }

    fn dials(&self) -> Dials {
        Dials { wall: self.env.host.now_ms(), since_boot: self.env.host.since_boot().as_millis() as u64 }
    }

    /// A validator's steady clock, or a follower's wall clock.
    pub fn now_ms(&self) -> u64 {
        let dials = self.dials();
        self.steady.lock().as_ref().map_or(dials.wall, |steady| steady.read(dials))
    }

    /// Brings the steady clock up to date, and gives what the machine should remember.
    fn adjust(&self, accepted_offset_ms: Option<i64>, is_new_block: bool) -> Option<ClockSetting> {
        let reading = self.read(self.final_ms());
        let (dials, slack_ms) = (self.dials(), self.clocks.lock().slack_ms());
        let mut steady = self.steady.lock();
        let steady = steady.as_mut()?;
        steady.slew(dials);
        let before_ms = steady.read(dials);
        match accepted_offset_ms {
            Some(offset_ms) => steady.accept(offset_ms),
            None => steady.adjust(dials, &reading, is_new_block, slack_ms),
        }
        if accepted_offset_ms.is_some() {
            self.leaps.accept(steady.read(dials));
        } else {
            self.leaps.jump(steady.read(dials).saturating_sub(before_ms));
        }
        self.leaps.tick(steady.read(dials), steady.is_confirmed(), reading.now());
        steady.setting()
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
        let mut clocks = self.clocks.lock();
        clocks.set_block_time(self.env.block_time());
        clocks.read(self.seen_now(self.now_ms()), parent_ms)
    }

    /// Starts the block time that must pass after a block with this stamp, once `wait` is over.
    pub fn accept_stamp_in(&self, time_ms: u64, wait: Duration) {
        self.clocks.lock().accept(Anchor { time_ms, seen: self.env.host.elapsed() + wait });
    }

    pub fn hear(&self, peer: PublicKey, time_ms: u64) {
        self.clocks.lock().hear(peer, self.seen_now(time_ms));
    }

    fn seen_now(&self, time_ms: u64) -> Anchor {
        Anchor { time_ms, seen: self.env.host.elapsed() }
    }

    /// Waits until this validator may vote for a block's stamp.
    ///
    /// A wrong stamp normally costs its leader the view. But those who have voted to finalize the block cannot
    /// give the view up, so if they are needed, the chain can only go on through it. Then it is accepted, once
    /// one view has outlasted every timeout, or more views have failed than there can be faulty leaders.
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
            if is_open && self.longest_view().is_some_and(|longest| now - since > longest) {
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
        let mut kept = memory.setting();
        *self.steady.lock() = Some(Steady::start(kept, self.dials()));
        if kept.is_some_and(|setting| setting.is_confirmed) {
            self.leaps.recall(self.now_ms());
        }
        let (mut shown, mut logged) = (BTreeMap::<PublicKey, Anchor>::new(), None);
        // A node serves once it has all that was final at its start, so any later block is new.
        let mut first_served = None;
        loop {
            first_served = first_served.or_else(|| Some(self.life.serving().ok()?.height()));
            let is_new_block = first_served.is_some_and(|height| height < self.life.height());
            if let Some(setting) = self.adjust(memory.take_acceptance(), is_new_block)
                && kept.replace(setting) != Some(setting)
            {
                memory.keep(setting);
            }
            let (own, peers) = (self.seen_now(self.now_ms()), link.peers());
            let period = self.clocks.lock().period();
            shown.retain(|peer, clock| {
                let is_true = clock.at(own.seen).abs_diff(own.time_ms) < JUMP_MS;
                is_true && own.seen < clock.seen + period && peers.binary_search(peer).is_ok()
            });
            for peer in peers {
                if !shown.contains_key(&peer) && link.send(peer, Update::Clock(own.time_ms).encode().into()) {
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
