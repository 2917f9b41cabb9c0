//! Picks the accounts of standard traffic from a state.

use super::{Account, Hold};
use crate::{
    Error,
    meter::Meter,
    reader::{Logic, Reader},
    scan::{Stored, scan},
};
use serde::Deserialize;
use std::collections::BTreeMap;
use stepwise_engine::{
    State,
    item::{Item, account_key},
};
use stepwise_state::{Range, Tree};
use stepwise_types::{Hash, PublicKey};

/// The busiest accounts, which bring some of their holds.
const ACCOUNTS_WITH_HOLDS: usize = 20_000;

/// The holds and memo bytes that the busiest account brings. The one of rank n brings an n-th.
const HOLDS: u64 = 50_000;
const MEMO_BYTES: usize = 8 << 20;

/// Probes are sure to find an account that has this share of all entries, as one in so many.
const PROBES: u64 = 2048;

/// The fields that rows of the original currency have in every layout.
#[derive(Deserialize)]
struct AccountRow {
    account: String,
    owner: PublicKey,
    balance: String,
}

#[derive(Deserialize)]
struct HoldRow {
    hold: String,
    amount: String,
    memo: String,
    /// Absent for the original currency.
    currency: Option<String>,
}

/// Up to `limit` accounts whose owner is `usable`, spread evenly over the ledger. The account with the
/// most holds comes first, and the order of the others has nothing to do with a sweep's.
pub fn sample(
    state: &State,
    limit: usize,
    usable: &(dyn Fn(&PublicKey) -> bool + Sync),
) -> Result<Vec<Account>, Error> {
    let (tree, logic) = (state.tree(), Logic::of(state)?);
    let meter = Meter::new("choosing accounts", tree.totals(Range::Headers).items, "accounts");
    let giant = most_entries(tree)?;
    // The end of a key is as random as its start, and independent of it.
    let rank =
        |key: &[u8]| if Some(key) == giant.as_deref() { None } else { key.last_chunk::<16>().copied() };
    let mut chosen = BTreeMap::new();
    let worst = parking_lot::Mutex::new(Some([u8::MAX; 16]));
    let work = |items: Vec<Stored>| {
        let (mut reader, worst, mut found) = (logic.reader(tree)?, *worst.lock(), Vec::new());
        for (key, value) in items.iter().filter(|(key, _)| rank(key) <= worst) {
            let account = parse_account(&reader.row(Range::Headers, key, value)?);
            found
                .extend(account.filter(|account| usable(&account.owner)).map(|account| (rank(key), account)));
        }
        meter.add(items.len() as u64);
        Ok(found)
    };
    scan(tree, Range::Headers, work, |found| {
        chosen.extend(found);
        while chosen.len() > limit
            && let Some((rank, _)) = chosen.pop_last()
        {
            *worst.lock() = rank;
        }
        Ok(())
    })?;
    let mut accounts: Vec<Account> = chosen.into_values().collect();
    let mut reader = logic.reader(tree)?;
    for (index, account) in accounts.iter_mut().take(ACCOUNTS_WITH_HOLDS).enumerate() {
        account.holds = some_holds(tree, &mut reader, &account.id, index + 1)?;
    }
    Ok(accounts)
}

/// The key of the account with the most entries, among those that evenly spaced probes hit.
fn most_entries(tree: &Tree) -> Result<Option<Vec<u8>>, Error> {
    let count = tree.totals(Range::Entries).items;
    let mut best = (0, None);
    for index in (0..count).step_by(count.div_ceil(PROBES).max(1) as usize) {
        let Some((mut key, _)) = tree.nth(Range::Entries, index)? else { break };
        key.truncate(size_of::<Hash>());
        best = best.max((tree.totals_under(Range::Entries, &key)?.items, Some(key)));
    }
    Ok(best.1)
}

pub fn parse_account(row: &str) -> Option<Account> {
    let AccountRow { account, owner, balance } = serde_json::from_str(row).ok()?;
    Some(Account { id: account, owner, balance: balance.parse().ok()?, holds: Vec::new() })
}

/// Holds from all over the account, in an order that has nothing to do with a sweep's.
fn some_holds(tree: &Tree, reader: &mut Reader, account: &str, rank: usize) -> Result<Vec<Hold>, Error> {
    let key = account_key(account).0;
    let header = tree.get(Range::Headers, &key)?.expect("the account was found in this tree");
    let prefix = Item::parse(Range::Headers, &key, &header)?.entry_prefix(0)?;
    let mut chosen = BTreeMap::new();
    for item in tree.items(Range::Entries, &prefix) {
        let (key, value) = item?;
        if !key.starts_with(&prefix) {
            break;
        }
        chosen.insert(Hash::of(&key), (key, value.len()));
        if chosen.len() as u64 > HOLDS.div_ceil(rank as u64) {
            chosen.pop_last();
        }
    }
    let (mut holds, mut bytes) = (Vec::new(), 0);
    for (key, length) in chosen.into_values() {
        if bytes >= MEMO_BYTES / rank {
            break;
        }
        bytes += length;
        let value = tree.get(Range::Entries, &key)?.expect("a tree never changes");
        holds.extend(parse_hold(&reader.row(Range::Entries, &key, &value)?));
    }
    Ok(holds)
}

fn parse_hold(row: &str) -> Option<Hold> {
    let HoldRow { hold, amount, memo, currency: None } = serde_json::from_str(row).ok()? else { return None };
    Some(Hold { id: hold.parse().ok()?, amount: amount.parse().ok()?, memo })
}
