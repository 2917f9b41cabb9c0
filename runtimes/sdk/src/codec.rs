//! Borsh, in a form that the compiler can reduce to a few instructions a field.
//!
//! Borsh's own reader allocates an error's text, and a `Vec` grows through a pointer to itself. Both keep a record's
//! fields in memory, where every store is metered, tracked and undone. These two types live in registers.
//!
//! A function with one caller is always inlined. So each `SITE` gets its own copy of a record's derived code, in which
//! the fields that it does not use are never read.

use crate::Result;
use alloc::vec::Vec;
use borsh::io::{self, ErrorKind, Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};

/// The site of all code that does not run for every item of a migration.
const SHARED: u8 = 0;
pub(crate) const CONVERT: u8 = 1;
pub(crate) const HOLDINGS: u8 = 2;
pub(crate) const REVERT: u8 = 3;
pub(crate) const FOLD_BEGIN: u8 = 4;
pub(crate) const FOLD_STEP: u8 = 5;
pub(crate) const FOLD_FINISH: u8 = 6;
pub(crate) const CELLS: u8 = 7;

pub(crate) fn decode<T: BorshDeserialize>(body: &[u8]) -> Result<T> {
    decode_at::<SHARED, _>(body)
}

pub(crate) fn encode(record: &impl BorshSerialize) -> Result<Vec<u8>> {
    encode_at::<SHARED>(record)
}

#[inline(always)]
pub(crate) fn decode_at<const SITE: u8, T: BorshDeserialize>(body: &[u8]) -> Result<T> {
    let mut reader = Reader::<SITE>(body);
    match T::deserialize_reader(&mut reader) {
        Ok(record) if reader.0.is_empty() => Ok(record),
        _ => Err("a stored record does not match its layout".into()),
    }
}

#[inline(always)]
pub(crate) fn encode_at<const SITE: u8>(record: &impl BorshSerialize) -> Result<Vec<u8>> {
    let mut body = Vec::with_capacity(128);
    append_at::<SITE>(record, &mut body).map(|()| body)
}

#[inline(always)]
pub(crate) fn append_at<const SITE: u8>(record: &impl BorshSerialize, out: &mut Vec<u8>) -> Result<()> {
    let mut writer = Writer::<SITE>(core::mem::take(out));
    let is_written = record.serialize(&mut writer).is_ok();
    *out = writer.0;
    if is_written { Ok(()) } else { Err("a record cannot be stored".into()) }
}

/// Appends bytes without letting the vector's own address escape.
#[inline(always)]
pub(crate) fn append(out: &mut Vec<u8>, bytes: &[u8]) {
    #[cold]
    #[inline(never)]
    fn grown(mut out: Vec<u8>, bytes: usize) -> Vec<u8> {
        out.reserve(bytes);
        out
    }
    // After a loop, the compiler knows that there is room.
    while bytes.len() > out.capacity().wrapping_sub(out.len()) {
        *out = grown(core::mem::take(out), bytes.len());
    }
    out.extend_from_slice(bytes);
}

struct Reader<'a, const SITE: u8>(&'a [u8]);

impl<const SITE: u8> Read for Reader<'_, SITE> {
    #[inline(always)]
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer)
    }

    #[inline(always)]
    fn read_exact(&mut self, buffer: &mut [u8]) -> io::Result<()> {
        // Borsh would give a text to `UnexpectedEof`.
        let (bytes, rest) = self.0.split_at_checked(buffer.len()).ok_or(ErrorKind::InvalidData)?;
        buffer.copy_from_slice(bytes);
        self.0 = rest;
        Ok(())
    }
}

struct Writer<const SITE: u8>(Vec<u8>);

impl<const SITE: u8> Write for Writer<SITE> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline(always)]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        append(&mut self.0, bytes);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
