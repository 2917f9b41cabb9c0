//! The queries of v4, which take any name of an account, and the one by which the node learns of those names.

use crate::{Records, calls};
use alloc::{string::String, vec::Vec};
use marrow_common::AccountId;
use marrow_common::queries::{AccountQuery, HoldQuery, HoldsQuery};
use marrow_v2::CurrencyQuery;
use marrow_v3::HoldCountsQuery;
use marrow_v4::registers::{AccountsQuery, PositionQuery};
use serde::Deserialize;
use stepwise_sdk::{Ledger, Result, json};

/// What anyone can read.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Query {
    Account(AccountQuery),
    Hold(HoldQuery),
    Holds(HoldsQuery),
    Currency(CurrencyQuery),
    HoldCounts(HoldCountsQuery),
    Accounts(AccountsQuery),
    Position(PositionQuery),
    /// The ids that a name has stood for, oldest first.
    AccountIds(String),
}

impl Query {
    pub fn answer(self, ledger: &Ledger<Records>) -> Result<String> {
        use marrow_v4::Query as V4;
        let resolve = |name: &mut _, hold| calls::resolve(ledger, name, hold);
        let query = match self {
            Self::Account(mut it) => resolve(&mut it.account, None).and(Ok(V4::Account(it)))?,
            Self::Hold(mut it) => resolve(&mut it.account, Some(it.hold)).and(Ok(V4::Hold(it)))?,
            Self::Holds(mut it) => resolve(&mut it.account, None).and(Ok(V4::Holds(it)))?,
            Self::HoldCounts(mut it) => resolve(&mut it.account, None).and(Ok(V4::HoldCounts(it)))?,
            Self::Currency(it) => V4::Currency(it),
            Self::Accounts(it) => V4::Accounts(it),
            Self::Position(it) => V4::Position(it),
            Self::AccountIds(name) => return json::to_string(&account_ids(ledger, &name)?),
        };
        query.answer(ledger, |account| account.hold_counts)
    }
}

fn account_ids(ledger: &Ledger<Records>, name: &str) -> Result<Vec<String>> {
    let (mut ids, mut next) = (Vec::new(), Some(calls::stored_id(ledger, name)?));
    while let Some(id) = next.filter(|id| AccountId::try_from(id.clone()).is_ok())
        && let Some(account) = ledger.header(&id)?
    {
        next = account.merged.map(|merged| merged.into);
        ids.push(id);
    }
    Ok(ids)
}
