//! Why a run ends.

use serde::{Deserialize, Serialize};
use stepwise_types::{Hash, Height};

/// Why a node stopped voting and serving.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(tag = "cause", rename_all = "snake_case")]
pub enum Halt {
    /// It cannot reproduce a finalized block, or has met a second history. It stays halted until a person has looked.
    #[error("{}", disagreement(*height, finalized_root, reason))]
    Disagreement {
        /// The block.
        height: Height,
        /// The state root that the network finalized.
        finalized_root: Hash,
        /// The root that this node computed, unless it refused the block outright.
        our_root: Option<Hash>,
        /// What differs.
        reason: String,
    },
    /// A read or write failed, or a page was damaged. It recovers by itself.
    #[error("a fault of this machine after block {height}: {reason}")]
    Fault {
        /// The last block that it had applied.
        height: Height,
        /// The error.
        reason: String,
        /// Whether stored data is damaged, and must be fetched again.
        damaged: bool,
    },
}

/// Every release's record of a halt over a conflict between sealed blocks begins with these words. Further on,
/// a reason may quote a member's call.
pub const TWO_HISTORIES: &str = "the validators have sealed two histories";

/// Follows them if a recovery ends the other history below the node's block.
pub const GIVEN_UP: &str = "A recovery gave up the branch that this home is on";

impl Halt {
    /// Whether the node's blocks and terms would only lead others astray.
    pub fn is_given_up(&self) -> bool {
        self.is_fork() && matches!(self, Self::Disagreement { reason, .. } if reason.contains(GIVEN_UP))
    }

    /// How much it takes to go on after this halt.
    pub(crate) fn gravity(&self) -> u8 {
        match self {
            Self::Fault { damaged, .. } => u8::from(*damaged),
            Self::Disagreement { .. } => 2 + u8::from(self.is_given_up()),
        }
    }

    /// Whether the node has met a sealed history that lacks one of its own final blocks.
    pub fn is_fork(&self) -> bool {
        matches!(self, Self::Disagreement { reason, .. } if reason.starts_with(TWO_HISTORIES))
    }

    /// The block at which the node halted.
    pub fn height(&self) -> Height {
        let (Self::Disagreement { height, .. } | Self::Fault { height, .. }) = self;
        *height
    }
}

fn disagreement(height: Height, finalized_root: &Hash, reason: &str) -> String {
    match reason.starts_with(TWO_HISTORIES) {
        true => {
            format!("{reason}. Restore nothing over this home: it may hold the only copy of final payments")
        }
        false => format!(
            "it cannot reproduce block {height}, finalized with root {finalized_root}: {reason}. \
             Keep its log; `stepwise snapshot diff --home DIR` lists the keys that differ"
        ),
    }
}
