//! Timeouts, and the deadlines of each view.
//!
//! The library's view timeouts are fixed, and count from entering the view. We want them to count
//! from the slot, and to grow while views fail. So its voter runs on a clock that we move.

use crate::{Committee, Host};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};
use tokio::sync::watch;

/// Views may time out this often in a row before deadlines grow. Dead leaders do that too.
const FREE_FAILURES: u32 = 2;

/// How many hopeless or leaderless views are ended early between two final blocks, so that a chain that cannot
/// finalize does not race through views.
const EARLY_ENDS: u32 = 8;

/// Everything that follows from the block time, the budget and the number of validators.
#[derive(Clone, Copy, Debug)]
pub struct Timeouts {
    pub block_time: Duration,
    /// The least that a leader gets to build a block.
    pub build: Duration,
    /// How late a proposal may be.
    pub grace: Duration,
    /// From a proposal's deadline to the deadline for executing it.
    pub certify: Duration,
    /// Between repeats of a vote to give up a view.
    pub retry: Duration,
    /// For one request to a peer.
    pub fetch: Duration,
    /// Before a silent connection is dropped.
    pub silence: Duration,
    /// For how long a peer that sent something invalid is refused.
    pub ban: Duration,
    /// Between the first two roll calls. The pause then doubles.
    pub roll_call: Duration,
    /// The longest pause. Among many, calls that all repeat would crowd out the votes that end them.
    pub last_roll_call: Duration,
}

impl Timeouts {
    pub fn new(committee: &Committee) -> Self {
        let (block_time, build) = (committee.params().block_time(), committee.params().budget());
        // Each validator handles a few messages from every other in each step.
        let validators = committee.members().len() as u32;
        let crowd = Duration::from_millis(validators.into());
        // A network that needs longer blocks has less room for repeated messages too.
        let repeat = crowd.max(block_time * validators / 6000);
        let roll_call = (4 * repeat).max(Duration::from_millis(100));
        let grace = (block_time / 10).max(Duration::from_millis(500)).max(crowd);
        Self {
            block_time,
            build,
            grace,
            certify: 2 * (build + grace) + 2 * crowd,
            retry: (5 * repeat).max(Duration::from_secs(1)),
            fetch: Duration::from_secs(5),
            silence: (30 * repeat).max(Duration::from_secs(6)),
            ban: (5 * block_time).max(Duration::from_secs(10)),
            roll_call,
            last_roll_call: roll_call * (validators / 125).max(1),
        }
    }

    /// The library's leader timeout, which the view clock shortens or lengthens.
    pub fn leader(&self) -> Duration {
        self.block_time + self.grace
    }

    /// The library's timeout for a whole view.
    pub fn view(&self) -> Duration {
        self.leader() + self.certify
    }

    /// A leader that has been silent for this long is skipped at once.
    pub fn skip(&self) -> Duration {
        self.view() + self.retry
    }
}

/// A clock that can jump ahead or stand still, and never runs backwards.
pub struct ViewClock {
    host: Host,
    anchor: watch::Sender<Anchor>,
}

/// The clock shows `reading` until the host's steady clock reaches `from`, and then runs.
#[derive(Clone, Copy)]
struct Anchor {
    from: Duration,
    reading: Duration,
}

impl ViewClock {
    fn new(host: Host) -> Self {
        let now = host.elapsed();
        Self { host, anchor: watch::Sender::new(Anchor { from: now, reading: now }) }
    }

    pub fn current(&self) -> SystemTime {
        let anchor = self.anchor.borrow();
        UNIX_EPOCH + anchor.reading + self.host.elapsed().saturating_sub(anchor.from)
    }

    /// Jumps ahead, and then stands still for `pause`.
    fn shift(&self, jump: Duration, pause: Duration) {
        self.anchor.send_modify(|anchor| {
            let now = self.host.elapsed();
            *anchor = Anchor {
                reading: anchor.reading + now.saturating_sub(anchor.from) + jump,
                from: now + pause,
            };
        });
    }

    pub async fn sleep_until(self: Arc<Self>, deadline: SystemTime) {
        let deadline = deadline.duration_since(UNIX_EPOCH).unwrap_or_default();
        let mut changes = self.anchor.subscribe();
        loop {
            let anchor = *changes.borrow_and_update();
            let Some(ahead) = deadline.checked_sub(anchor.reading).filter(|ahead| !ahead.is_zero()) else {
                return;
            };
            let wait = (anchor.from + ahead).saturating_sub(self.host.elapsed());
            if self.host.timeout(wait, changes.changed()).await.is_none() {
                return;
            }
        }
    }
}

/// Follows the views, and sets the deadlines of each.
pub struct Pacer {
    pub clock: Arc<ViewClock>,
    timeouts: Timeouts,
    /// Our place in the committee.
    index: usize,
    pace: Mutex<Pace>,
}

/// Times are on the host's steady clock.
#[derive(Default)]
struct Pace {
    view: u64,
    entered: Duration,
    /// The highest view whose proposal we know of, and when that block's time began.
    proposal: (u64, Duration),
    /// When the next block is due.
    slot: Duration,
    failures: u32,
    /// The highest view that is notarized, or that we have ended early.
    decided: u64,
    early_ends: u32,
    /// Who has given up the current view or the next.
    given_up: BTreeMap<u64, BTreeSet<usize>>,
    /// The highest view about which each validator has sent something.
    heard: BTreeMap<usize, u64>,
    /// When the leader must have shown that it has got this far.
    show_by: Duration,
}

impl Pacer {
    pub fn new(host: Host, timeouts: Timeouts, index: usize) -> Self {
        let now = host.elapsed();
        let pace = Pace { entered: now, slot: now + timeouts.block_time, ..Pace::default() };
        Self { clock: Arc::new(ViewClock::new(host)), timeouts, index, pace: Mutex::new(pace) }
    }

    /// The current view, and for how long it has lasted.
    pub fn view(&self) -> (u64, Duration) {
        let pace = self.pace.lock();
        (pace.view, self.clock.host.elapsed().saturating_sub(pace.entered))
    }

    /// Notes a proposal's stamp. If it is ahead of our clock, the next slot is later too.
    pub fn stamped(&self, view: u64, time_ms: u64) {
        let ahead = Duration::from_millis(time_ms.saturating_sub(self.clock.host.now_ms()));
        self.began(view, ahead.min(self.timeouts.view()));
    }

    pub fn notarized(&self, view: u64) {
        self.began(view, Duration::ZERO);
        let mut pace = self.pace.lock();
        pace.decided = pace.decided.max(view);
    }

    pub fn gave_up(&self, view: u64, validator: usize) {
        let mut pace = self.pace.lock();
        if (pace.view..=pace.view + 1).contains(&view) {
            pace.given_up.entry(view).or_default().insert(validator);
        }
    }

    /// Ends the view if more validators have given it up than a quorum can `spare`.
    pub fn end_if_hopeless(&self, spare: usize) {
        let mut pace = self.pace.lock();
        let hopeless = pace.given_up.get(&pace.view).is_some_and(|lost| lost.len() > spare);
        if hopeless {
            self.end_early(&mut pace);
        }
    }

    pub fn heard(&self, view: u64, validator: usize) {
        let mut pace = self.pace.lock();
        let highest = pace.heard.entry(validator).or_default();
        *highest = view.max(*highest);
    }

    /// Ends `view` if its leader has not proposed, and is disconnected or has said nothing about the view
    /// before. A live one has at least passed on that view's certificate.
    pub fn end_if_leaderless(&self, view: u64, leader: usize, is_connected: bool) {
        let mut pace = self.pace.lock();
        let heard = pace.heard.get(&leader).copied().unwrap_or(0);
        let is_silent = heard < view.saturating_sub(1) && self.clock.host.elapsed() >= pace.show_by;
        let is_absent = leader != self.index && heard < view && (!is_connected || is_silent);
        if pace.view == view && is_absent && !self.have_given_up(&pace) {
            self.end_early(&mut pace);
        }
    }

    fn have_given_up(&self, pace: &Pace) -> bool {
        pace.given_up.get(&pace.view).is_some_and(|lost| lost.contains(&self.index))
    }

    fn end_early(&self, pace: &mut Pace) {
        if pace.decided < pace.view && pace.early_ends < EARLY_ENDS {
            pace.decided = pace.view;
            pace.early_ends += 1;
            self.expire();
        }
    }

    fn began(&self, view: u64, ahead: Duration) {
        let mut pace = self.pace.lock();
        pace.proposal = pace.proposal.max((view, self.clock.host.elapsed() + ahead));
    }

    pub fn finalized(&self) {
        let mut pace = self.pace.lock();
        pace.failures = pace.failures.saturating_sub(1);
        pace.early_ends = 0;
    }

    /// Sets the deadlines of `view`, which the library has just entered, unless it is an old one.
    pub fn enter(&self, view: u64, after_block: bool) -> bool {
        let (now, timeouts) = (self.clock.host.elapsed(), &self.timeouts);
        let mut pace = self.pace.lock();
        if view <= pace.view {
            return false;
        }
        if after_block {
            let began = if pace.proposal.0 + 1 == view { pace.proposal.1.min(now) } else { now };
            pace.slot = began + timeouts.block_time;
        }
        // A block that is executed too late still ends its view, but cannot become final in it.
        let we_gave_up = self.have_given_up(&pace);
        let was_skipped = now.saturating_sub(pace.entered) < timeouts.build + timeouts.grace;
        if (we_gave_up || !after_block) && !was_skipped {
            pace.failures = pace.failures.saturating_add(1);
        }
        (pace.view, pace.entered) = (view, now);
        pace.given_up = pace.given_up.split_off(&view);
        let allowed = pace.slot.saturating_sub(now).max(timeouts.build);
        let patience = timeouts.leader() * pace.failures.saturating_sub(FREE_FAILURES);
        // After a block the slot is far off, so a slow leader can be given longer for nothing.
        let wait = if after_block { timeouts.grace.max(timeouts.build / 2) } else { timeouts.grace };
        pace.show_by = now + wait + patience;
        self.clock.shift(timeouts.block_time.saturating_sub(allowed), patience);
        true
    }

    /// Ends the current view's deadlines now.
    pub fn expire(&self) {
        self.clock.shift(self.timeouts.view(), Duration::ZERO);
    }
}
