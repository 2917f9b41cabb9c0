//! The clocks of the library's voter and batcher.
//!
//! Its timeouts are fixed, and count from entering the view. We want them to count from the slot, to grow while views
//! fail, and to follow the block time. So it runs on clocks that we move.

use crate::Host;
use parking_lot::Mutex;
use std::{
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};
use tokio::sync::watch;

/// A clock that can jump ahead or stand still, and never runs backwards.
pub struct ViewClock {
    host: Host,
    course: watch::Sender<Course>,
    silence: Mutex<Stretched>,
}

/// The clock shows `reading` until the host's steady clock reaches `from`, and then runs.
#[derive(Clone, Copy)]
struct Anchor {
    from: Duration,
    reading: Duration,
}

impl Anchor {
    fn at(self, now: Duration) -> Duration {
        self.reading + now.saturating_sub(self.from)
    }

    fn shifted(self, now: Duration, jump: Duration, pause: Duration) -> Self {
        Self { reading: self.at(now) + jump, from: now + pause }
    }

    /// The host's time by which it shows `reading`.
    fn reaches(self, reading: Duration) -> Duration {
        if reading <= self.reading { Duration::ZERO } else { self.from + (reading - self.reading) }
    }
}

/// An anchor, and the one that takes over at some time of the host's.
#[derive(Clone, Copy)]
struct Course {
    first: Anchor,
    later: Option<(Duration, Anchor)>,
}

impl Course {
    fn anchor(self, now: Duration) -> Anchor {
        self.later.filter(|(turn, _)| *turn <= now).map_or(self.first, |(_, later)| later)
    }

    fn reaches(self, reading: Duration) -> Duration {
        let plain = self.first.reaches(reading);
        self.later
            .filter(|(turn, _)| *turn < plain)
            .map_or(plain, |(turn, later)| later.reaches(reading).max(turn))
    }
}

/// A clock that advances by `shown` in each `real` time.
struct Stretched {
    anchor: Anchor,
    shown: Duration,
    real: Duration,
}

impl Stretched {
    fn at(&self, now: Duration) -> Duration {
        let passed =
            now.saturating_sub(self.anchor.from).as_nanos() * self.shown.as_nanos() / self.real.as_nanos();
        self.anchor.reading + Duration::from_nanos_u128(passed)
    }
}

impl ViewClock {
    /// A clock that runs with the host's steady one.
    pub fn new(host: Host) -> Self {
        let (now, second) = (host.elapsed(), Duration::from_secs(1));
        let anchor = Anchor { from: now, reading: now };
        let silence = Mutex::new(Stretched { anchor, shown: second, real: second });
        Self { host, course: watch::Sender::new(Course { first: anchor, later: None }), silence }
    }

    /// What it shows.
    pub fn current(&self) -> SystemTime {
        let (course, now) = (self.course.borrow(), self.host.elapsed());
        UNIX_EPOCH + course.anchor(now).at(now)
    }

    /// Jumps ahead, and then stands still for `pause`.
    pub fn shift(&self, jump: Duration, pause: Duration) {
        self.course.send_modify(|course| {
            let now = self.host.elapsed();
            *course = Course { first: course.anchor(now).shifted(now, jump, pause), later: None };
        });
    }

    /// Does the same `after` some time, unless it is shifted before.
    pub fn shift_later(&self, after: Duration, jump: Duration, pause: Duration) {
        if !(jump + pause).is_zero() {
            let turn = self.host.elapsed() + after;
            self.course
                .send_modify(|course| course.later = Some((turn, course.first.shifted(turn, jump, pause))));
        }
    }

    /// Waits until it shows `deadline`.
    pub async fn sleep_until(self: Arc<Self>, deadline: SystemTime) {
        let deadline = deadline.duration_since(UNIX_EPOCH).unwrap_or_default();
        let mut changes = self.course.subscribe();
        loop {
            let due = changes.borrow_and_update().reaches(deadline);
            let wait = due.saturating_sub(self.host.elapsed());
            if due.is_zero() || self.host.timeout(wait, changes.changed()).await.is_none() {
                return;
            }
        }
    }

    /// Has a validator's silence of `real` time count as `shown`, from now on.
    pub fn stretch_silence(&self, shown: Duration, real: Duration) {
        let (mut silence, now) = (self.silence.lock(), self.host.elapsed());
        *silence = Stretched { anchor: Anchor { from: now, reading: silence.at(now) }, shown, real };
    }

    /// The time by which the library measures a validator's silence.
    pub(super) fn for_silence(&self) -> SystemTime {
        UNIX_EPOCH + self.silence.lock().at(self.host.elapsed())
    }
}
