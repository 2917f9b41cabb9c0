//! What validators tell each other on the pace link.

use borsh::{BorshDeserialize, BorshSerialize};
use stepwise_engine::Kept;
use stepwise_types::{Height, Position, encode};

/// The most steps that a report lists, which bounds its size.
pub const MAX_STEPS: usize = 1000;

/// One message. A report has no tag, and the others are shorter than any report or start with a height that no block has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Update {
    /// The sender's steady clock, in Unix milliseconds.
    Clock(u64),
    /// The wall clock of a sender that has no steady clock yet. 0.8.0 drops this.
    Guess(u64),
    /// How far the sender has staged.
    Staged(Staged),
    /// Where that ends, and the most steps that it takes in one splice. Only validators of protocol 6 send it.
    Reach(Position, u32),
    /// What the sender has saved, from the upload on. 0.9.0 drops this, as a reach that is too long.
    Saved(Saved),
    /// The steps that the sender has run for a block.
    Report(Report),
}

const CLOCK: u8 = 0;
const STAGED: u8 = 1;
const GUESS: u8 = 2;
const REACH: Height = Height::MAX;

/// How far a validator has staged, and how fast it goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Staged {
    /// The steps beyond the cursor.
    pub steps: u32,
    /// The steps that it has staged in a slot, of late.
    pub rate: u32,
}

impl Staged {
    /// What a validator says while it catches up.
    pub const BEHIND: Self = Self { steps: 0, rate: 0 };

    /// That of one which has timed no staging.
    pub const UNKNOWN: Self = Self { steps: 0, rate: u32::MAX };
}

/// What a validator counts with while it is away.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Saved {
    /// The work that it would come back with.
    pub kept: Kept,
    /// As in [`Staged`].
    pub rate: u32,
    /// The changed units that it brings level in a slot, or the highest value if it has timed none.
    pub levelling_rate: u32,
}

impl Default for Saved {
    /// That of a validator of which nothing is known.
    fn default() -> Self {
        Self { kept: Kept::default(), rate: u32::MAX, levelling_rate: u32::MAX }
    }
}

/// What a validator tells the coming leaders once it has run steps ahead.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// The block that it is for.
    pub height: Height,
    /// Unused. It keeps the form that 0.8.0 sends.
    pub time_ms: u64,
    /// What the sender can take.
    pub capacity: Capacity,
}

/// What a node can take in the next block. Leaders of 0.8.0 size their calls by it, so it keeps their form.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Capacity {
    /// The transactions that it takes.
    pub transactions: u32,
    /// The steps that it takes beside those.
    pub floor: u32,
    /// Only 0.8.0 fills this: for each step that it has run, the transactions that fit beside the steps so far.
    pub beside_step: Vec<u32>,
}

impl Report {
    /// That of a node which has run `ready` steps for a block that holds so many standard `transfers`.
    pub fn new(height: Height, ready: u32, transfers: u64) -> Self {
        let transactions = transfers.try_into().unwrap_or(u32::MAX);
        Self {
            height,
            time_ms: 0,
            capacity: Capacity { transactions, floor: ready, beside_step: Vec::new() },
        }
    }

    /// The steps that the sender has run.
    pub fn ready(&self) -> u32 {
        self.capacity.floor.max(self.capacity.beside_step.len() as u32)
    }
}

impl Update {
    /// Its bytes on the link.
    pub fn encode(&self) -> Vec<u8> {
        match self {
            Self::Clock(time_ms) => encode(&(CLOCK, time_ms)),
            Self::Guess(time_ms) => encode(&(GUESS, time_ms)),
            Self::Staged(staged) => encode(&(STAGED, staged)),
            Self::Reach(position, steps) => encode(&(REACH, position, steps)),
            Self::Saved(saved) => encode(&(REACH, saved)),
            Self::Report(report) => encode(report),
        }
    }

    /// Reads a message, unless it is malformed.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        if let Some(rest) = bytes.strip_prefix(&REACH.to_le_bytes()) {
            let reach = borsh::from_slice(rest).map(|(position, steps)| Self::Reach(position, steps));
            return reach.or_else(|_| borsh::from_slice(rest).map(Self::Saved)).ok();
        }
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
