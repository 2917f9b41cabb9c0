//! What can be said of the final payments when a chain goes on from a certain block.

use serde::{Deserialize, Serialize};
use std::fmt;
use stepwise_types::Height;

/// Whether final payments are lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// None is, even if f validators lie.
    NoLoss,
    /// None is, unless more than this many validators lie. That is fewer than f.
    Unproven(usize),
    /// Some are, or may be even if nobody lies. The operators must accept that.
    Loss(Loss),
}

impl Verdict {
    /// Its name in JSON.
    pub fn name(self) -> &'static str {
        match self {
            Self::NoLoss => "none",
            Self::Unproven(_) => "unproven",
            Self::Loss(loss) if loss.is_certain() => "certain",
            Self::Loss(_) => "possible",
        }
    }

    /// Whether payments may be lost. There is no answer if it depends on who lies.
    pub fn may_lose_payments(self) -> Option<bool> {
        match self {
            Self::NoLoss => Some(false),
            Self::Unproven(_) => None,
            Self::Loss(_) => Some(true),
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NoLoss => f.write_str("no final one is lost"),
            Self::Unproven(liars) => write!(
                f,
                "not proven safe: the intact vote records show no later block, but {} of their validators could \
                 hide one by lying, or by having vouched for a backup. Ask the members for the last outcomes that they saw",
                liars.saturating_add(1)
            ),
            Self::Loss(loss) => loss.fmt(f),
        }
    }
}

/// The evidence that one set of validators finalized no block which is left out.
///
/// All but f of them voted for each final block. So it takes f + 1 honest records without such a vote to rule one out,
/// and 2f + 1 records to be sure of having those.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Assurance {
    /// The intact vote records all of whose blocks are kept, and that rest on no unchecked word.
    pub records: usize,
    /// The set's f.
    pub faults: usize,
}

impl Assurance {
    /// What it proves, where no report gives reason for doubt.
    pub fn verdict(self) -> Verdict {
        match self.records.saturating_sub(self.faults).checked_sub(1) {
            Some(liars) if liars >= self.faults => Verdict::NoLoss,
            liars => Verdict::Unproven(liars.unwrap_or(0)),
        }
    }

    /// The one that proves less.
    pub(super) fn weaker(self, other: Self) -> Self {
        std::cmp::min_by_key(self, other, |it| match it.verdict() {
            Verdict::Unproven(liars) => liars,
            _ => usize::MAX,
        })
    }
}

/// The heights at stake when a chain goes on without proof that nothing is lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Loss {
    /// The last block that is sure to stay.
    pub end: Height,
    /// How many blocks are kept after it. They had a vote, but others may have become final in their place.
    pub kept: u64,
    /// The highest height that is known to be final.
    pub known_height: Height,
}

impl Loss {
    /// Whether a block that is known to be final is given up.
    pub fn is_certain(&self) -> bool {
        self.known_height > self.end.saturating_add(self.kept)
    }
}

impl fmt::Display for Loss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (first, known) = (self.end.saturating_add(1), self.known_height);
        match self.kept {
            _ if !self.is_certain() => write!(f, "payments may be lost from block {first} on"),
            0 => write!(f, "blocks {first} to {known} are lost, and later payments may be lost too"),
            kept => {
                write!(
                    f,
                    "blocks {} to {known} are lost, and payments may be lost from block {first} on",
                    first + kept
                )
            }
        }
    }
}
