//! What an auditor needs of each migration: the state at H-1, and every block from H through F.
//!
//! Each migration gets a snapshot in `ARCHIVE/<H-1>/`, whose history goes on to the first sealed block
//! at or after F, or after the end of a correction. The node's own history is pruned as usual, and reads fall back on these.

use crate::{
    Disks, Epochs, Error, Handover, History, Result, Retention,
    snapshot::{Writer, is_finished},
};
use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};
use stepwise_engine::State;
use stepwise_state::{OsDisk, Store};
use stepwise_trust::Term;
use stepwise_types::Height;

/// The archives of one node.
pub struct Archive {
    dir: PathBuf,
    /// Each, by the height of its snapshot.
    kept: BTreeMap<Height, History>,
    /// Those of the node's own chain, and whether each wants later blocks.
    attached: BTreeMap<Height, bool>,
    /// The last block in which a correction of each has run, as far as this process has seen.
    corrected: BTreeMap<Height, Height>,
    /// The latest term that was known when they were compared with the chain.
    reviewed: Option<Term>,
}

impl Archive {
    /// Opens the archives in `dir`. Nothing reads them before [`Archive::review`].
    pub fn open(dir: &Path) -> Result<Self> {
        OsDisk::create_folder(dir)?;
        let (kept, attached, corrected, reviewed) = Default::default();
        let mut archive = Self { dir: dir.to_owned(), kept, attached, corrected, reviewed };
        for entry in fs::read_dir(dir)? {
            let height = entry?.file_name().to_str().and_then(|name| name.parse().ok());
            if let Some(height) = height.filter(|height| is_finished(&archive.folder(*height))) {
                archive.load(height)?;
            }
        }
        Ok(archive)
    }

    fn folder(&self, height: Height) -> PathBuf {
        folder(&self.dir, height)
    }

    fn load(&mut self, height: Height) -> Result<()> {
        let kept = History::open(Disks::existing(&self.folder(height)).history, Retention::default());
        self.kept.extend(unless_damaged(height, kept)?.map(|kept| (height, kept)));
        Ok(())
    }

    /// Lets `history` fall back on the archives that are of its chain. Archives outlive a restore, so one may hold
    /// blocks that a recovery gave up.
    pub fn review(&mut self, history: &History, epochs: &Epochs) -> Result<()> {
        self.attached.clear();
        for (&height, kept) in &self.kept {
            if belongs(height, kept, history, epochs)? {
                self.attached.insert(height, true);
            } else {
                let folder = self.folder(height);
                tracing::warn!(
                    ?folder,
                    "an archive is not served: its blocks are not known to be this chain's"
                );
            }
        }
        history.attach(self.attached.keys().map(|height| self.kept[height].clone()).collect());
        self.reviewed = Some(epochs.term());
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
        if self.reviewed != Some(epochs.term()) {
            self.review(history, epochs)?;
        }
        if parent.system().layout == child.system().layout {
            self.follow_correction(parent, child);
            return Ok(());
        }
        self.copy(parent, store, history, epochs)
    }

    /// Lets a migration's archive grow again, up to `child`, if its correction runs in that block.
    fn follow_correction(&mut self, parent: &State, child: &State) {
        let mut corrections = [parent, child].into_iter().filter_map(|it| it.system().latest_correction());
        let Some(running) = corrections.find(|it| it.is_running()) else { return };
        let start = running.terms.enactment_height - 1;
        if let Some(is_growing) = self.attached.get_mut(&start) {
            // One that has fallen behind lacks a block for good.
            *is_growing |= self.corrected.insert(start, child.height()) <= self.kept[&start].last();
        }
    }

    /// Copies `parent`, the store's latest commit, unless it is archived.
    pub fn copy(&mut self, parent: &State, store: &Store, history: &History, epochs: &Epochs) -> Result<()> {
        let (height, folder) = (parent.height(), self.folder(parent.height()));
        if is_finished(&folder) {
            self.review(history, epochs)?;
            if self.attached.contains_key(&height) {
                return Ok(());
            }
            let mut free = (1..).map(|number| self.dir.join(format!("{height}.rival-{number}")));
            fs::rename(&folder, free.find(|name| !name.exists()).expect("the names never end"))?;
            self.kept.remove(&height);
        }
        tracing::info!(height, "archiving the state before the migration");
        let copy = Writer::copying(&folder, store)?;
        if let Err(error) = copy.store().audit() {
            tracing::error!(height, "the node's own state cannot be archived: {error}");
            drop(copy);
            fs::remove_dir_all(&folder)?;
            return Err(error.into());
        }
        copy.finish_copy(parent, history, epochs)?;
        self.load(height)?;
        self.review(history, epochs)
    }

    /// Copies the blocks that the growing archives lack.
    pub fn keep_blocks(&mut self, history: &History) -> Result<()> {
        for (start, is_growing) in self.attached.iter_mut().filter(|(_, is_growing)| **is_growing) {
            let least = self.corrected.get(start).copied().unwrap_or(start + 1);
            *is_growing = extend(*start, least, &self.kept[start], history)?;
        }
        Ok(())
    }
}

/// The folder in `dir` for the archive whose snapshot is at `height`.
pub fn folder(dir: &Path, height: Height) -> PathBuf {
    dir.join(height.to_string())
}

/// Whether the node's own blocks, or else a seal, show that an archive's last block is on its chain.
fn belongs(start: Height, kept: &History, history: &History, epochs: &Epochs) -> Result<bool> {
    let archived = |height| unless_damaged(start, kept.header_and_seal(height)).map(Option::flatten);
    let heights = kept.heights();
    let Some(last) = heights.clone().next_back() else { return Ok(false) };
    let shared = last.min(history.last().unwrap_or(0));
    match (history.own_header(shared)?, archived(shared)?) {
        (Some(ours), Some((theirs, _))) if ours != theirs => return Ok(false),
        (Some(_), Some(_)) if shared == last => return Ok(true),
        _ => {}
    }
    for height in heights.rev() {
        if let Some((header, Some(seal))) = archived(height)? {
            let mut recoveries = epochs.handovers().filter_map(Handover::recovery);
            let is_fenced = recoveries.any(|signed| (height..last).contains(&signed.recovery.end()));
            return Ok(!is_fenced && epochs.verify(&header, &seal));
        }
    }
    Ok(false)
}

/// Brings one archive up to date, at `least` to that height, and says whether it wants later blocks.
fn extend(start: Height, least: Height, kept: &History, history: &History) -> Result<bool> {
    let mut last = kept.last().unwrap_or(start);
    loop {
        let Some((header, seal, _)) = unless_damaged(start, kept.result(last))? else { return Ok(false) };
        if last >= least && seal.is_some() && !header.migration.phase.is_open() {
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
                "an archive ends early: its next block is pruned, or a state sync skipped it"
            );
            return Ok(false);
        };
        let (_, seal, receipts) = history.result(last)?;
        kept.append(&block, &receipts, seal.as_ref())?;
    }
}

/// No state needs an archive and no peer can replace one, so its damage is no reason to halt.
fn unless_damaged<T>(start: Height, read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(Error::Damaged(reason)) => {
            tracing::error!(start, "an archive is damaged, so an audit may need another: {reason}");
            Ok(None)
        }
        read => read.map(Some),
    }
}
