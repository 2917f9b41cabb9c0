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
    /// All validators.
    pub validators: usize,
}

impl TimeGuess {
    /// An outage that is no longer needs no confirmation, and an operator's figure may be off by as much.
    pub const LEEWAY: Duration = Duration::from_secs(5 * 60);

    /// A right clock may be so far behind the last timestamp.
    const SKEW_MS: u64 = 5000;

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

    /// Whether more validators agree with it than may be faulty.
    pub fn is_shared(&self) -> bool {
        self.agreeing > faults(self.validators)
    }
}
