//! One file of checksummed records at consecutive heights.
//!
//! The file starts with [`MAGIC`]. A record is its height (8 bytes), its payload's length (4), the
//! payload's CRC-32 (4), the CRC-32 of those 16 bytes (4) and the payload. Integers are little-endian.
//!
//! A later format must change the records' prefixes too, since a file whose first one is intact is read as this.

use super::Durability;
use crate::{Error, Result};
use std::{ops::Range, sync::Arc};
use stepwise_state::{Disk, DiskFile, Unreadable};
use stepwise_types::Height;

/// Names the format and its version.
const MAGIC: &[u8; 8] = b"SWHIST\x00\x01";

const PREFIX_BYTES: usize = 20;

/// The most records in a file, which bounds the time and memory that indexing it takes.
pub const MAX_RECORDS: usize = 1024;

/// A search for a prefix reads this much at a time, so that a lost sector hides no more than itself.
const SECTOR_BYTES: u64 = 4096;

/// An open file and the positions of its records.
#[derive(Clone)]
pub struct Segment {
    name: String,
    file: Arc<dyn DiskFile>,
    first: Height,
    /// The bytes of each record. One whose prefix is damaged has none.
    spans: Vec<Range<u64>>,
    /// The height of the first record that a search has found.
    searched_from: Option<Height>,
    /// Whether the file starts with [`MAGIC`].
    has_magic: bool,
    /// Whether bytes after the last record cannot be read. They may hold more, which no crash can cause.
    has_lost_tail: bool,
}

/// What precedes a payload.
struct Prefix {
    height: Height,
    length: u32,
    checksum: u32,
}

impl Prefix {
    fn encode(&self) -> [u8; PREFIX_BYTES] {
        let mut bytes = [0; PREFIX_BYTES];
        bytes[..8].copy_from_slice(&self.height.to_le_bytes());
        bytes[8..12].copy_from_slice(&self.length.to_le_bytes());
        bytes[12..16].copy_from_slice(&self.checksum.to_le_bytes());
        let own_checksum = crc32fast::hash(&bytes[..16]);
        bytes[16..].copy_from_slice(&own_checksum.to_le_bytes());
        bytes
    }

    /// The prefix in `bytes`, if it is intact and for `height`.
    fn decode(bytes: &[u8], height: Height) -> Option<Self> {
        let (length, checksum) = borsh::from_slice(bytes.get(8..16)?).ok()?;
        let prefix = Self { height, length, checksum };
        (prefix.encode() == bytes).then_some(prefix)
    }
}

impl Segment {
    /// Makes an empty file. It appears whole or not at all.
    pub fn create(disk: &dyn Disk, name: String, first: Height) -> Result<Self> {
        disk.replace(&name, MAGIC)?;
        Ok(Self {
            file: disk.open(&name)?,
            name,
            first,
            spans: Vec::new(),
            searched_from: None,
            has_magic: true,
            has_lost_tail: false,
        })
    }

    /// Indexes a file up to its first record that is cut short. It reads no payload, unless it has to search
    /// for the records after a damaged prefix.
    pub fn scan(file: Arc<dyn DiskFile>, name: String, first: Height) -> Result<Self> {
        let size = file.size()?;
        let mut segment = Self {
            name,
            file,
            first,
            spans: Vec::new(),
            searched_from: None,
            has_magic: false,
            has_lost_tail: false,
        };
        let (mut magic, mut bytes) = ([0; MAGIC.len()], [0; PREFIX_BYTES]);
        if size >= MAGIC.len() as u64 {
            segment.read_or_zero(0, &mut magic)?;
        }
        segment.has_magic = magic == *MAGIC;
        while segment.records() < MAX_RECORDS && segment.end() + PREFIX_BYTES as u64 <= size {
            segment.read_or_zero(segment.end(), &mut bytes)?;
            let found = match (Prefix::decode(&bytes, segment.next()), magic) {
                (Some(prefix), _) => Some((segment.end(), prefix)),
                // Not damage, which would make the node set the file aside.
                (None, [start @ .., version @ 2..32])
                    if MAGIC.starts_with(&start) && segment.records() == 0 =>
                {
                    let name = &segment.name;
                    return Err(Error::Refused(format!("history file {name} has format {version}, not 1")));
                }
                (None, _) => segment.search(size)?,
            };
            let Some((start, prefix)) = found else { break };
            let end = start + PREFIX_BYTES as u64 + u64::from(prefix.length);
            let lost = segment.end()..segment.end();
            segment.spans.resize((prefix.height - first) as usize, lost);
            if end > size {
                break;
            }
            segment.spans.push(start..end);
            segment.has_lost_tail = false;
        }
        if !segment.has_magic && segment.records() == 0 {
            return Err(segment.damaged_at_start());
        }
        Ok(segment)
    }

    fn read_or_zero(&mut self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        match self.file.read_at(offset, buffer) {
            Err(error) if Unreadable::is(&error) => {
                buffer.fill(0);
                self.has_lost_tail = true;
                Ok(())
            }
            read => Ok(read?),
        }
    }

    /// The first intact prefix of a further record after the last record, and its position.
    fn search(&mut self, size: u64) -> Result<Option<(u64, Prefix)>> {
        let later = self.next()..self.first + MAX_RECORDS as u64;
        let (mut start, mut bytes) = (self.end(), Vec::new());
        while start + (bytes.len() as u64) < size {
            let (held, offset) = (bytes.len(), start + bytes.len() as u64);
            bytes.resize(held + (SECTOR_BYTES - offset % SECTOR_BYTES).min(size - offset) as usize, 0);
            self.read_or_zero(offset, &mut bytes[held..])?;
            let found = (start..).zip(bytes.windows(PREFIX_BYTES)).find_map(|(position, bytes)| {
                let height =
                    Some(u64::from_le_bytes(*bytes.first_chunk()?)).filter(|it| later.contains(it))?;
                Some((position, Prefix::decode(bytes, height)?))
            });
            if let Some((_, prefix)) = &found {
                self.searched_from.get_or_insert(prefix.height);
                return Ok(found);
            }
            start += bytes.drain(..bytes.len().saturating_sub(PREFIX_BYTES - 1)).len() as u64;
        }
        Ok(None)
    }

    /// The open file.
    pub fn file(&self) -> Arc<dyn DiskFile> {
        self.file.clone()
    }

    /// The file's name.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The height of the first record.
    pub fn first(&self) -> Height {
        self.first
    }

    /// The height of the record that would come next.
    pub fn next(&self) -> Height {
        self.first + self.records() as u64
    }

    /// The number of records.
    pub fn records(&self) -> usize {
        self.spans.len()
    }

    /// Where the last record ends.
    pub fn end(&self) -> u64 {
        self.spans.last().map_or(MAGIC.len() as u64, |last| last.end)
    }

    fn span(&self, height: Height) -> Option<&Range<u64>> {
        self.spans.get(usize::try_from(height.checked_sub(self.first)?).ok()?).filter(|span| !span.is_empty())
    }

    /// Whether the record at `height` was found by a search. It may then be part of another's payload, which
    /// clients choose.
    pub fn was_searched_for(&self, height: Height) -> bool {
        self.searched_from.is_some_and(|from| from <= height)
    }

    /// The payload at `height`, or nothing if that record is missing or fails its checksum.
    pub fn read_intact(&self, height: Height) -> Result<Option<Vec<u8>>> {
        let Some(&Range { start, end }) = self.span(height) else { return Ok(None) };
        let mut prefix = [0; PREFIX_BYTES];
        let mut payload = vec![0; (end - start) as usize - PREFIX_BYTES];
        self.file.read_at(start, &mut prefix)?;
        self.file.read_at(start + PREFIX_BYTES as u64, &mut payload)?;
        let checksum = Prefix::decode(&prefix, height).map(|prefix| prefix.checksum);
        Ok((checksum == Some(crc32fast::hash(&payload))).then_some(payload))
    }

    /// Whether the payload at `height` starts with `bytes`, whatever its checksum.
    pub fn starts_with(&self, height: Height, bytes: &[u8]) -> bool {
        let mut start = vec![0; bytes.len()];
        let read =
            self.span(height).map(|span| self.file.read_at(span.start + PREFIX_BYTES as u64, &mut start));
        read.is_some_and(|read| read.is_ok()) && start == bytes
    }

    /// The fault to report when the record at `height` should be here and is not.
    pub fn damaged(&self, height: Height) -> Error {
        Error::Damaged(format!("history file {} is damaged at height {height}", self.name))
    }

    fn damaged_at_start(&self) -> Error {
        Error::Damaged(format!("history file {} is damaged at its start", self.name))
    }

    /// Fails if the file's first bytes are damaged. No record depends on them.
    pub fn check_start(&self) -> Result<()> {
        self.has_magic.then_some(()).ok_or_else(|| self.damaged_at_start())
    }

    /// Whether what follows the last record is more than a crash can leave, since each record is synced before
    /// the next is written.
    pub fn has_damaged_tail(&self) -> bool {
        self.has_lost_tail || self.spans.last().is_some_and(Range::is_empty)
    }

    /// Forgets the records from `height` on. Their bytes stay until [`Segment::trim`].
    pub fn forget_from(&mut self, height: Height) {
        self.spans.truncate(height.saturating_sub(self.first) as usize);
    }

    /// Cuts off whatever follows the last record.
    pub fn trim(&self) -> Result<()> {
        if self.file.size()? > self.end() {
            self.file.truncate(self.end())?;
            self.file.sync()?;
        }
        Ok(())
    }

    /// Writes the last record over itself. After a failed sync, Linux can keep bytes readable that it will
    /// never send to the device, and let later syncs succeed without them.
    pub fn rewrite_last(&self) -> Result<()> {
        let Some(&Range { start, end }) = self.spans.last() else { return Ok(()) };
        let mut record = vec![0; (end - start) as usize];
        self.file.read_at(start, &mut record)?;
        Ok(self.file.write_at(start, &record)?)
    }

    /// Makes the records durable. A killed process may have left them in the page cache alone.
    pub fn sync(&self) -> Result<()> {
        Ok(self.file.sync()?)
    }

    /// Adds the next record.
    pub fn append(&mut self, payload: &[u8], durability: Durability) -> Result<()> {
        let length = u32::try_from(payload.len()).expect("the protocol's limits are far below 4 GiB");
        let prefix = Prefix { height: self.next(), length, checksum: crc32fast::hash(payload) };
        let start = self.end() + PREFIX_BYTES as u64;
        self.file.write_at(self.end(), &prefix.encode())?;
        self.file.write_at(start, payload)?;
        if durability == Durability::Now {
            self.sync()?;
        }
        self.spans.push(self.end()..start + u64::from(length));
        Ok(())
    }
}
