//! Giving another folder the latest commit, as a copy or by sharing its files.
//!
//! A store only ever appends to its heads and removes other files whole. So two stores can share a file that is a head
//! of neither.

use std::{io, sync::Arc};

use rayon::prelude::*;

use super::{
    Commit, Store, claim_new,
    record::Location,
    segment::{self, Usage},
};
use crate::{Disk, DiskFile, Result};

/// How much is copied at once.
const COPY_BYTES: u32 = 4 << 20;

/// A smaller store is always copied, so that damage stays in one folder, and in one fixed order, as a small commit is written.
const LARGE_BYTES: u64 = 64 << 20;

impl Store {
    /// Copies the latest commit to a folder without a store. Commits may go on meanwhile, and a
    /// half-made copy does not open.
    pub fn copy_to(&self, disk: Arc<dyn Disk>) -> Result<()> {
        self.give(&*disk, false)
    }

    /// The same with hard links, as far as the file system allows. It is for a finished snapshot, which nobody writes to
    /// again. A store that this process writes to is copied.
    pub fn share_with(&self, disk: Arc<dyn Disk>) -> Result<()> {
        self.give(&*disk, self.is_shareable())
    }

    /// The room that [`Self::share_with`] would take.
    pub fn room_to_share(&self, disk: &dyn Disk) -> Result<u64> {
        const PROBE: &str = "link.probe";
        let first = self.segment_files()?.into_iter().next().filter(|_| self.is_shareable());
        remove(disk, PROBE)?;
        let links = first.is_some_and(|(file, _)| link(disk, &*file, PROBE));
        remove(disk, PROBE)?;
        Ok(if links { 0 } else { self.disk_bytes() })
    }

    /// The size of its files that another folder has too. Rewriting their records frees no room.
    pub fn shared_bytes(&self) -> Result<u64> {
        Ok(self.segment_files()?.iter().filter(|(file, _)| file.is_shared()).map(|(_, size)| size).sum())
    }

    fn is_shareable(&self) -> bool {
        self.shared.lock.is_none() && self.disk_bytes() >= LARGE_BYTES
    }

    fn segment_files(&self) -> Result<Vec<(Arc<dyn DiskFile>, u64)>> {
        let Commit { manifest, files, .. } = &*self.shared.latest.read();
        let file = |(&segment, usage): (&u32, &Usage)| {
            Ok((files.file(Location { segment, ..Location::default() })?.clone(), usage.size.into()))
        };
        manifest.segments.iter().map(file).collect()
    }

    fn give(&self, disk: &dyn Disk, shares: bool) -> Result<()> {
        let _lock = claim_new(disk)?;
        let Commit { mut manifest, files, .. } = self.shared.latest.read().clone();
        let give = |(&segment, usage): (&u32, &Usage)| -> Result<()> {
            let (name, file) =
                (segment::file_name(segment), files.file(Location { segment, ..Location::default() })?);
            // An earlier attempt may have left a link, and writing through that would destroy the original.
            remove(disk, &name)?;
            if shares && file.size()? == u64::from(usage.size) && link(disk, &**file, &name) {
                return Ok(file.sync()?);
            }
            remove(disk, &name)?;
            let copy = disk.create(&name)?;
            for offset in (0..usage.size).step_by(COPY_BYTES as usize) {
                let size = COPY_BYTES.min(usage.size - offset);
                copy.write_at(offset.into(), &files.read(Location { segment, offset, size })?)?;
            }
            Ok(copy.sync()?)
        };
        if self.disk_bytes() < LARGE_BYTES {
            manifest.segments.iter().try_for_each(give)?;
        } else {
            manifest.segments.par_iter().try_for_each(give)?;
        }
        disk.sync()?;
        manifest.heads.retain(|_, _| !shares);
        manifest.save(disk)
    }
}

/// Says whether `name` is now a link that a store can open. Another file system, user or mode may forbid that.
fn link(disk: &dyn Disk, file: &dyn DiskFile, name: &str) -> bool {
    file.path().is_some_and(|path| disk.link(path, name).and_then(|()| disk.open(name)).is_ok())
}

/// Removes a file if it is there.
pub(super) fn remove(disk: &dyn Disk, name: &str) -> io::Result<()> {
    disk.remove(name)
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
