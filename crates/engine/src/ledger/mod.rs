//! The accounts as logic sees them: always in the current layout, with this block's writes on top.
//!
//! Prefetching fills the same slots as an access does, but only an access is charged. So the weight
//! does not depend on how a block is cut into batches.

mod stored;

pub(crate) use stored::{Headers, Stored};

use crate::{
    Fault,
    fold::{Obstacle, Restructured},
    item::{self, ENTRY_PREFIX_BYTES, Generation, Item},
    weight,
};
use bytes::Bytes;
use foldhash::fast::RandomState;
use std::{
    collections::{BTreeSet, HashMap},
    ops::Bound,
};
use stepwise_state::{Range, Tree};
use stepwise_types::Hash;
use stepwise_vm::{Abort, Block, Place};
use stored::{Slot, in_key_order};

/// Why the ledger stopped a call.
pub(crate) enum Halted {
    /// The call needs an old item of this account that cannot be converted now.
    Blocked(String, Obstacle),
    Fault(Fault),
}

/// The items that a block has touched.
pub(crate) struct Ledger<'a> {
    stored: Stored<'a>,
    block: Block,
    accounts: HashMap<String, Account, RandomState>,
    slots: Vec<Slot>,
    /// The slots that the current call was the first to touch.
    first_touched: Vec<usize>,
    /// The current call's weight.
    weight: u64,
    halted: Option<Halted>,
}

#[derive(Default)]
struct Account {
    key: Hash,
    generation: Generation,
    header: usize,
    entries: HashMap<Vec<u8>, usize, RandomState>,
    written_entries: BTreeSet<Vec<u8>>,
    /// What a fold has made of it in memory. The slots hold only the entries that calls have named.
    restructured: Option<Restructured>,
    /// Why a fold has not converted it.
    obstacle: Option<Obstacle>,
}

/// A block's writes.
pub(crate) struct Written {
    pub tree: Tree,
    pub old: Vec<Replaced>,
}

/// An old item that a write replaced. In a fold it is a header, and stands for its account.
pub(crate) struct Replaced {
    pub key: Vec<u8>,
    pub items: u64,
    pub is_deleted: bool,
}

impl<'a> Ledger<'a> {
    pub fn new(stored: Stored<'a>, block: Block) -> Self {
        Self {
            stored,
            block,
            accounts: HashMap::default(),
            slots: Vec::new(),
            first_touched: Vec::new(),
            weight: 0,
            halted: None,
        }
    }

    /// Takes the `headers` that `places` still lack, and reads and converts their entries on all cores.
    pub fn prefetch<'p>(
        &mut self,
        headers: Headers,
        places: impl Iterator<Item = &'p Place>,
    ) -> Result<(), Fault> {
        self.add(headers);
        self.load_entries(places.filter_map(|place| Some((place.account.as_str(), place.entry.as_deref()?))))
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
    pub fn finish(mut self) -> Result<Written, Fault> {
        let (layout, slots, mut old) = (self.stored.layout, &self.slots, Vec::new());
        let (mut headers, mut entries) = (Vec::new(), Vec::new());
        let mut change = |key: Vec<u8>, slot: &Slot, items: usize, value: Option<Vec<u8>>| {
            if slot.is_old {
                old.push(Replaced { key: key.clone(), items: items as u64, is_deleted: value.is_none() });
            }
            (key, value)
        };
        let is_written = |it: &Account| slots[it.header].is_written || !it.written_entries.is_empty();
        #[allow(clippy::disallowed_methods, reason = "they are sorted next")]
        let mut written = Vec::from_iter(self.accounts.iter_mut().filter(|(_, it)| is_written(it)));
        written.sort_by_cached_key(|(_, account)| account.key);
        for (id, account) in written {
            let (slot, restructured) = (&slots[account.header], account.restructured.take());
            if slot.is_written || restructured.is_some() {
                let value =
                    slot.body.as_ref().map(|body| item::header_value(layout, account.generation, id, body));
                let items = 1 + restructured.as_ref().map_or(0, |it| it.old_keys.len());
                headers.push(change(account.key.0.to_vec(), slot, items, value));
            }
            let start = entries.len();
            if let Some(Restructured { folded, old_keys }) = restructured {
                let is_kept = |key: &[u8]| !account.written_entries.contains(&key[ENTRY_PREFIX_BYTES..]);
                let kept = folded.entries.into_iter().filter(|(key, _)| is_kept(key));
                entries.extend(old_keys.into_iter().map(|key| (key, None)));
                entries.extend(kept.map(|(key, value)| (key, Some(value))));
            }
            for sub_key in &account.written_entries {
                let slot = &slots[account.entries[sub_key]];
                let key = item::entry_key(&account.key, account.generation, sub_key);
                let value = slot.body.as_ref().map(|body| item::entry_value(layout, body));
                entries.push(change(key, slot, 1, value));
            }
            entries[start..].sort();
        }
        let stored = self.stored.tree;
        let apply = || stored.apply(Range::Headers, headers)?.apply(Range::Entries, entries);
        let (tree, ()) = rayon::join(apply, || drop(self));
        Ok(Written { tree: tree?, old })
    }

    fn touch_header(&mut self, id: &str) -> Result<usize, Fault> {
        let Some(account) = self.accounts.get(id) else {
            self.add(self.stored.headers([(item::account_key(id), id)].into_iter())?);
            return self.touch_header(id);
        };
        Ok(self.charge(account.header))
    }

    fn touch_entry(&mut self, id: &str, sub_key: &[u8]) -> Result<usize, Fault> {
        let Some(index) = self.accounts[id].entries.get(sub_key) else {
            self.load_entries([(id, sub_key)].into_iter())?;
            return self.touch_entry(id, sub_key);
        };
        Ok(self.charge(*index))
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

    fn add(&mut self, Headers(headers): Headers) {
        self.accounts.reserve(headers.len());
        for (key, id, mut slot) in headers {
            // A call may have loaded, and written, an account that it did not name.
            if self.accounts.contains_key(&id) {
                continue;
            }
            let mut account =
                Account { key, generation: slot.generation, header: self.slots.len(), ..Account::default() };
            match slot.account.take().map(|boxed| *boxed) {
                Some(Ok(restructured)) => account.restructured = Some(restructured),
                Some(Err(obstacle)) => account.obstacle = Some(obstacle),
                None => {}
            }
            self.slots.push(slot);
            self.accounts.insert(id, account);
        }
    }

    /// Their accounts must be loaded.
    fn load_entries<'p>(&mut self, entries: impl Iterator<Item = (&'p str, &'p [u8])>) -> Result<(), Fault> {
        let (keys, ids) = in_key_order(entries.filter_map(|(id, sub_key)| {
            let Account { key, generation, entries, .. } = &self.accounts[id];
            (!entries.contains_key(sub_key)).then(|| (item::entry_key(key, *generation, sub_key), id))
        }));
        for ((key, id), mut slot) in keys.iter().zip(ids).zip(self.stored.load(Range::Entries, &keys)?) {
            let (index, account) = (self.slots.len(), self.account_mut(id));
            account.entries.insert(key[ENTRY_PREFIX_BYTES..].to_vec(), index);
            // The fold has paid for those that it made.
            if let Some((_, value)) = account.folded_from(key).filter(|(folded, _)| folded == key) {
                let body = Bytes::copy_from_slice(Item::parse(Range::Entries, key, value)?.body);
                slot = Slot { body: Some(body), ..Slot::default() };
            }
            self.slots.push(slot);
        }
        Ok(())
    }

    fn account_mut(&mut self, id: &str) -> &mut Account {
        self.accounts.get_mut(id).expect("an account is loaded before its entries")
    }

    fn read(&self, index: usize, account: &str) -> Result<Option<Bytes>, Halted> {
        let slot = &self.slots[index];
        let of_account = self.stored.conversion.and_then(|_| self.accounts[account].obstacle);
        match of_account.or(slot.is_parked.then_some(Obstacle::Parked)) {
            Some(obstacle) => Err(Halted::Blocked(account.to_owned(), obstacle)),
            None => Ok(slot.body.clone()),
        }
    }

    fn entry_after(&mut self, id: &str, after: &[u8]) -> Result<Option<(Vec<u8>, Bytes)>, Halted> {
        self.touch_header(id).map_err(Halted::Fault)?;
        if let Some(obstacle) = self.accounts[id].obstacle {
            return Err(Halted::Blocked(id.to_owned(), obstacle));
        }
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
        let folded = account.folded_from(&from).map(|(key, _)| &key[ENTRY_PREFIX_BYTES..]);
        let mut written =
            account.written_entries.range::<[u8], _>((Bound::Excluded(after), Bound::Unbounded));
        Ok([stored, folded, written.next().map(Vec::as_slice)]
            .into_iter()
            .flatten()
            .min()
            .map(<[u8]>::to_vec))
    }

    fn abort(&mut self, halted: Halted) -> Abort {
        self.halted = Some(halted);
        Abort
    }
}

impl Account {
    /// The first entry from `key` on among those that a fold has made in memory.
    fn folded_from(&self, key: &[u8]) -> Option<&(Vec<u8>, Vec<u8>)> {
        let entries = &self.restructured.as_ref()?.folded.entries;
        entries.get(entries.partition_point(|(other, _)| &other[..] < key))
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

    fn block(&self) -> Block {
        self.block
    }
}
