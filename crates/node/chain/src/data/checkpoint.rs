//! When the state is made durable.
//!
//! The history alone keeps a block, so the state needs a sync only to bound what a power cut makes the node run again,
//! and to give space back.

use super::Data;
use crate::Result;
use std::sync::atomic::Ordering::Relaxed;

/// A checkpoint is due after so many blocks.
const BLOCKS: u64 = 8;

/// It is due sooner once it would free this part of the store, and this much.
const RECLAIMED_PART: u64 = 8;
const RECLAIMED_BYTES: u64 = 64 << 20;

/// It is due too once it would sync this much, all of which a start has to check.
const UNSYNCED_BYTES: u64 = 512 << 20;

impl Data {
    /// Makes the state durable, if that is due and not under way. It may take long, and commits go on meanwhile.
    pub fn checkpoint_if_due(&self) -> Result<()> {
        let Some(_turn) = self.0.checkpointing.try_lock() else { return Ok(()) };
        let Ok((store, height)) = self.current().map(|it| (it.store, it.state.height())) else {
            return Ok(());
        };
        // The blocks since the last one must stay in the history.
        let blocks = BLOCKS.min(self.0.history.retention().min_blocks / 2).max(1);
        let spare = (store.disk_bytes() / RECLAIMED_PART)
            .max(RECLAIMED_BYTES)
            .min(self.0.disks.state.free_bytes()? / 4);
        if height >= self.0.durable.load(Relaxed) + blocks
            || store.reclaimable_bytes() > spare
            || store.unsynced_bytes() > UNSYNCED_BYTES
        {
            store.checkpoint()?;
            self.0.durable.fetch_max(height, Relaxed);
        }
        Ok(())
    }
}
