//! The stager's own side: what it does next, and how far it may go.

use super::{
    Worked,
    frontier::{Frontier, Gap},
    job::{Lead, StagedTurn, Turns},
    merge::StagedMerge,
    retry::StagedRetry,
    stretch::{Converted, Stretch},
    table::{Table, Terms},
};
use crate::{
    Fault, Migration, State,
    item::{Item, account_key},
    migration::fold::Bookmark,
    migration::unit::{Unit, Units, stored},
    records,
    registers::Filing,
    room_to_migrate, weight,
};
use rayon::prelude::*;
use std::{collections::BTreeMap, sync::Arc};
use stepwise_state::{Excerpt, Range, Seal, Spool, Store, Tree};
use stepwise_types::{Height, Phase};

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

/// The sums, the corrections and the cells of staged units wait in memory, up to this much.
const MEMORY_BYTES: u64 = 256 << 20;

/// So many stretches are brought level side by side.
const REFRESHED_AT_ONCE: usize = 8;

/// It leaves this much of the device to the commits.
const RESERVE_BYTES: u64 = 512 << 20;

/// Corrections stay in memory. Once this part of a stretch, and a few units more, have changed, it is staged anew.
const REDONE_PART: u64 = 16;
const FEW_REDONE: u64 = 1024;

/// Giants that have no job yet are staged before anyone waits for them, in up to this part of the lookahead.
const GIANTS_PART: u64 = 3;

pub(super) struct Work {
    spool: Spool,
    /// With what is not synced yet.
    pub table: Table,
    /// Whether the next steps go first, since a block waits for them or they are owed.
    pub is_awaited: bool,
    /// As in [`super::Stager::set_owed`].
    pub owed: u32,
    /// As in [`super::Stager::set_piece_steps`].
    pub piece_steps: u32,
    /// As in [`super::Stager::set_awaited`].
    pub block_waits: bool,
    is_published: bool,
    /// The height of the state that it works on, and its ledger.
    base: Option<(Height, Tree)>,
    /// How many stretches, from the first, still have an earlier base.
    stale: usize,
    /// The range of the last stretch, and the weight that would have made a piece of it.
    piece_weight: Option<(Range, u64)>,
    /// What follows the last stretch, and the height of its base. It outlives one commit, since a stretch may have an earlier base.
    following: Option<(Height, Converted)>,
    /// The keys of the giants that the base has yet to convert.
    giants: Vec<Vec<u8>>,
    /// For a job, the base with its staged turns.
    shadows: BTreeMap<Vec<u8>, Tree>,
    lead: Lead,
    /// The base with the staged steps of the merge.
    merged: Option<Tree>,
}

impl Work {
    pub fn new(store: &Store, terms: Option<Terms>) -> Result<Self, Fault> {
        Ok(Self {
            spool: store.spool()?,
            table: Table { terms, ..Table::default() },
            is_awaited: false,
            owed: 0,
            piece_steps: u32::MAX,
            block_waits: false,
            is_published: false,
            base: None,
            stale: 0,
            piece_weight: None,
            following: None,
            giants: Vec::new(),
            shadows: BTreeMap::new(),
            lead: Lead::default(),
            merged: None,
        })
    }

    pub fn piece(
        &mut self,
        state: &State,
        migration: &Migration,
        units: Units<'_>,
        publish: &(dyn Fn(&Table) + Sync),
    ) -> Result<Worked, Fault> {
        self.spool.check()?;
        if self.base.as_ref().is_none_or(|(height, _)| *height < state.height()) {
            let Some(base) = state.tree().detached() else { return Ok(Worked::Idle) };
            let has_giants = units.unit() == Unit::Account && migration.progress.phase == Phase::Migrating;
            self.giants = if has_giants { giants(state, &base, migration)? } else { Vec::new() };
            self.forget_passed(state, migration)?;
            self.following.take_if(|(height, _)| *height + 1 < state.height());
            (self.base, self.stale) = (Some((state.height(), base)), self.table.stretches.len());
        }
        let Some((_, base)) = self.base.clone().filter(|(height, _)| *height == state.height()) else {
            return Ok(Worked::Idle);
        };
        let mut piece = Piece { work: self, units, base, publish, weight: 0, bytes: 0 };
        let is_idle = if piece.work.stale > 0 { piece.refresh()? } else { piece.stage(state, migration)? };
        // An earlier base would keep removed files on the disk for as long as the stager rests.
        piece.work.following.take_if(|(height, _)| is_idle && *height < state.height());
        Ok(if is_idle { Worked::Idle } else { Worked::Piece { weight: piece.weight, bytes: piece.bytes } })
    }

    /// Drops what blocks have passed, and all stretches while the sweep stands still.
    fn forget_passed(&mut self, state: &State, migration: &Migration) -> Result<(), Fault> {
        let position = migration.cursor.position().filter(|_| migration.progress.phase == Phase::Migrating);
        let mut stretches =
            position.map_or(&[][..], |(range, key)| self.table.stretches_from(range, key)).to_vec();
        if let Some((first, (_, key))) = stretches.first_mut().zip(position) {
            *first = Arc::new(first.part(first.group_of(key)..first.groups.len()));
        }
        let open = migration.jobs.all().iter().map(|job| account_key(&job.account).0.to_vec());
        let coming = stretches.iter().flat_map(|stretch| &stretch.left).map(|left| left.key.clone());
        self.table.retries.retain(|key, _| migration.retry.as_ref().is_some_and(|from| key >= from));
        let coming = coming.chain(self.table.retries.keys().cloned());
        let mut jobs = BTreeMap::new();
        for (key, turns) in
            open.chain(coming).chain(self.giants.clone()).filter_map(|key| self.table.jobs.remove_entry(&key))
        {
            let turns = Turns(turns.from(&records::bookmark(state.tree(), &key)?).to_vec());
            jobs.insert(key, turns);
        }
        (self.table.stretches, self.table.jobs, self.is_published) = (stretches, jobs, false);
        self.table.merges = migration
            .merging(state.params().step_weight)
            .map_or(&[][..], |filing| self.table.merges_from(filing))
            .to_vec();
        self.merged = None;
        self.shadows.clear();
        self.lead = Lead::default();
        Ok(())
    }
}

/// One call's work.
struct Piece<'a> {
    work: &'a mut Work,
    units: Units<'a>,
    base: Tree,
    publish: &'a (dyn Fn(&Table) + Sync),
    weight: u64,
    bytes: u64,
}

impl Piece<'_> {
    /// Brings stretches up to date. That spares the block the work, and lets go of files that a commit has
    /// removed. It starts with the last, since the next block is already at the first.
    fn refresh(&mut self) -> Result<bool, Fault> {
        while self.work.stale > 0 && self.weight < self.units.step_weight {
            let (end, stretches) = (self.work.stale, &mut self.work.table.stretches);
            self.work.stale = end.saturating_sub(REFRESHED_AT_ONCE);
            let fresh = stretches[self.work.stale..end].par_iter().map(|stretch| {
                (self.units.give_way)();
                Stretch::clone(stretch).rebased(self.units, &self.base)
            });
            let fresh = fresh.collect::<Result<Vec<_>, Fault>>()?;
            for (index, fresh) in (self.work.stale..end).zip(fresh).rev() {
                let redone = fresh.as_ref().map_or(0, |it| it.redone() - stretches[index].redone());
                self.weight += redone * weight::RANDOM_WRITE;
                match fresh.filter(|it| it.redone() <= it.sums().visited / REDONE_PART + FEW_REDONE) {
                    Some(fresh) => stretches[index] = Arc::new(fresh),
                    None => stretches.truncate(index),
                }
            }
        }
        self.work.is_published = false;
        self.flush()?;
        Ok(false)
    }

    /// Fills the first gaps, as far as the bounds allow. Says whether it did nothing.
    fn stage(&mut self, state: &State, migration: &Migration) -> Result<bool, Fault> {
        let most_weight = u64::from(self.work.piece_steps).clamp(1, PIECE_STEPS) * self.units.step_weight;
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
        if is_idle || urgent.is_some() {
            self.flush()?;
        }
        Ok(is_idle)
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
        let reserve = if is_small { 0 } else { room_to_migrate(ledger_bytes(&self.base)) + table.bytes() };
        let has_memory = table.memory() < MEMORY_BYTES || matches!(ahead.gap, Some(Gap::Turn { .. }));
        Ok(is_wanted && has_memory && free > RESERVE_BYTES + reserve)
    }

    fn stretch(&mut self, range: Range, from: &[u8], most_weight: u64) -> Result<(), Fault> {
        // A byte weighs one unit when it is read, and one when it is written.
        let learned = self.work.piece_weight.filter(|(last, _)| *last == range);
        let weight = learned.map_or(2 * PIECE_BYTES, |(_, weight)| weight).clamp(1, most_weight);
        let (units, base) = (self.units, self.base.clone());
        let convert = |from: &[u8]| Converted::new(units, &base, range, from, weight);
        let following =
            self.work.following.take().map(|(_, it)| it).filter(|it| it.range == range && it.from == from);
        let converted = following.map_or_else(|| convert(from), Ok)?;
        // Storing keeps one core busy at most, so the others convert the next piece meanwhile. A fault in that
        // is ignored here, and reported when the piece is converted again.
        let next = converted.pass.next.clone();
        let (stored, following) = rayon::join(|| self.store(converted), || convert(&next?).ok());
        self.work.following = self.work.base.as_ref().map(|(height, _)| *height).zip(following);
        stored
    }

    fn store(&mut self, converted: Converted) -> Result<(), Fault> {
        let mut stretch = Stretch::new(self.units.unit(), converted)?;
        let weight = stretch.sums().weight;
        (stretch.bytes, stretch.seal) = self.write(&stretch.excerpt, weight)?;
        let piece_weight = weight.saturating_mul(PIECE_BYTES) / stretch.bytes.max(1);
        self.work.piece_weight = Some((stretch.range, piece_weight));
        self.work.table.stretches.push(Arc::new(stretch));
        Ok(())
    }

    fn retry(&mut self, range: Range, key: Vec<u8>) -> Result<(), Fault> {
        (self.units.give_way)();
        let staged = StagedRetry::take(self.units, &self.base, range, &key)?;
        self.flush_last_piece()?;
        self.weight += self.units.retry_weight(staged.weight);
        self.work.table.retries.insert(key, Arc::new(staged));
        self.work.is_published = false;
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
        (staged.bytes, staged.seal) = self.write(&staged.excerpt, staged.filed.weight)?;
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
            (turn.bytes, turn.seal) = self.write(&turn.excerpt, turn.weight.min(units.step_weight))?;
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

    fn write(&mut self, excerpt: &Excerpt, weight: u64) -> Result<(u64, Seal), Fault> {
        self.flush_last_piece()?;
        (self.units.give_way)();
        let (bytes, seal) = self.work.spool.write(excerpt, ledger_bytes(&self.base))?;
        (self.weight, self.bytes) = (self.weight + weight, self.bytes + bytes);
        self.work.is_published = false;
        Ok((bytes, seal))
    }

    fn flush(&mut self) -> Result<(), Fault> {
        if !std::mem::replace(&mut self.work.is_published, true) {
            self.work.spool.sync()?;
            (self.publish)(&self.work.table);
        }
        Ok(())
    }
}

fn giants(state: &State, base: &Tree, migration: &Migration) -> Result<Vec<Vec<u8>>, Fault> {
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

fn ledger_bytes(tree: &Tree) -> u64 {
    tree.totals(Range::Headers).bytes + tree.totals(Range::Entries).bytes
}
