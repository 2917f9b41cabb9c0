//! A folder with the state at one height, and what a reader needs in order to trust and run it.
//!
//! | Name | Holds |
//! |---|---|
//! | `snapshot.json` | The format and the block. It is written last, so a half-written folder never opens |
//! | `genesis.json` | The chain's genesis document, for people and other tools |
//! | `state/` | A state store |
//! | `history/` | The headers and receipts of the expiry window. If its block has no seal, the blocks follow up to one that has |
//! | `history/handovers` | The chain of trust from the genesis document to the seal, once the validators have changed |

mod archived;
mod writer;

pub use archived::Archived;
pub(crate) use archived::holds_migration;
pub use writer::Writer;
pub(crate) use writer::{Folder, is_finished};

use crate::{Disks, Epochs, Error, Handover, History, Result, Sealed, disks::committed_state};
use serde::{Deserialize, Serialize};
use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};
use stepwise_engine::{Applied, ApplyError, Runtimes, State};
use stepwise_state::{Disk, Scratch, Store, Writing};
use stepwise_types::{Block, Genesis, Hash, Header, Height, Receipts};

const MANIFEST: &str = "snapshot.json";
const FORMAT: u32 = 1;

/// The content of [`MANIFEST`].
#[derive(Serialize, Deserialize, PartialEq, Eq)]
struct Manifest {
    format: u32,
    /// The first block that it has whole. Releases before 0.8.0 saved none.
    #[serde(skip_serializing_if = "Option::is_none")]
    first_block: Option<Height>,
    chain_id: Hash,
    height: Height,
    state_root: Hash,
    ledger_root: Hash,
}

impl Manifest {
    fn of(state: &State, first_block: Option<Height>) -> Self {
        let header = state.header();
        Self {
            format: FORMAT,
            first_block,
            chain_id: *state.chain_id(),
            height: header.height,
            state_root: header.state_root(),
            ledger_root: header.ledger_root,
        }
    }

    fn read(dir: &Path) -> Result<Self> {
        let path = dir.join(MANIFEST);
        if !path.is_file() {
            let what = if dir.join(writer::UNFINISHED).exists() { "an unfinished" } else { "not a" };
            return Err(Error::Refused(format!("{} is {what} snapshot or genesis folder", dir.display())));
        }
        let damaged = |error| Error::Damaged(format!("{} is unreadable: {error}", path.display()));
        let json: serde_json::Value = serde_json::from_slice(&fs::read(&path)?).map_err(damaged)?;
        match json["format"].as_u64() {
            Some(format) if format != u64::from(FORMAT) => {
                Err(Error::Refused(format!("{} has format {format}, not {FORMAT}", path.display())))
            }
            _ => serde_json::from_value(json).map_err(damaged),
        }
    }
}

/// A finished snapshot, opened read-only.
pub struct Snapshot {
    dir: PathBuf,
    runtimes: Runtimes,
    store: Store,
    /// A scratch store for heavy blocks, after the state that it began with.
    staging: Option<(State, Store)>,
    history: History,
    state: State,
    finality: Option<Sealed>,
    handovers: Vec<Handover>,
    /// Whether the folder is of height 0, which needs no seal.
    is_founding: bool,
    /// Whether a home may share its files. One bad sector would take a backup along with its node.
    pub(crate) shares: bool,
}

impl Snapshot {
    /// Opens a snapshot and checks its header, window and seal. Pages are checked as they are read.
    pub fn open(dir: impl AsRef<Path>, runtimes: Runtimes) -> Result<Self> {
        let dir = dir.as_ref().to_owned();
        let manifest = Manifest::read(&dir)?;
        let disks = Disks::existing(&dir);
        let store = Store::open_read_only(disks.state)?;
        let history = History::open_read_only(disks.history.clone())?;
        let (tree, header) = committed_state(&store)?;
        let state = history.open_state(runtimes.clone(), tree, header)?;
        if manifest != Manifest::of(&state, manifest.first_block) {
            return Err(Error::Damaged(format!(
                "{MANIFEST} does not describe the state in {}",
                dir.display()
            )));
        }
        let (mut finality, mut handovers) = (None, Vec::new());
        if !state.genesis_document().validators.is_empty() {
            let epochs = crate::epochs::load(&*disks.history, state.genesis_document());
            let seal = history.seal(state.height())?;
            let epochs = epochs
                .and_then(|it| crate::epochs::through(&it, &state, seal.as_ref()))
                .map_err(Error::into_damage)?;
            finality = first_seal(&history, state.header(), &epochs)?;
            handovers.extend(epochs.handovers().cloned());
        }
        Ok(Self {
            is_founding: state.height() == 0,
            shares: state.height() == 0,
            dir,
            runtimes,
            store,
            staging: None,
            history,
            state,
            finality,
            handovers,
        })
    }

    /// Starts a snapshot with an empty store. `dir` may hold other things, such as `keys/`.
    pub fn create(dir: impl AsRef<Path>) -> Result<Writer> {
        Writer::empty(dir.as_ref())
    }

    /// The same, for homes that must each get a copy of their own.
    pub fn for_copies(self) -> Self {
        Self { shares: false, ..self }
    }

    /// The same, for a home that may share its files by hard links.
    pub fn for_links(self) -> Self {
        Self { shares: true, ..self }
    }

    /// Its folder.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// Its state.
    pub fn state(&self) -> &State {
        &self.state
    }

    /// The document that founded its chain.
    pub fn genesis(&self) -> &Genesis {
        self.state.genesis_document()
    }

    /// Its store, which refuses commits.
    pub fn store(&self) -> &Store {
        &self.store
    }

    /// The blocks around its height.
    pub fn history(&self) -> &History {
        &self.history
    }

    /// The checked seal of its block, or of a descendant. Height 0 has none.
    pub fn finality(&self) -> Option<&Sealed> {
        self.finality.as_ref()
    }

    /// The checked changes of validators that lead to that seal.
    pub fn handovers(&self) -> &[Handover] {
        &self.handovers
    }

    /// Reads every page and every block, and checks them against their hashes. `progress` gets the
    /// bytes of items checked since its last call.
    pub fn check(&self, progress: &(dyn Fn(u64) + Sync)) -> Result<()> {
        self.state.tree().check(progress)?;
        let written = fs::read(self.dir.join(writer::GENESIS))?;
        if serde_json::from_slice::<Genesis>(&written).ok().as_ref() != Some(self.genesis()) {
            return Err(Error::Damaged(format!("{} is not the state's genesis document", writer::GENESIS)));
        }
        let first = Manifest::read(&self.dir)?
            .first_block
            .or(self.history.first())
            .unwrap_or(Height::MAX)
            .min(self.state.height() + 1);
        for height in first..=self.history.last().unwrap_or(0) {
            self.history.result(height)?;
            self.history
                .block(height)?
                .ok_or_else(|| Error::Damaged(format!("block {height} is damaged")))?;
        }
        Ok(())
    }

    /// Gives [`Self::run`] an empty folder for the sweep of heavy blocks. No block may have run yet.
    pub fn stage_in(&mut self, folder: Arc<dyn Disk>) -> Result<()> {
        let store = Scratch::new(folder, Some(&self.store), Writing::Least)?.store;
        let (tree, header) = committed_state(&store)?;
        self.state = self.history.open_state(self.runtimes.clone(), tree, header)?;
        self.staging = Some((self.state.clone(), store));
        Ok(())
    }

    /// Runs the next block on its state, and gives the receipts. Its folder stays as it is, and no seal shows that block to be final.
    pub fn run(&mut self, block: &Block) -> Result<Receipts> {
        let mut draft = self.state.draft()?;
        if let Some((committed, store)) = &self.staging {
            draft = draft.stage_if_heavy(&block.header, committed, store)?;
        }
        let Applied { state, receipts, .. } = draft.apply(block).map_err(|error| match error {
            ApplyError::Fault(fault) => fault.into(),
            error => {
                Error::Refused(format!("block {} does not run on the snapshot: {error}", block.header.height))
            }
        })?;
        self.state = state;
        Ok(receipts)
    }

    /// Writes a new snapshot in `dir`: height 0 of the chain that `genesis` founds on these accounts.
    pub fn found(&self, dir: impl AsRef<Path>, genesis: &Genesis) -> Result<()> {
        self.check_founds(genesis)?;
        let writer = Writer::copying(dir.as_ref(), &self.store)?;
        let state = self.found_in(writer.store(), self.runtimes.clone(), genesis)?;
        writer.finish(&state)
    }

    /// Makes a save into `dir` start from this snapshot, so that it fetches and writes only what has changed.
    pub fn lend_to(&self, dir: impl AsRef<Path>) -> Result<()> {
        Writer::leave_based(dir.as_ref(), &self.store)
    }

    /// Checks that this is a finalized state of the chain that `genesis` founded, or its first accounts.
    pub fn check_restores(&self, genesis: &Genesis) -> Result<()> {
        if self.state.height() == 0 {
            return self.check_founds(genesis);
        }
        let (theirs, ours) = (*self.state.chain_id(), genesis.chain_id());
        if theirs != ours {
            return Err(Error::Refused(format!("the snapshot is of chain {theirs}, and the node of {ours}")));
        }
        if self.finality.is_none() && !self.is_founding {
            return Err(Error::Refused(
                "the snapshot has no seal, so it may not be a state of the chain".into(),
            ));
        }
        Ok(())
    }

    pub(crate) fn check_founds(&self, genesis: &Genesis) -> Result<()> {
        let header = self.state.header();
        let obstacle = if header.migration.phase.is_open() {
            "it is in the middle of a migration"
        } else if header.ledger_root != genesis.ledger_root {
            "the genesis document names other accounts"
        } else if header.code_hash != genesis.code_hash {
            "the genesis document names other code"
        } else {
            return Ok(());
        };
        Err(Error::Refused(format!("{} cannot found this chain: {obstacle}", self.dir.display())))
    }

    /// This snapshot's state in `copy`, a copy of its store. If `genesis` is another chain's, it is
    /// height 0 of that chain instead, on the same accounts.
    pub fn state_in(&self, copy: &Store, genesis: &Genesis) -> Result<State> {
        if genesis.chain_id() == *self.state.chain_id() {
            return self.history.open_state(
                self.runtimes.clone(),
                copy.latest().0,
                self.state.header().clone(),
            );
        }
        self.check_founds(genesis)?;
        self.found_in(copy, self.runtimes.clone(), genesis)
    }

    /// Founds a chain in `copy`, a copy of this snapshot's store.
    pub(crate) fn found_in(&self, copy: &Store, runtimes: Runtimes, genesis: &Genesis) -> Result<State> {
        let code = self.state.code(&genesis.code_hash)?;
        let code = code.ok_or_else(|| Error::Damaged("the snapshot lacks its own code".into()))?;
        Ok(State::genesis(runtimes, copy.latest().0, genesis, &code)?)
    }
}

/// The first seal at or after `header`, checked.
fn first_seal(history: &History, header: &Header, epochs: &Epochs) -> Result<Option<Sealed>> {
    let mut parent = header.parent;
    for height in header.height..=history.last().unwrap_or(0) {
        let (header, seal, _) = history.result(height)?;
        let is_final = |seal| epochs.verify(&header, seal);
        if header.parent != parent || !seal.as_ref().is_none_or(is_final) {
            return Err(Error::Damaged(format!("the snapshot's block {height} was not finalized")));
        }
        parent = header.hash();
        if let Some(seal) = seal {
            return Ok(Some(Sealed { header, seal }));
        }
    }
    Ok(None)
}
