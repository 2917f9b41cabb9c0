//! A node's note of where it archives, and how far it has come.
//!
//! A command does not see the node's flags and variables. And only this tells a new archive from one whose disk is
//! not mounted.

use crate::{
    Data, Disks, Result,
    disks::{holds, read_record, write_record},
};
use std::sync::atomic::Ordering::Relaxed;
use stepwise_types::Height;

impl Disks {
    /// The note's file, in the history's folder.
    pub const ARCHIVE_NOTE: &str = "archived";

    /// The archive that the node last ran with, and the highest block that it has seen there. That is 0 only if it
    /// has seen no file.
    pub fn noted_archive(&self) -> Result<Option<(String, Height)>> {
        read_record(&*self.history, Self::ARCHIVE_NOTE)
    }
}

impl Data {
    /// Tells the archive how far it reached in earlier runs. A damaged note is replaced at the next file.
    pub(crate) fn recall_archive(&self) {
        if let Some(archive) = self.history_archive()
            && let Ok(Some((location, reached))) = self.disks().noted_archive()
            && location == archive.objects().location()
        {
            archive.0.reached.store(reached, Relaxed);
        }
    }

    /// Notes which archive the node runs with, or that it has none.
    pub(crate) fn note_archive(&self) -> Result<()> {
        let disk = &*self.disks().history;
        if let Some(archive) = self.history_archive() {
            let note = (archive.objects().location(), archive.0.reached.load(Relaxed));
            write_record(disk, Disks::ARCHIVE_NOTE, &note)?;
        } else if holds(disk, Disks::ARCHIVE_NOTE)? {
            disk.remove(Disks::ARCHIVE_NOTE)?;
        }
        Ok(())
    }

    /// Notes that the archive has come as far as `height`. A full disk must not stop the archiving that will free it.
    pub(super) fn note_archived(&self, height: Height) {
        if self.history_archive().is_some_and(|it| it.0.reached.fetch_max(height, Relaxed) < height)
            && let Err(error) = self.note_archive()
        {
            tracing::warn!("cannot note how far the archive has come: {error}");
        }
    }
}
