//! An old account that a call or a query meets while a fold is open.

use super::{Accounts, OldEntry, Packed, Unfolded, Whole};
use crate::{
    Converter, Fault, State,
    calls::for_each_call,
    item::{Item, account_key},
    ledger::Stored,
    records, weight,
};
use std::collections::BTreeSet;
use stepwise_state::{Batch, Range};

/// The entries of a small account, converted in memory. A write to any part of the account stores all of it.
#[derive(Default)]
pub(crate) struct Restructured {
    pub entries: Batch,
    /// The keys of the entries that they replace.
    pub old_keys: Vec<Vec<u8>>,
}

/// The stored value of an account's new header, and its entries.
type NewAccount = (Vec<u8>, Restructured);

impl Restructured {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.old_keys.is_empty()
    }
}

/// Why an old item cannot be used yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Obstacle {
    /// It waits for a repair.
    Parked,
    /// Its account is large, and waits for its job.
    Converting,
}

impl Stored<'_> {
    /// Converts the account of an old header, and gives the weight of that and of storing the result.
    /// It reads the account's `entries` unless they are given.
    pub fn restructure(
        &self,
        converter: &mut Converter,
        header: &Item<'_>,
        entries: Option<Vec<OldEntry>>,
    ) -> Result<(u64, Result<NewAccount, Obstacle>), Fault> {
        let accounts = Accounts::new(self.tree, self.step_weight);
        let Whole { weight, old_keys, result } = match entries {
            Some(entries) => accounts.convert_with(converter, header, entries)?,
            None => accounts.convert(converter, header)?,
        };
        let page = if old_keys.is_empty() { weight::RANDOM_READ } else { weight::ENTRY_PAGE };
        let result = match result {
            Ok(Packed { header, entries, .. }) => Ok((header, Restructured { entries, old_keys })),
            Err(Unfolded::Large) if !records::is_parked(self.tree, header.account_key)? => {
                Err(Obstacle::Converting)
            }
            Err(_) => Err(Obstacle::Parked),
        };
        Ok(((weight + page).min(self.step_weight), result))
    }

    /// Whether this account is of no use until a job has converted it.
    pub fn needs_job(&self, account: &str) -> Result<bool, Fault> {
        let Some(conversion) = self.conversion.filter(|conversion| conversion.folds()) else {
            return Ok(false);
        };
        let key = account_key(account).0;
        let Some(value) = self.tree.get(Range::Headers, &key)? else { return Ok(false) };
        let header = Item::parse(Range::Headers, &key, &value)?;
        Ok(header.layout != self.layout
            && self.restructure(&mut conversion.converter()?, &header, None)?.1.err()
                == Some(Obstacle::Converting))
    }
}

impl State {
    /// For each call, the accounts that it says it will touch.
    pub fn accounts_named(&self, calls: &[&str]) -> Result<Vec<BTreeSet<String>>, Fault> {
        for_each_call(&self.runtime()?, calls, |instance, call| {
            let places = instance.prepare(call)?.result.unwrap_or_default();
            Ok(places.iter().map(|place| place.account.to_owned()).collect())
        })
    }

    /// For each call, an account that it names and that a leader has asked for.
    pub fn awaited_by(&self, calls: &[&str]) -> Result<Vec<Option<String>>, Fault> {
        let jobs = self.system().jobs_for_calls();
        if jobs.is_empty() {
            return Ok(vec![None; calls.len()]);
        }
        let awaited =
            |named: BTreeSet<String>| named.into_iter().find(|it| jobs.iter().any(|job| job.account == *it));
        Ok(self.accounts_named(calls)?.into_iter().map(awaited).collect())
    }

    /// Whether this account is of no use until a job has converted it. That can take converting a small one.
    pub fn needs_job(&self, account: &str) -> Result<bool, Fault> {
        self.stored(self.conversion()?.as_ref()).needs_job(account)
    }

    /// The same in two reads, for an account that has needed one.
    pub fn still_needs_job(&self, account: &str) -> Result<bool, Fault> {
        let key = account_key(account).0;
        let Some(value) = self.tree.get(Range::Headers, &key)? else { return Ok(false) };
        Ok(Item::parse(Range::Headers, &key, &value)?.layout != self.system.layout
            && !records::is_parked(&self.tree, &key)?)
    }
}
