//! Turns the lines of a CSV file into a module's rows.

use super::Map;
use crate::{
    Error,
    export::{
        ends::Found,
        sheet::{GUARD, GUARDED_COLUMN, OTHER_COLUMN},
    },
    genesis::import::{
        ImportOptions,
        cells::{Cell, DELIMITERS, Delimiter, MAX_TITLE_LINES},
        escapes::decode,
        marks::{Marks, Spelling},
        row::{Field, damage, members, object, shown},
    },
    meter::note,
};
use serde_json::Value;
use stepwise_client::files::{Line, Lines};

/// A file's delimiter and columns.
pub struct Sheet<'a> {
    pub delimiter: Delimiter,
    map: &'a Map,
    names: Vec<String>,
    /// The field of each column, unless it is left out. A column without a name has an empty one.
    pub(super) fields: Vec<Option<String>>,
    /// The column that names the guarded cells, if the file has those that `export` adds.
    guarded: Option<usize>,
    /// The header has spaces around its names, so spaces around a cell may be layout too.
    is_padded: bool,
}

impl<'a> Sheet<'a> {
    /// Finds the header, at `first` or below a title. It is the first line that has the column of `account`.
    pub fn find(first: Line, lines: &mut Lines, map: &'a Map) -> Result<Self, Error> {
        Self::find_by("account", first, lines, map)
    }

    /// The same by the column of another field.
    pub(super) fn find_by(field: &str, first: Line, lines: &mut Lines, map: &'a Map) -> Result<Self, Error> {
        let wanted = map.columns.get(field).map_or(field, String::as_str);
        let (start, mut next, mut title) = (first.number, Some(first), Vec::<Line>::new());
        while let Some(line) = next.filter(|_| title.len() < MAX_TITLE_LINES) {
            for delimiter in DELIMITERS {
                let names = names_in(&line.text, delimiter);
                if names.len() < 2 || !names.iter().any(|name| is_named(name, wanted)) {
                    continue;
                }
                for above in &title {
                    if names_in(&above.text, delimiter).iter().filter(|cell| !cell.is_empty()).count() > 2 {
                        let cause = format!("it may be data, but the header is on line {}", line.number);
                        return Err(Error::line(
                            above.number,
                            format!("{cause}; move it below or remove it"),
                        ));
                    }
                    note(format_args!(
                        "line {} is above the header, and is skipped as a title",
                        above.number
                    ));
                }
                let is_padded = line.text.split(delimiter.0).any(|name| name != name.trim());
                return Self::new((delimiter, is_padded), names, map)
                    .map_err(|cause| Error::line(line.number, cause));
            }
            title.extend(Some(line).filter(|line| !line.text.trim().is_empty()));
            next = lines.next_line()?;
        }
        let cause = format!(
            "no header has the column {}; name that of `{field}` under `[columns]` in --map",
            shown(wanted)
        );
        Err(Error::line(start, cause))
    }

    fn new(
        (delimiter, is_padded): (Delimiter, bool),
        names: Vec<String>,
        map: &'a Map,
    ) -> Result<Self, String> {
        for (index, column) in map.columns.values().chain(&map.ignore).enumerate() {
            if !names.iter().any(|name| is_named(name, column)) {
                return Err(format!(
                    "the map names the column {}, and the header has {names:?}",
                    shown(column)
                ));
            }
            if map.columns.values().take(index).any(|earlier| is_named(earlier, column)) {
                return Err(format!("the map names the column {} twice", shown(column)));
            }
        }
        let mut fields = Vec::new();
        for name in &names {
            let mapped = map.columns.iter().find(|(_, column)| is_named(name, column));
            let field = mapped.map_or_else(|| name.to_lowercase(), |(field, _)| field.clone());
            let field = Some(field).filter(|_| !map.ignore.iter().any(|column| is_named(name, column)));
            if let Some(twice) = field.as_ref().filter(|it| !it.is_empty() && fields.contains(&field)) {
                return Err(format!("two columns give the field {}", shown(twice)));
            }
            fields.push(field);
        }
        let place = |name| fields.iter().position(|field| field.as_deref() == Some(name));
        let guarded = place(OTHER_COLUMN).and(place(GUARDED_COLUMN));
        let choosers = map.amounts.values().filter_map(|amount| amount.by.as_ref());
        let mut named = map.amounts.keys().chain(&map.json).chain(choosers);
        match named.find(|field| !fields.iter().flatten().any(|it| it == *field)) {
            Some(field) => {
                Err(format!("the map describes the field {}, which no column gives", shown(field)))
            }
            None => Ok(Self { delimiter, map, names, fields, guarded, is_padded }),
        }
    }

    /// Whether it has the columns that `export` writes.
    fn is_export(&self) -> bool {
        self.guarded.is_some()
    }

    /// An export's marks in a row.
    pub fn marks(&self, row: &str) -> Found {
        self.guarded.map_or_else(Found::default, |at| self.delimiter.marks(row, (at, self.names.len())))
    }

    /// A line's row as JSON, or nothing for an empty one or a repeat of the header. An empty cell gives no field.
    pub fn row(
        &self,
        (line, text, ended): (u64, &str, bool),
        options: &ImportOptions,
        marks: &mut Marks,
    ) -> Result<Option<String>, String> {
        let Some(cells) = self.cells((text, ended), options.expect_total.is_some())? else { return Ok(None) };
        let is_padded = |cell: &Cell| self.is_padded && !cell.quoted && cell.text != cell.text.trim();
        let is_empty = |cell: &Cell| cell.text.is_empty() || is_padded(cell) && cell.text.trim().is_empty();
        let filled = self.fields.iter().zip(&cells).filter(|(_, cell)| !is_empty(cell));
        let filled = Vec::from_iter(filled.filter_map(|(field, cell)| Some((field.as_deref()?, cell))));
        let cell_of = |field| filled.iter().find(|it| it.0 == field).map_or("", |(_, cell)| cell.text.trim());
        let mut row = Vec::new();
        for &(field, cell) in &filled {
            let (trimmed, amount) = (cell.text.trim(), self.map.amounts.get(field));
            let value = match (field, amount) {
                (OTHER_COLUMN, _) if self.is_export() => {
                    let others = members(trimmed).map_err(|_| format!("`{field}` is no JSON object"))?;
                    row.extend(others.into_iter().map(|(name, value)| (name, value.to_string())));
                    continue;
                }
                (GUARDED_COLUMN, _) if self.is_export() => continue,
                _ if self.is_export() && !is_padded(cell) => {
                    match cell_of(GUARDED_COLUMN).split_whitespace().any(|it| it == field) {
                        true => cell
                            .text
                            .strip_prefix(GUARD)
                            .ok_or(format!("`{field}` has lost its apostrophe"))?
                            .into(),
                        false => Value::from(&*cell.text),
                    }
                }
                ("", _) if trimmed.is_empty() => continue,
                ("", _) => return Err(format!("{} stands in a column without a name", shown(trimmed))),
                ("owner", _) => self.map.owner(trimmed)?.to_string().into(),
                (_, Some(amount)) => {
                    amount.read(field, trimmed, amount.by.as_deref().map_or("", cell_of))?.into()
                }
                _ if self.map.json.iter().any(|it| it == field) => json(field, trimmed)?,
                _ if is_padded(cell) => {
                    return Err(format!(
                        "`{field}` is {}, and the header has such spaces too; remove them, or quote the cell if they \
                         are part of the value",
                        shown(&cell.text)
                    ));
                }
                _ => plain((line, field), cell, options, marks)?.into(),
            };
            row.push((field.into(), value.to_string()));
        }
        row.sort();
        match row.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            Some(pair) => Err(format!("`{}` is in its column and in `{OTHER_COLUMN}`", pair[0].0)),
            None => Ok(Some(object(row))),
        }
    }

    /// A line's cells, or nothing for an empty one or a repeat of the header.
    pub(super) fn cells<'t>(
        &self,
        (text, ended): (&'t str, bool),
        has_total: bool,
    ) -> Result<Option<Vec<Cell<'t>>>, String> {
        let cells = self.delimiter.cells(text)?;
        let texts = || cells.iter().map(|cell| cell.text.trim().trim_start_matches('\u{feff}'));
        if texts().all(str::is_empty) || texts().eq(self.names.iter().map(String::as_str)) {
            return Ok(None);
        }
        self.check_shape(&cells, ended, has_total).map(|()| Some(cells))
    }

    /// Refuses a line that may have lost or gained a cell, or swallowed other lines.
    fn check_shape(&self, cells: &[Cell], ended: bool, has_total: bool) -> Result<(), String> {
        let (count, Delimiter(delimiter)) = (self.names.len(), self.delimiter);
        if cells.len() != count {
            return Err(format!(
                "it has {} cells, and the header has {count}; quote a value that contains {delimiter:?}",
                cells.len()
            ));
        }
        let spans_rows = |cell: &Cell| {
            cell.text.contains(['\r', '\n']) && cell.text.matches(delimiter).count() >= count - 1
        };
        let doubt = match cells.last() {
            _ if has_total => return Ok(()),
            Some(last) if !ended && !last.quoted && !self.is_export() => {
                "the file stops with no line ending, so it may be cut short inside this row"
            }
            _ if !self.is_export() && cells.iter().any(spans_rows) => {
                "a quoted cell goes on over lines that may be rows of their own"
            }
            _ => return Ok(()),
        };
        Err(format!("{doubt}; mend the file, or if it is right, give --expect-total"))
    }
}

/// An id or another text.
fn plain(
    (line, field): (u64, &str),
    cell: &Cell,
    options: &ImportOptions,
    marks: &mut Marks,
) -> Result<String, String> {
    let spelling = if cell.quoted { Spelling::Quoted } else { Spelling::Bare };
    if field != "account" {
        marks.note(line, Field::Memo, &cell.text, spelling);
        return match options.memo_escapes.is_empty() {
            true => Ok(cell.text.to_string()),
            false => decode(&cell.text, spelling, &options.memo_escapes),
        };
    }
    marks.note(line, Field::Account, &cell.text, spelling);
    match damage(&cell.text).filter(|_| !cell.quoted && !options.keep_ids) {
        Some(damage) => Err(format!(
            "the id {} {damage}; mend the file, or if the id is meant, give --keep-ids",
            shown(&cell.text)
        )),
        None => Ok(cell.text.to_string()),
    }
}

/// Spreadsheets write `TRUE`. A number that JSON would round is refused.
fn json(field: &str, cell: &str) -> Result<Value, String> {
    let flag = cell.to_ascii_lowercase().parse().ok().map(Value::Bool);
    let value = flag.or_else(|| serde_json::from_str(cell).ok()).filter(|it| !it.is_f64());
    value.ok_or_else(|| {
        format!("`{field}` is {}; write true, false, a whole number or other JSON", shown(cell))
    })
}

fn names_in(line: &str, delimiter: Delimiter) -> Vec<String> {
    delimiter.cells(line).unwrap_or_default().iter().map(|cell| cell.text.trim().to_owned()).collect()
}

fn is_named(column: &str, name: &str) -> bool {
    column.to_lowercase() == name.trim().to_lowercase()
}
