//! Makes v1 state from a file of rows, in any order and of any size.

mod owners;
mod placed;
pub(crate) mod row;
mod sorter;
mod table;
#[cfg(test)]
mod tests;

use crate::{
    Error, Founded, Frozen,
    folder::Folder,
    genesis::{Batch, Part, found, is_full},
    ledger::parallel::{PART_BYTES, Packed, in_order},
    meter::{Meter, note},
};
use owners::Owners;
use placed::Place;
use row::{Kind, Row, Values, shown};
use sorter::{Sorted, Sorter};
use std::{fs::File, io::Read, path::Path};
use stepwise_client::files::{Line, Lines};
use stepwise_types::limits::MAX_CALL_BYTES;
use table::Table;

/// The most distinct owners. Every node holds the genesis document, which lists them, in memory.
pub const MAX_MEMBERS: usize = 2_000_000;

/// The longest row. It fits the longest memo with every byte escaped.
const MAX_ROW_BYTES: usize = MAX_CALL_BYTES;

/// The rows that are sorted in memory at once.
const SORT_BYTES: usize = 256 << 20;

/// Writes a genesis folder from JSON Lines or CSV. Rows that do not fit in memory are sorted in an
/// unnamed file inside `out`.
pub fn import(file: &Path, out: &Path) -> Result<Founded, Error> {
    let failed = || Error::io(format!("cannot read {}", file.display()));
    let source = File::open(file).map_err(failed())?;
    let size = source.metadata().map_err(failed())?.len();
    import_from(source, size, out, SORT_BYTES)
}

fn import_from(source: impl Read + Send, size: u64, out: &Path, memory: usize) -> Result<Founded, Error> {
    let folder = Folder::output(out)?;
    let mut sorter = Sorter::new(folder.path(), memory)?;
    let (owners, count) = read(source, size, |rows| sorter.add(rows))?;
    if count == 0 {
        return Err(Error::Refused("the file holds no rows".to_owned()));
    }
    let meter = Meter::new("building", count, "rows");
    let (mut rows, mut previous) = (sorter.finish()?, None);
    let parts = std::iter::from_fn(|| next_part(&mut rows, &mut previous).transpose());
    let add = |rows: Packed, batch: &mut Batch| {
        meter.add(rows.len() as u64);
        rows.iter().map(placed::unpack).try_for_each(|(place, row)| batch.add(place.key, place.line, &row))
    };
    let founded = found(&folder, owners.members(), until_error(parts), add)?;
    folder.keep()?;
    if let Some(Frozen { accounts, first_line }) = owners.frozen() {
        note(format_args!(
            "warning: line {first_line}: the owner is not a usable Ed25519 key, so nobody can spend from \
             this account. Such accounts in the file: {accounts}"
        ));
    }
    Ok(Founded { frozen: owners.frozen(), ..founded })
}

/// The rows of a file in memory, in its order, each checked by itself and spelled as JSON in one way.
pub fn read_rows(file: &[u8]) -> Result<Vec<String>, Error> {
    let (mut rows, mut json) = (Vec::new(), Vec::new());
    let keep = |packed: Packed| {
        rows.extend(packed.iter().map(|row| placed::unpack(row).1.to_json(&mut json).to_owned()));
        Ok(())
    };
    read(file, file.len() as u64, keep)?;
    Ok(rows)
}

/// Rows that are cut out of the file but not parsed yet.
#[derive(Default)]
struct Raw {
    text: String,
    /// Each row's line, its end in `text`, and whether a line ending follows.
    rows: Vec<(u64, usize, bool)>,
    /// Why the file cannot be read on. It waits for the rows above, so that the first bad line is reported.
    error: Option<Error>,
}

/// Checks each row by itself and hands it to `keep`, packed. Returns the owners and the number of rows.
fn read(
    source: impl Read + Send,
    size: u64,
    mut keep: impl FnMut(Packed) -> Result<(), Error>,
) -> Result<(Owners, u64), Error> {
    let mut lines = Lines::new(source, MAX_ROW_BYTES)?;
    let (owners, mut count) = (Owners::default(), 0);
    let (table, mut first) = match first_line(&mut lines)? {
        None => return Ok((owners, 0)),
        Some(line) if line.text.trim_start().starts_with('{') => (None, Some(line)),
        Some(line) => (Some(find_table(line, &mut lines)?), None),
    };
    let (meter, mut is_over) = (Meter::of_bytes("reading", size), false);
    let cut = || {
        let (mut raw, limit) = ((!is_over).then(Raw::default)?, lines.bytes() + PART_BYTES as u64);
        while !is_over && lines.bytes() < limit {
            let next = match (first.take(), &table) {
                (Some(line), _) => Ok(Some(line)),
                (None, Some(table)) => table.record(&mut lines),
                (None, None) => lines.next_line().map_err(Error::from),
            };
            match next {
                Ok(Some(line)) => {
                    raw.text.push_str(&line.text);
                    raw.rows.push((line.number, raw.text.len(), !line.ending.is_empty()));
                }
                end => (raw.error, is_over) = (end.err(), true),
            }
        }
        meter.set(lines.bytes());
        Some(raw)
    };
    let work = |raw| parse(raw, table.as_ref(), &owners);
    in_order(std::iter::from_fn(cut), work, |rows| {
        count += rows.len() as u64;
        keep(rows)
    })?;
    Ok((owners, count))
}

fn first_line(lines: &mut Lines) -> Result<Option<Line>, Error> {
    while let Some(line) = lines.next_line()? {
        if !line.text.trim().is_empty() {
            return Ok(Some(line));
        }
    }
    Ok(None)
}

fn find_table(first: Line, lines: &mut Lines) -> Result<Table, Error> {
    if first.text.trim() == "[" || first.text.trim_start().starts_with("[{") {
        let cause = "this is a JSON array; write one object on each line, as `jq -c '.[]'` does";
        return Err(Error::line(first.number, cause));
    }
    let (table, title) = Table::find(first, lines)?;
    for line in title {
        note(format_args!("line {line} is above the header, and is skipped as a title"));
    }
    Ok(table)
}

fn parse(raw: Raw, table: Option<&Table>, owners: &Owners) -> Result<Packed, Error> {
    let (mut packed, mut named, mut start) = (Packed::default(), Vec::new(), 0);
    for (line, end, ended) in raw.rows {
        let text = &raw.text[std::mem::replace(&mut start, end)..end];
        let values = match table {
            Some(table) => table.values(text, ended),
            None if text.trim().is_empty() => continue,
            None => Values::from_json(text.trim_start_matches('\u{feff}')).map(Some),
        };
        let row = values.and_then(|values| values.map(Values::check).transpose());
        let Some(row) = row.map_err(|cause| Error::line(line, cause))? else { continue };
        if let Kind::Account { owner, .. } = row.kind {
            named.push((owner, line));
        }
        placed::pack(&row, line, &mut packed);
    }
    owners.add(named)?;
    raw.error.map_or(Ok(packed), Err)
}

/// Takes sorted rows, and refuses duplicates and holds without an account. `previous` is the row before.
fn next_part(sorted: &mut Sorted, previous: &mut Option<Place>) -> Result<Option<Part<Packed>>, Error> {
    let Some(first) = sorted.peek().map(placed::place) else { return Ok(None) };
    let mut rows = Packed::default();
    while let Some(row) = sorted.peek() {
        let Place { key, hold, line } = placed::place(row);
        if is_full(rows.bytes(), hold.is_none()) {
            break;
        }
        let refuse =
            |cause: &str| Err(Error::line(line, format!("{} {cause}", name(&placed::unpack(row).1))));
        match previous.replace(Place { key, hold, line }).filter(|before| before.key == key) {
            Some(before) if before.hold == hold => {
                return refuse(&format!("is a duplicate of line {}", before.line));
            }
            None if hold.is_some() => return refuse("has no account row with exactly that id"),
            _ => rows.push(&[row]),
        }
        sorted.advance()?;
    }
    Ok(Some(Part { continues: first.hold.is_some(), rows }))
}

/// Ends after the first error.
fn until_error<T>(results: impl Iterator<Item = Result<T, Error>>) -> impl Iterator<Item = Result<T, Error>> {
    let mut rest = Some(results);
    std::iter::from_fn(move || {
        rest.as_mut()?.next().inspect(|result| drop(rest.take_if(|_| result.is_err())))
    })
}

fn name(row: &Row) -> String {
    match row.kind {
        Kind::Hold { id, .. } => format!("hold {id} of account {}", shown(&row.account)),
        Kind::Account { .. } => format!("account {}", shown(&row.account)),
    }
}
