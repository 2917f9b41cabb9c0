//! A node's note of where it archives, and which blocks it has seen there.
//!
//! A command does not see the node's flags and variables. And only this tells a new archive from one whose disk is
//! not mounted.

use super::HistoryArchive;
use crate::{
    Data, Disks, Result,
    disks::{holds, read_record, write_record},
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::sync::atomic::Ordering::Relaxed;
use stepwise_types::Height;

#[derive(BorshSerialize, BorshDeserialize)]
struct Note {
    location: String,
    reached: Height,
    began: Height,
}

impl Disks {
    /// The note's file, in the history's folder.
    pub const ARCHIVE_NOTE: &str = "archived";

    /// The location of the archive that the node last ran with.
    pub fn noted_archive(&self) -> Result<Option<String>> {
        Ok(self.archive_note()?.map(|note| note.location))
    }

    fn archive_note(&self) -> Result<Option<Note>> {
        read_record(&*self.history, Self::ARCHIVE_NOTE)
    }
}

impl Data {
    /// Tells the archive how far it reached in earlier runs. A damaged note is replaced at the next file.
    pub(crate) fn recall_archive(&self) {
        if let Some(archive) = self.history_archive()
            && let Ok(Some(Note { location, reached, began })) = self.disks().archive_note()
            && location == archive.objects().location()
        {
            archive.0.reached.store(reached, Relaxed);
            archive.0.began.store(began, Relaxed);
        }
    }

    /// Notes which archive the node runs with, or that it has none.
    pub(crate) fn note_archive(&self) -> Result<()> {
        let disk = &*self.disks().history;
        if let Some(archive) = self.history_archive() {
            let note = Note {
                location: archive.objects().location().to_owned(),
                reached: archive.0.reached.load(Relaxed),
                began: archive.0.began.load(Relaxed),
            };
            write_record(disk, Disks::ARCHIVE_NOTE, &note)?;
        } else if holds(disk, Disks::ARCHIVE_NOTE)? {
            disk.remove(Disks::ARCHIVE_NOTE)?;
        }
        Ok(())
    }

    /// Notes that the archive has come as far as `height`.
    pub(super) fn note_archived(&self, height: Height) {
        self.note_if(|archive| archive.0.reached.fetch_max(height, Relaxed) < height);
    }

    /// Notes that the archive has held the block at `height`. Its files say so too, but all of them may be lost.
    pub(super) fn note_archive_began(&self, height: Height) {
        self.note_if(|archive| archive.0.began.fetch_min(height, Relaxed) > height);
    }

    /// A full disk must not stop the archiving that will free it, so this cannot fail.
    fn note_if(&self, changes: impl FnOnce(&HistoryArchive) -> bool) {
        if self.history_archive().is_some_and(changes)
            && let Err(error) = self.note_archive()
        {
            tracing::warn!("cannot note how far the archive has come: {error}");
        }
    }
}
