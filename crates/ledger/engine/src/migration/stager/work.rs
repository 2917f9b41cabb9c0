//! The stager's own side: what it holds between pieces, and what the next one is for.

use super::{
    Shelf, Worked,
    count::Counting,
    early::{Room, Tried},
    job::{Lead, Turns},
    piece::{Piece, giants},
    stretch::{Converted, GROUPS_PER_STEP_OF_CHUNK},
    table::Table,
};
use crate::{
    Fault, Growth, MIN_FREE_BYTES, Migration, MigrationRoom, State,
    item::account_key,
    migration::room::ledger_bytes,
    migration::unit::{Unit, Units},
    records,
};
use std::{collections::BTreeMap, sync::Arc};
use stepwise_state::{Base, Range, Seal, Spool, Store, Tree};
use stepwise_types::{Height, Phase, limits::most_rewritten_bytes};

/// It leaves this much of the device to the commits.
pub(super) const RESERVE_BYTES: u64 = 512 << 20;

/// What it leaves free unless it is near the cursor. What the ledger grows by is in the staged work itself.
pub(super) fn left_to_migration(tree: &Tree) -> u64 {
    RESERVE_BYTES - MIN_FREE_BYTES + MigrationRoom::of(tree, Growth::default()).bytes()
}

pub(super) struct Work {
    pub store: Store,
    pub spool: Spool,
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
    /// As in [`super::Stager::follow_trial`].
    pub tried: Option<Arc<Vec<Tried>>>,
    pub is_published: bool,
    /// Whether it saves its table, and the most that it keeps before H.
    pub keeping: Option<Option<u64>>,
    /// What it leaves before H for an audit's copy of the state.
    pub copy_bytes: u64,
    /// The weight of the work since the last save, unless nothing has changed. And what that save wrote.
    pub unsaved: Option<u64>,
    pub index_bytes: u64,
    /// The height of the state that it works on, and its ledger.
    base: Option<(Height, Base)>,
    /// The range of the last stretch, and the weight that would have made a piece of it.
    pub piece_weight: Option<(Range, u64)>,
    /// What follows the last stretch. It outlives one commit, since a stretch may have an earlier base.
    pub following: Option<Converted>,
    /// Where the stretches start whose pages it has written or read since the last sync, unless the next chunk needs those.
    pub touched: Vec<Vec<u8>>,
    /// The files that leave the page cache after the next sync.
    pub unwanted: Seal,
    /// The keys of the giants that the base has yet to convert.
    pub giants: Vec<Vec<u8>>,
    /// For a job, the base with its staged turns.
    pub shadows: BTreeMap<Vec<u8>, Tree>,
    pub lead: Lead,
    /// The base with the staged steps of the merge.
    pub merged: Option<Tree>,
    pub counting: Option<Counting>,
}

impl Work {
    pub fn new(store: &Store, table: Table) -> Result<Self, Fault> {
        Ok(Self {
            store: store.clone(),
            spool: store.spool()?,
            table,
            is_awaited: false,
            owed: 0,
            piece_steps: u32::MAX,
            block_waits: false,
            tried: None,
            is_published: false,
            keeping: None,
            copy_bytes: 0,
            unsaved: Some(0),
            index_bytes: 0,
            base: None,
            piece_weight: None,
            following: None,
            touched: Vec::new(),
            unwanted: Seal::default(),
            giants: Vec::new(),
            shadows: BTreeMap::new(),
            lead: Lead::default(),
            merged: None,
            counting: None,
        })
    }

    pub fn piece(
        &mut self,
        state: &State,
        migration: &Migration,
        units: Units<'_>,
        shelf: &Shelf,
    ) -> Result<Worked, Fault> {
        self.spool.check()?;
        self.table.seal().check()?;
        let (left, is_new) =
            (state.blocks_before(migration), self.base.as_ref().is_none_or(|it| it.0 < state.height()));
        if is_new {
            let Some(base) = self.store.base(state.tree()) else { return Ok(Worked::Idle) };
            let has_giants =
                units.unit() == Unit::Account && migration.progress.phase == Phase::Migrating && left == 0;
            self.giants = if has_giants { giants(state, base.tree(), migration)? } else { Vec::new() };
            self.forget_passed(state, migration)?;
            self.following.take_if(|it| it.base.0 + 1 < state.height());
            self.base = Some((state.height(), base));
        }
        let Some((height, held)) = self.base.clone().filter(|(height, _)| *height == state.height()) else {
            return Ok(Worked::Idle);
        };
        let room = (left > 0).then(|| Room::of(self, state)).transpose()?;
        let free = self.store.free_bytes()?;
        if is_new {
            self.shed(room.as_ref().map_or_else(|| self.excess(held.tree(), free), Room::excess));
        }
        let is_pressed =
            room.as_ref().map_or_else(|| free < left_to_migration(held.tree()), Room::is_pressed);
        let due = if is_pressed { self.table.stale(height) } else { self.table.due(height, left) };
        let group_weight =
            if self.keeping.is_some() { units.step_weight / GROUPS_PER_STEP_OF_CHUNK } else { 0 };
        let base = held.tree().clone();
        let mut piece =
            Piece { work: self, units, height, held, base, shelf, group_weight, weight: 0, bytes: 0 };
        let has_staged = left == 0
            && !due.is_empty()
            && piece.has_earlier_gap(state, migration)?
            && !piece.stage(state, migration)?;
        let is_levelling = match due.is_empty() {
            _ if has_staged => false,
            // Stretches may be due after every block, and the count's base holds a whole ledger meanwhile.
            false if is_pressed && left == 0 && piece.level_count(migration, left)? => true,
            false => piece.level(state.tree(), &due, left).map(|()| true)?,
            true => piece.level_count(migration, left)?,
        };
        let is_idle = match room {
            _ if has_staged || is_levelling => false,
            Some(room) => piece.stage_early(migration, &room)?,
            None => piece.stage(state, migration)?,
        };
        if is_idle {
            piece.flush().and_then(|()| piece.save())?;
            // An earlier base would keep removed files on the disk for as long as the stager rests.
            piece.work.following.take_if(|it| it.base.0 < height);
        }
        Ok(if is_idle {
            Worked::Idle
        } else {
            Worked::Piece { weight: piece.weight, bytes: piece.bytes, is_levelling }
        })
    }

    /// Drops what blocks have passed. A pause keeps the rest.
    fn forget_passed(&mut self, state: &State, migration: &Migration) -> Result<(), Fault> {
        self.table.is_paused = migration.progress.phase == Phase::Paused;
        let position = migration.cursor.position().filter(|_| migration.progress.phase != Phase::NeedsRepair);
        let passed =
            position.map_or(self.table.stretches.len(), |(range, key)| self.table.passed(range, key));
        let (mut stretches, begun) = (self.table.stretches[passed..].to_vec(), self.table.jobs.len());
        if let Some((first, (range, key))) = stretches.first_mut().zip(position)
            && (first.range, first.from()) < (range, key)
        {
            *first = Arc::new(first.part(first.group_of(key)..first.groups.len()));
        }
        let open = migration.jobs.all().iter().map(|job| account_key(&job.account).0.to_vec());
        let coming = stretches.iter().flat_map(|stretch| &stretch.left).map(|left| left.key.clone());
        self.table.retries.retain(|key, _| migration.retry.as_ref().is_some_and(|from| key >= from));
        let coming = coming.chain(self.table.retries.keys().cloned());
        // A pause stages no giant, and so lists none.
        let giants = if self.table.is_paused {
            self.table.jobs.keys().cloned().collect()
        } else {
            self.giants.clone()
        };
        let mut jobs = BTreeMap::new();
        for (key, turns) in
            open.chain(coming).chain(giants).filter_map(|key| self.table.jobs.remove_entry(&key))
        {
            let turns = Turns(turns.from(&records::bookmark(state.tree(), &key)?).to_vec());
            jobs.insert(key, turns);
        }
        if passed > 0 || jobs.len() < begun {
            self.note_change(0);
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

    /// What must go from H on: once commits have used up half of their reserve, half of all beyond the next chunk.
    fn excess(&self, tree: &Tree, free: u64) -> u64 {
        let beyond = self.table.bytes().saturating_sub(most_rewritten_bytes(ledger_bytes(tree)));
        if free < RESERVE_BYTES / 2 { beyond / 2 } else { 0 }
    }

    /// Drops the last stretches, until they have taken so many bytes.
    fn shed(&mut self, mut excess: u64) {
        while excess > 0
            && let Some(last) = self.table.stretches.pop()
        {
            excess = excess.saturating_sub(last.bytes);
            self.note_change(0);
        }
    }

    pub fn note_change(&mut self, weight: u64) {
        (self.is_published, self.unsaved) = (false, Some(self.unsaved.unwrap_or(0) + weight));
    }
}
