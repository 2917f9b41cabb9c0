//! Final blocks in sealed files, which outlast a node's own history.
//!
//! A file is written once, and its name says which heights it holds. So there is no catalogue to keep in step, several
//! followers can write to one archive, and a listing shows every gap. Files may overlap.

mod chain_files;
mod check;
mod file;
mod gaps;
mod kept;
mod note;
mod objects;
mod source;
mod unproven;
mod write;

pub use check::CheckedArchive;
pub use objects::{NAME_STARTS, Objects};
pub(crate) use unproven::Unproven;
pub(crate) use write::Run;

use crate::{Epochs, Error, Handover, Result};
use file::{File, Span};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, VecDeque},
    fmt,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};
use stepwise_types::{Genesis, Hash, Header, Height, Seal};

/// The files whose indexes stay in memory.
const CACHED_FILES: usize = 8;

/// Starts the name of a chain file.
const CHAIN_FILE: &str = "chain-";

/// An archive of a chain's blocks. Calls block. A file that is missing or fails a check is an [`Error::Damaged`] that
/// names it, and a request that fails is an [`Error::Retry`].
#[derive(Clone)]
pub struct HistoryArchive(Arc<Shared>);

struct Shared {
    objects: Arc<dyn Objects>,
    /// Each file's last height by its first, without those that lie inside another. None before the first listing.
    spans: Mutex<Option<BTreeMap<Height, Height>>>,
    opened: Mutex<VecDeque<Arc<File>>>,
    /// The block that was read last. A reader asks for its body and then for its receipts.
    latest: Mutex<Option<(Hash, Vec<u8>)>>,
    /// The highest block that its node has ever seen in it. It is 0 only until the node has seen any file there.
    reached: AtomicU64,
    /// The first block that its node knows it to have held, or the greatest height.
    began: AtomicU64,
    gap_blocks: AtomicU64,
    /// Why its node's last step failed, if it did.
    failure: Mutex<Option<String>>,
    /// Held while its node adds a file, or acts on a listing.
    writing: Mutex<()>,
}

impl fmt::Debug for HistoryArchive {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.objects().location())
    }
}

/// The name of the file with a genesis document and handovers, by the hash of its bytes.
fn chain_file_name(hash: Hash) -> String {
    format!("{CHAIN_FILE}{hash}")
}

impl HistoryArchive {
    /// The archive in `objects`. Nothing is read yet.
    pub fn new(objects: Arc<dyn Objects>) -> Self {
        let (spans, opened, latest, reached, gap_blocks, failure, writing) = Default::default();
        let began = Height::MAX.into();
        Self(Arc::new(Shared {
            objects,
            spans,
            opened,
            latest,
            reached,
            began,
            gap_blocks,
            failure,
            writing,
        }))
    }

    fn objects(&self) -> &dyn Objects {
        &*self.0.objects
    }

    fn names(&self, after: &str) -> Result<Vec<String>> {
        self.objects().list(after).map_err(|error| file::unreachable(self.objects(), &error))
    }

    /// The files whose names sort after `after`, in order.
    fn list(&self, after: &str) -> Result<Vec<Span>> {
        let names = self.names(after)?;
        let mut spans = Vec::from_iter(names.iter().filter_map(|name| Span::parse(name)));
        spans.sort_unstable();
        let reached = self.0.reached.load(Relaxed);
        if after.is_empty()
            && reached > 0
            && spans.first().is_none_or(|lowest| lowest.first > reached)
            && !names.iter().any(|name| name.starts_with(CHAIN_FILE))
        {
            return Err(Error::Retry(format!(
                "all the files of the archive {self:?} are gone: is its disk mounted? If it was mounted over them, move \
                 them onto it. To begin again without them, stop the node and remove history/{} from its home",
                crate::Disks::ARCHIVE_NOTE
            )));
        }
        Ok(spans)
    }

    /// Learns of the files after the last that it knows. If that one has gone, it is the same as [`Self::survey`].
    fn refresh(&self) -> Result<Option<Height>> {
        let known = self.0.spans.lock().as_ref().and_then(|spans| below(spans, Height::MAX));
        let Some(known) = known else { return self.survey() };
        let listed = self.list(&Span { last: known.last - 1, ..known }.name())?;
        if !listed.contains(&known) {
            return self.survey();
        }
        self.note(listed);
        Ok(None)
    }

    /// Replaces all that it knows with a whole listing, and gives the start of the lowest file that has gone.
    fn survey(&self) -> Result<Option<Height>> {
        let (listed, mut spans) = (self.list("")?, BTreeMap::new());
        merge(&mut spans, listed.iter().copied());
        let known = self.0.spans.lock().replace(spans).unwrap_or_default();
        self.0.opened.lock().clear();
        let has_gone = |&(first, last): &_| listed.binary_search(&Span { first, last }).is_err();
        Ok(known.into_iter().find(has_gone).map(|(first, _)| first))
    }

    fn note(&self, new: impl IntoIterator<Item = Span>) {
        merge(self.0.spans.lock().get_or_insert_default(), new);
    }

    /// The last file that starts at or below `height`, and the first that starts above it.
    fn around(&self, height: Height) -> Result<[Option<Span>; 2]> {
        if let Some(spans) = &*self.0.spans.lock() {
            let above = spans.range(height.saturating_add(1)..).next();
            return Ok([below(spans, height), above.map(|(&first, &last)| Span { first, last })]);
        }
        self.note(self.list("")?);
        self.around(height)
    }

    /// The lowest height from `height` on that no file holds.
    pub(crate) fn first_lacked(&self, mut height: Height) -> Result<Height> {
        while let Some(span) = self.around(height)?[0].filter(|span| span.last >= height) {
            height = span.last + 1;
        }
        Ok(height)
    }

    /// The lowest height above `height` in the files that it knows of. It reads nothing.
    pub(crate) fn next_known(&self, height: Height) -> Option<Height> {
        let (spans, next) = (self.0.spans.lock(), height + 1);
        match below(spans.as_ref()?, next) {
            Some(span) if span.last >= next => Some(next),
            _ => spans.as_ref()?.range(next..).next().map(|(&first, _)| first),
        }
    }

    fn open(&self, span: Span) -> Result<Arc<File>> {
        if let Some(file) = self.0.opened.lock().iter().find(|file| file.span == span) {
            return Ok(file.clone());
        }
        let file = Arc::new(File::open(self.objects(), span)?);
        let mut opened = self.0.opened.lock();
        opened.push_front(file.clone());
        opened.truncate(CACHED_FILES);
        Ok(file)
    }

    /// A file that holds the block at `height`.
    fn file_at(&self, height: Height) -> Result<Option<Arc<File>>> {
        self.around(height)?[0].filter(|span| span.last >= height).map(|span| self.open(span)).transpose()
    }

    /// The file that reaches furthest.
    fn last_file(&self) -> Result<Arc<File>> {
        let empty = || Error::Damaged(format!("the archive {self:?} holds no blocks"));
        self.open(self.around(Height::MAX)?[0].ok_or_else(empty)?)
    }

    /// Whether a follower of this chain has left its chain file, as it does before it has any blocks to write.
    fn is_begun_for(&self, chain_id: Hash) -> Result<bool> {
        self.chain_files()?.first().map_or(Ok(false), |hash| Ok(self.chain(*hash)?.1.chain_id() == chain_id))
    }

    fn chain_files(&self) -> Result<Vec<Hash>> {
        Ok(self.names("")?.iter().filter_map(|name| name.strip_prefix(CHAIN_FILE)?.parse().ok()).collect())
    }

    /// The error for a height that no file holds.
    fn gap(&self, height: Height) -> Error {
        let place = match self.around(height) {
            Ok([Some(below), Some(above)]) => {
                let (first, last) = (below.last + 1, above.first - 1);
                format!("blocks {first} to {last}, between {} and {}", below.name(), above.name())
            }
            Ok([None, Some(above)]) => {
                format!("blocks {height} to {}, before {}", above.first - 1, above.name())
            }
            Ok([Some(below), None]) => format!("block {height}: it ends with {}", below.name()),
            Ok([None, None]) => "every block".to_owned(),
            Err(error) => return error,
        };
        Error::Damaged(format!("the archive {self:?} lacks {place}"))
    }

    /// The handovers and the genesis document in the chain file with this hash. Nothing vouches for them yet.
    fn chain(&self, hash: Hash) -> Result<(Vec<Handover>, Genesis)> {
        let name = chain_file_name(hash);
        let (bytes, _) = file::read(self.objects(), &name, 0..file::MAX_PART_BYTES.into())?;
        let chain = (Hash::of(&bytes) == hash).then(|| borsh::from_slice(&bytes).ok()).flatten();
        chain.ok_or_else(|| file::refuse(self.objects(), &name, "has been damaged or changed"))
    }

    /// The file at `height`, if a node's `own` header there, or else a seal, shows that it is of the node's history.
    fn vouched(&self, height: Height, own: Option<&Header>, epochs: &Epochs) -> Result<Option<Arc<File>>> {
        let Some(file) = self.file_at(height)? else { return Ok(None) };
        match own {
            None => file.check_last_seal(self.objects(), epochs)?,
            Some(own) if *own == file.entry(height).header => {}
            Some(_) => {
                let reason =
                    format!("has another block {height} than this node: it is of another chain or branch");
                return Err(file::refuse(self.objects(), &file.span.name(), reason));
            }
        }
        Ok(Some(file))
    }

    /// The header and seal at a height for which a node has none of its own.
    pub(crate) fn header(&self, height: Height, epochs: &Epochs) -> Result<Option<(Header, Option<Seal>)>> {
        let entry = |file: Arc<File>| (file.entry(height).header.clone(), file.entry(height).seal.clone());
        Ok(self.vouched(height, None, epochs)?.map(entry))
    }

    /// The packed block at a height, for a node that may have its `own` header there.
    pub(crate) fn packed(
        &self,
        height: Height,
        own: Option<&Header>,
        epochs: &Epochs,
    ) -> Result<Option<Vec<u8>>> {
        self.vouched(height, own, epochs)?.map(|file| self.block(&file, height)).transpose()
    }

    fn block(&self, file: &File, height: Height) -> Result<Vec<u8>> {
        let hash = file.hash_at(height);
        if let Some((_, packed)) = self.0.latest.lock().as_ref().filter(|(read, _)| *read == hash) {
            return Ok(packed.clone());
        }
        file.block(self.objects(), height)
            .inspect(|packed| *self.0.latest.lock() = Some((hash, packed.clone())))
    }
}

/// Adds files to `spans`, and leaves out those that lie inside another.
fn merge(spans: &mut BTreeMap<Height, Height>, new: impl IntoIterator<Item = Span>) {
    for Span { first, last } in new {
        if below(spans, first).is_none_or(|known| known.last < last) {
            spans.extract_if(first..=last, |_, inner| *inner <= last).for_each(drop);
            spans.insert(first, last);
        }
    }
}

fn below(spans: &BTreeMap<Height, Height>, height: Height) -> Option<Span> {
    spans.range(..=height).next_back().map(|(&first, &last)| Span { first, last })
}
