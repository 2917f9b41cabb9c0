//! The accounts as logic sees them: always in the current layout, with this block's writes on top.
//!
//! Prefetching fills the same slots as an access does, but only an access is charged. So the weight
//! does not depend on how a block is cut into batches.

mod stored;
mod written;

pub(crate) use stored::{Headers, Stored};
pub(crate) use written::{Replaced, Written};

use crate::{
    Fault,
    fold::{Obstacle, Restructured},
    item::{self, ENTRY_PREFIX_BYTES, Generation, Item, account_key},
    weight,
};
use bytes::Bytes;
use foldhash::fast::RandomState;
use std::{
    collections::{BTreeMap, HashMap, hash_map::Entry},
    ops::Bound,
};
use stepwise_state::Range;
use stepwise_types::Hash;
use stepwise_vm::{Abort, Block, Place, Writes};

/// Why the ledger stopped a call.
pub(crate) enum Halted {
    /// The call needs an old item of this account that cannot be converted now.
    Blocked(String, Obstacle),
    Fault(Fault),
}

/// The items that a block has touched.
pub(crate) struct Ledger<'a> {
    stored: Stored<'a>,
    pub block: Block,
    /// Where each account's header is, by the account's key.
    headers: HashMap<Hash, Spot, RandomState>,
    accounts: Vec<Account>,
    slots: Vec<Slot>,
    /// The slots that the current call was the first to touch.
    first_touched: Vec<usize>,
    /// The current call's weight.
    weight: u64,
    halted: Option<Halted>,
}

#[derive(Default)]
struct Account {
    id: String,
    key: Hash,
    generation: Generation,
    header: usize,
    /// The slots of the entries that are loaded, and of those that are written, by sub-key.
    entries: BTreeMap<Vec<u8>, usize>,
    written_entries: BTreeMap<Vec<u8>, usize>,
    /// What a fold has made of it in memory. The slots hold only the entries that calls have named.
    restructured: Option<Box<Restructured>>,
    /// Why a fold has not converted it.
    obstacle: Option<Obstacle>,
}

/// One item as a block has it.
#[derive(Default)]
struct Slot {
    body: Option<Bytes>,
    load_weight: u64,
    /// Why no call can use it.
    obstacle: Option<Obstacle>,
    /// Whether the stored item has the old layout.
    is_old: bool,
    is_charged: bool,
    is_written: bool,
}

/// Where a ledger keeps an item.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Spot {
    pub slot: usize,
    account: u32,
    pub is_entry: bool,
}

/// A new body for a loaded item, or its deletion.
pub(crate) struct Write {
    pub spot: Spot,
    sub_key: Option<Vec<u8>>,
    pub body: Option<Bytes>,
}

impl Write {
    pub fn new(spot: Spot, place: Place, body: Option<Vec<u8>>) -> Self {
        Self { spot, sub_key: place.entry, body: body.map(Bytes::from) }
    }
}

impl<'a> Ledger<'a> {
    pub fn new(stored: Stored<'a>, block: Block) -> Self {
        Self {
            stored,
            block,
            headers: HashMap::default(),
            accounts: Vec::new(),
            slots: Vec::new(),
            first_touched: Vec::new(),
            weight: 0,
            halted: None,
        }
    }

    /// Makes room for this many more accounts, and some entries.
    pub fn reserve(&mut self, accounts: usize) {
        self.headers.reserve(accounts);
        self.accounts.reserve(accounts + accounts / 4);
        self.slots.reserve(accounts + accounts / 2);
    }

    /// Takes the `headers` that `places` still lack, and reads and converts their entries on all cores.
    pub fn prefetch<'p>(
        &mut self,
        headers: Headers,
        places: impl Iterator<Item = &'p (Hash, Place)>,
    ) -> Result<(), Fault> {
        self.add(headers);
        let entry = |(key, place): &'p (_, Place)| {
            place.entry.as_deref().map(|sub_key| (self.headers[key].account, sub_key))
        };
        self.load_entries(places.filter_map(entry).collect())
    }

    /// Where a prefetched place is: its account's header, and then the entry if it is one.
    pub fn spots(&self, key: &Hash, entry: Option<&[u8]>) -> impl Iterator<Item = Spot> {
        let header = self.headers[key];
        let slot = entry.map(|sub_key| self.account(header.account).entries[sub_key]);
        [header].into_iter().chain(slot.map(|slot| Spot { slot, is_entry: true, ..header }))
    }

    /// A slot's body, free of charge. That of a blocked one means nothing.
    pub fn body(&self, slot: usize) -> &Option<Bytes> {
        &self.slots[slot].body
    }

    /// Whether a slot has this body. It is usually the very same memory.
    pub fn has(&self, slot: usize, body: &Option<Bytes>) -> bool {
        match (self.body(slot), body) {
            (Some(ours), Some(theirs)) => std::ptr::eq::<[u8]>(&**ours, &**theirs) || ours == theirs,
            (ours, theirs) => ours == theirs,
        }
    }

    /// Whether a call that uses this slot must wait.
    pub fn is_blocked(&self, slot: usize) -> bool {
        self.slots[slot].obstacle.is_some()
    }

    /// Charges the current call for `place`, whose account has `key`, and says where it is.
    pub fn touch(&mut self, key: &Hash, place: &Place) -> Result<Spot, Fault> {
        let header = self.touch_header(key, &place.account)?;
        place.entry.as_ref().map_or(Ok(header), |sub_key| self.touch_entry(header.account, sub_key))
    }

    /// Charges the current call for a slot, unless an earlier one has paid.
    pub fn charge(&mut self, index: usize) {
        let slot = &mut self.slots[index];
        if !slot.is_charged {
            slot.is_charged = true;
            self.weight += slot.load_weight;
            self.first_touched.push(index);
        }
    }

    /// Loads the places that the current call writes, since overwriting converts first.
    pub fn locate(&mut self, writes: Writes) -> Result<Vec<Write>, Halted> {
        let locate = |(place, body): (Place, _)| Ok(Write::new(self.usable(&place)?, place, body));
        writes.into_iter().map(locate).collect()
    }

    /// The current call's weight, if it makes these writes.
    pub fn weight(&self, writes: &[Write]) -> u64 {
        let of_write = |Write { spot, body, .. }: &Write| {
            weight::of_bytes(body.as_ref().map_or(0, Bytes::len))
                + if self.slots[spot.slot].is_written { 0 } else { weight::RANDOM_WRITE }
        };
        self.weight + writes.iter().map(of_write).sum::<u64>()
    }

    /// Why the current call was aborted.
    pub fn halted(&mut self) -> Halted {
        self.halted.take().expect("only the ledger aborts a call")
    }

    /// Ends the current call, which goes into the block. `writes` are left with the bodies that they replace.
    pub fn keep(&mut self, writes: &mut [Write]) {
        for Write { spot, sub_key, body } in writes {
            let slot = &mut self.slots[spot.slot];
            std::mem::swap(&mut slot.body, body);
            slot.is_written = true;
            if let Some(sub_key) = sub_key.take() {
                self.accounts[spot.account as usize].written_entries.insert(sub_key, spot.slot);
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

    fn touch_header(&mut self, key: &Hash, id: &str) -> Result<Spot, Fault> {
        let Some(&header) = self.headers.get(key) else {
            self.add(self.stored.headers(vec![(*key, id)])?);
            return self.touch_header(key, id);
        };
        self.charge(header.slot);
        Ok(header)
    }

    fn touch_entry(&mut self, account: u32, sub_key: &[u8]) -> Result<Spot, Fault> {
        let Some(&slot) = self.account(account).entries.get(sub_key) else {
            self.load_entries(vec![(account, sub_key)])?;
            return self.touch_entry(account, sub_key);
        };
        self.charge(slot);
        Ok(Spot { slot, account, is_entry: true })
    }

    fn add(&mut self, Headers(headers): Headers) {
        self.headers.reserve(headers.len());
        for (account, slot) in headers {
            // A call may have loaded, and written, an account that it did not name.
            if let Entry::Vacant(vacant) = self.headers.entry(account.key) {
                let header = self.slots.len();
                vacant.insert(Spot { slot: header, account: self.accounts.len() as u32, is_entry: false });
                self.accounts.push(Account { header, ..account });
                self.slots.push(slot);
            }
        }
    }

    fn load_entries(&mut self, entries: Vec<(u32, &[u8])>) -> Result<(), Fault> {
        let mut lacking = Vec::from_iter(entries.into_iter().filter_map(|(account, sub_key)| {
            let Account { key, generation, entries, .. } = self.account(account);
            (!entries.contains_key(sub_key)).then(|| (item::entry_key(key, *generation, sub_key), account))
        }));
        lacking.sort_unstable();
        lacking.dedup();
        let keys = Vec::from_iter(lacking.iter().map(|(key, _)| key));
        for ((key, account), mut slot) in lacking.iter().zip(self.stored.entries(&keys)?) {
            let account = &mut self.accounts[*account as usize];
            account.entries.insert(key[ENTRY_PREFIX_BYTES..].to_vec(), self.slots.len());
            // The fold has paid for those that it made.
            if let Some((_, value)) = account.folded_from(key).filter(|(folded, _)| folded == key) {
                let body = Bytes::copy_from_slice(Item::parse(Range::Entries, key, value)?.body);
                slot = Slot { body: Some(body), ..Slot::default() };
            }
            slot.obstacle = account.obstacle.or(slot.obstacle);
            self.slots.push(slot);
        }
        Ok(())
    }

    fn account(&self, index: u32) -> &Account {
        &self.accounts[index as usize]
    }

    /// Charges for a place, and stops the call unless it can be used.
    fn usable(&mut self, place: &Place) -> Result<Spot, Halted> {
        let spot = self.touch(&account_key(&place.account), place).map_err(Halted::Fault)?;
        unless_blocked(self.slots[spot.slot].obstacle, &place.account).map(|()| spot)
    }

    fn entry_after(&mut self, id: &str, after: &[u8]) -> Result<Option<(Vec<u8>, Bytes)>, Halted> {
        let Spot { account, .. } = self.touch_header(&account_key(id), id).map_err(Halted::Fault)?;
        unless_blocked(self.account(account).obstacle, id)?;
        let mut after = after.to_vec();
        // Each turn passes one entry that this block deleted.
        while let Some(sub_key) = self.sub_key_after(account, &after).map_err(Halted::Fault)? {
            self.weight += weight::RANDOM_READ;
            let Spot { slot, .. } = self.touch_entry(account, &sub_key).map_err(Halted::Fault)?;
            unless_blocked(self.slots[slot].obstacle, id)?;
            match self.body(slot) {
                Some(body) => return Ok(Some((sub_key, body.clone()))),
                None => after = sub_key,
            }
        }
        Ok(None)
    }

    fn sub_key_after(&self, account: u32, after: &[u8]) -> Result<Option<Vec<u8>>, Fault> {
        let account = self.account(account);
        let from = item::entry_key(&account.key, account.generation, &[after, &[0]].concat());
        let stored = self.stored.tree.items(Range::Entries, &from).next().transpose()?;
        let stored = stored.as_ref().and_then(|(key, _)| key.strip_prefix(&from[..ENTRY_PREFIX_BYTES]));
        let folded = account.folded_from(&from).map(|(key, _)| &key[ENTRY_PREFIX_BYTES..]);
        let mut written =
            account.written_entries.range::<[u8], _>((Bound::Excluded(after), Bound::Unbounded));
        Ok([stored, folded, written.next().map(|(sub_key, _)| sub_key.as_slice())]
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

/// The first bytes of a key as a number, which sorts nearly all keys without comparing them.
fn leading(key: &Hash) -> u64 {
    u64::from_be_bytes(key.0.as_chunks().0[0])
}

fn unless_blocked(obstacle: Option<Obstacle>, account: &str) -> Result<(), Halted> {
    obstacle.map_or(Ok(()), |obstacle| Err(Halted::Blocked(account.to_owned(), obstacle)))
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
        let spot = self.usable(place).map_err(|halted| self.abort(halted))?;
        Ok(self.body(spot.slot).clone())
    }

    fn next_entry(&mut self, account: &str, after: &[u8]) -> Result<Option<(Vec<u8>, Bytes)>, Abort> {
        self.entry_after(account, after).map_err(|halted| self.abort(halted))
    }

    fn block(&self) -> Block {
        self.block
    }
}
