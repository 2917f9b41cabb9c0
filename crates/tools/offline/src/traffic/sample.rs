//! Picks the accounts of standard traffic from a state.

use super::Account;
use crate::{
    Error,
    ledger::{
        reader::{Logic, Reader},
        scan::{Stored, scan},
    },
    meter::Meter,
};
use rayon::prelude::*;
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

/// A scan keeps the holds that it may choose if they are so few or so short. Others are read again.
const FEW_HOLDS: usize = 1000;
const SHORT_BYTES: usize = 256;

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
    let (mut accounts, holds) = (without_holds(state, limit, usable)?, Holds::of(state)?);
    accounts.par_iter_mut().enumerate().try_for_each(|(index, account)| holds.fill(index, account))?;
    Ok(accounts)
}

/// Gives the accounts of a sample their holds.
pub struct Holds(Tree, Logic);

impl Holds {
    pub fn of(state: &State) -> Result<Self, Error> {
        Ok(Self(state.tree().clone(), Logic::of(state)?))
    }

    /// For the account with this index in the sample.
    pub fn fill(&self, index: usize, account: &mut Account) -> Result<(), Error> {
        if index < ACCOUNTS_WITH_HOLDS {
            account.holds = some_holds(&self.0, &mut self.1.reader(&self.0)?, &account.id, index + 1)?;
        }
        Ok(())
    }
}

/// The accounts of a [`sample`], for which it reads only headers.
pub fn without_holds(
    state: &State,
    limit: usize,
    usable: &(dyn Fn(&PublicKey) -> bool + Sync),
) -> Result<Vec<Account>, Error> {
    let (tree, logic) = (state.tree(), Logic::of(state)?);
    let (giant, total) = (most_entries(tree)?, tree.totals(Range::Headers).items);
    let meter = Meter::new("choosing accounts", total, "accounts");
    // The end of a key is as random as its start, and independent of it.
    let rank = |key: &[u8]| {
        key.last_chunk().filter(|_| Some(key) != giant.as_deref()).map(|end| u128::from_be_bytes(*end))
    };
    // So a span of ranks holds a known share of the accounts, and only those need be read. The span grows
    // until enough of them are usable.
    let (mut chosen, mut wanted, mut passed) = (Vec::new(), (limit as u128) * 17 / 16 + 64, None);
    while chosen.len() < limit && passed != Some(u128::MAX) {
        let worst = (u128::MAX / u128::from(total.max(1))).saturating_mul(wanted);
        let is_in_span = |rank| rank <= Some(worst) && (passed.is_none() || rank > passed);
        let work = |items: Vec<Stored>| {
            let (mut reader, mut found) = (logic.reader(tree)?, Vec::new());
            for (key, value) in items.iter().filter(|(key, _)| is_in_span(rank(key))) {
                let account = parse_account(&reader.row(Range::Headers, key, value)?);
                found.extend(account.filter(|it| usable(&it.owner)).map(|account| (rank(key), account)));
            }
            meter.add(items.len() as u64);
            Ok(found)
        };
        meter.set(0);
        scan(tree, Range::Headers, work, |found| {
            chosen.extend(found);
            Ok(())
        })?;
        let shortfall = (limit / chosen.len().max(1)) as u128 + 1;
        (wanted, passed) = (wanted.saturating_mul(shortfall), Some(worst));
    }
    chosen.par_sort_unstable_by_key(|(rank, _)| *rank);
    Ok(chosen.into_iter().take(limit).map(|(_, account)| account).collect())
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
fn some_holds(tree: &Tree, reader: &mut Reader, account: &str, rank: usize) -> Result<Vec<u64>, Error> {
    let key = account_key(account).0;
    let header = tree.get(Range::Headers, &key)?.expect("the account was found in this tree");
    let prefix = Item::parse(Range::Headers, &key, &header)?.entry_prefix(0)?;
    let (mut chosen, most) = (BTreeMap::new(), HOLDS.div_ceil(rank as u64) as usize);
    tree.scan(Range::Entries, &prefix, |key, value| {
        let (is_own, hash) = (key.starts_with(&prefix), Hash::of(key));
        if is_own && (chosen.len() < most || chosen.last_key_value().is_some_and(|(last, _)| hash < *last)) {
            chosen.insert(
                hash,
                (
                    key.to_vec(),
                    value.len(),
                    (most <= FEW_HOLDS || value.len() <= SHORT_BYTES).then(|| value.to_vec()),
                ),
            );
            if chosen.len() > most {
                chosen.pop_last();
            }
        }
        Ok::<_, Error>(is_own)
    })?;
    let (mut holds, mut bytes) = (Vec::new(), 0);
    for (key, length, kept) in chosen.into_values() {
        if bytes >= MEMO_BYTES / rank {
            break;
        }
        bytes += length;
        let value = match kept {
            Some(value) => value.into(),
            None => tree.get(Range::Entries, &key)?.expect("a tree never changes"),
        };
        holds.extend(parse_hold(&reader.row(Range::Entries, &key, &value)?));
    }
    Ok(holds)
}

fn parse_hold(row: &str) -> Option<u64> {
    serde_json::from_str::<HoldRow>(row).ok().filter(|row| row.currency.is_none())?.hold.parse().ok()
}
