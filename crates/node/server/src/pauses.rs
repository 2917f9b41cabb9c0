//! Has a node catch up before it answers, if its process was paused or its machine slept.

use crate::{App, extract::NEXT_BLOCK_WAIT, refusal::Refusal, routes};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use std::{io, sync::Arc, thread, time::Duration};
use stepwise_types::{
    api::{Cause, MAX_HOPS, Problem},
    lag::tip_lifetime,
};

const BEAT: Duration = Duration::from_millis(50);

/// A longer time between two beats counts as a pause.
const PAUSE: Duration = Duration::from_millis(300);

/// Notices when the process has not run. It has a thread of its own, so that a busy API does not look paused.
pub struct Pulse(Arc<Mutex<Beats>>);

impl Pulse {
    pub fn start() -> io::Result<Self> {
        let beats = Arc::new(Mutex::new(Beats { last: since_boot(), woke: None }));
        let watched = Arc::downgrade(&beats);
        thread::Builder::new().name("pulse".to_owned()).spawn(move || {
            while let Some(beats) = watched.upgrade() {
                beats.lock().beat(since_boot());
                thread::sleep(BEAT);
            }
        })?;
        Ok(Self(beats))
    }
}

/// Unlike the monotonic clock, this one runs while the machine sleeps.
fn since_boot() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("it is not negative")
}

struct Beats {
    last: Duration,
    /// The end of the latest pause, until the node has caught up.
    woke: Option<Duration>,
}

impl Beats {
    fn beat(&mut self, now: Duration) {
        if now > self.last + PAUSE {
            self.woke = Some(now);
        }
        self.last = now;
    }

    /// When the node woke, if it may still lack blocks from before that. After `lifetime` it would not serve without them.
    fn in_doubt_since(&mut self, now: Duration, lifetime: Duration) -> Option<Duration> {
        // A request may run before the thread does.
        self.beat(now);
        self.woke.filter(|woke| now <= *woke + lifetime)
    }

    fn caught_up_with(&mut self, woke: Duration) {
        self.woke.take_if(|latest| *latest == woke);
    }
}

/// Holds a request back until the node has every block that became final during a pause, or refuses it.
pub async fn catch_up(app: &App) -> Result<(), Problem> {
    let lifetime = tip_lifetime(app.node.params().block_time());
    let woke = app.pulse.0.lock().in_doubt_since(since_boot(), lifetime);
    // A node that does not serve gives its own reason.
    let Some(woke) = woke.filter(|_| app.node.serving().is_ok()) else { return Ok(()) };
    let reached = Box::pin(reach_tip(app)).await;
    reached.map_err(|_| Problem::new(Cause::Syncing, "it was paused, and may not have caught up yet"))?;
    app.pulse.0.lock().caught_up_with(woke);
    Ok(())
}

async fn reach_tip(app: &App) -> Result<(), Refusal> {
    let tip = routes::confirmed_tip(app, MAX_HOPS).await?;
    app.await_height(tip, NEXT_BLOCK_WAIT.deadline()).await?;
    app.state_from(tip).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_leaves_doubt_until_the_node_has_caught_up_with_that_very_one() {
        let (mut beats, long) = (Beats { last: Duration::ZERO, woke: None }, Duration::from_secs(20));
        assert_eq!(beats.in_doubt_since(PAUSE, long), None);
        let first = beats.in_doubt_since(3 * PAUSE, long).unwrap();
        beats.beat(5 * PAUSE);
        beats.caught_up_with(first);
        assert_eq!(beats.in_doubt_since(6 * PAUSE, long), Some(5 * PAUSE));
        assert_eq!(beats.in_doubt_since(6 * PAUSE, BEAT), None);
        beats.caught_up_with(5 * PAUSE);
        assert_eq!(beats.in_doubt_since(6 * PAUSE, long), None);
    }
}
