//! Making room for a block of a migration, on a disk that holds only one chunk in both forms.

use super::Data;
use crate::Result;
use stepwise_engine::{MIN_FREE_BYTES, State};
use stepwise_state::Range;
use stepwise_types::limits::most_rewritten_bytes;

impl Data {
    /// If the disk might not hold two more chunks, frees the files that only earlier states use. `child` is about to be
    /// stored, or has just been.
    pub(super) fn spare_disk(&self, child: &State) -> Result<()> {
        let current = self.current()?;
        if [child, &current.state].iter().all(|it| it.system().open_migration().is_none())
            && child.header().sweep_steps == 0
        {
            return Ok(());
        }
        let bytes = |state: &State| Range::ALL.map(|it| state.tree().totals(it).bytes).iter().sum::<u64>();
        let growth = bytes(child).saturating_sub(bytes(&current.state));
        let (store, height) = (current.store.clone(), current.state.height());
        drop(current);
        if store.free_bytes()? >= 2 * most_rewritten_bytes(bytes(child)) + growth + MIN_FREE_BYTES {
            return Ok(());
        }
        let offered = self.0.current.write().as_mut().map(|current| {
            let earlier = current.offered.partition_point(|it| it.header.height == height);
            current.offered.split_off(earlier)
        });
        drop(offered);
        let _turn = self.0.checkpointing.lock();
        Ok(store.reclaim().map(drop)?)
    }
}
