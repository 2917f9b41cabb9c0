//! The deadlines of each view.

use crate::protocol::{Committee, Timeouts};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use stepwise_host::{Host, runtime::ViewClock};
use stepwise_types::Params;
use tokio::sync::Notify;

/// Views may time out this often in a row before deadlines grow. Dead leaders do that too.
const FREE_FAILURES: u32 = 2;

/// How many hopeless or leaderless views are ended early between two final blocks, so that a chain that cannot
/// finalize does not race through views.
const EARLY_ENDS: u32 = 8;

/// Gives the terms of the coming blocks. It must not block.
pub type ComingParams = Arc<dyn Fn() -> Params + Send + Sync>;

/// Follows the views, and sets the deadlines of each.
pub struct Pacer {
    pub clock: Arc<ViewClock>,
    host: Host,
    committee: Committee,
    params: ComingParams,
    /// What the library was given.
    founding: Timeouts,
    /// Our place in the committee.
    index: usize,
    deadlines: Mutex<Deadlines>,
    entry: Notify,
}

/// Times are on the host's steady clock.
#[derive(Default)]
struct Deadlines {
    view: u64,
    entered: Duration,
    /// The highest view whose proposal we know of, and when that block's time began.
    proposal: (u64, Duration),
    /// The same for the last view that we led, whose block may have left before its time.
    own_proposal: (u64, Duration),
    /// When the next block is due.
    slot: Duration,
    failures: u32,
    /// The highest view that is notarized, or that we have ended early.
    decided: u64,
    early_ends: u32,
    /// Who has given up the current view or the next.
    given_up: BTreeMap<u64, BTreeSet<usize>>,
    /// The highest view that each validator has given up.
    last_given_up: BTreeMap<usize, u64>,
    /// The highest view about which each validator has sent something.
    heard: BTreeMap<usize, u64>,
    /// When the leader must have shown that it has got this far.
    show_by: Duration,
}

impl Pacer {
    pub fn new(host: Host, committee: &Committee, index: usize, params: ComingParams) -> Self {
        let now = host.elapsed();
        let deadlines = Deadlines { entered: now, slot: now + params().block_time(), ..Deadlines::default() };
        Self {
            clock: Arc::new(ViewClock::new(host.clone())),
            host,
            committee: committee.clone(),
            params,
            founding: Timeouts::new(committee),
            index,
            deadlines: Mutex::new(deadlines),
            entry: Notify::new(),
        }
    }

    /// The timeouts for the coming blocks.
    pub fn timeouts(&self) -> Timeouts {
        Timeouts::under(&self.committee, &(self.params)())
    }

    /// The current view, and for how long it has lasted.
    pub fn view(&self) -> (u64, Duration) {
        let deadlines = self.deadlines.lock();
        (deadlines.view, self.host.elapsed().saturating_sub(deadlines.entered))
    }

    /// Notes a proposal's stamp. If it is ahead of our clock, the next slot is later too.
    pub fn stamped(&self, view: u64, time_ms: u64) {
        let ahead = Duration::from_millis(time_ms.saturating_sub(self.host.now_ms()));
        self.began(view, ahead.min(self.timeouts().view()));
    }

    /// Notes our own proposal's stamp. Only we can leave its view before that time.
    pub fn proposed(&self, view: u64, time_ms: u64) {
        let ahead = Duration::from_millis(time_ms.saturating_sub(self.host.now_ms()));
        let began = self.host.elapsed() + ahead.min(self.timeouts().build / 2);
        self.deadlines.lock().own_proposal = (view, began);
    }

    pub fn notarized(&self, view: u64) {
        self.began(view, Duration::ZERO);
        let mut deadlines = self.deadlines.lock();
        deadlines.decided = deadlines.decided.max(view);
    }

    pub fn gave_up(&self, view: u64, validator: usize) {
        let mut deadlines = self.deadlines.lock();
        let last = deadlines.last_given_up.entry(validator).or_default();
        *last = view.max(*last);
        if (deadlines.view..=deadlines.view + 1).contains(&view) {
            deadlines.given_up.entry(view).or_default().insert(validator);
        }
    }

    /// Ends the view if more validators have given it up than a quorum can `spare`.
    pub fn end_if_hopeless(&self, spare: usize) {
        let mut deadlines = self.deadlines.lock();
        let hopeless = deadlines.given_up.get(&deadlines.view).is_some_and(|lost| lost.len() > spare);
        if hopeless {
            self.end_early(&mut deadlines);
        }
    }

    pub fn heard(&self, view: u64, validator: usize) {
        let mut deadlines = self.deadlines.lock();
        let highest = deadlines.heard.entry(validator).or_default();
        *highest = view.max(*highest);
    }

    /// Ends `view` if its leader has not proposed, and is disconnected or has said nothing about the view
    /// before. A live one has at least passed on that view's certificate.
    pub fn end_if_leaderless(&self, view: u64, leader: usize, is_connected: bool) {
        let mut deadlines = self.deadlines.lock();
        let heard = deadlines.heard.get(&leader).copied().unwrap_or(0);
        let is_silent = heard < view.saturating_sub(1) && self.host.elapsed() >= deadlines.show_by;
        let is_absent = leader != self.index && heard < view && (!is_connected || is_silent);
        if deadlines.view == view && is_absent && !self.have_given_up(&deadlines) {
            self.end_early(&mut deadlines);
        }
    }

    fn have_given_up(&self, deadlines: &Deadlines) -> bool {
        deadlines.given_up.get(&deadlines.view).is_some_and(|lost| lost.contains(&self.index))
    }

    fn end_early(&self, deadlines: &mut Deadlines) {
        if deadlines.decided < deadlines.view && deadlines.early_ends < EARLY_ENDS {
            deadlines.decided = deadlines.view;
            deadlines.early_ends += 1;
            self.expire();
        }
    }

    fn began(&self, view: u64, ahead: Duration) {
        let mut deadlines = self.deadlines.lock();
        deadlines.proposal = deadlines.proposal.max((view, self.host.elapsed() + ahead));
    }

    pub fn finalized(&self) {
        let mut deadlines = self.deadlines.lock();
        deadlines.failures = deadlines.failures.saturating_sub(1);
        deadlines.early_ends = 0;
    }

    /// Sets the deadlines of `view`, which the library has just entered, unless it is an old one.
    pub fn enter(&self, view: u64, after_block: bool) -> bool {
        let (now, timeouts) = (self.host.elapsed(), self.timeouts());
        let mut deadlines = self.deadlines.lock();
        if view <= deadlines.view {
            return false;
        }
        if after_block {
            let began = if deadlines.proposal.0 + 1 == view { deadlines.proposal.1.min(now) } else { now };
            let began = if deadlines.own_proposal.0 + 1 == view {
                began.max(deadlines.own_proposal.1)
            } else {
                began
            };
            deadlines.slot = began + timeouts.block_time;
        }
        // A block that is executed too late still ends its view, but cannot become final in it.
        let we_gave_up = self.have_given_up(&deadlines);
        let was_skipped = now.saturating_sub(deadlines.entered) < timeouts.build + timeouts.grace;
        if (we_gave_up || !after_block) && !was_skipped {
            deadlines.failures = deadlines.failures.saturating_add(1);
        }
        (deadlines.view, deadlines.entered) = (view, now);
        deadlines.given_up = deadlines.given_up.split_off(&view);
        let allowed = deadlines.slot.saturating_sub(now).max(timeouts.build);
        let patience = timeouts.leader() * deadlines.failures.saturating_sub(FREE_FAILURES);
        // After a block the slot is far off, so a slow leader can be given longer for nothing.
        let wait = if after_block { timeouts.grace.max(timeouts.build / 2) } else { timeouts.grace };
        deadlines.show_by = now + wait + patience;
        let (wanted, founding) = (allowed + timeouts.grace, &self.founding);
        let pause = patience + wanted.saturating_sub(founding.leader());
        self.clock.shift(founding.leader().saturating_sub(wanted), pause);
        // Between the library's two deadlines, the clock makes up for the second.
        self.clock.shift_later(
            wanted + patience + founding.certify.min(timeouts.certify) / 2,
            founding.certify.saturating_sub(timeouts.certify),
            timeouts.certify.saturating_sub(founding.certify),
        );
        self.clock.stretch_silence(founding.skip(), timeouts.skip());
        self.entry.notify_one();
        true
    }

    /// Waits until a view has been entered since the last call. Only one task may wait.
    pub async fn entered(&self) {
        self.entry.notified().await;
    }

    /// Ends the deadlines of `view` now, if it is still the current one.
    pub fn expire_view(&self, view: u64) {
        let deadlines = self.deadlines.lock();
        if deadlines.view == view {
            self.expire();
        }
    }

    fn expire(&self) {
        self.clock.shift(self.founding.view(), Duration::ZERO);
    }
}
