//! Compares an account's list and counts of holds, which show what no row does.

use super::{
    Comparison,
    differences::Differences,
    questions::{self, gives_counts},
    records::{ORIGINAL_CURRENCY, Side},
};
use crate::{
    Error, Finding,
    ledger::{
        lookup::block_of,
        reader::{Logic, Record},
        scan::{Unit, account, items_in, ledger_items, scan_units},
    },
    meter::Meter,
};
use serde::Deserialize;
use serde_json::{Value, value::RawValue};
use std::collections::BTreeMap;
use stepwise_engine::{State, item::SETTINGS};

const LIST: &str = "list of holds";

/// An answer to the `holds` query.
#[derive(Deserialize)]
struct Page<'a> {
    #[serde(borrow)]
    holds: Vec<&'a RawValue>,
    next: Option<Value>,
}

impl<'a> Page<'a> {
    fn of(answer: &'a super::Answer) -> Option<Self> {
        serde_json::from_str(answer.as_ref()?.as_deref().ok()?).ok()
    }
}

/// A row of the answer to the `hold_counts` query.
#[derive(Deserialize)]
struct Count {
    currency: String,
    count: String,
}

#[derive(Deserialize)]
struct HoldRow {
    #[serde(rename = "hold")]
    _hold: serde::de::IgnoredAny,
    currency: Option<String>,
}

impl Comparison<'_> {
    /// Holds the counts of every account against its rows, if the code gives any.
    pub fn every_count(&mut self, state: &State) -> Result<(), Error> {
        if !gives_counts(state)? {
            return Ok(());
        }
        let (accepted, meter) =
            (self.accepted, Meter::new("counting holds", ledger_items(state.tree()), "items"));
        let work = |units: Vec<Unit>| {
            let mut found = Self::accepting(accepted);
            meter.add(items_in(&units));
            found.counts_in(state, &units).map(|()| found)
        };
        scan_units(state.tree(), true, work, |found| {
            self.merge(found);
            Ok(())
        })
    }

    /// The same for some accounts.
    pub fn counts_of<'n>(
        &mut self,
        state: &State,
        names: impl IntoIterator<Item = &'n str>,
    ) -> Result<(), Error> {
        let units = names.into_iter().filter_map(|name| account(state.tree(), name).transpose());
        self.counts_in(state, &units.collect::<Result<Vec<_>, _>>()?)
    }

    fn counts_in(&mut self, state: &State, accounts: &[Unit]) -> Result<(), Error> {
        let mut reader = Logic::of(state)?.reader(state.tree())?;
        accounts.iter().try_for_each(|unit| {
            let mut is = Side { opened: reader.open(unit)?, state, block: block_of(state) };
            let account = is.opened.account;
            if is.opened.is_parked || account == SETTINGS {
                Ok(())
            } else {
                self.right_counts(account, &mut is)
            }
        })
    }

    /// Holds the counts that only the new code gives against its own rows. `is` has the whole account.
    pub(super) fn right_counts(&mut self, account: &str, is: &mut Side) -> Result<(), Error> {
        let answer = is.ask(&questions::hold_counts(account))?.and_then(Result::ok);
        // An author's query of that name may mean something else.
        let Some(given) = answer.and_then(|it| serde_json::from_str::<Vec<Count>>(&it).ok()) else {
            return Ok(());
        };
        let mut held = BTreeMap::<String, u64>::new();
        for row in is.opened.records()?.iter().filter_map(Record::row) {
            if let Ok(HoldRow { currency, .. }) = serde_json::from_str(row) {
                *held.entry(currency.unwrap_or_else(|| ORIGINAL_CURRENCY.to_owned())).or_default() += 1;
            }
        }
        let held =
            BTreeMap::from_iter(held.into_iter().map(|(currency, count)| (currency, count.to_string())));
        let given = BTreeMap::from_iter(given.into_iter().map(|it| (it.currency, it.count)));
        self.checked += 1;
        if given != held {
            let reason = format!("gives {given:?}, and the account's rows give {held:?}");
            let reason = self.unaccepted("hold_counts", Differences::whole("-miscounted", reason));
            let item = || "query of its hold counts".to_owned();
            reason.into_iter().for_each(|reason| {
                self.answers.push(Finding { account: account.to_owned(), item: item(), reason })
            });
        }
        Ok(())
    }

    /// Reads up to `pages` of both lists in step, until they differ. Pages may end at different holds.
    pub(super) fn same_list(
        &mut self,
        account: &str,
        [was, is]: [&mut Side; 2],
        pages: usize,
    ) -> Result<(), Error> {
        let mut after = None;
        for _ in 0..pages {
            let request = questions::holds(account, after.as_ref());
            let answers = (was.ask(&request)?, is.ask(&request)?);
            let (Some(old), Some(new)) = (Page::of(&answers.0), Page::of(&answers.1)) else {
                if let (Some(Ok(_)), Some(_)) = answers {
                    self.judge("holds", account, || LIST.to_owned(), answers.0, answers.1);
                }
                return Ok(());
            };
            self.checked += 1;
            if let Some(reason) = self.same_page(&old, &new) {
                self.answers.push(Finding { account: account.to_owned(), item: LIST.to_owned(), reason });
                return Ok(());
            }
            after = if old.holds.len() <= new.holds.len() { old.next } else { new.next };
            if after.is_none() {
                break;
            }
        }
        Ok(())
    }

    fn same_page(&mut self, old: &Page, new: &Page) -> Option<String> {
        let id = |row: &RawValue| questions::Address::of_row(row.get()).and_then(|address| address.hold);
        let other_holds = |reason| Differences::whole(".holds", reason);
        for (was, is) in old.holds.iter().zip(&new.holds).filter(|(was, is)| was.get() != is.get()) {
            if let (Some(was), is) = (id(was), id(is).unwrap_or_default())
                && was != is
            {
                return self.unaccepted("holds", other_holds(format!("has hold {is} where it had {was}")));
            }
            // Whoever accepts a change of a hold's field accepts it in the list too.
            let mut breaking = Differences::between(was.get(), is.get()).breaking;
            breaking.retain(|difference| !self.accepted.contains(&format!("hold{}", difference.suffix)));
            if let Some(reason) = self.unaccepted("holds", Differences { breaking, ..Differences::default() })
            {
                return Some(reason);
            }
        }
        let common = old.holds.len().min(new.holds.len());
        let reason = match [old, new].map(|page| page.holds.len() > common || page.next.is_some()) {
            [true, false] => "ends sooner than it did",
            [false, true] => "goes on where it ended",
            _ => return None,
        };
        self.unaccepted("holds", other_holds(reason.to_owned()))
    }
}
