//! The offline reference, and the scratch stores on which it and the engine run.

use crate::remote::Unusable;
use crate::{
    Converted, Error,
    folder::Folder,
    ledger::reader::Logic,
    meter::Meter,
    migrate::{one_shot, totals::Sums},
};
use stepwise_chain::Snapshot;
use stepwise_engine::{Applied, ApplyError, Draft, Replay, State};
use stepwise_state::{Store, Tree};
use stepwise_types::{Block, Hash};

/// The weight of the blocks whose changes may wait in memory for one commit.
const UNCOMMITTED_WEIGHT: u64 = 500_000_000;

/// What a block counts for at least.
const EMPTY_BLOCK_WEIGHT: u64 = UNCOMMITTED_WEIGHT / 64;

/// Copies a snapshot's store into a subfolder of `scratch`.
pub fn copy(snapshot: &Snapshot, scratch: &Folder, name: &str) -> Result<Store, Error> {
    let disk = scratch.disk(name)?;
    let _meter = Meter::copying(snapshot.store().disk_bytes(), vec![scratch.path().join(name)]);
    snapshot.store().copy_to(disk.clone())?;
    Ok(Store::open(disk)?)
}

/// A scratch store that commits only to bound memory.
pub struct Spill {
    store: Store,
    weight: u64,
}

impl Spill {
    pub fn new(store: Store) -> Self {
        Self { store, weight: 0 }
    }

    /// Runs a finalized block as a validator does.
    pub fn run(&mut self, state: &State, block: &Block) -> Result<State, Unusable> {
        Ok(self.apply(state.draft()?, block)?.state)
    }

    /// The same on a draft, with the whole result.
    pub fn apply(&mut self, mut draft: Draft, block: &Block) -> Result<Applied, Unusable> {
        if draft.is_heavy(&block.header) {
            self.store.commit(draft.parent().tree(), &[]).map_err(Error::from)?;
            draft.stage_steps(block.header.sweep_steps, &self.store)?;
        }
        let next = match draft.apply(block) {
            Ok(applied) => applied,
            Err(ApplyError::Fault(fault)) => return Err(fault.into()),
            Err(error) => {
                return Err(Unusable::False(format!(
                    "block {} is sealed but wrong: {error}",
                    block.header.height
                )));
            }
        };
        self.after(block, next.state.tree())?;
        Ok(next)
    }

    /// Notes that `block` led to `tree`.
    fn after(&mut self, block: &Block, tree: &Tree) -> Result<(), Error> {
        self.weight += block.header.weight.max(EMPTY_BLOCK_WEIGHT);
        if self.weight >= UNCOMMITTED_WEIGHT {
            self.store.commit(tree, &[])?;
            self.weight = 0;
        }
        Ok(())
    }
}

/// The accounts as the offline migration has them: converted in one shot, then changed only by calls.
pub struct Reference {
    replay: Replay,
    spill: Spill,
    /// Its subfolder of the scratch folder.
    name: String,
}

impl Reference {
    /// Converts `accounts` under `logic`, for the blocks after `before`.
    pub fn build(
        before: &State,
        accounts: &Tree,
        logic: &Logic,
        scratch: &Folder,
    ) -> Result<(Self, Converted), Error> {
        let name = format!("reference-{}", before.height());
        let store = Store::create(scratch.disk(&name)?)?;
        let (tree, converted) = one_shot::convert(accounts, logic, &store)?;
        store.commit(&tree, &[])?;
        let conversion = logic.migration.as_ref().filter(|_| converted.failing.count > 0);
        let replay = Replay::new(before, tree, conversion.map(|(_, conversion)| conversion.clone()))?;
        Ok((Self { replay, spill: Spill::new(store), name }, converted))
    }

    pub fn tree(&self) -> &Tree {
        self.replay.tree()
    }

    /// Runs a block's calls. The inner error says how their receipts differ from the block's.
    pub fn apply(
        &mut self,
        block: &Block,
        runtime: &stepwise_vm::Runtime,
    ) -> Result<Result<(), String>, Error> {
        match self.replay.apply(block, runtime) {
            Ok(()) => self.spill.after(block, self.replay.tree()).map(Ok),
            Err(ApplyError::Fault(fault)) => Err(fault.into()),
            Err(ApplyError::Invalid(reason)) => Ok(Err(reason)),
            Err(other) => Ok(Err(other.to_string())),
        }
    }

    /// The ledger root and the money, recomputed from the items alone.
    pub fn recount(&self, runtime: &stepwise_vm::Runtime) -> Result<(Hash, Sums), Error> {
        one_shot::recount(self.tree(), runtime)
    }

    /// Gives back its disk space.
    pub fn discard(self, scratch: &Folder) -> Result<(), Error> {
        drop((self.replay, self.spill));
        scratch.remove(&self.name)
    }
}
