//! A depository: cash, one share, and pledges that end by themselves.
//!
//! One source gives three layouts and their planted mistakes, by features. `README.md` lists them.

#![no_std]

extern crate alloc;

mod calls;
#[cfg(all(feature = "depot-2", not(feature = "depot-3")))]
mod convert;
#[cfg(feature = "depot-3")]
mod fold;
pub mod layout;
mod rows;

use alloc::string::String;
use calls::{Call, check_id};
use layout::{ACCOUNTS, Account, BY_OWNER, Records, key_of};
use rows::Row;
use serde::Deserialize;
use stepwise_sdk::{
    Imported, Integer, Ledger, Places, PublicKey, Record, Register, Result, Runtime, Signer, json,
};

#[cfg(not(feature = "depot-2"))]
stepwise_sdk::export_runtime!(Depot);
#[cfg(all(feature = "depot-2", not(feature = "depot-3")))]
stepwise_sdk::export_runtime!(Depot, converts, reverts);
#[cfg(feature = "depot-3")]
stepwise_sdk::export_runtime!(Depot, folds);

/// The first of these features that the build has.
macro_rules! name_of {
    ($($feature:literal),*) => {
        $(if cfg!(feature = $feature) { $feature } else)* { "depot" }
    };
}

/// What can be read.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the names say it all")]
pub enum Query {
    Account { account: String },
    Pledge { account: String, pledge: Integer },
    Count { owner: PublicKey },
}

/// The rules.
pub struct Depot;

impl Runtime for Depot {
    const NAME: &str = name_of!(
        "depot-rowless",
        "depot-terse",
        "depot-2-bucket",
        "depot-2-cells",
        "depot-2-counts",
        "depot-2-drop",
        "depot-2-due",
        "depot-2-early",
        "depot-2-index",
        "depot-2-inverse",
        "depot-2-limit",
        "depot-2-lose-cent",
        "depot-2-owner",
        "depot-2-query",
        "depot-2-reads",
        "depot-2-refusal",
        "depot-2-relisted",
        "depot-2-swap",
        "depot-2-trap",
        "depot-2-waits",
        "depot-3-drop",
        "depot-3-lose-note",
        "depot-3-miscount",
        "depot-3-same-key",
        "depot-3",
        "depot-2"
    );
    type Layout = Records;
    type Call = Call;
    type Query = Query;
    type Row = Row;

    fn prepare(call: &Call, places: &mut Places) -> Result<()> {
        call.prepare(places)
    }

    fn execute(ledger: &mut Ledger<Records>, signer: Signer, call: Call) -> Result<()> {
        call.execute(ledger, signer)
    }

    fn due(ledger: &mut Ledger<Records>, _schedule: Register, record: Record<Records>) -> Result<()> {
        calls::end_pledge(ledger, record)
    }

    fn query(ledger: &Ledger<Records>, query: Query) -> Result<String> {
        match query {
            Query::Account { account: id } => {
                check_id(&id)?;
                let shown = |mut account: Account| {
                    if cfg!(feature = "depot-2-query") && account.is_marked() {
                        account.shares.0 += 1;
                    }
                    Row::of_account(&id, account)
                };
                json::to_string(&ledger.header(&id)?.map(shown))
            }
            Query::Pledge { account: id, pledge } => {
                check_id(&id)?;
                let key = key_of(pledge)?;
                json::to_string(&ledger.entry(&id, &key)?.map(|it| Row::of_pledge(&id, &key, it)))
            }
            Query::Count { owner } => {
                let reads_sum = cfg!(any(feature = "depot-2-counts", feature = "depot-2-index"));
                let register = if reads_sum { ACCOUNTS } else { BY_OWNER };
                json::to_string(&Integer(ledger.total(register, owner)?))
            }
        }
    }

    fn import(header: Option<Account>, row: Row) -> Result<Imported<Records>> {
        row.import(header)
    }

    fn export(record: Record<Records>) -> Result<String> {
        rows::export(record)
    }
}
