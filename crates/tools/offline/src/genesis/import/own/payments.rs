//! Reads a file of payments: transfers as a bank or a spreadsheet saves them, or any calls, one on each line.

use super::{Map, Sheet, amount::in_smallest_unit};
use crate::{
    Error,
    genesis::import::{
        Expected, MAX_BAD_LINES, MAX_ROW_BYTES,
        cells::{Cell, Delimiter},
        first_line,
        marks::is_marked,
        row::{damage, shown},
    },
    meter::Meter,
};
use serde::de::IgnoredAny;
use serde_json::Value;
use std::{
    collections::BTreeMap,
    fs::File,
    path::{Path, PathBuf},
};
use stepwise_client::files::{Line, Lines};

/// All of a file's calls are held in memory.
const MAX_FILE_BYTES: u64 = 1 << 30;

/// The fields of a transfer that every row has, in the order in which its call has them.
const NEEDED: [&str; 3] = ["from", "to", "amount"];

/// The currency of a row that names none.
const DEFAULT_CURRENCY: &str = "MRW";

/// How to read a file of payments in CSV.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct PaymentOptions {
    /// The decimals of the file's currency: with 2, both 12.5 and 12.50 are 1250 cents. Give 0 if amounts count cents
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(..=18), requires = "file")]
    pub decimals: Option<u8>,
    /// Amounts are written as 1.234,50 and not as 1,234.50
    #[arg(long, requires = "decimals")]
    pub decimal_comma: bool,
    /// Names the file's columns, those to ignore, and each currency's decimals, as for `genesis import`
    #[arg(long, value_name = "FILE", requires = "file")]
    pub map: Option<PathBuf>,
    /// Send nothing unless the amounts add up to this, in the smallest unit, or for several currencies to EUR=1250,JPY=300
    #[arg(long, value_name = "TOTAL", requires = "file")]
    pub expect_total: Option<Expected>,
}

/// A file's payments, in its order.
#[derive(Debug, Default, PartialEq)]
pub struct Payments {
    /// Each call's JSON text.
    pub calls: Vec<String>,
    /// The line on which each begins.
    pub lines: Vec<u64>,
    /// Empty unless the file is CSV.
    currencies: BTreeMap<String, Currency>,
    /// Whether the user has given each currency its own decimals.
    has_own_decimals: bool,
    /// By place, the calls that differ or are in doubt unless each quoted cell is taken as it stands.
    verbatim: BTreeMap<usize, String>,
    /// What is wrong with quoted cells.
    doubts: Vec<String>,
}

/// What a line gives.
#[derive(Default)]
struct Row {
    call: String,
    /// Its call with each quoted cell as it stands, if that is another or is in doubt.
    verbatim: Option<String>,
    doubt: Option<String>,
}

/// The rows in one currency.
#[derive(Debug, Default, PartialEq)]
struct Currency {
    /// With which its amounts were read.
    decimals: u8,
    /// In the smallest unit.
    total: u128,
    /// Whether any of its amounts has a decimal mark, which no count of the smallest unit has.
    has_mark: bool,
}

impl Payments {
    /// The sum of the amounts as `--expect-total` takes it, if the file is CSV.
    pub fn totals(&self) -> Option<String> {
        let named = |(name, it): (&String, &Currency)| match self.currencies.len() {
            1 => it.total.to_string(),
            _ => format!("{name}={}", it.total),
        };
        Some(Vec::from_iter(self.currencies.iter().map(named)).join(",")).filter(|it| !it.is_empty())
    }

    /// The currencies whose amounts the file does not give in the smallest unit.
    pub fn scaled_currencies(&self) -> impl Iterator<Item = &str> {
        self.currencies.iter().filter(|(_, it)| it.decimals > 0 || it.has_mark).map(|(name, _)| name.as_str())
    }

    /// The calls with each quoted cell as it stands, if those are others or are in doubt. Release 0.9.0 sent these, and
    /// a list that has begun can be finished only with the same calls.
    pub fn verbatim(&self) -> Option<Vec<String>> {
        let call = |(place, call)| self.verbatim.get(&place).unwrap_or(call).clone();
        (!self.verbatim.is_empty()).then(|| self.calls.iter().enumerate().map(call).collect())
    }

    /// Refuses quoted cells that are in doubt. No file may begin without this.
    pub fn check_cells(&self) -> Result<(), Error> {
        self.doubts.is_empty().then_some(()).ok_or_else(|| Error::Refused(self.doubts.join("\n")))
    }

    /// Refuses amounts that were read with other decimals than the ledger's. One number serves several currencies, and 0
    /// serves amounts that have decimals, only if the ledger confirms it.
    pub fn check_decimals(&self, of_ledger: &BTreeMap<String, u8>) -> Result<(), Error> {
        let has_several = self.currencies.len() > 1;
        for name in self.scaled_currencies() {
            let used = self.currencies[name].decimals;
            let doubt = match of_ledger.get(name) {
                Some(own) if *own != used => format!("the ledger gives it {own}"),
                None if (has_several || used == 0) && !self.has_own_decimals => {
                    "the ledger does not say how many it has".to_owned()
                }
                _ => continue,
            };
            let advice =
                if has_several || self.has_own_decimals { "Give" } else { "Correct --decimals, or give" };
            return Err(Error::Refused(format!(
                "amounts in {} would be read with {used} decimals, and {doubt}. {advice} each currency its decimals \
                 in --map, with `by = \"currency\"`",
                shown(name)
            )));
        }
        Ok(())
    }
}

/// Reads a whole file, and refuses it if any line is in doubt. What only the ledger can settle is left to
/// [`Payments::check_cells`] and [`Payments::check_decimals`].
pub fn read_payments(path: &Path, options: &PaymentOptions) -> Result<Payments, Error> {
    let failed = || Error::io(format!("cannot read {}", path.display()));
    let file = File::open(path).map_err(failed())?;
    let size = file.metadata().map_err(failed())?.len();
    let too_large =
        || Error::Refused(format!("a file of payments has {MAX_FILE_BYTES} bytes at most; split it"));
    (size <= MAX_FILE_BYTES).then_some(()).ok_or_else(too_large)?;
    let map = options.map.as_deref().map(Map::read).transpose()?.unwrap_or_default();
    let (mut lines, meter) = (Lines::new(file, MAX_ROW_BYTES)?, Meter::of_bytes("reading", size));
    let (mut next, mut payments, mut errors) = (first_line(&mut lines)?, Payments::default(), Vec::new());
    let describes_csv = options.decimals.is_some() || options.map.is_some() || options.expect_total.is_some();
    let is_json = |line: &Line| {
        let text = line.text.trim_start();
        text.starts_with(['{', '[']) || !describes_csv && text.starts_with(['#', '/'])
    };
    let sheet = next.take_if(|line| !is_json(line));
    let sheet = sheet.map(|first| find_sheet(first, &mut lines, &map, options)).transpose()?;
    payments.has_own_decimals = map.amounts.get("amount").is_some_and(|it| it.by.is_some());
    if next.is_some() && describes_csv {
        return Err(Error::Refused(
            "--decimals, --map and --expect-total describe CSV, which this is not".to_owned(),
        ));
    }
    while errors.len() < MAX_BAD_LINES
        && let Some(line) = match &sheet {
            Some(sheet) => sheet.delimiter.record(&mut lines)?,
            None if next.is_some() => next.take(),
            None => lines.next_line()?,
        }
    {
        (lines.bytes() <= MAX_FILE_BYTES).then_some(()).ok_or_else(too_large)?;
        meter.set(lines.bytes());
        let read = match &sheet {
            Some(sheet) => transfer(sheet, &line, &map, options, &mut payments.currencies),
            None => call(&line.text).map(|call| call.map(|call| Row { call, ..Row::default() })),
        };
        match read {
            Ok(None) => {}
            Ok(Some(Row { call, verbatim, doubt })) => {
                let doubt = doubt.filter(|_| payments.doubts.len() < MAX_BAD_LINES);
                payments.doubts.extend(doubt.map(|cause| Error::line(line.number, cause).to_string()));
                payments.verbatim.extend(verbatim.map(|it| (payments.calls.len(), it)));
                payments.lines.push(line.number);
                payments.calls.push(call);
            }
            Err(cause) => {
                errors.append(&mut payments.doubts);
                errors.push(Error::line(line.number, cause).to_string());
            }
        }
    }
    if !errors.is_empty() {
        errors.append(&mut payments.doubts);
        return Err(Error::Refused(errors.join("\n")));
    } else if payments.calls.is_empty() {
        return Err(Error::Refused("the file holds no payments".to_owned()));
    }
    let totals = payments.currencies.iter().map(|(name, it)| (name.clone(), it.total.to_string()));
    let totals = BTreeMap::from_iter(totals);
    options.expect_total.iter().try_for_each(|expected| expected.check(&totals))?;
    Ok(payments)
}

fn find_sheet<'a>(
    first: Line,
    lines: &mut Lines,
    map: &'a Map,
    options: &PaymentOptions,
) -> Result<Sheet<'a>, Error> {
    let sheet = Sheet::find_by("amount", first, lines, map)?;
    let refuse = |cause: String| Err(Error::Refused(cause));
    match NEEDED.iter().find(|field| !sheet.fields.iter().flatten().any(|it| it == *field)) {
        Some(field) => refuse(format!("no column is named `{field}`; name it under `[columns]` in --map")),
        None if options.decimals.is_some() == map.amounts.contains_key("amount") => refuse(
            "say once how amounts are written: --decimals 2 for 12.50, with --decimal-comma for 12,50, --decimals 0 \
             if they count cents, or `[amounts.amount]` in --map"
                .to_owned(),
        ),
        None => Ok(sheet),
    }
}

/// A line that is one call, without the blanks around it.
fn call(line: &str) -> Result<Option<String>, String> {
    match line.trim().trim_start_matches('\u{feff}') {
        "" => Ok(None),
        text if text.starts_with('[') => Err("write one call on each line, as `jq -c '.[]'` does".to_owned()),
        text if text.starts_with(['#', '/']) => {
            Err("it is a comment, which JSON cannot have; remove it".to_owned())
        }
        text => match serde_json::from_str::<IgnoredAny>(text) {
            Ok(_) => Ok(Some(text.to_owned())),
            Err(error) => Err(format!("it is not one call in JSON: {error}")),
        },
    }
}

/// The call of a row, which is the same however the file was saved. Each filled cell is a field of it.
fn transfer(
    sheet: &Sheet,
    line: &Line,
    map: &Map,
    options: &PaymentOptions,
    currencies: &mut BTreeMap<String, Currency>,
) -> Result<Option<Row>, String> {
    let has_total = options.expect_total.is_some();
    let Some(cells) = sheet.cells((&line.text, true), has_total)? else { return Ok(None) };
    let is_spaced = has_spaced_separators(&cells, sheet.delimiter);
    let (mut row, mut quoted) = (BTreeMap::new(), BTreeMap::<&str, &str>::new());
    for (place, (field, cell)) in sheet.fields.iter().zip(&cells).enumerate() {
        let text = cell.text.strip_prefix(' ').filter(|_| is_spaced && place > 0).unwrap_or(&cell.text);
        match field.as_deref().filter(|_| !text.trim().is_empty()) {
            Some("") => return Err(format!("{} stands in a column without a name", shown(text.trim()))),
            Some(field) => {
                row.insert(field, text);
                quoted.extend(cell.quoted.then_some((field, &cell.text[..])));
            }
            None => {}
        }
    }
    let cell_of = |field: &str| row.get(field).map(|text| text.trim());
    let notation_of = |field: &str| match map.amounts.get(field) {
        Some(amount) => amount.notation(field, amount.by.as_deref().and_then(cell_of).unwrap_or("")),
        None => Ok((if options.decimal_comma { ',' } else { '.' }, options.decimals.unwrap_or(0))),
    };

    // Many programs leave out the last line ending, but so does a copy that was interrupted.
    if line.ending.is_empty() && cells.last().is_some_and(|cell| !cell.quoted) {
        let is_whole = match sheet.fields.last().and_then(Option::as_deref) {
            Some("amount") => {
                has_total || has_all_decimals(cell_of("amount").unwrap_or(""), notation_of("amount")?)
            }
            // A column without a name has nothing to lose.
            Some(field) => field.is_empty(),
            None => has_total,
        };
        if !is_whole {
            return Err(
                "the file stops with no line ending, so it may be cut short inside this row; if the row is \
                        whole, end its line"
                    .to_owned(),
            );
        }
    }
    if let Some(field) = NEEDED.into_iter().find(|field| !row.contains_key(field)) {
        return Err(format!("`{field}` is empty; if this is a total or a note, remove the line"));
    }
    let (mut fields, mut verbatim, mut doubt) = (Vec::new(), Vec::new(), None);
    for field in NEEDED.into_iter().chain(row.keys().copied().filter(|field| !NEEDED.contains(field))) {
        let is_amount = field == "amount" || map.amounts.contains_key(field);
        let as_it_stands = quoted.get(field).copied().filter(|_| !is_amount);
        let value = match (is_amount, as_it_stands) {
            (true, _) => amount(field, row[field].trim(), notation_of(field)?)?,
            // A number that has lost digits is wrong even in a list that has begun.
            (_, Some(cell)) if damage(cell.trim()).is_none() => match text(field, row[field]) {
                Ok(text) => text.to_owned(),
                Err(cause) => {
                    doubt.get_or_insert(cause);
                    cell.to_owned()
                }
            },
            _ => text(field, row[field])?.to_owned(),
        };
        if field == "amount" {
            let (name, (mark, decimals)) =
                (cell_of("currency").unwrap_or(DEFAULT_CURRENCY), notation_of(field)?);
            let currency =
                currencies.entry(name.to_owned()).or_insert(Currency { decimals, ..Currency::default() });
            currency.has_mark |= row[field].contains(mark);
            let sum = value.parse().ok().and_then(|amount| currency.total.checked_add(amount));
            let refuse = || format!("`amount` is {}, which is negative or too large", shown(row[field]));
            currency.total = sum.ok_or_else(refuse)?;
            if currency.decimals != decimals {
                return Err(format!("earlier amounts in {} have other decimals", shown(name)));
            }
        }
        verbatim.push((field, as_it_stands.map_or_else(|| value.clone(), str::to_owned)));
        fields.push((field, value));
    }
    let verbatim = (verbatim != fields || doubt.is_some()).then(|| transfer_of(verbatim));
    Ok(Some(Row { call: transfer_of(fields), verbatim, doubt }))
}

fn transfer_of(fields: Vec<(&str, String)>) -> String {
    let member = |(field, value): (&str, String)| format!("{}:{}", Value::from(field), Value::from(value));
    format!("{{\"transfer\":{{{}}}}}", Vec::from_iter(fields.into_iter().map(member)).join(","))
}

/// Whether the row has a space after each separator, apart from those before a cell that is empty or needs quotes.
fn has_spaced_separators(cells: &[Cell], Delimiter(delimiter): Delimiter) -> bool {
    let (spaced, others): (Vec<_>, Vec<_>) = cells[1..].iter().partition(|cell| cell.text.starts_with(' '));
    spaced.len() >= 2
        && others.iter().all(|cell| cell.text.is_empty() || cell.text.contains([delimiter, '"', '\n']))
}

fn has_all_decimals(amount: &str, (mark, decimals): (char, u8)) -> bool {
    decimals > 0
        && amount.rsplit_once(mark).is_some_and(|(_, fraction)| fraction.len() == usize::from(decimals))
}

/// An amount in the smallest unit.
fn amount(field: &str, text: &str, (mark, decimals): (char, u8)) -> Result<String, String> {
    let refuse = |cause| format!("`{field}` is {}, {cause}; see --decimals and --decimal-comma", shown(text));
    let units = in_smallest_unit(text, mark, decimals.into()).map_err(refuse)?;
    if decimals >= 3 && !text.contains(mark) && text.matches([',', '.']).count() == 1 {
        return Err(refuse("whose mark may group thousands or begin the decimals".to_owned()));
    }
    Ok(units)
}

/// An account or a reference. One that another program seems to have changed could name the wrong payee or invoice.
/// Quotes settle nothing, since some programs put them around every cell.
fn text<'t>(field: &str, cell: &'t str) -> Result<&'t str, String> {
    // Another account's id may differ in just its padding.
    let text = if NEEDED.contains(&field) { cell } else { cell.trim() };
    let is_guarded = match text.strip_prefix('"') {
        Some(rest) => rest.strip_suffix('"').is_some_and(|inner| !inner.replace("\"\"", "").contains('"')),
        None => is_marked(text),
    };
    let doubt = if text.contains(['\0', '\u{200b}', '\u{feff}']) {
        Some("has an invisible character")
    } else {
        damage(text).or(is_guarded.then_some("seems to be escaped, or guarded against spreadsheets"))
    };
    doubt.map_or(Ok(text), |doubt| {
        Err(format!(
            "`{field}` is {}, which {doubt}; mend it, or if it is meant, send that call as JSON",
            shown(cell)
        ))
    })
}

#[cfg(test)]
mod cases;

#[cfg(test)]
mod tests {
    use super::*;

    fn read(text: &str, decimal_comma: bool, map: &str) -> Result<Payments, String> {
        let folder = tempfile::tempdir().unwrap();
        let [file, named] = ["file", "map"].map(|name| folder.path().join(name));
        std::fs::write(&file, text).and(std::fs::write(&named, map)).unwrap();
        let is_csv = !text.starts_with('{');
        let options = PaymentOptions {
            decimals: is_csv.then_some(2),
            decimal_comma,
            map: is_csv.then_some(named),
            expect_total: None,
        };
        read_payments(&file, &options).map_err(|error| error.to_string())
    }

    #[test]
    fn a_file_gives_the_same_calls_however_it_was_saved() {
        let calls = [
            r#"{"transfer":{"from":"a","to":"007","amount":"123450","reference":"Zoë, \"May\""}}"#,
            r#"{"transfer":{"from":"a","to":"c","amount":"700"}}"#,
        ];
        let plain = "from,to,amount,reference\na,007,1234.5,\"Zoë, \"\"May\"\"\"\na,c,7,\n";
        let saved = "\u{feff}Salaries;;;;\r\n\r\nName;Reference;IBAN;Amount;From\r\nZ;Zoë, \"May\";007;1.234,50;a\r\n;;;;\r\nY;;c;7,00;a\r\n";
        let map = "ignore = ['Name']\n[columns]\nto = 'IBAN'";
        let saved = read(saved, true, map).unwrap();
        assert_eq!((&saved.lines[..], saved.totals()), (&[4, 6][..], Some("124150".into())));
        for payments in
            [saved, read(plain, false, "").unwrap(), read(&calls.join(" \r\n\n"), false, "").unwrap()]
        {
            assert_eq!(payments.calls, calls);
        }
    }

    #[test]
    fn a_doubtful_line_is_named() {
        for (row, cause) in [
            ("a,b,\"12,50\"\n", "--decimal-comma"),
            ("a,b,12,50\n", "4 cells"),
            ("a,b,0.125\n", "nothing is rounded"),
            ("a,b,-5\n", "negative"),
            ("a,1.2E+11,5\n", "scientific"),
            ("a,'b,5\n", "guarded"),
            ("Total,,5\n", "`to` is empty"),
            ("a,b,5", "cut short"),
        ] {
            let error = read(&format!("from,to,amount\na,b,1\n{row}"), false, "").unwrap_err();
            assert!(error.starts_with("line 3") && error.contains(cause), "{error}");
        }
        assert_eq!(read("from,to,amount\na,b,5.00", false, "").unwrap().totals().unwrap(), "500");
        assert!(read("{}\n{\"open\": ", false, "").unwrap_err().starts_with("line 2"));
        assert!(read("from,to,amount\n", false, "").unwrap_err().contains("no payments"));
    }
}
