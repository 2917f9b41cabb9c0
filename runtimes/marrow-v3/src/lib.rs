//! Marrow's ledger with holds kept and counted by currency. Every earlier call and query means the same.

#![no_std]

extern crate alloc;

mod layout;

pub use layout::{Account, LayoutV3};

use alloc::{string::String, vec::Vec};
use marrow_common::queries::{AccountQuery, HoldQuery, HoldsQuery};
use marrow_common::{AccountId, Book, HoldId, rows::Row};
use marrow_v2::{Code, Currency, CurrencyQuery, Hold, LayoutV2, MarrowV2};
use marrow_v2_1::Call;
use serde::{Deserialize, Serialize};
use stepwise_sdk::{Entries, Fold, Imported, Integer, Ledger, Places, Record, Result, Runtime, Signer, json};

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

/// Asks how many holds an account has in each currency.
#[derive(Deserialize)]
pub struct HoldCountsQuery {
    account: AccountId,
}

#[derive(Serialize)]
struct CountRow {
    currency: Code,
    count: Integer,
}

impl HoldCountsQuery {
    fn answer(self, ledger: &Ledger<LayoutV3>) -> Result<String> {
        let row = |&(currency, count): &(Code, u64)| CountRow { currency, count: Integer(count.into()) };
        let account = ledger.header(&self.account)?;
        json::to_string(&account.map(|account| account.hold_counts.iter().map(row).collect::<Vec<_>>()))
    }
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
            Query::HoldCounts(query) => query.answer(ledger),
        }
    }

    fn import(header: Option<Account>, row: Row) -> Result<Imported<LayoutV3>> {
        let mut imported = row.import::<LayoutV3>(header)?;
        // A row has only the original currency, so its hold needs no marker.
        if let Some((key, hold)) = &mut imported.entry {
            *key = layout::key(hold.currency.as_bytes(), key);
            imported.header.count(hold.currency, 1);
        }
        Ok(imported)
    }

    fn export(record: Record<LayoutV3>) -> Result<String> {
        match record {
            Record::Header(id, account) => json::to_string(&LayoutV3::account_row(id, &account)),
            Record::Entry(account, key, hold) => match layout::id_under(hold.currency.as_bytes(), key) {
                Some(id) => json::to_string(&LayoutV3::hold_row(account, HoldId::from_key(id)?, &hold)),
                // A marker has no row.
                None => Ok(String::new()),
            },
            Record::Setting(key, currency) => MarrowV2::export(Record::Setting(key, currency)),
        }
    }
}

impl Fold for MarrowV3 {
    type Previous = LayoutV2;
    type Accumulator = Account;

    fn begin(old: marrow_v2::Account) -> Result<Account> {
        Ok(Account { hold_counts: Vec::new(), money: old })
    }

    #[inline]
    fn step(account: &mut Account, id: &[u8], hold: Hold, entries: &mut Entries<LayoutV3>) -> Result<()> {
        account.count(hold.currency, 1);
        layout::write_hold(id, &hold, |key, entry| entries.add(key, entry))
    }

    fn finish(account: Account, _: &mut Entries<LayoutV3>) -> Result<Account> {
        Ok(account)
    }

    fn convert_setting(_: &[u8], old: Currency) -> Result<Currency> {
        Ok(old)
    }
}
