//! Chooses an upgrade's height.

use std::{
    fmt,
    str::FromStr,
    time::{Duration, SystemTime},
};
use stepwise_types::{Height, api::Governance};

const DAY_SECONDS: u64 = 24 * 60 * 60;

/// The approvals, the upload, the reports, the lock-in and the backup each take some blocks.
const BUSY_BLOCKS: u64 = 12;

/// However short those are, the module must be compiled, here and on the validators.
const COMPILING: Duration = Duration::from_secs(20);

/// The fewest blocks before H at which the backup is renewed.
const RENEWAL_BLOCKS: u64 = 30;

/// A time in UTC.
#[derive(Clone, Copy, Debug)]
pub enum Moment {
    /// The next time that the day is so many seconds old.
    OfDay(u64),
    /// This one.
    Exactly(SystemTime),
}

impl FromStr for Moment {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let exact = |text: &str| humantime::parse_rfc3339(text).ok();
        let with_seconds = text.strip_suffix('Z').map(|minutes| format!("{minutes}:00Z")).unwrap_or_default();
        let of_day = exact(&format!("1970-01-01T{with_seconds}")).map(|time| Self::OfDay(unix_seconds(time)));
        of_day
            .or(exact(text).or(exact(&with_seconds)).map(Self::Exactly))
            .ok_or("give a time in UTC, as 02:30Z or 2027-03-14T02:30Z")
    }
}

impl fmt::Display for Moment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::OfDay(seconds) => write!(f, "{:02}:{:02}Z", seconds / 3600, seconds / 60 % 60),
            Self::Exactly(time) => humantime::format_rfc3339_seconds(time).fmt(f),
        }
    }
}

impl Moment {
    /// The time from `now` until then. It is zero if that has passed.
    pub fn after(self, now: SystemTime) -> Duration {
        match self {
            Self::OfDay(seconds) => {
                Duration::from_secs((seconds + DAY_SECONDS - unix_seconds(now) % DAY_SECONDS) % DAY_SECONDS)
            }
            Self::Exactly(time) => time.duration_since(now).unwrap_or_default(),
        }
    }
}

fn unix_seconds(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()
}

/// The nearest height that leaves `signing` blocks for the signatures, and then this `notice`.
pub fn first_height(chain: &Governance, signing: u64, notice: u64) -> Height {
    [signing, notice, BUSY_BLOCKS, chain.timetable().blocks_in(COMPILING)]
        .into_iter()
        .fold(chain.height, u64::saturating_add)
}

/// When to renew a backup of the block `saved` that took `blocks` to make, unless it is that close to `enactment`.
pub fn renewal_height(saved: Height, blocks: u64, enactment: Height) -> Option<Height> {
    let lead = RENEWAL_BLOCKS.max(blocks.saturating_mul(2));
    Some(enactment.saturating_sub(lead)).filter(|height| *height > saved.saturating_add(RENEWAL_BLOCKS))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_in_utc_or_refused() {
        let now = humantime::parse_rfc3339("2027-03-14T22:00:00Z").unwrap();
        for (text, minutes) in [
            ("22:30Z", 30),
            ("02:00Z", 240),
            ("2027-03-15T22:01Z", 1441),
            ("2027-03-14T23:00:00Z", 60),
            ("2027-03-14T21:00Z", 0),
        ] {
            assert_eq!(text.parse::<Moment>().unwrap().after(now).as_secs(), 60 * minutes, "{text}");
        }
        assert!(
            ["02:30", "25:00Z", "2027-03-15T02:00+01:00", "tonight", ""]
                .iter()
                .all(|it| it.parse::<Moment>().is_err())
        );
    }
}
