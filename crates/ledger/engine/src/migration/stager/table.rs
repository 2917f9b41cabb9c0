//! All that is staged at one moment, and how a step adopts from it.

use super::{job::Turns, merge::StagedMerge, retry::StagedRetry, stretch::Stretch};
use crate::{
    Fault, Migration, System,
    migration::fold::{Bookmark, Turn},
    migration::unit::{Pass, Sums, Units},
    registers::{Filed, Filing},
};
use std::{collections::BTreeMap, sync::Arc};
use stepwise_state::{Extent, Limit, Range, Seal, Tree};
use stepwise_types::{Hash, Height};

/// Everything apart from a unit's bytes that decides what becomes of it.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Terms {
    enacted_at: Height,
    old_code: Hash,
    converters: Vec<Hash>,
    protocol: u32,
    step_weight: u64,
}

/// Staged work under one set of terms. A published table never changes.
#[derive(Clone, Default)]
pub(crate) struct Table {
    pub(super) terms: Option<Terms>,
    /// Each starts where the one before ends.
    pub(super) stretches: Vec<Arc<Stretch>>,
    /// By the key of the account's header.
    pub(super) jobs: BTreeMap<Vec<u8>, Turns>,
    /// Each starts where the one before ends.
    pub(super) merges: Vec<Arc<StagedMerge>>,
    /// By the key of the parked unit.
    pub(super) retries: BTreeMap<Vec<u8>, Arc<StagedRetry>>,
}

/// What a block's steps have taken from the stager. No result depends on it.
#[derive(Clone, Default)]
pub(crate) struct Adopted {
    pub weight: u64,
    pub seal: Seal,
}

impl Terms {
    /// Those of the open migration.
    pub fn of(system: &System, step_weight: u64) -> Option<Self> {
        system.open_migration().map(|migration| Self {
            enacted_at: migration.enacted_at,
            old_code: migration.old_code,
            converters: migration.converters.clone(),
            protocol: system.rules().version,
            step_weight,
        })
    }
}

impl Table {
    /// Gives what [`Units::pass`] does, and converts only what is not staged.
    pub fn pass(
        &self,
        units: Units<'_>,
        tree: &Tree,
        (range, from): (Range, &[u8]),
        limit: Limit,
        adopted: &mut Adopted,
    ) -> Result<Pass, Fault> {
        let (tree, next, sums) = (tree.clone(), Some(from.to_vec()), Sums::default());
        let mut all = Pass {
            tree,
            next,
            sums,
            left: Vec::new(),
            bytes: 0,
            marks: Vec::new(),
            cells: Default::default(),
        };
        while let limit = all.sums.leave(limit)
            && !limit.is_spent()
            && let Some(from) = all.next.take()
        {
            let convert =
                |until| units.pass(&all.tree, Extent { until, ..Extent::from(range, &from) }, limit);
            let pass = match self.stretch_at(range, &from) {
                None => convert(None)?,
                Some(stretch) => {
                    match adopted.from(&stretch.seal, || stretch.pass(units, &all.tree, &from, limit)) {
                        Some(pass) => {
                            adopted.weight += pass.sums.weight;
                            pass
                        }
                        None => convert(stretch.until.as_deref())?,
                    }
                }
            };
            (all.tree, all.next, all.sums) = (pass.tree, pass.next, all.sums + pass.sums);
            all.left.extend(pass.left);
            all.cells.add(pass.cells);
            all.bytes += pass.bytes;
        }
        Ok(all)
    }

    /// The same for the one parked unit at which `extent` starts.
    pub fn retry(
        &self,
        units: Units<'_>,
        tree: &Tree,
        extent: Extent<'_>,
        limit: Limit,
        adopted: &mut Adopted,
    ) -> Result<Pass, Fault> {
        let limit = Limit { items: 1, ..limit };
        let Some(staged) = self.retries.get(extent.from) else { return units.pass(tree, extent, limit) };
        staged
            .pass(units, tree, extent, limit)
            .inspect(|pass| adopted.weight += units.retry_weight(pass.sums.weight))
    }

    /// The turn that the job on the account with this key takes from `bookmark`, if it is staged.
    pub fn turn(
        &self,
        units: Units<'_>,
        tree: &Tree,
        (key, bookmark): (&[u8], &Bookmark),
        limit: Limit,
        adopted: &mut Adopted,
    ) -> Option<Turn> {
        let staged =
            self.jobs.get(key)?.from(bookmark).first().filter(|it| it.fits(limit, units.step_weight))?;
        let turn = adopted.from(&staged.seal, || staged.on(tree).map(Some))?;
        adopted.weight += turn.weight.min(units.step_weight);
        Some(turn)
    }

    /// Takes the next step of the merge of runs, if it is staged.
    pub fn merge(
        &self,
        tree: &mut Tree,
        migration: &mut Migration,
        limit: Limit,
        adopted: &mut Adopted,
    ) -> Option<Filed> {
        let step_weight = self.terms.as_ref()?.step_weight;
        let staged = self
            .merges_from(migration.merging(step_weight)?)
            .first()
            .filter(|it| limit.weight == step_weight && it.filed.visited <= limit.items)?;
        *tree = adopted.from(&staged.seal, || staged.on(tree))?;
        migration.filing = Some(staged.to.clone());
        adopted.weight += staged.filed.weight;
        Some(Filed { bytes: 0, ..staged.filed })
    }

    /// The steps of the merge from this point on.
    pub(super) fn merges_from(&self, filing: &Filing) -> &[Arc<StagedMerge>] {
        &self.merges
            [self.merges.iter().position(|merge| merge.from == *filing).unwrap_or(self.merges.len())..]
    }

    /// The stretches from the one that has this position on.
    pub(super) fn stretches_from(&self, range: Range, key: &[u8]) -> &[Arc<Stretch>] {
        let started = self.stretches.partition_point(|it| (it.range, it.from()) <= (range, key));
        let has_key = |it: &Stretch| it.range == range && it.until.as_deref().is_none_or(|until| key < until);
        let first = started.checked_sub(1).filter(|index| has_key(&self.stretches[*index]));
        &self.stretches[first.unwrap_or(self.stretches.len())..]
    }

    /// What it takes on disk.
    pub(super) fn bytes(&self) -> u64 {
        self.written().map(|(bytes, _)| bytes).sum()
    }

    /// The memory that its cells take.
    pub(super) fn cell_bytes(&self) -> u64 {
        self.stretches.iter().flat_map(|stretch| &stretch.cells).map(|part| part.bytes()).sum()
    }

    /// All its files.
    pub(super) fn seal(&self) -> Seal {
        let mut all = Seal::default();
        self.written().for_each(|(_, seal)| all.include(seal));
        all
    }

    fn written(&self) -> impl Iterator<Item = (u64, &Seal)> {
        let turns = self.jobs.values().flat_map(|turns| &turns.0).map(|turn| (turn.bytes, &turn.seal));
        self.stretches
            .iter()
            .map(|stretch| (stretch.bytes, &stretch.seal))
            .chain(turns)
            .chain(self.merges.iter().map(|merge| (merge.bytes, &merge.seal)))
    }

    fn stretch_at(&self, range: Range, key: &[u8]) -> Option<&Stretch> {
        self.stretches_from(range, key).first().map(Arc::as_ref)
    }
}

impl Adopted {
    /// Takes something from intact files. A fault only spoils them: if it was not theirs, the plain sweep
    /// meets it too.
    fn from<T>(&mut self, seal: &Seal, take: impl FnOnce() -> Result<Option<T>, Fault>) -> Option<T> {
        seal.check().ok()?;
        take().inspect_err(|_| seal.spoil()).ok()?.inspect(|_| self.seal.include(seal))
    }
}
