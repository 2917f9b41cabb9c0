//! A point in a migration's work.

use crate::{Block, Height, governance::Message};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use utoipa::ToSchema;

/// How far a sweep has come, or may go. Later work compares higher.
///
/// It names keys, which calls do not move. So it means the same on every node, and at later heights.
#[derive(
    Clone,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    ToSchema,
)]
pub struct Position {
    /// H of the migration.
    pub enacted_at: Height,
    /// The number of its converters. A repair adds one, and sends the sweep back to the parked items.
    pub converters: u32,
    /// The kind of work.
    pub leg: Leg,
    /// The first key that it has not passed.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub key: Vec<u8>,
    /// The highest value, less what is left to do at this key: the entries of large accounts, or cells.
    pub done: u64,
}

/// The kinds of a sweep's work, in their order.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Leg {
    /// After a repair, it tries the parked items again.
    #[default]
    Retries,
    /// The cursor is among the headers.
    Headers,
    /// The cursor is among the entries.
    Entries,
    /// The cursor is past every item.
    Passed,
    /// It completes new registers.
    Merging,
    /// It deletes the cells of retired ones.
    Deleting,
    /// Nothing is left.
    Done,
}

impl Position {
    /// No other is higher.
    pub const HIGHEST: Self = Self {
        enacted_at: Height::MAX,
        converters: u32::MAX,
        leg: Leg::Done,
        key: Vec::new(),
        done: u64::MAX,
    };

    /// The key at which work on the same leg as `from` must stop, if this is on that leg.
    pub fn key_on_leg_of(&self, from: &Self) -> Option<&[u8]> {
        let leg = |it: &Self| (it.enacted_at, it.converters, it.leg);
        (leg(self) == leg(from)).then_some(&self.key[..])
    }
}

impl Block {
    /// Where its sweep ends, if it has one and its protocol names that.
    pub fn chunk_end(&self) -> Option<&Position> {
        if let Some(Message::Sweep(end)) = self.body.governance.last() { Some(end) } else { None }
    }
}
