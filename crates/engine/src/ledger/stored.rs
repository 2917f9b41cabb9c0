//! Reads stored items, and brings old ones to the current layout.

use super::{Account, Slot, leading};
use crate::{
    Conversion, Converter, Fault,
    fold::{Obstacle, OldEntry},
    item::Item,
    weight,
};
use bytes::Bytes;
use rayon::prelude::*;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use stepwise_state::{Range, Tree};
use stepwise_types::{Hash, Layout};

/// Fewer items than this are not worth handing to another thread.
const PARALLEL_ITEMS: usize = 64;

/// A fold reads up to a page for each of this many accounts before it weighs any.
const ACCOUNTS_PER_READ: usize = 4096;

/// In a fold, the entries of an old account, if they have been read.
type OldEntries = Option<Vec<OldEntry>>;

/// Stored accounts, and the means to bring them to the current layout.
#[derive(Clone, Copy)]
pub(crate) struct Stored<'a> {
    pub tree: &'a Tree,
    pub layout: Layout,
    pub conversion: Option<&'a Conversion>,
    /// The most that one conversion weighs.
    pub step_weight: u64,
}

/// Accounts as they are stored, each with its header read and converted.
pub(crate) struct Headers(pub(super) Vec<(Account, Slot)>);

impl Headers {
    pub fn len(&self) -> usize {
        self.0.len()
    }
}

impl Stored<'_> {
    /// Reads and converts the headers of these distinct accounts, on all cores.
    pub fn headers(&self, mut accounts: Vec<(Hash, &str)>) -> Result<Headers, Fault> {
        accounts.sort_unstable_by(|(a, _), (b, _)| leading(a).cmp(&leading(b)).then_with(|| a.cmp(b)));
        let values =
            self.tree.get_many(Range::Headers, &Vec::from_iter(accounts.iter().map(|(key, _)| &key.0)))?;
        let items = accounts.into_par_iter().zip(values).with_min_len(PARALLEL_ITEMS);
        let load = |converter: &mut _, (account, value)| self.account(account, value, None, converter);
        Ok(Headers(items.map_init(|| None, load).collect::<Result<_, _>>()?))
    }

    /// The same in a fold, for distinct accounts in their order, until those read weigh more than `most`.
    /// It reads the first `least` in any case.
    pub fn first_headers(
        &self,
        accounts: &[(Hash, &str)],
        least: usize,
        most: u64,
    ) -> Result<Headers, Fault> {
        let is_due = |index: usize, spent: u64| index < least || spent <= most;
        let (mut headers, mut weight) = (Vec::with_capacity(accounts.len()), 0);
        for accounts in accounts.chunks(ACCOUNTS_PER_READ) {
            let (start, spent) = (headers.len(), AtomicU64::new(weight));
            if !is_due(start, weight) {
                break;
            }
            let load = |converter: &mut _, (index, (value, entries)): (usize, _)| {
                let (account, slot) = self.account(accounts[index], value, entries, converter)?;
                spent.fetch_add(slot.load_weight, Relaxed);
                Ok((index, (account, slot)))
            };
            let read = self.read_accounts(accounts)?.into_iter().enumerate();
            let due = read.take_while(|(index, _)| is_due(start + index, spent.load(Relaxed))).fuse();
            let mut slots = due.par_bridge().map_init(|| None, load).collect::<Result<Vec<_>, Fault>>()?;
            slots.sort_by_cached_key(|(index, _)| *index);
            // Threads may have gone further, and the cut must not depend on them.
            for (_, (account, slot)) in slots {
                if !is_due(headers.len(), weight) {
                    break;
                }
                weight += slot.load_weight;
                headers.push((account, slot));
            }
        }
        Ok(Headers(headers))
    }

    /// Each account's stored header, and the entries of an old one unless they fill more than a page.
    fn read_accounts(&self, accounts: &[(Hash, &str)]) -> Result<Vec<(Option<Bytes>, OldEntries)>, Fault> {
        let mut sorted = Vec::from_iter(accounts.iter().enumerate().map(|(index, (key, _))| (key.0, index)));
        sorted.sort_unstable();
        let (keys, indexes): (Vec<_>, Vec<_>) = sorted.into_iter().unzip();
        let (mut read, mut old, mut prefixes) = (vec![(None, None); keys.len()], Vec::new(), Vec::new());
        for ((key, index), value) in keys.iter().zip(indexes).zip(self.tree.get_many(Range::Headers, &keys)?)
        {
            let header = value.as_ref().map(|value| Item::parse(Range::Headers, key, value)).transpose()?;
            if let Some(header) = header.filter(|header| header.layout != self.layout) {
                old.push(index);
                prefixes.push(header.entry_prefix(0)?);
            }
            read[index].0 = value;
        }
        for (index, entries) in old.into_iter().zip(self.tree.few_under(Range::Entries, &prefixes)?) {
            read[index].1 = entries;
        }
        Ok(read)
    }

    /// Reads and converts the entries under sorted `keys`, on all cores.
    pub(super) fn entries(&self, keys: &[&Vec<u8>]) -> Result<Vec<Slot>, Fault> {
        let items =
            keys.par_iter().zip(self.tree.get_many(Range::Entries, keys)?).with_min_len(PARALLEL_ITEMS);
        let load = |converter: &mut _, (key, value): (&&Vec<u8>, _)| {
            self.slot(Range::Entries, key, value, converter)
        };
        items.map_init(|| None, load).collect()
    }

    /// An account, from its stored header. A fold converts all of an old one.
    fn account(
        &self,
        (key, id): (Hash, &str),
        value: Option<Bytes>,
        entries: OldEntries,
        converter: &mut Option<Converter>,
    ) -> Result<(Account, Slot), Fault> {
        let mut account = Account { id: id.to_owned(), key, ..Account::default() };
        if let Some(value) = &value {
            let header = Item::parse(Range::Headers, &key.0, value)?;
            account.generation = header.account()?.1;
            if header.layout != self.layout && self.conversion.is_some_and(Conversion::folds) {
                let (weight, folded) = self.restructure(self.converter(converter)?, &header, entries)?;
                let mut slot =
                    Slot { is_old: true, load_weight: read_weight(value) + weight, ..Slot::default() };
                match folded {
                    Ok(folded) => {
                        let header = Item::parse(Range::Headers, &key.0, &folded.folded.header)?;
                        slot.body = Some(Bytes::copy_from_slice(header.body));
                        account.restructured = Some(Box::new(folded));
                    }
                    Err(obstacle) => (account.obstacle, slot.obstacle) = (Some(obstacle), Some(obstacle)),
                }
                // No old entry is stored in the next generation, so none is ever loaded on its own.
                account.generation = account.generation.wrapping_add(1);
                return Ok((account, slot));
            }
        }
        Ok((account, self.slot(Range::Headers, &key.0, value, converter)?))
    }

    /// One stored item, converted if it is old.
    fn slot(
        &self,
        range: Range,
        key: &[u8],
        value: Option<Bytes>,
        converter: &mut Option<Converter>,
    ) -> Result<Slot, Fault> {
        let Some(value) = value else {
            return Ok(Slot { load_weight: weight::RANDOM_READ, ..Slot::default() });
        };
        let (item, load_weight) = (Item::parse(range, key, &value)?, read_weight(&value));
        if item.layout == self.layout {
            return Ok(Slot { body: Some(value.slice_ref(item.body)), load_weight, ..Slot::default() });
        }
        let mut new = Vec::new();
        let converted = self.converter(converter)?.convert(&item, &mut new)?;
        let new = Bytes::from(new);
        let obstacle = converted.failure.map(|_| Obstacle::Parked);
        let body =
            if obstacle.is_some() { None } else { Some(new.slice_ref(Item::parse(range, key, &new)?.body)) };
        let load_weight = load_weight + converted.weight.min(self.step_weight);
        Ok(Slot { body, is_old: true, obstacle, load_weight, ..Slot::default() })
    }

    /// A thread's converter, which it makes when it first meets an old item.
    fn converter<'c>(&self, converter: &'c mut Option<Converter>) -> Result<&'c mut Converter, Fault> {
        match (converter, self.conversion) {
            (Some(converter), _) => Ok(converter),
            (none, Some(conversion)) => Ok(none.insert(conversion.converter()?)),
            (_, None) => Err(Fault::Inconsistent("an old item outside a migration".into())),
        }
    }
}

fn read_weight(value: &[u8]) -> u64 {
    weight::RANDOM_READ + weight::of_bytes(value.len())
}
