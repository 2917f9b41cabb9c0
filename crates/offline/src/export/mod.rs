//! Prints a state's rows.

pub(crate) mod sheet;

use crate::{
    Error,
    meter::Meter,
    reader::Logic,
    scan::{Unit, items_in, ledger_items, scan_units},
};
use std::io::Write;
use stepwise_engine::State;

/// The text form of rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// One JSON object on each line.
    JsonLines,
    /// A header and one row for each item, safe to open in a spreadsheet.
    Csv,
    /// One JSON document: an array of the objects.
    JsonArray,
}

/// Writes every account and then every hold to `out`, and returns the number of rows.
///
/// During a migration the rows are those of the fully converted state, wherever the cursor is. An item
/// that cannot be converted has its old row. While a fold is open, each account's holds follow it.
pub fn export(state: &State, format: Format, out: &mut dyn Write) -> Result<u64, Error> {
    let (opening, separator, closing) = match format {
        Format::JsonLines => (String::new(), "", ""),
        Format::Csv => (sheet::header(), "", ""),
        Format::JsonArray => ("[".to_owned(), ",", "\n]\n"),
    };
    let failed = || Error::io("cannot write the rows");
    out.write_all(opening.as_bytes()).map_err(failed())?;
    let mut total = 0;
    let append = |(text, count): &mut (Vec<u8>, u64), row: &str| {
        *count += 1;
        match format {
            Format::JsonLines => append_line(text, row),
            Format::JsonArray => text.extend([separator, "\n", row].iter().flat_map(|part| part.as_bytes())),
            Format::Csv => sheet::append(text, row)?,
        }
        Ok(())
    };
    fold_rows(state, "exporting", append, |(text, count)| {
        let skipped = if total == 0 && count > 0 { separator.len() } else { 0 };
        total += count;
        out.write_all(&text[skipped..]).map_err(failed())
    })?;
    out.write_all(closing.as_bytes()).and_then(|()| out.flush()).map_err(failed())?;
    Ok(total)
}

/// JSON allows three characters in a string that some readers take for the end of a line.
fn append_line(text: &mut Vec<u8>, row: &str) {
    let mut start = 0;
    if !row.is_ascii() {
        for (index, found) in
            row.char_indices().filter(|(_, it)| matches!(it, '\u{85}' | '\u{2028}' | '\u{2029}'))
        {
            text.extend(&row.as_bytes()[start..index]);
            text.extend(format!("\\u{:04x}", u32::from(found)).bytes());
            start = index + found.len_utf8();
        }
    }
    text.extend(&row.as_bytes()[start..]);
    text.push(b'\n');
}

/// Calls `visit` with the JSON of each row that [`export`] would print, from many threads.
pub fn rows(state: &State, visit: impl Fn(&str) + Sync) -> Result<(), Error> {
    let append = |(): &mut (), row: &str| {
        visit(row);
        Ok(())
    };
    fold_rows(state, "reading rows", append, Ok)
}

/// Appends batches of rows to values of `T` in parallel, and collects those in order.
fn fold_rows<T: Default + Send>(
    state: &State,
    stage: &str,
    append: impl Fn(&mut T, &str) -> Result<(), Error> + Sync,
    collect: impl FnMut(T) -> Result<(), Error>,
) -> Result<(), Error> {
    let (tree, logic) = (state.tree(), Logic::of(state)?);
    let meter = Meter::new(stage, ledger_items(tree), "items");
    let work = |units: Vec<Unit>| {
        let (mut reader, mut batch) = (logic.reader(tree)?, T::default());
        for unit in &units {
            reader.open(unit)?.rows()?.iter().try_for_each(|row| append(&mut batch, row))?;
        }
        meter.add(items_in(&units));
        Ok(batch)
    };
    scan_units(tree, logic.folds(), work, collect)
}
