//! An old account that a call or a query meets while a fold is open.

use super::{Accounts, OldEntry, Packed, Unfolded, Whole, ahead::SMALL_BYTES};
use crate::{
    Conversion, Converter, Fault, State,
    calls::for_each_call,
    item::{EntryPrefix, Item, account_key},
    ledger::Stored,
    records, weight,
};
use std::collections::BTreeSet;
use stepwise_state::{Batch, Range};

/// Entries that take no more than this are usually in the page cache.
const CACHED_ENTRY_BYTES: u64 = 4 << 30;

/// The entries of a small account, converted in memory.
#[derive(Default)]
pub(crate) struct Restructured {
    pub entries: Batch,
    /// The keys of the entries that they replace.
    pub old_keys: Vec<Vec<u8>>,
    /// The bytes of those entries.
    pub old_bytes: u64,
    /// The weight of making them.
    pub weight: u64,
}

/// The stored value of an account's new header, and its entries.
type NewAccount = (Vec<u8>, Restructured);

impl Restructured {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.old_keys.is_empty()
    }

    /// The bytes of the new entries.
    pub fn bytes(&self) -> u64 {
        self.entries.iter().map(|(key, value)| (key.len() + value.len()) as u64).sum()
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
    /// Converts the account of an old header, and gives the weight of that. Before protocol 7 it includes a page to store.
    /// It reads the account's `entries` unless they are given.
    pub fn restructure(
        &self,
        converter: &mut Converter,
        header: &Item<'_>,
        entries: Option<Vec<OldEntry>>,
    ) -> Result<(u64, Result<NewAccount, Obstacle>), Fault> {
        let accounts = Accounts::new(self.tree, self.step_weight);
        let Whole { weight, old_keys, old_bytes, result } = match entries {
            Some(entries) => accounts.convert_with(converter, header, entries)?,
            None => accounts.convert(converter, header)?,
        };
        let page =
            if old_keys.is_empty() || self.defers_entries { weight::RANDOM_READ } else { weight::ENTRY_PAGE };
        let weight = (weight + page).min(self.step_weight);
        let result = match result {
            Ok(Packed { header, entries, .. }) => {
                Ok((header, Restructured { entries, old_keys, old_bytes, weight }))
            }
            Err(Unfolded::Large) if !records::is_parked(self.tree, header.account_key)? => {
                Err(Obstacle::Converting)
            }
            Err(_) => Err(Obstacle::Parked),
        };
        Ok((weight, result))
    }

    /// Has the device start on the entries under these prefixes if they are likely to be there, so that it works beside the cores.
    pub fn expect_entries(&self, prefixes: &[EntryPrefix]) -> Result<(), Fault> {
        if prefixes.len() > 1 && self.tree.totals(Range::Entries).bytes > CACHED_ENTRY_BYTES {
            self.tree.expect_under(prefixes, SMALL_BYTES)?;
        }
        Ok(())
    }

    /// Whether the entries of the account that `converter` has just folded may wait for the sweep.
    pub fn may_stay(&self, converter: &Converter, header: &Item<'_>) -> Result<bool, Fault> {
        // Each conversion stores its own cells there, and calls have added their changes to those already.
        let stores_cells = |it: &Conversion| it.makes_runs && converter.builds_registers();
        // The cursor may have passed an account that only a repair converts.
        let is_parked =
            || Ok::<_, Fault>(converter.succeeded > 0 && records::is_parked(self.tree, header.account_key)?);
        Ok(!self.conversion.is_some_and(stores_cells) && !is_parked()?)
    }

    /// Whether this account is of no use until a job has converted it.
    pub fn needs_job(&self, account: &str) -> Result<bool, Fault> {
        let Some(conversion) = self.conversion.filter(|conversion| conversion.folds()) else {
            return Ok(false);
        };
        let key = account_key(account).0;
        let Some(value) = self.tree.get(Range::Headers, &key)? else { return Ok(false) };
        let header = Item::parse(Range::Headers, &key, &value)?;
        Ok(header.latest().layout != self.layout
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
