//! Prints a state's rows.

pub(crate) mod sheet;

use crate::{
    Error,
    ledger::{
        reader::Logic,
        scan::{Unit, items_in, ledger_items, scan_units},
    },
    meter::Meter,
};
use std::io::Write;
use stepwise_engine::State;

/// Ends an export that failed. Whole rows alone would pass for the whole ledger, and an open quote is
/// neither JSON nor CSV.
const CUT_SHORT: &str = "\"the export failed here, and the rows above are incomplete\n";

/// The text form of rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    /// One JSON object on each line.
    #[value(name = "jsonl")]
    JsonLines,
    /// A header and one row for each item, safe to open in a spreadsheet.
    Csv,
    /// One JSON document: an array of the objects.
    #[value(skip)]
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
    let (tree, logic) = (state.tree(), Logic::of(state)?);
    let meter = Meter::new("exporting", ledger_items(tree), "items");
    let work = |units: Vec<Unit>| {
        let (mut reader, mut text, mut count) = (logic.reader(tree)?, Vec::new(), 0);
        for unit in &units {
            for row in reader.open(unit)?.rows()? {
                count += 1;
                match format {
                    Format::JsonLines => append_line(&mut text, &row),
                    Format::JsonArray => {
                        text.extend([separator, "\n", &row].iter().flat_map(|it| it.as_bytes()))
                    }
                    Format::Csv => sheet::append(&mut text, &row)?,
                }
            }
        }
        meter.add(items_in(&units));
        Ok((text, count))
    };
    let scanned = scan_units(tree, logic.folds(), work, |(text, count)| {
        let skipped = if total == 0 && count > 0 { separator.len() } else { 0 };
        total += count;
        out.write_all(&text[skipped..]).map_err(failed())
    });
    scanned.inspect_err(|_| drop(out.write_all(CUT_SHORT.as_bytes())))?;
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
