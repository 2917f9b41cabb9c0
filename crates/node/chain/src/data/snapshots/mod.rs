//! The snapshots of a node's archive, each in a folder that is named after its height.
//!
//! One is of the state before each migration, for an audit. And there is always a *base*: one from which the archive's
//! blocks lead to the node's state. If the node's own state is damaged or skips that height, a base gives it again.

mod base;
mod legacy;
mod owed;
mod parity;

use super::Current;
use crate::{
    Disks, Epochs, Error, History, Result,
    snapshot::{Writer, is_finished},
};
use std::{
    fs,
    path::{Path, PathBuf},
};
use stepwise_engine::{MIN_FREE_BYTES, MigrationRoom, State};
use stepwise_state::{Disk, OsDisk, Store};
use stepwise_trust::Term;
use stepwise_types::{Header, Height};

/// What a node does for its snapshots as it commits.
pub struct Snapshots {
    dir: PathBuf,
    /// A checked copy of a state that is final through a block which has yet to come.
    unsealed: Option<(Writer, State)>,
    /// The latest term that was known when the older folders were compared with the chain.
    reviewed: Option<Term>,
}

impl Snapshots {
    pub fn open(dir: &Path) -> Result<Self> {
        OsDisk::create_folder(dir)?;
        Ok(Self { dir: dir.to_owned(), unsealed: None, reviewed: None })
    }

    /// See [`legacy`].
    pub fn review(&mut self, history: &History, epochs: &Epochs) -> Result<()> {
        self.reviewed = Some(epochs.term());
        legacy::attach(&self.dir, history, epochs)
    }

    /// Copies the `present` state if `child`, which the history holds, opens a migration.
    pub(super) fn step(
        &mut self,
        present: &Current,
        child: &State,
        history: &History,
        epochs: &Epochs,
    ) -> Result<()> {
        if self.reviewed != Some(epochs.term()) {
            self.review(history, epochs)?;
        }
        let Current { state, store, .. } = present;
        if state.system().layout != child.system().layout && make_room_for(&self.dir, state.header())? {
            tracing::info!(height = state.height(), "archiving the state before the migration");
            self.unsealed = self.copy(state, store)?.map(|copy| (copy, state.clone()));
        }
        let Some((copy, state)) = self.unsealed.take() else { return Ok(()) };
        // A restore or a state sync has come between.
        if !history.supports_state_at(state.height())
            || history.header(state.height())?.as_ref() != Some(state.header())
        {
            return Ok(());
        }
        match history.sealed_from(state.height())? {
            sealed @ Some(_) => copy.finish_copy(&state, sealed, |_| history, epochs)?,
            None => self.unsealed = Some((copy, state)),
        }
        Ok(())
    }

    /// Copies the state, unless the disk cannot take that. A base then gives it later. Only damage to the state is an error.
    fn copy(&self, state: &State, store: &Store) -> Result<Option<Writer>> {
        let folder = folder(&self.dir, state.height());
        match check_room(&self.dir, store.disk_bytes(), (state, store))
            .and_then(|()| Writer::checked_copy(&folder, store))
        {
            Err(error) if !matches!(error, Error::Damaged(_)) => {
                tracing::error!(%error, "the state before the migration cannot be archived now");
                let _ = fs::remove_dir_all(folder);
                Ok(None)
            }
            copied => copied.map(Some),
        }
    }
}

/// Refuses so many more bytes in `dir`, if they would take the room that the node needs for a pending or open migration.
fn check_room(dir: &Path, bytes: u64, (state, store): (&State, &Store)) -> Result<()> {
    let room = MigrationRoom::of(state.tree(), state.growth()?).bytes();
    let needed = bytes + room.saturating_sub(store.staged_bytes()).max(MIN_FREE_BYTES);
    if OsDisk::new(dir).free_bytes()? < needed {
        return Err(Error::Retry(format!("{} needs {} MB free", dir.display(), needed.div_ceil(1_000_000))));
    }
    Ok(())
}

fn folder(dir: &Path, height: Height) -> PathBuf {
    dir.join(height.to_string())
}

/// The heights of the finished snapshots in `dir`, in order.
fn heights(dir: &Path) -> Result<Vec<Height>> {
    let mut heights = Vec::new();
    for entry in fs::read_dir(dir)? {
        let height = entry?.file_name().to_str().and_then(|name| name.parse().ok());
        heights.extend(height.filter(|height| is_finished(&folder(dir, *height))));
    }
    heights.sort_unstable();
    Ok(heights)
}

fn history_of(folder: &Path) -> Result<History> {
    History::open_read_only(Disks::existing(folder).history)
}

/// The header of the snapshot at `height`, if there is one that can be read.
fn header_of(dir: &Path, height: Height) -> Option<Header> {
    let folder = Some(folder(dir, height)).filter(|folder| is_finished(folder))?;
    history_of(&folder).and_then(|it| it.header(height)).ok()?
}

/// Says whether `dir` lacks the snapshot of `header`. Another one at that height, as of an abandoned branch, is set aside.
fn make_room_for(dir: &Path, header: &Header) -> Result<bool> {
    let is_lacked = header_of(dir, header.height).as_ref() != Some(header);
    if is_lacked && is_finished(&folder(dir, header.height)) {
        set_aside(dir, header.height, "rival")?;
    }
    Ok(is_lacked)
}

fn set_aside(dir: &Path, height: Height, reason: &str) -> Result<()> {
    let mut names = (1..).map(|number| dir.join(format!("{height}.{reason}-{number}")));
    Ok(fs::rename(folder(dir, height), names.find(|name| !name.exists()).expect("the names never end"))?)
}
