//! The time that a migration has left.

use serde::{Deserialize, Serialize};
use std::fmt;
use utoipa::ToSchema;

/// The range in which a migration ends if its recent pace holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TimeLeft {
    /// The shortest projection.
    pub min_seconds: u64,
    /// The longest projection.
    pub max_seconds: u64,
}

impl TimeLeft {
    /// One figure that is within a factor of two of the whole range, if there is one.
    pub fn seconds(self) -> Option<u64> {
        let is_narrow = self.max_seconds <= self.min_seconds.saturating_mul(4);
        is_narrow.then(|| self.min_seconds.saturating_mul(self.max_seconds).isqrt())
    }
}

impl fmt::Display for TimeLeft {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [min, max] =
            [self.min_seconds, self.max_seconds].map(|seconds| match seconds.saturating_add(30) / 60 {
                _ if seconds < 90 => format!("{seconds} s"),
                minutes @ ..90 => format!("{minutes} min"),
                minutes => format!("{} h {} min", minutes / 60, minutes % 60),
            });
        if min == max { write!(f, "about {max} left") } else { write!(f, "{min} to {max} left") }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_narrow_range_has_one_figure() {
        let shown = |min_seconds, max_seconds| {
            let left = TimeLeft { min_seconds, max_seconds };
            (left.to_string(), left.seconds())
        };
        assert_eq!(shown(290, 310), ("about 5 min left".into(), Some(299)));
        assert_eq!(shown(30, 120), ("30 s to 2 min left".into(), Some(60)));
        assert_eq!(shown(600, 7260), ("10 min to 2 h 1 min left".into(), None));
    }
}
