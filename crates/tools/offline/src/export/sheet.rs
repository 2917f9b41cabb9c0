//! Rows as CSV that a spreadsheet neither runs nor rewrites.
//!
//! A cell that would become a formula, a date or a rounded number gets an apostrophe in front. The
//! last column names those cells, so import removes exactly the apostrophes that export added.
//! An empty text gets one too, since an empty cell stands for no field.

use crate::{
    Error,
    genesis::import::row::{Field, members, unquoted},
};
use std::{borrow::Cow, collections::BTreeMap};

/// Makes a spreadsheet keep a cell as text.
pub const GUARD: char = '\'';

/// Holds the fields that have no column or are no strings, as one JSON object.
pub const OTHER_COLUMN: &str = "other";

/// Names the row's cells that start with an added [`GUARD`].
pub const GUARDED_COLUMN: &str = "guarded";

/// Spreadsheets round longer numbers.
const EXACT_DIGITS: usize = 15;

const MONTHS: [&str; 12] =
    ["jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec"];

/// The first line. Without a byte order mark, spreadsheets misread letters outside ASCII.
pub fn header() -> String {
    format!("\u{feff}{},{OTHER_COLUMN},{GUARDED_COLUMN}\n", Field::ALL.map(Field::name).join(","))
}

/// JSON rows as an export writes them in CSV.
pub fn rows_as_csv(rows: &[String]) -> Result<Vec<u8>, Error> {
    let mut text = header().into_bytes();
    rows.iter().try_for_each(|row| append(&mut text, row))?;
    Ok(text)
}

/// Appends the line for a JSON row.
pub fn append(out: &mut Vec<u8>, row: &str) -> Result<(), Error> {
    let bad = |error| Error::Fault(format!("the runtime exported a row that is no JSON object: {error}"));
    let (mut cells, mut other) = (<[Option<Cow<str>>; Field::ALL.len()]>::default(), BTreeMap::new());
    for (name, value) in members(row).map_err(bad)? {
        match Field::ALL.into_iter().find(|field| field.name() == name && value.get().starts_with('"')) {
            Some(field) => cells[field as usize] = Some(unquoted(value.get()).map_err(bad)?),
            None => _ = other.insert(name, value),
        }
    }
    let mut guarded = Vec::new();
    for (field, mut text) in Field::ALL.into_iter().zip(cells) {
        if let Some(text) = text.as_mut().filter(|text| would_change(field, text)) {
            text.to_mut().insert(0, GUARD);
            guarded.push(field.name());
        }
        append_cell(out, &text.unwrap_or_default());
    }
    append_cell(
        out,
        &if other.is_empty() { String::new() } else { serde_json::to_string(&other).map_err(bad)? },
    );
    out.extend_from_slice(guarded.join(" ").as_bytes());
    out.push(b'\n');
    Ok(())
}

/// Whether a spreadsheet might take the cell for something else than it says.
fn would_change(field: Field, text: &str) -> bool {
    let Some(first) = text.chars().next() else { return true };
    if field.is_number() && text.bytes().all(|byte| byte.is_ascii_digit()) {
        return text.len() > EXACT_DIGITS;
    }
    if field == Field::Owner && text.bytes().all(|byte| byte.is_ascii_hexdigit()) {
        return text.parse::<f64>().is_ok();
    }
    let starts_with =
        |word: &&str| text.get(..word.len()).is_some_and(|start| start.eq_ignore_ascii_case(word));
    let is_date = MONTHS.iter().any(starts_with) && text.bytes().any(|byte| byte.is_ascii_digit());
    !first.is_alphabetic() || is_date || ["true", "false"].iter().any(|word| text.eq_ignore_ascii_case(word))
}

/// Quotes a cell that holds anything which some spreadsheet splits on or trims.
fn append_cell(out: &mut Vec<u8>, text: &str) {
    if text.bytes().any(|byte| matches!(byte, b',' | b';' | b'\t' | b'|' | b' ' | b'"' | b'\r' | b'\n')) {
        out.extend_from_slice(format!("\"{}\"", text.replace('"', "\"\"")).as_bytes());
    } else {
        out.extend_from_slice(text.as_bytes());
    }
    out.push(b',');
}
