//! Takes the cost of cold caches out of blocks, by paying it between them.
//!
//! Payments touch the state's pages in random order, so by themselves they need dozens of slow blocks to
//! bring them into memory. And whatever is written meanwhile would push them out again. So this keeps the
//! store's files cached and its tiles in memory, each within [its share](super::shares).

use super::{
    jobs::Jobs,
    shares::{SPARE_BYTES, Shares, rank},
    small_parts::{self, Reading},
};
use crate::{
    chain::Chain,
    env::Env,
    life::Life,
    memory::{available_memory_bytes, return_freed_memory},
};
use parking_lot::Mutex;
use std::{collections::BTreeMap, convert::Infallible, hint::black_box, sync::Arc, time::Duration};
use stepwise_chain::Data;
use stepwise_producer::Event;
use stepwise_state::{Need, NeededFile, Range, Store};
use stepwise_types::{Block, Layout};

/// The shares are worked out anew after so many pieces, and after this pause if no block comes.
const ROUND_PIECES: usize = 32;
const ROUND_PAUSE: Duration = Duration::from_secs(1);

/// The record cache and a block's buffers soon take this much of the heap, or a part of a small state's size.
const HEAP_BYTES: u64 = 1 << 30;
const STATE_PER_HEAP: u64 = 2;

/// The heap goes on growing with caches, backlogs and migrations. This much beyond what is in use is touched after
/// a block, with at least this pause, so that no block waits for new pages.
const RESERVE_BYTES: u64 = 256 << 20;
const RESERVE_PAUSE: Duration = Duration::from_secs(2);

/// The smallest page of memory.
const PAGE_BYTES: usize = 4 << 10;

/// Warming for an upgrade starts this long before it. A notice can be days, and idle pages do not stay.
const LEAD_BLOCKS: u64 = 10;

/// A block shares the machine with one piece at most.
const PIECE_BYTES: u64 = 4 << 20;

/// The block times for which a replay waits for warm caches.
const REPLAY_PATIENCE: u32 = 4;

/// Warms the page cache and the heap.
pub struct Warmth {
    env: Arc<Env>,
    chain: Arc<Chain>,
    life: Arc<Life>,
    jobs: Arc<Jobs>,
    /// Until when a replay waits for the caches to be warmed.
    until: Mutex<Duration>,
}

/// How far the warming of one open store has come.
#[derive(Default)]
struct Kept {
    /// By a file's number, how much of it has been brought into the page cache.
    files: BTreeMap<u32, u64>,
    /// The layout of the headers that are being loaded or have been, and the key to go on from.
    tiles: Option<(Layout, Option<Vec<u8>>)>,
    read_bytes: u64,
    /// When the small parts of a large state are to be read again.
    small_parts_due: Duration,
}

impl Warmth {
    pub fn new(env: Arc<Env>, chain: Arc<Chain>, life: Arc<Life>, jobs: Arc<Jobs>) -> Self {
        Self { env, chain, life, jobs, until: Mutex::default() }
    }

    /// Lets the warming go before a block that the chain has left behind. Nobody waits for a vote on it,
    /// and a replay leaves no pauses to warm in. It also goes before a large block.
    pub async fn warm_before(&self, block: &Block) {
        let is_early = || {
            let is_large = self.jobs.producer(|it| it.needs_warmth(block.body.transactions.len()));
            let status = self.life.status();
            let is_left_behind = status.network_height() > block.header.height.saturating_add(1);
            let is_new = block.header.height > status.height();
            is_new && (is_large || is_left_behind) && self.env.host.elapsed() < *self.until.lock()
        };
        while is_early() {
            self.env.host.sleep(self.env.tick()).await;
        }
    }

    /// Warms after each block. It goes over all files again before an upgrade, and for a store that a sync has brought.
    pub async fn keep_warm(&self) -> Infallible {
        let (mut heights, mut warmed_for, mut reserve_due) = (self.life.heights(), None, Duration::ZERO);
        let (mut kept, mut last_store) = (Kept::default(), None);
        loop {
            let upgrade = self.life.state().map(|state| {
                let pending = state.system().pending.as_ref();
                pending.filter(|it| it.upgrade.height <= state.height() + LEAD_BLOCKS).map(|it| it.sequence)
            });
            let store = self.store().map(|store| store.identity());
            if std::mem::replace(&mut last_store, store) != store {
                kept = Kept::default();
            }
            if upgrade > warmed_for {
                *self.until.lock() = self.env.host.elapsed() + REPLAY_PATIENCE * self.env.block_time();
                self.warm(&mut kept, warmed_for.is_none()).await;
                self.jobs.tell(Event::Warmed);
                *self.until.lock() = Duration::ZERO;
                warmed_for = upgrade;
            }
            self.read_small_parts(&mut kept).await;
            let has_more = self.round(&mut kept, true).await;
            if self.env.host.elapsed() >= reserve_due {
                self.touch_heap(RESERVE_BYTES).await;
                reserve_due = self.env.host.elapsed() + RESERVE_PAUSE;
            }
            // The node holds the sender, so this never fails.
            if self.state_bytes() < PIECE_BYTES {
                let _ = heights.changed().await;
            } else if !has_more {
                self.env.host.timeout(ROUND_PAUSE, heights.changed()).await;
            }
        }
    }

    async fn warm(&self, kept: &mut Kept, is_start: bool) {
        let (bytes, start) = (self.state_bytes(), self.env.host.elapsed());
        if bytes < PIECE_BYTES {
            return;
        }
        if is_start {
            self.touch_heap(HEAP_BYTES).await;
        }
        (kept.files, kept.read_bytes) = Default::default();
        while self.round(kept, false).await {}
        let took_ms = self.env.host.elapsed().saturating_sub(start).as_millis() as u64;
        tracing::info!(took_ms, read_bytes = kept.read_bytes, "warmed the caches");
    }

    /// Shares out the memory, and fills some of it: with files first, and then with tiles. Unless it `has_time`, it reads no file
    /// that ranks behind the ledger's own. Says whether more may be left to do. A fault is for the block that needs those bytes.
    async fn round(&self, kept: &mut Kept, has_time: bool) -> bool {
        let Some(store) = self.store().filter(|store| store.disk_bytes() >= PIECE_BYTES) else {
            return false;
        };
        let live_bytes = store.live_bytes();
        let look =
            move || Some((store.needed_files().ok()?, store.header_memory_bytes(), available_memory_bytes()));
        let Some((mut files, tile_bytes, available)) = self.in_a_pause(look).await else { return false };
        let stager = self.jobs.producer(|producer| producer.stager());
        let folds = stager.as_ref().is_some_and(|it| it.has_fold());
        files.sort_by_key(|it| rank(it.need, folds));
        let sizes = Vec::from_iter(files.iter().map(|it| (it.need, it.bytes)));
        let mut shares = Shares::of(available.unwrap_or(u64::MAX / 2), tile_bytes, &sizes, live_bytes, folds);
        stager.inspect(|it| it.set_cache_room(shares.staged));
        if !has_time {
            let first = files.partition_point(|it| rank(it.need, folds) <= rank(Need::Entries, folds));
            shares.read_files = shares.read_files.min(first);
        }
        self.give_way(kept, &shares).await;
        self.cache_files(kept, &files, &shares).await || has_time && self.load_tiles(kept, &shares).await
    }

    /// Reads them if that is due. A fault is for the block that needs those bytes.
    async fn read_small_parts(&self, kept: &mut Kept) {
        if self.env.host.elapsed() < kept.small_parts_due || self.state_bytes() < PIECE_BYTES {
            return;
        }
        kept.small_parts_due = self.env.host.elapsed() + small_parts::PAUSE;
        let life = self.life.clone();
        let mut left = self.in_a_pause(move || Reading::of(&life.state()?).ok()).await;
        while let Some(reading) = left.filter(|it| !it.is_done()) {
            let life = self.life.clone();
            left = self.in_a_pause(move || reading.advance(life.state()?.tree(), PIECE_BYTES).ok()).await;
        }
    }

    /// Takes from the heap what the files need.
    async fn give_way(&self, kept: &mut Kept, &Shares { tile_bytes, drops_tiles, .. }: &Shares) {
        let Some(store) = self.store() else { return };
        let limit = move || {
            drops_tiles.then(|| store.limit_header_memory(0)).inspect(|()| return_freed_memory());
            store.limit_header_memory(tile_bytes);
        };
        self.in_a_pause(limit).await;
        if drops_tiles {
            tracing::info!(left_bytes = tile_bytes, "the headers in memory gave way to the store's files");
            kept.tiles = None;
        }
    }

    /// Reads first what every payment needs, since a slow disk takes several blocks over the whole.
    async fn cache_files(&self, kept: &mut Kept, files: &[NeededFile], shares: &Shares) -> bool {
        let mut before = std::mem::take(&mut kept.files);
        let (mut pieces, mut unwanted) = (Vec::new(), Vec::new());
        for (index, it) in files.iter().enumerate() {
            let mut done = before.remove(&it.number).unwrap_or(0);
            if index >= shares.fitting_files && done > 0 {
                // The kernel would rather drop what was cached earlier.
                let is_staged = matches!(it.need, Need::StagedHeaders | Need::StagedEntries);
                unwanted.extend(is_staged.then(|| it.clone()));
                continue;
            }
            while index < shares.read_files && done < it.bytes && pieces.len() < ROUND_PIECES {
                let length = PIECE_BYTES.min(it.bytes - done);
                pieces.push((it.file.clone(), done, length));
                (done, kept.read_bytes) = (done + length, kept.read_bytes + length);
            }
            kept.files.insert(it.number, done);
        }
        if !unwanted.is_empty() {
            self.in_a_pause(move || unwanted.iter().for_each(|it| it.file.uncache(0, it.bytes))).await;
        }
        let has_more = pieces.len() == ROUND_PIECES;
        for (file, offset, length) in pieces {
            let _ = self.in_a_pause(move || file.keep_cached(offset, length)).await;
        }
        has_more
    }

    /// Brings the headers into memory if all fit: at the start, and again once a migration has replaced them.
    async fn load_tiles(&self, kept: &mut Kept, shares: &Shares) -> bool {
        let all_fit = |bytes: u64| shares.tile_bytes >= bytes / 4 * 5;
        let layout = self.life.state().and_then(|state| {
            let (system, bytes) = (state.system(), state.tree().totals(Range::Headers).bytes);
            let is_calm = system.open_migration().is_none() && !shares.has_staged;
            (is_calm && all_fit(bytes)).then_some(system.layout)
        });
        let Some(layout) = layout else { return false };
        kept.tiles.take_if(|(loaded, _)| *loaded != layout);
        let (_, from) = kept.tiles.get_or_insert((layout, Some(Vec::new())));
        for _ in 0..ROUND_PIECES {
            let (Some(key), life) = (from.take(), self.life.clone()) else { break };
            *from = self.in_a_pause(move || life.state()?.tree().load_headers(&key).ok()?).await;
        }
        from.is_some()
    }

    fn store(&self) -> Option<Store> {
        self.chain.data().and_then(Data::store)
    }

    fn state_bytes(&self) -> u64 {
        self.store().map_or(0, |store| store.disk_bytes())
    }

    /// The memory that the heap could still take.
    async fn room(&self) -> u64 {
        let available = self.env.host.blocking(available_memory_bytes).await;
        available.unwrap_or(u64::MAX).saturating_sub(SPARE_BYTES)
    }

    /// The first touch of a page takes a virtual machine up to 10 µs. The allocator keeps what is freed.
    async fn touch_heap(&self, bytes: u64) {
        let touched = || {
            let mut piece = Vec::with_capacity(PIECE_BYTES as usize);
            piece.spare_capacity_mut().iter_mut().step_by(PAGE_BYTES).for_each(|byte| _ = byte.write(1u8));
            black_box(piece)
        };
        let mut held = Vec::new();
        let bytes = bytes.min(self.state_bytes() / STATE_PER_HEAP);
        for _ in 0..if bytes < PIECE_BYTES { 0 } else { bytes.min(self.room().await / 2) / PIECE_BYTES } {
            held.push(self.in_a_pause(touched).await);
        }
    }

    async fn in_a_pause<T: Send + 'static>(&self, piece: impl FnOnce() -> T + Send + 'static) -> T {
        self.jobs.in_spare_time(self.env.short_patience()).await;
        self.env.host.blocking(piece).await
    }
}
