//! Scheduled calls: the host names a record that a schedule lists, and the rules get that record.

use crate::codec::decode;
use crate::ledger::Storage;
use crate::{Layout, Ledger, Record, Result, Runtime, json, registers};
use alloc::{string::String, vec::Vec};
use serde::{Deserialize, Serialize};
use stepwise_abi::{Cell, Item, Place};

const NOT_DUE: &str = "the record is not due";
const STILL_DUE: &str = "the call leaves its record due as before, and the schedule is not in `LONG_JOBS`";

/// The text of a scheduled call.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Call {
    Due {
        schedule: String,
        account: String,
        /// An entry's sub-key, in hex.
        #[serde(skip_serializing_if = "Option::is_none")]
        entry: Option<String>,
    },
}

pub(crate) const fn has_schedule<L: Layout>() -> bool {
    let mut rest = L::REGISTERS;
    while let [first, others @ ..] = rest {
        if first.is_due() {
            return true;
        }
        rest = others;
    }
    false
}

/// Gives the assets whose totals the call may change.
pub(crate) fn execute<R: Runtime>(storage: &mut dyn Storage, call: &str) -> Result<Vec<u8>> {
    // No example need show these errors, so they are made in a way that `stepwise runtime build` does not list.
    let (not_due, still_due) = (|| crate::Error::from(NOT_DUE), || crate::Error::from(STILL_DUE));
    if const { !has_schedule::<R::Layout>() } {
        return Err(not_due());
    }
    let Call::Due { schedule, account, entry } = json::from_str(call)?;
    let schedule =
        R::Layout::REGISTERS.iter().find(|it| it.is_due() && it.name() == schedule).ok_or_else(not_due)?;
    let key = entry.map(|hex| from_hex(&hex).ok_or_else(not_due)).transpose()?;
    let item = Item { layout: R::Layout::VERSION, settings: account.is_empty(), entry: key.as_deref() };
    let place = Place { account: &account, entry: item.entry };
    let body = storage.get(place).ok_or_else(not_due)?;

    let mut ledger = Ledger::new(storage);
    let now = ledger.time_ms().to_be_bytes();
    let due_keys = |body: &[u8]| -> Result<Vec<u8>> {
        let cells = registers::cells::<R::Layout>(&account, item, body)?;
        let mut cells = cells.as_slice();
        let is_due = |cell: &Cell| cell.register == schedule.number && cell.key.first_chunk() <= Some(&now);
        let due = core::iter::from_fn(|| Cell::read(&mut cells)).filter(is_due);
        Ok(due.flat_map(|cell| cell.key).copied().collect())
    };
    // The host has checked this too, but an example or a test has no host.
    let keys = due_keys(&body)?;
    if keys.is_empty() {
        return Err(not_due());
    }
    let record = match item.entry {
        Some(key) => Record::Entry(&account, key, decode(&body)?),
        None => Record::Header(&account, decode(&body)?),
    };
    R::due(&mut ledger, *schedule, record)?;
    // Otherwise a fee that forgets to move its date on would be charged until the account is empty.
    if !R::LONG_JOBS.contains(schedule)
        && let Some(body) = ledger.storage.get(place)
        && due_keys(&body)? == keys
    {
        return Err(still_due());
    }
    Ok(ledger.declared)
}

fn from_hex(text: &str) -> Option<Vec<u8>> {
    (0..text.len()).step_by(2).map(|at| u8::from_str_radix(text.get(at..at + 2)?, 16).ok()).collect()
}
