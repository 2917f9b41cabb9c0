//! Removing old blocks.

use super::{History, RECENT_BLOCKS, Retention, Tail, pack};
use crate::Result;
use std::sync::atomic::Ordering::Relaxed;
use stepwise_types::{Height, limits::EXPIRY_WINDOW};

/// The most files that one call prunes. A block adds at most three.
const PRUNED_FILES: usize = 16;

/// Receipts that could be made from packed blocks may take one part in so many of the budget. A node reads the latest
/// millions when it starts, and making them takes far longer.
const RECEIPTS_SHARE: u64 = 128;

impl History {
    /// Removes some of the oldest files if the history is over its budget. The headers and receipts of
    /// the expiry window always stay. It syncs first, so that no crash takes away what is left.
    pub fn prune(&self) -> Result<()> {
        self.prune_after(Height::MAX, Height::MAX)
    }

    /// Keeps the blocks from `height` on for the index of statements, as long as the history takes under half of its room.
    pub fn keep_for_index(&self, height: Height) {
        self.0.unindexed.store(height, Relaxed);
    }

    /// How much it keeps.
    pub(crate) fn retention(&self) -> Retention {
        self.0.retention
    }

    /// The same as [`Self::prune`] for a node that a power cut may take back to the state at `durable`. It keeps
    /// the blocks from `wanted` on.
    pub(crate) fn prune_after(&self, durable: Height, wanted: Height) -> Result<()> {
        let mut tail = self.writable_tail()?;
        let Tail::Header(last, _) = *tail else { return Ok(()) };
        self.sync_logs().inspect_err(|_| *tail = Tail::Closed)?;
        let Retention { max_bytes, min_blocks } = self.0.retention;
        let free = self.0.disk.free_bytes()?;
        let budget = max_bytes.min(free.saturating_add(self.disk_bytes()) / 4);
        // Neither a slow peer nor an index that is stuck may fill the disk.
        let wanted = match self.disk_bytes() < free {
            true => wanted.min(self.0.unindexed.load(Relaxed)),
            false => wanted.max((last + 1).saturating_sub(EXPIRY_WINDOW)),
        };
        let replayed = last.saturating_sub(durable);
        let (min_blocks, window) =
            (min_blocks.max(replayed), min_blocks.max(RECENT_BLOCKS).max(replayed + EXPIRY_WINDOW));
        // Headers link an old snapshot to the tip, and are small, so they outlive the rest.
        let header_bytes = self.0.headers.bytes() + self.0.earlier.header_bytes();
        let spares_headers = header_bytes <= budget / 8 || !self.0.archives.read().is_empty();
        let headers = if spares_headers { u64::MAX } else { window };
        let kept_blocks =
            [(&self.0.bodies, min_blocks), (&self.0.receipts, window), (&self.0.headers, headers)];
        if self.0.receipts.bytes() > budget / RECEIPTS_SHARE {
            self.prune_spare_receipts((last + 1).saturating_sub(window))
                .inspect_err(|_| *tail = Tail::Closed)?;
        }
        let kept_from = self.kept_from();
        let may_go = || kept_from == Height::MAX || self.0.earlier.last() < Some(kept_from);
        for _ in 0..PRUNED_FILES {
            if self.disk_bytes() > budget && may_go() && self.0.earlier.prune_oldest(!spares_headers)? {
                continue;
            }
            let candidates = kept_blocks.iter().filter_map(|&(log, kept)| {
                let first = log.first_after_pruning()?;
                (first <= (last + 1).saturating_sub(kept).min(kept_from).min(wanted)).then_some((first, log))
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

    /// Removes the oldest file of receipts if it ends by `end`, and the packed blocks can stand in for it.
    fn prune_spare_receipts(&self, end: Height) -> Result<()> {
        let Some(next) = self.0.receipts.first_after_pruning().filter(|next| *next <= end) else {
            return Ok(());
        };
        let Some(whole) = self.first().filter(|first| *first < end) else { return Ok(()) };
        let oldest = whole.max(self.0.receipts.heights().start);
        if (oldest..next).all(|height| self.0.bodies.starts_with(height, &pack::MARK)) {
            self.0.receipts.prune_oldest()?;
        }
        Ok(())
    }

    /// The height from which no block may be pruned, since an archive has yet to get it.
    pub(crate) fn kept_from(&self) -> Height {
        self.0.kept_from.load(Relaxed)
    }

    pub(crate) fn keep_from(&self, height: Height) {
        self.0.kept_from.store(height, Relaxed);
    }

    /// The lowest height above `height` at which a whole block may be held.
    pub(crate) fn next_whole(&self, height: Height) -> Height {
        let within = |it: &Self| Some(it.first()?.max(height + 1)).filter(|next| it.heights().contains(next));
        let own = self.next_own(height);
        self.0.archives.read().iter().filter_map(within).fold(own, Height::min)
    }

    /// The same without the archives of migrations.
    pub(crate) fn next_own(&self, height: Height) -> Height {
        let end = if self.heights().is_empty() { self.end() } else { self.heights().end };
        let present = self.first().unwrap_or(end).max(height + 1);
        self.0.earlier.next_bodies(height).into_iter().fold(present, Height::min)
    }
}
