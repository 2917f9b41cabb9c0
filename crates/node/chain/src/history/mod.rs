//! Finalized blocks, receipts and seals on disk.
//!
//! Headers with their seals, receipts and bodies are three logs, so that each can be read and pruned
//! without the others. A block's header is written last and is its commit point: what the other logs
//! hold beyond it is a torn tail, and what they lack before it is damage.
//!
//! The logs hold one unbroken run of blocks. One that cannot go on is set aside, and can still be read: blocks
//! leave only by pruning, or when an operator restores a snapshot.

mod earlier;
mod log;
mod mend;
mod segment;
mod window;

pub(crate) use window::window_of;

use crate::{
    Error, Result,
    disks::{read_record, write_record},
};
use borsh::BorshDeserialize;
use earlier::Earlier;
use log::{Log, Record, remove_if_present};
use parking_lot::{Mutex, RwLock};
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};
use stepwise_state::Disk;
use stepwise_types::{
    Block, Hash, Header, Height, Receipts, Seal, encode, encode_large, encoded_body_hash,
    encoded_receipts_hash, limits::EXPIRY_WINDOW,
};

/// Blocks kept beyond the expiry window, so that a peer can still get the window of a recent state.
const WINDOW_SLACK: u64 = 16;

/// The latest blocks, which this node's state or a peer's may need.
const RECENT_BLOCKS: u64 = EXPIRY_WINDOW + WINDOW_SLACK;

/// A file with the height from which blocks have not been synced. It exists only while there are some.
const UNSYNCED: &str = "unsynced";

/// The most files that one call prunes. A block adds at most three.
const PRUNED_FILES: usize = 16;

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
            Self::Bodies => encoded_body_hash(payload) == header.body_hash,
            Self::Receipts => encoded_receipts_hash(payload) == header.receipts_hash,
            Self::Headers => payload.starts_with(&encode(header)),
        }
    }
}

/// An unbroken run of finalized blocks, and what is left of earlier runs. The oldest blocks may lack their bodies
/// and receipts.
#[derive(Clone)]
pub struct History(Arc<Shared>);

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
        Ok(Self(Arc::new(Shared {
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
        })))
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

    /// The header at `height`, and its seal if it has one of its own.
    pub fn header_and_seal(&self, height: Height) -> Result<Option<(Header, Option<Seal>)>> {
        self.record(height, Kind::Headers)?.map(|bytes| decode(&bytes, height)).transpose()
    }

    /// The header at `height`.
    pub fn header(&self, height: Height) -> Result<Option<Header>> {
        Ok(self.header_and_seal(height)?.map(|(header, _)| header))
    }

    /// The seal at `height`. A block that became final through a descendant has none.
    pub fn seal(&self, height: Height) -> Result<Option<Seal>> {
        Ok(self.header_and_seal(height)?.and_then(|(_, seal)| seal))
    }

    /// The block at `height`. Height 0 has only a header.
    pub fn block(&self, height: Height) -> Result<Option<Block>> {
        let Some(header) = self.header(height)? else { return Ok(None) };
        let Some(body) = self.encoded_body(height)? else { return Ok(None) };
        Ok(Some(Block { header, body: decode(&body, height)? }))
    }

    /// The receipts at `height`.
    pub fn receipts(&self, height: Height) -> Result<Option<Receipts>> {
        self.encoded_receipts(height)?.map(|bytes| decode(&bytes, height)).transpose()
    }

    pub(crate) fn encoded_body(&self, height: Height) -> Result<Option<Vec<u8>>> {
        self.record(height, Kind::Bodies)
    }

    pub(crate) fn encoded_receipts(&self, height: Height) -> Result<Option<Vec<u8>>> {
        self.record(height, Kind::Receipts)
    }

    /// The header at `height`, unless only an archive has it.
    pub(crate) fn own_header(&self, height: Height) -> Result<Option<Header>> {
        let decode = |bytes: Vec<u8>| decode::<(Header, Option<Seal>)>(&bytes, height);
        Ok(self.own_record(height, Kind::Headers)?.map(decode).transpose()?.map(|(header, _)| header))
    }

    fn record(&self, height: Height, kind: Kind) -> Result<Option<Vec<u8>>> {
        if let Some(payload) = self.own_record(height, kind)? {
            return Ok(Some(payload));
        }
        let archives = self.0.archives.read().clone();
        for archive in archives {
            match archive.present_record(height, kind) {
                Ok(Some(payload)) if self.fits(height, kind, &payload)? => return Ok(Some(payload)),
                Ok(_) => {}
                // No state needs it, so no client's request may halt the node.
                Err(Error::Damaged(reason)) => {
                    tracing::error!(
                        "in an archive, {reason}, so that block counts as pruned; check the disk"
                    );
                }
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }

    fn own_record(&self, height: Height, kind: Kind) -> Result<Option<Vec<u8>>> {
        let is_old = || height.saturating_add(RECENT_BLOCKS) < self.heights().end;
        match self.present_record(height, kind) {
            Ok(None) => {}
            // No state needs it, so it is not worth a halt.
            Err(Error::Damaged(reason)) if self.0.writable && is_old() => {
                tracing::error!("{reason}, so that block counts as pruned; check the disk");
            }
            result => return result,
        }
        let heights = self.heights();
        if (heights.is_empty() || height < heights.end)
            && let Some(payload) = self.0.earlier.read(kind, height)?
            && self.fits(height, kind, &payload)?
        {
            return Ok(Some(payload));
        }
        Ok(None)
    }

    fn present_record(&self, height: Height, kind: Kind) -> Result<Option<Vec<u8>>> {
        if !self.heights().contains(&height) {
            return Ok(None);
        }
        match self.log(kind).read(height)? {
            Some(Record { payload, is_doubtful: true }) if !self.fits(height, kind, &payload)? => {
                Err(Error::Damaged(format!("the history's block {height} does not fit its header")))
            }
            record => Ok(record.map(|record| record.payload)),
        }
    }

    /// Whether the header at `height` vouches for `payload`. No client chooses a header's bytes.
    fn fits(&self, height: Height, kind: Kind, payload: &[u8]) -> Result<bool> {
        Ok(kind == Kind::Headers || self.header(height)?.is_some_and(|header| kind.fits(&header, payload)))
    }

    /// Adds the next block, durably.
    pub fn append(&self, block: &Block, receipts: &Receipts, seal: Option<&Seal>) -> Result<()> {
        self.write(&block.header, Some(&encode_large(&block.body)), receipts, seal, Durability::Now)
    }

    /// Adds the next block without its body. Such blocks come before all whole ones.
    pub fn append_header(&self, header: &Header, receipts: &Receipts, seal: Option<&Seal>) -> Result<()> {
        self.write(header, None, receipts, seal, Durability::Now)
    }

    /// Adds the next block of a download. A crash before [`History::sync`] takes it away again.
    pub(crate) fn append_unsynced(
        &self,
        header: &Header,
        body: Option<&[u8]>,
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
        body: Option<&[u8]>,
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
        if let Some(body) = body {
            self.0.bodies.append(height, body, file_bytes, durability)?;
        }
        self.0.receipts.append(height, &encode_large(&receipts), file_bytes, durability)?;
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

    /// Removes some of the oldest files if the history is over its budget. The headers and receipts of
    /// the expiry window always stay. It syncs first, so that no crash takes away what is left.
    pub fn prune(&self) -> Result<()> {
        let mut tail = self.writable_tail()?;
        let Tail::Header(last, _) = *tail else { return Ok(()) };
        self.sync_logs().inspect_err(|_| *tail = Tail::Closed)?;
        let Retention { max_bytes, min_blocks } = self.0.retention;
        let budget = max_bytes.min(self.0.disk.free_bytes()?.saturating_add(self.disk_bytes()) / 4);
        let window = min_blocks.max(RECENT_BLOCKS);
        // Headers link an old snapshot to the tip, and are small, so they outlive the rest.
        let header_bytes = self.0.headers.bytes() + self.0.earlier.header_bytes();
        let spares_headers = header_bytes <= budget / 8 || !self.0.archives.read().is_empty();
        let headers = if spares_headers { u64::MAX } else { window };
        let kept_blocks =
            [(&self.0.bodies, min_blocks), (&self.0.receipts, window), (&self.0.headers, headers)];
        for _ in 0..PRUNED_FILES {
            if self.disk_bytes() > budget && self.0.earlier.prune_oldest(!spares_headers)? {
                continue;
            }
            let candidates = kept_blocks.iter().filter_map(|&(log, kept)| {
                let first = log.first_after_pruning()?;
                (first <= (last + 1).saturating_sub(kept)).then_some((first, log))
            });
            match candidates.min_by_key(|&(first, _)| first) {
                Some((_, log)) if self.disk_bytes() > budget => {
                    log.prune_oldest().inspect_err(|_| *tail = Tail::Closed)?;
                }
                _ => break,
            }
        }
        Ok(())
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
