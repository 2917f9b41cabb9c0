//! Makes v1 state from a file of rows, in any order and of any size.

mod owners;
pub(crate) mod row;
mod sorter;
mod table;
#[cfg(test)]
mod tests;

use crate::{
    Error, Founded, Frozen,
    folder::Folder,
    founding::{BATCH_BYTES, Part, found},
    meter::{Meter, note},
    scan::pipeline,
};
use owners::Owners;
use rayon::prelude::*;
use row::{Kind, Values, shown};
use sorter::{Placed, Sorter};
use std::{fs::File, io::Read, path::Path};
use stepwise_client::files::{Line, Lines};
use stepwise_engine::item::account_key;
use stepwise_types::{Hash, PublicKey, limits::MAX_CALL_BYTES};
use table::{Record, Table};

/// The most distinct owners. Every node holds the genesis document, which lists them, in memory.
pub const MAX_MEMBERS: usize = 2_000_000;

/// The longest row. It fits the longest memo with every byte escaped.
const MAX_ROW_BYTES: usize = MAX_CALL_BYTES;

/// The rows that are sorted in memory at once.
const SORT_BYTES: usize = 256 << 20;

/// The text that is parsed in parallel at once.
const PARSE_BYTES: usize = 4 << 20;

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
    let (owners, count) = read(source, size, |row| sorter.push(row))?;
    if count == 0 {
        return Err(Error::Refused("the file holds no rows".to_owned()));
    }
    let meter = Meter::new("building", count, "rows");
    let (mut rows, mut previous) = (sorter.finish()?, None);
    let batches = std::iter::from_fn(|| {
        let batch = next_batch(&mut rows, &mut previous);
        meter.add(batch.iter().flatten().map(|part| part.rows.len() as u64).sum());
        batch.map(|parts| (!parts.is_empty()).then_some(parts)).transpose()
    });
    let founded = found(&folder, owners.members(), batches)?;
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
    let mut rows = Vec::new();
    let keep = |row: Placed| {
        rows.push(row.json);
        Ok(())
    };
    read(file, file.len() as u64, keep)?;
    Ok(rows)
}

/// A row that is cut out of the file but not parsed yet.
enum Raw {
    Json(Line),
    Csv(Record),
}

/// Checks each row by itself and hands it to `keep`. Returns the owners and the number of rows.
fn read(
    source: impl Read + Send,
    size: u64,
    mut keep: impl FnMut(Placed) -> Result<(), Error>,
) -> Result<(Owners, u64), Error> {
    let mut lines = Lines::new(source, MAX_ROW_BYTES)?;
    let (mut owners, mut count) = (Owners::default(), 0);
    let (table, mut first) = match first_line(&mut lines)? {
        None => return Ok((owners, 0)),
        Some(line) if line.text.trim_start().starts_with('{') => (None, Some(Raw::Json(line))),
        Some(line) => (Some(find_table(line, &mut lines)?), None),
    };
    let meter = Meter::new("reading", size, "bytes");
    let produce = |send: &mut dyn FnMut(Vec<_>) -> bool| loop {
        let (mut batch, limit) = (Vec::from_iter(first.take().map(Ok)), lines.bytes() + PARSE_BYTES as u64);
        // An error stays in its place, so that the first bad line is the one reported.
        while lines.bytes() < limit
            && batch.last().is_none_or(Result::is_ok)
            && batch.len() < PARSE_BYTES / 64
        {
            let raw = match &table {
                Some(table) => table.record(&mut lines).map(|record| record.map(Raw::Csv)),
                None => lines.next_line().map(|line| line.map(Raw::Json)).map_err(Error::from),
            };
            let Some(raw) = raw.transpose() else { break };
            batch.push(raw);
        }
        meter.set(lines.bytes());
        let last = batch.last().is_none_or(Result::is_err);
        if !send(batch.into_par_iter().map(|raw| parse(raw?, table.as_ref())).collect()) || last {
            return Ok(());
        }
    };
    pipeline(produce, |rows| {
        let mut named = Vec::new();
        for row in rows {
            let Some((placed, owner)) = row? else { continue };
            named.extend(owner.map(|owner| (owner, placed.line)));
            count += 1;
            keep(placed)?;
        }
        owners.add(&named)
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

/// A row and its owner if it has one, or nothing for an empty row.
fn parse(raw: Raw, table: Option<&Table>) -> Result<Option<(Placed, Option<PublicKey>)>, Error> {
    let (line, values) = match raw {
        Raw::Csv(record) => (record.line, table.expect("a record comes from a table").values(record)),
        Raw::Json(line) if line.text.trim().is_empty() => return Ok(None),
        Raw::Json(line) => {
            (line.number, Values::from_json(line.text.trim_start_matches('\u{feff}')).map(Some))
        }
    };
    let row = values.and_then(|values| values.map(Values::check).transpose());
    let Some(row) = row.map_err(|cause| Error::line(line, cause))? else { return Ok(None) };
    let (hold, owner) = match row.kind {
        Kind::Account { owner, .. } => (None, Some(owner)),
        Kind::Hold { id, .. } => (Some(id), None),
    };
    let json = row.to_json();
    Ok(Some((Placed { key: account_key(&row.account), hold, line, account: row.account, json }, owner)))
}

/// Groups sorted rows by account, and refuses duplicates and holds without an account. `previous`
/// is the key, hold and line of the row before.
fn next_batch(
    rows: &mut impl Iterator<Item = Result<Placed, Error>>,
    previous: &mut Option<(Hash, Option<u64>, u64)>,
) -> Result<Vec<Part>, Error> {
    let (mut parts, mut bytes) = (Vec::<Part>::new(), 0);
    while bytes < BATCH_BYTES
        && let Some(row) = rows.next().transpose()?
    {
        let before = previous.replace((row.key, row.hold, row.line)).filter(|(key, ..)| *key == row.key);
        let what = || match row.hold {
            Some(hold) => format!("hold {hold} of account {}", shown(&row.account)),
            None => format!("account {}", shown(&row.account)),
        };
        match before {
            Some((_, hold, line)) if hold == row.hold => {
                return Err(Error::line(row.line, format!("{} is a duplicate of line {line}", what())));
            }
            None if row.hold.is_some() => {
                return Err(Error::line(
                    row.line,
                    format!("{} has no account row with exactly that id", what()),
                ));
            }
            _ => bytes += row.bytes(),
        }
        match parts.last_mut().filter(|part| part.key == row.key) {
            Some(part) => part.rows.push((row.line, row.json)),
            None => parts.push(Part { key: row.key, account: row.account, rows: vec![(row.line, row.json)] }),
        }
    }
    Ok(parts)
}
