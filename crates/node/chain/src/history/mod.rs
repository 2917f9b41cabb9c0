//! Finalized blocks, receipts and seals on disk.
//!
//! Headers with their seals, receipts and bodies are three logs, so that each can be read and pruned
//! without the others. A block's header is written last and is its commit point: what the other logs
//! hold beyond it is a torn tail, and what they lack before it is damage.
//!
//! A node [packs](pack) each body together with what its receipts add. So it needs only recent receipts in their own log.
//!
//! The logs hold one unbroken run of blocks. One that cannot go on is set aside, and can still be read: blocks
//! leave only by pruning, or when an operator restores a snapshot.

mod earlier;
mod log;
mod mend;
pub(crate) mod pack;
mod pruning;
mod reading;
mod segment;
mod window;

pub(crate) use window::{SNAPSHOT_BLOCKS, window_of};

use crate::{
    Epochs, Error, HistoryArchive, Result,
    disks::{read_record, write_record},
};
use borsh::BorshDeserialize;
use earlier::Earlier;
use log::{Log, remove_if_present};
use parking_lot::{Mutex, RwLock};
use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};
use stepwise_state::Disk;
use stepwise_types::{
    Block, Body, Genesis, Hash, Header, Height, Receipts, Seal, encode, encode_large, encoded_body_hash,
    encoded_receipts_hash, limits::EXPIRY_WINDOW,
};

/// Blocks kept beyond the expiry window, so that a peer can still get the window of a recent state.
const WINDOW_SLACK: u64 = 16;

/// The latest blocks, which this node's state or a peer's may need.
const RECENT_BLOCKS: u64 = EXPIRY_WINDOW + WINDOW_SLACK;

/// A file with the height from which blocks have not been synced. It exists only while there are some.
const UNSYNCED: &str = "unsynced";

/// How much history a node keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Retention {
    /// The most that history may take. It also takes at most a quarter of the space that is free or
    /// its own, so that it shrinks as the disk fills.
    pub max_bytes: u64,
    /// The latest blocks that are kept whole, whatever their size.
    pub min_blocks: u64,
}

impl Default for Retention {
    /// About a day at 3,000 transfers a second, on a disk with room for it.
    fn default() -> Self {
        Self { max_bytes: 64 << 30, min_blocks: 16 }
    }
}

impl Retention {
    /// The size at which a file is full. Files are pruned whole, so a small budget needs small ones.
    fn file_bytes(&self) -> u64 {
        (self.max_bytes / 16).min(32 << 20)
    }
}

/// What a log holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Bodies,
    Receipts,
    Headers,
}

impl Kind {
    const ALL: [Self; 3] = [Self::Bodies, Self::Receipts, Self::Headers];

    fn file_name(self, first: Height) -> String {
        format!("{}-{first:020}.log", ["bodies", "receipts", "headers"][self as usize])
    }

    fn first_of(self, file_name: &str) -> Option<Height> {
        let first = file_name.split_once('-')?.1.strip_suffix(".log")?.parse().ok()?;
        (first < Height::MAX / 2 && self.file_name(first) == file_name).then_some(first)
    }

    /// Whether `payload` is what `header` names.
    fn fits(self, header: &Header, payload: &[u8]) -> bool {
        match self {
            Self::Bodies if payload.starts_with(&pack::MARK) => pack::fits(payload, header),
            Self::Bodies => encoded_body_hash(payload) == header.body_hash,
            Self::Receipts => encoded_receipts_hash(payload) == header.receipts_hash,
            Self::Headers => payload.starts_with(&encode(header)),
        }
    }
}

/// An unbroken run of finalized blocks, and what is left of earlier runs. The oldest blocks may lack their bodies
/// and receipts.
#[derive(Clone)]
pub struct History(Arc<Shared>, Option<(HistoryArchive, Epochs)>);

struct Shared {
    disk: Arc<dyn Disk>,
    retention: Retention,
    writable: bool,
    headers: Log,
    receipts: Log,
    bodies: Log,
    earlier: Earlier,
    /// Held for every change.
    tail: Mutex<Tail>,
    /// Whether the file [`UNSYNCED`] exists.
    has_unsynced: AtomicBool,
    /// Where reads look for what has been pruned here.
    archives: RwLock<Vec<History>>,
    /// Blocks are packed once this is known, since their transactions' ids depend on it.
    chain_id: OnceLock<Hash>,
    kept_from: AtomicU64,
    /// See [`History::keep_for_index`].
    unindexed: AtomicU64,
}

/// When a write is synced.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Durability {
    Now,
    /// At [`History::sync`].
    Later,
}

enum Tail {
    Empty,
    Header(Height, Hash),
    /// Opened read-only, or a write failed and left the files in an unknown condition.
    Closed,
}

impl History {
    /// Opens or starts a history, and drops a block that a crash left half written.
    pub fn open(disk: Arc<dyn Disk>, retention: Retention) -> Result<Self> {
        Earlier::finish_move(&*disk)?;
        let history = Self::load(disk, retention, true)?;
        // The last header may come from a commit whose sync failed, so it is written again. The other logs were
        // synced before it.
        history.0.headers.newest().map_or(Ok(()), |newest| newest.rewrite_last())?;
        history.logs().into_iter().try_for_each(Log::settle)?;
        history.0.disk.sync()?;
        history.forget_unsynced()?;
        let last = history.heights().next_back().map(|last| history.header(last)).transpose()?.flatten();
        *history.0.tail.lock() =
            last.map_or(Tail::Empty, |header| Tail::Header(header.height, header.hash()));
        Ok(history)
    }

    /// Opens a history without changing its files.
    pub fn open_read_only(disk: Arc<dyn Disk>) -> Result<Self> {
        let history = Self::load(disk, Retention::default(), false)?;
        history.logs().into_iter().filter_map(Log::newest).try_for_each(|newest| newest.check_start())?;
        Ok(history)
    }

    fn load(disk: Arc<dyn Disk>, retention: Retention, writable: bool) -> Result<Self> {
        let synced = synced_end(&*disk)?;
        let log = |kind| Log::open(disk.clone(), kind, writable, synced);
        let (headers, receipts, bodies) = (log(Kind::Headers)?, log(Kind::Receipts)?, log(Kind::Bodies)?);
        if let Some(newest) = headers.newest() {
            if newest.has_damaged_tail() && synced != Some(newest.next()) {
                return Err(newest.damaged(newest.next()));
            }
            if newest.records() > 0 && newest.read_intact(newest.next() - 1)?.is_none() {
                headers.forget_from(newest.next() - 1);
            }
        }
        let committed = headers.heights();
        let end = if committed.is_empty() { 0 } else { committed.end };
        for log in [&receipts, &bodies] {
            match log.newest() {
                Some(newest) if newest.next() < end => return Err(newest.damaged(newest.next())),
                // Only the one block that was being written can be ahead of the headers.
                Some(newest)
                    if log.heights().count() > 1
                        && newest.next() > end + 1
                        && !newest.was_searched_for(end + 1) =>
                {
                    return Err(Error::Damaged(format!(
                        "the history's headers are missing from height {end}"
                    )));
                }
                _ => log.forget_from(end),
            }
        }
        if end > 0 && receipts.heights().is_empty() {
            return Err(Error::Damaged("the history's receipts are missing".into()));
        }
        let (earlier, has_unsynced) = (Earlier::open(disk.clone())?, synced.is_some().into());
        let (tail, archives) = (Mutex::new(Tail::Closed), RwLock::default());
        Ok(Self(
            Arc::new(Shared {
                disk,
                retention,
                writable,
                headers,
                receipts,
                bodies,
                earlier,
                tail,
                has_unsynced,
                archives,
                chain_id: OnceLock::new(),
                kept_from: Height::MAX.into(),
                unindexed: Height::MAX.into(),
            }),
            None,
        ))
    }

    /// Packs the blocks that are added from now on, which must be of this chain.
    pub fn pack_from_now(&self, genesis: &Genesis) {
        self.0.chain_id.get_or_init(|| genesis.chain_id());
    }

    /// A handle that reads only the node's own disks, and so never waits for a bucket.
    pub fn without_archive(&self) -> Self {
        Self(self.0.clone(), None)
    }

    /// A handle that looks in `archive` for what has been pruned. Whatever goes wrong there is an [`Error::Retry`].
    pub(crate) fn backed_by(&self, archive: HistoryArchive, epochs: Epochs) -> Self {
        Self(self.0.clone(), Some((archive, epochs)))
    }

    fn log(&self, kind: Kind) -> &Log {
        self.logs()[kind as usize]
    }

    fn logs(&self) -> [&Log; 3] {
        [&self.0.bodies, &self.0.receipts, &self.0.headers]
    }

    /// The heights of the unbroken run.
    pub(crate) fn heights(&self) -> std::ops::Range<Height> {
        self.0.headers.heights()
    }

    /// The latest height.
    pub fn last(&self) -> Option<Height> {
        self.heights().next_back().or_else(|| self.0.earlier.last())
    }

    /// The height after the latest.
    pub(crate) fn end(&self) -> Height {
        self.last().unwrap_or(0) + 1
    }

    /// The block from which a download of later ones goes on. If the history has been set aside, that is one before
    /// all that may have been the reason.
    pub(crate) fn resumption(&self) -> Result<Option<Header>> {
        let before_damage = || self.0.earlier.last()?.checked_sub(RECENT_BLOCKS + WINDOW_SLACK);
        self.heights().next_back().or_else(before_damage).map_or(Ok(None), |height| self.header(height))
    }

    /// The height from which every block up to [`History::last`] is held whole.
    pub fn first(&self) -> Option<Height> {
        let first = self.0.bodies.heights().next()?.max(self.0.headers.heights().start);
        (first < self.heights().end).then_some(first)
    }

    /// The size of its files, without archives.
    pub fn disk_bytes(&self) -> u64 {
        self.logs().into_iter().map(Log::bytes).sum::<u64>() + self.0.earlier.bytes()
    }

    /// Adds the next block, durably.
    pub fn append(&self, block: &Block, receipts: &Receipts, seal: Option<&Seal>) -> Result<()> {
        self.write(&block.header, Some(&block.body), receipts, seal, Durability::Now)
    }

    /// Adds the next block without its body. Such blocks come before all whole ones.
    pub fn append_header(&self, header: &Header, receipts: &Receipts, seal: Option<&Seal>) -> Result<()> {
        self.write(header, None, receipts, seal, Durability::Now)
    }

    /// Adds the next block of a download. A crash before [`History::sync`] takes it away again.
    pub(crate) fn append_unsynced(
        &self,
        header: &Header,
        body: Option<&Body>,
        receipts: &Receipts,
        seal: Option<&Seal>,
    ) -> Result<()> {
        self.write(header, body, receipts, seal, Durability::Later)
    }

    /// Makes every block durable.
    pub(crate) fn sync(&self) -> Result<()> {
        let mut tail = self.writable_tail()?;
        self.sync_logs().inspect_err(|_| *tail = Tail::Closed)
    }

    fn sync_logs(&self) -> Result<()> {
        if self.0.has_unsynced.load(Relaxed) {
            self.logs().into_iter().try_for_each(Log::sync)?;
        }
        self.forget_unsynced()
    }

    fn forget_unsynced(&self) -> Result<()> {
        if self.0.has_unsynced.swap(false, Relaxed) {
            remove_if_present(&*self.0.disk, UNSYNCED)?;
            self.0.disk.sync()?;
        }
        Ok(())
    }

    fn write(
        &self,
        header: &Header,
        body: Option<&Body>,
        receipts: &Receipts,
        seal: Option<&Seal>,
        durability: Durability,
    ) -> Result<()> {
        let mut tail = self.writable_tail()?;
        if body.is_none() && self.0.bodies.newest().is_some() {
            return Err(Error::Refused("a block without a body cannot follow a whole one".into()));
        }
        let height = header.height;
        if let Tail::Header(last, hash) = *tail
            && (last + 1, hash) != (height, header.parent)
        {
            return Err(Error::Refused(format!("block {height} is not a child of block {last}")));
        }
        *tail = Tail::Closed;
        match durability {
            Durability::Now => self.sync_logs()?,
            Durability::Later if self.0.has_unsynced.swap(true, Relaxed) => {}
            Durability::Later => write_record(&*self.0.disk, UNSYNCED, &height)?,
        }
        let file_bytes = self.0.retention.file_bytes();
        let packed = |body| pack::pack(*self.0.chain_id.get()?, body, receipts);
        // The device takes the receipts while the body is packed.
        let mut record = None;
        let mut written = vec![rayon::in_place_scope(|scope| {
            scope.spawn(|_| record = body.map(|body| packed(body).unwrap_or_else(|| encode_large(body))));
            self.0.receipts.append(height, &encode_large(&receipts), file_bytes, durability)
        })?];
        written
            .extend(record.map(|it| self.0.bodies.append(height, &it, file_bytes, durability)).transpose()?);
        if durability == Durability::Now {
            self.0.disk.sync_files(&written)?;
        }
        self.0.headers.append(height, &encode(&(header, seal)), file_bytes, durability)?;
        *tail = Tail::Header(height, header.hash());
        Ok(())
    }

    fn writable_tail(&self) -> Result<parking_lot::MutexGuard<'_, Tail>> {
        let tail = self.0.tail.lock();
        match *tail {
            Tail::Closed => Err(Error::Fault("the history is read-only, or an earlier write failed".into())),
            _ => Ok(tail),
        }
    }

    /// Ends the unbroken run, so that any block can be the next. Its blocks can still be read.
    pub(crate) fn set_aside(&self) -> Result<()> {
        if self.heights().is_empty() {
            return Ok(());
        }
        self.start_again(|| {
            self.sync_logs()?;
            // Nothing reads the files by their old names from here on.
            self.logs().into_iter().for_each(Log::close);
            Self::set_aside_on(&*self.0.disk)?;
            self.0.earlier.list()
        })
    }

    /// Takes back a run of which no block has been synced.
    pub(crate) fn abandon(&self) -> Result<()> {
        self.start_again(|| self.clear_logs().and_then(|()| self.forget_unsynced()))
    }

    /// Removes every block. A crash meanwhile leaves files that must be wiped, not opened.
    pub(crate) fn clear(&self) -> Result<()> {
        self.start_again(|| {
            if self.kept_from() < Height::MAX {
                self.keep_from(1);
            }
            while self.0.earlier.prune_oldest(true)? {}
            self.clear_logs().and_then(|()| self.forget_unsynced())
        })
    }

    fn clear_logs(&self) -> Result<()> {
        self.logs().into_iter().try_for_each(Log::clear)?;
        Ok(self.0.disk.sync()?)
    }

    fn start_again(&self, empty: impl FnOnce() -> Result<()>) -> Result<()> {
        let mut tail = self.writable_tail()?;
        *tail = Tail::Closed;
        empty()?;
        *tail = Tail::Empty;
        Ok(())
    }

    /// Lets reads fall back on `archives`, and on no others.
    pub(crate) fn attach(&self, archives: Vec<History>) {
        *self.0.archives.write() = archives;
    }
}

/// The height at which the synced blocks end, if others may follow them.
fn synced_end(disk: &dyn Disk) -> Result<Option<Height>> {
    read_record(disk, UNSYNCED)
}

fn decode<T: BorshDeserialize>(bytes: &[u8], height: Height) -> Result<T> {
    borsh::from_slice(bytes).map_err(|error| {
        Error::Damaged(format!("the history's record at height {height} is unreadable: {error}"))
    })
}
