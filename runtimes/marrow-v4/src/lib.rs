//! Marrow's ledger with clearing calls, positions and holds that expire. Every earlier call and query means the same.

#![no_std]

extern crate alloc;

pub mod calls;
mod convert;
mod layout;
pub mod registers;
mod terms;

pub use calls::Call;
pub use layout::{Account, Hold, LayoutV4};
pub use terms::{Money, Reference, Terms};

use alloc::string::String;
use marrow_common::queries::{AccountQuery, HoldQuery, HoldsQuery};
use marrow_common::{Book, rows::Row};
use marrow_v2::{Code, Currency, CurrencyQuery};
use marrow_v3::{HoldCountsQuery, holds::Counts, rows};
use registers::{AccountsQuery, PositionQuery};
use serde::Deserialize;
use stepwise_sdk::{Imported, Integer, Ledger, Places, Record, Register, Result, Runtime, Signer};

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
    Accounts(AccountsQuery),
    Position(PositionQuery),
}

impl Query {
    /// The answer, as JSON. `counts` takes those of holds out of a header.
    pub fn answer<B: Clearing>(self, ledger: &Ledger<B>, counts: fn(B::Header) -> Counts) -> Result<String> {
        match self {
            Self::Account(query) => query.answer(ledger),
            Self::Hold(query) => query.answer(ledger),
            Self::Holds(query) => query.answer(ledger),
            Self::Currency(query) => query.answer(ledger),
            Self::HoldCounts(query) => query.answer(ledger, counts),
            Self::Accounts(query) => query.answer(ledger),
            Self::Position(query) => query.answer(ledger),
        }
    }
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

    fn due(ledger: &mut Ledger<LayoutV4>, _: Register, record: Record<LayoutV4>) -> Result<()> {
        registers::expire(ledger, record)
    }

    fn query(ledger: &Ledger<LayoutV4>, query: Query) -> Result<String> {
        query.answer(ledger, |account| account.hold_counts)
    }

    fn import(header: Option<Account>, row: Row) -> Result<Imported<LayoutV4>> {
        rows::import(header, row, |account: &mut Account| &mut account.hold_counts)
    }

    fn export(record: Record<LayoutV4>) -> Result<String> {
        rows::export(record)
    }
}
