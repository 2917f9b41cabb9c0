//! A yearly fee on every balance as of a cut-off, and the sweep of small dormant balances.
//!
//! Whatever is first to touch an account after its time works the charge out, so the balance is still that of the
//! cut-off. The money waits in the account's own header, and only the scheduled call writes to the vault. So payments
//! still run side by side, and the result is the same whichever comes first. Only the operators say who gets it then.

use crate::{Account, CUT_OFF_MS, Records, TREASURY, VAULT, account, treasury, vault};
use marrow_common::AccountId;
use serde::Deserialize;
use stepwise_sdk::{Cells, Integer, Ledger, Register, Result, Signer, require};

pub const DORMANCY: Register = Register::index(7, "dormancy", 8).due();
pub const FEES: Register = Register::index(8, "fees", 8).due();

const YEAR_MS: u64 = 365 * 24 * 3_600_000;

/// The fee is one cent for each this many.
const CENTS_PER_FEE: u128 = 1000;

/// Only a balance below this is swept.
const SMALL_CENTS: u128 = 500;

fn is_small(account: &Account) -> bool {
    (1..SMALL_CENTS).contains(&account.money.original.available.0) && account.hold_counts.is_empty()
}

fn fee(account: &Account) -> u128 {
    account.money.original.available.0 / CENTS_PER_FEE
}

/// An account is listed only if its call would move money.
pub fn cells(id: &str, account: &Account, cells: &mut Cells) {
    if account.owed.0 > 0 {
        cells.list(FEES, account.fee_ms.saturating_sub(YEAR_MS).to_be_bytes());
    } else if id != TREASURY && is_small(account) {
        cells.list(DORMANCY, account.dormant_ms.to_be_bytes());
    } else if id != TREASURY && fee(account) > 0 {
        cells.list(FEES, account.fee_ms.to_be_bytes());
    }
}

/// Sets aside what an account owes by now. It must come before anything else changes the account's cents or holds.
pub fn assess(ledger: &mut Ledger<Records>, id: &str, signer: Option<Signer>) -> Result<()> {
    let Some(mut account) = ledger.header(id)?.filter(|_| id != TREASURY) else { return Ok(()) };
    let (now, mut charge) = (ledger.time_ms(), 0);
    if now >= account.fee_ms {
        (charge, account.fee_ms) = (fee(&account), now - (now - CUT_OFF_MS) % YEAR_MS + YEAR_MS);
    }
    if now >= account.dormant_ms && is_small(&account) {
        charge = account.money.original.available.0;
    }
    if now >= account.dormant_ms || signer == Some(Signer::Member(account.money.owner)) {
        account.dormant_ms = account.dormant_ms.max(now + YEAR_MS);
    }
    account.money.original.available.0 -= charge;
    account.owed.0 += charge;
    ledger.set_header(id, &account)
}

/// The scheduled call, once the account has been assessed.
pub fn collect(ledger: &mut Ledger<Records>, id: &str) -> Result<()> {
    let mut account = account(ledger, id)?;
    let owed = core::mem::take(&mut account.owed);
    ledger.set_header(id, &account)?;
    let mut vault = vault(ledger)?;
    vault.owed.0 += owed.0;
    ledger.set_header(VAULT, &vault)
}

/// Pays out cents that have been collected, and first any that the treasury still has. Only the operators can.
#[derive(Deserialize)]
pub struct PayOut {
    pub to: AccountId,
    pub amount: Integer,
}

impl PayOut {
    pub fn execute(self, ledger: &mut Ledger<Records>, signer: Signer) -> Result<()> {
        require(signer == Signer::Operators, "only the operators can pay out the fees")?;
        let (mut treasury, mut vault) = (treasury(ledger)?, vault(ledger)?);
        let earlier = treasury.owed.0.min(self.amount.0);
        treasury.owed.0 -= earlier;
        vault.owed.0 = vault.owed.0.checked_sub(self.amount.0 - earlier).ok_or("insufficient funds")?;
        ledger.set_header(TREASURY, &treasury)?;
        if earlier < self.amount.0 {
            ledger.set_header(VAULT, &vault)?;
        }
        let mut receiver = account(ledger, &self.to)?;
        receiver.money.original.available.0 += self.amount.0;
        ledger.set_header(&self.to, &receiver)
    }
}
