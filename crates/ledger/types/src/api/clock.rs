//! What a validator that does not know the time would take it to be.

use crate::{faults, quorum};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use utoipa::ToSchema;

/// The wall clock of a validator that has lost the time, and how it compares with the chain and with the others' clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TimeGuess {
    /// The wall clock, in Unix milliseconds.
    pub time_ms: u64,
    /// The last block's timestamp. It is 0 before the first block.
    pub last_block_ms: u64,
    /// The validators whose clocks show that time, this one included.
    pub agreeing: usize,
    /// Whether one of those knows the time.
    pub is_backed: bool,
    /// The validators whose clocks show another time.
    pub disagreeing: usize,
    /// The latest of those that are earlier, in Unix milliseconds.
    pub next_earlier_ms: Option<u64>,
    /// The earliest of those that are later.
    pub next_later_ms: Option<u64>,
    /// All validators.
    pub validators: usize,
}

/// Why an operator's word on the length of an outage gives a validator no time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TimeDoubt {
    /// The word contradicts its clock.
    Denied,
    /// No more than f clocks agree with it.
    Alone,
    /// Fewer than a quorum of clocks are heard, so all of them may be wrong.
    Unheard,
    /// The word may as well mean another validator's clock, which shows this time.
    Rival(u64),
}

impl TimeGuess {
    /// An outage that is no longer needs no confirmation, and an operator's figure may be off by as much.
    pub const LEEWAY: Duration = Duration::from_secs(5 * 60);

    /// A right clock may be so far behind the last timestamp.
    const SKEW_MS: u64 = 5000;

    /// A figure that is so near to one clock, and further than `APART_MS` from another, tells the two apart.
    const EXACT_MS: u64 = 10_000;
    const APART_MS: u64 = 30_000;

    /// How long the chain has stood by this clock, unless that is behind the last block.
    pub fn outage(&self) -> Option<Duration> {
        let outage = Duration::from_secs(self.time_ms.saturating_sub(self.last_block_ms) / 1000);
        (self.time_ms.saturating_add(Self::SKEW_MS) >= self.last_block_ms).then_some(outage)
    }

    /// Whether the chain has yet to begin, or has only just stopped.
    pub fn is_brief(&self) -> bool {
        self.last_block_ms == 0 || self.outage().is_some_and(|outage| outage <= Self::LEEWAY)
    }

    /// Whether a validator that may vote takes it with no word from its operator.
    pub fn is_evident(&self) -> bool {
        self.agreeing >= quorum(self.validators) && (self.is_brief() || self.is_backed)
    }

    /// What speaks against taking it on the word of an operator, who has `said` how long the outage lasted, or has only
    /// found this clock's figure about right.
    ///
    /// Unless a quorum's clocks are wrong, any quorum has a right one, which a true word fits. So a clock that no quorum
    /// shares counts only if a quorum is heard, and the word fits none that disagrees.
    pub fn doubt(&self, said: Option<Duration>) -> Option<TimeDoubt> {
        let said_ms = said.map(|it| self.last_block_ms.saturating_add(millis(it)));
        let gap = |clock: u64| clock.abs_diff(said_ms.unwrap_or(self.time_ms));
        let fits = |clock| gap(clock) <= millis(Self::LEEWAY);
        let picks = |one, other| said.is_some() && gap(one) <= Self::EXACT_MS && gap(other) > Self::APART_MS;
        let has_quorum = self.agreeing >= quorum(self.validators);
        let is_rival = |&other: &u64| match has_quorum {
            true => picks(other, self.time_ms),
            false => fits(other) && !picks(self.time_ms, other),
        };
        if !fits(self.time_ms) {
            Some(TimeDoubt::Denied)
        } else if self.agreeing <= faults(self.validators) {
            Some(TimeDoubt::Alone)
        } else if self.agreeing + self.disagreeing < quorum(self.validators) {
            Some(TimeDoubt::Unheard)
        } else {
            [self.next_earlier_ms, self.next_later_ms]
                .into_iter()
                .flatten()
                .find(is_rival)
                .map(TimeDoubt::Rival)
        }
    }
}

fn millis(time: Duration) -> u64 {
    time.as_millis().try_into().unwrap_or(u64::MAX)
}
