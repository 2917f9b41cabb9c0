//! All that is staged at one moment, and how a step adopts from it.

use super::{
    cached::CacheRoom,
    count::Count,
    job::{StagedTurn, Turns},
    merge::StagedMerge,
    retry::StagedRetry,
    stretch::{Cut, Stretch, UNLIMITED},
};
use crate::{
    Fault, Migration, Ownership, System,
    migration::fold::{Bookmark, Turn, small_weight},
    migration::unit::{Left, Pass, Sums, Unit, Units},
    registers::{Filed, Filing},
};
use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use std::{collections::BTreeMap, sync::Arc};
use stepwise_state::{Extent, Limit, Range, Seal, Tree};
use stepwise_types::{Hash, Height};

/// Everything apart from a unit's bytes that decides what becomes of it, or what it weighs.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Terms {
    enacted_at: Height,
    old_code: Hash,
    converters: Vec<Hash>,
    reversible: u64,
    definers: [Vec<Hash>; 2],
    ownership: Ownership,
    protocol: u32,
    step_weight: u64,
}

/// Staged work under one set of terms. A published table never changes.
#[derive(Clone, Default)]
pub(crate) struct Table {
    pub(super) terms: Option<Terms>,
    /// The steps that the node staged in a slot, if it had timed any.
    pub(super) rate: Option<u32>,
    pub(super) cache: CacheRoom,
    /// Whether the sweep stood still when the stager last saw it.
    pub(super) is_paused: bool,
    /// In the order of the sweep. There is a gap where one was lost.
    pub(super) stretches: Vec<Arc<Stretch>>,
    /// By the key of the account's header.
    pub(super) jobs: BTreeMap<Vec<u8>, Turns>,
    /// Each starts where the one before ends.
    pub(super) merges: Vec<Arc<StagedMerge>>,
    /// The new registers, if they are built whole.
    pub(super) count: Option<Arc<Count>>,
    /// By the key of the parked unit.
    pub(super) retries: BTreeMap<Vec<u8>, Arc<StagedRetry>>,
}

/// What a block's steps have taken from the stager. No result depends on it.
#[derive(Clone, Default)]
pub(crate) struct Adopted {
    pub weight: u64,
    pub seal: Seal,
    /// The key of the last account that was staged as small, and that calls have made large since. Its turns are the
    /// correction of that work: they cost a small account's conversion, and a fraction of what those calls weighed.
    pub grown: Option<Vec<u8>>,
}

impl Terms {
    /// Those of the open migration.
    pub fn of(system: &System, step_weight: u64) -> Option<Self> {
        system.open_migration().map(|migration| Self {
            enacted_at: migration.enacted_at,
            old_code: migration.old_code,
            converters: migration.converters.clone(),
            reversible: migration.reversible as u64,
            definers: migration.definers.clone(),
            ownership: migration.ownership.clone(),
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
            all.add(self.piece(units, &all.tree, Extent::from(range, &from), limit, adopted)?);
        }
        Ok(all)
    }

    /// The start of that pass over an extent that is not empty: all that is staged in a row, or one step that is not.
    pub fn piece(
        &self,
        units: Units<'_>,
        tree: &Tree,
        extent: Extent<'_>,
        limit: Limit,
        adopted: &mut Adopted,
    ) -> Result<Pass, Fault> {
        self.splice(units, tree, extent, limit, adopted).map(Ok).unwrap_or_else(|| {
            let spoiled_until = self.stretches_in(extent).next().and_then(|it| it.until.as_deref());
            let extent = Extent { until: extent.until.into_iter().chain(spoiled_until).min(), ..extent };
            units.pass(tree, extent, Limit { weight: limit.weight.min(units.step_weight), ..limit })
        })
    }

    /// Brings the stretches level with `tree` on all cores, joins them, and lays them over it at once.
    pub fn splice(
        &self,
        units: Units<'_>,
        tree: &Tree,
        extent: Extent<'_>,
        limit: Limit,
        adopted: &mut Adopted,
    ) -> Option<Pass> {
        // Only the first knows its limit beforehand. The others count if they fit whole.
        let (mut stretches, mut room) = (self.stretches_in(extent), limit);
        let first = stretches.next()?;
        room = first.sums_of(first.group_of(extent.from)..first.groups.len()).leave(room);
        let later = stretches.take_while(|stretch| {
            room = stretch.sums().leave(room);
            !room.is_spent()
        });
        let later = later.map(|stretch| (stretch, Extent { from: stretch.from(), ..extent }, UNLIMITED));
        let planned = Vec::from_iter([(first, extent, limit)].into_iter().chain(later));
        let cuts = planned.par_iter().map(|(stretch, extent, limit)| {
            if_intact(&stretch.seal, || stretch.cut(units, tree, *extent, *limit).map(Some))
        });

        let (mut taken, mut seal, mut room) = (Vec::<Cut>::new(), Seal::default(), limit);
        for (cut, (stretch, extent, _)) in cuts.collect::<Vec<_>>().into_iter().zip(&planned) {
            let Some(cut) = cut else { break };
            room = cut.pass.sums.leave(room);
            if taken
                .last()
                .is_some_and(|last| room.is_spent() || last.pass.next.as_deref() != Some(extent.from))
            {
                break;
            }
            seal.include(&stretch.seal);
            taken.push(cut);
        }
        let pass = adopted.from(&seal, || {
            let joined = taken.into_par_iter().map(Ok).try_reduce_with(Cut::followed_by).transpose()?;
            joined
                .map(|Cut { excerpt, pass }| Ok(Pass { tree: tree.overlaid(&excerpt)?, ..pass }))
                .transpose()
        })?;
        adopted.weight += pass.sums.weight;
        Some(pass)
    }

    /// The units of `extent` that are staged as left in the old layout. Blocks may have converted some since.
    pub fn left_in<'a>(&'a self, extent: Extent<'a>) -> impl Iterator<Item = &'a Left> {
        let left = self.stretches_in(extent).flat_map(|stretch| &stretch.left);
        left.filter(move |it| {
            extent.from <= &it.key[..] && extent.until.is_none_or(|until| &it.key[..] < until)
        })
    }

    /// Whether the unit with this key is staged.
    pub fn has_unit(&self, range: Range, key: &[u8]) -> bool {
        !self.stretches_from(range, key).is_empty()
    }

    /// Whether the group at the start of `extent` had old units when it was last level, if it is staged. It comes after the
    /// key at which that group ends, or else the first that had some.
    pub fn like_groups<'a>(&'a self, extent: Extent<'a>) -> Option<(Option<&'a [u8]>, bool)> {
        let mut end = None;
        for stretch in self.stretches_in(extent) {
            let first = if end.is_none() { stretch.group_of(extent.from) } else { 0 };
            for group in first..stretch.groups.len() {
                let has_left = stretch.left.iter().any(|left| stretch.group_of(&left.key) == group);
                if has_left || stretch.groups[group].sums.replaced > 0 {
                    return Some(end.map_or((stretch.edge(group + 1), true), |end| (end, false)));
                }
                end = Some(stretch.edge(group + 1));
            }
        }
        end.map(|end| (end, false))
    }

    /// Whether any parked unit is staged. The stager takes them in order.
    pub fn has_retries(&self) -> bool {
        !self.retries.is_empty()
    }

    /// The same as [`Self::pass`] for the one parked unit at which `extent` starts.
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
        let staged = self.fitting_turn(units, (key, bookmark), limit)?;
        let turn = adopted.from(&staged.seal, || staged.on(tree).map(Some))?;
        adopted.weight += turn.weight.min(units.step_weight);
        Some(turn)
    }

    /// Whether it is.
    pub fn has_turn(&self, units: Units<'_>, job: (&[u8], &Bookmark), limit: Limit) -> bool {
        self.fitting_turn(units, job, limit).is_some()
    }

    fn fitting_turn(
        &self,
        units: Units<'_>,
        (key, bookmark): (&[u8], &Bookmark),
        limit: Limit,
    ) -> Option<&Arc<StagedTurn>> {
        self.turns(key, bookmark).first().filter(|it| it.fits(limit, units.step_weight))
    }

    /// Takes the next step of the merge of runs, if it is staged.
    pub fn merge(
        &self,
        tree: &mut Tree,
        migration: &mut Migration,
        limit: Limit,
        adopted: &mut Adopted,
    ) -> Option<Filed> {
        let staged = self.fitting_merge(migration, limit)?;
        *tree = adopted.from(&staged.seal, || staged.on(tree))?;
        migration.filing = Some(staged.to.clone());
        adopted.weight += staged.filed.weight;
        Some(Filed { bytes: 0, ..staged.filed })
    }

    /// Whether it is.
    pub fn has_merge(&self, migration: &Migration, limit: Limit) -> bool {
        self.fitting_merge(migration, limit).is_some()
    }

    fn fitting_merge(&self, migration: &Migration, limit: Limit) -> Option<&Arc<StagedMerge>> {
        let step_weight = self.terms.as_ref()?.step_weight;
        let next = self.merges_from(migration.merging(step_weight)?).first();
        next.filter(|it| limit.weight == step_weight && it.filed.visited <= limit.items)
    }

    /// The turns of the account with this key, from a bookmark on.
    pub(super) fn turns(&self, key: &[u8], bookmark: &Bookmark) -> &[Arc<StagedTurn>] {
        self.jobs.get(key).map_or(&[], |turns| turns.from(bookmark))
    }

    /// The steps of the merge from this point on.
    pub(super) fn merges_from(&self, filing: &Filing) -> &[Arc<StagedMerge>] {
        &self.merges
            [self.merges.iter().position(|merge| merge.from == *filing).unwrap_or(self.merges.len())..]
    }

    /// The stretches in a row from the one that has this position on.
    pub(super) fn stretches_from(&self, range: Range, key: &[u8]) -> &[Arc<Stretch>] {
        let ahead = &self.stretches[self.passed(range, key)..];
        let has_key = ahead.first().is_some_and(|first| (first.range, first.from()) <= (range, key));
        let follows = |last: &Arc<Stretch>, next: &Arc<Stretch>| match &last.until {
            Some(until) => (last.range, &until[..]) == (next.range, next.from()),
            None => next.from().is_empty(),
        };
        ahead.chunk_by(follows).next().filter(|_| has_key).unwrap_or_default()
    }

    /// How many stretches end at this position or before it.
    pub(super) fn passed(&self, range: Range, key: &[u8]) -> usize {
        let ends = |it: &Stretch| it.until.as_deref().is_some_and(|until| until <= key);
        self.stretches.partition_point(|it| it.range < range || it.range == range && ends(it))
    }

    /// The keys from this position, which no stretch has, up to the next that one has.
    pub(super) fn gap_at<'a>(&'a self, range: Range, key: &'a [u8]) -> Extent<'a> {
        let next = self.stretches.get(self.passed(range, key)).filter(|it| it.range == range);
        Extent { until: next.map(|it| it.from()), ..Extent::from(range, key) }
    }

    /// Whether its terms differ from these in the step's weight alone, as after a change of the block time.
    pub(super) fn has_other_step(&self, terms: &Terms) -> bool {
        let is_other =
            |own: &Terms| own != terms && *own == Terms { step_weight: own.step_weight, ..terms.clone() };
        self.terms.as_ref().is_some_and(is_other)
    }

    /// The part that holds under such terms too.
    ///
    /// A step caps what a unit weighs, and in a fold it may decide which accounts are large. So a stretch stays if neither
    /// step caps even a group of it, and both have the same large accounts. Turns and merges end with their step.
    pub(super) fn at_step_of(&self, terms: Terms, unit: Unit) -> Self {
        let (old, new) = (self.terms.as_ref().map_or(0, |own| own.step_weight), terms.step_weight);
        let empty = Self { terms: Some(terms), cache: self.cache, ..Self::default() };
        if unit == Unit::Account && small_weight(old) != small_weight(new) {
            return empty;
        }
        let is_uncapped = |it: &&Arc<Stretch>| it.groups.iter().all(|group| group.sums.weight < old.min(new));
        let stretches = self.stretches.iter().filter(is_uncapped).cloned().collect();
        Self { stretches, count: self.count.clone(), ..empty }
    }

    /// The part whose files are as they were written.
    pub(super) fn intact(&self) -> Self {
        let mut table = self.clone();
        table.stretches.retain(|it| it.seal.check().is_ok());
        for Turns(turns) in table.jobs.values_mut() {
            turns.truncate(turns.iter().take_while(|it| it.seal.check().is_ok()).count());
        }
        table.count.take_if(|it| it.seal.check().is_err());
        table.merges.truncate(self.merges.iter().take_while(|it| it.seal.check().is_ok()).count());
        table
    }

    /// What it takes on disk.
    pub(super) fn bytes(&self) -> u64 {
        self.written().map(|(bytes, _)| bytes).sum()
    }

    /// About the memory that its stretches take.
    pub(super) fn memory(&self) -> u64 {
        self.stretches.iter().map(|stretch| stretch.memory()).sum()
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
            .chain(self.count.iter().map(|count| (count.note.bytes, &count.seal)))
    }

    /// The stretches in a row that have keys of `extent`, from the one that has its first.
    fn stretches_in<'a>(&'a self, extent: Extent<'a>) -> impl Iterator<Item = &'a Stretch> {
        let Extent { range, from, until, .. } = extent;
        let is_inside = move |it: &&Stretch| it.range == range && until.is_none_or(|until| it.from() < until);
        self.stretches_from(range, from).iter().map(Arc::as_ref).take_while(is_inside)
    }
}

impl Adopted {
    /// Whether the account with this key is the one that has [grown](Self::grown).
    pub fn has_grown(&self, key: &[u8]) -> bool {
        self.grown.as_deref() == Some(key)
    }

    /// Takes something from intact files.
    pub fn from<T>(&mut self, seal: &Seal, take: impl FnOnce() -> Result<Option<T>, Fault>) -> Option<T> {
        if_intact(seal, take).inspect(|_| self.seal.include(seal))
    }
}

/// A fault only spoils the files: if it was not theirs, the plain sweep meets it too.
fn if_intact<T>(seal: &Seal, take: impl FnOnce() -> Result<Option<T>, Fault>) -> Option<T> {
    seal.check().ok()?;
    take().inspect_err(|_| seal.spoil()).ok()?
}
