//! Sorts more rows than memory holds: sorted runs in one unnamed scratch file, then one merge.

use crate::{
    Error,
    ledger::parallel::{PART_BYTES, Packed},
};
use rayon::prelude::*;
use std::{
    cmp::Reverse,
    collections::{BinaryHeap, binary_heap::PeekMut},
    fs::File,
    io::{self, BufRead, BufReader, Read},
    ops::Range as Span,
    os::unix::fs::FileExt,
    path::Path,
    sync::Arc,
    thread::{self, JoinHandle},
};

/// Each row in the file follows its length.
type Length = u32;

/// The rows that one thread writes at once.
const ROWS_PER_WRITE: usize = 4096;

/// Takes byte strings in any order.
pub struct Sorter {
    memory: usize,
    parts: Vec<Packed>,
    bytes: usize,
    scratch: Arc<File>,
    runs: Vec<Span<u64>>,
    /// The last run is sorted and written while the next is collected.
    spilling: Option<JoinHandle<io::Result<()>>>,
}

impl Sorter {
    /// Keeps about `memory` bytes of rows, and spills the rest into `dir`.
    pub fn new(dir: &Path, memory: usize) -> Result<Self, Error> {
        Ok(Self::in_file(tempfile::tempfile_in(dir).map_err(failed)?, memory))
    }

    fn in_file(scratch: File, memory: usize) -> Self {
        Self {
            memory,
            parts: Vec::new(),
            bytes: 0,
            scratch: scratch.into(),
            runs: Vec::new(),
            spilling: None,
        }
    }

    pub fn add(&mut self, rows: Packed) -> Result<(), Error> {
        self.bytes += rows.bytes() + rows.len() * size_of::<Length>();
        self.parts.push(rows);
        // A part of empty rows still has its buffer.
        let held = self.bytes.max(self.parts.len() * PART_BYTES);
        if held >= self.memory / 2 { self.spill() } else { Ok(()) }
    }

    fn spill(&mut self) -> Result<(), Error> {
        self.wait()?;
        let start = self.runs.last().map_or(0, |run| run.end);
        self.runs.push(start..start + std::mem::take(&mut self.bytes) as u64);
        let (parts, scratch) = (std::mem::take(&mut self.parts), self.scratch.clone());
        self.spilling = Some(thread::spawn(move || write_run(&parts, &scratch, start)));
        Ok(())
    }

    fn wait(&mut self) -> Result<(), Error> {
        let Some(spilling) = self.spilling.take() else { return Ok(()) };
        spilling.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)).map_err(failed)
    }

    /// Ends the input.
    pub fn finish(mut self) -> Result<Sorted, Error> {
        self.spill()?;
        self.wait()?;
        let buffer = (self.memory / self.runs.len()).clamp(4 << 10, 256 << 10);
        let reader = |left| BufReader::with_capacity(buffer, Run { file: self.scratch.clone(), left });
        let mut sorted =
            Sorted { runs: self.runs.iter().cloned().map(reader).collect(), heads: BinaryHeap::new() };
        for (index, run) in sorted.runs.iter_mut().enumerate() {
            let mut row = Vec::new();
            if read_row(run, &mut row).map_err(failed)? {
                sorted.heads.push(Reverse((prefix(&row), row, index)));
            }
        }
        Ok(sorted)
    }
}

/// Every row, in order.
pub struct Sorted {
    runs: Vec<BufReader<Run>>,
    /// The next row of each run that has one.
    heads: BinaryHeap<Reverse<(u64, Vec<u8>, usize)>>,
}

impl Sorted {
    pub fn peek(&self) -> Option<&[u8]> {
        self.heads.peek().map(|Reverse((_, row, _))| &row[..])
    }

    pub fn advance(&mut self) -> Result<(), Error> {
        let Some(mut head) = self.heads.peek_mut() else { return Ok(()) };
        let Reverse((start, row, index)) = &mut *head;
        if read_row(&mut self.runs[*index], row).map_err(failed)? {
            *start = prefix(row);
        } else {
            PeekMut::pop(head);
        }
        Ok(())
    }
}

/// Sorts values by keys of any length.
pub struct ItemSorter {
    sorter: Sorter,
    rows: Packed,
    /// A one follows each zero, and two zeros end it. So rows sort as their keys do.
    key: Vec<u8>,
}

impl ItemSorter {
    /// Enough memory for items from a whole ledger.
    pub const LEDGER_BYTES: usize = 16 << 20;

    /// Enough for those of one account.
    pub const ACCOUNT_BYTES: usize = 4 << 20;

    /// Keeps about `memory` bytes of items, and the rest in the tool's scratch space.
    pub fn new(memory: usize) -> Result<Self, Error> {
        let sorter = Sorter::in_file(crate::folder::unnamed_file()?, memory);
        Ok(Self { sorter, rows: Packed::default(), key: Vec::new() })
    }

    pub fn push(&mut self, key: &[u8], value: &[u8]) -> Result<(), Error> {
        self.key.clear();
        self.key.extend(key.iter().flat_map(|&byte| [byte, 1].into_iter().take(1 + usize::from(byte == 0))));
        self.rows.push(&[&self.key, &[0, 0], value]);
        if self.rows.bytes() >= PART_BYTES { self.sorter.add(std::mem::take(&mut self.rows)) } else { Ok(()) }
    }

    /// Every key and value, in order.
    pub fn finish(mut self) -> Result<impl Iterator<Item = Result<[Vec<u8>; 2], Error>> + Send, Error> {
        self.sorter.add(self.rows)?;
        let mut sorted = self.sorter.finish()?;
        Ok(std::iter::from_fn(move || {
            let mut bytes = sorted.peek()?.iter();
            let key = std::iter::from_fn(|| {
                bytes.next().copied().filter(|byte| *byte != 0 || bytes.next() == Some(&1))
            });
            let item = [key.collect(), bytes.as_slice().to_vec()];
            Some(sorted.advance().map(|()| item))
        }))
    }
}

/// Decides most comparisons without a look at the row, which is seldom in the processor's cache.
fn prefix(row: &[u8]) -> u64 {
    let padded = || std::array::from_fn(|index| row.get(index).copied().unwrap_or(0));
    u64::from_be_bytes(row.first_chunk().copied().unwrap_or_else(padded))
}

fn write_run(parts: &[Packed], file: &File, mut offset: u64) -> io::Result<()> {
    let mut rows: Vec<_> = parts.iter().flat_map(Packed::iter).map(|row| (prefix(row), row)).collect();
    rows.par_sort_unstable();
    let placed = rows.chunks(ROWS_PER_WRITE).map(|rows| {
        let size: usize = rows.iter().map(|(_, row)| size_of::<Length>() + row.len()).sum();
        offset += size as u64;
        (offset - size as u64, rows)
    });
    placed.par_bridge().try_for_each_init(Vec::new, |buffer, (mut offset, rows)| {
        buffer.clear();
        for (_, row) in rows {
            // With long rows, the buffer would grow to a copy of the whole run.
            if buffer.len() >= PART_BYTES {
                file.write_all_at(buffer, offset)?;
                offset += buffer.len() as u64;
                buffer.clear();
            }
            buffer.extend((row.len() as Length).to_le_bytes());
            buffer.extend_from_slice(row);
        }
        file.write_all_at(buffer, offset)
    })
}

/// Returns false at the end of the run.
fn read_row(run: &mut BufReader<Run>, row: &mut Vec<u8>) -> io::Result<bool> {
    if run.fill_buf()?.is_empty() {
        return Ok(false);
    }
    let mut length = [0; size_of::<Length>()];
    run.read_exact(&mut length)?;
    row.resize(Length::from_le_bytes(length) as usize, 0);
    run.read_exact(row).map(|()| true)
}

fn failed(error: io::Error) -> Error {
    Error::io("cannot use scratch space for sorting")(error)
}

/// One of many readers of a file.
struct Run {
    file: Arc<File>,
    left: Span<u64>,
}

impl Read for Run {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = (self.left.end - self.left.start).min(buffer.len() as u64);
        self.file.read_exact_at(&mut buffer[..count as usize], self.left.start)?;
        self.left.start += count;
        Ok(count as usize)
    }
}
