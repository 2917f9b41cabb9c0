//! Marrow v2 with batches of transfers. The layout is v2's, so enacting it starts no migration.

#![no_std]

extern crate alloc;

use alloc::string::String;
use marrow_common::calls::{Open, PlaceHold, ReleaseHold, Transfer};
use marrow_common::{Book, batch::Batch, rows::Row};
use marrow_v2::{Account, AddCurrency, Code, Currency, Issue, LayoutV2, MarrowV2, Query};
use serde::Deserialize;
use stepwise_sdk::{Imported, Ledger, Places, Record, Result, Runtime, Signer};

#[cfg(feature = "module")]
stepwise_sdk::export_runtime!(MarrowV2_1);

/// What a member or the operators can ask for, on any layout with currencies.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case", bound = "")]
#[allow(missing_docs, reason = "each variant is the type that it holds")]
pub enum Call<B: Book> {
    Open(Open),
    Transfer(Transfer<B>),
    PlaceHold(PlaceHold<B>),
    ReleaseHold(ReleaseHold<B>),
    AddCurrency(AddCurrency),
    Issue(Issue),
    Batch(Batch<B>),
}

impl<B: Book<Currency = Code, Setting = Currency>> Call<B> {
    /// Checks what needs no state, and names what the call reads.
    pub fn prepare(&self, places: &mut Places) -> Result<()> {
        match self {
            Self::Open(call) => call.prepare(places),
            Self::Transfer(call) => call.prepare(places),
            Self::PlaceHold(call) => call.prepare(places),
            Self::ReleaseHold(call) => call.prepare(places),
            Self::AddCurrency(call) => call.prepare(places),
            Self::Issue(call) => call.prepare(places),
            Self::Batch(call) => call.prepare(places),
        }
    }

    /// Runs the call.
    pub fn execute(self, ledger: &mut Ledger<B>, signer: Signer) -> Result<()> {
        match self {
            Self::Open(call) => call.execute(ledger, signer),
            Self::Transfer(call) => call.execute(ledger, signer),
            Self::PlaceHold(call) => call.execute(ledger, signer),
            Self::ReleaseHold(call) => call.execute(ledger, signer),
            Self::AddCurrency(call) => call.execute(ledger, signer),
            Self::Issue(call) => call.execute(ledger, signer),
            Self::Batch(call) => call.execute(ledger, signer),
        }
    }
}

/// The rules of v2.1.
pub struct MarrowV2_1;

impl Runtime for MarrowV2_1 {
    const NAME: &str = "marrow-v2.1";
    type Layout = LayoutV2;
    type Call = Call<LayoutV2>;
    type Query = Query;
    type Row = Row;

    fn prepare(call: &Self::Call, places: &mut Places) -> Result<()> {
        call.prepare(places)
    }

    fn execute(ledger: &mut Ledger<LayoutV2>, signer: Signer, call: Self::Call) -> Result<()> {
        call.execute(ledger, signer)
    }

    fn query(ledger: &Ledger<LayoutV2>, query: Query) -> Result<String> {
        MarrowV2::query(ledger, query)
    }

    fn import(header: Option<Account>, row: Row) -> Result<Imported<LayoutV2>> {
        MarrowV2::import(header, row)
    }

    fn export(record: Record<LayoutV2>) -> Result<String> {
        MarrowV2::export(record)
    }
}
