//! One file of checksummed records at consecutive heights.
//!
//! The file starts with [`MAGIC`]. A record is its height (8 bytes), its payload's length (4), the
//! payload's CRC-32 (4), the CRC-32 of those 16 bytes (4) and the payload. Integers are little-endian.

use super::Durability;
use crate::{Error, Result};
use std::sync::Arc;
use stepwise_state::{Disk, DiskFile};
use stepwise_types::Height;

/// Names the format and its version.
const MAGIC: &[u8; 8] = b"SWHIST\x00\x01";

const PREFIX_BYTES: usize = 20;

/// The most records in a file, which bounds the time and memory that indexing it takes.
pub const MAX_RECORDS: usize = 1024;

/// How far past the last good record [`Segment::has_stranded_record`] looks.
const STRANDED_SEARCH_BYTES: u64 = 1 << 20;

/// An open file and the positions of its records.
#[derive(Clone)]
pub struct Segment {
    name: String,
    file: Arc<dyn DiskFile>,
    first: Height,
    /// Where each record starts, and then where the last one ends.
    bounds: Vec<u64>,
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
        Ok(Self { file: disk.open(&name)?, name, first, bounds: vec![MAGIC.len() as u64] })
    }

    /// Indexes a file up to its first record that is cut short or has a bad prefix. Reads no payload.
    pub fn scan(file: Arc<dyn DiskFile>, name: String, first: Height) -> Result<Self> {
        let size = file.size()?;
        let mut magic = [0; MAGIC.len()];
        if size >= MAGIC.len() as u64 {
            file.read_at(0, &mut magic)?;
        }
        match magic {
            _ if magic == *MAGIC => {}
            // Not damage, which would make the node discard the file.
            [start @ .., version] if MAGIC.starts_with(&start) && version < 32 => {
                return Err(Error::Refused(format!("history file {name} has format {version}, not 1")));
            }
            _ => return Err(Error::Damaged(format!("history file {name} is damaged at its start"))),
        }
        let mut segment = Self { name, file, first, bounds: vec![MAGIC.len() as u64] };
        let mut bytes = [0; PREFIX_BYTES];
        while segment.records() < MAX_RECORDS && segment.end() + PREFIX_BYTES as u64 <= size {
            segment.file.read_at(segment.end(), &mut bytes)?;
            let Some(prefix) = Prefix::decode(&bytes, segment.next()) else { break };
            let end = segment.end() + PREFIX_BYTES as u64 + u64::from(prefix.length);
            if end > size {
                break;
            }
            segment.bounds.push(end);
        }
        Ok(segment)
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
        self.bounds.len() - 1
    }

    /// Where the last record ends.
    pub fn end(&self) -> u64 {
        self.bounds[self.records()]
    }

    /// The payload at `height`, or nothing if that record is missing or fails its checksum.
    pub fn read_intact(&self, height: Height) -> Result<Option<Vec<u8>>> {
        if !(self.first..self.next()).contains(&height) {
            return Ok(None);
        }
        let index = (height - self.first) as usize;
        let (start, end) = (self.bounds[index], self.bounds[index + 1]);
        let mut prefix = [0; PREFIX_BYTES];
        let mut payload = vec![0; (end - start) as usize - PREFIX_BYTES];
        self.file.read_at(start, &mut prefix)?;
        self.file.read_at(start + PREFIX_BYTES as u64, &mut payload)?;
        let checksum = Prefix::decode(&prefix, height).map(|prefix| prefix.checksum);
        Ok((checksum == Some(crc32fast::hash(&payload))).then_some(payload))
    }

    /// The fault to report when the record at `height` should be here and is not.
    pub fn damaged(&self, height: Height) -> Error {
        Error::Damaged(format!("history file {} is damaged at height {height}", self.name))
    }

    /// Whether an intact record follows the place where the scan stopped. A crash cannot cause that,
    /// since each record is synced before the next is written.
    pub fn has_stranded_record(&self) -> Result<bool> {
        let length = (self.file.size()? - self.end()).min(STRANDED_SEARCH_BYTES);
        let mut tail = vec![0; length as usize];
        self.file.read_at(self.end(), &mut tail)?;
        Ok(tail.windows(PREFIX_BYTES).any(|bytes| Prefix::decode(bytes, self.next() + 1).is_some()))
    }

    /// Forgets the records from `height` on. Their bytes stay until [`Segment::trim`].
    pub fn forget_from(&mut self, height: Height) {
        self.bounds.truncate(height.saturating_sub(self.first) as usize + 1);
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
        let [.., start, end] = self.bounds[..] else { return Ok(()) };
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
        self.bounds.push(start + u64::from(length));
        Ok(())
    }
}
