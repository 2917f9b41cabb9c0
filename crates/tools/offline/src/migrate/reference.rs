//! The offline reference, and the scratch stores on which it and the engine run.

use crate::remote::Unusable;
use crate::{
    Converted, Error,
    folder::Folder,
    ledger::{large::large_accounts, parts::Rider, reader::Logic, scan::LEDGER},
    migrate::{
        changes::{self, Recounted},
        one_shot,
        prediction::{Prediction, stores_headers},
        totals::Sums,
    },
};
use std::sync::atomic::Ordering::Relaxed;
use stepwise_chain::Snapshot;
use stepwise_engine::{Applied, ApplyError, Draft, Replay, State};
use stepwise_inspect::Description;
use stepwise_state::{Range, Scratch, Tree, Writing};
use stepwise_types::{Block, Hash, Position};

/// The weight of the blocks whose changes may wait in memory for one commit.
const UNCOMMITTED_WEIGHT: u64 = 500_000_000;

/// What a block counts for at least.
const EMPTY_BLOCK_WEIGHT: u64 = UNCOMMITTED_WEIGHT / 64;

/// The reference keeps the cells once, and the engine has them in runs and merged. Sums take less than their parts.
const CELL_COPIES_PERCENT: u64 = 150;

/// A store in a subfolder of `scratch` that starts with a snapshot's state, and reads that where it is.
pub fn fork(snapshot: &Snapshot, scratch: &Folder, name: &str, writing: Writing) -> Result<Scratch, Error> {
    Ok(Scratch::new(scratch.disk(name)?, Some(snapshot.store()), writing)?)
}

/// About the room that a replay beside the reference takes: the hashes of both, and what calls change, which is mostly headers.
pub fn room_to_replay(snapshot: &Snapshot) -> u64 {
    let [headers, entries] = LEDGER.map(|range| snapshot.state().tree().totals(range).bytes);
    headers * 3 / 10 + entries / 24
}

/// What a migration under `logic` adds to that, on both sides. No store can make cells again, so it keeps them all.
pub fn room_to_convert(tree: &Tree, logic: &Logic) -> Result<u64, Error> {
    let headers = if stores_headers(tree, logic) { tree.totals(Range::Headers).bytes } else { 0 };
    let large = if logic.folds() { large_accounts(tree)? } else { Vec::new() };
    let sizes = large.iter().map(|key| tree.totals_under(Range::Entries, key).map(|it| it.bytes));
    // Both stores keep a folded large account whole, and its comparison has it in a file.
    Ok(3 * sizes.sum::<Result<u64, _>>()? + 2 * headers + logic.cell_bytes(tree)? * CELL_COPIES_PERCENT / 100)
}

/// A scratch store that commits only to bound memory.
pub struct Spill {
    scratch: Scratch,
    weight: u64,
}

impl Spill {
    pub fn new(scratch: Scratch) -> Self {
        Self { scratch, weight: 0 }
    }

    /// Runs a finalized block as a validator does.
    pub fn run(&mut self, state: &State, block: &Block) -> Result<State, Unusable> {
        Ok(self.apply(state.draft()?, block, &mut |_| ())?.state)
    }

    /// The same on a draft, with the whole result. `reached` is told now and then how far the sweep is.
    pub fn apply(
        &mut self,
        mut draft: Draft,
        block: &Block,
        reached: &mut dyn FnMut(&Position),
    ) -> Result<Applied, Unusable> {
        Prediction::of_next_block(&self.scratch, draft.parent(), Default::default())?;
        if draft.is_heavy(&block.header)
            || block.header.sweep_steps > 0 && block.header.weight > UNCOMMITTED_WEIGHT
        {
            self.scratch.store.commit(draft.parent().tree(), &[]).map_err(Error::from)?;
            draft.stage_steps(block.header.sweep_steps, &self.scratch.store, reached)?;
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
        next.state.position()?.iter().for_each(reached);
        Ok(next)
    }

    /// Notes that `block` led to `tree`.
    fn after(&mut self, block: &Block, tree: &Tree) -> Result<(), Error> {
        self.weight += block.header.weight.max(EMPTY_BLOCK_WEIGHT);
        if self.weight >= UNCOMMITTED_WEIGHT {
            self.scratch.store.commit(tree, &[])?;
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
    /// The tree that was built and its money, with the code that both converted and counted all of it, if one did.
    built: Option<(Tree, Sums, Hash)>,
}

impl Reference {
    /// Converts `accounts` under `logic`, for the blocks after `before`.
    pub fn build(
        before: &State,
        accounts: &Tree,
        logic: &Logic,
        scratch: &Folder,
        rider: Option<&Rider>,
    ) -> Result<(Self, Converted), Error> {
        let name = format!("reference-{}", before.height());
        let (scratch, prediction) = (
            Scratch::new(scratch.disk(&name)?, None, Writing::Least)?,
            Prediction::new(accounts, logic, Default::default())?,
        );
        scratch.predict_by(prediction.clone())?;
        prediction.is_certain.store(true, Relaxed);
        let (tree, converted) = one_shot::convert(accounts, logic, &scratch.store, rider)?;
        prediction.is_certain.store(false, Relaxed);
        scratch.store.commit(&tree, &[])?;
        let conversion = logic.migration.as_ref().filter(|_| converted.failing.count > 0);
        let is_first = before.system().open_migration().is_none()
            && before.system().layout <= logic.current.manifest().layout;
        let built = tree.detached().filter(|_| is_first && converted.failing.count == 0);
        let built = built.map(|tree| (tree, converted.totals.after.clone(), logic.current.hash()));
        let replay = Replay::new(before, tree, conversion.map(|(_, conversion)| conversion.clone()))?;
        Ok((Self { replay, spill: Spill::new(scratch), name, built }, converted))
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
    pub fn recount(&self, logic: &Logic) -> Result<(Hash, Sums), Error> {
        let changes = self.recount_changes(logic, None)?;
        changes.map_or_else(|| self.recount_all(logic, None), |it| Ok((it.root, it.money)))
    }

    /// The same by reading all of them.
    pub fn recount_all(&self, logic: &Logic, rider: Option<&Rider>) -> Result<(Hash, Sums), Error> {
        one_shot::recount(self.tree(), logic, rider)
    }

    /// The same by reading those that calls have changed, if that settles it.
    pub fn recount_changes(
        &self,
        logic: &Logic,
        description: Option<&Description>,
    ) -> Result<Option<Recounted>, Error> {
        match self.built.as_ref().filter(|(.., code)| *code == logic.current.hash()) {
            Some((built, money, _)) => changes::recount((built, money), self.tree(), logic, description),
            None => Ok(None),
        }
    }

    /// Gives back its disk space.
    pub fn discard(self, scratch: &Folder) -> Result<(), Error> {
        drop((self.replay, self.spill, self.built));
        scratch.remove(&self.name)
    }
}
