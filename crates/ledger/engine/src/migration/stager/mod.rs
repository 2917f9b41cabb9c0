//! Converts ahead of the cursor, so that a block has only to adopt the result.
//!
//! What becomes of a unit depends on its bytes and the conversion alone. So the stager runs the sweep's own
//! passes on a committed state, and writes their pages to segments that no commit uses yet. A block compares
//! that state with its own, corrects the few units that calls have changed since, and links the pages in.
//!
//! A node's stager starts when an upgrade's code is on chain, keeps its work level with the blocks, and saves it.
//!
//! Staged work is a cache. With any of it, with none, or with its files changed, a block has the same header.

mod cached;
mod census;
mod correct;
mod count;
mod disk;
mod early;
mod frontier;
mod job;
mod level;
mod merge;
mod piece;
mod reach;
mod retry;
mod saved;
mod stretch;
mod table;
mod work;

pub use cached::CacheRoom;
pub(crate) use census::Census;
pub use disk::Trouble;
pub use early::Tried;
pub use reach::Kept;
pub(crate) use table::{Adopted, Table};

use crate::{Fault, State, System, migration::unit::Units};
use arc_swap::{ArcSwap, ArcSwapOption};
use frontier::Frontier;
use parking_lot::Mutex;
use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
};
use stepwise_state::{Base, Range, Store, Tree};
use stepwise_types::{Height, Phase, api::StagedWork};
use table::Terms;
use work::Work;

/// Write sets are kept for so many blocks more than staged work lags: the next, and those of a piece that is under way.
const SPARE_WRITE_SETS: u64 = 3;

/// Stages the migrations of one open store. Clones share it.
#[derive(Clone)]
pub struct Stager(Arc<Shared>);

struct Shared {
    store: Store,
    shelf: Shelf,
    /// Whether it starts before H and saves its work, and the most that it keeps on disk before H.
    keeping: Option<Option<u64>>,
    census: ArcSwapOption<Census>,
    work: Mutex<Option<Work>>,
    tried: ArcSwapOption<Vec<Tried>>,
    cache: Mutex<CacheRoom>,
    is_awaited: AtomicBool,
    owed: AtomicU32,
    piece_steps: AtomicU32,
    rate: AtomicU32,
    levelled_soon: AtomicU32,
    /// Whether the last piece was one of the census.
    has_just_counted: AtomicBool,
    leaves_room_for_copy: AtomicBool,
    trouble: Mutex<Option<Trouble>>,
}

/// The tables that others may read. Blocks read nothing else here, so they never wait for the stager.
#[derive(Default)]
struct Shelf {
    /// What the device has taken.
    published: ArcSwap<Table>,
    /// The same when it was last saved.
    saved: ArcSwap<Table>,
    /// The ledger before H, until a count of new registers has no use for it.
    origin: ArcSwapOption<(Height, Base)>,
}

/// What one call of [`Stager::work`] did.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Worked {
    /// Nothing is to be done before the next commit.
    Idle,
    /// It converted, or brought earlier work up to date.
    Piece {
        /// About the weight of that.
        weight: u64,
        /// What it wrote.
        bytes: u64,
        /// Whether it did only the latter, which shows nothing of how fast it converts.
        is_levelling: bool,
    },
}

/// How far the stager is ahead of one state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Staged {
    /// What is staged in a row, in steps of weight. It may be more than one block can have.
    pub steps: u32,
    /// Whether those reach the end of the migration.
    pub is_all: bool,
    /// What they take on disk.
    pub bytes: u64,
}

impl Stager {
    /// A tool's. It starts with nothing staged, converts from the state before H on, and saves nothing.
    pub fn new(store: Store) -> Self {
        Self::with(store, Shelf::default(), None)
    }

    /// A node's, which goes on from `state` with what its store has saved. From protocol 6 on it converts from the upload on,
    /// and saves its work. Before H it keeps up to `most_bytes` on disk, or else half of what the migration leaves free.
    pub fn keeping(store: Store, state: &State, most_bytes: Option<u64>) -> Self {
        let table = Arc::new(Table::saved_in(&store, state).unwrap_or_default());
        let shelf = Shelf { published: table.clone().into(), saved: table.into(), ..Shelf::default() };
        let stager = Self::with(store, shelf, Some(most_bytes));
        stager.keep_writes_after(state);
        stager
    }

    fn with(store: Store, shelf: Shelf, keeping: Option<Option<u64>>) -> Self {
        Self(Arc::new(Shared {
            store,
            shelf,
            keeping,
            census: ArcSwapOption::empty(),
            work: Mutex::default(),
            tried: ArcSwapOption::empty(),
            cache: Mutex::default(),
            is_awaited: AtomicBool::new(false),
            owed: AtomicU32::new(0),
            piece_steps: AtomicU32::new(u32::MAX),
            rate: AtomicU32::new(u32::MAX),
            levelled_soon: AtomicU32::new(0),
            has_just_counted: AtomicBool::new(false),
            leaves_room_for_copy: AtomicBool::new(false),
            trouble: Mutex::default(),
        }))
    }

    /// Does one piece of work ahead of `state`, on the current rayon pool: up to four steps, or about 8 MB.
    /// `state` should be the latest that the store has committed. It frees what it holds after F, a lapse or a
    /// cancellation.
    ///
    /// `give_way` is called about every millisecond and before every write, and may block. A fault costs
    /// only the work in the files that it has spoiled, and the node can go on.
    pub fn work(&self, state: &State, give_way: &(dyn Fn() + Sync)) -> Result<Worked, Fault> {
        let worked = self.next_piece(state, give_way);
        let worked = self.0.store.check_write_sets().map_err(Fault::from).and(worked);
        self.0.note_outcome(state.height(), &worked);
        worked
    }

    fn next_piece(&self, state: &State, give_way: &(dyn Fn() + Sync)) -> Result<Worked, Fault> {
        let (Shared { store, shelf, keeping, .. }, mut held) = (&*self.0, self.0.work.lock());
        // The node stops at a block whose protocol it lacks.
        let Ok(system) = state.next_system() else { return Ok(Worked::Idle) };
        let system = self.system_for(state, system)?;
        self.follow_step(state, &system)?;
        let terms = Terms::of(&system, state.params().step_weight);
        held.take_if(|work| work.table.terms != terms);
        if terms.is_none() || shelf.published.load().terms != terms {
            shelf.clear();
            keeping.map_or(Ok(()), |_| store.forget_saved())?;
        }
        self.note_commit(state);
        self.follow_census(state, give_way)?;
        let count = || self.count(state, give_way);
        let Some(migration) = system.open_migration() else { return Ok(count()?.unwrap_or(Worked::Idle)) };
        let is_early = state.blocks_before(migration) > 0;
        if is_early && !state.can_run_early(migration) {
            return Ok(Worked::Idle);
        }
        let (conversion, step_weight) = (&state.conversion_of(migration)?, state.params().step_weight);
        let (units, owed) = (Units { conversion, step_weight, give_way }, self.0.owed.load(Relaxed));
        let is_short = || self.ahead_of(state.tree(), &system, units, owed).unwrap_or_default().steps < owed;
        let is_awaited = self.0.is_awaited.load(Relaxed) || owed > 0 && !is_early && is_short();
        // Blocks after H are sized as if this node staged, so the census then takes turns with that.
        let is_turn =
            !self.0.has_just_counted.swap(false, Relaxed) || state.system().open_migration().is_none();
        if is_turn
            && !is_awaited
            && let Some(counted) = count()?
        {
            return Ok(counted);
        }
        if !self.0.make_room(state, &mut held)? {
            return Ok(count()?.unwrap_or(Worked::Idle));
        }
        let start = || Work::new(store, Table { terms, ..Table::clone(&shelf.published.load()) });
        let mut work = held.take().map_or_else(start, Ok)?;
        work.keeping = keeping.filter(|_| system.rules().ends_chunks_at_keys);
        let is_unlocked = state.system().pending.as_ref().is_some_and(|it| state.height() < it.deadline);
        work.tried = self.0.tried.load_full().filter(|_| is_unlocked);
        (work.is_awaited, work.owed) = (is_awaited, owed);
        work.copy_bytes = if self.0.leaves_room_for_copy.load(Relaxed) { store.disk_bytes() } else { 0 };
        work.table.cache = *self.0.cache.lock();
        work.table.rate = Some(self.0.rate.load(Relaxed)).filter(|rate| *rate < u32::MAX);
        (work.piece_steps, work.block_waits) =
            (self.0.piece_steps.load(Relaxed), self.0.is_awaited.load(Relaxed));
        let worked = work.piece(state, migration, units, shelf);
        match worked {
            // Nothing is staged or left to do. Dropping `work` closes the files that it was appending to.
            Ok(Worked::Idle) if work.table.bytes() == 0 && work.table.retries.is_empty() => {}
            Ok(_) => *held = Some(work),
            Err(_) => {
                [&shelf.published, &shelf.saved].iter().for_each(|it| it.store(it.load().intact().into()))
            }
        }
        match worked? {
            Worked::Idle => Ok(count()?.unwrap_or(Worked::Idle)),
            piece => Ok(piece),
        }
    }

    /// Shows it a state that the store has just committed. [`Self::work`] may never be given the one before H, and would then
    /// have to count new registers again.
    pub fn note_commit(&self, state: &State) {
        let Shared { store, shelf, .. } = &*self.0;
        self.keep_writes_after(state);
        let next = state.next_system().ok();
        match next.as_ref().and_then(System::open_migration).filter(|it| it.whole().is_some()) {
            Some(migration) if migration.enacted_at <= state.height() => {}
            Some(_) => {
                shelf.origin.store(store.base(state.tree()).map(|base| Arc::new((state.height(), base))))
            }
            None => shelf.origin.store(None),
        }
    }

    /// Has the store keep the write sets that staged work has yet to be brought level with, if there may be any after `state`.
    fn keep_writes_after(&self, state: &State) {
        let is_early = self.0.keeping.is_some_and(|most| most != Some(0)) && state.has_early_staging();
        let stages = is_early || state.next_system().is_ok_and(|it| it.open_migration().is_some());
        let table = self.0.shelf.published.load();
        let heights =
            table.stretches.iter().map(|it| it.level_at).chain(table.count.iter().map(|it| it.note.level_at));
        let lag = heights.min().map_or(0, |oldest| state.height().saturating_sub(oldest));
        self.0.store.keep_writes(if stages { lag + SPARE_WRITE_SETS } else { 0 });
    }

    /// The system state whose migration it works on, given that of the next block.
    fn system_for(&self, state: &State, next: System) -> Result<System, Fault> {
        if self.0.keeping.is_some_and(|most| most != Some(0)) {
            state.staged_system(next)
        } else {
            state.with_giants(next)
        }
    }

    /// Carries its work over to a new weight of the step, as far as that leaves it as it is.
    fn follow_step(&self, state: &State, system: &System) -> Result<(), Fault> {
        let terms = Terms::of(system, state.params().step_weight);
        let Some((terms, migration)) = terms.zip(system.open_migration()) else { return Ok(()) };
        for table in [&self.0.shelf.published, &self.0.shelf.saved] {
            if table.load().has_other_step(&terms) {
                let unit = state.conversion_of(migration)?.unit();
                table.store(Arc::new(table.load().at_step_of(terms.clone(), unit)));
            }
        }
        Ok(())
    }

    /// Whether it holds work from before this process, or any other. It must then be run once more after that has become useless.
    pub fn holds_work(&self) -> bool {
        self.0.shelf.published.load().terms.is_some() || !self.0.store.saved().note.is_empty()
    }

    /// Whether a node that replays the blocks before H must let it work before the next one. Otherwise block H would have to
    /// bring all its work level at once.
    pub fn owes_levelling(&self, state: &State) -> bool {
        let pending = state.system().pending.as_ref().filter(|_| state.has_early_staging());
        let left = pending.map_or(0, |it| it.upgrade.height.saturating_sub(state.height() + 1));
        left > 0 && self.0.shelf.published.load().owes_levelling(state.height(), left)
    }

    /// What it has ahead of `state`, for the operator. It reads no file.
    pub fn report(&self, state: &State) -> Option<StagedWork> {
        let (table, saved) = (self.0.shelf.published.load(), self.0.shelf.saved.load());
        let items = table.stretches.iter().map(|it| it.sums().converted).sum::<u64>();
        let is_saving = state.rules().ends_chunks_at_keys && self.0.keeping.is_some();
        let saved_items =
            saved.saved_stretches().filter(|_| is_saving).map(|it| it.sums().converted).sum::<u64>();
        let all = || [Range::Headers, Range::Entries].iter().map(|it| state.tree().totals(*it).items).sum();
        let total_items = state.system().open_migration().map_or_else(all, |it| it.progress.remaining);
        Some(StagedWork {
            lag_blocks: table.stretches.iter().map(|it| state.height().saturating_sub(it.level_at)).max()?,
            items: items.min(total_items),
            saved_items: saved_items.min(items).min(total_items),
            total_items,
            bytes: self.0.store.staged_bytes(),
        })
    }

    /// Starts the census, keeps it up with `state`, or ends it.
    fn follow_census(&self, state: &State, give_way: &(dyn Fn() + Sync)) -> Result<(), Fault> {
        let followed = Census::following(self.0.census.load().as_deref(), state, give_way);
        self.0.census.store(followed.as_ref().ok().cloned().flatten().map(Arc::new));
        followed.map(drop)
    }

    /// Does a piece of the census, if one is left.
    fn count(&self, state: &State, give_way: &(dyn Fn() + Sync)) -> Result<Option<Worked>, Fault> {
        let Some(census) = self.0.census.load_full() else { return Ok(None) };
        Ok(census.further(state, give_way)?.map(|(census, bytes)| {
            self.0.census.store(Some(Arc::new(census)));
            self.0.has_just_counted.store(true, Relaxed);
            Worked::Piece { weight: bytes, bytes: 0, is_levelling: false }
        }))
    }

    /// Says whether a block waits for its steps to be staged. They then go before the census, and before giants that nobody waits for.
    /// Only a disk that is all but full holds up those that are owed.
    pub fn set_awaited(&self, is_awaited: bool) {
        self.0.is_awaited.store(is_awaited, Relaxed);
    }

    /// Says how far the trial of the pending upgrade is, unless none is under way. The upgrade lapses if that is late, so until
    /// the lock height the stager converts only what lies well behind it.
    pub fn follow_trial(&self, lanes: Option<Vec<Tried>>) {
        self.0.tried.store(lanes.map(Arc::new));
    }

    /// Says what the page cache can hold of its work. It keeps only so much level with every block.
    pub fn set_cache_room(&self, room: CacheRoom) {
        *self.0.cache.lock() = room;
    }

    /// Whether what it has staged is of a fold.
    pub fn has_fold(&self) -> bool {
        self.0.shelf.published.load().stretches.first().is_some_and(|it| it.folds())
    }

    /// Says how many steps the next block may take even if they are not staged here. So many go first, as if it waited.
    pub fn set_owed(&self, steps: u32) {
        self.0.owed.store(steps, Relaxed);
    }

    /// Says how many steps the node stages in a slot, or the highest value if it has timed none. That is saved with the work.
    pub fn set_rate(&self, steps: u32) {
        self.0.rate.store(steps, Relaxed);
    }

    /// Says how many changed units the node can bring level between its report and the block. A slow one commits so late that it
    /// has hardly begun when it must report.
    pub fn set_levelled_soon(&self, units: u32) {
        self.0.levelled_soon.store(units, Relaxed);
    }

    /// Its [rate](Self::set_rate) when it last saved. A process that resumes the work may never stage a step of its own to time.
    pub fn saved_rate(&self) -> Option<u32> {
        self.0.shelf.saved.load().rate
    }

    /// Says how many steps a piece may have, so that dear ones do not reach blocks in lumps.
    pub fn set_piece_steps(&self, steps: u32) {
        self.0.piece_steps.store(steps, Relaxed);
    }

    /// Whether the next steps after `state` are of a kind that it stages.
    pub fn can_stage(&self, state: &State) -> bool {
        state.next_system().is_ok_and(|system| system.can_be_staged(state.params().step_weight))
    }

    /// Whether something has changed a staged file that a fork may use.
    pub fn has_lost_file(&self) -> bool {
        self.0.store.has_lost_staged_file()
    }

    /// How far it is ahead of `state`. Nothing from before a repair counts, nor anything once a staged file was changed.
    pub fn staged(&self, state: &State) -> Staged {
        let look = || {
            let (system, step_weight) = (state.next_system().ok()?, state.params().step_weight);
            // With nothing staged, return before the conversion has to be compiled.
            self.table(&system, step_weight)?;
            let system = state.with_giants(system).ok()?;
            let conversion = &state.conversion_of(system.open_migration()?).ok()?;
            self.ahead_of(
                state.tree(),
                &system,
                Units { conversion, step_weight, give_way: &|| () },
                u32::MAX,
            )
        };
        look().unwrap_or_default()
    }

    /// Whether its next piece brings work level that the block after `state` could adopt.
    pub fn must_level(&self, state: &State) -> bool {
        state.next_system().is_ok_and(|system| system.open_migration().is_some())
            && !self.0.shelf.published.load().due(state.height(), 0).is_empty()
    }

    /// As [`Self::staged`], inside a block. It may stop counting at `enough` steps.
    pub(crate) fn ahead_of(
        &self,
        tree: &Tree,
        system: &System,
        units: Units<'_>,
        enough: u32,
    ) -> Option<Staged> {
        let table = self.table(system, units.step_weight)?;
        let migration = system.open_migration()?;
        table.seal().check().ok()?;
        let frontier = Frontier::of(
            &table,
            tree,
            (migration, system.rules()),
            units,
            units.step_weight.saturating_mul(enough.into()),
        )
        .ok()?;
        let is_all = frontier.gap.is_none() && migration.progress.phase == Phase::Migrating;
        Some(Staged { steps: frontier.steps(migration, units.step_weight), bytes: frontier.bytes, is_all })
    }

    /// What is known of the old accounts in the block after `parent`.
    pub(crate) fn census(&self, parent: &State) -> Option<Arc<Census>> {
        self.0.census.load_full().filter(|census| census.holds_after(parent))
    }

    /// What is staged for the migration that is open in `system`.
    pub(crate) fn table(&self, system: &System, step_weight: u64) -> Option<Arc<Table>> {
        system.can_be_staged(step_weight).then_some(())?;
        Some(self.0.shelf.published.load_full()).filter(|table| table.terms == Terms::of(system, step_weight))
    }
}
