//! Fetching the chunks of a leased state, from all its holders at once.
//!
//! The tree is committed as it grows. After a crash or a lost lease the next attempt starts from that
//! commit, and fetches only the subtrees that differ from its own target.

use super::{
    Peers, Request, Response,
    flow::{Flow, MAX_CHUNKS},
    offers::Lease,
    peers::{Attempt, Miss, Peer},
};
use crate::{Error, Result};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use parking_lot::{Mutex, MutexGuard};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use stepwise_state::{Chunk, ChunkId, Disk, Held, ImportError, Importer, Store, Tree};
use stepwise_types::{Height, encode};
use tokio::sync::Semaphore;

/// The threads that work on chunks at once. Each keeps memory of its own, and dozens would wait for a checkpoint.
const WORKERS: usize = 6;

/// One checkpoint is written while the next is collected. So a crash can lose twice this, and about as
/// much of the tree is held in memory.
const CHECKPOINT_BYTES: u64 = 32 << 20;

/// Starts the note of a commit that holds part of a state. The height follows.
const CHECKPOINT: &[u8] = b"stepwise-download-v1";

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
    /// It has its own lock, so that the async task, which may not block, can use it while a chunk is written.
    flow: Arc<Mutex<Flow>>,
}

impl Import {
    /// More chunks to ask for, each with the peer to ask first.
    fn plan(&mut self, now: Duration) -> Vec<(ChunkId, Peer)> {
        if self.importer.received_bytes() >= self.max_bytes {
            return Vec::new();
        }
        let wanted = self.importer.wanted(MAX_CHUNKS).into_iter().filter(|id| !self.asked.contains(id));
        let planned = Vec::from_iter(wanted.map_while(|id| Some((id, self.flow.lock().take(now)?))));
        self.asked.extend(planned.iter().map(|(id, _)| id.clone()));
        planned
    }

    /// Holds the lock neither for the hashing nor for a checkpoint.
    fn accept(import: &Mutex<Self>, id: &ChunkId, chunk: &Chunk, held: &Held) -> Attempt<()> {
        let (unpacked, mut import) = (chunk.unpack(id, held), import.lock());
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
    /// Feeds `importer` until it is done, or has taken in `max_bytes`. Without a store to commit to, all stays in memory.
    pub(super) async fn import(
        &self,
        lease: &Lease,
        importer: Importer,
        store: Option<Store>,
        max_bytes: u64,
        progress: &(dyn Fn(Transfer) + Sync),
    ) -> Result<Tree> {
        let height = lease.offer.height();
        let store = Arc::new(Mutex::new(store));
        let (flow, asked) = (Arc::new(Mutex::new(Flow::new(&lease.holders))), BTreeSet::new());
        let import =
            Import { importer, height, store, max_bytes, committed_bytes: 0, asked, flow: flow.clone() };
        let import = Arc::new(Mutex::new(import));
        let workers = Semaphore::new(WORKERS);
        let mut running = FuturesUnordered::new();
        loop {
            let shared = import.clone();
            let plan = move |peers: &Self| {
                let mut import = shared.lock();
                (import.plan(peers.host().elapsed()), import.transfer(), import.importer.tree().clone())
            };
            let (planned, transfer, tree) = self.blocking(plan).await;
            progress(transfer);
            running.extend(planned.into_iter().map(|(id, first)| {
                let (flow, workers, tree, import) = (&flow, &workers, tree.clone(), import.clone());
                async move {
                    let fetched = self.fetch_chunk(lease, id, first, tree, import, workers).await;
                    flow.lock().give_back(first, fetched.clone().ok().flatten(), self.host().elapsed());
                    fetched.map(drop)
                }
            }));
            let is_over = lease.is_provisional && self.can_improve_on(lease);
            let few = || Error::Retry("few peers hold this state, so others are asked".into());
            match running.next().await.map(|fetched| if is_over { fetched.and(Err(few())) } else { fetched })
            {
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

    /// Gives the time that `first` took, unless another holder supplied the chunk.
    async fn fetch_chunk(
        &self,
        lease: &Lease,
        id: ChunkId,
        first: Peer,
        local: Tree,
        import: Arc<Mutex<Import>>,
        workers: &Semaphore,
    ) -> Result<Option<Duration>> {
        let (height, prefix) = (lease.offer.height(), id.clone());
        let held = {
            let _worker = workers.acquire().await;
            Arc::new(self.blocking(move |_| local.held(&prefix)).await?)
        };
        let (id, import, held, patience) = (&id, &import, &held, self.large_patience());
        let ask = move |peer, request| async move {
            let start = self.host().elapsed();
            let chunk = match self.ask_large(peer, request, patience).await? {
                Response::Chunk(chunk) => chunk,
                Response::Unavailable => return Err(Miss::Failed("its lease has ended".into())),
                _ => return Err(Miss::False("it answered another question")),
            };
            let took = self.host().elapsed().saturating_sub(start);
            let (import, id, held) = (import.clone(), id.clone(), held.clone());
            let _worker = workers.acquire().await;
            self.blocking(move |_| Import::accept(&import, &id, &chunk, &held)).await?;
            Ok((peer == first).then_some(took))
        };
        let attempt = |peer| async move {
            if let Some(marks) = held.marks() {
                // If this fails, the whole chunk is asked for. The peer need not be lying: a page of ours may
                // have matched by chance.
                match ask(peer, Request::Changes(height, id.clone(), marks)).await {
                    Err(Miss::Failed(_) | Miss::False(_)) => {}
                    result => return result,
                }
            }
            ask(peer, Request::Chunk(height, id.clone())).await
        };
        let mut order = self.ranked(lease.holders.clone());
        order.sort_by_key(|&peer| peer != first);
        self.require_in_order(order, |peer| attempt(peer).boxed()).await
    }
}
