//! When the stager works, and when a block waits for it.

use crate::{
    Work,
    pace::{RECOVERY_BLOCKS, Rate, Step},
};
use std::{mem, time::Duration};
use stepwise_engine::{Fault, Stager, State, Worked};
use stepwise_types::Height;

/// The background work of one open store.
pub struct Staging {
    pub stager: Stager,
    /// Whether it has nothing to do before the next commit.
    pub is_idle: bool,
    was_migrating: bool,
    /// Whether it has failed since the last commit.
    has_failed: bool,
    rate: Rate,
    /// The processor time that it has taken since the last commit.
    spent: Duration,
    /// What the last block took apart from its sweep.
    beside_sweep: Option<Duration>,
    /// Up to this height the node is making up for a fault.
    recovering_to: Height,
    /// Up to this height, a block that it replays is one that it missed while it was down.
    returning_to: Height,
}

/// One piece of the stager's work.
pub(crate) struct Piece {
    /// The height of the state that it worked on.
    pub height: Height,
    pub worked: Result<Worked, Fault>,
    /// The weight that is staged beyond that state's cursor now.
    pub staged_weight: u64,
    pub wall: Duration,
    pub processor: Duration,
}

/// The weight that a stager converts in the budget, or zero if no piece shows it.
#[derive(Clone, Copy)]
pub(crate) struct Speed {
    weight: u64,
    budget: Duration,
}

impl Staging {
    pub fn new(stager: Stager, state: &State) -> Self {
        let mut staging = Self {
            stager,
            is_idle: !is_migrating(state),
            was_migrating: is_migrating(state),
            has_failed: false,
            rate: Rate::default(),
            spent: Duration::ZERO,
            beside_sweep: None,
            recovering_to: 0,
            returning_to: state.height() + RECOVERY_BLOCKS,
        };
        staging.recover(state);
        staging
    }

    /// Notes that the node has started or was away, and is at this state. The coming blocks may
    /// have been sized without it.
    pub fn recover(&mut self, state: &State) {
        if is_migrating(state) {
            self.recovering_to = state.height() + RECOVERY_BLOCKS;
        }
    }

    /// Notes that the node replays a block on this state. That prolongs a recovery, but starts none: a node that has
    /// fallen behind by being slow has had no fault.
    pub fn replay(&mut self, state: &State) {
        // A node that went down before the enactment meets the migration only as it replays.
        let is_returning = state.height() < self.returning_to;
        if is_returning {
            self.returning_to = state.height() + RECOVERY_BLOCKS;
        }
        if is_returning || state.height() < self.recovering_to {
            self.recover(state);
        }
    }

    /// Whether a block whose steps do not fit its budget may wait until they are staged.
    pub fn may_wait(&self, height: Height) -> bool {
        height <= self.recovering_to && !self.is_idle
    }

    /// The steps that a block could sweep by itself in the budget, if any piece shows it.
    pub fn steps_within(&self, budget: Duration, step_weight: u64) -> Option<u64> {
        let room = budget.saturating_sub(self.beside_sweep.unwrap_or(budget / 2));
        Some(self.rate.weight_in(room)? / step_weight)
    }

    /// Notes that a block's draft has found nothing staged. An idle stager does not know that its files were damaged.
    pub fn found_empty(&mut self) {
        self.is_idle &= !self.was_migrating || self.has_failed;
    }

    /// Takes in a piece, and gives its fault if it had one.
    pub fn finish(
        &mut self,
        piece: Piece,
        was_interrupted: bool,
        committed: Height,
        slot: Duration,
    ) -> Option<Fault> {
        self.spent += piece.processor;
        let Ok(Worked::Piece { weight, .. }) = piece.worked else {
            // The next block may be sized for the work that was lost. A second failure shows a lasting fault.
            let tries_again = piece.worked.is_err() && !mem::replace(&mut self.has_failed, true);
            self.is_idle = piece.height == committed && !tries_again;
            return piece.worked.err();
        };
        self.rate.observe(weight, (!was_interrupted).then_some(piece.wall));
        self.rate.keep(piece.staged_weight.max(self.rate.weight_in(slot).unwrap_or(0)));
        None
    }

    /// Notes a commit, and gives the processor time that staging took in its slot.
    pub fn committed(&mut self, state: &State, work: &Work) -> Duration {
        self.beside_sweep = Some(work.total() - work.sweep);
        // After the last block of a migration, the stager has its files to free.
        let was_migrating = mem::replace(&mut self.was_migrating, is_migrating(state));
        self.is_idle &= !(was_migrating || self.was_migrating);
        self.has_failed = false;
        if !self.was_migrating {
            self.rate = Rate::default();
        }
        mem::take(&mut self.spent)
    }

    /// The steps that it stages in this much time.
    pub fn rate(&self, idle: Duration, step_weight: u64) -> u32 {
        let steps = self.rate.weight_in(idle).and_then(|weight| (weight / step_weight).try_into().ok());
        steps.unwrap_or(u32::MAX).max(1)
    }

    /// How fast it converts, going by the pieces of a `budget`'s time.
    pub fn speed(&self, budget: Duration) -> Speed {
        Speed { weight: self.rate.weight_in(budget).unwrap_or(0), budget }
    }

    /// The fewest steps that take this much time, if any piece shows it.
    pub fn steps_to_fill(&self, time: Duration, step_weight: u64) -> Option<u32> {
        steps_to_fill(&self.rate, time, step_weight)
    }
}

impl Speed {
    /// What these steps would have cost with nothing staged. If no piece shows that, an adopted step fills the budget.
    pub fn unstaged(self, steps: &[Step]) -> Vec<Step> {
        let Self { weight, budget } = self;
        let swept = |step: &Step| {
            let nanos = budget.as_nanos() * u128::from(step.adopted_weight) / u128::from(weight.max(1));
            let time = step.time + Duration::from_nanos(nanos.min(budget.as_nanos()) as u64);
            Step { time, is_adopted: false, adopted_weight: 0, ..*step }
        };
        steps.iter().map(swept).collect()
    }
}

/// It rounds up, so that a share of the steps takes that share of the time at least.
fn steps_to_fill(rate: &Rate, time: Duration, step_weight: u64) -> Option<u32> {
    rate.weight_in(time)?.div_ceil(step_weight).try_into().ok()
}

/// Whether the next block may sweep.
pub fn is_migrating(state: &State) -> bool {
    let system = state.system();
    system.open_migration().is_some()
        || system.pending.as_ref().is_some_and(|it| it.upgrade.height == state.height() + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quarter_of_the_floors_steps_takes_a_quarter_of_its_time() {
        let floor = Duration::from_micros(33_300);
        for step in (100..40_000).step_by(100).map(Duration::from_micros) {
            let mut rate = Rate::default();
            rate.observe(1_000_000, Some(step));
            let steps = steps_to_fill(&rate, floor, 1_000_000).unwrap();
            assert!(
                step * steps.div_ceil(4) >= floor / 4 && step * (steps - 1) < floor,
                "{steps} of {step:?}"
            );
        }
    }
}
