//! Marrow's ledger with holds kept and counted by currency. Every earlier call and query means the same.

#![no_std]

extern crate alloc;

mod book;
pub mod holds;
mod layout;
pub mod rows;

pub use holds::HoldCountsQuery;
pub use layout::{Account, LayoutV3};
pub use marrow_v2::Hold;

use alloc::string::String;
use marrow_common::queries::{AccountQuery, HoldQuery, HoldsQuery};
use marrow_common::rows::Row;
use marrow_v2::{Currency, CurrencyQuery, LayoutV2};
use marrow_v2_1::Call;
use serde::Deserialize;
use stepwise_sdk::{Entries, Fold, Imported, Ledger, Places, Record, Result, Runtime, Signer};

#[cfg(feature = "module")]
stepwise_sdk::export_runtime!(MarrowV3, folds);

/// What anyone can read.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant is the type that it holds")]
pub enum Query {
    Account(AccountQuery),
    Hold(HoldQuery),
    Holds(HoldsQuery),
    Currency(CurrencyQuery),
    HoldCounts(HoldCountsQuery),
}

/// The rules of v3.
pub struct MarrowV3;

impl Runtime for MarrowV3 {
    const NAME: &str = "marrow-v3";
    type Layout = LayoutV3;
    type Call = Call<LayoutV3>;
    type Query = Query;
    type Row = Row;

    fn prepare(call: &Self::Call, places: &mut Places) -> Result<()> {
        call.prepare(places)
    }

    fn execute(ledger: &mut Ledger<LayoutV3>, signer: Signer, call: Self::Call) -> Result<()> {
        call.execute(ledger, signer)
    }

    fn query(ledger: &Ledger<LayoutV3>, query: Query) -> Result<String> {
        match query {
            Query::Account(query) => query.answer(ledger),
            Query::Hold(query) => query.answer(ledger),
            Query::Holds(query) => query.answer(ledger),
            Query::Currency(query) => query.answer(ledger),
            Query::HoldCounts(query) => query.answer(ledger, |account| account.hold_counts),
        }
    }

    fn import(header: Option<Account>, row: Row) -> Result<Imported<LayoutV3>> {
        rows::import(header, row, |account: &mut Account| &mut account.hold_counts)
    }

    fn export(record: Record<LayoutV3>) -> Result<String> {
        rows::export(record)
    }
}

impl Fold for MarrowV3 {
    type Previous = LayoutV2;
    type Accumulator = Account;

    fn begin(old: marrow_v2::Account) -> Result<Account> {
        Ok(Account { hold_counts: Default::default(), money: old })
    }

    #[inline]
    fn step(account: &mut Account, id: &[u8], hold: Hold, entries: &mut Entries<LayoutV3>) -> Result<()> {
        account.count(hold.currency, 1);
        holds::write::<LayoutV3>(id, &hold, |key, entry| entries.add(key, entry))
    }

    fn finish(account: Account, _: &mut Entries<LayoutV3>) -> Result<Account> {
        Ok(account)
    }

    fn convert_setting(_: &[u8], old: Currency) -> Result<Currency> {
        Ok(old)
    }
}
