//! Takes the cost of cold caches out of blocks, by paying it between them.
//!
//! Payments touch the state's pages in random order, so by themselves they need dozens of slow blocks to
//! bring them into memory.

use super::jobs::Jobs;
use crate::{chain::Chain, env::Env, life::Life, memory::available_memory_bytes};
use parking_lot::Mutex;
use std::{collections::BTreeMap, convert::Infallible, hint::black_box, io, sync::Arc, time::Duration};
use stepwise_chain::Data;
use stepwise_producer::Event;
use stepwise_types::{Block, Layout};

/// Of a larger state only the branches and the headers are read, even if all would fit.
const MAX_STATE_BYTES: u64 = 6 << 30;

/// Warming leaves this much of the available memory to the heap's growth and to a sweep's files.
const SPARE_BYTES: u64 = 768 << 20;

/// The record cache and a block's buffers soon take this much of the heap, or a part of a small state's size.
const HEAP_BYTES: u64 = 512 << 20;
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

    /// Warms at the start, and again before each upgrade: a sweep leaves entries out of the page cache,
    /// and in a fold every payment reads them.
    pub async fn keep_warm(&self) -> Infallible {
        let (mut heights, mut warmed_for, mut reserve_due) = (self.life.heights(), None, Duration::ZERO);
        let mut loaded = None;
        loop {
            let upgrade = self.life.state().map(|state| {
                let pending = state.system().pending.as_ref();
                pending.filter(|it| it.upgrade.height <= state.height() + LEAD_BLOCKS).map(|it| it.sequence)
            });
            if upgrade > warmed_for {
                *self.until.lock() = self.env.host.elapsed() + REPLAY_PATIENCE * self.env.block_time();
                self.warm(warmed_for.is_none()).await;
                self.jobs.tell(Event::Warmed);
                *self.until.lock() = Duration::ZERO;
                warmed_for = upgrade;
            }
            self.load_headers(&mut loaded).await;
            if self.env.host.elapsed() >= reserve_due {
                self.touch_heap(RESERVE_BYTES).await;
                reserve_due = self.env.host.elapsed() + RESERVE_PAUSE;
            }
            // The node holds the sender, so this never fails.
            let _ = heights.changed().await;
        }
    }

    /// Brings the headers into memory at the start, and again once a migration or a sync has replaced them. `loaded` is
    /// their layout after the last time, and the memory that they took.
    async fn load_headers(&self, loaded: &mut Option<(Layout, u64)>) {
        let held = || self.chain.data().and_then(Data::store).map_or(0, |store| store.header_memory_bytes());
        let layout = self
            .life
            .state()
            .and_then(|it| it.system().open_migration().is_none().then(|| it.system().layout));
        let is_due = |now: &Layout| loaded.is_none_or(|(layout, bytes)| layout != *now || held() < bytes / 2);
        let Some(layout) = layout.filter(|now| self.state_bytes() >= PIECE_BYTES && is_due(now)) else {
            return;
        };
        let mut from = Some(Vec::new());
        while let Some(key) = from {
            let life = self.life.clone();
            // A fault is for the block that needs those headers.
            from = self.in_a_pause(move || life.state()?.tree().load_headers(&key).ok()?).await;
        }
        *loaded = Some((layout, held()));
    }

    async fn warm(&self, is_start: bool) {
        let (bytes, start) = (self.state_bytes(), self.env.host.elapsed());
        if bytes < PIECE_BYTES {
            return;
        }
        if is_start {
            self.touch_heap(HEAP_BYTES).await;
        }
        let read_bytes = self.read_state().await;
        let took_ms = self.env.host.elapsed().saturating_sub(start).as_millis() as u64;
        tracing::info!(took_ms, read_bytes, "warmed the caches");
    }

    fn state_bytes(&self) -> u64 {
        self.chain.data().and_then(Data::store).map_or(0, |store| store.disk_bytes())
    }

    /// The memory that warming may fill. More would only push out what it has just read, and keep the disk from other work.
    async fn room(&self) -> u64 {
        let available = self.env.host.blocking(available_memory_bytes).await;
        available.unwrap_or(u64::MAX).saturating_sub(SPARE_BYTES)
    }

    /// Reads first what every payment needs, since a slow disk takes several blocks over the whole, and the entries only
    /// if all fit. A commit may remove a file meanwhile, and a real fault is for the block that needs the file. Gives the
    /// bytes that it read.
    async fn read_state(&self) -> u64 {
        let Some(store) = self.chain.data().and_then(Data::store) else { return 0 };
        let (room, mut read) = (self.room().await, BTreeMap::new());
        self.read_files(store.branch_files(), room, &mut read).await;
        let headers = self.in_a_pause(move || store.header_files()).await;
        self.read_files(headers.unwrap_or_default(), room, &mut read).await;
        if self.state_bytes() <= room.min(MAX_STATE_BYTES) {
            let all = self.env.on_disk(|storage| storage.disks.state.list()).await;
            self.read_files(all.unwrap_or_default(), room, &mut read).await;
        }
        read.values().sum()
    }

    async fn read_files(&self, names: Vec<String>, room: u64, read: &mut BTreeMap<String, u64>) {
        for name in names {
            if !read.contains_key(&name) {
                let bytes = self.read_through(name.clone(), room - read.values().sum::<u64>()).await;
                read.insert(name, bytes.unwrap_or(0));
            }
        }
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

    async fn read_through(&self, name: String, most: u64) -> io::Result<u64> {
        let file = self.env.on_disk(move |storage| storage.disks.state.open_read_only(&name)).await?;
        let size = file.size()?.min(most);
        for offset in (0..size).step_by(PIECE_BYTES as usize) {
            let (file, length) = (file.clone(), PIECE_BYTES.min(size - offset) as usize);
            self.in_a_pause(move || file.read_at(offset, &mut vec![0; length])).await?;
        }
        Ok(size)
    }

    async fn in_a_pause<T: Send + 'static>(&self, piece: impl FnOnce() -> T + Send + 'static) -> T {
        self.jobs.between_blocks(self.env.short_patience()).await;
        self.env.host.blocking(piece).await
    }
}
