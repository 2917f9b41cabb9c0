//! Statements, balances and payments as tables and as CSV.

use super::text::plain;
use serde::Serialize;
use std::{
    io,
    time::{Duration, UNIX_EPOCH},
};
use stepwise_types::{
    Hash, Height, PublicKey,
    api::{Balance, Balances, CallOrigin, FinalCall, PeriodCalls, Posting, Statement},
};

/// RFC 3339 ends with the year 9999.
const LAST_MS: u64 = 253_402_300_799_999;

/// A row of a statement: an opening balance, a posting or a closing balance.
#[derive(Default, Serialize)]
struct Row<'a> {
    row: &'a str,
    account: &'a str,
    height: Height,
    index: Option<usize>,
    time: String,
    asset: &'a str,
    bucket: &'a str,
    change: String,
    /// What the whole account holds in the bucket after this row.
    balance: u128,
    entry: Option<&'a str>,
    id: Option<Hash>,
    origin: Option<CallOrigin>,
    signer: Option<PublicKey>,
    reference: String,
    call: &'a str,
}

const COLUMNS: &str =
    "row,account,height,index,time,asset,bucket,change,balance,entry,id,origin,signer,reference,call";

fn rows(Statement { account, opening, closing, page }: &Statement) -> Vec<Row<'_>> {
    fn ends<'a>(
        row: &'a str,
        account: &'a str,
        height: Height,
        balances: &'a [Balance],
    ) -> impl Iterator<Item = Row<'a>> {
        balances.iter().map(move |Balance { asset, bucket, amount }| Row {
            row,
            account,
            height,
            asset,
            bucket,
            balance: amount.0,
            ..Row::default()
        })
    }
    let mut rows = Vec::from_iter(ends("opening", account, page.from.saturating_sub(1), opening));
    let mut running =
        std::collections::BTreeMap::from_iter(rows.iter().map(|it| ((it.asset, it.bucket), it.balance)));
    for (call, posting @ Posting { asset, bucket, before, after, entry, .. }) in postings(page) {
        let balance = running.entry((asset, bucket)).or_default();
        *balance = balance.wrapping_add(after.0).wrapping_sub(before.0);
        rows.push(Row {
            row: "posting",
            account,
            height: call.height,
            index: Some(call.index),
            time: time(call),
            asset,
            bucket,
            change: change(posting),
            balance: *balance,
            entry: entry.as_deref(),
            id: Some(call.id),
            origin: call.origin,
            signer: call.signer,
            reference: call.references.join("; "),
            call: &call.call,
        });
    }
    rows.extend(ends("closing", account, page.to, closing));
    rows
}

fn postings(page: &PeriodCalls) -> impl Iterator<Item = (&FinalCall, &Posting)> {
    page.calls.iter().flat_map(|call| call.postings.iter().flatten().map(move |posting| (call, posting)))
}

fn time(call: &FinalCall) -> String {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(call.time_ms.min(LAST_MS)))
        .to_string()
}

fn change(Posting { before, after, .. }: &Posting) -> String {
    format!("{}{}", if after.0 < before.0 { "-" } else { "" }, after.0.abs_diff(before.0))
}

/// Members choose ids and references, and a spreadsheet would run some as formulas.
fn as_text(cell: &str) -> String {
    let needs_guard =
        cell.starts_with(['\t', '\r', '\'']) || cell.trim_start().starts_with(['=', '+', '-', '@']);
    format!("{}{cell}", if needs_guard { "'" } else { "" })
}

pub fn write_csv(statement: &Statement, mut out: impl io::Write) -> anyhow::Result<()> {
    writeln!(out, "{COLUMNS}")?;
    // Spreadsheets also split at semicolons, tabs and spaces.
    let mut writer = csv::WriterBuilder::new()
        .has_headers(false)
        .quote_style(csv::QuoteStyle::NonNumeric)
        .from_writer(out);
    let account = &as_text(&statement.account);
    for row in rows(statement) {
        let row = Row { account, reference: as_text(&row.reference), ..row };
        writer.serialize(row)?;
    }
    Ok(writer.flush()?)
}

pub fn statement(statement: &Statement) -> String {
    let cells = rows(statement).into_iter().map(|it| {
        let time = if it.time.is_empty() { it.row.to_owned() } else { it.time };
        let id = it.id.map(|id| id.to_string()).unwrap_or_default();
        [
            time,
            it.height.to_string(),
            it.asset.into(),
            it.bucket.into(),
            it.change,
            it.balance.to_string(),
            it.reference,
            id,
        ]
    });
    let table =
        table(["Time", ">Block", "Asset", "Bucket", ">Change", ">Balance", "Reference", "Call"], cells);
    format!(
        "Account {:?}, blocks {} to {}\n\n{table}",
        statement.account, statement.page.from, statement.page.to
    )
}

pub fn balances(Balances { account, height, balances, .. }: &Balances) -> String {
    let cells = balances.iter().map(|it| [it.asset.clone(), it.bucket.clone(), it.amount.0.to_string()]);
    format!("Account {account:?} after block {height}\n\n{}", table(["Asset", "Bucket", ">Balance"], cells))
}

pub fn payments(PeriodCalls { from, to, calls, next, member }: &PeriodCalls) -> String {
    let more =
        next.as_ref().map(|next| format!("; for more, give --after {}", plain(next))).unwrap_or_default();
    let whose = member.map(|it| format!(", among the calls that member {it} may see")).unwrap_or_default();
    let end = format!("{} found in blocks {from} to {to}{whose}{more}", calls.len());
    calls.iter().map(|it| format!("{} {}", time(it), call(it))).chain([end]).collect()
}

/// A line for a call and its outcome, and one for each of its postings.
pub fn call(call: &FinalCall) -> String {
    let outcome = call.error.as_ref().map_or("succeeded".to_owned(), |error| format!("failed: {error}"));
    let first = format!("{}.{} {} {} {outcome}", call.height, call.index, call.id, call.call);
    let postings = call.postings.iter().flatten().map(|it| {
        format!("    {} {} {}: {} to {}", it.account, it.asset, it.bucket, it.before.0, it.after.0)
    });
    [first].into_iter().chain(postings).map(|line| plain(&line) + "\n").collect()
}

/// A column whose title begins with `>` is aligned to the right.
fn table<const N: usize>(titles: [&str; N], rows: impl Iterator<Item = [String; N]>) -> String {
    let head = titles.map(|title| title.trim_start_matches('>').to_owned());
    let rows = Vec::from_iter([head].into_iter().chain(rows.map(|row| row.map(|cell| plain(&cell)))));
    let widths: [usize; N] =
        std::array::from_fn(|at| rows.iter().map(|row| row[at].chars().count()).max().unwrap_or(0).min(64));
    let line = |row: &[String; N]| {
        let cells =
            row.iter().zip(widths).zip(titles).map(|((cell, width), title)| match title.starts_with('>') {
                true => format!("{cell:>width$}"),
                false => format!("{cell:width$}"),
            });
        Vec::from_iter(cells).join("  ").trim_end().to_owned()
    };
    Vec::from_iter(rows.iter().map(line)).join("\n")
}
