//! The accounts as logic sees them: always in the current layout, with this block's writes on top.
//!
//! Prefetching fills the same slots as an access does, but only an access is charged. So the weight
//! does not depend on how a block is cut into batches.

use crate::{
    Conversion, Converter, Fault,
    item::{self, ENTRY_PREFIX_BYTES, Generation, Item},
    weight,
};
use bytes::Bytes;
use rayon::prelude::*;
use std::{
    collections::{BTreeSet, HashMap},
    ops::Bound,
};
use stepwise_state::{Range, Tree};
use stepwise_types::{Hash, Layout};
use stepwise_vm::{Abort, Place};

/// Stored accounts, and the means to bring them to the current layout.
#[derive(Clone, Copy)]
pub(crate) struct Stored<'a> {
    pub tree: &'a Tree,
    pub layout: Layout,
    pub conversion: Option<&'a Conversion>,
    /// The most that one conversion weighs.
    pub step_weight: u64,
}

/// Why the ledger stopped a call.
pub(crate) enum Halted {
    /// The call needs an item of this account that cannot be converted.
    Parked(String),
    Fault(Fault),
}

/// The items that a block has touched.
pub(crate) struct Ledger<'a> {
    stored: Stored<'a>,
    converter: Option<Converter>,
    accounts: HashMap<String, Account>,
    slots: Vec<Slot>,
    /// The slots that the current call was the first to touch.
    first_touched: Vec<usize>,
    /// The current call's weight.
    weight: u64,
    halted: Option<Halted>,
}

struct Account {
    key: Hash,
    generation: Generation,
    header: usize,
    entries: HashMap<Vec<u8>, usize>,
    written_entries: BTreeSet<Vec<u8>>,
}

#[derive(Default)]
struct Slot {
    body: Option<Bytes>,
    /// Whether the stored item has the old layout.
    is_old: bool,
    /// Whether it is old and no conversion succeeds on it.
    is_parked: bool,
    load_weight: u64,
    is_charged: bool,
    is_written: bool,
}

/// A block's writes.
pub(crate) struct Written {
    pub tree: Tree,
    /// The keys of the old items that they replaced, each with whether it was deleted.
    pub old: Vec<(Vec<u8>, bool)>,
}

impl Stored<'_> {
    fn account(
        &self,
        id: &str,
        converter: &mut Option<Converter>,
    ) -> Result<(Hash, Generation, Slot), Fault> {
        let key = item::account_key(id);
        let Some(value) = self.tree.get(Range::Headers, &key.0)? else {
            return Ok((key, 0, Slot { load_weight: weight::RANDOM_READ, ..Slot::default() }));
        };
        let (_, generation) = Item::parse(Range::Headers, &key.0, &value)?.account()?;
        Ok((key, generation, self.slot(Range::Headers, &key.0, value, converter)?))
    }

    fn entry(
        &self,
        account: &Account,
        sub_key: &[u8],
        converter: &mut Option<Converter>,
    ) -> Result<Slot, Fault> {
        let key = item::entry_key(&account.key, account.generation, sub_key);
        match self.tree.get(Range::Entries, &key)? {
            Some(value) => self.slot(Range::Entries, &key, value, converter),
            None => Ok(Slot { load_weight: weight::RANDOM_READ, ..Slot::default() }),
        }
    }

    fn slot(
        &self,
        range: Range,
        key: &[u8],
        value: Bytes,
        converter: &mut Option<Converter>,
    ) -> Result<Slot, Fault> {
        let item = Item::parse(range, key, &value)?;
        let load_weight = weight::RANDOM_READ + weight::of_bytes(value.len());
        if item.layout == self.layout {
            return Ok(Slot { body: Some(value.slice_ref(item.body)), load_weight, ..Slot::default() });
        }
        let converter = match (converter, self.conversion) {
            (Some(converter), _) => converter,
            (none, Some(conversion)) => none.insert(conversion.converter()?),
            (_, None) => return Err(Fault::Inconsistent("an old item outside a migration".into())),
        };
        let mut new = Vec::new();
        let converted = converter.convert(&item, &mut new)?;
        let new = Bytes::from(new);
        let is_parked = converted.failure.is_some();
        let body = if is_parked { None } else { Some(new.slice_ref(Item::parse(range, key, &new)?.body)) };
        let load_weight = load_weight + converted.weight.min(self.step_weight);
        Ok(Slot { body, is_old: true, is_parked, load_weight, ..Slot::default() })
    }
}

impl<'a> Ledger<'a> {
    pub fn new(stored: Stored<'a>) -> Self {
        Self {
            stored,
            converter: None,
            accounts: HashMap::new(),
            slots: Vec::new(),
            first_touched: Vec::new(),
            weight: 0,
            halted: None,
        }
    }

    /// Reads and converts `places` on all cores.
    pub fn prefetch<'p>(&mut self, places: impl Iterator<Item = &'p Place> + Clone) -> Result<(), Fault> {
        let stored = self.stored;
        let ids = places.clone().map(|place| place.account.as_str());
        let ids: BTreeSet<_> = ids.filter(|id| !self.accounts.contains_key(*id)).collect();
        let loaded = (Vec::from_iter(ids).into_par_iter())
            .map_init(|| None, |converter, id| Ok((id, stored.account(id, converter)?)))
            .collect::<Result<Vec<_>, Fault>>()?;
        for (id, account) in loaded {
            self.add_account(id, account);
        }

        let entries = places.filter_map(|place| Some((place.account.as_str(), place.entry.as_deref()?)));
        let entries: BTreeSet<_> =
            entries.filter(|(id, key)| !self.accounts[*id].entries.contains_key(*key)).collect();
        let accounts = &self.accounts;
        let loaded = (Vec::from_iter(entries).into_par_iter())
            .map_init(
                || None,
                |converter, (id, key)| Ok((id, key, stored.entry(&accounts[id], key, converter)?)),
            )
            .collect::<Result<Vec<_>, Fault>>()?;
        for (id, key, slot) in loaded {
            self.add_entry(id, key, slot);
        }
        Ok(())
    }

    /// Charges the current call for `place`, and gives its slot.
    pub fn touch(&mut self, place: &Place) -> Result<usize, Fault> {
        let header = self.touch_header(&place.account)?;
        match &place.entry {
            None => Ok(header),
            Some(sub_key) => self.touch_entry(&place.account, sub_key),
        }
    }

    /// Loads the places that the current call writes, since overwriting converts first, and charges
    /// for the writes.
    pub fn reserve(&mut self, writes: &[(Place, Option<Vec<u8>>)]) -> Result<Vec<usize>, Halted> {
        let reserve = |(place, body): &(Place, Option<Vec<u8>>)| {
            let index = self.touch(place).map_err(Halted::Fault)?;
            self.read(index, &place.account)?;
            self.weight += weight::of_bytes(body.as_ref().map_or(0, Vec::len));
            self.weight += if self.slots[index].is_written { 0 } else { weight::RANDOM_WRITE };
            Ok(index)
        };
        writes.iter().map(reserve).collect()
    }

    /// The current call's weight so far.
    pub fn weight(&self) -> u64 {
        self.weight
    }

    /// Why the current call was aborted.
    pub fn halted(&mut self) -> Halted {
        self.halted.take().expect("only the ledger aborts a call")
    }

    /// Ends the current call, which goes into the block with the writes that it reserved.
    pub fn keep(&mut self, slots: Vec<usize>, writes: Vec<(Place, Option<Vec<u8>>)>) {
        for (index, (place, body)) in slots.into_iter().zip(writes) {
            self.slots[index].body = body.map(Bytes::from);
            self.slots[index].is_written = true;
            if let Some(sub_key) = place.entry {
                self.account_mut(&place.account).written_entries.insert(sub_key);
            }
        }
        self.first_touched.clear();
        self.weight = 0;
    }

    /// Ends the current call, which stays out of the block and leaves no trace.
    pub fn discard(&mut self) {
        for index in self.first_touched.drain(..) {
            self.slots[index].is_charged = false;
        }
        self.weight = 0;
    }

    /// Stores the writes.
    pub fn finish(self) -> Result<Written, Fault> {
        let (layout, mut old) = (self.stored.layout, Vec::new());
        let (mut headers, mut entries) = (Vec::new(), Vec::new());
        let mut change = |key: Vec<u8>, slot: &Slot, value: Option<Vec<u8>>| {
            if slot.is_old {
                old.push((key.clone(), value.is_none()));
            }
            (key, value)
        };
        // The order of this loop does not matter: the changes are sorted, and `old` is only counted.
        for (id, account) in &self.accounts {
            let slot = &self.slots[account.header];
            if slot.is_written {
                let value =
                    slot.body.as_ref().map(|body| item::header_value(layout, account.generation, id, body));
                headers.push(change(account.key.0.to_vec(), slot, value));
            }
            for sub_key in &account.written_entries {
                let slot = &self.slots[account.entries[sub_key]];
                let value = slot.body.as_ref().map(|body| item::entry_value(layout, body));
                entries.push(change(item::entry_key(&account.key, account.generation, sub_key), slot, value));
            }
        }
        headers.sort_unstable();
        entries.sort_unstable();
        let tree = self.stored.tree.apply(Range::Headers, headers)?.apply(Range::Entries, entries)?;
        Ok(Written { tree, old })
    }

    fn touch_header(&mut self, id: &str) -> Result<usize, Fault> {
        let index = match self.accounts.get(id) {
            Some(account) => account.header,
            None => {
                let account = self.stored.account(id, &mut self.converter)?;
                self.add_account(id, account)
            }
        };
        Ok(self.charge(index))
    }

    fn touch_entry(&mut self, id: &str, sub_key: &[u8]) -> Result<usize, Fault> {
        let account = &self.accounts[id];
        let index = match account.entries.get(sub_key) {
            Some(index) => *index,
            None => {
                let slot = self.stored.entry(account, sub_key, &mut self.converter)?;
                self.add_entry(id, sub_key, slot)
            }
        };
        Ok(self.charge(index))
    }

    fn charge(&mut self, index: usize) -> usize {
        let slot = &mut self.slots[index];
        if !slot.is_charged {
            slot.is_charged = true;
            self.weight += slot.load_weight;
            self.first_touched.push(index);
        }
        index
    }

    fn add_account(&mut self, id: &str, (key, generation, slot): (Hash, Generation, Slot)) -> usize {
        let header = self.slots.len();
        self.slots.push(slot);
        let account =
            Account { key, generation, header, entries: HashMap::new(), written_entries: BTreeSet::new() };
        self.accounts.insert(id.to_owned(), account);
        header
    }

    fn add_entry(&mut self, id: &str, sub_key: &[u8], slot: Slot) -> usize {
        let index = self.slots.len();
        self.slots.push(slot);
        self.account_mut(id).entries.insert(sub_key.to_vec(), index);
        index
    }

    fn account_mut(&mut self, id: &str) -> &mut Account {
        self.accounts.get_mut(id).expect("an account is loaded before its entries")
    }

    fn read(&self, index: usize, account: &str) -> Result<Option<Bytes>, Halted> {
        let slot = &self.slots[index];
        if slot.is_parked { Err(Halted::Parked(account.to_owned())) } else { Ok(slot.body.clone()) }
    }

    fn entry_after(&mut self, id: &str, after: &[u8]) -> Result<Option<(Vec<u8>, Bytes)>, Halted> {
        self.touch_header(id).map_err(Halted::Fault)?;
        let mut after = after.to_vec();
        // Each turn passes one entry that this block deleted.
        while let Some(sub_key) = self.sub_key_after(id, &after).map_err(Halted::Fault)? {
            self.weight += weight::RANDOM_READ;
            let index = self.touch_entry(id, &sub_key).map_err(Halted::Fault)?;
            match self.read(index, id)? {
                Some(body) => return Ok(Some((sub_key, body))),
                None => after = sub_key,
            }
        }
        Ok(None)
    }

    fn sub_key_after(&self, id: &str, after: &[u8]) -> Result<Option<Vec<u8>>, Fault> {
        let account = &self.accounts[id];
        let from = item::entry_key(&account.key, account.generation, &[after, &[0]].concat());
        let stored = self.stored.tree.items(Range::Entries, &from).next().transpose()?;
        let stored = stored.as_ref().and_then(|(key, _)| key.strip_prefix(&from[..ENTRY_PREFIX_BYTES]));
        let mut written =
            account.written_entries.range::<[u8], _>((Bound::Excluded(after), Bound::Unbounded));
        Ok(stored.into_iter().chain(written.next().map(Vec::as_slice)).min().map(<[u8]>::to_vec))
    }

    fn abort(&mut self, halted: Halted) -> Abort {
        self.halted = Some(halted);
        Abort
    }
}

impl stepwise_vm::Ledger for Ledger<'_> {
    fn get(&mut self, place: &Place) -> Result<Option<Bytes>, Abort> {
        let body =
            self.touch(place).map_err(Halted::Fault).and_then(|index| self.read(index, &place.account));
        body.map_err(|halted| self.abort(halted))
    }

    fn next_entry(&mut self, account: &str, after: &[u8]) -> Result<Option<(Vec<u8>, Bytes)>, Abort> {
        self.entry_after(account, after).map_err(|halted| self.abort(halted))
    }
}
