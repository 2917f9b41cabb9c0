//! Reads CSV as spreadsheets and scripts save it.
//!
//! Cells are split here and not by the `csv` crate, which never refuses input: after a stray quote
//! it reads the following rows as part of a memo, and their money is lost without a word.

use super::{
    MAX_ROW_BYTES,
    row::{Field, Values, shown, unknown},
};
use crate::{
    Error,
    export::sheet::{GUARD, GUARDED_COLUMN, OTHER_COLUMN},
};
use stepwise_client::files::{Line, Lines};

const DELIMITERS: [char; 4] = [',', ';', '\t', '|'];

/// The header must be among this many first lines that are not empty.
const MAX_TITLE_LINES: usize = 20;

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
    delimiter: char,
    names: Vec<String>,
    columns: Vec<Column>,
    /// The header has spaces around its names, so spaces around a text cell may be layout too.
    padded: bool,
}

/// The cells of one row.
pub struct Record {
    pub line: u64,
    cells: Vec<Cell>,
    /// Whether a line ending follows.
    ended: bool,
}

struct Cell {
    text: String,
    quoted: bool,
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
        for delimiter in DELIMITERS {
            let padded = line.text.split(delimiter).any(|name| name != name.trim());
            let mut table = Self { delimiter, names: Vec::new(), columns: Vec::new(), padded };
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

    fn names_in(&self, line: &Line) -> Vec<String> {
        line.text.split(self.delimiter).map(|name| name.trim().trim_matches('"').trim().to_owned()).collect()
    }

    /// The next row, which may span lines inside quotes.
    pub fn record(&self, lines: &mut Lines) -> Result<Option<Record>, Error> {
        let Some(mut line) = lines.next_line()? else { return Ok(None) };
        let first = line.number;
        let mut size = line.text.len();
        let (mut cells, mut at) = (Vec::new(), 0);
        loop {
            let quoted = line.text[at..].starts_with('"');
            let mut text = String::new();
            if quoted {
                at += 1;
                while !read_quoted(&line.text, &mut at, &mut text) {
                    text.push_str(line.ending);
                    let unclosed = || Error::line(first, "a quote opens here and is never closed");
                    line = lines.next_line()?.ok_or_else(unclosed)?;
                    at = 0;
                    size += line.text.len() + 1;
                    if size > MAX_ROW_BYTES {
                        let cause =
                            format!("a quote opens here and is not closed within {MAX_ROW_BYTES} bytes");
                        return Err(Error::line(first, cause));
                    }
                }
            }
            let rest = &line.text[at..];
            let end = rest.find(self.delimiter);
            let plain = &rest[..end.unwrap_or(rest.len())];
            if !quoted {
                text.push_str(plain);
            } else if !plain.trim().is_empty() {
                let cause = format!("{} follows a closing quote; double a quote inside a cell", shown(plain));
                return Err(Error::line(first, cause));
            }
            cells.push(Cell { text, quoted });
            match end {
                Some(end) => at += end + 1,
                None => return Ok(Some(Record { line: first, cells, ended: !line.ending.is_empty() })),
            }
        }
    }

    /// A row's values, or nothing for an empty row or a repeat of the header.
    pub fn values(&self, record: Record) -> Result<Option<Values>, String> {
        let texts = || record.cells.iter().map(|cell| cell.text.trim());
        let names = texts().map(|text| text.trim_start_matches('\u{feff}'));
        if texts().all(str::is_empty) || names.eq(self.names.iter().map(String::as_str)) {
            return Ok(None);
        }
        let named =
            self.columns.iter().rposition(|column| *column != Column::Blank).map_or(0, |last| last + 1);
        if record.cells.len() < named && !record.ended {
            return Err(format!(
                "the file stops after {} of {named} cells, as if cut short; if the row is whole, end its line",
                record.cells.len()
            ));
        }
        let (mut values, mut guarded) = (Values::default(), String::new());
        for (index, cell) in record.cells.into_iter().enumerate() {
            match self.columns.get(index).copied().unwrap_or(Column::Blank) {
                Column::Field(field) => values.0[field as usize] = self.value(field, cell)?,
                Column::Guarded => guarded = cell.text,
                Column::Blank if cell.text.trim().is_empty() => {}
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
            value.remove(0);
        }
        Ok(Some(values))
    }

    fn value(&self, field: Field, Cell { text, quoted }: Cell) -> Result<Option<String>, String> {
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
        Ok(Some(text))
    }
}

/// Copies a quoted cell's text from `at` on. Returns whether its closing quote is on this line.
fn read_quoted(line: &str, at: &mut usize, text: &mut String) -> bool {
    while let Some(quote) = line[*at..].find('"') {
        text.push_str(&line[*at..*at + quote]);
        *at += quote + 1;
        if !line[*at..].starts_with('"') {
            return true;
        }
        text.push('"');
        *at += 1;
    }
    text.push_str(&line[*at..]);
    false
}
