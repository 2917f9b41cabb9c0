//! Copying a node's blocks into its archive. The history prunes none that this has not passed.

use super::{
    HistoryArchive, chain_file_name,
    file::{self, Entry, Index, Span},
};
use crate::{
    Data, Error, History, Result, Sealed,
    history::{pack::pack, window_of},
};
use std::io;
use stepwise_types::{Hash, Height, encode};

/// A file ends with the first seal at or after a multiple of this. So two followers write the same files.
const FILE_BLOCKS: Height = 100;

/// It ends sooner once its blocks take this much. It is held in memory.
const FILE_BYTES: usize = 32 << 20;

impl Data {
    /// Takes one step towards archiving the blocks that fill a file, or with `all` every sealed block. It says whether
    /// there may be more to do. A failure changes nothing, and is no reason to halt.
    pub fn archive_history(&self, all: bool) -> Result<bool> {
        let (Some(archive), history) = (self.history_archive(), self.history()) else { return Ok(false) };
        let (next, end) = (history.kept_from(), history.heights().end);
        // The first listing shows at once whether the archive can be used.
        archive.around(next)?;
        if end <= if all { next } else { next.next_multiple_of(FILE_BLOCKS) } {
            return Ok(false);
        }
        archive.refresh()?;
        let mut missing = next;
        while let Some(span) =
            archive.around(missing)?[0].filter(|span| span.last >= missing && missing < end)
        {
            missing = end.min(span.last + 1);
        }
        if missing > next {
            archive.vouched(missing - 1, history.header(missing - 1)?.as_ref(), &self.epochs())?;
        } else {
            missing = archive.add(self, next, all)?;
        }
        history.keep_from(missing);
        Ok(missing > next)
    }

    /// The blocks that the node's archive has yet to get, if it has one.
    pub fn unarchived_blocks(&self) -> Option<u64> {
        let history = self.history();
        self.history_archive().map(|_| history.heights().end.saturating_sub(history.kept_from()))
    }
}

/// Blocks in a row.
#[derive(Default)]
struct Run {
    entries: Vec<Entry>,
    packed: Vec<Vec<u8>>,
    is_full: bool,
}

impl Run {
    /// The blocks from `first` on, until they fill a file or the history lacks the next.
    fn gather(history: &History, chain_id: Hash, first: Height) -> Result<Self> {
        let (mut run, mut bytes) = (Self::default(), 0);
        for height in first.. {
            let (Some(block), Some(receipts)) = (history.block(height)?, history.receipts(height)?) else {
                break;
            };
            let packed = pack(chain_id, &block.body, &receipts);
            let is_linked = run.entries.last().is_none_or(|last| last.header.hash() == block.header.parent);
            let packed = packed.filter(|it| is_linked && crate::history::pack::fits(it, &block.header));
            let packed =
                packed.ok_or_else(|| Error::Damaged(format!("the history's block {height} is damaged")))?;
            let seal = history.any_seal(&block.header)?;
            bytes += packed.len();
            run.is_full =
                seal.is_some() && (height >= first.next_multiple_of(FILE_BLOCKS) || bytes >= FILE_BYTES);
            run.entries.push(Entry::new(block.header, seal, &packed));
            run.packed.push(packed);
            if run.is_full {
                break;
            }
        }
        Ok(run)
    }
}

impl HistoryArchive {
    /// Writes the file that starts at `first`, if it is due. Gives the next height that the archive can get from `data`.
    fn add(&self, data: &Data, first: Height, all: bool) -> Result<Height> {
        let (history, chain_id) = (data.history(), data.genesis().chain_id());
        let end = history.heights().end;
        let Run { mut entries, packed, is_full } = Run::gather(&history, chain_id, first)?;
        let lacked = first + entries.len() as u64;
        let has_ended = !is_full && lacked < end;
        while entries.pop_if(|entry| entry.seal.is_none()).is_some() {}
        let last = match entries.last() {
            Some(Entry { header, seal: Some(seal), .. }) if is_full || has_ended || all => {
                Sealed { header: header.clone(), seal: seal.clone() }
            }
            _ => return Ok(if has_ended { history.next_whole(lacked) } else { first }),
        };
        let span = Span { first, last: last.header.height };

        let [below, above] = self.around(first)?;
        if let Some(other) = below.or(above).map(|span| self.open(span)).transpose()?
            && other.index.chain_id != chain_id
        {
            return Err(file::refuse(self.objects(), &other.span.name(), "is of another chain"));
        }
        let mut before = Vec::new();
        if below.is_none_or(|below| below.last + 1 < first) {
            let earlier =
                window_of(first).rev().skip(1).map_while(|height| history.header(height).transpose());
            before = earlier.collect::<Result<_>>()?;
            before.reverse();
        }
        let epochs = data.epochs().reached_at(span.last).without_proposals(Some(&last));
        let chain = encode(&(Vec::from_iter(epochs.handovers()), data.genesis()));
        let archive_first = self.around(0)?[1].map_or(first, |lowest| lowest.first.min(first));
        let index = Index { chain_id, chain_file: Hash::of(&chain), archive_first, before, entries };
        self.create(&chain_file_name(index.chain_file), chain)?;
        self.create(&span.name(), index.file(&packed[..index.entries.len()].concat()))?;

        // Another writer may have been first.
        self.chain(index.chain_file)?;
        self.note([span]);
        self.vouched(span.last, Some(&last.header), &epochs)?;
        if below.is_some_and(|below| below.last + 1 < first) {
            tracing::error!("{}, and so does this node", self.gap(first - 1));
        }
        tracing::info!(first, last = span.last, "archived blocks");
        Ok(span.last + 1)
    }

    fn create(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        match self.objects().create(name, bytes) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => {
                Err(file::unreachable(self.objects(), &error))
            }
            _ => Ok(()),
        }
    }
}
