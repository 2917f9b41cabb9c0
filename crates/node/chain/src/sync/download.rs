//! Downloading a whole state, into a node's data or into a snapshot folder.

use super::{
    Peers, Request, Response, Sealed, Transfer,
    intake::{Sink, interrupted_height},
    offers::Lease,
    peers::Miss,
    recall::Recalled,
};
use crate::{
    Data, Error, History, Result, Snapshot,
    disks::{commit_state, committed_state, resume_download, wipe},
    history::window_of,
    snapshot::Folder,
};
use futures::{
    FutureExt, StreamExt,
    channel::oneshot,
    future::try_join,
    stream::{self, BoxStream},
};
use std::{convert::Infallible, path::Path};
use stepwise_engine::{Runtimes, State};
use stepwise_state::{Importer, Range, Store};
use stepwise_types::{Hash, Header, Height, encode, limits::EXPIRY_WINDOW};

/// The blocks whose receipts are on their way at once. Each may queue behind a peer's chunks.
const PARALLEL_RECEIPTS: usize = 12;

/// How much history goes with a state.
#[derive(Clone, Copy)]
pub(super) enum Depth {
    /// The headers and receipts of its window, and the last few blocks whole.
    Window,
    /// Every block after those that the history holds. If there are none, or peers have pruned them, the window and
    /// the whole blocks that [`Peers::recall`] gets.
    Gap,
}

impl Peers {
    /// Replaces a node's state with a later finalized state. Nothing is given up before a peer
    /// has offered one, and no block ever is. The blocks between are stored but not run. After [`Error::Retry`], call it again: it goes on from where it stopped.
    pub async fn sync(&self, data: &Data, progress: &(dyn Fn(Transfer) + Sync)) -> Result<State> {
        self.learn_terms().await?;
        self.confirm().await?;
        let (disk, history) = (data.disks().state.clone(), data.history());
        let (interrupted, last) = self.blocking(move |_| (interrupted_height(disk), history.last())).await;
        // Without a state, one a little before the history's end will do: the blocks after it are run.
        let near_end = last.unwrap_or(0).saturating_sub(EXPIRY_WINDOW);
        let least = data.state().map_or(near_end, |state| state.height() + 1);
        let mut lease = self.lease(interrupted, least).await?;
        lease.is_provisional = true;
        if let Some(sealed) = &lease.offer.sealed {
            self.check_is_linked(data, &sealed.header).await?;
        }
        tracing::info!(height = lease.offer.height(), peers = lease.holders.len(), "leased a state");
        let beginning = data.clone();
        let store = self.blocking(move |_| beginning.begin_download()).await?;
        self.download(&lease, &store, &data.history(), Depth::Gap, data.runtimes(), progress).await?;
        self.finish(data, store).await
    }

    /// Brings a state into use whose tree and window are durable.
    pub(super) async fn finish(&self, data: &Data, store: Store) -> Result<State> {
        let data = data.clone();
        self.blocking(move |peers| {
            data.learn(&Vec::from_iter(peers.epochs().handovers().cloned()))?;
            data.finish_download(store)
        })
        .await
    }

    /// Writes the latest finalized state to a new snapshot in `dir`, or finishes an interrupted one.
    pub async fn save(
        &self,
        dir: &Path,
        runtimes: Runtimes,
        progress: &(dyn Fn(Transfer) + Sync),
    ) -> Result<Snapshot> {
        let (claimed, dir) = (dir.to_owned(), dir.to_owned());
        let folder = self.blocking(move |_| Folder::claim(&claimed)).await?;
        let disk = folder.disks.state.clone();
        let interrupted = self.blocking(|_| interrupted_height(disk)).await;
        self.learn_terms().await?;
        let tip = self.tip(self.witnesses()).await?;
        let lease = self.lease(interrupted, tip.sealed.map_or(0, |sealed| sealed.header.height)).await?;
        self.save_leased(&lease, folder, runtimes.clone(), progress).await?;
        self.blocking(move |_| Snapshot::open(dir, runtimes)).await
    }

    /// Downloads a leased state into a snapshot's folder, and finishes that.
    async fn save_leased(
        &self,
        lease: &Lease,
        folder: Folder,
        runtimes: Runtimes,
        progress: &(dyn Fn(Transfer) + Sync),
    ) -> Result<()> {
        let disk = folder.disks.state.clone();
        // The download never reads again what it has.
        let is_intact = |store: &Store| store.latest().0.check(&|_| {}).is_ok();
        let begin = move |_: &Self| match resume_download(&disk)?.filter(is_intact) {
            Some(store) => Ok::<_, Error>(store),
            None => wipe(&*disk, &[]).and_then(|()| Ok(Store::create(disk)?)),
        };
        let store = self.blocking(begin).await?;
        self.download(lease, &store, &folder.history, Depth::Window, runtimes.clone(), progress).await?;
        let finish = move |peers: &Self| {
            crate::epochs::save(&peers.epochs(), &*folder.disks.history)?;
            // It would otherwise keep all that has died since the first of its bases.
            store.compact()?;
            let (tree, header) = committed_state(&store)?;
            let state = folder.history.open_state(runtimes, tree, header)?;
            folder.finish(&state)
        };
        self.blocking(finish).await
    }

    /// Commits the leased state to `store`, and brings `history` up to it.
    async fn download(
        &self,
        lease: &Lease,
        store: &Store,
        history: &History,
        depth: Depth,
        runtimes: Runtimes,
        progress: &(dyn Fn(Transfer) + Sync),
    ) -> Result<()> {
        let (store, history, mut roots) = (store.clone(), history.clone(), lease.offer.roots);
        if lease.offer.sealed.is_none() {
            // Nothing vouches for the system state at height 0, so it is made here.
            roots[Range::System as usize] = store.empty().root(Range::System);
        }
        let import = self.import(
            lease,
            Importer::new(store.latest().0, roots),
            Sink::Store(store.clone()),
            u64::MAX,
            progress,
        );
        if let Some(sealed) = &lease.offer.sealed {
            // Either lets the other end if it must be tried again, or the next attempt could meet one of its writes.
            let blocks = self.fetch_history(sealed, &history, depth).map(|fetched| match fetched {
                Err(retry @ Error::Retry(_)) => Ok(Err(retry)),
                fetched => fetched.map(Ok),
            });
            let (importing, imported) = oneshot::channel::<Infallible>();
            let import = import.map(|tree| {
                drop(importing);
                Ok(tree)
            });
            let blocks = async {
                let fetched = blocks.await?;
                if let Depth::Gap = depth {
                    self.prune_until(imported, &history).await?;
                }
                Ok::<_, Error>(fetched)
            };
            let (tree, blocks) = try_join(import, blocks).await?;
            let (tree, note) = (tree?, encode(&sealed.header));
            blocks?;
            return self.blocking(move |_| Ok(store.commit(&tree, &note)?)).await;
        }

        let (tree, code) = try_join(import, self.fetch_first_code()).await?;
        let found = move |peers: &Self| {
            let state = State::genesis(runtimes, tree, peers.genesis(), &code)?;
            commit_state(&store, &state)?;
            if history.supports_state_at(0) {
                return Ok(());
            }
            history.set_aside()?;
            history.append_header(state.header(), &Default::default(), None)
        };
        self.blocking(found).await
    }

    async fn fetch_first_code(&self) -> Result<Vec<u8>> {
        let patience = self.large_patience();
        let attempt = |peer| async move {
            match self.ask_large(peer, Request::FirstCode, patience).await? {
                Response::Piece(code) if Hash::of(&code) == self.genesis().code_hash => Ok(code),
                Response::Piece(_) => {
                    Err(Miss::False("its code is not the one that the genesis document names"))
                }
                other => Err(Miss::of(other, 0)),
            }
        };
        self.require(self.everyone(), |peer| attempt(peer).boxed()).await
    }

    async fn fetch_history(&self, sealed: &Sealed, history: &History, depth: Depth) -> Result<()> {
        if let Depth::Gap = depth {
            if self.fill_gap(sealed, history).await? {
                return Ok(());
            }
            let history = history.clone();
            self.blocking(move |_| history.set_aside()).await?;
        }
        let mut seals = vec![sealed.clone()];
        if let Depth::Window = depth {
            seals.extend(self.seal_before(&sealed.header).await);
        }
        let fetch_all =
            async { self.store_blocks(&seals, self.blocks_before(sealed, depth).await?, history).await };
        match fetch_all.await {
            // The next attempt takes a later state, whose window the peers still hold.
            Err(error @ (Error::Retry(_) | Error::Pruned(_))) => {
                let history = history.clone();
                self.blocking(move |_| history.abandon()).await?;
                Err(Error::Retry(error.to_string()))
            }
            fetched => fetched,
        }
    }

    /// The blocks that go with the state at `sealed`, oldest first.
    pub(super) async fn blocks_before(
        &self,
        sealed: &Sealed,
        depth: Depth,
    ) -> Result<BoxStream<'_, Result<Recalled>>> {
        let fetch = move |header: Header| async move {
            self.receipts(&header).await.map(|receipts| Recalled { header, body: None, receipts })
        };
        let mut window = self.window_headers(sealed.header.height, sealed.header.hash()).await?;
        let whole = match depth {
            Depth::Window => self.recall_for_snapshot(&window).await?,
            Depth::Gap => self.recall(&sealed.header).await,
        };
        window.truncate(window.len().saturating_sub(whole.len()));
        let older = stream::iter(window).map(fetch).buffered(PARALLEL_RECEIPTS);
        Ok(older.chain(stream::iter(whole.into_iter().rev().map(Ok))).boxed())
    }

    /// Appends blocks, with those of `seals` that are theirs, and syncs them.
    pub(super) async fn store_blocks(
        &self,
        seals: &[Sealed],
        mut blocks: BoxStream<'_, Result<Recalled>>,
        history: &History,
    ) -> Result<()> {
        while let Some(Recalled { header, body, receipts }) = blocks.next().await.transpose()? {
            let seal = seals.iter().find(|it| it.header == header).map(|it| it.seal.clone());
            let history = history.clone();
            self.blocking(move |_| history.append_unsynced(&header, body.as_ref(), &receipts, seal.as_ref()))
                .await?;
        }
        let history = history.clone();
        self.blocking(move |_| history.sync()).await
    }

    /// The window that ends in the header with this height and hash.
    pub(super) async fn window_headers(&self, height: Height, hash: Hash) -> Result<Vec<Header>> {
        self.window_from(0, height, hash).await
    }

    /// The same, though it may lack the headers below `from`.
    pub(super) async fn window_from(&self, from: Height, height: Height, hash: Hash) -> Result<Vec<Header>> {
        let lengths = &(window_of(height).filter(|it| *it >= from).count()..=window_of(height).count());
        let attempt = |peer| async move {
            let headers: Vec<_> = match self.ask(peer, Request::Window(height)).await? {
                Response::Headers(headers) => headers.into_iter().map(|(header, _)| header).collect(),
                other => return Err(Miss::of(other, height)),
            };
            let is_window = headers.len() <= *lengths.end()
                && headers.last().map(Header::hash) == Some(hash)
                && headers.windows(2).all(|pair| pair[1].parent == pair[0].hash());
            match is_window {
                false => Err(Miss::False("its headers do not lead to the sealed one")),
                true if lengths.contains(&headers.len()) => Ok(headers),
                true => Err(Miss::of(Response::Pruned, height)),
            }
        };
        self.require(self.everyone(), |peer| attempt(peer).boxed()).await
    }
}
