//! Keeps an export that is cut short, by any signal or a full disk, from looking whole.
//!
//! A finished export is its rows and nothing else, so no closing line can vouch for it. Instead an unfinished one
//! never ends with a whole row, and import refuses such a file.

use rustix::fs::{OFlags, fcntl_getfl};
use std::{
    fs::File,
    io::{self, Seek, Write},
};

/// A pipe takes a write of up to this size whole or not at all.
const PIECE_BYTES: usize = 4096;

/// How far a file's end is moved ahead of its rows at a time.
const AHEAD_BYTES: u64 = 1 << 20;

/// Writes rows in pieces that each end inside a row, until the last.
pub struct Pieces<'a> {
    out: &'a mut dyn Write,
    /// Less than a piece.
    pending: Vec<u8>,
}

impl<'a> Pieces<'a> {
    pub fn new(out: &'a mut dyn Write) -> Self {
        Self { out, pending: Vec::with_capacity(PIECE_BYTES) }
    }

    pub fn add(&mut self, row: &[u8]) -> io::Result<()> {
        let Some((first, mut rest)) = row.split_first() else { return Ok(()) };
        self.pending.push(*first);
        if self.pending.len() + rest.len() >= PIECE_BYTES {
            self.out.write_all(&self.pending)?;
            self.pending.clear();
        }
        // Half a piece stays, since a CSV row that lacks only the end of its last cell reads as whole.
        while rest.len() >= PIECE_BYTES {
            let (piece, later) = rest.split_at(PIECE_BYTES / 2);
            self.out.write_all(piece)?;
            rest = later;
        }
        self.pending.extend(rest);
        Ok(())
    }

    pub fn finish(self) -> io::Result<()> {
        self.out.write_all(&self.pending)?;
        self.out.flush()
    }
}

/// A file that ends in zeros until it is flushed. A file, unlike a pipe, may take only part of a piece.
pub struct Padded {
    file: File,
    /// The bytes that can be written before the file's end must move.
    room: u64,
}

impl Padded {
    /// Gives back what cannot be padded: anything but a plain file that is written at its end by position.
    pub fn new(mut file: File) -> io::Result<Result<Self, File>> {
        let metadata = file.metadata()?;
        let fits = metadata.is_file()
            && !fcntl_getfl(&file)?.contains(OFlags::APPEND)
            && file.stream_position()? == metadata.len();
        Ok(if fits { Ok(Self { file, room: 0 }) } else { Err(file) })
    }

    fn end_after(&mut self, room: u64) -> io::Result<()> {
        let position = self.file.stream_position()?;
        self.room = room;
        self.file.set_len(position + room)
    }
}

impl Write for Padded {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.room <= bytes.len() as u64 {
            self.end_after(bytes.len() as u64 + AHEAD_BYTES)?;
        }
        self.file.write(bytes).inspect(|written| self.room -= *written as u64)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.end_after(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Format, export_snapshot,
        fixture::{Ledger, exported, ledger},
    };
    use std::fs;

    #[test]
    fn a_file_of_whole_rows_imports_only_once_it_is_finished() {
        let ledger = ledger();
        for format in [Format::JsonLines, Format::Csv] {
            let (path, rows) = (ledger.root.path().join("out"), exported(&ledger.state(), format));
            let mut file = Padded::new(File::create(&path).unwrap()).unwrap().unwrap();
            file.write_all(rows.as_bytes()).unwrap();
            assert!(Ledger::import(fs::read(&path).unwrap()).is_err());
            file.flush().unwrap();
            assert_eq!(fs::read_to_string(&path).unwrap(), rows);

            export_snapshot(
                &ledger.path,
                format,
                Default::default(),
                File::options().append(true).open(&path).unwrap(),
            )
            .unwrap();
            assert_eq!(fs::read_to_string(&path).unwrap(), rows.repeat(2));
        }
    }
}
