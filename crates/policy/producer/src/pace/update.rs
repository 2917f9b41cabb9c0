//! What validators tell each other on the pace link.

use borsh::{BorshDeserialize, BorshSerialize};
use stepwise_types::{Height, encode};

/// The most steps that a node runs ahead, which bounds a report's size.
pub const MAX_STEPS: usize = 1000;

/// One message. A report has no tag, and the others are shorter than any report.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Update {
    /// The sender's steady clock, in Unix milliseconds.
    Clock(u64),
    /// The wall clock of a sender that has no steady clock yet. 0.8.0 drops this.
    Guess(u64),
    /// How far the sender has staged.
    Staged(Staged),
    /// What the sender can take in a block.
    Report(Report),
}

const CLOCK: u8 = 0;
const STAGED: u8 = 1;
const GUESS: u8 = 2;

/// How far a validator has staged, and how fast it goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Staged {
    /// The steps beyond the cursor.
    pub steps: u32,
    /// The steps that it stages for each block.
    pub rate: u32,
}

impl Staged {
    /// What a validator says to have the sweep ease, so that it can catch up.
    pub const BEHIND: Self = Self { steps: 0, rate: 0 };

    /// That of one which has timed no staging.
    pub const UNKNOWN: Self = Self { steps: 0, rate: u32::MAX };
}

/// What a validator tells the coming leaders once it has run steps ahead. It lapses after the block that follows its own.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// The block that it is for.
    pub height: Height,
    /// The sender's clock. Only 0.6.0 reads it here.
    pub time_ms: u64,
    /// What the sender can take.
    pub capacity: Capacity,
}

/// What a node can take in the next block.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Capacity {
    /// The most transactions that fit beside the floor.
    pub transactions: u32,
    /// The steps that it takes beside any number of transactions.
    pub floor: u32,
    /// For each step that it has run, the transactions that fit beside that step and those before it.
    pub beside_step: Vec<u32>,
}

impl Capacity {
    /// The steps that fit beside this many transactions, and at least the floor.
    pub fn steps(&self, transactions: u32) -> u32 {
        self.floor.max(self.beside_step.iter().take_while(|&&room| room >= transactions).count() as u32)
    }

    /// The transactions that fit beside this many steps. Steps that it has not run are taken to displace none.
    pub fn beside(&self, steps: u32) -> u32 {
        let measured =
            self.beside_step.get(steps.saturating_sub(1) as usize).copied().unwrap_or(self.transactions);
        if steps <= self.floor.max(1) { measured.max(self.transactions) } else { measured }
    }
}

impl Update {
    /// Its bytes on the link.
    pub fn encode(&self) -> Vec<u8> {
        match self {
            Self::Clock(time_ms) => encode(&(CLOCK, time_ms)),
            Self::Guess(time_ms) => encode(&(GUESS, time_ms)),
            Self::Staged(staged) => encode(&(STAGED, staged)),
            Self::Report(report) => encode(report),
        }
    }

    /// Reads a message, unless it is malformed.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        match (borsh::from_slice(bytes), borsh::from_slice(bytes)) {
            (Ok((CLOCK, time_ms)), _) => Some(Self::Clock(time_ms)),
            (Ok((GUESS, time_ms)), _) => Some(Self::Guess(time_ms)),
            (_, Ok((STAGED, staged))) => Some(Self::Staged(staged)),
            _ => borsh::from_slice(bytes)
                .ok()
                .filter(|it: &Report| it.capacity.beside_step.len() <= MAX_STEPS)
                .map(Self::Report),
        }
    }
}
