//! Every account gets a new number. An index leads from that to its stored id, which keeps working.

use crate::{Account, Records};
use alloc::{format, string::String};
use stepwise_sdk::{Cells, Ledger, Register, Result, require};

pub const INDEX: Register = Register::index(4, "numbers", 8);

const PREFIX: &str = "MR";
const DIGITS: usize = 17;
const PRIME: u64 = (1 << 56) - 5;

/// A real network has its own rule, such as that of an IBAN. This reads the id's first 31 bytes as one number.
pub fn for_id(id: &str) -> u64 {
    id.bytes()
        .chain(core::iter::repeat(0))
        .take(31)
        .fold(0, |rest, byte| (rest << 8 | u64::from(byte)) % PRIME)
}

pub fn text(number: u64) -> String {
    format!("{PREFIX}{number:0DIGITS$}")
}

pub fn parse(text: &str) -> Option<u64> {
    let is_plain = |digits: &&str| digits.len() == DIGITS && !digits.starts_with('+');
    text.strip_prefix(PREFIX).filter(is_plain)?.parse().ok()
}

pub fn cells(account: &Account, cells: &mut Cells) {
    if let Some(number) = account.number {
        cells.list(INDEX, number.to_be_bytes());
    }
}

/// The stored id of the account that has `name` as its new number. Only such a name waits for the index to be built.
pub fn find(ledger: &Ledger<Records>, name: &str) -> Result<Option<String>> {
    let Some(key) = parse(name).map(u64::to_be_bytes) else { return Ok(None) };
    let Some(found) = ledger.next_in(INDEX, key, None) else { return Ok(None) };
    require(ledger.next_in(INDEX, key, Some(&found)).is_none(), "two accounts have this number")?;
    // Before the upgrade, any member could open an account whose id is another's future number.
    require(
        found.account == name || ledger.header(name)?.is_none(),
        "this is one account's number and another's id",
    )?;
    Ok(Some(found.account))
}
