//! Makes v1 state from a file of rows, in any order and of any size.

mod escapes;
mod marks;
mod owners;
mod placed;
pub(crate) mod row;
pub mod sorter;
mod table;
#[cfg(test)]
mod tests;

use crate::{
    Dropped, Error, Format, Founded, Frozen,
    export::{ends, held},
    folder::Folder,
    genesis::{Batch, Part, dropped, found, is_full},
    ledger::parallel::{PART_BYTES, Packed, in_order},
    meter::{Meter, note},
};
pub use escapes::Escape;
use marks::{Marks, Spelling};
use owners::Owners;
use placed::Place;
use row::{Field, Kind, Row, Values, damage, shown};
use sorter::{Sorted, Sorter};
use std::{fs::File, io::Read, path::Path};
use stepwise_client::files::{Line, Lines};
use stepwise_engine::Holds;
use stepwise_types::{Held, limits::MAX_CALL_BYTES};
use table::Table;

/// The most distinct owners. Every node holds the genesis document, which lists them, in memory.
pub const MAX_MEMBERS: usize = 2_000_000;

/// The longest row. It fits the longest memo with every byte escaped.
const MAX_ROW_BYTES: usize = MAX_CALL_BYTES;

/// The rows that are sorted in memory at once.
const SORT_BYTES: usize = 256 << 20;

/// The bad lines after which an import reads no further.
const MAX_BAD_LINES: usize = 20;

/// The settings of [`import`].
#[derive(Clone, Debug, Default, clap::Args)]
pub struct ImportOptions {
    /// Write nothing unless all balances and holds add up to this. Take it from the system that wrote the file
    #[arg(long, value_name = "CENTS")]
    pub expect_total: Option<u128>,
    /// Take ids as they stand, even if they look padded, rounded, escaped or guarded against spreadsheets
    #[arg(long)]
    pub keep_ids: bool,
    /// All that the file's writer does to memos, which is then undone. Without it, a memo that looks escaped is refused
    #[arg(
        long,
        value_name = "ESCAPE",
        value_delimiter = ',',
        default_value_if("keep_memos", "true", "quotes")
    )]
    pub memo_escapes: Vec<Escape>,
    /// Take a memo of digits for a memo, even if it could be the rest of a hold's id with a comma in it
    #[arg(long, default_value_if("keep_memos", "true", "true"))]
    pub numeric_memos: bool,
    /// The older spelling of `--memo-escapes quotes --numeric-memos`
    #[arg(long, hide = true, conflicts_with = "memo_escapes")]
    pub keep_memos: bool,
    /// Go on though the new chain starts without these decisions of the exported chain's operators
    #[arg(long, value_name = "KIND", value_delimiter = ',')]
    pub drop: Vec<Dropped>,
}

/// Writes a genesis folder from JSON Lines or CSV. Rows that do not fit in memory are sorted in an
/// unnamed file inside `out`.
pub fn import(file: &Path, out: &Path, options: &ImportOptions) -> Result<Founded, Error> {
    let failed = || Error::io(format!("cannot read {}", file.display()));
    let source = File::open(file).map_err(failed())?;
    let size = source.metadata().map_err(failed())?.len();
    import_from(source, size, out, options, SORT_BYTES)
}

fn import_from(
    source: impl Read + Send,
    size: u64,
    out: &Path,
    options: &ImportOptions,
    memory: usize,
) -> Result<Founded, Error> {
    if options.memo_escapes.contains(&Escape::None)
        && options.memo_escapes.iter().any(|it| !matches!(it, Escape::None | Escape::Quotes))
    {
        return Err(Error::Refused("--memo-escapes takes `none` or some escapes, and not both".to_owned()));
    }
    let folder = Folder::output(out)?;
    let mut sorter = Sorter::new(folder.path(), memory)?;
    let Contents { owners, count, ends, mut held, mut warnings } =
        read(source, size, options, |rows| sorter.add(rows))?;
    if count == 0 {
        return Err(Error::Refused("the file holds no rows".to_owned()));
    }
    if ends.firsts != ends.lasts && options.expect_total.is_none() {
        let [has, lacks] = if ends.firsts > ends.lasts { ["first", "last"] } else { ["last", "first"] };
        return Err(Error::Refused(format!(
            "the file has the {has} row of an export and not its {lacks}, so it may be cut short; export it again, or \
             if rows were removed or changed on purpose, give --expect-total"
        )));
    }
    dropped::allow(
        &ends.lacked(),
        &options.drop,
        "the decisions of the operators that `export` named for this file",
    )?;
    if options.drop.contains(&Dropped::Holds) {
        held = Held::default();
    }
    Holds::at_genesis(&held).map_err(Error::Refused)?;
    let meter = Meter::new("building", count, "rows");
    let (mut rows, mut previous) = (sorter.finish()?, None);
    let parts = std::iter::from_fn(|| next_part(&mut rows, &mut previous).transpose());
    let add = |rows: Packed, batch: &mut Batch| {
        meter.add(rows.len() as u64);
        rows.iter().map(placed::unpack).try_for_each(|(place, row)| batch.add(place.key, place.line, &row))
    };
    let founded = found(&folder, (owners.members(), held), until_error(parts), add)?;
    if let Some(expected) = options.expect_total.filter(|expected| *expected != founded.cents.total()) {
        return Err(Error::Refused(format!(
            "the file's total is {}, not {expected}, so it is cut short or not the one meant; nothing was written",
            founded.cents
        )));
    }
    folder.keep()?;
    warnings.extend(owners.frozen().map(|Frozen { accounts, first_line }| {
        format!(
            "line {first_line}: the owner is not a usable Ed25519 key, so nobody can spend from this account. \
             Such accounts in the file: {accounts}"
        )
    }));
    warnings.iter().for_each(|warning| note(format_args!("warning: {warning}")));
    let may_be_cut = ends.firsts == 0 && options.expect_total.is_none();
    Ok(Founded { may_be_cut, frozen: owners.frozen(), warnings, ..founded })
}

/// The rows of a file in memory, in its order, each checked by itself and spelled as JSON in one way.
pub fn read_rows(file: &[u8]) -> Result<Vec<String>, Error> {
    let (mut rows, mut json) = (Vec::new(), Vec::new());
    let keep = |packed: Packed| {
        rows.extend(packed.iter().map(|row| placed::unpack(row).1.to_json(&mut json).to_owned()));
        Ok(())
    };
    let as_it_stands = ImportOptions {
        keep_ids: true,
        memo_escapes: vec![Escape::Quotes],
        numeric_memos: true,
        ..Default::default()
    };
    read(file, file.len() as u64, &as_it_stands, keep)?;
    Ok(rows)
}

/// Rows that are cut out of the file but not parsed yet.
#[derive(Default)]
struct Raw {
    text: String,
    /// Each row's line, its end in `text`, and whether a line ending follows.
    rows: Vec<(u64, usize, bool)>,
    /// Why the file cannot be read on. It waits for the rows above, so that bad lines are reported in order.
    error: Option<Error>,
}

/// What a file holds, apart from its rows.
#[derive(Default)]
struct Contents {
    owners: Owners,
    count: u64,
    ends: ends::Found,
    held: Held,
    warnings: Vec<String>,
}

/// The good rows of a [`Raw`], and what was found in the others.
#[derive(Default)]
struct Parsed {
    rows: Packed,
    /// The line of each account whose id may be damaged, and how.
    doubtful: Vec<(u64, String)>,
    marks: Marks,
    ends: ends::Found,
    held: Held,
    warnings: Vec<String>,
    errors: Vec<Error>,
}

/// Checks each row by itself and hands it to `keep`, packed.
fn read(
    source: impl Read + Send,
    size: u64,
    options: &ImportOptions,
    mut keep: impl FnMut(Packed) -> Result<(), Error>,
) -> Result<Contents, Error> {
    let mut lines = Lines::new(source, MAX_ROW_BYTES)?;
    let (owners, mut count, mut ends, mut held) =
        (Owners::default(), 0, ends::Found::default(), Held::default());
    let (table, mut first) = match first_line(&mut lines)? {
        None => return Ok(Contents::default()),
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
    let (mut errors, mut warnings, mut doubtful, mut first_doubtful) = (Vec::new(), Vec::new(), 0, None);
    let mut marks = Marks::default();
    let work = |raw| parse(raw, table.as_ref(), &owners, options);
    let ended = in_order(std::iter::from_fn(cut), work, |parsed| {
        count += parsed.rows.len() as u64;
        ends.add(parsed.ends);
        held.add(parsed.held);
        doubtful += parsed.doubtful.len();
        first_doubtful = first_doubtful.take().or(parsed.doubtful.into_iter().next());
        marks.merge(parsed.marks);
        warnings.extend(parsed.warnings);
        errors.extend(parsed.errors);
        match errors.len() {
            0 => keep(parsed.rows),
            1..=MAX_BAD_LINES => Ok(()),
            _ => Err(Error::Refused("and there are more".to_owned())),
        }
    });
    if ended.is_ok() && errors.is_empty() {
        errors.extend(marks.doubts(options).into_iter().map(|(line, cause)| Error::line(line, cause)));
    }
    let mut errors = errors.into_iter().take(MAX_BAD_LINES).chain(ended.err());
    match errors.next() {
        Some(Error::Line { line, cause }) => {
            Err(Error::line(line, errors.fold(cause, |all, error| format!("{all}\n{error}"))))
        }
        Some(error) => Err(error),
        None => {
            let describe =
                |(line, text)| format!("line {line}: {text}. Such accounts in the file: {doubtful}");
            warnings.extend(first_doubtful.map(describe));
            Ok(Contents { owners, count, ends, held, warnings })
        }
    }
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

fn parse(raw: Raw, table: Option<&Table>, owners: &Owners, options: &ImportOptions) -> Result<Parsed, Error> {
    let (mut parsed, mut named, mut start) = (Parsed::default(), Vec::new(), 0);
    for (line, end, ended) in raw.rows {
        let text = &raw.text[std::mem::replace(&mut start, end)..end];
        let marked = match table {
            None => ends::Found::in_row(text, Format::JsonLines),
            Some(table) if table.is_export() => ends::Found::in_row(text, Format::Csv),
            Some(_) => ends::Found::default(),
        };
        if let Some(held) = table.map_or_else(|| held::read(text), |table| table.held(text)) {
            parsed.ends.add(marked);
            match held {
                Ok(held) => parsed.held.add(held),
                Err(cause) => parsed.errors.push(Error::line(line, cause)),
            }
            continue;
        }
        let mut memo_spelling = None;
        let mut note = |field, text: &str, spelling| {
            memo_spelling = (field == Field::Memo).then_some(spelling).or(memo_spelling);
            parsed.marks.note(line, field, text, spelling)
        };
        let values = match table {
            Some(table) => table.values(text, ended, options, &mut note),
            None if text.trim().is_empty() => continue,
            None => Values::from_json(text.trim_start_matches('\u{feff}')).map(|values| {
                for field in [Field::Account, Field::Memo] {
                    let value = values.0[field as usize].as_deref().unwrap_or_default();
                    // An export's backslashes are the ledger's own, and it does not write them in pairs.
                    if !value.contains('\\') || text.contains(r"\\") {
                        note(field, value, Spelling::Json);
                    }
                }
                Some(values)
            }),
        };
        let row = values.and_then(|values| {
            values.map(|values| values.unescaped(memo_spelling, &options.memo_escapes)?.check()).transpose()
        });
        let row = row.map_err(|cause| parsed.errors.push(Error::line(line, cause)));
        let Ok(Some(row)) = row else { continue };
        parsed.ends.add(marked);
        match &row.kind {
            Kind::Account { owner, .. } => {
                named.push((*owner, line));
                let is_marked = marks::is_marked(&row.account);
                let marked = is_marked.then_some("seems to hold another program's guard or escape");
                let damage = damage(&row.account).or(marked).filter(|_| !options.keep_ids);
                parsed
                    .doubtful
                    .extend(damage.map(|it| (line, format!("the id {} {it}", shown(&row.account)))));
            }
            Kind::Hold { memo, .. } if !ended && !memo.is_empty() && text.ends_with(&**memo) => {
                let warning = "the file stops in a memo with no line ending, so it may be cut short";
                parsed.warnings.push(format!("line {line}: {warning}"));
            }
            Kind::Hold { .. } => {}
        }
        placed::pack(&row, line, &mut parsed.rows);
    }
    owners.add(named)?;
    parsed.errors.extend(raw.error);
    Ok(parsed)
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
