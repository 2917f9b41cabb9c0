//! An upgrade of marrow-v4.1 with examples of work across accounts. `docs/upgrade/across-accounts.md` explains them.

#![no_std]

extern crate alloc;

mod calls;
mod changeover;
mod charges;
mod layout;
mod merges;
mod numbers;
mod queries;

pub use layout::{Account, Records};

use alloc::string::String;
use marrow_common::{Book, rows::Row};
use marrow_v2::Currency;
use marrow_v3::rows;
use marrow_v4::{Hold, LayoutV4, registers};
use stepwise_sdk::{Context, Imported, Ledger, Places, PublicKey, Record, Register, Result};
use stepwise_sdk::{Runtime, Signer, Upgrade};

#[cfg(feature = "module")]
stepwise_sdk::export_runtime!(Jobs, converts);

/// The jobs wait until this account exists. Any member may open it, so it collects nothing. It may still have what an
/// earlier release of this module collected there.
pub const TREASURY: &str = "treasury";

/// The account whose header keeps the fees, the dormant balances and the rounding. Its postings tell of every other
/// account's balance, so it is no member's. Its id has a byte more than any that a member can open or name.
pub const VAULT: &str = concat!(
    "vault___________________________________________________________",
    "_________________________________________________________________",
);

/// The time of the changeover and of the first charges: the start of 2026.
pub const CUT_OFF_MS: u64 = 1_767_225_600_000;

/// The rules.
pub struct Jobs;

impl Runtime for Jobs {
    const NAME: &str = "marrow-jobs-3";
    const NEEDS: &[Register] = &[registers::POSITION];
    const LONG_JOBS: &[Register] = &[changeover::SCHEDULE, merges::SCHEDULE];
    type Layout = Records;
    type Call = calls::Call;
    type Query = queries::Query;
    type Row = Row;

    fn prepare(call: &Self::Call, places: &mut Places) -> Result<()> {
        call.prepare(places)
    }

    fn execute(ledger: &mut Ledger<Records>, signer: Signer, call: Self::Call) -> Result<()> {
        call.execute(ledger, signer)
    }

    fn due(ledger: &mut Ledger<Records>, schedule: Register, record: Record<Records>) -> Result<()> {
        let (Record::Header(id, _) | Record::Entry(id, ..)) = record else { return Ok(()) };
        charges::assess(ledger, id, None)?;
        match schedule {
            charges::FEES | charges::DORMANCY => charges::collect(ledger, id),
            changeover::SCHEDULE => changeover::convert_some(ledger, id),
            // It frees no money, so it need not walk a row of merges to forward any.
            merges::SCHEDULE => return merges::move_some_holds(ledger, id),
            _ => registers::expire(ledger, record),
        }?;
        merges::forward(ledger, id)
    }

    fn query(ledger: &Ledger<Records>, query: Self::Query) -> Result<String> {
        query.answer(ledger)
    }

    fn import(header: Option<Account>, row: Row) -> Result<Imported<Records>> {
        rows::import(header, row, |account: &mut Account| &mut account.hold_counts)
    }

    fn export(record: Record<Records>) -> Result<String> {
        rows::export(record)
    }
}

impl Upgrade for Jobs {
    type Previous = LayoutV4;

    fn convert_header_in(old: marrow_v4::Account, context: &mut Context) -> Result<Account> {
        Ok(Account { number: Some(numbers::for_id(context.id())), ..old.into() })
    }

    fn convert_entry(_: &[u8], old: Hold) -> Result<Hold> {
        Ok(old)
    }

    fn convert_setting(_: &[u8], old: Currency) -> Result<Currency> {
        Ok(old)
    }
}

fn account(ledger: &Ledger<Records>, id: &str) -> Result<Account> {
    Ok(ledger.header(id)?.ok_or("the account does not exist")?)
}

fn treasury(ledger: &Ledger<Records>) -> Result<Account> {
    Ok(ledger.header(TREASURY)?.ok_or("the account `treasury` does not exist")?)
}

/// The vault's header, which the first charge creates. With no next cut-off, what it owes never falls due.
fn vault(ledger: &Ledger<Records>) -> Result<Account> {
    let nobody = PublicKey([0; 32]);
    let empty = || Account { fee_ms: u64::MAX, ..Records::new_account(nobody) };
    treasury(ledger)?;
    Ok(ledger.header(VAULT)?.unwrap_or_else(empty))
}
