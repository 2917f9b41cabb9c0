//! The bytes of one sync of a pack.
//!
//! A frame is a header, the bytes that were new in it, and a directory of the whole pack. The header is the format
//! (8 bytes), the frame's number (8), the lengths of the other two parts (8 each), their CRC-32 (4), and the CRC-32 of
//! the header so far (4). Everything is Borsh.

use super::super::storage::Blob;
use borsh::{BorshDeserialize, BorshSerialize};
use commonware_runtime::{Blob as _, Error, IoBuf, ReadOptions};
use std::collections::BTreeMap;
use stepwise_types::encode;

const MAGIC: [u8; 8] = *b"SWPACK\x00\x01";
pub const HEADER_BYTES: u64 = 40;

/// By partition and name.
pub type Directory = BTreeMap<String, BTreeMap<Vec<u8>, Entry>>;

/// One of the library's files. It has zeros where it has no extent.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub size: u64,
    pub extents: Vec<Extent>,
}

/// The bytes from `start` to `end` of a file are at this position of this slot.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Extent {
    pub start: u64,
    pub end: u64,
    pub slot: u32,
    pub position: u64,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Header {
    magic: [u8; 8],
    pub number: u64,
    data_bytes: u64,
    directory_bytes: u64,
    checksum: u32,
}

/// A whole frame.
pub fn assemble(number: u64, mut parts: Vec<IoBuf>, directory: &Directory) -> Vec<IoBuf> {
    let (data_bytes, directory) = (parts.iter().map(|it| it.len() as u64).sum(), encode(directory));
    let (directory_bytes, mut hasher) = (directory.len() as u64, crc32fast::Hasher::new());
    parts.push(directory.into());
    parts.iter().for_each(|part| hasher.update(part.as_ref()));
    let header = Header { magic: MAGIC, number, data_bytes, directory_bytes, checksum: hasher.finalize() };
    parts.insert(0, encode(&(header, crc32fast::hash(&encode(&header)))).into());
    parts
}

pub async fn read(file: &Blob, position: u64, length: u64) -> Result<IoBuf, Error> {
    Ok(file.read_at(position, length as usize, ReadOptions::default()).await?.coalesce().freeze())
}

impl Header {
    /// The header of a file of this size, if it is intact.
    pub async fn of(file: &Blob, size: u64) -> Result<Option<Self>, Error> {
        let bytes = read(file, 0, HEADER_BYTES.min(size)).await?;
        let is_intact = |(header, checksum): &(Self, u32)| {
            header.magic == MAGIC
                && crc32fast::hash(&encode(header)) == *checksum
                && header.data_bytes.saturating_add(header.directory_bytes) <= size - HEADER_BYTES
        };
        Ok(borsh::from_slice(bytes.as_ref()).ok().filter(is_intact).map(|(header, _)| header))
    }

    /// The frame's directory, if the whole frame is intact.
    pub async fn directory(&self, file: &Blob) -> Result<Option<Directory>, Error> {
        let bytes = read(file, HEADER_BYTES, self.data_bytes + self.directory_bytes).await?;
        let is_intact = crc32fast::hash(bytes.as_ref()) == self.checksum;
        Ok(is_intact.then(|| borsh::from_slice(&bytes.as_ref()[self.data_bytes as usize..]).ok()).flatten())
    }
}
