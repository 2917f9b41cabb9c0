//! The clock of the library's voter.
//!
//! Its view timeouts are fixed, and count from entering the view. We want them to count from the slot,
//! and to grow while views fail. So it runs on a clock that we move.

use crate::Host;
use std::{
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};
use tokio::sync::watch;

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
    /// A clock that runs with the host's steady one.
    pub fn new(host: Host) -> Self {
        let now = host.elapsed();
        Self { host, anchor: watch::Sender::new(Anchor { from: now, reading: now }) }
    }

    /// What it shows.
    pub fn current(&self) -> SystemTime {
        let anchor = self.anchor.borrow();
        UNIX_EPOCH + anchor.reading + self.host.elapsed().saturating_sub(anchor.from)
    }

    /// Jumps ahead, and then stands still for `pause`.
    pub fn shift(&self, jump: Duration, pause: Duration) {
        self.anchor.send_modify(|anchor| {
            let now = self.host.elapsed();
            *anchor = Anchor {
                reading: anchor.reading + now.saturating_sub(anchor.from) + jump,
                from: now + pause,
            };
        });
    }

    /// Waits until it shows `deadline`.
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
