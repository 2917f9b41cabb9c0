//! Marrow's ledger with clearing calls, positions and holds that expire. Every earlier call and query means the same.

#![no_std]

extern crate alloc;

pub mod calls;
mod convert;
mod layout;
mod terms;

pub use calls::Call;
pub use layout::{Account, Hold, LayoutV4};
pub use terms::{Money, Reference, Terms};

use alloc::string::String;
use marrow_common::queries::{AccountQuery, HoldQuery, HoldsQuery};
use marrow_common::{Book, rows::Row};
use marrow_v2::{Code, Currency, CurrencyQuery};
use marrow_v3::{HoldCountsQuery, rows};
use serde::Deserialize;
use stepwise_sdk::{Imported, Integer, Ledger, Places, Record, Result, Runtime, Signer};

#[cfg(feature = "module")]
stepwise_sdk::export_runtime!(MarrowV4, converts, reverts);

/// A [`Book`] that also has the fields which the calls of v4 need.
pub trait Clearing: Book<Currency = Code, Setting = Currency> {
    /// A hold's terms.
    fn terms(hold: &mut Self::Entry) -> &mut Terms;

    /// An account's part of its owner's limit.
    fn floor(account: &mut Self::Header) -> &mut Integer;
}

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

/// The rules of v4.
pub struct MarrowV4;

impl Runtime for MarrowV4 {
    const NAME: &str = "marrow-v4";
    type Layout = LayoutV4;
    type Call = Call<LayoutV4>;
    type Query = Query;
    type Row = Row;

    fn prepare(call: &Self::Call, places: &mut Places) -> Result<()> {
        call.prepare(places)
    }

    fn execute(ledger: &mut Ledger<LayoutV4>, signer: Signer, call: Self::Call) -> Result<()> {
        call.execute(ledger, signer).map(drop)
    }

    fn query(ledger: &Ledger<LayoutV4>, query: Query) -> Result<String> {
        match query {
            Query::Account(query) => query.answer(ledger),
            Query::Hold(query) => query.answer(ledger),
            Query::Holds(query) => query.answer(ledger),
            Query::Currency(query) => query.answer(ledger),
            Query::HoldCounts(query) => query.answer(ledger, |account| account.hold_counts),
        }
    }

    fn import(header: Option<Account>, row: Row) -> Result<Imported<LayoutV4>> {
        rows::import(header, row, |account: &mut Account| &mut account.hold_counts)
    }

    fn export(record: Record<LayoutV4>) -> Result<String> {
        rows::export(record)
    }
}
