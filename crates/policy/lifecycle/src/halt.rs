//! Why a run ends.

use serde::{Deserialize, Serialize};
use stepwise_types::{Hash, Height};

/// Why a node stopped voting and serving.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(tag = "cause", rename_all = "snake_case")]
pub enum Halt {
    /// It cannot reproduce a finalized block, or has met a second history. It stays halted until a person has looked.
    #[error("{}", disagreement(*height, finalized_root, reason, *fork))]
    Disagreement {
        /// The block.
        height: Height,
        /// The state root that the network finalized.
        finalized_root: Hash,
        /// The root that this node computed, unless it refused the block outright.
        our_root: Option<Hash>,
        /// What differs.
        reason: String,
        /// Set if it has met a sealed history that lacks one of its own final blocks.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        fork: Option<Fork>,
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
        /// Whether it could not link its peers' state to its own, and so may be on a branch that was given up.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        unlinked: bool,
    },
}

/// How a second history stands to the node's own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fork {
    /// Both have a sealed block at one height.
    Rival,
    /// A recovery ends the other history below the node's block.
    GivenUp,
}

impl Halt {
    /// Whether the node's blocks and terms would only lead others astray.
    pub fn is_given_up(&self) -> bool {
        matches!(self, Self::Disagreement { fork: Some(Fork::GivenUp), .. })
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
        matches!(self, Self::Disagreement { fork: Some(_), .. })
    }

    /// The block at which the node halted.
    pub fn height(&self) -> Height {
        let (Self::Disagreement { height, .. } | Self::Fault { height, .. }) = self;
        *height
    }
}

fn disagreement(height: Height, finalized_root: &Hash, reason: &str, fork: Option<Fork>) -> String {
    match fork.is_some() {
        true => {
            format!("{reason}. Restore nothing over this home: it may hold the only copy of final payments")
        }
        false => format!(
            "it cannot reproduce block {height}, finalized with root {finalized_root}: {reason}. \
             Keep its log; `stepwise snapshot diff --home DIR` lists the keys that differ"
        ),
    }
}
