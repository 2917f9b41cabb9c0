//! Reads stored items, and brings old ones to the current layout.

use crate::{
    Conversion, Converter, Fault,
    fold::{Obstacle, OldEntry, Restructured},
    item::{Generation, Item},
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

/// One item as a block has it.
#[derive(Default)]
pub(super) struct Slot {
    pub body: Option<Bytes>,
    /// Of a header: which entries are its account's.
    pub generation: Generation,
    /// Whether the stored item has the old layout.
    pub is_old: bool,
    /// Whether it is old and no conversion succeeds on it.
    pub is_parked: bool,
    /// Of an old header in a fold, until its account is set up: what became of that account.
    pub account: Option<Box<Result<Restructured, Obstacle>>>,
    pub load_weight: u64,
    pub is_charged: bool,
    pub is_written: bool,
}

/// Headers that are read and converted, each with its account's key and id.
pub(crate) struct Headers(pub(super) Vec<(Hash, String, Slot)>);

impl Headers {
    pub fn len(&self) -> usize {
        self.0.len()
    }
}

impl Stored<'_> {
    /// Reads and converts the headers of these accounts, on all cores.
    pub fn headers<'p>(&self, accounts: impl Iterator<Item = (Hash, &'p str)>) -> Result<Headers, Fault> {
        let (keys, ids) = in_key_order(accounts.map(|(key, id)| (key.0, id)));
        let headers = keys.iter().zip(ids).zip(self.load(Range::Headers, &keys)?);
        Ok(Headers(headers.map(|((key, id), slot)| (Hash(*key), id.to_owned(), slot)).collect()))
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
                let slot = self.slot(Range::Headers, &accounts[index].0.0, value, entries, converter)?;
                spent.fetch_add(slot.load_weight, Relaxed);
                Ok((index, slot))
            };
            let read = self.read_accounts(accounts)?.into_iter().enumerate();
            let due = read.take_while(|(index, _)| is_due(start + index, spent.load(Relaxed))).fuse();
            let mut slots = due.par_bridge().map_init(|| None, load).collect::<Result<Vec<_>, Fault>>()?;
            slots.sort_by_cached_key(|(index, _)| *index);
            // Threads may have gone further, and the cut must not depend on them.
            for ((_, slot), (key, id)) in slots.into_iter().zip(accounts) {
                if !is_due(headers.len(), weight) {
                    break;
                }
                weight += slot.load_weight;
                headers.push((*key, (*id).to_owned(), slot));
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

    /// Reads and converts the items under sorted `keys`, on all cores.
    pub(super) fn load(&self, range: Range, keys: &[impl AsRef<[u8]> + Sync]) -> Result<Vec<Slot>, Fault> {
        let items = keys.par_iter().zip(self.tree.get_many(range, keys)?).with_min_len(PARALLEL_ITEMS);
        let load = |converter: &mut _, (key, value): (&_, _)| {
            self.slot(range, AsRef::as_ref(key), value, None, converter)
        };
        items.map_init(|| None, load).collect()
    }

    fn slot(
        &self,
        range: Range,
        key: &[u8],
        value: Option<Bytes>,
        entries: OldEntries,
        converter: &mut Option<Converter>,
    ) -> Result<Slot, Fault> {
        let Some(value) = value else {
            return Ok(Slot { load_weight: weight::RANDOM_READ, ..Slot::default() });
        };
        let item = Item::parse(range, key, &value)?;
        let load_weight = weight::RANDOM_READ + weight::of_bytes(value.len());
        let generation = if item.entry.is_none() { item.account()?.1 } else { 0 };
        if item.layout == self.layout {
            return Ok(Slot {
                body: Some(value.slice_ref(item.body)),
                generation,
                load_weight,
                ..Slot::default()
            });
        }
        let converter = match (converter, self.conversion) {
            (Some(converter), _) => converter,
            (none, Some(conversion)) => none.insert(conversion.converter()?),
            (_, None) => return Err(Fault::Inconsistent("an old item outside a migration".into())),
        };
        if self.conversion.is_some_and(Conversion::folds) {
            let (weight, account) = self.restructure(converter, &item, entries)?;
            let header = account.as_ref().ok().map(|account| Item::parse(range, key, &account.folded.header));
            let body = header.transpose()?.map(|header| Bytes::copy_from_slice(header.body));
            // No old entry is stored in the next generation, so none is ever loaded on its own.
            let (generation, load_weight) = (generation.wrapping_add(1), load_weight + weight);
            let account = Some(Box::new(account));
            return Ok(Slot { body, generation, is_old: true, account, load_weight, ..Slot::default() });
        }
        let mut new = Vec::new();
        let converted = converter.convert(&item, &mut new)?;
        let new = Bytes::from(new);
        let is_parked = converted.failure.is_some();
        let body = if is_parked { None } else { Some(new.slice_ref(Item::parse(range, key, &new)?.body)) };
        let load_weight = load_weight + converted.weight.min(self.step_weight);
        Ok(Slot { body, generation, is_old: true, is_parked, load_weight, ..Slot::default() })
    }
}

/// Distinct keys in order, and the account id of each.
pub(super) fn in_key_order<'p, K: Ord>(items: impl Iterator<Item = (K, &'p str)>) -> (Vec<K>, Vec<&'p str>) {
    let mut items = Vec::from_iter(items);
    items.sort_unstable();
    items.dedup();
    items.into_iter().unzip()
}
