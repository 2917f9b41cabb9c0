//! Finalized history, snapshots and their transfer between nodes.
