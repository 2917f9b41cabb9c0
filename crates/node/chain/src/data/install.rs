//! Replacing a node's state in place, so that the disk never needs room for two.
//!
//! A marker file is written before anything is removed, and removed after the new state and its window
//! are durable. While it exists, the node has no state. The marker says whether the state folder holds
//! leftovers or a download that can be resumed, and whether the history stays. Only a restore replaces that.

use super::{Data, Leases, reached, snapshots::Snapshots};
use crate::{
    Disks, Epochs, Error, Handover, History, Result, Snapshot,
    disks::{commit_state, holds, read_record, resume_download, wipe},
    epochs,
};
use parking_lot::Mutex;
use std::{
    io::ErrorKind,
    sync::{Arc, atomic::Ordering::Relaxed},
};
use stepwise_engine::State;
use stepwise_state::{Beside, Disk, Store};
use stepwise_types::Height;

/// The marker, in the history's folder.
pub(super) const MARKER: &str = "installing";
pub(super) const LEFTOVERS: &[u8] = b"2 leftovers\n";
pub(super) const DOWNLOAD: &[u8] = b"2 download\n";
/// The history's blocks are leftovers too.
const ERASING: &[u8] = b"1 leftovers\n";

/// The files in the history's folder that stay when its blocks are cleared away.
const SPARED: &[&str] = &[MARKER, reached::FILE, epochs::FILE, Disks::ARCHIVE_NOTE];

/// Tidies the history of an interrupted install, and says whether the disks hold a state.
pub(super) fn recover(disks: &Disks) -> Result<bool> {
    if !holds(&*disks.history, MARKER)? {
        return Ok(!disks.state.list()?.is_empty());
    }
    match disks.history.read(MARKER).as_deref() {
        Ok(LEFTOVERS | DOWNLOAD) => {}
        Ok(ERASING) => wipe(&*disks.history, SPARED)?,
        // The marker is damaged, or that of a release whose downloads could leave the history torn anywhere.
        other => {
            History::set_aside_on(&*disks.history)?;
            let is_download = other.is_ok_and(|marker| marker == b"1 download\n");
            disks.history.replace(MARKER, if is_download { DOWNLOAD } else { LEFTOVERS })?;
        }
    }
    Ok(false)
}

/// Removes the handovers if they are damaged, and says whether they were. Peers have them all.
pub(super) fn drop_damaged_handovers(disks: &Disks) -> Result<bool> {
    let is_damaged =
        matches!(read_record::<Vec<Handover>>(&*disks.history, epochs::FILE), Err(Error::Damaged(_)));
    if is_damaged {
        disks.history.remove(epochs::FILE)?;
    }
    Ok(is_damaged)
}

impl Data {
    /// Empties disks that are too damaged to open, of their blocks too. A node itself uses [`Data::mend`].
    pub fn reset(disks: &Disks) -> Result<()> {
        let _lock = disks.lock()?;
        disks.keep_reached()?;
        disks.history.replace(MARKER, ERASING)?;
        drop_damaged_handovers(disks)?;
        wipe(&*disks.history, SPARED)?;
        wipe(&*disks.state, &[])
    }

    /// Gives up the state and the history, but not the archives.
    fn erase(&self) -> Result<()> {
        self.withdraw(ERASING)?;
        self.0.history.clear()?;
        wipe(&*self.0.disks.state, &[])
    }

    /// Marks the disks as having no state, and lets go of everything that could keep its files.
    fn withdraw(&self, marker: &[u8]) -> Result<()> {
        let _turn = self.0.checkpointing.lock();
        if self.has_begun() {
            let reached = self.0.disks.keep_reached()?;
            *self.0.discarded.lock() = reached;
        }
        self.0.disks.history.replace(MARKER, marker)?;
        let _previous = self.0.current.write().take();
        self.0.durable.store(Height::MAX, Relaxed);
        *self.leases() = Leases::default();
        Ok(())
    }

    /// Starts this node's chain at height 0, on a copy of the snapshot's accounts.
    pub fn found(&self, snapshot: &Snapshot) -> Result<State> {
        if let Some(state) = self.state() {
            return Err(Error::Refused(format!("the node already has state, at height {}", state.height())));
        }
        snapshot.check_founds(&self.0.genesis)?;
        self.is_continued_by(snapshot)?;
        self.install(snapshot, true)
    }

    /// Whether the node has a state, or blocks that have outlived one.
    pub fn has_begun(&self) -> bool {
        self.state().is_some() || self.0.history.last() > Some(0)
    }

    /// Replaces the state with a snapshot of this chain. Unless `discard_newer`, it refuses what
    /// [`Data::is_continued_by`] does.
    pub fn restore(&self, snapshot: &Snapshot, discard_newer: bool) -> Result<State> {
        snapshot.check_restores(&self.0.genesis)?;
        if !discard_newer {
            self.is_continued_by(snapshot)?;
        }
        self.install(snapshot, snapshot.state().height() == 0)
    }

    /// Whether the snapshot shows that its chain has every block of this node's. It refuses one that is older, or
    /// of a history that lacks one of them. A snapshot that is far ahead shows neither.
    pub fn is_continued_by(&self, snapshot: &Snapshot) -> Result<bool> {
        let (height, held) = (snapshot.state().height(), self.0.history.last().unwrap_or(0));
        if held > height {
            return Err(Error::Refused(format!(
                "the node has blocks up to height {held}, which is newer than the snapshot's {height}"
            )));
        }
        if held == 0 {
            return Ok(true);
        }
        let theirs = snapshot.history().header(held)?;
        let agreed = self.check_terms(&self.epochs_with(snapshot)?);
        match agreed.and_then(|()| theirs.iter().try_for_each(|header| self.check_agrees(header))) {
            Err(Error::Conflict { height, .. }) => Err(Error::Refused(format!(
                "the snapshot is of a history that lacks the node's final block {height}, so the node may hold the \
                 only copy of some payments: see docs/operate/disaster-recovery.md"
            ))),
            agreed => agreed.map(|()| theirs.is_some()),
        }
    }

    /// The known terms, and those of the snapshot that have begun.
    pub(crate) fn epochs_with(&self, snapshot: &Snapshot) -> Result<Epochs> {
        let known = self.epochs();
        Ok(known.extended(known.settled(snapshot.handovers(), snapshot.finality())?)?)
    }

    fn install(&self, snapshot: &Snapshot, founding: bool) -> Result<State> {
        let mut archive = self.0.archive.lock();
        let epochs = if founding { self.epochs() } else { self.epochs_with(snapshot)? };
        if snapshot.finality().is_some_and(|it| !founding && !epochs.verify(&it.header, &it.seal)) {
            return Err(Error::Refused(
                "the snapshot's seal is not that of the validators of its height".into(),
            ));
        }
        let disk = &*self.0.disks.state;
        let own_bytes = |name: &String| {
            let file = disk.open_read_only(name).ok().filter(|file| !file.is_shared())?;
            file.size().ok()
        };
        let room = disk.free_bytes()?.saturating_add(disk.list()?.iter().filter_map(own_bytes).sum());
        let needed = if snapshot.shares {
            snapshot.store().room_to_share(&*self.0.disks.history)?
        } else {
            snapshot.store().disk_bytes()
        };
        if needed > room {
            return Err(Error::Refused(format!(
                "the state needs {} MB, and the node's disk has room for {} MB. `snapshot restore --link` needs none for a large snapshot on the same file system",
                needed.div_ceil(1_000_000),
                room / 1_000_000
            )));
        }
        self.erase()?;
        self.keep_epochs(epochs)?;
        let give = if snapshot.shares { Store::share_with } else { Store::copy_to };
        give(snapshot.store(), self.0.disks.state.clone())?;
        let store = Store::open_unchanged(self.0.disks.state.clone())?;
        if founding {
            let state = snapshot.found_in(&store, self.runtimes(), &self.0.genesis)?;
            commit_state(&store, &state)?;
            self.0.history.append_header(state.header(), &Default::default(), None)?;
        } else {
            self.0.history.copy_window(|_| snapshot.history(), snapshot.state().height())?;
        }
        self.publish(store, &mut archive)
    }

    /// Gives up the state, and returns the store to download into. What it holds of the old state or of an earlier
    /// download need not be fetched again, so that stays. Only a disk that has no room for the cleaner is emptied.
    pub(crate) fn begin_download(&self) -> Result<Store> {
        let Disks { state: state_disk, history: marker_disk } = &self.0.disks;
        if let Some(old) = self.store()
            && old.free_bytes()?.saturating_add(old.disk_bytes()) >= old.live_bytes() / 8 * 9
        {
            return self.give_up_state();
        }
        let _writing = self.0.archive.lock();
        if holds(&**marker_disk, MARKER)? && marker_disk.read(MARKER)? == DOWNLOAD {
            check_is_closed(&**state_disk)?;
            if let Some(store) = resume_download(state_disk)? {
                return self.withdraw(DOWNLOAD).map(|()| store);
            }
        }
        self.withdraw(LEFTOVERS)?;
        wipe(&**state_disk, &[])?;
        self.withdraw(DOWNLOAD)?;
        check_is_closed(&**state_disk)?;
        Ok(Store::create(state_disk.clone())?)
    }

    /// Makes the state's store that of a download.
    pub(crate) fn give_up_state(&self) -> Result<Store> {
        let _writing = self.0.archive.lock();
        let store = self.current()?.store;
        store.checkpoint()?;
        self.withdraw(DOWNLOAD).map(|()| store)
    }

    /// Where to fetch the state at `height` while the node keeps its own, with what earlier attempts have fetched.
    pub(crate) fn beside(&self, height: Height) -> Result<Arc<Mutex<Beside>>> {
        let (_writing, mut current) = (self.0.archive.lock(), self.current()?);
        let beside = match current.beside {
            Some((_, beside)) => beside,
            None => Arc::new(current.store.beside()?.into()),
        };
        current.beside = Some((height, beside.clone()));
        *self.0.current.write() = Some(current);
        Ok(beside)
    }

    /// The height that was last given to [`Data::beside`].
    pub(crate) fn height_beside(&self) -> Option<Height> {
        Some(self.0.current.read().as_ref()?.beside.as_ref()?.0)
    }

    /// Ends a download whose state and window are durable, and runs any later blocks that the history holds.
    pub(crate) fn finish_download(&self, store: Store) -> Result<State> {
        let mut archive = self.0.archive.lock();
        self.publish(store, &mut archive)?;
        self.replay(&mut archive)?;
        Ok(self.current()?.state)
    }

    fn publish(&self, store: Store, archive: &mut Option<Snapshots>) -> Result<State> {
        let current = self.load(store)?;
        self.review(archive)?;
        self.0.disks.history.remove(MARKER)?;
        self.0.disks.history.sync()?;
        Ok(self.0.current.write().insert(current).state.clone())
    }
}

/// A reader of a state that was given up keeps its folder locked until it has ended.
fn check_is_closed(state_disk: &dyn Disk) -> Result<()> {
    match state_disk.lock() {
        Err(error) if error.kind() == ErrorKind::WouldBlock => {
            Err(Error::Retry("the old state is still being read".to_owned()))
        }
        locked => Ok(locked.map(drop)?),
    }
}
