//! Marrow's ledger in many currencies. Whatever names no currency means what it meant in v1.

#![no_std]

extern crate alloc;

mod currency;
mod layout;

pub use currency::{AddCurrency, Code, Currency, CurrencyQuery, Issue};
pub use layout::{Account, Balance, BalanceRow, Hold, HoldRow, LayoutV2};

use alloc::string::String;
use marrow_common::calls::{Open, PlaceHold, ReleaseHold, Transfer};
use marrow_common::queries::{AccountQuery, HoldQuery, HoldsQuery};
use marrow_common::{Book, HoldId, rows::Row};
use marrow_v1::LayoutV1;
use serde::Deserialize;
use stepwise_sdk::{Imported, Ledger, Places, Record, Result, Revert, Runtime, Signer, Upgrade};
use stepwise_sdk::{json, require};

#[cfg(feature = "module")]
stepwise_sdk::export_runtime!(MarrowV2, converts, reverts);

/// What a member or the operators can ask for.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant is the type that it holds")]
pub enum Call {
    Open(Open),
    Transfer(Transfer<LayoutV2>),
    PlaceHold(PlaceHold<LayoutV2>),
    ReleaseHold(ReleaseHold<LayoutV2>),
    AddCurrency(AddCurrency),
    Issue(Issue),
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
}

/// The rules of v2.
pub struct MarrowV2;

impl Runtime for MarrowV2 {
    const NAME: &str = "marrow-v2";
    type Layout = LayoutV2;
    type Call = Call;
    type Query = Query;
    type Row = Row;

    fn prepare(call: &Call, places: &mut Places) -> Result<()> {
        match call {
            Call::Open(call) => call.prepare(places),
            Call::Transfer(call) => call.prepare(places),
            Call::PlaceHold(call) => call.prepare(places),
            Call::ReleaseHold(call) => call.prepare(places),
            Call::AddCurrency(call) => call.prepare(places),
            Call::Issue(call) => call.prepare(places),
        }
    }

    fn execute(ledger: &mut Ledger<LayoutV2>, signer: Signer, call: Call) -> Result<()> {
        match call {
            Call::Open(call) => call.execute(ledger, signer),
            Call::Transfer(call) => call.execute(ledger, signer),
            Call::PlaceHold(call) => call.execute(ledger, signer),
            Call::ReleaseHold(call) => call.execute(ledger, signer),
            Call::AddCurrency(call) => call.execute(ledger, signer),
            Call::Issue(call) => call.execute(ledger, signer),
        }
    }

    fn query(ledger: &Ledger<LayoutV2>, query: Query) -> Result<String> {
        match query {
            Query::Account(query) => query.answer(ledger),
            Query::Hold(query) => query.answer(ledger),
            Query::Holds(query) => query.answer(ledger),
            Query::Currency(query) => query.answer(ledger),
        }
    }

    fn import(header: Option<Account>, row: Row) -> Result<Imported<LayoutV2>> {
        row.import(header)
    }

    fn export(record: Record<LayoutV2>) -> Result<String> {
        match record {
            Record::Header(id, account) => json::to_string(&LayoutV2::account_row(id, &account)),
            Record::Entry(id, key, hold) => {
                json::to_string(&LayoutV2::hold_row(id, HoldId::from_key(key)?, &hold))
            }
            Record::Setting(key, currency) => json::to_string(&currency.row(Code::parse(key)?)),
        }
    }
}

impl Upgrade for MarrowV2 {
    type Previous = LayoutV1;

    #[inline]
    fn convert_header(old: marrow_v1::Account) -> Result<Account> {
        let original = Balance { held: old.held, available: old.available };
        Ok(Account { original, others: Default::default(), owner: old.owner })
    }

    #[inline]
    fn convert_entry(_: &[u8], old: marrow_v1::Hold) -> Result<Hold> {
        Ok(Hold { currency: Code::ORIGINAL, memo: old.memo, amount: old.amount })
    }

    fn convert_setting(_: &[u8], (): ()) -> Result<Currency> {
        Err("v1 has no settings".into())
    }
}

impl Revert for MarrowV2 {
    #[inline]
    fn revert_header(new: Account) -> Result<marrow_v1::Account> {
        require(new.others.is_empty(), ONE_CURRENCY)?;
        let Balance { held, available } = new.original;
        Ok(marrow_v1::Account { owner: new.owner, available, held })
    }

    #[inline]
    fn revert_entry(_: &[u8], new: Hold) -> Result<marrow_v1::Hold> {
        require(new.currency == Code::ORIGINAL, ONE_CURRENCY)?;
        Ok(marrow_v1::Hold { amount: new.amount, memo: new.memo })
    }

    fn revert_setting(_: &[u8], _: Currency) -> Result<()> {
        Err(ONE_CURRENCY.into())
    }
}

const ONE_CURRENCY: &str = "v1 has only the original currency";
