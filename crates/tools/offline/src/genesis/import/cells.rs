//! Cuts CSV into rows and cells.
//!
//! Cells are split here and not by the `csv` crate, which never refuses input: after a stray quote
//! it reads the following rows as part of a memo, and their money is lost without a word.

use super::{MAX_ROW_BYTES, row::shown};
use crate::{Error, Format, export::ends::Found};
use std::borrow::Cow;
use stepwise_client::files::{Line, Lines};

pub const DELIMITERS: [Delimiter; 4] = [Delimiter(','), Delimiter(';'), Delimiter('\t'), Delimiter('|')];

/// The header must be among this many first lines that are not empty.
pub const MAX_TITLE_LINES: usize = 20;

/// What stands between a file's cells.
#[derive(Clone, Copy)]
pub struct Delimiter(pub char);

pub struct Cell<'a> {
    pub text: Cow<'a, str>,
    pub quoted: bool,
}

impl Delimiter {
    /// The marks in a row of an export, whose guarded cells are named in column `at` of so many.
    pub fn marks(self, row: &str, (at, columns): (usize, usize)) -> Found {
        // As `export` writes a row, its end is that cell's end.
        if at + 1 == columns && self.0 != '\t' {
            return Found::in_row(row, Format::Csv);
        }
        let cells = self.cells(row).unwrap_or_default();
        cells.get(at).map_or_else(Found::default, |cell| Found::in_row(&cell.text, Format::Csv))
    }

    /// The next row, as one line that has the inner line endings in its text.
    pub fn record(self, lines: &mut Lines) -> Result<Option<Line>, Error> {
        let Some(mut row) = lines.next_line()? else { return Ok(None) };
        let mut is_open = self.ends_in_quotes(&row.text, false);
        while is_open {
            let unclosed = || Error::line(row.number, "a quote opens here and is never closed");
            let line = lines.next_line()?.ok_or_else(unclosed)?;
            row.text.extend([std::mem::replace(&mut row.ending, line.ending), &line.text]);
            if row.text.len() > MAX_ROW_BYTES {
                let cause = format!("a quote opens here and is not closed within {MAX_ROW_BYTES} bytes");
                return Err(Error::line(row.number, cause));
            }
            is_open = self.ends_in_quotes(&line.text, true);
        }
        Ok(Some(row))
    }

    /// Looks at the quotes alone, since one thread does this for the whole file.
    fn ends_in_quotes(self, line: &str, mut is_inside: bool) -> bool {
        let mut at = 0;
        loop {
            if is_inside {
                let Some(end) = closing_quote(&line[at..]) else { return true };
                at += end + 1;
            }
            let Some(quote) = line[at..].find('"') else { return false };
            at += quote + 1;
            is_inside = at == 1 || line[..at - 1].ends_with(self.0);
        }
    }

    pub fn cells<'a>(self, mut rest: &'a str) -> Result<Vec<Cell<'a>>, String> {
        let mut cells = Vec::with_capacity(8);
        loop {
            let mut quoted = None;
            if let Some(inside) = rest.strip_prefix('"') {
                let end = closing_quote(inside).ok_or("a quote opens here and is never closed")?;
                (quoted, rest) = (Some(&inside[..end]), &inside[end + 1..]);
            }
            let end = rest.bytes().position(|byte| char::from(byte) == self.0);
            let plain = &rest[..end.unwrap_or(rest.len())];
            let text = match quoted {
                None => plain.into(),
                Some(_) if !plain.trim().is_empty() => {
                    return Err(format!(
                        "{} follows a closing quote; double a quote inside a cell",
                        shown(plain)
                    ));
                }
                Some(text) if text.contains('"') => text.replace("\"\"", "\"").into(),
                Some(text) => text.into(),
            };
            cells.push(Cell { text, quoted: quoted.is_some() });
            let Some(end) = end else { return Ok(cells) };
            rest = &rest[end + 1..];
        }
    }
}

/// Where a quoted cell ends: at the first quote that is not doubled.
fn closing_quote(inside: &str) -> Option<usize> {
    let mut at = 0;
    loop {
        at += inside[at..].find('"')?;
        if !inside[at + 1..].starts_with('"') {
            return Some(at);
        }
        at += 2;
    }
}
