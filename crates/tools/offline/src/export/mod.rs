//! Prints a state's rows.

pub(crate) mod balances;
pub(crate) mod ends;
mod items;
pub(crate) mod members;
pub(crate) mod notes;
mod round_trip;
pub(crate) mod sheet;
#[cfg(test)]
mod tests;
mod unfinished;

use crate::{Dropped, Error, Uncorrected, ledger::reader::Logic, migrate::registers::Recount};
use ends::{Ends, Rank};
use notes::{Lack, Note};
use std::{
    fs::{File, Permissions},
    io::Write,
    os::unix::fs::PermissionsExt,
    path::Path,
};
use stepwise_chain::Snapshot;
use stepwise_engine::{State, registers::PotCell};
use stepwise_vm::abi::RegisterKind;
use unfinished::{Padded, Pieces};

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

/// Exports a snapshot to a file, a pipe or a terminal. It is no error if the reader stops early, as `head` does.
/// It names each decision of the operators and the records that the rows lack, and notes them so that an import knows.
pub fn export_snapshot(
    snapshot: &Path,
    format: Format,
    uncorrected: Uncorrected,
    file: File,
) -> Result<Vec<String>, Error> {
    let snapshot = Snapshot::open(snapshot, crate::runtimes())?;
    uncorrected.check(snapshot.state())?;
    let (kinds, mut names) =
        crate::genesis::dropped::lacked(snapshot.state(), None, &[crate::Dropped::PaymentIds]);
    write_privately(file, |out| {
        let (_, records) = export_lacking(snapshot.state(), format, &kinds, out)?;
        names.extend(records.map(|loss| format!("some records, since {loss}")));
        Ok(())
    })?;
    Ok(names)
}

/// Has `write` fill a file that only its owner may read, and that does not look whole until it is flushed.
fn write_privately(file: File, write: impl FnOnce(&mut dyn Write) -> Result<(), Error>) -> Result<(), Error> {
    // The shell made the file under its own umask. Another user's file, or one on FAT, cannot be changed.
    if file.metadata().is_ok_and(|it| it.is_file()) {
        let _ = file.set_permissions(Permissions::from_mode(0o600));
    }
    let exported = match Padded::new(file).map_err(Error::io("cannot write the rows"))? {
        Ok(mut padded) => write(&mut padded),
        Err(mut other) => write(&mut other),
    };
    exported.err().filter(|error| !error.is_closed_pipe()).map_or(Ok(()), Err)
}

/// Writes every account, every hold, the money in pots, [`members`] and [`notes`] to `out`, and returns the number of rows. Only its last write ends
/// with a whole row, so `out` should have no buffer.
///
/// During a migration the rows are those of the fully converted state, wherever the cursor is. An item
/// that cannot be converted has its old row. While a fold is open, each account's holds follow it. [`ends`] may move
/// one row to the end.
pub fn export(state: &State, format: Format, out: &mut dyn Write) -> Result<u64, Error> {
    export_lacking(state, format, &[], out).map(|(rows, _)| rows)
}

/// The same with a note of what the rows lack. It also names the records that they do not give back.
fn export_lacking(
    state: &State,
    format: Format,
    lacked: &[Dropped],
    out: &mut dyn Write,
) -> Result<(u64, Option<String>), Error> {
    let (opening, separator, closing) = match format {
        Format::JsonLines => (String::new(), "", ""),
        Format::Csv => (sheet::header(), "", ""),
        Format::JsonArray => ("[".to_owned(), ",", "\n]\n"),
    };
    let failed = || Error::io("cannot write the rows");
    let mut out = Pieces::new(out);
    out.add(opening.as_bytes()).map_err(failed())?;
    let (mut out, mut total) = (Ends::new(out, format, lacked), 0);
    let (tree, logic) = (state.tree(), Logic::of(state)?);
    let render = |rows: Vec<String>| {
        let (mut text, mut ends) = (Vec::new(), Vec::new());
        for row in rows {
            match format {
                Format::JsonLines => append_line(&mut text, &row),
                Format::JsonArray => text.extend([separator, "\n", &row].iter().flat_map(|it| it.as_bytes())),
                Format::Csv => sheet::append(&mut text, &row)?,
            }
            ends.push((text.len(), Rank::of(&row)));
        }
        Ok((text, ends))
    };
    let mut write = |(text, ends): (Vec<u8>, Vec<(usize, Rank)>)| {
        let mut start = if total == 0 { separator.len() } else { 0 };
        total += ends.len() as u64;
        let add = |(end, rank)| out.add(&text[std::mem::replace(&mut start, end)..end], rank);
        ends.into_iter().try_for_each(add).map_err(failed())
    };
    let members = members::Members::of(state);
    let scanned = items::write_all(tree, &logic, &members, render, &mut write);
    let scanned = scanned.and_then(|records| {
        if logic.registers().iter().any(|it| it.kind == RegisterKind::Pot) {
            Recount::of_pots(tree, &logic)?.finish(|key, amount| {
                write(render(Vec::from_iter(PotCell::read(logic.registers(), key, amount).map(pot_row)))?)
            })?;
        }
        let notes = notes(state, format, Lack { kinds: lacked.into(), records: records.clone() });
        write(render(members.rows().into_iter().chain(notes).collect())?).map(|()| records)
    });
    let last = if scanned.is_ok() { closing } else { CUT_SHORT };
    let finished =
        out.finish(scanned.is_ok()).and_then(|mut out| out.add(last.as_bytes()).and_then(|()| out.finish()));
    let records = scanned?;
    finished.map_err(failed())?;
    Ok((total, records))
}

/// The rows that end an export. Lines have the operators' decisions in their [`ends`], where readers of a paused or
/// provisional ledger do not meet them. An array has no such marks, and what costs money must outlast any program
/// that rewrites the rows.
fn notes(state: &State, format: Format, lack: Lack) -> Vec<String> {
    let held = Some(state.holds().carried()).filter(|it| !it.is_empty()).map(Note::HeldCalls);
    let needs_row = lack.costs_money() || format == Format::JsonArray && !lack.kinds.is_empty();
    held.into_iter().chain(needs_row.then_some(Note::NotExported(lack))).map(|note| note.row()).collect()
}

fn pot_row(PotCell { pot, key, asset, bucket, amount }: PotCell) -> String {
    let [pot, asset, bucket] = [pot.name().as_bytes(), asset, bucket]
        .map(|name| serde_json::Value::from(String::from_utf8_lossy(name)));
    format!(
        r#"{{"pot":{pot},"key":"{}","asset":{asset},"bucket":{bucket},"amount":"{amount}"}}"#,
        hex::encode(key)
    )
}

/// JSON allows three characters in a string that some readers take for the end of a line. A backslash is spelled
/// by its number too, since an import cannot tell a pair from a database's escape.
fn append_line(text: &mut Vec<u8>, row: &str) {
    let row = if row.contains('\\') { &row.replace(r"\\", r"\u005c") } else { row };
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
