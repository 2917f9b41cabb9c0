//! The queries of v4, which take any name of an account, the one by which the node learns of those names, and
//! the operators' view of the vault.

use crate::{Account, Records, VAULT, calls, merges};
use alloc::{string::String, vec::Vec};
use marrow_common::queries::{AccountQuery, HoldQuery, page_size};
use marrow_common::{AccountId, Book, HoldId};
use marrow_v2::{Code, CurrencyQuery};
use marrow_v3::{HoldCountsQuery, holds};
use marrow_v4::registers::{AccountsQuery, PositionQuery};
use serde::{Deserialize, Serialize};
use stepwise_sdk::{Integer, Ledger, Result, json};

/// A page ends once its memos have this many bytes, as in earlier versions.
const PAGE_MEMO_BYTES: usize = 32 << 10;

/// The host allows 1,024 reads, and a number takes three. No call has followed a name past this many accounts.
const REACH: usize = 1024 - 3;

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
    /// The vault's row. The node gives it to no member.
    Vault {},
}

impl Query {
    pub fn answer(self, ledger: &Ledger<Records>) -> Result<String> {
        let resolve = |name: &mut _, hold| calls::resolve(ledger, name, hold);
        match self {
            Self::Account(mut it) => resolve(&mut it.account, None).and_then(|()| it.answer(ledger)),
            Self::Hold(mut it) => resolve(&mut it.account, Some(it.hold)).and_then(|()| it.answer(ledger)),
            Self::Holds(it) => it.answer(ledger),
            Self::HoldCounts(it) => hold_counts(ledger, &it.account),
            Self::Currency(it) => it.answer(ledger),
            Self::Accounts(it) => it.answer(ledger),
            Self::Position(it) => it.answer(ledger),
            Self::AccountIds(name) => {
                let path = match AccountId::try_from(name) {
                    Ok(name) => merges::path(ledger, calls::stored_id(ledger, &name)?, REACH)?,
                    Err(_) => Vec::new(),
                };
                json::to_string(&Vec::from_iter(path.into_iter().map(|(id, _)| id)))
            }
            Self::Vault {} => {
                json::to_string(&ledger.header(VAULT)?.as_ref().map(|it| Records::account_row(VAULT, it)))
            }
        }
    }
}

/// The accounts that a name has stood for. Each may have some of its holds.
fn path(ledger: &Ledger<Records>, name: &str) -> Result<Vec<(String, Account)>> {
    merges::path(ledger, calls::stored_id(ledger, name)?, usize::MAX)
}

/// Asks for a page of the holds in all accounts that a name has stood for, in order of id.
#[derive(Deserialize)]
pub struct HoldsQuery {
    account: AccountId,
    after: Option<HoldId>,
    limit: Option<Integer>,
}

#[derive(Serialize)]
struct Page<Row> {
    holds: Vec<Row>,
    next: Option<HoldId>,
}

impl HoldsQuery {
    fn answer(self, ledger: &Ledger<Records>) -> Result<String> {
        let (limit, path) = (page_size(self.limit)?, path(ledger, &self.account)?);
        if path.is_empty() {
            return json::to_string(&());
        }
        let (after, mut heads) = (self.after.map(HoldId::key), Vec::new());
        for (id, _) in path.iter().filter(|(_, account)| !account.hold_counts.is_empty()) {
            heads.extend(Records::next_hold(ledger, id, after.as_slice().as_flattened())?.map(|it| (id, it)));
        }
        let (mut holds, mut memo_bytes, mut last) = (Vec::new(), 0, None);
        let next = loop {
            let Some(first) = (0..heads.len()).min_by_key(|&index| &heads[index].1.0) else { break None };
            let (account, (key, hold)) = heads.remove(first);
            let id = HoldId::from_key(&key)?;
            // The next page starts after an id, so holds that share one stay together.
            if (holds.len() >= limit || memo_bytes >= PAGE_MEMO_BYTES) && last != Some(id) {
                break last;
            }
            (memo_bytes, last) = (memo_bytes + hold.memo.as_bytes().len(), Some(id));
            holds.push((account, id, hold));
            if let Some(head) = Records::next_hold(ledger, account, &key)? {
                heads.insert(first, (account, head));
            }
        };
        let holds = holds.iter().map(|(account, id, hold)| Records::hold_row(account, *id, hold)).collect();
        json::to_string(&Page { holds, next })
    }
}

#[derive(Serialize)]
struct CountRow {
    currency: Code,
    count: Integer,
}

fn hold_counts(ledger: &Ledger<Records>, name: &str) -> Result<String> {
    let (path, mut counts) = (path(ledger, name)?, Vec::new());
    for &(currency, count) in path.iter().flat_map(|(_, account)| &account.hold_counts) {
        holds::count(&mut counts, currency, count.cast_signed());
    }
    let rows =
        counts.into_iter().map(|(currency, count)| CountRow { currency, count: Integer(count.into()) });
    json::to_string(&(!path.is_empty()).then(|| Vec::from_iter(rows)))
}
