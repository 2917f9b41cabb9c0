//! What a lifecycle publishes.

use crate::halt::Halt;
use std::time::Duration;
use stepwise_types::{Height, lag::stale_after, limits::PROMISED_EXPIRY};

/// Where a node is in its life. Clients are answered only in [`Phase::Serving`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Phase<W> {
    /// It has held no state since it started.
    Opening,
    /// It is catching up, or cannot show that it has.
    Syncing,
    /// It is a validator that cannot take part in consensus yet, with the reason if consensus gives one.
    Rejoining(Option<W>),
    /// It answers clients.
    Serving,
    /// It had caught up, but has seen no block for too long.
    Stale,
    /// It may be on a fork, since it lacks a sealed block that it has been shown. It still votes.
    Disputed,
    /// It neither votes nor serves.
    Halted(Halt),
}

/// A time in Unix milliseconds, and when this node saw it by its monotonic clock.
#[derive(Clone, Copy, Debug)]
pub struct Anchor {
    /// The time.
    pub time_ms: u64,
    /// When it was seen.
    pub seen: Duration,
}

impl Anchor {
    /// That time, plus what has passed since.
    pub fn at(self, now: Duration) -> u64 {
        self.time_ms.saturating_add(now.saturating_sub(self.seen).as_millis() as u64)
    }
}

/// How far the node's state is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Progress {
    NoState,
    Behind(Height),
    CaughtUp {
        height: Height,
        /// After this time the node is stale, unless it has committed another block.
        fresh_until: Duration,
    },
}

/// A node's lifecycle after some event. It never changes.
#[derive(Clone, Debug)]
pub struct Status<W> {
    pub(crate) block_time: Duration,
    /// The phase at the time of the event.
    pub(crate) phase: Phase<W>,
    pub(crate) progress: Progress,
    /// When the latest of the peers' tips that the node has reached gets too old.
    pub(crate) confirmed_until: Option<Duration>,
    pub(crate) anchor: Option<Anchor>,
    pub(crate) network_height: Height,
    pub(crate) start: Start,
    pub(crate) wait: Option<W>,
    pub(crate) obstacle: Option<Halt>,
    pub(crate) halt: Option<Halt>,
}

/// A start is over once the node has first caught up.
#[derive(Clone, Debug)]
pub(crate) enum Start {
    /// It comes with the halt that ended the last run, if one did.
    UnderWay(Option<Halt>),
    Over,
}

impl<W: Clone> Status<W> {
    /// The phase at `now`, on a chain whose last recovery keeps the blocks through `recovered`.
    ///
    /// Until a new block has followed those, clients would miss the payments of kept blocks and make them again, or act
    /// on a recovery that is never carried out.
    pub fn phase(&self, now: Duration, recovered: Option<Height>) -> Phase<W> {
        match &self.phase {
            Phase::Syncing | Phase::Serving | Phase::Stale => match self.phase_by_progress(now) {
                Phase::Serving if Some(self.height()) <= recovered => Phase::Syncing,
                phase => phase,
            },
            lasting => lasting.clone(),
        }
    }

    pub(crate) fn phase_by_progress(&self, now: Duration) -> Phase<W> {
        match self.progress {
            Progress::CaughtUp { fresh_until, .. } if now > fresh_until => Phase::Stale,
            Progress::CaughtUp { .. } if Some(now) <= self.confirmed_until => Phase::Serving,
            _ => Phase::Syncing,
        }
    }

    /// Whether the node keeps up with the peers that answer, even if it may not serve. They may all be behind.
    pub fn keeps_up(&self, now: Duration) -> bool {
        matches!(self.phase_by_progress(now), Phase::Serving)
    }

    /// Whether it had caught up and has seen no block for too long, whatever else keeps it from serving.
    pub fn is_stale(&self, now: Duration) -> bool {
        matches!(self.phase_by_progress(now), Phase::Stale)
    }

    /// The latest durable block, or zero without a state.
    pub fn height(&self) -> Height {
        match self.progress {
            Progress::NoState => 0,
            Progress::Behind(height) | Progress::CaughtUp { height, .. } => height,
        }
    }

    /// The timestamp of the last state that the node held.
    pub fn anchor(&self) -> Option<Anchor> {
        self.anchor
    }

    /// The highest height that a certificate has shown to be final.
    pub fn network_height(&self) -> Height {
        self.network_height
    }

    /// Whether the final blocks that it lacks span more time than a serving node may be behind.
    pub fn is_far_behind(&self) -> bool {
        let blocks = u32::try_from(self.network_height.saturating_sub(self.height())).unwrap_or(u32::MAX);
        self.block_time.saturating_mul(blocks) > stale_after(self.block_time)
    }

    /// Whether it has caught up, and need not do so again.
    pub fn is_caught_up(&self) -> bool {
        matches!(self.progress, Progress::CaughtUp { .. })
    }

    /// Whether it has caught up at any time since it started.
    pub fn has_caught_up(&self) -> bool {
        matches!(self.start, Start::Over)
    }

    /// The halt that ended the last run, until this one has caught up.
    pub fn earlier_halt(&self) -> Option<&Halt> {
        match &self.start {
            Start::UnderWay(halt) => halt.as_ref(),
            Start::Over => None,
        }
    }

    /// Why consensus cannot go on.
    pub fn wait(&self) -> Option<&W> {
        self.wait.as_ref()
    }

    /// Whether the run cannot go on for now.
    pub fn is_obstructed(&self) -> bool {
        self.obstacle.is_some()
    }

    /// Why the run is over. An obstacle does not count.
    pub fn halt(&self) -> Option<&Halt> {
        self.halt.as_ref()
    }
}

/// Whether `expires` may be within the promised distance of a tip that a serving node has not heard of.
pub fn may_be_in_reach(expires: Height, height: Height, block_time: Duration) -> bool {
    let unnoticed = stale_after(block_time).as_millis().div_ceil(block_time.as_millis().max(1)) as u64;
    expires.saturating_sub(height) <= PROMISED_EXPIRY + unnoticed
}
