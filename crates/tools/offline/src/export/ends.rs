//! Marks the first and the last row of an export, so that an import misses either, in any order of rows.
//!
//! The marks are white space that no reader takes for data: tabs before a JSON row's last brace, and spaces at the end of
//! a CSV row's list of guarded cells. The first row has one, and the last has two.

use super::{Format, unfinished::Pieces};
use std::io;

const FIRST: usize = 1;
const LAST: usize = 2;

/// The last row of the highest rank ends the export. So equal ledgers give the same lines, though a fold changes
/// their order.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub struct Rank(u8);

impl Rank {
    /// No text can pass for these fields, since its quotes would be escaped.
    pub fn of(json: &str) -> Self {
        Self(if json.contains(r#""hold":"#) { 2 } else { json.contains(r#""owner":"#).into() })
    }
}

/// Passes rows on, and holds back the one that may be the last.
pub struct Ends<'a> {
    out: Pieces<'a>,
    format: Format,
    rows: u64,
    held: Vec<u8>,
    rank: Rank,
}

impl<'a> Ends<'a> {
    pub fn new(out: Pieces<'a>, format: Format) -> Self {
        Self { out, format, rows: 0, held: Vec::new(), rank: Rank::default() }
    }

    pub fn add(&mut self, row: &[u8], rank: Rank) -> io::Result<()> {
        // An array has its own end.
        if self.format == Format::JsonArray || self.rows > 1 && rank < self.rank {
            return self.out.add(row);
        }
        self.release(if self.rows == 1 { FIRST } else { 0 })?;
        self.held.extend(row);
        (self.rows, self.rank) = (self.rows + 1, rank);
        Ok(())
    }

    /// Writes the last row, which has its mark only if the export `is_whole`.
    pub fn finish(mut self, is_whole: bool) -> io::Result<Pieces<'a>> {
        self.release(if is_whole && self.rows > 1 { LAST } else { 0 })?;
        Ok(self.out)
    }

    fn release(&mut self, marks: usize) -> io::Result<()> {
        let (mark, end) = if self.format == Format::Csv { (b' ', "\n") } else { (b'\t', "}\n") };
        if let Some(at) = self.held.strip_suffix(end.as_bytes()).map(<[u8]>::len) {
            (0..marks).for_each(|_| self.held.insert(at, mark));
        }
        self.out.add(&self.held)?;
        self.held.clear();
        Ok(())
    }
}

/// 1 for the first row of an export, -1 for the last, and 0 for any other.
pub fn count(row: &str, format: Format) -> i64 {
    let (row, mark) = if format == Format::Csv {
        (row.trim_end_matches('"'), ' ')
    } else {
        (row.strip_suffix('}').unwrap_or(""), '\t')
    };
    match row.len() - row.trim_end_matches(mark).len() {
        FIRST => 1,
        LAST => -1,
        _ => 0,
    }
}
