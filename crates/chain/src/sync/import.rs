//! Fetching the chunks of a leased state, from all its holders at once.
//!
//! The tree is committed as it grows. After a crash or a lost lease the next attempt starts from that
//! commit, and fetches only the subtrees that differ from its own target.

use super::{
    Peers, Request, Response,
    offers::Lease,
    peers::{Attempt, Miss},
};
use crate::{Error, Result};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use parking_lot::{Mutex, MutexGuard};
use std::{collections::BTreeSet, sync::Arc};
use stepwise_state::{Chunk, ChunkId, Disk, ImportError, Importer, Store, Tree};
use stepwise_types::{Height, encode};

/// The chunks that are on their way at once, up to a megabyte each.
const PARALLEL_CHUNKS: usize = 16;

/// One checkpoint is written while the next is collected. So a crash can lose twice this, and about as
/// much of the tree is held in memory.
const CHECKPOINT_BYTES: u64 = 32 << 20;

/// Starts the note of a commit that holds part of a state. The height follows.
const CHECKPOINT: &[u8] = b"stepwise-download-v1";

/// The most that an import without a store takes in.
const MAX_MEMORY_BYTES: u64 = 256 << 20;

/// How far one attempt at a download has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transfer {
    /// The height of the state.
    pub height: Height,
    /// What this attempt has received.
    pub done_bytes: u64,
    /// That, and what is known to be missing. It shrinks when a part turns out to be held already.
    pub total_bytes: u64,
}

/// The height that an interrupted download on `disk` was fetching.
pub(super) fn interrupted_height(disk: Arc<dyn Disk>) -> Option<Height> {
    let (_, note) = Store::open_read_only(disk).ok()?.latest();
    borsh::from_slice(note.strip_prefix(CHECKPOINT)?).ok()
}

struct Import {
    importer: Importer,
    height: Height,
    /// Locked while a checkpoint is written.
    store: Arc<Mutex<Option<Store>>>,
    max_bytes: u64,
    committed_bytes: u64,
    /// The chunks that have been asked for, and not accepted.
    asked: BTreeSet<ChunkId>,
}

impl Import {
    /// More chunks to ask for.
    fn plan(&mut self) -> Vec<ChunkId> {
        if self.importer.received_bytes() >= self.max_bytes {
            return Vec::new();
        }
        let room = PARALLEL_CHUNKS - self.asked.len();
        let wanted = self.importer.wanted(PARALLEL_CHUNKS).into_iter();
        wanted.filter(|id| self.asked.insert(id.clone())).take(room).collect()
    }

    /// Holds the lock neither for the hashing nor for a checkpoint.
    fn accept(import: &Mutex<Self>, id: &ChunkId, chunk: &Chunk) -> Attempt<()> {
        let (unpacked, mut import) = (chunk.unpack(id), import.lock());
        match import.importer.take(id, unpacked) {
            Ok(()) => import.asked.remove(id),
            Err(ImportError::False) => return Err(Miss::False("its chunk is not of the finalized state")),
            Err(ImportError::Fault(fault)) => return Err(Error::from(fault).into()),
        };
        if import.importer.received_bytes() - import.committed_bytes >= CHECKPOINT_BYTES {
            Self::checkpoint(import)?;
        }
        Ok(())
    }

    /// Everything waits while the checkpoint before is written, which keeps them in order and bounds memory.
    fn checkpoint(mut import: MutexGuard<Self>) -> Result<()> {
        import.committed_bytes = import.importer.received_bytes();
        let (tree, note) = (import.importer.tree().clone(), [CHECKPOINT, &encode(&import.height)].concat());
        let shared = import.store.clone();
        let store = shared.lock();
        drop(import);
        Ok(store.as_ref().map_or(Ok(()), |store| store.commit(&tree, &note))?)
    }

    /// Frees the store for the next step or attempt, whatever is still on its way.
    fn release(&self) {
        self.store.lock().take();
    }

    fn transfer(&self) -> Transfer {
        let done_bytes = self.importer.received_bytes();
        let total_bytes = done_bytes.saturating_add(self.importer.missing_bytes());
        Transfer { height: self.height, done_bytes, total_bytes }
    }
}

impl Peers {
    /// Feeds `importer` until it is done. Without a store to commit to, it stops at a bound on memory.
    pub(super) async fn import(
        &self,
        lease: &Lease,
        importer: Importer,
        store: Option<Store>,
        progress: &(dyn Fn(Transfer) + Sync),
    ) -> Result<Tree> {
        let height = lease.offer.height();
        let max_bytes = if store.is_some() { u64::MAX } else { MAX_MEMORY_BYTES };
        let store = Arc::new(Mutex::new(store));
        let import =
            Import { importer, height, store, max_bytes, committed_bytes: 0, asked: BTreeSet::new() };
        let (import, mut running) = (Arc::new(Mutex::new(import)), FuturesUnordered::new());
        loop {
            let shared = import.clone();
            let plan = move |_: &Self| {
                let mut import = shared.lock();
                (import.plan(), import.transfer(), import.importer.tree().clone())
            };
            let (ids, transfer, tree) = self.blocking(plan).await;
            progress(transfer);
            running.extend(ids.into_iter().map(|id| self.fetch_chunk(lease, id, import.clone())));
            match running.next().await {
                Some(Ok(())) => {}
                Some(Err(retry @ Error::Retry(_))) => {
                    // The chunks that are on their way are worth keeping.
                    while running.next().await.is_some() {}
                    let abandon = move |_: &Self| {
                        let kept = Import::checkpoint(import.lock());
                        import.lock().release();
                        kept
                    };
                    self.blocking(abandon).await?;
                    return Err(retry);
                }
                Some(Err(error)) => return Err(error),
                None => {
                    // A chunk that came from two peers may have left a checkpoint under way.
                    self.blocking(move |_| import.lock().release()).await;
                    return Ok(tree);
                }
            }
        }
    }

    async fn fetch_chunk(&self, lease: &Lease, id: ChunkId, import: Arc<Mutex<Import>>) -> Result<()> {
        let (height, id, import) = (lease.offer.height(), &id, &import);
        let patience = self.large_patience();
        let attempt = |peer| async move {
            match self.ask_large(peer, Request::Chunk(height, id.clone()), patience).await? {
                Response::Chunk(chunk) => {
                    let (import, id) = (import.clone(), id.clone());
                    self.blocking(move |_| Import::accept(&import, &id, &chunk)).await
                }
                Response::Unavailable => Err(Miss::Failed("its lease has ended".into())),
                _ => Err(Miss::False("it answered another question")),
            }
        };
        self.require(lease.holders.clone(), |peer| attempt(peer).boxed()).await
    }
}
