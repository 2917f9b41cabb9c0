//! Reads a file of payments: transfers as a bank or a spreadsheet saves them, or any calls, one on each line.

use super::{Map, Sheet, amount::in_smallest_unit};
use crate::{
    Error,
    genesis::import::{
        MAX_BAD_LINES, MAX_ROW_BYTES,
        cells::Cell,
        first_line,
        marks::is_marked,
        row::{damage, shown},
    },
    meter::Meter,
};
use serde::de::IgnoredAny;
use serde_json::Value;
use std::{
    fs::File,
    path::{Path, PathBuf},
};
use stepwise_client::files::{Line, Lines};

/// All of a file's calls are held in memory.
const MAX_FILE_BYTES: u64 = 1 << 30;

/// The fields of a transfer that every row has, in the order in which its call has them.
const NEEDED: [&str; 3] = ["from", "to", "amount"];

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
    /// Send nothing unless the amounts add up to this, in the smallest unit. Take it from the system that wrote the file
    #[arg(long, value_name = "TOTAL", requires = "file")]
    pub expect_total: Option<u128>,
}

/// A file's payments, in its order.
#[derive(Debug, Default, PartialEq)]
pub struct Payments {
    /// Each call's JSON text.
    pub calls: Vec<String>,
    /// The line on which each begins.
    pub lines: Vec<u64>,
    /// The sum of the amounts in their smallest units, if the file is CSV.
    pub total: Option<u128>,
}

/// Reads a whole file, and refuses it if any line is in doubt.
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
    let sheet = next.take_if(|line| !line.text.trim_start().starts_with(['{', '[']));
    let sheet = sheet.map(|first| find_sheet(first, &mut lines, &map, options)).transpose()?;
    if sheet.is_none()
        && (options.decimals.is_some() || options.map.is_some() || options.expect_total.is_some())
    {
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
            Some(sheet) => transfer(sheet, &line, &map, options, payments.total.get_or_insert(0)),
            None => call(&line.text),
        };
        match read {
            Ok(call) => {
                payments.lines.extend(call.is_some().then_some(line.number));
                payments.calls.extend(call);
            }
            Err(cause) => errors.push(Error::line(line.number, cause).to_string()),
        }
    }
    match (payments.total, options.expect_total) {
        _ if !errors.is_empty() => Err(Error::Refused(errors.join("\n"))),
        _ if payments.calls.is_empty() => Err(Error::Refused("the file holds no payments".to_owned())),
        (Some(total), Some(expected)) if total != expected => Err(Error::Refused(format!(
            "the file's total is {total}, not {expected}, so it is cut short, misread or not the one meant"
        ))),
        _ => Ok(payments),
    }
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
    total: &mut u128,
) -> Result<Option<String>, String> {
    let is_whole = !line.ending.is_empty() || !may_be_cut(sheet, &line.text, options);
    let Some(cells) = sheet.cells((&line.text, is_whole), options.expect_total.is_some())? else {
        return Ok(None);
    };
    let filled = sheet.fields.iter().zip(&cells).filter(|(_, cell)| !cell.text.trim().is_empty());
    let mut filled = Vec::from_iter(filled.filter_map(|(field, cell)| Some((field.as_deref()?, cell))));
    filled
        .sort_by_key(|(field, _)| (NEEDED.iter().position(|it| it == field).unwrap_or(NEEDED.len()), *field));
    let cell_of = |field| filled.iter().find(|it| it.0 == field).map(|(_, cell)| cell.text.trim());
    if let Some(field) = NEEDED.into_iter().find(|field| cell_of(*field).is_none()) {
        return Err(format!("`{field}` is empty; if this is a total or a note, remove the line"));
    }
    let mut fields = Vec::new();
    for &(field, cell) in &filled {
        let text = cell.text.trim();
        let value = match (field, map.amounts.get(field)) {
            ("", _) => return Err(format!("{} stands in a column without a name", shown(text))),
            (_, Some(amount)) => {
                amount.read(field, text, amount.by.as_deref().and_then(cell_of).unwrap_or(""))?
            }
            ("amount", None) => {
                let (mark, decimals) =
                    (if options.decimal_comma { ',' } else { '.' }, options.decimals.unwrap_or(0));
                let refuse = |cause| {
                    format!("`amount` is {}, {cause}; see --decimals and --decimal-comma", shown(text))
                };
                in_smallest_unit(text, mark, decimals.into()).map_err(refuse)?
            }
            _ => as_it_stands(field, cell)?,
        };
        if field == "amount" {
            let sum = value.parse().ok().and_then(|amount| total.checked_add(amount));
            *total =
                sum.ok_or_else(|| format!("`amount` is {}, which is negative or too large", shown(text)))?;
        }
        fields.push(format!("{}:{}", Value::from(field), Value::from(value)));
    }
    Ok(Some(format!("{{\"transfer\":{{{}}}}}", fields.join(","))))
}

/// Many programs leave out the last line ending. That is in doubt only if the line could end inside an account or an amount.
fn may_be_cut(sheet: &Sheet, line: &str, options: &PaymentOptions) -> bool {
    let last = line.rsplit(sheet.delimiter.0).next().unwrap_or_default();
    let decimals = last.rsplit_once(if options.decimal_comma { ',' } else { '.' }).map(|(_, it)| it.len());
    match sheet.fields.last().and_then(Option::as_deref) {
        Some("amount") => decimals.is_none() || decimals != options.decimals.map(usize::from),
        Some("from" | "to" | "currency") => true,
        _ => false,
    }
}

/// An account or a reference. One that another program seems to have changed could name the wrong payee or invoice.
fn as_it_stands(field: &str, Cell { text, quoted }: &Cell) -> Result<String, String> {
    let guarded = is_marked(text).then_some("seems to be escaped, or guarded against spreadsheets");
    match damage(text).or(guarded).filter(|_| !quoted) {
        Some(doubt) => Err(format!(
            "`{field}` is {}, which {doubt}; mend it, or quote the cell if it is meant",
            shown(text)
        )),
        None => Ok(text.to_string()),
    }
}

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
        assert_eq!((&saved.lines[..], saved.total), (&[4, 6][..], Some(124_150)));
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
        assert_eq!(read("from,to,amount\na,b,5.00", false, "").unwrap().total, Some(500));
        assert!(read("{}\n{\"open\": ", false, "").unwrap_err().starts_with("line 2"));
        assert!(read("from,to,amount\n", false, "").unwrap_err().contains("no payments"));
    }
}
