//! Writing a snapshot so that it is either whole or refuses to open.

use super::{MANIFEST, Manifest};
use crate::{
    Disks, Epochs, Error, History, Result, Retention, Sealed,
    disks::{commit_state, holds, wipe},
};
use serde::Serialize;
use std::{fs, path::Path};
use stepwise_engine::State;
use stepwise_state::{Disk, DiskLock, OsDisk, Store};
use stepwise_types::Height;

pub(super) const GENESIS: &str = "genesis.json";

/// Marks a folder whose `state/` and `history/` belong to an unfinished snapshot, and may be replaced.
pub(super) const UNFINISHED: &str = "snapshot.unfinished";

/// Whether `dir` holds a finished snapshot.
pub fn is_finished(dir: &Path) -> bool {
    dir.join(MANIFEST).exists()
}

/// A folder that this process has claimed for a snapshot. Its history starts empty, and its state
/// folder is as an earlier attempt left it.
pub struct Folder {
    top: OsDisk,
    pub disks: Disks,
    pub history: History,
    _lock: DiskLock,
}

impl Folder {
    pub fn claim(dir: &Path) -> Result<Self> {
        let refused = |reason: String| {
            Error::Refused(format!("cannot write a snapshot in {}: {reason}", dir.display()))
        };
        let top = OsDisk::create_folder(dir).map_err(|error| refused(error.to_string()))?;
        let lock = top.lock().map_err(|_| refused("another process is writing there".into()))?;
        if is_finished(dir) {
            return Err(refused("it holds one already".into()));
        }
        if !holds(&top, UNFINISHED)? {
            // This could be a node's home.
            if let Some(name) = Disks::FOLDERS.iter().chain([&GENESIS]).find(|name| dir.join(name).exists()) {
                return Err(refused(format!("it already has {name}")));
            }
            top.replace(UNFINISHED, b"")?;
        }
        let disks = Disks::at(dir)?;
        wipe(&*disks.history, &[])?;
        let history = History::open(disks.history.clone(), Retention::default())?;
        Ok(Self { top, disks, history, _lock: lock })
    }

    /// Declares the snapshot whole. Its state and window must be durable.
    pub fn finish(self, state: &State) -> Result<()> {
        self.top.replace(GENESIS, &json(state.genesis_document()))?;
        self.top.replace(MANIFEST, &json(&Manifest::of(state, self.history.first())))?;
        self.top.remove(UNFINISHED)?;
        Ok(self.top.sync()?)
    }
}

fn json(value: &impl Serialize) -> Vec<u8> {
    let mut text = serde_json::to_vec_pretty(value).expect("these documents have only string keys");
    text.push(b'\n');
    text
}

/// A snapshot in the making.
pub struct Writer {
    folder: Folder,
    store: Store,
}

impl Writer {
    pub(super) fn empty(dir: &Path) -> Result<Self> {
        let folder = Folder::claim(dir)?;
        wipe(&*folder.disks.state, &[])?;
        Ok(Self { store: Store::create(folder.disks.state.clone())?, folder })
    }

    /// Starts from a copy of the latest commit of `source`.
    pub(crate) fn copying(dir: &Path, source: &Store) -> Result<Self> {
        let folder = Folder::claim(dir)?;
        wipe(&*folder.disks.state, &[])?;
        source.share_with(folder.disks.state.clone())?;
        Ok(Self { store: Store::open(folder.disks.state.clone())?, folder })
    }

    /// The same, and reads all of the copy. Nothing stays of a damaged one.
    pub(crate) fn checked_copy(dir: &Path, source: &Store) -> Result<Self> {
        match Self::copying(dir, source).and_then(|copy| Ok(copy.store.audit().map(|()| copy)?)) {
            Err(damage @ Error::Damaged(_)) => {
                Err(fs::remove_dir_all(dir).map_or_else(Error::from, |()| damage))
            }
            copied => copied,
        }
    }

    /// Moves the `finished` snapshot to `dir`, in place of an unfinished one that nobody is writing.
    pub(crate) fn replace(dir: &Path, finished: &Path) -> Result<()> {
        let _claim = Folder::claim(dir)?;
        fs::remove_dir_all(dir)?;
        Ok(fs::rename(finished, dir)?)
    }

    /// Leaves an unfinished snapshot that holds the state of `base`, unless an earlier attempt has left a state.
    pub(super) fn leave_based(dir: &Path, base: &Store) -> Result<()> {
        let disk = &Folder::claim(dir)?.disks.state;
        if !Store::exists(&**disk)? {
            wipe(&**disk, &[])?;
            base.share_with(disk.clone())?;
        }
        Ok(())
    }

    /// The store in which to build the state.
    pub fn store(&self) -> &Store {
        &self.store
    }

    /// Finishes a genesis folder. The state must be at height 0, and built in [`Writer::store`].
    pub fn finish(self, state: &State) -> Result<()> {
        if state.height() != 0 {
            return Err(Error::Refused("a state after height 0 needs the blocks before it".into()));
        }
        commit_state(&self.store, state)?;
        self.folder.history.append_header(state.header(), &Default::default(), None)?;
        self.folder.finish(state)
    }

    /// Finishes a copy whose committed state is `state`, with the blocks up to the first that is `sealed` from there on.
    /// `source` gives the history that has each height.
    pub(crate) fn finish_copy<'a>(
        self,
        state: &State,
        sealed: Option<Sealed>,
        source: impl Fn(Height) -> &'a History,
        epochs: &Epochs,
    ) -> Result<()> {
        let (height, history) = (state.height(), &self.folder.history);
        let last = if height == 0 { Some(0) } else { sealed.map(|it| it.header.height) };
        let last = last.ok_or_else(|| Error::Retry(format!("no seal covers block {height} yet")))?;
        crate::epochs::save(epochs, &*self.folder.disks.history)?;
        history.copy_window(&source, height)?;
        for later in height + 1..=last {
            let (_, seal, receipts) = source(later).result(later)?;
            let lacked = || Error::Retry(format!("the history lacks block {later}"));
            history.append(&source(later).block(later)?.ok_or_else(lacked)?, &receipts, seal.as_ref())?;
        }
        self.folder.finish(state)
    }
}
