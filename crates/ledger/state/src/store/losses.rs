//! Damage to staged work, which must cost only that work.
//!
//! Whoever reads a bad record asks the store whose it is. If staging has the file, an empty file beside it records the
//! loss before the fault is returned. So no later process takes up that work again, however this one ends.

use super::{Shared, copy::remove, record::Location, saved::SAVED_NAME, segment::file_name};
use crate::{Disk, Fault, Result};
use std::{collections::BTreeSet, io};

const SUFFIX: &str = ".lost";

/// The segments in a folder that were recorded as lost to staging.
pub fn recorded(disk: &dyn Disk) -> Result<BTreeSet<u32>> {
    Ok(disk.list()?.iter().filter_map(|name| name.strip_suffix(SUFFIX)?.parse().ok()).collect())
}

/// Removes such a record, once no saved work uses the segment.
pub fn forget(disk: &dyn Disk, number: u32) -> io::Result<()> {
    remove(disk, &record_name(number))
}

fn record_name(number: u32) -> String {
    format!("{number:010}{SUFFIX}")
}

impl Shared {
    /// The fault for `damage` to the record at a location. `is_unadopted` says that a spool wrote it, and that it was not
    /// reached from a commit. It is no damage to the state then, nor while a restart would go back behind its adoption.
    pub(super) fn blame(&self, location: Location, is_unadopted: bool, damage: Fault) -> Fault {
        let number = location.segment;
        let is_pinned = self.spooled.pinned().contains(&number);
        let unsynced = self.unsynced.lock();
        let is_staged = is_unadopted
            || unsynced.has_yet_to_check(location)
            || is_pinned && !unsynced.owners.is_in_last_checkpoint(number);
        drop(unsynced);
        if is_staged || is_pinned {
            let lost = self.lose(number);
            return if is_staged { lost } else { damage };
        }
        damage
    }

    /// Gives up all staged work that uses a segment, now and after a restart.
    pub(super) fn lose(&self, number: u32) -> Fault {
        self.spooled.lose(number);
        let (disk, mut lost) = (&*self.disk, self.lost.lock());
        if lost.insert(number) && disk.create(&record_name(number)).and_then(|_| disk.sync()).is_err() {
            // A disk that takes no new file may still remove one. Otherwise the next fault tries again.
            let _ = remove(disk, SAVED_NAME).and_then(|()| disk.sync());
            lost.remove(&number);
        }
        Fault::Unstaged(file_name(number))
    }
}
