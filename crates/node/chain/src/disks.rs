//! The two folders that hold a chain, in a node's home and in a snapshot alike.

use crate::{Error, Handover, History, Options, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{io, path::Path, sync::Arc};
use stepwise_engine::{Runtimes, State};
use stepwise_state::{Disk, DiskLock, OsDisk, Store, Tree};
use stepwise_types::{Hash, Header, Height, encode};

/// Where a node keeps its data.
#[derive(Clone)]
pub struct Storage {
    /// Holds the record of a halt.
    pub home: Arc<dyn Disk>,
    /// Hold state and history.
    pub disks: Disks,
    /// What to keep.
    pub options: Options,
    /// Compiled modules. The nodes of a simulation share them.
    pub runtimes: Runtimes,
}

/// Where a chain's state and history are kept.
#[derive(Clone)]
pub struct Disks {
    /// The state store.
    pub state: Arc<dyn Disk>,
    /// The finalized blocks.
    pub history: Arc<dyn Disk>,
}

impl Disks {
    /// The folders of the state and of the history.
    pub const FOLDERS: [&str; 2] = ["state", "history"];

    /// The folders `state` and `history` in `dir`, made if they are missing.
    pub fn at(dir: &Path) -> Result<Self> {
        for folder in Self::FOLDERS {
            OsDisk::create_folder(dir.join(folder))?;
        }
        Ok(Self::existing(dir))
    }

    /// The latest state in the node's home or snapshot `dir`, read without locking or changing anything.
    pub fn peek(dir: &Path) -> Result<(Tree, Header)> {
        let disk = Self::existing(dir).state;
        if !Store::exists(&*disk)? {
            return Err(Error::Refused(format!("{} holds no state", dir.display())));
        }
        committed_state(&Store::open_read_only(disk)?)
    }

    /// The same as a state that can run modules.
    pub fn peek_state(dir: &Path, runtimes: Runtimes) -> Result<State> {
        let (tree, header) = Self::peek(dir)?;
        History::open_read_only(Self::existing(dir).history)?.open_state(runtimes, tree, header)
    }

    /// The highest block that these disks show, even if one of them is too damaged to open.
    pub fn last_height(&self) -> Option<Height> {
        let history = History::survey(&self.history).ok().and_then(|(last, _)| last);
        let state = Store::open_read_only(self.state.clone()).ok().and_then(|it| committed_state(&it).ok());
        history.max(state.map(|(_, header)| header.height))
    }

    /// The handovers that these disks hold, unchecked. It needs no other file to be whole.
    pub fn handovers(&self) -> Result<Vec<Handover>> {
        Ok(read_record(&*self.history, crate::epochs::FILE)?.unwrap_or_default())
    }

    /// Gives the disks of a new node the handovers that it is to trust.
    pub fn start_with(&self, epochs: &crate::Epochs) -> Result<()> {
        crate::epochs::save(epochs, &*self.history)
    }

    /// The same folders, which are neither made nor checked.
    pub fn existing(dir: &Path) -> Self {
        let [state, history] = Self::FOLDERS.map(|folder| Arc::new(OsDisk::new(dir.join(folder))));
        Self { state, history }
    }

    /// Keeps every other writer out of both folders.
    pub(crate) fn lock(&self) -> Result<DiskLock> {
        self.history.lock().map_err(|error| match error.kind() {
            io::ErrorKind::WouldBlock => Error::Refused("another process is using this data".into()),
            _ => error.into(),
        })
    }
}

/// Removes every file but those named in `spared`, durably.
pub fn wipe(disk: &dyn Disk, spared: &[&str]) -> Result<()> {
    for name in disk.list()?.iter().filter(|name| !spared.contains(&name.as_str())) {
        disk.remove(name)?;
    }
    Ok(disk.sync()?)
}

/// Whether `disk` has a file called `name`.
pub fn holds(disk: &dyn Disk, name: &str) -> Result<bool> {
    Ok(disk.list()?.iter().any(|held| held == name))
}

/// Makes `state` the store's durable version, with its header as the note.
pub fn commit_state(store: &Store, state: &State) -> Result<()> {
    Ok(store.commit(state.tree(), &encode(state.header()))?)
}

/// The store of an interrupted download, unless it is damaged.
pub fn resume_download(disk: &Arc<dyn Disk>) -> Result<Option<Store>> {
    match Store::open_unchanged(disk.clone()).map_err(Error::from) {
        Ok(store) => Ok(Some(store)),
        Err(Error::Damaged(_)) => Ok(None),
        Err(error) => Err(error),
    }
}

/// What [`commit_state`] last wrote.
pub fn committed_state(store: &Store) -> Result<(Tree, Header)> {
    let (tree, note) = store.latest();
    let header = borsh::from_slice(&note)
        .map_err(|_| Error::Damaged("the state is of no block: it may be half downloaded".into()))?;
    Ok((tree, header))
}

/// Replaces a small file durably, with `value` and a hash of it.
pub fn write_record(disk: &dyn Disk, name: &str, value: &impl BorshSerialize) -> Result<()> {
    let bytes = encode(value);
    Ok(disk.replace(name, &[&bytes[..], &Hash::of(&bytes).0].concat())?)
}

/// What [`write_record`] wrote, if the file exists.
pub fn read_record<T: BorshDeserialize>(disk: &dyn Disk, name: &str) -> Result<Option<T>> {
    let bytes = match disk.read(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        read => read?,
    };
    let intact = bytes.split_last_chunk().filter(|(value, hash)| Hash::of(value).0 == **hash);
    let value = intact.and_then(|(value, _)| borsh::from_slice(value).ok());
    value.map(Some).ok_or_else(|| Error::Damaged(format!("the file {name} is damaged")))
}
