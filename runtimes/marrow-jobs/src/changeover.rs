//! Turns every amount of kuna into euros at the fixed rate, and books the rounding to the vault.
//!
//! The balance and each hold are rounded by themselves. From the cut-off on, no call may name kuna, and one that names
//! euros first converts what it uses. Scheduled calls convert the rest.

use crate::{Account, CUT_OFF_MS, Records, VAULT, vault};
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use marrow_common::{Book, HoldId};
use marrow_v2::{Code, Currency};
use marrow_v3::holds;
use marrow_v4::Hold;
use serde::Serialize;
use stepwise_sdk::{Cells, Integer, Ledger, Rate, Register, Result, Stored};

pub const RATE: Rate = Rate::new("HRK", "EUR", "7.53450");
pub const SCHEDULE: Register = Register::index(6, "changeover", 8).due();
pub const KUNA: Code = Code::padded(b"HRK");
pub const EURO: Code = Code::padded(b"EUR");

/// So many fit a call's heap with the longest memos.
const HOLDS_PER_CALL: usize = 24;

/// The smallest units that were given and received.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize, Stored, Serialize)]
pub struct Exchanged {
    pub kuna: Integer,
    pub euros: Integer,
}

impl Exchanged {
    fn convert(&mut self, kuna: u128) -> Result<u128> {
        let euros = RATE.convert(kuna).ok_or(TOO_LARGE)?;
        self.add(kuna, euros).map(|()| euros)
    }

    fn add(&mut self, kuna: u128, euros: u128) -> Result<()> {
        (self.kuna.0, self.euros.0) = (self.kuna.0 + kuna, self.euros.0 + euros);
        RATE.rounding(self.kuna.0, self.euros.0).map(drop).ok_or(TOO_LARGE.into())
    }
}

const TOO_LARGE: &str = "the amount is too large to convert";

pub fn cells(account: &Account, cells: &mut Cells) {
    if has_kuna(account) {
        cells.list(SCHEDULE, CUT_OFF_MS.to_be_bytes());
    }
}

fn has_kuna(account: &Account) -> bool {
    Records::purse(account, KUNA).available > 0 || account.hold_counts.iter().any(|(code, _)| *code == KUNA)
}

/// The scheduled call. An account stays listed, and so gets more calls, until it has no kuna left.
pub fn convert_some(ledger: &mut Ledger<Records>, id: &str) -> Result<()> {
    let (mut ids, mut last) = (Vec::new(), Vec::new());
    while ids.len() < HOLDS_PER_CALL
        && let Some(next) = holds::next_id(ledger, id, KUNA.as_bytes(), &last)?
    {
        ids.push(HoldId::from_key(&next)?);
        last = next;
    }
    convert(ledger, id, &ids)
}

/// Converts an account's available kuna, and those of these holds that are in kuna.
pub fn convert(ledger: &mut Ledger<Records>, id: &str, ids: &[HoldId]) -> Result<()> {
    let Some(mut account) = ledger.header(id)?.filter(has_kuna) else { return Ok(()) };
    let (mut kuna, mut euros) = (Records::purse(&account, KUNA), Records::purse(&account, EURO));
    let mut exchanged = Exchanged::default();
    euros.available += exchanged.convert(core::mem::take(&mut kuna.available))?;
    for key in ids.iter().map(|id| id.key()) {
        let Some(hold) = Records::find_hold(ledger, id, &key)?.filter(|it| it.currency == KUNA) else {
            continue;
        };
        let amount = exchanged.convert(hold.amount.0)?;
        (kuna.held, euros.held) = (kuna.held - hold.amount.0, euros.held + amount);
        holds::count(&mut account.hold_counts, KUNA, -1);
        holds::count(&mut account.hold_counts, EURO, 1);
        Records::remove_hold(ledger, id, &key, KUNA)?;
        Records::store_hold(ledger, id, &key, &Hold { currency: EURO, amount: Integer(amount), ..hold })?;
    }
    Records::set_purse(&mut account, KUNA, kuna)?;
    Records::set_purse(&mut account, EURO, euros)?;
    ledger.set_header(id, &account)?;
    book(ledger, exchanged)
}

/// Converts a hold's price, if that is in kuna. No header shows such a price, so this waits for the exchange.
pub fn convert_price(ledger: &mut Ledger<Records>, id: &str, hold: HoldId) -> Result<()> {
    let key = hold.key();
    let Some(mut hold) = Records::find_hold(ledger, id, &key)? else { return Ok(()) };
    let Some(price) = hold.terms.price.as_mut().filter(|it| it.currency == KUNA) else { return Ok(()) };
    (price.currency, price.amount.0) = (EURO, RATE.convert(price.amount.0).ok_or(TOO_LARGE)?);
    Records::store_hold(ledger, id, &key, &hold)
}

/// Adds to the vault's totals, from which its rounding follows, and keeps both supplies right.
fn book(ledger: &mut Ledger<Records>, Exchanged { kuna, euros }: Exchanged) -> Result<()> {
    let mut vault = vault(ledger)?;
    vault.exchanged.add(kuna.0, euros.0)?;
    ledger.set_header(VAULT, &vault)?;
    let (mut old, mut new) = (Currency::read(ledger, KUNA)?, Currency::read(ledger, EURO)?);
    (old.supply.0, new.supply.0) = (old.supply.0 - kuna.0, new.supply.0 + euros.0);
    ledger.set_setting(KUNA.as_bytes(), &old)?;
    ledger.set_setting(EURO.as_bytes(), &new)
}
