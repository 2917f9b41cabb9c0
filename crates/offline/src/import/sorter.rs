//! Sorts more rows than memory holds: sorted runs in one unnamed scratch file, then one merge.

use crate::Error;
use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    fs::File,
    io::{self, BufReader, BufWriter, Read, Seek, Write},
    os::unix::fs::FileExt,
    path::Path,
    sync::Arc,
};
use stepwise_types::Hash;

/// A row and its place. The order is that of the store, and of the file among duplicates.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Placed {
    /// The hash of the account id.
    pub key: Hash,
    /// Nothing for the account's own row, which therefore comes first.
    pub hold: Option<u64>,
    pub line: u64,
    pub account: String,
    pub json: String,
}

impl Placed {
    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.account.capacity() + self.json.capacity()
    }
}

/// Takes rows in any order.
pub struct Sorter {
    memory: usize,
    rows: Vec<Placed>,
    bytes: usize,
    scratch: File,
    /// Each spilled run's offset and row count.
    runs: Vec<(u64, usize)>,
}

type Run = Box<dyn Iterator<Item = io::Result<Placed>> + Send>;

impl Sorter {
    /// Keeps about `memory` bytes of rows, and spills the rest into `dir`.
    pub fn new(dir: &Path, memory: usize) -> Result<Self, Error> {
        let scratch = tempfile::tempfile_in(dir).map_err(failed)?;
        Ok(Self { memory, rows: Vec::new(), bytes: 0, scratch, runs: Vec::new() })
    }

    pub fn push(&mut self, row: Placed) -> Result<(), Error> {
        self.bytes += row.bytes();
        self.rows.push(row);
        if self.bytes >= self.memory { self.spill().map_err(failed) } else { Ok(()) }
    }

    fn spill(&mut self) -> io::Result<()> {
        self.rows.par_sort_unstable();
        self.runs.push((self.scratch.stream_position()?, self.rows.len()));
        let mut out = BufWriter::with_capacity(1 << 20, &self.scratch);
        for row in self.rows.drain(..) {
            row.serialize(&mut out)?;
        }
        self.bytes = 0;
        out.flush()
    }

    /// Every row, in order.
    pub fn finish(mut self) -> Result<impl Iterator<Item = Result<Placed, Error>> + Send, Error> {
        self.rows.par_sort_unstable();
        let buffer = (self.memory / (self.runs.len() + 1)).clamp(4 << 10, 1 << 20);
        let file = Arc::new(self.scratch);
        let mut runs: Vec<Run> = vec![Box::new(self.rows.into_iter().map(Ok))];
        for (offset, count) in self.runs {
            let mut reader = BufReader::with_capacity(buffer, Cursor { file: file.clone(), offset });
            runs.push(Box::new((0..count).map(move |_| Placed::deserialize_reader(&mut reader))));
        }
        let mut heads = BinaryHeap::new();
        for (index, run) in runs.iter_mut().enumerate() {
            heads.extend(run.next().transpose().map_err(failed)?.map(|row| Reverse((row, index))));
        }
        Ok(std::iter::from_fn(move || {
            let Reverse((row, index)) = heads.pop()?;
            Some(runs[index].next().transpose().map_err(failed).map(|next| {
                heads.extend(next.map(|next| Reverse((next, index))));
                row
            }))
        }))
    }
}

fn failed(error: io::Error) -> Error {
    Error::io("cannot use scratch space for sorting")(error)
}

/// One of many readers of a file.
struct Cursor {
    file: Arc<File>,
    offset: u64,
}

impl Read for Cursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.file.read_at(buffer, self.offset)?;
        self.offset += count as u64;
        Ok(count)
    }
}
