//! Merges one account into another, however many holds it has.
//!
//! The call moves the available money, and leaves a header that forwards. Scheduled calls then move the holds. One whose
//! id the other account uses too stays where it is, and its money follows when it ends.

use crate::{Account, Records, TREASURY, account, charges};
use alloc::{string::String, vec::Vec};
use borsh::{BorshDeserialize, BorshSerialize};
use marrow_common::calls::{owned_account, pay};
use marrow_common::{AccountId, Book, HoldId};
use marrow_v2::Code;
use marrow_v3::holds;
use marrow_v4::Money;
use serde::Deserialize;
use stepwise_sdk::{Cells, Ledger, Register, Result, Signer, Stored, require};

pub const SCHEDULE: Register = Register::index(5, "merges", 8).starts_empty().due();

/// So many fit a call's heap with the longest memos.
const HOLDS_PER_CALL: usize = 24;

/// What is left of a merged account.
#[derive(BorshSerialize, BorshDeserialize, Stored)]
pub struct Merged {
    /// The account that has its money.
    pub into: String,
    /// The time of the merge, while there are holds to move.
    pub moving_since_ms: Option<u64>,
    /// The id of the last hold that was looked at, or nothing.
    pub last_hold: Vec<u8>,
}

/// Merges two of the signer's accounts.
#[derive(Deserialize)]
pub struct Merge {
    pub account: AccountId,
    pub into: AccountId,
}

impl Merge {
    /// Both ids have been [followed](follow), so no circle can arise.
    pub fn execute(self, ledger: &mut Ledger<Records>, signer: Signer) -> Result<()> {
        let mut account = owned_account(ledger, &self.account, signer)?;
        owned_account(ledger, &self.into, signer)?;
        require(self.account != self.into, "the two accounts are one already")?;
        require(&*self.account != TREASURY, "the treasury cannot be merged")?;
        let into = String::from(&*self.into);
        account.merged =
            Some(Merged { into, moving_since_ms: Some(ledger.time_ms()), last_hold: Vec::new() });
        ledger.set_header(&self.account, &account)
    }
}

pub fn cells(account: &Account, cells: &mut Cells) {
    if let Some(Merged { moving_since_ms: Some(time), .. }) = account.merged {
        cells.list(SCHEDULE, time.to_be_bytes());
    }
}

/// The account that `id` has become part of or, for a `hold`, the first on the way there that has it.
pub fn follow(ledger: &Ledger<Records>, mut id: String, hold: Option<HoldId>) -> Result<String> {
    while let Some(merged) = ledger.header(&id)?.and_then(|account| account.merged) {
        if let Some(hold) = hold
            && Records::find_hold(ledger, &id, &hold.key())?.is_some()
        {
            break;
        }
        id = merged.into;
    }
    Ok(id)
}

/// The account `id`, and then each that it has become part of, up to the `most`.
pub fn path(ledger: &Ledger<Records>, id: String, most: usize) -> Result<Vec<(String, Account)>> {
    let (mut path, mut next) = (Vec::new(), Some(id));
    while let Some(id) = next.filter(|id| path.len() < most && AccountId::try_from(id.clone()).is_ok())
        && let Some(account) = ledger.header(&id)?
    {
        next = account.merged.as_ref().map(|merged| merged.into.clone());
        path.push((id, account));
    }
    Ok(path)
}

/// Replaces `to` by the id in a hold's terms, if the two have become one account.
pub fn name_payee(ledger: &Ledger<Records>, id: &str, hold: HoldId, to: &mut AccountId) -> Result<()> {
    let payee = Records::find_hold(ledger, id, &hold.key())?.and_then(|hold| hold.terms.to);
    let Some(payee) = payee.filter(|payee| payee.as_bytes() != to.as_bytes()) else { return Ok(()) };
    if let Ok(payee) = AccountId::try_from(String::from_utf8_lossy(payee.as_bytes()).into_owned())
        && follow(ledger, String::from(&*payee), None)? == follow(ledger, String::from(&**to), None)?
    {
        *to = payee;
    }
    Ok(())
}

/// Moves as much of a price as `whole` has to its merged `part`, which must pay it. [`forward`] returns any rest.
pub fn lend(ledger: &mut Ledger<Records>, whole: &str, part: &str, price: Money) -> Result<()> {
    let Some(lender) = ledger.header(whole)? else { return Ok(()) };
    match Records::purse(&lender, price.currency).available.min(price.amount.0) {
        0 => Ok(()),
        amount => pay(ledger, (whole, lender), part, price.currency, amount).map(drop),
    }
}

/// Passes on whatever is available in a merged account.
pub fn forward(ledger: &mut Ledger<Records>, id: &str) -> Result<()> {
    let Some(Account { merged: Some(merged), money, .. }) = ledger.header(id)? else { return Ok(()) };
    let balances = money.others.into_iter().chain([(Code::ORIGINAL, money.original)]);
    let into = follow(ledger, merged.into, None)?;
    charges::assess(ledger, &into, None)?;
    for (currency, balance) in balances.filter(|(_, balance)| balance.available.0 > 0) {
        pay(ledger, (id, account(ledger, id)?), &into, currency, balance.available.0)?;
    }
    Ok(())
}

/// The scheduled call. The account stays listed, and so gets more calls, until it has looked at every hold.
///
/// A hold goes through a row of merges one account at a time, so the row's length adds nothing to a call's reads.
pub fn move_some_holds(ledger: &mut Ledger<Records>, id: &str) -> Result<()> {
    let mut old = account(ledger, id)?;
    let Some(mut merged) = old.merged.take() else { return Ok(()) };
    let into = merged.into.clone();
    charges::assess(ledger, &into, None)?;
    let mut new = account(ledger, &into)?;
    for _ in 0..HOLDS_PER_CALL {
        let Some((key, hold)) = Records::next_hold(ledger, id, &merged.last_hold)? else {
            merged.moving_since_ms = None;
            break;
        };
        if Records::find_hold(ledger, &into, &key)?.is_none() {
            for (account, change) in [(&mut old, -1), (&mut new, 1)] {
                let mut purse = Records::purse(account, hold.currency);
                purse.held = if change > 0 { purse.held + hold.amount.0 } else { purse.held - hold.amount.0 };
                Records::set_purse(account, hold.currency, purse)?;
                holds::count(&mut account.hold_counts, hold.currency, change);
            }
            Records::remove_hold(ledger, id, &key, hold.currency)?;
            Records::store_hold(ledger, &into, &key, &hold)?;
            if let Some(next) = &mut new.merged {
                next.moving_since_ms.get_or_insert(ledger.time_ms());
                next.last_hold = core::cmp::min(&next.last_hold, &merged.last_hold).clone();
            }
        }
        merged.last_hold = key;
    }
    ledger.set_header(id, &Account { merged: Some(merged), ..old })?;
    ledger.set_header(&into, &new)
}
