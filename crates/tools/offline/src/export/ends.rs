//! Marks the first and the last row of an export, so that an import misses either, in any order of rows.
//!
//! The marks are white space that no reader takes for data: tabs before a JSON row's last brace, and spaces at the end of
//! a CSV row's list of guarded cells. The first row has one, and the last has two.
//!
//! Before its mark, the first row has blanks of the other sort. Their number has a bit for each kind of decision that the
//! rows lack, so only an import stops at those. An only row has three marks if it needs such blanks.

use super::{Format, unfinished::Pieces};
use crate::Dropped;
use std::{io, iter::repeat_n};

const FIRST: usize = 1;
const LAST: usize = 2;
const ONLY: usize = 3;

/// From the lowest bit up.
const LACKED: [Dropped; 7] = [
    Dropped::Pause,
    Dropped::Changes,
    Dropped::Motions,
    Dropped::BlockTime,
    Dropped::Weight,
    Dropped::WayBack,
    Dropped::PaymentIds,
];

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
    /// The blanks that the first row has yet to get.
    blanks: usize,
}

impl<'a> Ends<'a> {
    pub fn new(out: Pieces<'a>, format: Format, lacked: &[Dropped]) -> Self {
        Self { out, format, rows: 0, held: Vec::new(), rank: Rank::default(), blanks: bits(lacked) }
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
        self.release(match self.rows {
            2.. if is_whole => LAST,
            1 if is_whole && self.blanks > 0 => ONLY,
            _ => 0,
        })?;
        Ok(self.out)
    }

    fn release(&mut self, marks: usize) -> io::Result<()> {
        let ([blank, mark], end) =
            (blank_and_mark(self.format), if self.format == Format::Csv { "\n" } else { "}\n" });
        if let Some(at) = self.held.strip_suffix(end.as_bytes()).map(<[u8]>::len) {
            let blanks = repeat_n(blank as u8, std::mem::take(&mut self.blanks));
            self.held.splice(at..at, blanks.chain(repeat_n(mark as u8, marks)));
        }
        self.out.add(&self.held)?;
        self.held.clear();
        Ok(())
    }
}

fn bits(lacked: &[Dropped]) -> usize {
    LACKED.iter().enumerate().filter(|(_, kind)| lacked.contains(kind)).map(|(bit, _)| 1 << bit).sum()
}

fn blank_and_mark(format: Format) -> [char; 2] {
    if format == Format::Csv { ['\t', ' '] } else { [' ', '\t'] }
}

/// The marks in some rows.
#[derive(Clone, Copy, Default)]
pub struct Found {
    /// The first rows of exports.
    pub firsts: u64,
    /// Their last rows.
    pub lasts: u64,
    lacked: usize,
}

impl Found {
    /// Those of one row.
    pub fn in_row(row: &str, format: Format) -> Self {
        let row = if format == Format::Csv {
            row.trim_end_matches('"')
        } else {
            row.strip_suffix('}').unwrap_or("")
        };
        let [blank, mark] = blank_and_mark(format);
        let unmarked = row.trim_end_matches(mark);
        let lacked = unmarked.len() - unmarked.trim_end_matches(blank).len();
        match row.len() - unmarked.len() {
            FIRST => Self { firsts: 1, lasts: 0, lacked },
            LAST => Self { lasts: 1, ..Self::default() },
            ONLY => Self { firsts: 1, lasts: 1, lacked },
            _ => Self::default(),
        }
    }

    /// Adds kinds that a row names.
    pub fn note(&mut self, lacked: &[Dropped]) {
        self.lacked |= bits(lacked);
    }

    pub fn add(&mut self, other: Self) {
        *self = Self {
            firsts: self.firsts + other.firsts,
            lasts: self.lasts + other.lasts,
            lacked: self.lacked | other.lacked,
        };
    }

    /// The kinds of decision that the exported chain had and its rows lack.
    pub fn lacked(&self) -> Vec<Dropped> {
        LACKED
            .into_iter()
            .enumerate()
            .filter(|(bit, _)| self.lacked >> bit & 1 == 1)
            .map(|(_, kind)| kind)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_number_of_rows_tells_what_they_lack() {
        let lacked = [Dropped::Pause, Dropped::WayBack];
        for (format, row) in [(Format::JsonLines, "{\"a\":1}\n"), (Format::Csv, "a,\n")] {
            for rows in 1..4 {
                let (mut text, mut found) = (Vec::new(), Found::default());
                let mut ends = Ends::new(Pieces::new(&mut text), format, &lacked);
                (0..rows).for_each(|_| ends.add(row.as_bytes(), Rank::default()).unwrap());
                ends.finish(true).unwrap().finish().unwrap();
                str::from_utf8(&text).unwrap().lines().for_each(|row| found.add(Found::in_row(row, format)));
                assert_eq!((found.firsts, found.lasts, found.lacked()), (1, 1, lacked.into()));
            }
        }
    }
}
