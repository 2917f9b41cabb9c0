//! One piece of the stager's work, and how far it may go.

use super::{
    Shelf,
    count::{Count, Counting},
    early::Room,
    frontier::{Frontier, Gap, can_count},
    job::{StagedTurn, Turns},
    merge::StagedMerge,
    retry::StagedRetry,
    stretch::{Converted, Stretch},
    table::Table,
    work::{RESERVE_BYTES, Work, left_to_migration},
};
use crate::{
    Cursor, Fault, Migration, State,
    item::{Item, account_key},
    migration::fold::Bookmark,
    migration::room::ledger_bytes,
    migration::unit::{Sums, Units, stored},
    records,
    registers::Filing,
    weight,
};
use rayon::prelude::*;
use std::sync::Arc;
use stepwise_state::{Base, Excerpt, Extent, Range, Seal, Tree};
use stepwise_types::{Height, limits::most_rewritten_bytes};

/// A piece writes about this much. One piece is under way at a time, so a commit never queues behind more.
const PIECE_BYTES: u64 = 8 << 20;

/// A piece weighs at most this many steps.
const PIECE_STEPS: u64 = 4;

/// Under a ceiling it stages what this many blocks may take. More would only have to be kept level.
const CEILING_BLOCKS: u64 = 3;

/// Staged work may always take this part of the ledger's size on disk, or the least. Beyond that it takes half of the room
/// that the migration does not need.
const LOOKAHEAD_PART: u64 = 5;
const LEAST_LOOKAHEAD_BYTES: u64 = 2 << 30;

/// The sums and the cells of staged units wait in memory, up to this much.
const MEMORY_BYTES: u64 = 256 << 20;

/// A count that has no room in the page cache leaves it each time it has written this much. Its merge then loses what the
/// kernel has read ahead in each run.
const CACHED_COUNT_BYTES: u64 = 64 << 20;

/// So many stretches are brought level side by side.
const REFRESHED_AT_ONCE: usize = 8;

/// Once this part of a stretch, and a few units more, have changed, converting it anew is cheaper than correcting it.
const REDONE_PART: u64 = 6;
const FEW_REDONE: u64 = 1024;

/// It is converted anew too once its corrections have taken as much disk as it did, if so many blocks are left before H.
const BLOCKS_TO_RENEW: u64 = 64;

/// It saves after an eighth of a slot's work, or so many steps. It waits as long again for each so many bytes of the index.
const SAVED_STEPS: u32 = 64;
const INDEX_BYTES: u64 = 1 << 20;

/// While a block waits, it saves so many times more seldom.
const HURRIED_SAVES: u64 = 16;

/// Giants that have no job yet are staged before anyone waits for them, in up to this part of the lookahead.
const GIANTS_PART: u64 = 3;

/// One call's work.
pub(super) struct Piece<'a> {
    pub work: &'a mut Work,
    pub units: Units<'a>,
    pub height: Height,
    pub held: Base,
    pub base: Tree,
    pub shelf: &'a Shelf,
    /// The least weight of a group.
    pub group_weight: u64,
    pub weight: u64,
    pub bytes: u64,
}

impl Piece<'_> {
    /// Brings the first of the `due` stretches level. That spares the block the work, and lets go of files that a commit
    /// has removed. `tree` is the base, with the tiles that the store has in memory.
    pub fn level(&mut self, tree: &Tree, due: &[usize], left: u64) -> Result<(), Fault> {
        // Reports and waiting blocks see only whole pieces, and levelling takes far longer for its weight than converting.
        let is_watched = left == 0 || self.work.block_waits;
        let most_weight = if is_watched { self.units.step_weight } else { self.most_weight() };
        let (units, mut lost) = (self.units, Vec::new());
        for batch in due.chunks(REFRESHED_AT_ONCE) {
            if self.weight >= most_weight || !lost.is_empty() {
                break;
            }
            let fresh = batch.par_iter().map(|index| {
                (units.give_way)();
                let stretch = &self.work.table.stretches[*index];
                let changes = stretch.changes(units.unit(), tree)?;
                let is_wasteful = left >= BLOCKS_TO_RENEW && stretch.bytes > 2 * stretch.first_bytes;
                if is_wasteful
                    || changes.units.len() as u64 > stretch.sums().visited / REDONE_PART + FEW_REDONE
                {
                    return Ok(None);
                }
                (units.give_way)();
                Stretch::clone(stretch).corrected(units, tree, changes).map(Some)
            });
            for (&index, fresh) in batch.iter().zip(fresh.collect::<Vec<Result<_, Fault>>>()) {
                // If the fault was not in the stretch's files or its base's, converting it anew meets that too.
                match fresh {
                    Ok(Some(fresh)) => {
                        let is_cold = self.work.table.cold().contains(&index);
                        if is_cold || left > 0 && fresh.redone() > 0 {
                            self.touch(&fresh);
                        }
                        self.work.spool.cache_branches(!is_cold);
                        self.work.table.stretches[index] = Arc::new(self.store_corrected(fresh)?);
                        self.work.spool.cache_branches(false);
                    }
                    Ok(None) | Err(_) => lost.push(index),
                }
            }
        }
        lost.sort();
        for index in lost.into_iter().rev() {
            let old = self.work.table.stretches.remove(index);
            let extent = Extent { until: old.until.as_deref(), ..Extent::from(old.range, old.from()) };
            let weight = 2 * old.sums().weight.max(units.step_weight);
            self.store(Converted::new(units, &(self.height, self.held.clone()), extent, weight)?)?;
        }
        self.flush()
    }

    fn store_corrected(&mut self, stretch: Stretch) -> Result<Stretch, Fault> {
        let mut stretch =
            Stretch { base: self.base.clone(), held: self.held.clone(), level_at: self.height, ..stretch };
        self.work.note_change(0);
        if let redone @ 1.. = stretch.redone() {
            let (bytes, seal) = self.write(&stretch.excerpt, &stretch.seal, redone * weight::RANDOM_WRITE)?;
            (stretch.bytes, stretch.seal) = (stretch.bytes + bytes, seal);
            stretch.groups.iter_mut().for_each(|group| group.redone = 0);
        }
        Ok(stretch)
    }

    /// Whether something must be staged before any levelling. The cursor stands until the open jobs have ended. And a block can
    /// level what it adopts, but has to wait for the steps that it needs.
    pub fn has_earlier_gap(&self, state: &State, migration: &Migration) -> Result<bool, Fault> {
        for key in migration.jobs.all().iter().map(|job| account_key(&job.account).0) {
            if Gap::in_job(&self.work.table, &key, records::bookmark(state.tree(), &key)?).is_some() {
                return Ok(true);
            }
        }
        if !self.work.is_awaited {
            return Ok(false);
        }
        let (table, rules) = (&self.work.table, state.next_system()?.rules());
        let frontier = Frontier::of(table, state.tree(), (migration, rules), self.units, u64::MAX)?;
        Ok(matches!(frontier.gap, Some(Gap::Turn { .. } | Gap::Stretch(_)))
            && frontier.steps(migration, self.units.step_weight) < self.work.owed)
    }

    /// Fills the first gaps, as far as the bounds allow. Says whether it did nothing.
    pub fn stage(&mut self, state: &State, migration: &Migration) -> Result<bool, Fault> {
        let most_weight = self.most_weight();
        let (mut is_idle, mut urgent, rules) = (true, None, state.next_system()?.rules());
        while self.weight < most_weight / 2 && self.bytes < PIECE_BYTES / 2 {
            let frontier =
                Frontier::of(&self.work.table, state.tree(), (migration, rules), self.units, u64::MAX)?;
            let steps = frontier.steps(migration, self.units.step_weight);
            // A block may be waiting for the first step, or for the last that are owed. So those are published at once.
            if is_idle && self.work.is_awaited {
                let is_near = |due: &u32| (1..=PIECE_STEPS).contains(&due.saturating_sub(steps).into());
                urgent = [1, self.work.owed].into_iter().find(is_near);
            }
            if urgent.is_some_and(|due| steps >= due) {
                break;
            }
            let has_room = self.has_room(state, migration, &frontier)?;
            let gap = match frontier.gap {
                gap @ Some(Gap::Turn { .. }) => gap,
                gap @ Some(_) if self.work.is_awaited => gap,
                gap => self.gap_in_giants(state)?.or(gap),
            };
            match gap.filter(|_| has_room) {
                None => break,
                Some(Gap::Stretch(cursor)) => {
                    let (range, from) = cursor.position().expect("a gap lies before the end");
                    self.stretch(
                        range,
                        from,
                        if urgent.is_some() { self.units.step_weight } else { most_weight },
                    )?;
                }
                Some(Gap::Retry(range, key)) => self.retry(range, key)?,
                Some(Gap::Count) => self.count(migration)?,
                Some(Gap::Merge(from)) => self.merge(from)?,
                Some(Gap::Turn { key, staged, from }) => {
                    let shadow = self.work.shadows.remove(&key);
                    let replay =
                        || staged.iter().try_fold(self.base.clone(), |tree, it| tree.overlaid(&it.excerpt));
                    let shadow = shadow.map_or_else(replay, Ok)?;
                    self.turn(shadow, key, staged, from)?;
                }
            }
            is_idle = false;
        }
        if urgent.is_some() {
            self.flush()?;
            // A report counts only what is saved.
            if !self.work.block_waits {
                self.save()?;
            }
        }
        Ok(is_idle)
    }

    /// The same before H. It leaves out the large accounts of a fold, since one call would void a job.
    pub fn stage_early(&mut self, migration: &Migration, room: &Room) -> Result<bool, Fault> {
        let (table, ceiling) = (&self.work.table, migration.ceiling);
        let staged = table.stretches_from(Range::Headers, &[]);
        let begun = self.work.following.as_ref().map(|it| &it.from[..]);
        let cursor = match (&self.work.tried, staged.last()) {
            (Some(lanes), _) => match table.gap_behind(lanes, &self.base, self.units, begun)? {
                Some(cursor) if ceiling == Default::default() => cursor,
                _ => return Ok(true),
            },
            (None, Some(last)) => self.units.unit().cursor_after(last.range, last.until.clone()),
            (None, None) => Cursor::Headers(Vec::new()),
        };
        let sums = || staged.iter().fold(Sums::default(), |sums, it| sums + it.sums());
        let is_wanted = ceiling
            .steps
            .is_none_or(|most| sums().weight / self.units.step_weight < u64::from(most) * CEILING_BLOCKS)
            && ceiling.items.is_none_or(|most| sums().visited < most.saturating_mul(CEILING_BLOCKS));
        let may_go_on =
            is_wanted && room.left() > 0 && table.memory() < MEMORY_BYTES && !table.has_too_many_failures();
        let Some((range, from)) = cursor.position().filter(|_| may_go_on) else {
            let counts = may_go_on && table.count.is_none() && can_count(migration, self.units);
            return if counts { self.count(migration).map(|()| false) } else { Ok(true) };
        };
        // A byte that is written weighs one unit at least.
        self.stretch(range, from, self.most_weight().min(room.left())).map(|()| false)
    }

    fn most_weight(&self) -> u64 {
        u64::from(self.work.piece_steps).clamp(1, PIECE_STEPS) * self.units.step_weight
    }

    fn gap_in_giants(&self, state: &State) -> Result<Option<Gap>, Fault> {
        let gap =
            |key: &Vec<u8>| Ok(Gap::in_job(&self.work.table, key, records::bookmark(state.tree(), key)?));
        self.work.giants.iter().map(gap).find_map(Result::transpose).transpose()
    }

    /// It rests only for lack of disk or memory, or far ahead of a ceiling.
    fn has_room(&self, state: &State, migration: &Migration, ahead: &Frontier) -> Result<bool, Fault> {
        let (table, steps) = (&self.work.table, u64::from(ahead.steps(migration, self.units.step_weight)));
        // Calls lighten staged steps. The next block needs the disk for the owed ones anyway.
        let owed = u64::from(self.work.owed);
        if steps < if self.work.block_waits { owed * 9 / 8 + PIECE_STEPS } else { owed } {
            return Ok(true);
        }
        let items = migration.ceiling.items.filter(|_| !migration.is_overdue(state.height() + 1));
        let is_wanted = migration.ceiling.steps.is_none_or(|most| steps < u64::from(most) * CEILING_BLOCKS)
            && items.is_none_or(|most| ahead.visited < most.saturating_mul(CEILING_BLOCKS));
        let (free, least) = (self.work.spool.free_bytes()?, lookahead_bytes(&self.base));
        // An account in demand goes before work that is staged already.
        let is_small = ahead.bytes < least && table.bytes() < 2 * least;
        let reserve = if is_small { RESERVE_BYTES } else { left_to_migration(&self.base) + table.bytes() };
        let has_memory = table.memory() < MEMORY_BYTES || matches!(ahead.gap, Some(Gap::Turn { .. }));
        // A near gap goes before all that is staged behind it.
        let is_near = ahead.bytes < least
            && matches!(&ahead.gap, Some(Gap::Stretch(cursor))
            if cursor.position().is_some_and(|(range, key)| table.passed(range, key) < table.stretches.len()));
        // Every node has the room for one block's chunk.
        let is_in_chunk = has_memory && table.bytes() < most_rewritten_bytes(ledger_bytes(&self.base));
        Ok(is_wanted && (is_in_chunk || free > RESERVE_BYTES && (is_near || has_memory && free > reserve)))
    }

    fn stretch(&mut self, range: Range, from: &[u8], most_weight: u64) -> Result<(), Fault> {
        // A byte weighs one unit when it is read, and one when it is written.
        let learned = self.work.piece_weight.filter(|(last, _)| *last == range);
        let weight = learned.map_or(2 * PIECE_BYTES, |(_, weight)| weight).clamp(1, most_weight);
        let (units, base) = (self.units, (self.height, self.held.clone()));
        let until = self.work.table.gap_at(range, from).until.map(<[u8]>::to_vec);
        let until = until.as_deref();
        let convert =
            |from: &[u8]| Converted::new(units, &base, Extent { until, ..Extent::from(range, from) }, weight);
        let fits = |it: &Converted| it.range == range && it.from == from && it.is_within(until);
        let converted = self.work.following.take().filter(fits).map_or_else(|| convert(from), Ok)?;
        // Storing keeps one core busy at most, so the others convert the next piece meanwhile. A fault in that
        // is ignored here, and reported when the piece is converted again.
        let next = converted.pass.next.clone().filter(|next| Some(&next[..]) != until);
        let (stored, following) = rayon::join(|| self.store(converted), || convert(&next?).ok());
        self.work.following = following;
        stored
    }

    fn store(&mut self, converted: Converted) -> Result<(), Fault> {
        let mut stretch = Stretch::new(self.units.unit(), converted, self.group_weight)?;
        let weight = stretch.sums().weight;
        (stretch.bytes, stretch.seal) = self.write(&stretch.excerpt, &Seal::default(), weight)?;
        stretch.first_bytes = stretch.bytes;
        let piece_weight = weight.saturating_mul(PIECE_BYTES) / stretch.bytes.max(1);
        self.work.piece_weight = Some((stretch.range, piece_weight));
        self.touch(&stretch);
        if stretch.range == Range::Entries && !self.work.table.cache.has_all(&self.base) {
            self.work.unwanted.include(&stretch.seal);
        }
        let place = self.work.table.passed(stretch.range, stretch.from());
        self.work.table.stretches.insert(place, Arc::new(stretch));
        Ok(())
    }

    fn touch(&mut self, stretch: &Stretch) {
        self.work.touched.extend((stretch.range == Range::Headers).then(|| stretch.from().to_vec()));
    }

    /// Goes on with the count of the new registers.
    fn count(&mut self, migration: &Migration) -> Result<(), Fault> {
        let Some(whole) = migration.whole() else { return Ok(()) };
        let base = (self.height, self.held.clone());
        let start = |table: &Table| Counting::new(self.units, (migration, whole), base, table.clone());
        let mut counting = self.work.counting.take().map_or_else(|| start(&self.work.table), Ok)?;
        let weight = counting.advance(self.units, self.most_weight())?;
        let part = counting.count.note.bytes / CACHED_COUNT_BYTES;
        self.write_count(&mut counting.count, weight.max(1))?;
        let is_due = counting.is_done() || counting.count.note.bytes / CACHED_COUNT_BYTES > part;
        if is_due && !self.work.table.cache.has_all(&self.base) {
            self.work.unwanted.include(&counting.count.seal);
        }
        match counting.is_done() {
            true => self.work.table.count = Some(Arc::new(counting.count)),
            false => self.work.counting = Some(counting),
        }
        Ok(())
    }

    /// Brings that count level if it is due, or drops it, and says whether it did either.
    pub fn level_count(&mut self, migration: &Migration, left: u64) -> Result<bool, Fault> {
        let (Work { table, counting, .. }, origin) = (&mut *self.work, self.shelf.origin.load_full());
        let has_use = |count: &Count| count.note.level_at + 1 < migration.enacted_at;
        let begun = table.count.as_deref().or(counting.as_ref().map(|it| &it.count));
        if self.height >= migration.enacted_at && !begun.is_some_and(has_use) {
            self.shelf.origin.store(None);
        }
        counting.take_if(|_| migration.whole().is_none());
        let is_lost = |whole| self.height >= migration.enacted_at && table.count_for(whole).is_none();
        let is_due =
            |count: &Arc<Count>| count.is_due(self.height, left) || migration.whole().is_none_or(is_lost);
        let Some(count) = table.count.clone().filter(is_due) else { return Ok(false) };
        let base = (self.height, self.held.clone());
        let follow = |whole| count.following(self.units, (migration, whole), &base, origin.as_deref());
        // If the fault was not in its files or its base's, counting anew meets that too.
        let level = migration.whole().and_then(|whole| follow(whole).ok()?);
        let written = level.map(|(mut count, weight)| self.write_count(&mut count, weight).map(|()| count));
        self.work.table.count = written.transpose()?.map(Arc::new);
        self.work.note_change(0);
        self.flush().map(|()| true)
    }

    fn write_count(&mut self, count: &mut Count, weight: u64) -> Result<(), Fault> {
        let (bytes, seal) = self.write(&count.excerpt, &count.seal, weight)?;
        (count.note.bytes, count.seal) = (count.note.bytes + bytes, seal);
        Ok(())
    }

    fn retry(&mut self, range: Range, key: Vec<u8>) -> Result<(), Fault> {
        (self.units.give_way)();
        let staged = StagedRetry::take(self.units, &self.base, range, &key)?;
        self.flush_last_piece()?;
        let weight = self.units.retry_weight(staged.weight);
        self.weight += weight;
        self.work.table.retries.insert(key, Arc::new(staged));
        self.work.note_change(weight);
        Ok(())
    }

    fn merge(&mut self, from: Filing) -> Result<(), Fault> {
        let mut shadow = self.work.merged.take();
        if shadow.is_none() {
            shadow = Some(self.base.clone());
            for staged in &self.work.table.merges {
                (self.units.give_way)();
                shadow = shadow.map(|tree| staged.on(&tree)).transpose()?.flatten();
            }
        }
        let Some(shadow) = shadow else {
            // Blocks have come to the same counts by other steps.
            self.work.table.merges.clear();
            return Ok(());
        };
        let mut staged = StagedMerge::take(&shadow, from, self.units.step_weight)?;
        (staged.bytes, staged.seal) = self.write(&staged.excerpt, &Seal::default(), staged.filed.weight)?;
        self.work.merged = Some(shadow.overlaid(&staged.excerpt)?);
        self.work.table.merges.push(Arc::new(staged));
        Ok(())
    }

    fn turn(
        &mut self,
        shadow: Tree,
        key: Vec<u8>,
        mut staged: Vec<Arc<StagedTurn>>,
        from: Bookmark,
    ) -> Result<(), Fault> {
        (self.units.give_way)();
        let (units, base, mut lead) = (self.units, self.base.clone(), std::mem::take(&mut self.work.lead));
        let turn = lead.beside(units, &base, (&key, &from), |ready| {
            let mut turn = StagedTurn::take(units, &shadow, &key, from.clone(), ready)?;
            // A block counts a turn as one step at most, and the rate of staging must agree.
            (turn.bytes, turn.seal) =
                self.write(&turn.excerpt, &Seal::default(), turn.weight.min(units.step_weight))?;
            Ok(turn)
        })?;
        self.work.lead = lead;
        if turn.next().is_some() {
            self.work.shadows.insert(key.clone(), shadow.overlaid(&turn.excerpt)?);
        }
        staged.push(turn);
        self.work.table.jobs.insert(key, Turns(staged));
        Ok(())
    }

    /// The device has had the last piece while this one was converted, so its sync hardly waits.
    fn flush_last_piece(&mut self) -> Result<(), Fault> {
        if self.weight == 0 { self.flush() } else { Ok(()) }
    }

    fn write(&mut self, excerpt: &Excerpt, earlier: &Seal, weight: u64) -> Result<(u64, Seal), Fault> {
        self.flush_last_piece()?;
        (self.units.give_way)();
        let (bytes, seal) = self.work.spool.write_after(excerpt, earlier, ledger_bytes(&self.base))?;
        (self.weight, self.bytes) = (self.weight + weight, self.bytes + bytes);
        self.work.note_change(weight);
        Ok((bytes, seal))
    }

    pub fn flush(&mut self) -> Result<(), Fault> {
        if !std::mem::replace(&mut self.work.is_published, true) {
            self.work.spool.sync()?;
            // A fault is for whoever needs those pages.
            let _ = self.work.table.uncache(&std::mem::take(&mut self.work.touched));
            std::mem::take(&mut self.work.unwanted).uncache();
            self.shelf.published.store(Arc::new(self.work.table.clone()));
        }
        let Work { keeping, piece_steps, index_bytes, block_waits, unsaved, .. } = *self.work;
        let steps = u64::from(piece_steps.min(SAVED_STEPS)) * (1 + index_bytes / INDEX_BYTES);
        let due = steps * if block_waits { HURRIED_SAVES } else { 1 } * self.units.step_weight;
        if keeping.is_none() || unsaved >= Some(due) { self.save() } else { Ok(()) }
    }

    /// Saves what is published, which is all.
    pub fn save(&mut self) -> Result<(), Fault> {
        if self.work.unsaved.take().is_some() && self.work.keeping.is_some() {
            (self.units.give_way)();
            self.work.index_bytes = self.work.table.save(&self.work.store, &self.base)?;
        }
        self.shelf.saved.store(self.shelf.published.load_full());
        Ok(())
    }
}

pub(super) fn giants(state: &State, base: &Tree, migration: &Migration) -> Result<Vec<Vec<u8>>, Fault> {
    let (mut room, mut giants) = (lookahead_bytes(base) / GIANTS_PART, Vec::new());
    for (key, totals) in state.giants()? {
        let is_old =
            Item::parse(Range::Headers, &key, &stored(base, Range::Headers, &key)?)?.layout == migration.from;
        if is_old && totals.bytes <= room && !records::is_parked(state.tree(), &key)? {
            room -= totals.bytes;
            giants.push(key);
        }
    }
    Ok(giants)
}

fn lookahead_bytes(tree: &Tree) -> u64 {
    (ledger_bytes(tree) / LOOKAHEAD_PART).max(LEAST_LOOKAHEAD_BYTES)
}
