//! A block's sweep from protocol 6 on: a *chunk* that ends at a [`Position`] which the block names.
//!
//! The state fixes the [order](super::order) of all work. Each piece weighs a step at most, and is allowed or not by the
//! sums over those before it. A chunk is any start of that order. So its result depends on its end alone, and not on the
//! moves in which a node gets there: one splice of staged work, or a conversion of one step after another.

use crate::{
    Cursor, Fault, Unfolded,
    item::{Item, account_key},
    migration::order::{Next, Work},
    migration::stager::Adopted,
    migration::sweep::{Stage, Sweep, broken},
    migration::unit::{Left, Pass},
    records,
    registers::{CELLS_PER_ITEM, Completed, Filing, Whole, complete},
    weight,
};
use std::sync::Arc;
use stepwise_state::{Extent, Limit, MAX_KEY_BYTES, Range, Spans, Tree};
use stepwise_types::{Hash, Position, limits::MAX_PARKED};

/// Where a move ends, unless the rules end it sooner.
#[derive(Clone, Copy)]
pub(crate) struct Aim<'a> {
    pub end: &'a Position,
    /// It starts nothing once the chunk has so many steps,
    pub steps: u32,
    /// or so much [`Stage::adoption_weight`].
    pub adoption: u64,
    /// It starts no turn of a large account once the chunk's turns weigh so many steps.
    pub turns: u32,
    /// Whether it goes on when no old item is left, since a block has.
    pub is_named: bool,
    /// Whether it ends before the first work that is not staged.
    pub only_adopts: bool,
}

impl<'a> Aim<'a> {
    /// A leader's, which may end anywhere up to `end`.
    pub fn towards(end: &'a Position, steps: u32) -> Self {
        Self { end, steps, adoption: u64::MAX, turns: u32::MAX, is_named: false, only_adopts: false }
    }

    /// The end that a block names.
    pub fn at(end: &'a Position) -> Self {
        Self { is_named: true, ..Self::towards(end, u32::MAX) }
    }
}

impl Sweep<'_> {
    /// Whether the chunk of `stage` can grow.
    pub fn can_extend(&self, stage: &Stage, aim: Aim<'_>) -> bool {
        self.next(stage, aim).is_some()
    }

    /// Whether the stager has done the start of this work, just as the block must do it.
    pub(super) fn is_staged(&self, stage: &Stage, work: &Work, limit: Limit) -> bool {
        let (Self { staged, units, .. }, Stage { tree, system, .. }) = (self, stage);
        let Some(migration) = system.open_migration() else { return false };
        match work {
            Work::Retry => staged.has_retries(),
            Work::Turn(job) => {
                let (key, limit) = (account_key(&job.account).0, self.limit_of_turn(stage, job, limit));
                let has_turn = |from| staged.has_turn(*units, (&key, &from), limit);
                stage.adopted.has_grown(&key) || records::bookmark(tree, &key).is_ok_and(has_turn)
            }
            Work::Units => {
                migration.cursor.position().is_some_and(|(range, key)| staged.has_unit(range, key))
            }
            Work::Registers => migration.whole().is_some_and(|whole| staged.count_for(whole).is_some()),
            Work::Filing => staged.has_merge(migration, Limit { weight: units.step_weight, ..limit }),
        }
    }

    /// The chunk of `before`, grown as far as `aim` and the rules allow.
    pub fn extend(&self, before: &Stage, aim: Aim<'_>) -> Result<Stage, Fault> {
        let (mut stage, step_weight) = (before.reopened(), self.units.step_weight);
        while let Some(Next { work, price, limit }) = self.next(&stage, aim) {
            let (earlier, weight) = (stage.tree.clone(), stage.weight);
            let until = aim.end.key_on_leg_of(&stage.position);
            let unstaged = weight - stage.adopted.weight;
            let is_splice = matches!(work, Work::Turn(_) | Work::Filing);
            match work {
                Work::Retry => self.retry_parked(&mut stage, until, limit)?,
                Work::Turn(job) => self.work_on(&mut stage, job, limit)?,
                Work::Units => self.pass_units(&mut stage, until, limit)?,
                Work::Registers => self.complete_registers(&mut stage, aim.end, limit)?,
                Work::Filing => {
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

    /// Stores the new registers' true cells towards `end`, from the stager's count or else from the records.
    fn complete_registers(&self, stage: &mut Stage, end: &Position, limit: Limit) -> Result<(), Fault> {
        let (tree, conversion) = (stage.tree.clone(), self.units.conversion);
        let whole = stage.migration().whole().cloned().unwrap_or_default();
        let until =
            end.key_on_leg_of(&stage.migration().in_filing(&tree)).filter(|it| it.len() <= MAX_KEY_BYTES);
        let built = conversion.built_keys();
        let keys = built.and(&Spans::between(&whole.next, until));
        // It ends with the cell that spends its weight.
        let by_items = limit.items.saturating_mul(CELLS_PER_ITEM) - stage.uncounted_cells;
        let most = limit.weight.div_ceil(weight::MERGED_CELL).min(by_items);
        let take = |count: &Tree| complete(&tree, (count, &built), (&whole.next, until), most);
        let staged = self.staged.count_for(&whole).and_then(|count| {
            let completed = stage.adopted.from(&count.seal, || take(&count.on(&tree, &keys)?).map(Some))?;
            stage.adopted.weight += completed.cells * weight::MERGED_CELL;
            Some(completed)
        });
        let counted = || take(&conversion.lowest_cells(&tree, &keys, most + 1)?);
        let Completed { mut tree, next, cells } = staged.map_or_else(counted, Ok)?;
        stage.weight += cells * weight::MERGED_CELL;
        // The cells of a block are rounded up to items once, when the last is complete.
        let uncounted = stage.uncounted_cells + cells + if next.is_none() { CELLS_PER_ITEM - 1 } else { 0 };
        stage.visited += uncounted / CELLS_PER_ITEM;
        stage.uncounted_cells = uncounted % CELLS_PER_ITEM;
        let migration = stage.migration();
        migration.filing =
            Some(Filing { whole: next.map(|next| Whole { next, ..whole }), ..Filing::default() });
        if migration.whole().is_none() {
            // It ends the filing at once, unless something is to be deleted.
            migration.file(&conversion.plan(), &mut tree, Limit { weight: 0, items: 0 })?;
        }
        (stage.tree, stage.has_begun_filing) = (tree, true);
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
        let large = left.last().filter(|last| last.why == Unfolded::Large);
        if let Some(Left { key, why }) = large
            && stage.adopted.weight > adopted.weight
            && !self.staged.left_in(extent).any(|known| (&known.key, &known.why) == (key, why))
        {
            stage.adopted.grown = Some(key.clone());
        }
        stage.migration().cursor = match large {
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
