//! Reads CSV as spreadsheets and scripts save it.

use super::{
    ImportOptions,
    cells::{Cell, DELIMITERS, Delimiter, MAX_TITLE_LINES},
    marks::{NULL_MEMO, Spelling},
    row::{Field, Values, damage, shown, unknown},
};
use crate::{
    Error,
    export::{
        ends::Found,
        members::{MEMBER, NOT_IMPORTED},
        notes::Note,
        sheet::{GUARD, GUARDED_COLUMN, OTHER_COLUMN},
    },
};
use std::borrow::Cow;
use stepwise_client::files::{Line, Lines};

#[derive(Clone, Copy, PartialEq)]
enum Column {
    Field(Field),
    /// Names the cells to which `export` added an apostrophe.
    Guarded,
    /// Has no name, or holds a later layout's fields. It must be empty.
    Blank,
}

/// A file's delimiter and columns.
pub struct Table {
    pub delimiter: char,
    names: Vec<String>,
    columns: Vec<Column>,
    /// The header has spaces around its names, so spaces around a text cell may be layout too.
    padded: bool,
    /// Whether its writer is known to quote. Many leave every text as it is, whatever the delimiter.
    quotes: bool,
}

impl Table {
    /// Finds the header, at `first` or below a title. Also gives the numbers of the title's lines.
    pub fn find(first: Line, lines: &mut Lines) -> Result<(Self, Vec<u64>), Error> {
        let start = first.number;
        let mut title: Vec<Line> = Vec::new();
        let mut next = Some(first);
        while let Some(line) = next.filter(|_| title.len() < MAX_TITLE_LINES) {
            if let Some(table) = Self::from_header(&line)? {
                // Every row of data fills three cells or more.
                let filled =
                    |line: &&Line| table.names_in(line).iter().filter(|cell| !cell.is_empty()).count();
                if let Some(row) = title.iter().find(|line| filled(line) > 2) {
                    let cause = format!("it may be data, but the header is on line {}", line.number);
                    return Err(Error::line(row.number, format!("{cause}; move it below or remove it")));
                }
                let skipped = title.iter().filter(|line| filled(line) > 0).map(|line| line.number).collect();
                return Ok((table, skipped));
            }
            if !line.text.trim().is_empty() {
                title.push(line);
            }
            next = lines.next_line()?;
        }
        let cause = "expected a JSON object on each line, or a CSV header such as \
                     account,owner,balance,hold,amount,memo";
        Err(Error::line(start, cause))
    }

    /// A header is a line that names at least two fields.
    fn from_header(line: &Line) -> Result<Option<Self>, Error> {
        for Delimiter(delimiter) in DELIMITERS {
            let padded = line.text.split(delimiter).any(|name| name != name.trim());
            let quotes = line.text.contains('"');
            let mut table = Self { delimiter, names: Vec::new(), columns: Vec::new(), padded, quotes };
            table.names = table.names_in(line);
            if table.names.iter().filter_map(|name| Field::named(name)).count() < 2 {
                continue;
            }
            for name in &table.names {
                let column = match (Field::named(name), name.to_ascii_lowercase().as_str()) {
                    (Some(field), _) => Column::Field(field),
                    (None, GUARDED_COLUMN) => Column::Guarded,
                    (None, "" | OTHER_COLUMN) => Column::Blank,
                    _ => return Err(Error::line(line.number, unknown("column", name))),
                };
                if column != Column::Blank && table.columns.contains(&column) {
                    return Err(Error::line(
                        line.number,
                        format!("the column {} appears twice", shown(name)),
                    ));
                }
                table.columns.push(column);
            }
            return Ok(Some(table));
        }
        Ok(None)
    }

    /// Whether it has the columns that `export` writes.
    pub fn is_export(&self) -> bool {
        self.columns.contains(&Column::Guarded)
    }

    /// An export's marks in a row.
    pub fn marks(&self, row: &str) -> Found {
        let at = self.columns.iter().position(|column| *column == Column::Guarded);
        at.map_or_else(Found::default, |at| Delimiter(self.delimiter).marks(row, (at, self.columns.len())))
    }

    /// The note in a row of an export, if it has nothing else.
    pub fn note(&self, row: &str) -> Option<Result<Note, String>> {
        let row = Some(row).filter(|row| self.is_export() && row.contains('{'))?;
        let cells = Delimiter(self.delimiter).cells(row).ok()?;
        let mut filled = cells.iter().zip(&self.columns).filter(|(cell, _)| !cell.text.trim().is_empty());
        let (cell, _) =
            filled.next().filter(|(_, column)| **column == Column::Blank && filled.next().is_none())?;
        Note::read(&cell.text)
    }

    fn names_in(&self, line: &Line) -> Vec<String> {
        line.text.split(self.delimiter).map(|name| name.trim().trim_matches('"').trim().to_owned()).collect()
    }

    /// A row's values, or nothing for an empty row or a repeat of the header. `ended` says whether a line
    /// ending follows. `note` is shown each id and memo that another program wrote.
    pub fn values<'a>(
        &self,
        row: &'a str,
        ended: bool,
        options: &ImportOptions,
        note: &mut dyn FnMut(Field, &str, Spelling),
    ) -> Result<Option<Values<'a>>, String> {
        let cells = Delimiter(self.delimiter).cells(row)?;
        let texts = || cells.iter().map(|cell| cell.text.trim());
        let names = texts().map(|text| text.trim_start_matches('\u{feff}'));
        if texts().all(str::is_empty) || names.eq(self.names.iter().map(String::as_str)) {
            return Ok(None);
        }
        let named =
            self.columns.iter().rposition(|column| *column != Column::Blank).map_or(0, |last| last + 1);
        if cells.len() < named && !ended {
            return Err(format!(
                "the file stops after {} of {named} cells, as if cut short; if the row is whole, end its line",
                cells.len()
            ));
        }
        if !ended
            && options.expect_total.is_none()
            && let (Some(Column::Field(field)), Some(last)) =
                (self.columns.get(cells.len() - 1), cells.last())
            && (field.is_number() || *field == Field::Account)
            && !last.quoted
            && !last.text.is_empty()
        {
            return Err(format!(
                "the file stops at `{}` {} with no line ending, so it may be cut short inside that value; if it is \
                 whole, end its last line or give --expect-total",
                field.name(),
                shown(&last.text)
            ));
        }
        // An export's cells are the ledger's own, and a total shows any that was misread.
        let is_export = self.is_export();
        let is_bare_memo = |(cell, column): (&Cell, _)| column == &Column::Field(Field::Memo) && !cell.quoted;
        let split = self.split_number(&cells, options);
        if let Some(doubt) = &split
            && cells.iter().zip(&self.columns).any(is_bare_memo)
        {
            return Err(doubt.clone());
        }
        if options.expect_total.is_none()
            && !is_export
            && let Some(doubt) = self.swallowed_row(row, options)
        {
            return Err(format!("{doubt}; mend the file, or if it is right, give --expect-total"));
        }
        // A number or a key in quotes shows that the file's writer adds them.
        let adds_quotes = self.quotes
            || cells.iter().zip(&self.columns).any(|(cell, column)| {
                cell.quoted && matches!(column, Column::Field(field) if !field.is_text())
            });
        let (mut values, mut guarded) = (Values::default(), Cow::default());
        for (index, cell) in cells.into_iter().enumerate() {
            match self.columns.get(index).copied().unwrap_or(Column::Blank) {
                Column::Field(field) => {
                    if field.is_text() && !is_export {
                        let spelling = match cell.quoted {
                            false => Spelling::Bare,
                            true if adds_quotes || cell.text.contains([self.delimiter, '"', '\r', '\n']) => {
                                Spelling::Quoted
                            }
                            true if field == Field::Memo && split.is_some() => Spelling::Insisted,
                            true if self.is_refused_bare(field, &cell.text) => Spelling::Insisted,
                            true => Spelling::MaybeQuoted,
                        };
                        note(field, &cell.text, spelling);
                    }
                    values.0[field as usize] = self.value(field, cell, options)?;
                }
                Column::Guarded => guarded = cell.text,
                Column::Blank if cell.text.trim().is_empty() => {}
                Column::Blank if cell.text.contains(&format!("\"{MEMBER}\":")) => {
                    return Err(NOT_IMPORTED.to_owned());
                }
                Column::Blank => {
                    return Err(format!(
                        "cell {} holds {}, which belongs to no field; quote a value that contains {:?}",
                        index + 1,
                        shown(&cell.text),
                        self.delimiter
                    ));
                }
            }
        }
        for name in guarded.split_whitespace() {
            let value = Field::named(name).and_then(|field| values.0[field as usize].as_mut());
            let value = value.filter(|value| value.starts_with(GUARD)).ok_or_else(|| {
                format!(
                    "`{GUARDED_COLUMN}` names {}, but no such cell starts with an apostrophe",
                    shown(name)
                )
            })?;
            value.to_mut().remove(0);
        }
        Ok(Some(values))
    }

    /// Whether this import itself would ask for quotes around the text.
    fn is_refused_bare(&self, field: Field, text: &str) -> bool {
        let bare = Cell { text: text.into(), quoted: false };
        field == Field::Memo && text == NULL_MEMO
            || self.value(field, bare, &ImportOptions::default()).is_err()
    }

    /// A comma in a number shifts the cells after it, so that the last number's digits end up in the memo. This
    /// finds such a second reading of a row, unless the options rule it out.
    fn split_number(&self, cells: &[Cell], options: &ImportOptions) -> Option<String> {
        let place = |field| self.columns.iter().position(|column| *column == Column::Field(field));
        let (memo, amount) = (place(Field::Memo).filter(|_| self.delimiter == ',')?, place(Field::Amount)?);
        let is_digits = |cell: &Cell| {
            let text = cell.text.trim();
            !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit() || it == b'.')
        };
        let is_number = |at: &usize| {
            matches!(self.columns[*at], Column::Field(field) if field.is_number())
                && !cells[*at].quoted
                && is_digits(&cells[*at])
        };
        let goes_on = |at: &usize| {
            let (first, second) = (cells[*at].text.trim_start(), cells[at + 1].text.trim_end());
            let group = second.split_once('.').map_or(second, |(whole, _)| whole);
            cells.len() > self.columns.len()
                || first.len() <= 3 && !first.starts_with('0') && group.len() == 3 && !group.starts_with(' ')
        };
        cells.get(memo).filter(|cell| is_digits(cell))?;
        (0..memo).rev().take_while(is_number).filter(goes_on).find_map(|at| {
            let keeps_total =
                amount < at || at < amount && cells[amount].text.trim() == cells[amount + 1].text.trim();
            let (is_settled, option) = match keeps_total {
                true => (options.numeric_memos, "--numeric-memos"),
                false => (options.expect_total.is_some(), "--expect-total"),
            };
            (!is_settled).then(|| {
                let number = shown(&format!("{},{}", cells[at].text, cells[at + 1].text));
                format!(
                    "the memo is digits without quotes, so {number} may be one number; mend the file, or if it is \
                     right, give {option}"
                )
            })
        })
    }

    /// Two stray quotes make one cell of all the rows between them.
    fn swallowed_row(&self, row: &str, options: &ImportOptions) -> Option<String> {
        let is_row = |line: &str| {
            let values = self.values(line, true, options, &mut |_, _, _| {});
            values.is_ok_and(|values| values.is_some_and(|it| it.check().is_ok()))
        };
        let (first, later) = row.split_once(['\r', '\n'])?;
        let line = later
            .split(['\r', '\n'])
            .find(|line| is_row(line))
            .filter(|_| is_row(&first.replace('"', "")))?;
        Some(format!("a quoted cell goes on over {}, which may be a row of its own", shown(line)))
    }

    fn value<'a>(
        &self,
        field: Field,
        Cell { text, quoted }: Cell<'a>,
        options: &ImportOptions,
    ) -> Result<Option<Cow<'a, str>>, String> {
        if field.is_text() && self.padded && !quoted && text != text.trim() {
            if text.trim().is_empty() {
                return Ok(None);
            }
            return Err(format!(
                "`{}` is {}, and the header has such spaces too; remove them, or quote the cell if they are \
                 part of the value",
                field.name(),
                shown(&text)
            ));
        }
        if field == Field::Account
            && !quoted
            && !options.keep_ids
            && let Some(damage) = damage(&text).filter(|_| !text.trim().is_empty())
            // An export's ids are the ledger's own.
            && !self.is_export()
        {
            return Err(format!(
                "the id {} {damage}, and ids can never be renamed; mend the file, or if the id is meant, quote it \
                 or give --keep-ids",
                shown(&text)
            ));
        }
        Ok(Some(text))
    }
}
