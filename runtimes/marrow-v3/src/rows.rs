//! Imports and exports of a layout that keeps its [holds by currency](crate::holds).

use crate::holds::{self, Counts};
use alloc::string::String;
use marrow_common::{Book, HoldId, rows::Row};
use marrow_v2::{Code, Currency, MarrowV2};
use stepwise_sdk::{Imported, Record, Result, Runtime, json};

/// Applies an imported row to its account. `counts` finds those in a header.
pub fn import<B: Book<Currency = Code>>(
    header: Option<B::Header>,
    row: Row,
    counts: fn(&mut B::Header) -> &mut Counts,
) -> Result<Imported<B>> {
    let mut imported = row.import::<B>(header)?;
    // A row has only the original currency, so its hold needs no marker.
    if let Some((id, _)) = &mut imported.entry {
        *id = holds::key(Code::ORIGINAL.as_bytes(), id);
        holds::count(counts(&mut imported.header), Code::ORIGINAL, 1);
    }
    Ok(imported)
}

/// A record's row.
pub fn export<B: Book<Currency = Code, Setting = Currency>>(record: Record<B>) -> Result<String> {
    match record {
        Record::Header(id, account) => json::to_string(&B::account_row(id, &account)),
        Record::Entry(account, key, hold) => match holds::id_under(B::read_hold(&hold).0.as_bytes(), key) {
            Some(id) => json::to_string(&B::hold_row(account, HoldId::from_key(id)?, &hold)),
            // A marker has no row.
            None => Ok(String::new()),
        },
        Record::Setting(key, currency) => MarrowV2::export(Record::Setting(key, currency)),
    }
}
