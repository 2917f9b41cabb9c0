//! What waits in a node's pool.

use crate::PublicKey;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The most members that a status or the metrics name.
pub const SHOWN_MEMBERS: usize = 16;

/// The transactions that clients have sent to one node, and that wait for a block.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PoolStatus {
    /// All members' together.
    pub total: PoolTotals,
    /// The 16 members with the longest queues after the last block, and after those with the largest shares.
    pub members: Vec<MemberQueue>,
}

/// What all members have waiting at one node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PoolTotals {
    /// The transactions that have a reserved place.
    pub accepted: u64,
    /// Those that wait for their member's turn.
    pub queued: u64,
    /// The memory that both take.
    pub bytes: u64,
    /// The memory past which the node drops queued ones.
    pub limit_bytes: u64,
}

/// What one member has waiting at one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MemberQueue {
    /// Its key.
    pub member: PublicKey,
    /// Its transactions that have a reserved place.
    pub accepted: u64,
    /// Those that wait for its turn.
    pub queued: u64,
    /// The transfers that a block runs for it before any other member gets more than its own share.
    pub share: u64,
}
