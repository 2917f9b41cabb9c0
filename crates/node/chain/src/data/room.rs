//! Making room for a block of a migration, on a disk that holds only one chunk in both forms.

use super::Data;
use crate::Result;
use std::sync::atomic::Ordering::Relaxed;
use stepwise_engine::{MIN_FREE_BYTES, State};
use stepwise_state::{Range, Store};
use stepwise_types::limits::most_rewritten_bytes;

impl Data {
    /// Whether the disk might not hold two more chunks of a migration. Whoever keeps an earlier state must then let it go,
    /// since that holds the files which the next block needs the room of.
    pub fn is_short_of_room(&self) -> bool {
        self.0.is_short_of_room.load(Relaxed)
    }

    /// Finds that out, and if so frees the files that only earlier states use. `child` is about to be stored, or has just been.
    pub(super) fn spare_disk(&self, child: &State) -> Result<()> {
        let current = self.current()?;
        let is_short = lacks_room(&current.store, &current.state, child)?;
        self.0.is_short_of_room.store(is_short, Relaxed);
        if !is_short {
            return Ok(());
        }
        let (store, height) = (current.store.clone(), current.state.height());
        drop(current);
        let offered = self.0.current.write().as_mut().map(|current| {
            let earlier = current.offered.partition_point(|it| it.header.height == height);
            current.offered.split_off(earlier)
        });
        drop(offered);
        let _turn = self.0.checkpointing.lock();
        Ok(store.reclaim().map(drop)?)
    }
}

fn lacks_room(store: &Store, stored: &State, child: &State) -> Result<bool> {
    if [child, stored].iter().all(|it| it.system().open_migration().is_none())
        && child.header().sweep_steps == 0
    {
        return Ok(false);
    }
    let bytes = |state: &State| Range::ALL.map(|it| state.tree().totals(it).bytes).iter().sum::<u64>();
    let growth = bytes(child).saturating_sub(bytes(stored));
    Ok(store.free_bytes()? < 2 * most_rewritten_bytes(bytes(child)) + growth + MIN_FREE_BYTES)
}
