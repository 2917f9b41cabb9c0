//! A block's sweep from protocol 6 on: a *chunk* that ends at a [`Position`] which the block names.
//!
//! The state fixes the order of all work: a parked unit to retry, a large account's turn, the unit under the cursor, a step
//! on registers. Each weighs a step at most, and is allowed or not by the sums over those before it. A chunk is any start
//! of that order. So its result depends on its end alone, and not on the moves in which a node gets there: one splice of
//! staged work, or a conversion of one step after another.

use crate::{
    Cursor, Fault, Job, Migration, Unfolded,
    item::{Item, account_key},
    migration::handovers::Handovers,
    migration::stager::Adopted,
    migration::sweep::{Stage, Sweep, broken},
    migration::unit::{Left, Pass},
    records,
    registers::{Completed, Filing, Whole, complete, most_cells},
    weight,
};
use std::sync::Arc;
use stepwise_state::{Extent, Limit, MAX_KEY_BYTES, Range, Spans, Tree};
use stepwise_types::{Hash, Leg, Phase, Position, limits::MAX_PARKED};
use stepwise_vm::abi::{Register, RegisterKind};

/// Adopting staged work takes a block one unit of its weight for so many units of conversion.
const STAGED_PER_UNIT: u64 = 32;

/// Work that the block does itself is so many times as dear.
pub(crate) const IN_BLOCK: u64 = 64;

/// So is staged work whose cells the block stores as a run.
const WITH_CELLS: u64 = 24;

/// A turn, and a step of a merge, is a splice of its own. It costs what so many staged steps do.
const SPLICE_STEPS: u64 = 2;

/// Where a move ends, unless the rules end it sooner.
#[derive(Clone, Copy)]
pub(crate) struct Aim<'a> {
    pub end: &'a Position,
    /// It starts nothing once the chunk has so many steps,
    pub steps: u32,
    /// or so much [`Stage::adoption_weight`].
    pub adoption: u64,
    /// Whether it goes on when no old item is left, since a block has.
    pub is_named: bool,
    /// Whether it ends before the first work that is not staged.
    pub only_adopts: bool,
}

/// What comes next.
enum Next {
    Retry,
    Turn(Job),
    Units,
    Registers,
    Filing,
}

impl<'a> Aim<'a> {
    /// A leader's, which may end anywhere up to `end`.
    pub fn towards(end: &'a Position, steps: u32) -> Self {
        Self { end, steps, adoption: u64::MAX, is_named: false, only_adopts: false }
    }

    /// The end that a block names.
    pub fn at(end: &'a Position) -> Self {
        Self { is_named: true, ..Self::towards(end, u32::MAX) }
    }
}

impl Stage {
    /// What its chunk takes of the block weight: half at most.
    pub fn adoption_weight(&self) -> u64 {
        self.burden / STAGED_PER_UNIT
    }
}

impl Sweep<'_> {
    /// Whether the chunk of `stage` can grow.
    pub fn can_extend(&self, stage: &Stage, aim: Aim<'_>) -> bool {
        self.next(stage, aim).is_some()
    }

    /// Whether the stager has done the start of this work, just as the block must do it.
    fn is_staged(&self, stage: &Stage, next: &Next, limit: Limit) -> bool {
        let (Self { staged, units, .. }, Stage { tree, system, .. }) = (self, stage);
        let Some(migration) = system.open_migration() else { return false };
        match next {
            Next::Retry => staged.has_retries(),
            Next::Turn(job) => {
                let (key, limit) = (account_key(&job.account).0, self.limit_of_turn(stage, job, limit));
                records::bookmark(tree, &key).is_ok_and(|from| staged.has_turn(*units, (&key, &from), limit))
            }
            Next::Units => {
                migration.cursor.position().is_some_and(|(range, key)| staged.has_unit(range, key))
            }
            Next::Registers => migration.whole().is_some_and(|whole| staged.count_for(whole).is_some()),
            Next::Filing => staged.has_merge(migration, Limit { weight: units.step_weight, ..limit }),
        }
    }

    /// The chunk of `before`, grown as far as `aim` and the rules allow.
    pub fn extend(&self, before: &Stage, aim: Aim<'_>) -> Result<Stage, Fault> {
        let (mut stage, step_weight) = (before.reopened(), self.units.step_weight);
        while let Some((next, limit)) = self.next(&stage, aim) {
            let (earlier, weight, price) = (stage.tree.clone(), stage.weight, self.price(&stage, &next));
            let until = aim.end.key_on_leg_of(&stage.position);
            let unstaged = weight - stage.adopted.weight;
            let is_splice = matches!(next, Next::Turn(_) | Next::Filing);
            match next {
                Next::Retry => {
                    let from = stage.migration().retry.take().unwrap_or_default();
                    self.retry_parked(&mut stage, &from, until, limit)?;
                }
                Next::Turn(job) => self.work_on(&mut stage, job, limit)?,
                Next::Units => self.pass_units(&mut stage, until, limit)?,
                Next::Registers => self.complete_registers(&mut stage, aim.end, limit)?,
                Next::Filing => {
                    stage.store_cells()?;
                    stage.has_begun_filing = true;
                    self.file(&mut stage, Limit { weight: step_weight, ..limit })?;
                    let excess = stage.weight.saturating_sub(weight + step_weight);
                    (stage.weight, stage.adopted.weight) =
                        (stage.weight - excess, stage.adopted.weight.saturating_sub(excess));
                }
            }
            self.list_handovers(&mut stage, &earlier)?;
            stage.burden += price * if is_splice { step_weight } else { stage.weight - weight };
            stage.steps = (stage.weight / step_weight).clamp(1, u32::MAX.into()) as u32;
            stage.locate()?;
            // A staged file was damaged just now.
            if aim.only_adopts && stage.weight - stage.adopted.weight > unstaged {
                break;
            }
        }
        Ok(stage)
    }

    /// What the block's calls start from, if its chunk is that of `stage`.
    pub fn closed<'s>(&self, stage: &'s Stage) -> Result<&'s Stage, Fault> {
        if let Some(closed) = stage.closed.get() {
            return Ok(closed);
        }
        let mut closed = stage.reopened();
        closed.store_cells()?;
        closed.migration().settle(self.height);
        Ok(stage.closed.get_or_init(|| Arc::new(closed)))
    }

    /// The work that comes next, and how much of it is allowed. The phase is still that of the block's start.
    fn next(&self, stage: &Stage, aim: Aim<'_>) -> Option<(Next, Limit)> {
        let migration = stage.system.open_migration()?;
        let Migration { progress, ceiling, filing, retry, .. } = migration;
        let is_running = progress.phase == Phase::Migrating && migration.pause.is_none();
        let sweeps = stage.sweeps(self.units.unit()) && (is_running || progress.phase != Phase::Migrating);
        let job = migration.jobs.all().first().filter(|job| job.is_demanded || sweeps && is_running);
        let next = match job {
            _ if sweeps && retry.is_some() => Next::Retry,
            Some(job) => Next::Turn(job.clone()),
            None if !sweeps => return None,
            None if migration.cursor != Cursor::End || progress.remaining > 0 => Next::Units,
            None if !migration.is_filing() => return None,
            None if migration.whole().is_some() => Next::Registers,
            None => Next::Filing,
        };
        let is_useful =
            progress.remaining > 0 || if progress.parked > 0 { retry.is_some() } else { filing.is_some() };

        let (step_weight, price) = (self.units.step_weight, self.price(stage, &next));
        let steps = ceiling.steps.unwrap_or(u32::MAX).min(aim.steps);
        // The last piece of work may weigh a step, and must fit too.
        let allowed = (stage.system.allowance(self.units.unit()) + 1).saturating_sub(price * step_weight);
        let burden = allowed.min(aim.adoption.saturating_mul(STAGED_PER_UNIT)).saturating_sub(stage.burden);
        let limit = Limit {
            weight: step_weight
                .saturating_mul(steps.into())
                .saturating_sub(stage.weight)
                .min(burden.div_ceil(price)),
            items: ceiling.items.map_or(u64::MAX, |most| most.saturating_sub(stage.visited)),
        };
        let is_wanted = stage.position < *aim.end && limit.weight > 0 && (is_useful || aim.is_named);
        (is_wanted && (!aim.only_adopts || self.is_staged(stage, &next, limit))).then_some((next, limit))
    }

    /// How many times as dear as staged work this is for the block.
    fn price(&self, stage: &Stage, next: &Next) -> u64 {
        let Self { units, .. } = self;
        let merges = |it: &Migration| stage.has_begun_filing && it.merging(units.step_weight).is_some();
        match next {
            Next::Registers => 1,
            Next::Turn(_) => SPLICE_STEPS,
            Next::Filing if stage.system.open_migration().is_some_and(merges) => SPLICE_STEPS,
            Next::Retry | Next::Filing => IN_BLOCK,
            Next::Units if Handovers::of(units.conversion, &stage.tree, units.step_weight).is_some() => {
                IN_BLOCK
            }
            Next::Units => {
                let is_in_entries = stage.position.leg == Leg::Entries;
                let is_fed =
                    |it: &Register| !is_in_entries || it.is_of_entries() || it.kind == RegisterKind::Pot;
                if units.conversion.makes_runs && units.conversion.plan().built.iter().any(is_fed) {
                    WITH_CELLS
                } else {
                    1
                }
            }
        }
    }

    /// Stores the new registers' true cells towards `end`, from the stager's count or else from the records.
    fn complete_registers(&self, stage: &mut Stage, end: &Position, limit: Limit) -> Result<(), Fault> {
        let (tree, conversion) = (stage.tree.clone(), self.units.conversion);
        let whole = stage.migration().whole().cloned().unwrap_or_default();
        let until =
            end.key_on_leg_of(&stage.migration().in_filing(&tree)).filter(|it| it.len() <= MAX_KEY_BYTES);
        let built = conversion.built_keys();
        let keys = built.and(&Spans::between(&whole.next, until));
        let take = |count: &Tree| complete(&tree, (count, &built), (&whole.next, until), limit);
        let staged = self.staged.count_for(&whole).and_then(|count| {
            let completed = stage.adopted.from(&count.seal, || take(&count.on(&tree, &keys)?).map(Some))?;
            stage.adopted.weight += completed.weight;
            Some(completed)
        });
        let counted = || take(&conversion.lowest_cells(&tree, &keys, most_cells(limit).saturating_add(1))?);
        let Completed { mut tree, next, weight, visited } = staged.map_or_else(counted, Ok)?;
        let migration = stage.migration();
        migration.filing =
            Some(Filing { whole: next.map(|next| Whole { next, ..whole }), ..Filing::default() });
        if migration.whole().is_none() {
            // It ends the filing at once, unless something is to be deleted.
            migration.file(&conversion.plan(), &mut tree, Limit { weight: 0, items: 0 })?;
        }
        (stage.tree, stage.has_begun_filing) = (tree, true);
        (stage.weight, stage.visited) = (stage.weight + weight, stage.visited + visited);
        Ok(())
    }

    /// Moves the cursor towards `until`, over all that is staged or one step that is not.
    fn pass_units(&self, stage: &mut Stage, until: Option<&[u8]>, limit: Limit) -> Result<(), Fault> {
        let (tree, cursor) = (stage.tree.clone(), stage.migration().cursor.clone());
        let (range, from) = cursor.position().ok_or_else(|| broken("old items lie behind the cursor"))?;
        let extent = Extent { until, ..Extent::from(range, from) };
        // Calls may add items ahead of the cursor faster than the ceiling lets it pass them.
        let is_overdue = stage.migration().is_overdue(self.height);
        if is_overdue && let (weight @ 1.., next) = self.skip(&tree, extent, limit, &mut stage.adopted)? {
            stage.weight += weight;
            stage.migration().cursor = self.cursor_at(extent, next);
            return Ok(());
        }

        let (mut stop, adopted) = (first_stop(&tree, self.staged.left_in(extent))?, stage.adopted.clone());
        let pass = loop {
            let after = stop.as_ref().map(|key| [key, &[0][..]].concat());
            stage.adopted = adopted.clone();
            let extent = Extent { until: after.as_deref().or(until), ..extent };
            let pass = self.staged.piece(self.units, &tree, extent, limit, &mut stage.adopted)?;
            match first_stop(&tree, pass.left.iter())? {
                found @ Some(_) if found != stop => stop = found,
                _ => break pass,
            }
        };
        let Pass { sums, left, next, .. } = &pass;
        stage.migration().cursor = match left.last().filter(|last| last.why == Unfolded::Large) {
            // The stager must know this key beforehand, whatever calls add behind the account.
            Some(large) => self.units.unit().cursor_past(&large.key),
            None => self.cursor_at(extent, next.clone()),
        };
        stage.weight += sums.weight;
        stage.visited += if is_overdue { sums.replaced + left.len() as u64 } else { sums.visited };
        self.take(stage, range, pass)
    }

    /// The weight of some new items at the start of `extent`, and the key after them. Of what is staged it reads only an edge.
    fn skip(
        &self,
        tree: &Tree,
        extent: Extent<'_>,
        limit: Limit,
        adopted: &mut Adopted,
    ) -> Result<(u64, Option<Vec<u8>>), Fault> {
        let Some((end, has_old)) = self.staged.like_groups(extent) else {
            return self.scan_new(tree, extent, limit);
        };
        let extent = Extent { until: extent.until.into_iter().chain(end).min(), ..extent };
        let (limit, mut taken) = (Limit { items: u64::MAX, ..limit }, adopted.clone());
        let pass =
            (!has_old).then(|| self.staged.splice(self.units, tree, extent, limit, &mut taken)).flatten();
        if let Some(pass) = pass.filter(|it| it.sums.replaced == 0 && it.left.is_empty()) {
            *adopted = taken;
            return Ok((pass.sums.weight, pass.next));
        }
        self.scan_new(tree, extent, limit)
            .inspect(|(weight, _)| adopted.weight += weight * u64::from(has_old))
    }

    /// The same by reading them all.
    fn scan_new(
        &self,
        tree: &Tree,
        extent: Extent<'_>,
        limit: Limit,
    ) -> Result<(u64, Option<Vec<u8>>), Fault> {
        let (mut spent, mut next) = (0, None);
        tree.scan::<Fault>(extent.range, extent.from, |key, value| {
            let is_new = Item::parse(extent.range, key, value)?.layout == self.units.conversion.to();
            if is_new && spent < limit.weight && extent.until.is_none_or(|until| key < until) {
                spent += weight::of_scan(key, value).min(self.units.step_weight);
            } else {
                next = Some(key.to_vec());
            }
            Ok(next.is_none())
        })?;
        Ok((spent, next))
    }

    /// The cursor after a pass over `extent` that stopped before `next`. It keeps to the extent's end if that could be a key.
    fn cursor_at(&self, Extent { range, until, .. }: Extent<'_>, next: Option<Vec<u8>>) -> Cursor {
        // A fold divides the entries at the same key, so it must not lie inside an account.
        let is_key = |key: &&[u8]| match range {
            Range::Headers => key.len() == size_of::<Hash>(),
            _ => key.len() <= MAX_KEY_BYTES,
        };
        let end = until.filter(is_key).filter(|until| next.as_deref().is_none_or(|next| *until < next));
        self.units.unit().cursor_after(range, end.map(<[u8]>::to_vec).or(next))
    }
}

/// The first of these units after which other work comes: a large account, or the failure that pauses the sweep.
fn first_stop<'a>(tree: &Tree, left: impl Iterator<Item = &'a Left>) -> Result<Option<Vec<u8>>, Fault> {
    let mut parked = None;
    for Left { key, why } in left {
        if *why != Unfolded::Large {
            let stored = || {
                records::parked(tree, &[]).take(MAX_PARKED as usize).try_fold(0, |n, it| it.map(|_| n + 1))
            };
            parked = Some(parked.map_or_else(stored, Ok)? + 1);
        }
        if *why == Unfolded::Large || parked > Some(MAX_PARKED) {
            return Ok(Some(key.clone()));
        }
    }
    Ok(None)
}
