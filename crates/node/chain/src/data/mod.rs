//! A node's state and history, kept in step.
//!
//! A block goes into the history first, durably, and into the state store second. So after a crash
//! the history is level with the state or ahead of it, and opening replays the difference.

mod checkpoint;
mod install;
mod leases;
mod mend;
mod reached;
mod room;
mod shown;
mod snapshots;
mod terms;

pub use shown::Dispute;

use crate::{
    Disks, Epochs, Error, History, HistoryArchive, Result, Retention, Sealed, Storage,
    disks::committed_state, history::window_of,
};
use leases::Leases;
use parking_lot::{Mutex, MutexGuard, RwLock};
use snapshots::Snapshots;
use std::{
    collections::VecDeque,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};
use stepwise_engine::{Applied, ApplyError, Runtimes, State};
use stepwise_state::{Beside, DiskLock, Store, Tree};
use stepwise_trust::Relation;
use stepwise_types::{Block, Genesis, Header, Height, Protocol, Seal, encode};

/// The sealed states that stay on offer to peers. With two, peers that are a block apart share one.
const OFFERED_VERSIONS: usize = 2;

/// A node's local choices. None of them changes a root.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// How much history to keep.
    pub retention: Retention,
    /// Where to keep the archive's snapshots. The commit of block H then waits for a copy of the whole state, so this
    /// suits a follower. See [`Data::archive_snapshots`].
    pub snapshots: Option<PathBuf>,
    /// Where to copy every block before it may be pruned. See [`Data::archive_history`].
    pub history_archive: Option<HistoryArchive>,
    /// The most disk for what is converted before an upgrade's height, unless that is to follow from the free space.
    pub staging_bytes: Option<u64>,
}

/// A state that a peer can check: one with a seal, or height 0.
#[derive(Clone)]
pub(crate) struct Version {
    pub tree: Tree,
    pub header: Header,
    pub seal: Option<Seal>,
}

/// A node's durable state and history. Calls block, and changes run one at a time.
#[derive(Clone)]
pub struct Data(Arc<Shared>);

struct Shared {
    disks: Disks,
    genesis: Genesis,
    runtimes: Runtimes,
    history: History,
    /// Held for every change.
    archive: Mutex<Option<Snapshots>>,
    snapshot_dir: Option<PathBuf>,
    snapshot_alarm: Mutex<Option<String>>,
    history_archive: Option<HistoryArchive>,
    current: RwLock<Option<Current>>,
    leases: Mutex<Leases>,
    /// Held throughout a checkpoint, and while the state is given up.
    checkpointing: Mutex<()>,
    /// See [`Data::is_short_of_room`].
    is_short_of_room: AtomicBool,
    /// No power cut takes the state below this height.
    durable: AtomicU64,
    /// See [`Data::lead_to`].
    signed_end: Mutex<Option<Header>>,
    /// The highest sealed block that the node held before a restore or a state sync replaced its history.
    discarded: Mutex<Option<Sealed>>,
    dispute: Mutex<Option<Dispute>>,
    epochs: RwLock<Epochs>,
    _lock: DiskLock,
}

#[derive(Clone)]
struct Current {
    store: Store,
    state: State,
    sealed: Option<Sealed>,
    offered: VecDeque<Version>,
    /// A later state that is being fetched beside this one, and its height.
    beside: Option<(Height, Arc<Mutex<Beside>>)>,
}

impl Current {
    fn advance(&mut self, state: State, seal: Option<Seal>) {
        let header = state.header().clone();
        if let Some(seal) = seal.clone() {
            self.sealed = Some(Sealed { header: header.clone(), seal });
        }
        if seal.is_some() || header.height == 0 {
            self.offered.push_front(Version { tree: state.tree().clone(), header, seal });
            self.offered.truncate(OFFERED_VERSIONS);
        }
        (self.state, self.beside) = (state, None);
    }
}

impl Data {
    /// Opens a node's data and replays what a crash left unapplied. Empty disks, and those of an
    /// unfinished sync or restore, open without a state.
    pub fn open(disks: Disks, genesis: &Genesis, runtimes: Runtimes, options: Options) -> Result<Self> {
        let (data, has_state) = Self::open_history(disks, genesis, runtimes, options)?;
        if has_state {
            let current = data.load(Store::open_unchanged(data.0.disks.state.clone())?)?;
            *data.0.current.write() = Some(current);
            data.replay(&mut data.0.archive.lock())?;
        }
        Ok(data)
    }

    /// Archives and prunes the history of a node whose disk is too full to run a block. Nothing else may free that room.
    pub fn make_room(Storage { disks, runtimes, options, .. }: Storage, genesis: &Genesis) -> Result<()> {
        let (data, has_state) = Self::open_history(disks, genesis, runtimes, options)?;
        let mut durable = Height::MAX;
        if has_state {
            durable = committed_state(&Store::open_read_only(data.0.disks.state.clone())?)?.1.height;
        }
        loop {
            let (has_more, before) = (data.archive_history(true)?, data.0.history.disk_bytes());
            data.0.history.prune_after(durable, Height::MAX)?;
            if !has_more && data.0.history.disk_bytes() == before {
                return Ok(());
            }
        }
    }

    /// Opens all but the state, and says whether there is one.
    fn open_history(
        disks: Disks,
        genesis: &Genesis,
        runtimes: Runtimes,
        options: Options,
    ) -> Result<(Self, bool)> {
        let lock = disks.lock()?;
        let has_state = install::recover(&disks)?;
        let history = History::open(disks.history.clone(), options.retention)?;
        if options.history_archive.is_some() {
            history.keep_from(1);
        }
        let archive = options.snapshots.as_deref().map(Snapshots::open).transpose()?;
        let data = Self(Arc::new(Shared {
            discarded: Mutex::new(if has_state { disks.discarded() } else { disks.reached() }?),
            epochs: RwLock::new(crate::epochs::load(&*disks.history, genesis)?),
            disks,
            genesis: genesis.clone(),
            runtimes,
            history,
            archive: Mutex::new(archive),
            snapshot_dir: options.snapshots,
            snapshot_alarm: Mutex::default(),
            history_archive: options.history_archive,
            current: RwLock::default(),
            leases: Mutex::default(),
            checkpointing: Mutex::default(),
            is_short_of_room: AtomicBool::new(false),
            durable: AtomicU64::new(Height::MAX),
            signed_end: Mutex::default(),
            dispute: Mutex::default(),
            _lock: lock,
        }));
        data.pack_under(genesis.params.protocol);
        data.recall_archive();
        data.forget_fenced();
        data.forget_given_up()?;
        data.review(&mut data.0.archive.lock())?;
        Ok((data, has_state))
    }

    /// Reads the store's latest commit, and checks it against the history and the chain.
    fn load(&self, store: Store) -> Result<Current> {
        let (tree, header) = committed_state(&store)?;
        let height = header.height;
        if !self.0.history.heights().contains(&height) {
            return Err(Error::Damaged(format!(
                "the history lacks block {height}, which the state has applied"
            )));
        }
        let state = self.0.history.open_state(self.0.runtimes.clone(), tree, header)?;
        let expected = self.0.genesis.chain_id();
        if *state.chain_id() != expected {
            return Err(Error::Refused(format!("the data is of chain {}, not {expected}", state.chain_id())));
        }
        if store.set_tiles(state.rules().formats.has_tiles)? {
            drop(state);
            return self.load(store);
        }
        self.pack_under(state.system().protocols.current);
        let mut current =
            Current { store, state: state.clone(), sealed: None, offered: VecDeque::new(), beside: None };
        for height in window_of(height) {
            if let Some((header, Some(seal))) = self.0.history.header_and_seal(height)? {
                current.sealed = Some(Sealed { header, seal });
            }
        }
        let seal = self.0.history.seal(height)?;
        let epochs = crate::epochs::through(&self.epochs(), &state, seal.as_ref());
        self.keep_epochs(epochs.map_err(Error::into_damage)?)?;
        self.0.durable.store(height, Relaxed);
        current.advance(state, seal);
        Ok(current)
    }

    /// Packs later blocks, if the chain has reached a protocol under which nodes do.
    fn pack_under(&self, protocol: Protocol) {
        if protocol.rules().is_ok_and(|rules| rules.formats.packs_blocks) {
            self.0.history.pack_from_now(&self.0.genesis);
        }
    }

    fn review(&self, archive: &mut Option<Snapshots>) -> Result<()> {
        archive.as_mut().map_or(Ok(()), |archive| archive.review(&self.0.history, &self.epochs()))
    }

    fn replay(&self, archive: &mut Option<Snapshots>) -> Result<()> {
        let history = &self.0.history;
        for height in self.current()?.state.height() + 1..=history.last().unwrap_or(0) {
            let block = history.block(height)?.ok_or_else(|| unplayable(height, "its body is missing"))?;
            let applied = self.run(&block)?;
            self.step(archive, applied.state, history.seal(height)?, || ())?;
        }
        Ok(())
    }

    /// Runs the next final block, and commits nothing.
    pub(crate) fn run(&self, block: &Block) -> Result<Applied> {
        let Current { state, store, .. } = self.current()?;
        run_on(&state, &store, block)
    }

    fn current(&self) -> Result<Current> {
        self.0.current.read().clone().ok_or_else(|| Error::Refused("the node has no state yet".into()))
    }

    /// Makes the next finalized block durable. A repeat of a block that is held does nothing.
    pub fn commit(&self, block: &Block, applied: &Applied, seal: Option<&Seal>) -> Result<()> {
        self.commit_announcing(block, applied, seal, || ())?;
        self.checkpoint_if_due()
    }

    /// The same, and calls `announce` once no crash can lose a new block. The state is stored after that, and
    /// [checkpoints](Self::checkpoint_if_due) are left to the caller.
    pub fn commit_announcing(
        &self,
        block: &Block,
        applied: &Applied,
        seal: Option<&Seal>,
        announce: impl FnOnce(),
    ) -> Result<()> {
        let mut archive = self.0.archive.lock();
        let (header, held) = (&block.header, self.current()?.state.height());
        if applied.state.header() != header {
            return Err(Error::Refused(format!("the result given is not that of block {}", header.height)));
        }
        if header.height <= held {
            return self.check_agrees(header);
        }
        if self.0.history.last() != Some(held) {
            return Err(Error::Fault("an earlier commit failed, so the data must be opened again".into()));
        }
        if let Some(named) = self.epochs().contradiction(header) {
            return Err(terms::conflict(header, Some(named), header));
        }
        // The handover is stored before the block, so that no crash leaves the node in an epoch that it cannot
        // prove.
        self.keep_epochs(crate::epochs::through(&self.epochs(), &applied.state, seal)?)?;
        self.0.history.append(block, &applied.receipts, seal)?;
        self.step(&mut archive, applied.state.clone(), seal.cloned(), announce)
    }

    /// Moves the state on to a block that the history holds.
    fn step(
        &self,
        archive: &mut Option<Snapshots>,
        state: State,
        seal: Option<Seal>,
        announce: impl FnOnce(),
    ) -> Result<()> {
        if let Some(archive) = archive {
            archive.step(&self.current()?, &state, &self.0.history, &self.epochs())?;
        }
        announce();
        self.spare_disk(&state)?;
        let mut current = self.current()?;
        self.pack_under(state.system().protocols.current);
        current.store.commit_unsynced(state.tree(), &encode(state.header()))?;
        current.advance(state.clone(), seal);
        // Dropping the old versions can remove files, which readers should not wait for.
        let previous = self.0.current.write().replace(current);
        drop(previous);
        self.spare_disk(&state)
    }

    /// Removes old history that is over the budget. Call it after each commit.
    pub fn prune(&self) -> Result<()> {
        let _writing = self.0.archive.lock();
        let wanted = self.0.history.last().and_then(|last| self.leases().first_wanted(last));
        self.0.history.prune_after(self.0.durable.load(Relaxed), wanted.unwrap_or(Height::MAX))
    }

    /// The latest durable state, if there is one.
    pub fn state(&self) -> Option<State> {
        self.0.current.read().as_ref().map(|current| current.state.clone())
    }

    /// The latest applied block that has a seal of its own.
    pub fn sealed(&self) -> Option<Sealed> {
        self.0.current.read().as_ref()?.sealed.clone()
    }

    /// The highest sealed block that the node has ever applied. After a restore it can be above the state.
    pub fn reached(&self) -> Option<Sealed> {
        let held = self.sealed();
        reached::higher(held, self.0.discarded.lock().clone())
    }

    /// Fails with [`Error::Conflict`] if the history holds another block in place of this final one.
    pub fn check_agrees(&self, finalized: &Header) -> Result<()> {
        match self.relation_to(finalized)? {
            (Relation::Forked, Some(ours)) => Err(terms::conflict(&ours, Some(finalized.hash()), finalized)),
            _ => Ok(()),
        }
    }

    /// The state store, if there is a state.
    pub fn store(&self) -> Option<Store> {
        self.0.current.read().as_ref().map(|current| current.store.clone())
    }

    /// The finalized blocks. The handle stays good through a sync or a restore.
    pub fn history(&self) -> History {
        self.0.history.clone()
    }

    /// The same, and the blocks that only the node's archive still has. A read that fails there is an [`Error::Retry`].
    pub fn whole_history(&self) -> History {
        self.history_archive()
            .map_or_else(|| self.history(), |it| self.0.history.backed_by(it.clone(), self.epochs()))
    }

    pub(crate) fn has_snapshots(&self) -> bool {
        self.0.snapshot_dir.is_some()
    }

    pub(crate) fn history_archive(&self) -> Option<&HistoryArchive> {
        self.0.history_archive.as_ref()
    }

    /// The document that founded the chain.
    pub fn genesis(&self) -> &Genesis {
        &self.0.genesis
    }

    /// The size of the state and the history, without archives.
    pub fn disk_bytes(&self) -> u64 {
        self.store().map_or(0, |store| store.disk_bytes()) + self.0.history.disk_bytes()
    }

    pub(crate) fn disks(&self) -> &Disks {
        &self.0.disks
    }

    pub(crate) fn runtimes(&self) -> Runtimes {
        self.0.runtimes.clone()
    }

    pub(crate) fn leases(&self) -> MutexGuard<'_, Leases> {
        self.0.leases.lock()
    }

    /// The states on offer to peers, newest first.
    pub(crate) fn offered(&self) -> VecDeque<Version> {
        self.0.current.read().as_ref().map(|current| current.offered.clone()).unwrap_or_default()
    }
}

/// Runs a final block on `state`, which is the latest commit of `store`.
fn run_on(state: &State, store: &Store, block: &Block) -> Result<Applied> {
    state.draft()?.stage_if_heavy(&block.header, state, store)?.apply(block).map_err(|error| match error {
        ApplyError::Fault(fault) => fault.into(),
        error => unplayable(block.header.height, error),
    })
}

fn unplayable(height: Height, reason: impl std::fmt::Display) -> Error {
    Error::Damaged(format!("block {height} cannot be replayed: {reason}"))
}
