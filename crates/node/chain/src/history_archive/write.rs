//! Copying a node's blocks into its archive. The history prunes none that this has not passed.

use super::{
    HistoryArchive, Objects,
    file::{self, Entry, File, Index, Span},
};
use crate::{
    Data, Epochs, Error, History, Result, Snapshot,
    history::{SNAPSHOT_BLOCKS, pack, window_of},
};
use std::{io, ops::Range, sync::atomic::Ordering::Relaxed};
use stepwise_types::{Block, Hash, Header, Height, Receipts, Seal};

/// A file ends with the first seal at or after a multiple of this. So two followers write the same files.
const FILE_BLOCKS: Height = 100;

/// It ends sooner once its blocks take this much. It is held in memory.
const FILE_BYTES: usize = 32 << 20;

impl Data {
    /// Takes one step towards archiving the blocks that fill a file, or with `all` every sealed block. It says whether
    /// there may be more to do. A failure changes nothing, and is no reason to halt.
    pub fn archive_history(&self, all: bool) -> Result<bool> {
        let result = self.archive_below(self.history().end(), all, &self.epochs());
        if let Some(archive) = self.history_archive() {
            *archive.0.failure.lock() = result.as_ref().err().map(Error::to_string);
        }
        result
    }

    /// Why the last such step failed, and what the archive's snapshots lack, in whole sentences.
    pub fn archive_failure(&self) -> Option<String> {
        let blocks = self.history_archive()?.0.failure.lock().clone();
        let blocks =
            blocks.map(|error| format!("Blocks cannot be archived, and so are not pruned: {error}."));
        blocks.into_iter().chain(self.snapshot_alarm()).reduce(|first, second| format!("{first} {second}"))
    }

    /// Archives every sealed block that the node has now.
    pub fn archive_every_block(&self) -> Result<()> {
        let (end, epochs) = (self.history().end(), self.epochs());
        while self.archive_below(end, true, &epochs)? {}
        Ok(())
    }

    /// Archives every sealed block that restoring `snapshot` would erase, but none that its chain has given up. If the
    /// node `has_met_fork`, no seal shows that, so it stops at the last block that the snapshot names too.
    pub fn archive_before_restoring(&self, snapshot: &Snapshot, has_met_fork: bool) -> Result<()> {
        // A new home's archive may not be mounted yet, and a file beneath it would hide that it has gone.
        if self.history_archive().is_none() || self.history().end() <= 1 {
            return Ok(());
        }
        let (history, epochs) = (self.history(), self.epochs_with(snapshot)?);
        let is_named = |header: &Header| {
            snapshot.handovers().iter().any(|handover| handover.last() == header)
                || snapshot.history().header(header.height).is_ok_and(|it| it.as_ref() == Some(header))
        };
        let mut end = history.end();
        while let Some((header, seal)) = history.header_and_seal(end - 1)?.filter(|_| end > 1)
            && !seal.is_some_and(|it| (!has_met_fork || is_named(&header)) && epochs.verify(&header, &it))
        {
            end -= 1;
        }
        while self.archive_below(end, true, &epochs)? {}
        Ok(())
    }

    fn archive_below(&self, end: Height, all: bool, epochs: &Epochs) -> Result<bool> {
        let (Some(archive), history) = (self.history_archive(), self.history()) else { return Ok(false) };
        let _writing = archive.0.writing.lock();
        let next = history.kept_from();
        // The first listing shows at once whether the archive can be used.
        self.begin_archive(archive)?;
        // Peers keep what the node lacks only for a while, so a gap must show at once.
        let is_urgent = all || history.first().is_some_and(|first| first > next);
        if end <= if is_urgent { next } else { next.next_multiple_of(FILE_BLOCKS) } {
            return Ok(false);
        }
        if self.keep_lost(archive.refresh()?) {
            return Ok(true);
        }
        let mut missing = archive.first_lacked(next)?.min(end);
        if missing > next {
            let file = archive.vouched(missing - 1, history.header(missing - 1)?.as_ref(), epochs)?;
            file.iter().for_each(|file| self.note_archive_began(file.index.archive_first.max(1)));
        } else if let Some(after) = archive.end_of_stray_blocks(&history, next)? {
            // Later blocks may yet join them to the archive.
            if after < end {
                history.keep_from(after);
            }
            return Ok(after < end);
        } else {
            let run = Run::gather(&history, self.genesis().chain_id(), next..end)?;
            let lacked = next + run.entries.len() as u64;
            let has_ended = !run.is_full && lacked < end;
            let is_due = run.is_full || has_ended || all;
            match if is_due { archive.add(self, run, epochs)? } else { None } {
                Some(span) => missing = span.last + 1,
                None if has_ended => {
                    // That leaves one of `archive_gaps`, for peers to fill.
                    // A migration's archive is never pruned, so an archive need not begin with it and a gap.
                    let whole = history.next_whole(lacked);
                    let has_begun =
                        archive.around(whole)?[0].is_some() || archive.0.began.load(Relaxed) <= whole;
                    history.keep_from(if has_begun { whole } else { history.next_own(lacked) });
                    return Ok(true);
                }
                None => return Ok(false),
            }
        }
        history.keep_from(missing);
        self.note_archived(missing - 1);
        Ok(true)
    }

    /// Leaves a file in an archive that is new to the node, so that an empty folder shows from then on that it has gone.
    fn begin_archive(&self, archive: &HistoryArchive) -> Result<()> {
        if archive.around(Height::MAX)?[0].is_none() && archive.0.reached.load(Relaxed) == 0 {
            archive.add_chain(&[], self.genesis())?;
        }
        self.note_archived(1);
        Ok(())
    }

    /// Archives proven blocks that peers gave, up to the last that has a seal, and gives its height.
    pub(crate) fn archive_run(&self, run: Run) -> Result<Option<Height>> {
        let Some(archive) = self.history_archive() else { return Ok(None) };
        run.entries.last().iter().try_for_each(|last| self.check_agrees(&last.header))?;
        let _writing = archive.0.writing.lock();
        Ok(archive.add(self, run, &self.epochs())?.map(|span| span.last))
    }

    /// Forgets what is known of the archive, and lists all of it. A file that a recovery cut in two must be moved away,
    /// so its final blocks get a file of their own. A lost chain file is written again.
    pub fn survey_archive(&self) -> Result<()> {
        let Some(archive) = self.history_archive() else { return Ok(()) };
        let _writing = archive.0.writing.lock();
        self.keep_lost(archive.survey()?);
        let epochs = self.epochs();
        for run in archive.kept_parts(&epochs)? {
            archive.add(self, run, &epochs)?;
        }
        archive.mark_abandoned_end(&epochs.without_proposals(self.sealed().as_ref()), self.genesis())?;
        if let Err(error) = archive.mend_chains(&epochs, self.genesis()) {
            tracing::error!("the archive of the history cannot be made whole: {error}");
        }
        Ok(())
    }

    /// Goes back to a height that the archive has lost, and says whether it had passed that.
    fn keep_lost(&self, lost: Option<Height>) -> bool {
        let history = self.history();
        lost.filter(|lost| *lost < history.kept_from()).inspect(|lost| history.keep_from(*lost)).is_some()
    }

    /// The blocks that the node's archive has yet to get, if it has one.
    pub fn unarchived_blocks(&self) -> Option<u64> {
        let history = self.history();
        self.history_archive().map(|_| history.heights().end.saturating_sub(history.kept_from()))
    }
}

/// Blocks in a row.
#[derive(Clone, Default)]
pub(crate) struct Run {
    /// The headers before them, if they come from a file that has those.
    before: Vec<Header>,
    pub(super) entries: Vec<Entry>,
    pub(super) packed: Vec<Vec<u8>>,
    bytes: usize,
    /// Whether they fill a file.
    pub is_full: bool,
}

impl Run {
    /// The blocks at `heights`, until they fill a file or the history lacks the next.
    fn gather(history: &History, chain_id: Hash, heights: Range<Height>) -> Result<Self> {
        let mut run = Self::default();
        for height in heights {
            let read = || {
                let Some(block) = history.block(height)? else { return Ok(None) };
                let seal = history.any_seal(&block.header)?;
                Ok(history.receipts(height)?.map(|receipts| (block, receipts, seal)))
            };
            match read() {
                Ok(Some((block, receipts, seal))) => run.push(chain_id, block, &receipts, seal)?,
                Ok(None) => break,
                Err(Error::Damaged(reason)) => {
                    tracing::error!("{reason}, so the archive must get that block from a peer");
                    break;
                }
                Err(error) => return Err(error),
            }
            if run.is_full {
                break;
            }
        }
        Ok(run)
    }

    /// The blocks of a file, up to `last`.
    pub(super) fn copy(objects: &dyn Objects, file: &File, last: Height) -> Result<Self> {
        let heights = file.span.first..=last;
        Ok(Self {
            before: file.index.before.clone(),
            entries: heights.clone().map(|height| file.entry(height).clone()).collect(),
            packed: heights.map(|height| file.block(objects, height)).collect::<Result<_>>()?,
            ..Self::default()
        })
    }

    /// A file that begins at `first` ends with the first seal from this height on, unless it is large.
    pub fn usual_end(first: Height) -> Height {
        first.next_multiple_of(FILE_BLOCKS)
    }

    /// Drops the blocks after the last that has a seal and is not above `height`, and gives the heights that stay.
    pub(super) fn end_by(&mut self, height: Height) -> Option<Span> {
        while self.entries.pop_if(|entry| entry.seal.is_none() || entry.header.height > height).is_some() {}
        self.packed.truncate(self.entries.len());
        Some(Span { first: self.entries.first()?.header.height, last: self.entries.last()?.header.height })
    }

    /// Adds the next block.
    pub fn push(
        &mut self,
        chain_id: Hash,
        block: Block,
        receipts: &Receipts,
        seal: Option<Seal>,
    ) -> Result<()> {
        let Block { header, body } = block;
        let (height, first) = (header.height, header.height - self.entries.len() as u64);
        let is_linked = self.entries.last().is_none_or(|last| last.header.hash() == header.parent);
        let packed = pack::pack(chain_id, &body, receipts).filter(|it| is_linked && pack::fits(it, &header));
        let packed =
            packed.ok_or_else(|| Error::Damaged(format!("the history's block {height} is damaged")))?;
        self.bytes += packed.len();
        self.is_full = seal.is_some() && (height >= Self::usual_end(first) || self.bytes >= FILE_BYTES);
        self.entries.push(Entry::new(header, seal, &packed));
        self.packed.push(packed);
        Ok(())
    }
}

impl HistoryArchive {
    /// The height after the blocks from `first` on, if they are no more than a snapshot brings and lie apart from the
    /// archive, before all that it ever held. Writing them would open a gap that nobody may be able to fill.
    fn end_of_stray_blocks(&self, history: &History, first: Height) -> Result<Option<Height>> {
        let after = first + SNAPSHOT_BLOCKS as Height;
        let [None, Some(lowest)] = self.around(after)? else { return Ok(None) };
        let began = self.open(lowest)?.index.archive_first.min(self.0.began.load(Relaxed));
        let is_short = matches!((history.block(first), history.block(after)), (Ok(Some(_)), Ok(None)));
        Ok((after < began && is_short).then_some(after))
    }

    /// Writes a file with the blocks of `run` up to the last that has a seal, if one has.
    fn add(&self, data: &Data, mut run: Run, epochs: &Epochs) -> Result<Option<Span>> {
        let (history, chain_id) = (data.history(), data.genesis().chain_id());
        let Some(span) = run.end_by(Height::MAX) else { return Ok(None) };
        let Run { mut before, entries, packed, .. } = run;
        let (first, parent, last) = (span.first, entries[0].header.parent, &entries[entries.len() - 1]);

        // Its disk may have gone while the blocks were gathered.
        if data.keep_lost(self.refresh()?) {
            return Err(Error::Retry(format!("the archive {self:?} has just lost files")));
        }
        let [below, above] = self.around(first)?;
        let began = self.0.began.load(Relaxed).min(first);
        let mut archive_first = self.around(0)?[1].map_or(began, |lowest| lowest.first.min(began));
        if let Some(other) = below.or(above).map(|span| self.open(span)).transpose()? {
            let refuse = |reason| Err(file::refuse(self.objects(), &other.span.name(), reason));
            if other.index.chain_id != chain_id {
                return refuse("is of another chain");
            }
            if other.span.last + 1 == first && other.hash_at(first - 1) != parent {
                return refuse("is of another branch than the blocks that follow it");
            }
            archive_first = archive_first.min(other.index.archive_first);
        }
        if below.is_none_or(|below| below.last + 1 < first) {
            let mut wanted = parent;
            for height in window_of(first).rev().skip(1) {
                let Some(header) = history.header(height).ok().flatten().filter(|it| it.hash() == wanted)
                else {
                    break;
                };
                wanted = header.parent;
                before.insert(0, header);
            }
        }
        let (chain_file, epochs) = self.add_chain_for(last, epochs, data.genesis())?;
        let header = last.header.clone();
        let index = Index { chain_id, chain_file, archive_first, before, entries };
        self.create(&span.name(), index.file(&packed.concat()))?;

        // Another writer may have been first.
        self.chain(index.chain_file)?;
        self.note([span]);
        self.vouched(span.last, Some(&header), &epochs)?;
        data.note_archive_began(archive_first.max(1));
        tracing::info!(first, last = span.last, "archived blocks");
        Ok(Some(span))
    }

    pub(super) fn create(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        match self.objects().create(name, bytes) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => {
                Err(file::unreachable(self.objects(), &error))
            }
            _ => Ok(()),
        }
    }
}
