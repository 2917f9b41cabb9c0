//! A block's scheduled calls.

use crate::{Body, governance::Message};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The records of one schedule that a block may pass.
pub const MAX_PASSED: u32 = 1 << 18;

/// Those among them that may get no call.
pub const MAX_SKIPPED: usize = 1024;

/// Moves a schedule's cursor past records that are due, and runs a call for each.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, ToSchema)]
pub struct Due {
    /// The number of the schedule's register.
    pub schedule: u8,
    /// How many records the cursor passes.
    pub passed: u32,
    /// The positions of those that get no call, such as parked ones, in ascending order from 0.
    pub skipped: Vec<u32>,
}

impl Due {
    /// Whether it keeps the limits.
    pub fn is_well_formed(&self) -> bool {
        (1..=MAX_PASSED).contains(&self.passed)
            && self.skipped.len() <= MAX_SKIPPED
            && self.skipped.iter().chain([&self.passed]).is_sorted_by(|one, next| one < next)
    }
}

impl Body {
    /// The number of its scheduled calls.
    pub fn due_calls(&self) -> u64 {
        let calls = |message: &Message| match message {
            Message::Due(due) => u64::from(due.passed).saturating_sub(due.skipped.len() as u64),
            _ => 0,
        };
        self.governance.iter().map(calls).sum()
    }
}

/// The record of a schedule that has waited longest for its call to succeed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Overdue {
    /// The schedule's name.
    pub schedule: String,
    /// How long it has been due.
    pub late_ms: u64,
}
