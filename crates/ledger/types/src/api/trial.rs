//! What validators' trials of a pending upgrade have covered and found.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::fmt;
use utoipa::ToSchema;

/// How much of the ledger and of its traffic one node has tried the pending upgrade on.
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
pub struct TrialCoverage {
    /// The items that its full trial has passed.
    pub items: u64,
    /// The items that it has to pass. Their number changes with the ledger.
    pub total_items: u64,
    /// Whether it has passed every account.
    pub complete: bool,
    /// Whether both modules have a schema. Otherwise no field is compared, and no other outcome blocks the upgrade.
    pub compares: bool,
    /// The blocks that its shadow run has repeated.
    pub blocks: u64,
    /// The blocks whose parent state it no longer had. It has compared their calls on a later state, if it had the block.
    pub skipped_blocks: u64,
    /// The calls that it has compared.
    pub calls: u64,
    /// The calls that it has not compared. Most mean nothing that an upgrade could change, such as one that the running
    /// code cannot read.
    pub skipped_calls: u64,
    /// Those of them that could show a difference. They need a large account in a fold, or a new register that it has not counted.
    #[borsh(skip)]
    #[serde(default)]
    pub uncompared_calls: u64,
    /// The failures and undeclared differences that it has found.
    pub findings: u64,
}

impl TrialCoverage {
    /// Whether its shadow run has compared each call that could show a difference, on the state that the call ran on.
    pub fn has_every_call(&self) -> bool {
        self.skipped_blocks == 0 && self.uncompared_calls == 0
    }

    /// What follows a stored log or a message with this coverage. Releases before 0.10.0 wrote none.
    pub fn trailer(&self) -> Vec<u8> {
        self.uncompared_calls.to_le_bytes().into()
    }

    /// The same with what its `trailer` says. Without one, any skipped call may have mattered.
    pub fn with_trailer(self, trailer: &[u8]) -> Self {
        let uncompared_calls = trailer.first_chunk().map_or(self.skipped_calls, |it| u64::from_le_bytes(*it));
        Self { uncompared_calls, ..self }
    }

    /// The share of the items that has been tried. It is 100 only once all have.
    pub fn percent(&self) -> u64 {
        if self.complete { 100 } else { (self.items.saturating_mul(100) / self.total_items.max(1)).min(99) }
    }
}

impl fmt::Display for TrialCoverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { items, total_items, blocks, skipped_blocks, calls, skipped_calls, findings, .. } = self;
        match self.complete {
            true => write!(f, "all {items} items")?,
            false => write!(f, "{items} of {total_items} items ({}%)", self.percent())?,
        }
        write!(f, ", and {calls} calls in {blocks} blocks")?;
        if (*skipped_blocks, *skipped_calls) != (0, 0) {
            write!(f, "; {skipped_calls} calls and {skipped_blocks} blocks skipped")?;
        }
        if self.uncompared_calls > 0 {
            write!(f, ", of which {} calls could show a difference", self.uncompared_calls)?;
        }
        if *findings > 0 {
            write!(f, "; findings: {findings}")?;
        }
        if self.compares {
            Ok(())
        } else {
            write!(f, "; a module has no schema, so only failed conversions count")
        }
    }
}

/// An item that the pending upgrade cannot convert, or a difference that its author did not declare.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct TrialFinding {
    /// The name under which an author would declare it, or `conversion-fails`.
    pub kind: String,
    /// The item or the transaction.
    pub place: String,
    /// What happened.
    pub reason: String,
    /// Whether a validator objects to the upgrade for it.
    pub blocks: bool,
}

impl fmt::Display for TrialFinding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.place, self.reason)
    }
}

/// This node's own trial of the pending upgrade.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Trial {
    /// What it has covered.
    pub coverage: TrialCoverage,
    /// The same in words.
    pub summary: String,
    /// The first finding of each kind, 16 at most.
    pub findings: Vec<TrialFinding>,
}
