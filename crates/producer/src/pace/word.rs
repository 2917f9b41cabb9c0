//! What validators tell each other on the pace link.

use super::{MAX_STEPS, Report};
use stepwise_types::encode;

/// One message. A report has no tag, and the others are shorter than any report, so 0.4.0 drops them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Word {
    /// The sender's wall clock, in Unix milliseconds.
    Clock(u64),
    /// What the sender can take in a block.
    Report(Report),
}

const CLOCK: u8 = 0;

impl Word {
    /// Its bytes on the link.
    pub fn encode(&self) -> Vec<u8> {
        match self {
            Self::Clock(time_ms) => encode(&(CLOCK, time_ms)),
            Self::Report(report) => encode(report),
        }
    }

    /// Reads a message, unless it is malformed.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        if let Ok((CLOCK, time_ms)) = borsh::from_slice(bytes) {
            return Some(Self::Clock(time_ms));
        }
        let report = borsh::from_slice::<Report>(bytes).ok()?;
        (report.capacity.beside_step.len() <= MAX_STEPS).then_some(Self::Report(report))
    }
}
