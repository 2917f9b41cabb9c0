//! Marrow's ledger in one currency: accounts with a balance in cents, and holds on it.

#![no_std]

extern crate alloc;

mod layout;

pub use layout::{Account, Hold, LayoutV1};

use alloc::string::String;
use marrow_common::calls::{Open, PlaceHold, ReleaseHold, Transfer};
use marrow_common::queries::{AccountQuery, HoldQuery, HoldsQuery};
use marrow_common::{Book, HoldId, rows::Row};
use serde::Deserialize;
use stepwise_sdk::{Imported, Ledger, Places, Record, Result, Runtime, Signer, json};

#[cfg(feature = "module")]
stepwise_sdk::export_runtime!(MarrowV1);

/// What a member can ask for.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant is the type that it holds")]
pub enum Call {
    Open(Open),
    Transfer(Transfer<LayoutV1>),
    PlaceHold(PlaceHold<LayoutV1>),
    ReleaseHold(ReleaseHold<LayoutV1>),
}

/// What anyone can read.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant is the type that it holds")]
pub enum Query {
    Account(AccountQuery),
    Hold(HoldQuery),
    Holds(HoldsQuery),
}

/// The rules of v1.
pub struct MarrowV1;

impl Runtime for MarrowV1 {
    const NAME: &str = "marrow-v1";
    type Layout = LayoutV1;
    type Call = Call;
    type Query = Query;
    type Row = Row;

    fn prepare(call: &Call, places: &mut Places) -> Result<()> {
        match call {
            Call::Open(call) => call.prepare(places),
            Call::Transfer(call) => call.prepare(places),
            Call::PlaceHold(call) => call.prepare(places),
            Call::ReleaseHold(call) => call.prepare(places),
        }
    }

    fn execute(ledger: &mut Ledger<LayoutV1>, signer: Signer, call: Call) -> Result<()> {
        match call {
            Call::Open(call) => call.execute(ledger, signer),
            Call::Transfer(call) => call.execute(ledger, signer),
            Call::PlaceHold(call) => call.execute(ledger, signer),
            Call::ReleaseHold(call) => call.execute(ledger, signer),
        }
    }

    fn query(ledger: &Ledger<LayoutV1>, query: Query) -> Result<String> {
        match query {
            Query::Account(query) => query.answer(ledger),
            Query::Hold(query) => query.answer(ledger),
            Query::Holds(query) => query.answer(ledger),
        }
    }

    fn import(header: Option<Account>, row: Row) -> Result<Imported<LayoutV1>> {
        row.import(header)
    }

    fn export(record: Record<LayoutV1>) -> Result<String> {
        match record {
            Record::Header(id, account) => json::to_string(&LayoutV1::account_row(id, &account)),
            Record::Entry(id, key, hold) => {
                json::to_string(&LayoutV1::hold_row(id, HoldId::from_key(key)?, &hold))
            }
            Record::Setting(..) => Err("v1 has no settings".into()),
        }
    }
}
