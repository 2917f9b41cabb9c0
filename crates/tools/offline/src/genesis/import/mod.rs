//! Makes a first state from a file of rows, in any order and of any size: for `marrow-v1` here, and for any module in [`own`].

mod cells;
mod escapes;
mod expected;
mod marks;
pub mod own;
mod owners;
mod placed;
pub(crate) mod row;
pub mod sorter;
mod table;
#[cfg(test)]
mod tests;

use crate::{
    Dropped, Error, Format, Founded, Frozen, MARROW_V1,
    export::{
        ends,
        notes::{Lack, Note},
    },
    folder::Folder,
    genesis::{Batch, Part, dropped, found, is_full, kinds},
    ledger::parallel::{PART_BYTES, Packed, in_order},
    meter::{Meter, note},
};
use cells::Delimiter;
pub use escapes::Escape;
pub use expected::Expected;
use marks::{Marks, Spelling};
use own::{Map, Sheet};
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
    /// Write nothing unless all the money adds up to this, in cents or as EUR=1981114,JPY=500. Take it from the system that wrote the file
    #[arg(long, value_name = "TOTAL")]
    pub expect_total: Option<Expected>,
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
    let folder = Folder::output(out)?;
    let (Contents { owners, count, ends, held, warnings }, mut rows) =
        read_whole((source, size), None, &folder, options, memory)?;
    kinds::check(&crate::compile(MARROW_V1)?, &held)?;
    let meter = Meter::new("building", count, "rows");
    let mut previous = None;
    let parts = std::iter::from_fn(|| next_part(&mut rows, &mut previous).transpose());
    let add = |rows: Packed, batch: &mut Batch| {
        meter.add(rows.len() as u64);
        rows.iter().map(placed::unpack).try_for_each(|(place, row)| batch.add(place.key, place.line, &row))
    };
    let founded = found(&folder, (owners.members(), held), until_error(parts), add)?;
    match &options.expect_total {
        Some(Expected::One(expected)) if *expected != founded.cents.total() => {
            return Err(Error::Refused(format!(
                "the file's total is {}, not {expected}, so it is cut short or not the one meant; nothing was written",
                founded.cents
            )));
        }
        Some(expected) => expected.check(&[("MRW".to_owned(), founded.cents.total().to_string())].into())?,
        None => {}
    }
    folder.keep()?;
    let may_be_cut = ends.firsts == 0 && options.expect_total.is_none();
    Ok(Founded { may_be_cut, frozen: owners.frozen(), warnings: warn(warnings, &owners), ..founded })
}

/// Sorts a file's rows, and refuses one that is not whole. With a `map`, they are those of any module.
fn read_whole(
    (source, size): (impl Read + Send, u64),
    map: Option<&Map>,
    folder: &Folder,
    options: &ImportOptions,
    memory: usize,
) -> Result<(Contents, Sorted), Error> {
    if options.memo_escapes.contains(&Escape::None)
        && options.memo_escapes.iter().any(|it| !matches!(it, Escape::None | Escape::Quotes))
    {
        return Err(Error::Refused("--memo-escapes takes `none` or some escapes, and not both".to_owned()));
    }
    let mut sorter = Sorter::new(folder.path(), memory)?;
    let Contents { owners, count, ends, mut held, warnings } =
        read(source, size, map, options, |rows| sorter.add(rows))?;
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
    Ok((Contents { owners, count, ends, held, warnings }, sorter.finish()?))
}

/// Prints the warnings, with one for the accounts that nobody can spend from.
fn warn(mut warnings: Vec<String>, owners: &Owners) -> Vec<String> {
    warnings.extend(owners.frozen().map(|Frozen { accounts, first_line }| {
        format!(
            "line {first_line}: the owner is not a usable Ed25519 key, so nobody can spend from this account. \
             Such accounts in the file: {accounts}"
        )
    }));
    warnings.iter().for_each(|warning| note(format_args!("warning: {warning}")));
    warnings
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
    read(file, file.len() as u64, None, &as_it_stands, keep)?;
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

impl Parsed {
    /// Takes in a note, unless no option can allow it.
    fn take(&mut self, note: Note) -> Result<(), String> {
        match note {
            Note::HeldCalls(held) => self.held.add(held),
            Note::NotExported(Lack { kinds, records: None }) => self.ends.note(&kinds),
            Note::NotExported(Lack { records: Some(loss), .. }) => {
                return Err(format!(
                    "the export lacks some records, since {loss}. `stepwise genesis from-snapshot` carries every \
                     record over. To import without them, remove `records` from this row"
                ));
            }
        }
        Ok(())
    }
}

/// Checks each row by itself and hands it to `keep`, packed.
fn read(
    source: impl Read + Send,
    size: u64,
    map: Option<&Map>,
    options: &ImportOptions,
    mut keep: impl FnMut(Packed) -> Result<(), Error>,
) -> Result<Contents, Error> {
    let mut lines = Lines::new(source, MAX_ROW_BYTES)?;
    let (owners, mut count, mut ends, mut held) =
        (Owners::default(), 0, ends::Found::default(), Held::default());
    let Some(line) = first_line(&mut lines)? else { return Ok(Contents::default()) };
    let (mut table, mut sheet, mut first) = (None, None, None);
    match (line.text.trim_start(), map) {
        (text, _) if text.trim_end() == "[" || text.starts_with("[{") => {
            let cause = "this is a JSON array; write one object on each line, as `jq -c '.[]'` does";
            return Err(Error::line(line.number, cause));
        }
        (text, Some(map)) if text.starts_with('{') && *map != Map::default() => {
            return Err(Error::line(line.number, "this is JSON, and --map describes CSV"));
        }
        (text, _) if text.starts_with('{') => first = Some(line),
        (_, Some(map)) => sheet = Some(Sheet::find(line, &mut lines, map)?),
        (_, None) => table = Some(find_table(line, &mut lines)?),
    }
    let delimiter =
        table.as_ref().map(|it| Delimiter(it.delimiter)).or(sheet.as_ref().map(|it| it.delimiter));
    let (meter, mut is_over) = (Meter::of_bytes("reading", size), false);
    let cut = || {
        let (mut raw, limit) = ((!is_over).then(Raw::default)?, lines.bytes() + PART_BYTES as u64);
        while !is_over && lines.bytes() < limit {
            let next = match (first.take(), delimiter) {
                (Some(line), _) => Ok(Some(line)),
                (None, Some(delimiter)) => delimiter.record(&mut lines),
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
    let work = |raw| match map {
        Some(_) => Ok(own::parse(raw, sheet.as_ref(), options)),
        None => parse(raw, table.as_ref(), &owners, options),
    };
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
        // Any text of another module's row is held to the rules for memos.
        let named = |cause: String| if map.is_some() { cause.replacen("`memo`", "a cell", 1) } else { cause };
        errors.extend(marks.doubts(options).into_iter().map(|(line, cause)| Error::line(line, named(cause))));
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
        let marked = table.map_or_else(|| ends::Found::in_row(text, Format::JsonLines), |it| it.marks(text));
        if let Some(note) =
            table.map_or_else(|| Note::read(text.trim_start_matches('\u{feff}')), |it| it.note(text))
        {
            parsed.ends.add(marked);
            if let Err(cause) = note.and_then(|note| parsed.take(note)) {
                parsed.errors.push(Error::line(line, cause));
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
