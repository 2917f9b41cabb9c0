//! What a validator does after runs that consensus has ended.
//!
//! The consensus library panics when its storage is full or damaged, and the process then starts itself again. The
//! more runs in a row end that way, the more of that storage the next one gives up.

use std::time::Duration;

/// After so many failed runs in a row, a validator discards consensus's recent blocks, reports on a stalled chain from
/// its vote record alone, and discards that record too.
const RUNS_FOR_BLOCKS: u32 = 2;
const RUNS_FOR_REPORT: u32 = 3;
const RUNS_FOR_VOTES: u32 = 4;

/// A run that lasts this long ends the row.
const HEALTHY_RUN: Duration = Duration::from_secs(600);

/// The pause before starting again grows by this with each failed run, up to a minute.
const PAUSE: Duration = Duration::from_secs(2);
const MAX_PAUSE: Duration = Duration::from_secs(60);

/// The same for the wait for a recovery.
const RECOVERY_WAIT: Duration = Duration::from_secs(120);
const MAX_RECOVERY_WAIT: Duration = Duration::from_secs(480);

/// A run that consensus has ended.
#[derive(Clone, Copy, Debug)]
pub struct FailedRun {
    /// How long it lasted.
    pub time: Duration,
    /// Whether it voted, which shows that its vote record can be read.
    pub has_voted: bool,
    /// Whether the disk is full or takes no writes, which explains a panic without any damage.
    pub has_failing_disk: bool,
}

/// How many failed runs in a row speak for damaged storage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FailedRuns(pub u32);

/// The part of consensus's storage that counts as damaged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Suspect {
    /// Its recent blocks.
    Blocks,
    /// Its vote record too.
    Everything,
}

impl FailedRuns {
    /// The count that a vote record stands for once it has been found damaged.
    pub const DAMAGED_RECORD: Self = Self(RUNS_FOR_VOTES);

    /// The count after one more.
    pub fn after(self, run: FailedRun) -> Self {
        Self(match run {
            FailedRun { has_failing_disk: true, .. } => 0,
            FailedRun { time, .. } if time >= HEALTHY_RUN => 1,
            FailedRun { has_voted: true, .. } => self.0.saturating_add(1).min(RUNS_FOR_BLOCKS),
            FailedRun { .. } => self.0.saturating_add(1),
        })
    }

    /// The pause before the next run.
    pub fn pause(self) -> Duration {
        PAUSE.saturating_mul(self.0.max(1)).min(MAX_PAUSE)
    }

    /// What the next run discards, once the chain has moved on without it.
    pub fn suspect(self) -> Option<Suspect> {
        match self.0 {
            ..RUNS_FOR_BLOCKS => None,
            RUNS_FOR_BLOCKS..RUNS_FOR_VOTES => Some(Suspect::Blocks),
            RUNS_FOR_VOTES.. => Some(Suspect::Everything),
        }
    }

    /// If the chain has stalled, how long the next run reports from its vote record alone before it tries again.
    pub fn recovery_wait(self) -> Option<Duration> {
        let waits = self.0.checked_sub(RUNS_FOR_REPORT)? + 1;
        Some(RECOVERY_WAIT.saturating_mul(waits).min(MAX_RECOVERY_WAIT))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RUN: FailedRun =
        FailedRun { time: Duration::from_secs(60), has_voted: false, has_failing_disk: false };

    #[test]
    fn only_runs_that_fail_on_a_working_disk_before_they_vote_add_up_to_a_lost_vote_record() {
        let after_ten = |run| (0..10).fold(FailedRuns(0), |earlier, _| earlier.after(run));
        let counts = [
            RUN,
            FailedRun { has_voted: true, ..RUN },
            FailedRun { has_failing_disk: true, ..RUN },
            FailedRun { time: HEALTHY_RUN, ..RUN },
        ]
        .map(after_ten);
        assert_eq!(counts, [10, 2, 0, 1].map(FailedRuns));
        assert_eq!(
            counts.map(FailedRuns::suspect),
            [Some(Suspect::Everything), Some(Suspect::Blocks), None, None]
        );
    }

    #[test]
    fn a_validator_waits_for_a_recovery_before_its_vote_record_is_suspect() {
        let waits =
            [2, 3, 4, 6, u32::MAX].map(|runs| FailedRuns(runs).recovery_wait().map(|it| it.as_secs()));
        assert_eq!(waits, [None, Some(120), Some(240), Some(480), Some(480)]);
        assert_eq!(FailedRuns(3).suspect(), Some(Suspect::Blocks));
    }
}
