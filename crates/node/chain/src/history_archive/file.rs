//! One sealed file: a run of blocks that ends in a seal.
//!
//! It holds [`MAGIC`], the index's length (4 bytes, little-endian), the index's SHA-256, the index in Borsh, and each
//! packed block.

use super::Objects;
use crate::{Epochs, Error, Result, history::pack};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use std::{collections::BTreeMap, fmt::Display, io, ops::Range};
use stepwise_trust::Term;
use stepwise_types::{Hash, Header, Height, Seal, encode};

/// Names the format and its version.
const MAGIC: [u8; 8] = *b"SWARCH\x00\x01";

const PREFIX_BYTES: u64 = 8 + 4 + 32;

/// The most that an index or a packed block may take.
pub const MAX_PART_BYTES: u32 = 64 << 20;

/// A request also fetches the next blocks that fit in this. A quiet stretch would otherwise take a round trip for each.
const AHEAD_BYTES: u64 = 1 << 20;

/// The heights that a file holds, which are its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Span {
    pub first: Height,
    pub last: Height,
}

impl Span {
    pub fn name(self) -> String {
        format!("{:020}-{:020}.blocks", self.first, self.last)
    }

    pub fn parse(name: &str) -> Option<Self> {
        let (first, last) = name.strip_suffix(".blocks")?.split_once('-')?;
        let span = Self { first: first.parse().ok()?, last: last.parse().ok()? };
        ((1..=span.last).contains(&span.first) && span.last < Height::MAX / 2 && span.name() == name)
            .then_some(span)
    }
}

/// One block in an index.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub header: Header,
    pub seal: Option<Seal>,
    /// The length and the SHA-256 of the packed block.
    bytes: u32,
    hash: Hash,
}

impl Entry {
    pub fn new(header: Header, seal: Option<Seal>, packed: &[u8]) -> Self {
        Self { header, seal, bytes: packed.len() as u32, hash: Hash::of(packed) }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Index {
    pub chain_id: Hash,
    /// The hash of the file with the genesis document and the handovers up to the last block.
    pub chain_file: Hash,
    /// The lowest height that the archive had ever held when this file was written.
    pub archive_first: Height,
    /// The headers before the first block, if no other file has them. Checking a change of validators can need 99.
    pub before: Vec<Header>,
    pub entries: Vec<Entry>,
}

impl Index {
    /// The file's bytes, given the packed blocks end to end.
    pub fn file(&self, blocks: &[u8]) -> Vec<u8> {
        let index = encode(self);
        [&encode(&(MAGIC, index.len() as u32, Hash::of(&index))), &index, blocks].concat()
    }
}

/// A file whose headers are known to be a linked run that ends in a seal. Whose seal that is, is not known yet.
pub struct File {
    name: String,
    pub span: Span,
    pub index: Index,
    /// Where each block starts, and where the last ends.
    offsets: Vec<u64>,
    /// The latest term that was known when its last seal passed.
    checked_in: Mutex<Option<Term>>,
    /// Blocks that came with an earlier one, and have yet to be asked for and checked.
    ahead: Mutex<BTreeMap<usize, Vec<u8>>>,
}

/// The error for a file that fails a check.
pub fn refuse(objects: &dyn Objects, name: &str, reason: impl Display) -> Error {
    Error::Damaged(format!("the file {name} of the archive {} {reason}", objects.location()))
}

/// The error for a request that failed.
pub fn unreachable(objects: &dyn Objects, error: &io::Error) -> Error {
    Error::Retry(format!("cannot use the archive {}: {error}", objects.location()))
}

/// [`Objects::read`], for a file that must exist.
pub fn read(objects: &dyn Objects, name: &str, range: Range<u64>) -> Result<(Vec<u8>, u64)> {
    objects.read(name, range).map_err(|error| match error.kind() {
        io::ErrorKind::NotFound => refuse(objects, name, "is missing"),
        _ => unreachable(objects, &error),
    })
}

impl File {
    /// Reads the index, and checks all that needs no validators' keys and no block.
    pub fn open(objects: &dyn Objects, span: Span) -> Result<Self> {
        Self::open_named(objects, &span.name(), span)
    }

    /// The same for a file that has another name than its span's.
    pub fn open_named(objects: &dyn Objects, name: &str, span: Span) -> Result<Self> {
        let (prefix, size) = read(objects, name, 0..PREFIX_BYTES)?;
        let Ok((MAGIC, bytes @ 1..=MAX_PART_BYTES, hash)) =
            borsh::from_slice::<([u8; 8], u32, Hash)>(&prefix)
        else {
            return Err(refuse(objects, name, "is damaged at its start, or has a later format"));
        };
        let start = PREFIX_BYTES + u64::from(bytes);
        let (index, _) = read(objects, name, PREFIX_BYTES..start)?;
        let index = (Hash::of(&index) == hash).then(|| borsh::from_slice::<Index>(&index).ok()).flatten();
        let index = index.ok_or_else(|| refuse(objects, name, "has a damaged index"))?;
        let ends = index.entries.iter().scan(start, |end, entry| {
            *end += u64::from(entry.bytes);
            Some(*end)
        });
        let file = Self {
            name: name.to_owned(),
            span,
            offsets: [start].into_iter().chain(ends).collect(),
            index,
            checked_in: Mutex::default(),
            ahead: Mutex::default(),
        };
        let (entries, headers) = (&file.index.entries, Vec::from_iter(file.headers()));
        if !entries.iter().map(|entry| entry.header.height).eq(span.first..=span.last)
            || entries.iter().any(|entry| !(1..=MAX_PART_BYTES).contains(&entry.bytes))
            || entries.last().is_none_or(|last| last.seal.is_none())
            || headers.windows(2).any(|pair| pair[1].parent != pair[0].hash())
        {
            return Err(refuse(objects, name, "does not hold the sealed run of blocks that its name says"));
        }
        if file.offsets.last() != Some(&size) {
            return Err(refuse(objects, name, "has been cut short or added to"));
        }
        Ok(file)
    }

    pub fn headers(&self) -> impl Iterator<Item = &Header> {
        self.index.before.iter().chain(self.index.entries.iter().map(|entry| &entry.header))
    }

    /// The entry at a height in its span.
    pub fn entry(&self, height: Height) -> &Entry {
        &self.index.entries[(height - self.span.first) as usize]
    }

    /// The hash of the block at a height in its span, or of the one before.
    pub fn hash_at(&self, height: Height) -> Hash {
        if height < self.span.first {
            self.entry(height + 1).header.parent
        } else {
            self.entry(height).header.hash()
        }
    }

    /// Checks that the entries from `height` on are final on the chain of `epochs`.
    pub fn check_seals(&self, objects: &dyn Objects, epochs: &Epochs, height: Height) -> Result<()> {
        let is_false = |Entry { header, seal, .. }: &&Entry| {
            epochs.contradiction(header).is_some()
                || seal.as_ref().is_some_and(|it| !epochs.verify(header, it))
        };
        (height..=self.span.last).map(|height| self.entry(height)).find(is_false).map_or(Ok(()), |entry| {
            let reason = format!(
                "has a block {} that this chain's validators did not seal, or that a recovery gave up",
                entry.header.height
            );
            Err(refuse(objects, &self.name, reason))
        })
    }

    /// The same for the last entry, which vouches for all others. That takes far longer than reading a block, so it is
    /// done once in a term.
    pub fn check_last_seal(&self, objects: &dyn Objects, epochs: &Epochs) -> Result<()> {
        if *self.checked_in.lock() != Some(epochs.term()) {
            self.check_seals(objects, epochs, self.span.last)?;
            *self.checked_in.lock() = Some(epochs.term());
        }
        Ok(())
    }

    /// The packed block at a height in its span, checked against its header.
    pub fn block(&self, objects: &dyn Objects, height: Height) -> Result<Vec<u8>> {
        let (entry, place) = (self.entry(height), (height - self.span.first) as usize);
        let ahead = self.ahead.lock().remove(&place);
        let packed = ahead.map_or_else(|| self.read_from(objects, place), Ok)?;
        if Hash::of(&packed) != entry.hash || !pack::fits(&packed, &entry.header) {
            return Err(refuse(
                objects,
                &self.name,
                format!("has been damaged or changed in block {height}"),
            ));
        }
        Ok(packed)
    }

    /// The bytes of the block at `place`. Those of the next few are kept.
    fn read_from(&self, objects: &dyn Objects, place: usize) -> Result<Vec<u8>> {
        let start = self.offsets[place];
        let end = (self.offsets.partition_point(|end| *end <= start + AHEAD_BYTES) - 1).max(place + 1);
        let (mut bytes, _) = read(objects, &self.name, start..self.offsets[end])?;
        let cut =
            |next: usize| (next, bytes.split_off(bytes.len().min((self.offsets[next] - start) as usize)));
        *self.ahead.lock() = (place + 1..end).rev().map(cut).collect();
        Ok(bytes)
    }
}
