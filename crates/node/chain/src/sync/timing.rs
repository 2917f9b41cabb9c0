//! How long to wait for a peer. A request can be lost without notice, so waits start short, and grow
//! only where the link proves slow.

use std::{collections::VecDeque, time::Duration};
use stepwise_types::Height;

/// The least time that a question waits for one peer before it also goes to the next.
const HEDGE_DELAY: Duration = Duration::from_secs(2);

/// The latest answers whose median time can lengthen that wait.
const TIMED_ANSWERS: usize = 15;

/// The least time that a peer has for a small answer.
const SMALL_PATIENCE: Duration = Duration::from_secs(5);

/// Many may be asking each other at once. If their answers came too late to count, all would ask again
/// and never clear the queues.
const SMALL_PATIENCE_PER_PEER: Duration = Duration::from_millis(60);

/// The time that a peer has for a large answer. It doubles with each timeout, up to the second value.
const LARGE_PATIENCE: Duration = Duration::from_secs(8);
const MAX_PATIENCE: Duration = Duration::from_secs(128);

/// How long a timeout is remembered.
const MEMORY: Duration = Duration::from_secs(600);

/// A download goes on without the blocks before its state once it has failed at the same one this often in a row, and
/// for this long. Each attempt began with a peer's offer, so the links were up.
const GAP_ATTEMPTS: u32 = 5;
const GAP_PATIENCE: Duration = Duration::from_secs(30);

/// What has been learnt about the link's speed. `now` is a steady clock.
#[derive(Default)]
pub struct Timing {
    answer_times: VecDeque<Duration>,
    raised_patience: Duration,
    raised_until: Duration,
    /// The block at which downloads have failed, how often, and since when.
    stuck: (Height, u32, Duration),
}

impl Timing {
    /// On a slow link, asking twice would only slow it more. A few slow peers cannot move the median.
    pub fn hedge_delay(&self) -> Duration {
        let mut times = Vec::from(self.answer_times.clone());
        times.sort_unstable();
        times.get(times.len() / 2).map_or(HEDGE_DELAY, |&median| HEDGE_DELAY.max(3 * median))
    }

    /// A small answer may have to queue behind large ones.
    pub fn small_patience(&self, peers: usize) -> Duration {
        SMALL_PATIENCE.max(SMALL_PATIENCE_PER_PEER * peers as u32).max(self.hedge_delay())
    }

    pub fn large_patience(&self, now: Duration) -> Duration {
        let patience = if now < self.raised_until { self.raised_patience } else { LARGE_PATIENCE };
        patience.max(self.hedge_delay())
    }

    pub fn note_answer(&mut self, time: Duration) {
        self.answer_times.push_front(time);
        self.answer_times.truncate(TIMED_ANSWERS);
    }

    /// Notes that a download could not get the block at `height`, and says whether to stop waiting for it.
    pub fn note_stuck(&mut self, height: Height, now: Duration) -> bool {
        let (at, attempts, since) = self.stuck;
        let (attempts, since) = if at == height && attempts > 0 { (attempts, since) } else { (0, now) };
        self.stuck = (height, attempts.saturating_add(1), since);
        self.stuck.1 >= GAP_ATTEMPTS && now >= since + GAP_PATIENCE
    }

    pub fn note_timeout(&mut self, patience: Duration, now: Duration) {
        self.raised_patience = MAX_PATIENCE.min(2 * patience);
        self.raised_until = now + MEMORY;
    }
}
