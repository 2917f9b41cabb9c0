//! Finalized blocks, receipts and seals on disk.
//!
//! Headers with their seals, receipts and bodies are three logs, so that each can be read and pruned
//! without the others. A block's header is written last and is its commit point: what the other logs
//! hold beyond it is a torn tail, and what they lack before it is damage.

mod log;
mod segment;
mod window;

pub(crate) use window::window_of;

use crate::{Error, Result, Sealed};
use borsh::BorshDeserialize;
use log::Log;
use parking_lot::{Mutex, RwLock};
use std::sync::Arc;
use stepwise_state::Disk;
use stepwise_types::{
    Block, Hash, Header, Height, Receipt, Seal, encode, encode_large, limits::EXPIRY_WINDOW,
};

/// Blocks kept beyond the expiry window, so that a peer can still get the window of a recent state.
const WINDOW_SLACK: u64 = 16;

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

/// An unbroken run of finalized blocks. The oldest may lack their bodies and receipts.
#[derive(Clone)]
pub struct History(Arc<Shared>);

struct Shared {
    disk: Arc<dyn Disk>,
    retention: Retention,
    writable: bool,
    headers: Log,
    receipts: Log,
    bodies: Log,
    /// Held for every change.
    tail: Mutex<Tail>,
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
        let history = Self::load(disk, retention, true)?;
        // The last header may come from a commit whose sync failed, so it is written again. The other logs were
        // synced before it.
        history.0.headers.newest().map_or(Ok(()), |newest| newest.rewrite_last())?;
        history.logs().into_iter().try_for_each(Log::settle)?;
        history.0.disk.sync()?;
        let last = history.last().map(|last| history.header(last)).transpose()?.flatten();
        *history.0.tail.lock() =
            last.map_or(Tail::Empty, |header| Tail::Header(header.height, header.hash()));
        Ok(history)
    }

    /// Opens a history without changing its files.
    pub fn open_read_only(disk: Arc<dyn Disk>) -> Result<Self> {
        Self::load(disk, Retention::default(), false)
    }

    fn load(disk: Arc<dyn Disk>, retention: Retention, writable: bool) -> Result<Self> {
        let log = |name| Log::open(disk.clone(), name, writable);
        let (headers, receipts, bodies) = (log("headers")?, log("receipts")?, log("bodies")?);
        if let Some(newest) = headers.newest() {
            if newest.has_stranded_record()? {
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
                Some(newest) if log.heights().count() > 1 && newest.next() > end + 1 => {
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
        let (tail, archives) = (Mutex::new(Tail::Closed), RwLock::default());
        Ok(Self(Arc::new(Shared { disk, retention, writable, headers, receipts, bodies, tail, archives })))
    }

    fn logs(&self) -> [&Log; 3] {
        [&self.0.bodies, &self.0.receipts, &self.0.headers]
    }

    /// The latest height.
    pub fn last(&self) -> Option<Height> {
        self.0.headers.heights().next_back()
    }

    /// The height from which every block up to [`History::last`] is held whole.
    pub fn first(&self) -> Option<Height> {
        let first = self.0.bodies.heights().next()?.max(self.0.headers.heights().start);
        (first <= self.last()?).then_some(first)
    }

    /// The size of its files, without archives.
    pub fn disk_bytes(&self) -> u64 {
        self.logs().into_iter().map(Log::bytes).sum()
    }

    /// The header at `height`, and its seal if it has one of its own.
    pub fn header_and_seal(&self, height: Height) -> Result<Option<(Header, Option<Seal>)>> {
        self.record(height, |shared| &shared.headers)?.map(|bytes| decode(&bytes, height)).transpose()
    }

    /// The latest block that has a seal of its own.
    pub(crate) fn last_sealed(&self) -> Result<Option<Sealed>> {
        for height in self.0.headers.heights().rev() {
            if let Some((header, Some(seal))) = self.header_and_seal(height)? {
                return Ok(Some(Sealed { header, seal }));
            }
        }
        Ok(None)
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
    pub fn receipts(&self, height: Height) -> Result<Option<Vec<Receipt>>> {
        self.encoded_receipts(height)?.map(|bytes| decode(&bytes, height)).transpose()
    }

    pub(crate) fn encoded_body(&self, height: Height) -> Result<Option<Vec<u8>>> {
        self.record(height, |shared| &shared.bodies)
    }

    pub(crate) fn encoded_receipts(&self, height: Height) -> Result<Option<Vec<u8>>> {
        self.record(height, |shared| &shared.receipts)
    }

    fn record(&self, height: Height, log: fn(&Shared) -> &Log) -> Result<Option<Vec<u8>>> {
        let read = |history: &Self| match history.0.headers.heights().contains(&height) {
            true => log(&history.0).read(height),
            false => Ok(None),
        };
        let is_old = || self.last().is_some_and(|last| height + EXPIRY_WINDOW + WINDOW_SLACK <= last);
        match read(self) {
            Ok(None) => {}
            // No state needs it. Halting would cost the node its state, and all the rest of its history.
            Err(Error::Damaged(reason)) if self.0.writable && is_old() => {
                tracing::error!("{reason}, so that block counts as pruned; check the disk");
            }
            result => return result,
        }
        let archives = self.0.archives.read().clone();
        archives.iter().find_map(|archive| read(archive).transpose()).transpose().map_err(Error::in_archive)
    }

    /// Adds the next block, durably.
    pub fn append(&self, block: &Block, receipts: &[Receipt], seal: Option<&Seal>) -> Result<()> {
        self.write(&block.header, Some(&encode_large(&block.body)), receipts, seal, Durability::Now)
    }

    /// Adds the next block without its body. Such blocks come before all whole ones.
    pub fn append_header(&self, header: &Header, receipts: &[Receipt], seal: Option<&Seal>) -> Result<()> {
        self.write(header, None, receipts, seal, Durability::Now)
    }

    /// Adds the next block of a download, whose files are wiped if it crashes before [`History::sync`].
    pub(crate) fn append_unsynced(
        &self,
        header: &Header,
        body: Option<&[u8]>,
        receipts: &[Receipt],
        seal: Option<&Seal>,
    ) -> Result<()> {
        self.write(header, body, receipts, seal, Durability::Later)
    }

    /// Makes every block durable.
    pub(crate) fn sync(&self) -> Result<()> {
        let mut tail = self.writable_tail()?;
        self.logs().into_iter().try_for_each(Log::sync).inspect_err(|_| *tail = Tail::Closed)
    }

    fn write(
        &self,
        header: &Header,
        body: Option<&[u8]>,
        receipts: &[Receipt],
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
    /// the expiry window always stay.
    pub fn prune(&self) -> Result<()> {
        let mut tail = self.writable_tail()?;
        let Tail::Header(last, _) = *tail else { return Ok(()) };
        let Retention { max_bytes, min_blocks } = self.0.retention;
        let budget = max_bytes.min(self.0.disk.free_bytes()?.saturating_add(self.disk_bytes()) / 4);
        let window = min_blocks.max(EXPIRY_WINDOW + WINDOW_SLACK);
        // Headers link an old snapshot to the tip, and are small, so they outlive the rest.
        let spares_headers = self.0.headers.bytes() <= budget / 8 || !self.0.archives.read().is_empty();
        let headers = if spares_headers { u64::MAX } else { window };
        let kept_blocks =
            [(&self.0.bodies, min_blocks), (&self.0.receipts, window), (&self.0.headers, headers)];
        for _ in 0..PRUNED_FILES {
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

    /// Removes every block. A crash meanwhile leaves files that must be wiped, not opened.
    pub(crate) fn clear(&self) -> Result<()> {
        let mut tail = self.writable_tail()?;
        *tail = Tail::Closed;
        self.logs().into_iter().try_for_each(Log::clear)?;
        self.0.disk.sync()?;
        *tail = Tail::Empty;
        Ok(())
    }

    /// Lets reads fall back on `archive`.
    pub(crate) fn attach(&self, archive: History) {
        self.0.archives.write().push(archive);
    }
}

fn decode<T: BorshDeserialize>(bytes: &[u8], height: Height) -> Result<T> {
    borsh::from_slice(bytes).map_err(|error| {
        Error::Damaged(format!("the history's record at height {height} is unreadable: {error}"))
    })
}
