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

/// Passes on whatever is available in a merged account.
pub fn forward(ledger: &mut Ledger<Records>, id: &str) -> Result<()> {
    let Some(Account { merged: Some(merged), money, .. }) = ledger.header(id)? else { return Ok(()) };
    let into = follow(ledger, merged.into, None)?;
    charges::assess(ledger, &into, None)?;
    let balances = money.others.into_iter().chain([(Code::ORIGINAL, money.original)]);
    for (currency, balance) in balances.filter(|(_, balance)| balance.available.0 > 0) {
        pay(ledger, (id, account(ledger, id)?), &into, currency, balance.available.0)?;
    }
    Ok(())
}

/// The scheduled call. The account stays listed, and so gets more calls, until it has looked at every hold.
pub fn move_some_holds(ledger: &mut Ledger<Records>, id: &str) -> Result<()> {
    let mut old = account(ledger, id)?;
    let Some(mut merged) = old.merged.take() else { return Ok(()) };
    let into = follow(ledger, merged.into.clone(), None)?;
    charges::assess(ledger, &into, None)?;
    let mut new = account(ledger, &into)?;
    for _ in 0..HOLDS_PER_CALL {
        let Some((key, hold)) = Records::next_hold(ledger, id, &merged.last_hold)? else {
            merged.moving_since_ms = None;
            break;
        };
        let first = follow(ledger, merged.into.clone(), Some(HoldId::from_key(&key)?))?;
        if first == into && Records::find_hold(ledger, &into, &key)?.is_none() {
            for (account, change) in [(&mut old, -1), (&mut new, 1)] {
                let mut purse = Records::purse(account, hold.currency);
                purse.held = if change > 0 { purse.held + hold.amount.0 } else { purse.held - hold.amount.0 };
                Records::set_purse(account, hold.currency, purse)?;
                holds::count(&mut account.hold_counts, hold.currency, change);
            }
            Records::remove_hold(ledger, id, &key, hold.currency)?;
            Records::store_hold(ledger, &into, &key, &hold)?;
        }
        merged.last_hold = key;
    }
    ledger.set_header(id, &Account { merged: Some(merged), ..old })?;
    ledger.set_header(&into, &new)
}
