//! How far a migration has come.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::fmt;
use utoipa::ToSchema;

/// The stage of the latest migration.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[serde(rename_all = "kebab-case")]
pub enum Phase {
    /// The layout has never changed.
    #[default]
    None,
    /// The sweep is advancing.
    Migrating,
    /// The operators paused the sweep, or it paused itself because too many items were parked.
    Paused,
    /// Only parked items are left.
    NeedsRepair,
    /// No item of the old layout is stored.
    Finished,
}

impl Phase {
    /// Whether two layouts are stored.
    pub fn is_open(self) -> bool {
        !matches!(self, Self::None | Self::Finished)
    }
}

impl fmt::Display for Phase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::None => "none",
            Self::Migrating => "migrating",
            Self::Paused => "paused",
            Self::NeedsRepair => "needs-repair",
            Self::Finished => "finished",
        })
    }
}

/// The counters of the latest migration. At every height, `total` is the sum of the other five.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct Progress {
    /// The stage.
    pub phase: Phase,
    /// Items of the old layout at enactment.
    pub total: u64,
    /// Converted by the sweep.
    pub swept: u64,
    /// Converted because a transaction wrote them.
    pub on_access: u64,
    /// Deleted while still in the old layout.
    pub deleted: u64,
    /// Left in the old layout because their conversion failed.
    pub parked: u64,
    /// Not reached yet.
    pub remaining: u64,
}

impl Progress {
    /// Items that are no longer stored in the old layout.
    pub fn done(&self) -> u64 {
        self.swept + self.on_access + self.deleted
    }
}
