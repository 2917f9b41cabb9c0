//! The state machine.

use crate::{
    event::Event,
    halt::Halt,
    status::{Anchor, Phase, Progress, Start, Status},
};
use std::{collections::VecDeque, mem, sync::Arc, time::Duration};
use stepwise_types::{
    Height,
    lag::{stale_after, tip_lifetime},
};

/// Decides whether one run of a node may serve.
pub struct Lifecycle<W> {
    status: Arc<Status<W>>,
    /// When enough peers were lately asked for their tip, and the highest that they showed.
    tips: VecDeque<(Duration, Height)>,
    is_rejoining: bool,
    is_disputed: bool,
}

impl<W: Clone + PartialEq> Lifecycle<W> {
    /// The lifecycle of a node that has opened nothing yet.
    pub fn new(block_time: Duration) -> Self {
        let status = Status {
            block_time,
            phase: Phase::Opening,
            progress: Progress::NoState,
            confirmed_until: None,
            anchor: None,
            network_height: 0,
            start: Start::UnderWay(None),
            wait: None,
            obstacle: None,
            halt: None,
        };
        Self { status: Arc::new(status), tips: VecDeque::new(), is_rejoining: false, is_disputed: false }
    }

    /// The status after the latest event.
    pub fn status(&self) -> &Arc<Status<W>> {
        &self.status
    }

    /// Takes an event at `now` by the monotonic clock, and says whether tasks that wait for the node should look again.
    pub fn handle(&mut self, now: Duration, event: Event<W>) -> bool {
        let mut next = Status::clone(&self.status);
        let is_news = self.apply(&mut next, now, event);
        if next.is_caught_up() && next.is_far_behind() {
            next.progress = Progress::Behind(next.height());
        }
        let reached = self.tips.iter().filter(|(_, tip)| *tip <= next.height());
        next.confirmed_until = reached.map(|(asked, _)| *asked + tip_lifetime(next.block_time)).max();
        next.phase = self.phase_of(&next, now);
        self.check(&next, now);
        let before = mem::replace(&mut self.status, Arc::new(next));
        is_news || self.status.keeps_up(now) && !before.keeps_up(now)
    }

    /// Says whether a task may be waiting for this very event.
    fn apply(&mut self, next: &mut Status<W>, now: Duration, event: Event<W>) -> bool {
        let (fresh_for, tips_last) = (stale_after(next.block_time), tip_lifetime(next.block_time));
        match event {
            Event::Restarted(halt) => {
                assert!(!next.has_caught_up(), "the last run's halt comes at the start of a run");
                next.start = Start::UnderWay(Some(halt));
            }
            Event::Installed { height, time_ms } => {
                next.progress = Progress::Behind(height);
                next.anchor = Some(Anchor { time_ms, seen: now });
            }
            Event::Committed { height, time_ms } => {
                assert!(height > next.height(), "block {height} was committed after block {}", next.height());
                next.progress = match next.progress {
                    Progress::CaughtUp { fresh_until, .. } if now <= fresh_until => {
                        Progress::CaughtUp { height, fresh_until: now + fresh_for }
                    }
                    // After a long silence this block may be one of many, so the peers must be asked again.
                    _ => Progress::Behind(height),
                };
                next.anchor = Some(Anchor { time_ms, seen: now });
            }
            Event::BlockTime(block_time) => {
                next.block_time = block_time;
                if let Progress::CaughtUp { fresh_until, .. } = &mut next.progress {
                    *fresh_until = (now + stale_after(block_time)).min(*fresh_until);
                }
            }
            Event::DroppedState => next.progress = Progress::NoState,
            Event::HeardFinal(height) => next.network_height = next.network_height.max(height),
            Event::LostAbove(height) => next.network_height = next.network_height.min(height),
            Event::TipShown { asked, tip } => {
                self.tips.retain(|(earlier, _)| asked <= *earlier + tips_last);
                self.tips.push_back((asked, tip));
            }
            Event::CaughtUp { asked } => {
                if let Some(anchor) = next.anchor.filter(|_| next.progress != Progress::NoState) {
                    let fresh_until = asked.max(anchor.seen) + fresh_for;
                    next.progress = Progress::CaughtUp { height: next.height(), fresh_until };
                    next.start = Start::Over;
                    return true;
                }
            }
            Event::FellBehind => {
                if next.is_caught_up() {
                    next.progress = Progress::Behind(next.height());
                    return true;
                }
            }
            Event::Unseated => self.is_rejoining = true,
            Event::Rejoined => return mem::take(&mut self.is_rejoining),
            Event::Waits(wait) => return mem::replace(&mut next.wait, wait) != next.wait,
            Event::Disputed(is_disputed) => {
                return mem::replace(&mut self.is_disputed, is_disputed) != is_disputed;
            }
            Event::Obstructed(obstacle) => {
                next.obstacle = Some(obstacle);
                return true;
            }
            Event::Cleared => next.obstacle = None,
            Event::Halted(halt) => {
                if Some(halt.gravity()) > next.halt().map(Halt::gravity) {
                    next.halt = Some(halt);
                    return true;
                }
            }
        }
        false
    }

    fn phase_of(&self, status: &Status<W>, now: Duration) -> Phase<W> {
        match status.halt.as_ref().or(status.obstacle.as_ref()) {
            Some(halt) => Phase::Halted(halt.clone()),
            // It comes before any wait, whose remedy may be to vouch for a home that is known to be old.
            None if self.is_disputed && status.anchor.is_some() => Phase::Disputed,
            None if self.is_rejoining || status.wait.is_some() => Phase::Rejoining(status.wait.clone()),
            None if status.anchor.is_none() => Phase::Opening,
            None => status.phase_by_progress(now),
        }
    }

    /// Asserts the invariants of a step from the published status to `next`.
    fn check(&self, next: &Status<W>, now: Duration) {
        let before = &*self.status;
        assert!(next.halt().map(Halt::gravity) >= before.halt().map(Halt::gravity), "a halt was lifted");
        assert!(next.has_caught_up() >= before.has_caught_up(), "a run started twice");
        if next.phase == Phase::Serving {
            assert!(next.has_caught_up() && !next.is_far_behind(), "a node that is behind serves");
            assert!(next.halt().is_none() && !self.is_rejoining, "a node that is out of consensus serves");
            let silent = now + stale_after(next.block_time) + Duration::from_nanos(1);
            assert!(next.is_stale(silent), "a node would go on serving without news");
        }
    }
}
