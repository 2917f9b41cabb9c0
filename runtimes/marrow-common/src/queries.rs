//! The three queries of v1. Each answers `null` if what it names does not exist.

use crate::{AccountId, Book, HoldId};
use alloc::{string::String, vec::Vec};
use serde::{Deserialize, Serialize};
use stepwise_sdk::{Integer, Ledger, Result, json, require};

const MAX_PAGE_ROWS: u128 = 100;

/// A page ends once its memos have this many bytes, so it fits an answer with every byte escaped.
const PAGE_MEMO_BYTES: usize = 32 << 10;

/// Asks for an account's row.
#[derive(Deserialize)]
pub struct AccountQuery {
    /// The account's id.
    pub account: AccountId,
}

impl AccountQuery {
    /// The answer, as JSON.
    pub fn answer<B: Book>(self, ledger: &Ledger<B>) -> Result<String> {
        let account = ledger.header(&self.account)?;
        json::to_string(&account.as_ref().map(|account| B::account_row(&self.account, account)))
    }
}

/// Asks for a hold's row.
#[derive(Deserialize)]
pub struct HoldQuery {
    /// The account's id.
    pub account: AccountId,
    /// The hold's id.
    pub hold: HoldId,
}

impl HoldQuery {
    /// The answer, as JSON.
    pub fn answer<B: Book>(self, ledger: &Ledger<B>) -> Result<String> {
        let hold = B::find_hold(ledger, &self.account, &self.hold.key())?;
        json::to_string(&hold.as_ref().map(|hold| B::hold_row(&self.account, self.hold, hold)))
    }
}

/// Asks for a page of an account's holds, in order of id.
#[derive(Deserialize)]
pub struct HoldsQuery {
    /// The account's id.
    pub account: AccountId,
    after: Option<HoldId>,
    limit: Option<Integer>,
}

#[derive(Serialize)]
struct Page<Row> {
    holds: Vec<Row>,
    /// The `after` of the next page, or `null` on the last one.
    next: Option<HoldId>,
}

impl HoldsQuery {
    /// The answer, as JSON.
    pub fn answer<B: Book>(self, ledger: &Ledger<B>) -> Result<String> {
        let limit = page_size(self.limit)?;
        if ledger.header(&self.account)?.is_none() {
            return json::to_string(&());
        }
        let (mut holds, mut memo_bytes, mut after) = (Vec::new(), 0, self.after);
        let next = loop {
            let key = after.map(HoldId::key);
            let key = key.as_slice().as_flattened();
            // Reading one hold past the page tells whether there is a next one.
            let Some((key, hold)) = B::next_hold(ledger, &self.account, key)? else { break None };
            if holds.len() == limit || memo_bytes >= PAGE_MEMO_BYTES {
                break after;
            }
            let id = HoldId::from_key(&key)?;
            memo_bytes += B::read_hold(&hold).2.as_bytes().len();
            holds.push((id, hold));
            after = Some(id);
        };
        let holds = holds.iter().map(|(id, hold)| B::hold_row(&self.account, *id, hold)).collect();
        json::to_string(&Page { holds, next })
    }
}

/// The rows of a page, for a query with this `limit`.
pub fn page_size(limit: Option<Integer>) -> Result<usize> {
    let limit = limit.map_or(MAX_PAGE_ROWS, |limit| limit.0);
    require((1..=MAX_PAGE_ROWS).contains(&limit), "`limit` must be from 1 to 100").map(|()| limit as usize)
}
