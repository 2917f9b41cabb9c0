//! Checking a download's chunks, and writing them. Calls block.
//!
//! The tree is written as it grows, in the place of what it replaces, and the store is cleaned whenever room runs short.
//! So nothing that was fetched is ever given up. After a crash, a lost lease or a pruned next block, the next attempt
//! starts from the written tree, and fetches only the subtrees that differ from its own target.

use super::{
    Transfer,
    flow::MAX_CHUNKS,
    peers::{Attempt, Miss},
};
use crate::{Error, Result};
use parking_lot::{Mutex, MutexGuard, RwLock};
use std::sync::Arc;
use stepwise_state::{Beside, Chunk, ChunkId, Disk, Held, ImportError, Importer, Marks, Store, Tree};
use stepwise_types::{Height, encode};

/// One checkpoint is written while the next is collected. So a crash can lose twice this, and about as
/// much of the tree is held in memory.
const CHECKPOINT_BYTES: u64 = 32 << 20;

/// About what a chunk's branch records take, however few of its pages were sent.
const BRANCH_BYTES: u64 = 64 << 10;

/// Starts the note of a commit that holds part of a state. The height follows.
const CHECKPOINT: &[u8] = b"stepwise-download-v1";

/// The height that an interrupted download on `disk` was fetching.
pub(super) fn interrupted_height(disk: Arc<dyn Disk>) -> Option<Height> {
    let (_, note) = Store::open_read_only(disk).ok()?.latest();
    borsh::from_slice(note.strip_prefix(CHECKPOINT)?).ok()
}

/// Where a download's tree is written.
#[derive(Clone)]
pub(super) enum Sink {
    /// Nowhere, so all stays in memory.
    Memory,
    /// In the place of the store's latest commit.
    Store(Store),
    /// Beside that commit.
    Beside(Arc<Mutex<Beside>>),
}

impl Sink {
    /// Writes `tree`, and says how much to collect for the next checkpoint.
    pub fn write(&self, tree: &Tree, note: &[u8]) -> Result<u64> {
        match self {
            Self::Memory => {}
            Self::Store(store) => store.commit(tree, note)?,
            Self::Beside(beside) if beside.lock().store().is_short_of_room()? => {
                return Err(Error::Retry(
                    "too few peers hold a later state to give up this node's for it, and there is no room for \
                     both. Start more peers or add disk space"
                        .into(),
                ));
            }
            Self::Beside(beside) => beside.lock().write(tree)?,
        }
        self.checkpoint_bytes()
    }

    fn checkpoint_bytes(&self) -> Result<u64> {
        let free_bytes = match self {
            Self::Memory => u64::MAX,
            Self::Store(store) => store.free_bytes()?,
            Self::Beside(beside) => beside.lock().store().free_bytes()?,
        };
        Ok(CHECKPOINT_BYTES.min(free_bytes / 8))
    }
}

/// What a download still needs.
#[derive(Clone)]
pub(super) struct Outlook {
    /// The next chunks, each with whether the tree has items there.
    pub wanted: Vec<(ChunkId, bool)>,
    pub transfer: Transfer,
}

impl Outlook {
    fn of(importer: &Importer, height: Height) -> Self {
        let wanted = importer.wanted(MAX_CHUNKS).into_iter().map(|id| (id.clone(), importer.holds_some(&id)));
        let done_bytes = importer.received_bytes();
        let total_bytes = done_bytes.saturating_add(importer.missing_bytes());
        Self { wanted: wanted.collect(), transfer: Transfer { height, done_bytes, total_bytes } }
    }
}

struct Growing {
    importer: Importer,
    unwritten_bytes: u64,
}

/// One attempt's importer, for several threads. Its locks are taken in the order of the fields.
pub(super) struct Intake {
    height: Height,
    /// Is shared by those who hold parts of the tree, and so keep its files on the disk.
    reading: RwLock<()>,
    growing: Mutex<Growing>,
    /// Is locked while a checkpoint is written.
    sink: Mutex<Sink>,
    checkpoint_bytes: Mutex<u64>,
    /// Is never locked for long, so that an async task can read it.
    outlook: Mutex<Outlook>,
}

impl Intake {
    pub fn new(importer: Importer, height: Height, sink: Sink) -> Result<Self> {
        Ok(Self {
            height,
            reading: RwLock::default(),
            outlook: Outlook::of(&importer, height).into(),
            growing: Growing { importer, unwritten_bytes: 0 }.into(),
            checkpoint_bytes: sink.checkpoint_bytes()?.into(),
            sink: sink.into(),
        })
    }

    /// It does not block.
    pub fn outlook(&self) -> Outlook {
        self.outlook.lock().clone()
    }

    /// Names the pages that the tree has in a chunk.
    pub fn marks(&self, id: &ChunkId) -> Result<Option<Marks>> {
        let _reading = self.reading.read();
        Ok(self.held(id)?.marks())
    }

    /// Those pages stay the same until the chunk is accepted.
    fn held(&self, id: &ChunkId) -> Result<Held> {
        let tree = self.growing.lock().importer.tree().clone();
        Ok(tree.held(id)?)
    }

    /// Checks a chunk and adds it to the tree.
    pub fn accept(&self, id: &ChunkId, chunk: &Chunk) -> Attempt<()> {
        let reading = self.reading.read();
        let unpacked = chunk.unpack(id, &if chunk.is_partial() { self.held(id)? } else { Held::default() });
        let mut growing = self.growing.lock();
        let before = growing.importer.received_bytes();
        growing.importer.take(id, unpacked).map_err(|error| match error {
            ImportError::False => Miss::False("its chunk is not of the finalized state"),
            ImportError::Fault(fault) => Error::from(fault).into(),
        })?;
        drop(reading);
        *self.outlook.lock() = Outlook::of(&growing.importer, self.height);
        growing.unwritten_bytes += (growing.importer.received_bytes() - before).max(BRANCH_BYTES);
        let is_due = growing.unwritten_bytes >= *self.checkpoint_bytes.lock();
        if is_due && self.checkpoint(growing)? {
            self.make_room()?;
        }
        Ok(())
    }

    fn note(&self) -> Vec<u8> {
        [CHECKPOINT, &encode(&self.height)].concat()
    }

    /// Says whether room is short afterwards. Everything waits while the checkpoint before is written, which keeps them
    /// in order and bounds memory.
    fn checkpoint(&self, mut growing: MutexGuard<Growing>) -> Result<bool> {
        growing.unwritten_bytes = 0;
        let (tree, sink) = (growing.importer.tree().clone(), self.sink.lock());
        drop(growing);
        let next_bytes = sink.write(&tree, &self.note())?;
        *self.checkpoint_bytes.lock() = next_bytes;
        Ok(matches!(&*sink, Sink::Store(store) if store.is_short_of_room()?))
    }

    fn make_room(&self) -> Result<()> {
        let (_alone, mut growing, sink) = (self.reading.write(), self.growing.lock(), self.sink.lock());
        if let Sink::Store(store) = &*sink {
            growing.importer.make_room(store, &self.note())?;
            growing.unwritten_bytes = 0;
        }
        Ok(())
    }

    /// Frees the sink for the next step or attempt, whatever is still on its way, and gives the tree.
    pub fn release(&self) -> Tree {
        let growing = self.growing.lock();
        *self.sink.lock() = Sink::Memory;
        growing.importer.tree().clone()
    }

    /// Writes what has come, and frees the sink.
    pub fn abandon(&self) -> Result<()> {
        let kept = self.checkpoint(self.growing.lock());
        self.release();
        kept.map(drop)
    }
}
