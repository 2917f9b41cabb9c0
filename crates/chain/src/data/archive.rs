//! What an auditor needs of each migration: the state at H-1, and every block from H through F.
//!
//! Each migration gets a snapshot in `ARCHIVE/<H-1>/`, whose history goes on to the first sealed block
//! at or after F. The node's own history is pruned as usual, and reads fall back on these.

use crate::{
    Disks, Epochs, Error, History, Result, Retention,
    snapshot::{Writer, is_finished},
};
use std::{
    fs,
    path::{Path, PathBuf},
};
use stepwise_engine::State;
use stepwise_state::{OsDisk, Store};
use stepwise_types::Height;

/// The archives of one node.
pub struct Archive {
    dir: PathBuf,
    /// Those that have not reached F, with the height of their snapshot.
    growing: Vec<(Height, History)>,
}

impl Archive {
    /// Opens the archives in `dir` and attaches them to the node's history.
    pub fn open(dir: &Path, history: &History) -> Result<Self> {
        OsDisk::create_folder(dir)?;
        let mut heights = Vec::new();
        for entry in fs::read_dir(dir)? {
            heights.extend(entry?.file_name().to_str().and_then(|name| name.parse::<Height>().ok()));
        }
        heights.sort_unstable();
        let mut archive = Self { dir: dir.to_owned(), growing: Vec::new() };
        for height in heights {
            if is_finished(&archive.folder(height)) {
                archive.attach(height, history)?;
            }
        }
        Ok(archive)
    }

    fn folder(&self, height: Height) -> PathBuf {
        self.dir.join(height.to_string())
    }

    fn attach(&mut self, height: Height, history: &History) -> Result<()> {
        let kept = History::open(Disks::existing(&self.folder(height)).history, Retention::default())
            .map_err(Error::in_archive)?;
        history.attach(kept.clone());
        self.growing.push((height, kept));
        Ok(())
    }

    /// Copies `parent`, the store's latest commit, if `child` opens a migration.
    pub fn keep_state(
        &mut self,
        parent: &State,
        child: &State,
        store: &Store,
        history: &History,
        epochs: &Epochs,
    ) -> Result<()> {
        let folder = self.folder(parent.height());
        if parent.system().layout == child.system().layout || is_finished(&folder) {
            return Ok(());
        }
        tracing::info!(height = parent.height(), "archiving the state before the migration");
        Writer::copying(&folder, store)?.finish_copy(parent, history, epochs)?;
        self.attach(parent.height(), history)
    }

    /// Copies the blocks that the growing archives lack.
    pub fn keep_blocks(&mut self, history: &History) -> Result<()> {
        for (start, kept) in std::mem::take(&mut self.growing) {
            if extend(start, &kept, history)? {
                self.growing.push((start, kept));
            }
        }
        Ok(())
    }
}

/// Brings one archive up to date, and says whether it wants later blocks.
fn extend(start: Height, kept: &History, history: &History) -> Result<bool> {
    let mut last = kept.last().unwrap_or(start);
    loop {
        let (header, seal, _) = kept.result(last).map_err(Error::in_archive)?;
        if last > start && seal.is_some() && !header.migration.phase.is_open() {
            return Ok(false);
        }
        if history.last().is_none_or(|tip| tip <= last) {
            return Ok(true);
        }
        last += 1;
        let Some(block) = history.block(last)? else {
            tracing::warn!(
                start,
                missing = last,
                "an archive ends early: a state sync skipped its next block"
            );
            return Ok(false);
        };
        let (_, seal, receipts) = history.result(last)?;
        kept.append(&block, &receipts, seal.as_ref())?;
    }
}
