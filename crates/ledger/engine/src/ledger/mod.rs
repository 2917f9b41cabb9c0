//! The accounts as logic sees them: always in the current layout, with this block's writes on top.
//!
//! Prefetching fills the same slots as an access does, but only an access is charged. So the weight
//! does not depend on how a block is cut into batches.

mod registers;
mod stored;
mod written;

pub(crate) use stored::{Headers, Stored};
pub(crate) use written::{Replaced, Written};

use crate::{
    Fault,
    calls::numbering::Numbering,
    item::{self, ENTRY_PREFIX_BYTES, Generation, Item},
    migration::fold::{Obstacle, Restructured},
    registers::{Books, CellList},
    weight::{self, Usage},
};
use bytes::Bytes;
use smallvec::SmallVec;
use std::{borrow::Cow, collections::BTreeMap, ops::Bound};
use stepwise_state::{Range, prefetch};
use stepwise_types::Hash;
use stepwise_vm::{
    Abort, Block, PlaceRef, WriteSet,
    abi::{Register, Request},
};

/// The bytes of an account's id. Most ids and bodies are short, and a block copies tens of thousands.
pub(crate) type Id = SmallVec<[u8; 24]>;

/// An item's body.
pub(crate) type Body = SmallVec<[u8; 64]>;

/// Which write gave a slot its body. It is zero for the stored one.
pub(crate) type Version = u32;

/// Why the ledger stopped a call.
pub(crate) enum Halted {
    /// The call needs an old item of this account that cannot be converted now.
    Blocked(String, Obstacle),
    /// It reads the register of this name, which is being built.
    Building(String),
    Fault(Fault),
}

/// The items that a block has touched.
pub(crate) struct Ledger<'a> {
    stored: Stored<'a>,
    pub block: Block,
    /// The places of the first `named` accounts, by id. Most blocks never ask, so it is filled only when one does.
    names: Numbering,
    named: usize,
    /// Where the header of each prefetched account is, by its number.
    prefetched: Vec<Spot>,
    accounts: Vec<Account>,
    slots: Vec<Slot>,
    /// The last version that was given out.
    version: Version,
    /// The slots that the current call was the first to touch.
    first_touched: Vec<u32>,
    /// What the current call has done.
    usage: Usage,
    /// About how many bytes the writes so far add to the roots and the commit.
    pub written_bytes: u64,
    halted: Option<Halted>,
    books: Books,
    /// The headers whose owners may have changed, by account, as they were before, and whether only a correction did that.
    rewritten: BTreeMap<u32, (Body, bool)>,
}

#[derive(Default)]
struct Account {
    id: Id,
    key: Hash,
    generation: Generation,
    header: u32,
    /// Absent while there is nothing to keep, as for most accounts.
    entries: Option<Box<Entries>>,
    /// Why a fold has not converted it.
    obstacle: Option<Obstacle>,
}

#[derive(Default)]
struct Entries {
    /// The slots of the entries that are loaded, and of those that are written, by sub-key.
    loaded: BTreeMap<Vec<u8>, u32>,
    written: BTreeMap<Vec<u8>, u32>,
    /// What a fold has made in memory. The slots hold only the entries that calls have named.
    restructured: Restructured,
}

/// One item as a block has it.
#[derive(Default)]
struct Slot {
    body: Option<Body>,
    version: Version,
    load_weight: u64,
    /// The part of that which its conversion weighs.
    converted: u64,
    is_entry: bool,
    /// Why no call can use it.
    obstacle: Option<Obstacle>,
    /// Whether the stored item has the old layout.
    is_old: bool,
    /// What its conversion adds to the registers that are being built, once a write replaces it.
    entering: Option<Box<CellList>>,
    is_charged: bool,
}

/// Where a ledger keeps an item.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Spot {
    pub slot: u32,
    account: u32,
    pub is_entry: bool,
}

/// A new body for a loaded item, or its deletion.
pub(crate) struct Write<'w> {
    pub spot: Spot,
    pub sub_key: Option<&'w [u8]>,
    pub body: Option<&'w [u8]>,
}

impl<'a> Ledger<'a> {
    pub fn new(stored: Stored<'a>, block: Block) -> Self {
        Self {
            stored,
            block,
            names: Numbering::default(),
            named: 0,
            prefetched: Vec::new(),
            accounts: Vec::new(),
            slots: Vec::new(),
            version: 0,
            first_touched: Vec::new(),
            usage: Usage::default(),
            written_bytes: 0,
            halted: None,
            books: Books::default(),
            rewritten: BTreeMap::new(),
        }
    }

    /// Makes room for this many more accounts, and some entries.
    pub fn reserve(&mut self, accounts: usize) {
        self.prefetched.reserve(accounts);
        self.accounts.reserve(accounts + accounts / 4);
        self.slots.reserve(accounts + accounts / 2);
    }

    /// Takes more `headers`, which are numbered from `first` on.
    pub fn take_headers(&mut self, first: usize, Headers(headers): Headers) {
        self.prefetched.truncate(first);
        assert_eq!(self.prefetched.len(), first, "a batch was passed over");
        if first == 0 {
            self.name_all();
        }
        for (account, slot) in headers.into_iter().flatten() {
            // A call may have loaded and written an account that it did not name, and then that one stays.
            let header = self.header_of(&account.id).unwrap_or_else(|| self.add(account, slot));
            self.prefetched.push(header);
        }
    }

    /// Reads and converts `entries`, each under such a number, on all cores. Gives the weight of those that are new.
    pub fn prefetch(&mut self, mut entries: Vec<(u32, &[u8])>) -> Result<u64, Fault> {
        entries.iter_mut().for_each(|(number, _)| *number = self.prefetched[*number as usize].account);
        let known = self.slots.len();
        self.load_entries(entries)?;
        Ok(self.slots[known..].iter().map(|slot| slot.load_weight).sum())
    }

    /// Where the header of a prefetched account is, or one of its prefetched entries.
    pub fn spot(&self, number: u32, entry: Option<&[u8]>) -> Spot {
        let header = self.prefetched[number as usize];
        let slot = entry.map(|sub_key| self.account(header.account).slot_of(sub_key).expect("it is loaded"));
        slot.map_or(header, |slot| Spot { slot, is_entry: true, ..header })
    }

    /// The id of the account that a spot belongs to.
    pub fn id_at(&self, spot: Spot) -> &[u8] {
        &self.account(spot.account).id
    }

    /// How many slots there are.
    pub fn slots(&self) -> usize {
        self.slots.len()
    }

    /// A slot's body, free of charge. That of a blocked one means nothing.
    pub fn body(&self, slot: u32) -> Option<&[u8]> {
        self.slot(slot).body.as_deref()
    }

    /// Has the processor start loading a slot.
    pub fn expect(&self, slot: u32) {
        prefetch(self.slot(slot));
    }

    pub fn version(&self, slot: u32) -> Version {
        self.slot(slot).version
    }

    /// Gives the first of `count` versions that no slot has had.
    pub fn new_versions(&mut self, count: usize) -> Version {
        self.version += count as Version;
        self.version + 1 - count as Version
    }

    /// Whether a call that uses this slot must wait.
    pub fn is_blocked(&self, slot: u32) -> bool {
        self.slot(slot).obstacle.is_some()
    }

    /// Whether an account is loaded, and waits for its job.
    pub fn is_converting(&mut self, id: &[u8]) -> bool {
        self.name_all();
        self.header_of(id).is_some_and(|it| self.account(it.account).obstacle == Some(Obstacle::Converting))
    }

    /// Charges the current call for a place, and says where it is.
    pub fn touch(&mut self, id: &[u8], entry: Option<&[u8]>) -> Result<Spot, Fault> {
        let header = self.touch_header(id)?;
        entry.map_or(Ok(header), |sub_key| self.touch_entry(header.account, sub_key))
    }

    /// Charges the current call for a slot, unless an earlier one has paid.
    pub fn charge(&mut self, index: u32) {
        let slot = &mut self.slots[index as usize];
        if !slot.is_charged {
            slot.is_charged = true;
            slot.count_load(&mut self.usage, self.stored.folds());
            self.first_touched.push(index);
        }
    }

    /// Loads the places that the current call writes, since overwriting converts first.
    pub fn locate<'w>(&mut self, writes: &'w WriteSet) -> Result<Vec<Write<'w>>, Halted> {
        let locate = |(place, body)| Ok(Write { spot: self.usable(place)?, sub_key: place.entry, body });
        writes.iter().map(locate).collect()
    }

    /// What the current call has done to the ledger, if it makes these writes.
    pub fn usage(&self, writes: &[Write<'_>]) -> Usage {
        let mut usage = self.usage;
        for Write { spot, body, .. } in writes {
            usage.written_bytes += body.map_or(0, <[u8]>::len) as u64;
            *if spot.is_entry { &mut usage.entry_writes } else { &mut usage.header_writes } +=
                u64::from(!self.slot(spot.slot).is_written());
        }
        usage
    }

    /// Why the current call was aborted.
    pub fn halted(&mut self) -> Halted {
        self.halted.take().expect("only the ledger aborts a call")
    }

    /// Notes the headers that the current call writes, if by their old and new bodies it `may_move` them to another owner.
    #[inline]
    pub fn watch_owners(
        &mut self,
        writes: &[Write<'_>],
        is_correction: bool,
        may_move: impl Fn(&[u8], &[u8]) -> bool,
    ) {
        for Write { spot, body, .. } in writes.iter().filter(|write| !write.spot.is_entry) {
            if let Some((old, new)) = self.slots[spot.slot as usize].body.as_ref().zip(*body)
                && may_move(old, new)
            {
                self.rewritten.entry(spot.account).or_insert_with(|| (old.clone(), true)).1 &= is_correction;
            }
        }
    }

    /// Ends the current call, which goes into the block. Its writes get a `version` that no slot has had.
    pub fn keep(&mut self, writes: &[Write<'_>], version: Version) {
        for write @ Write { spot, sub_key, body } in writes {
            self.written_bytes += self.bytes_added_by(write);
            let slot = &mut self.slots[spot.slot as usize];
            if let Some(sub_key) = sub_key.filter(|_| !slot.is_written()) {
                let entries = self.accounts[spot.account as usize].entries.get_or_insert_default();
                entries.written.insert(sub_key.to_vec(), spot.slot);
            }
            slot.version = version;
            match (&mut slot.body, body) {
                (Some(old), Some(new)) if old.len() == new.len() => old.copy_from_slice(new),
                (old, new) => *old = new.map(Body::from_slice),
            }
        }
        self.first_touched.clear();
        self.usage = Usage::default();
    }

    /// Ends the current call, which stays out of the block and leaves no trace.
    pub fn discard(&mut self) {
        for index in self.first_touched.drain(..) {
            self.slots[index as usize].is_charged = false;
        }
        self.usage = Usage::default();
    }

    /// The first write to an item changes its page. In a fold, that to an old account stores all of its entries too.
    fn bytes_added_by(&self, Write { spot, body, .. }: &Write<'_>) -> u64 {
        if self.slot(spot.slot).is_written() {
            return 0;
        }
        let account = self.account(spot.account);
        let is_first = |it: &&Entries| it.written.is_empty() && !self.slot(account.header).is_written();
        let entries = self.stored.folds().then_some(&account.entries).and_then(Option::as_deref);
        let folded = entries.filter(is_first).map_or(0, |it| it.restructured.written_bytes());
        let range = if spot.is_entry { Range::Entries } else { Range::Headers };
        range.page_bytes() + body.map_or(0, <[u8]>::len) as u64 + folded
    }

    fn touch_header(&mut self, id: &[u8]) -> Result<Spot, Fault> {
        self.name_all();
        let header = match self.header_of(id) {
            Some(header) => header,
            None => {
                let Headers(read) = self.stored.headers(&[id], 1, u64::MAX)?;
                let (account, slot) = read.into_iter().flatten().next().expect("the first is always read");
                let header = self.add(account, slot);
                self.name_all();
                header
            }
        };
        self.charge(header.slot);
        Ok(header)
    }

    fn touch_entry(&mut self, account: u32, sub_key: &[u8]) -> Result<Spot, Fault> {
        let Some(slot) = self.account(account).slot_of(sub_key) else {
            self.load_entries(vec![(account, sub_key)])?;
            return self.touch_entry(account, sub_key);
        };
        self.charge(slot);
        Ok(Spot { slot, account, is_entry: true })
    }

    /// Adds an account that it lacks.
    fn add(&mut self, account: Account, slot: Slot) -> Spot {
        let (header, index) = (self.slots.len() as u32, self.accounts.len() as u32);
        self.accounts.push(Account { header, ..account });
        self.slots.push(slot);
        Spot { slot: header, account: index, is_entry: false }
    }

    /// Where an account's header is, if it is among the named.
    fn header_of(&self, id: &[u8]) -> Option<Spot> {
        let account = self.names.find(id, |at| &self.accounts[at].id)? as u32;
        Some(Spot { slot: self.account(account).header, account, is_entry: false })
    }

    fn name_all(&mut self) {
        self.names.reserve(self.accounts.len() - self.named, |at| &self.accounts[at].id);
        for account in std::mem::replace(&mut self.named, self.accounts.len())..self.named {
            self.names.insert(account, |at| &self.accounts[at].id);
        }
    }

    fn load_entries(&mut self, entries: Vec<(u32, &[u8])>) -> Result<(), Fault> {
        let mut lacking = Vec::from_iter(entries.into_iter().filter_map(|(index, sub_key)| {
            let account @ Account { key, generation, .. } = self.account(index);
            account.slot_of(sub_key).is_none().then(|| (item::entry_key(key, *generation, sub_key), index))
        }));
        lacking.sort_unstable();
        lacking.dedup();
        // An account that was folded in memory has no stored entry in its new generation.
        let is_stored = |index: u32| {
            let header = self.slot(self.account(index).header);
            !(self.stored.folds() && header.is_old && header.obstacle.is_none())
        };
        let (stored, folded): (Vec<_>, Vec<_>) = lacking.iter().partition(|(_, index)| is_stored(*index));
        let mut slots = self.stored.entries(&Vec::from_iter(stored.iter().map(|(key, _)| key)))?;
        for (key, index) in &folded {
            // The fold has paid for those that it made.
            slots.push(match self.account(*index).folded_from(key).filter(|(made, _)| made == key) {
                Some((_, value)) => Slot::of(Item::parse(Range::Entries, key, value)?.body, 0),
                None => Slot::absent(),
            });
        }
        for ((key, index), slot) in stored.into_iter().chain(folded).zip(slots) {
            let account = &mut self.accounts[*index as usize];
            let loaded = &mut account.entries.get_or_insert_default().loaded;
            loaded.insert(key[ENTRY_PREFIX_BYTES..].to_vec(), self.slots.len() as u32);
            self.slots.push(Slot { obstacle: account.obstacle.or(slot.obstacle), is_entry: true, ..slot });
        }
        Ok(())
    }

    fn account(&self, index: u32) -> &Account {
        &self.accounts[index as usize]
    }

    fn slot(&self, index: u32) -> &Slot {
        &self.slots[index as usize]
    }

    /// Charges for a place, and stops the call unless it can be used.
    fn usable(&mut self, place: PlaceRef<'_>) -> Result<Spot, Halted> {
        let spot = self.touch(place.account.as_bytes(), place.entry).map_err(Halted::Fault)?;
        unless_blocked(self.slot(spot.slot).obstacle, place.account).map(|()| spot)
    }

    fn entry_after(&mut self, id: &str, after: &[u8]) -> Result<Option<(Vec<u8>, Bytes)>, Halted> {
        let Spot { account, .. } = self.touch_header(id.as_bytes()).map_err(Halted::Fault)?;
        unless_blocked(self.account(account).obstacle, id)?;
        let mut after = after.to_vec();
        // Each turn passes one entry that this block deleted.
        while let Some(sub_key) = self.sub_key_after(account, &after).map_err(Halted::Fault)? {
            self.usage.entry_reads += 1;
            let Spot { slot, .. } = self.touch_entry(account, &sub_key).map_err(Halted::Fault)?;
            unless_blocked(self.slot(slot).obstacle, id)?;
            match self.body(slot) {
                Some(body) => return Ok(Some((sub_key, Bytes::copy_from_slice(body)))),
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
        let later = (Bound::Excluded(after), Bound::Unbounded);
        let written = account.entries.as_ref().and_then(|it| it.written.range::<[u8], _>(later).next());
        Ok([stored, folded, written.map(|(sub_key, _)| sub_key.as_slice())]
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
#[inline(always)]
pub(crate) fn leading(key: &Hash) -> u64 {
    u64::from_be_bytes(key.0.as_chunks().0[0])
}

fn unless_blocked(obstacle: Option<Obstacle>, account: &str) -> Result<(), Halted> {
    obstacle.map_or(Ok(()), |obstacle| Err(Halted::Blocked(account.to_owned(), obstacle)))
}

impl Account {
    fn slot_of(&self, sub_key: &[u8]) -> Option<u32> {
        self.entries.as_ref()?.loaded.get(sub_key).copied()
    }

    /// The first entry from `key` on among those that a fold has made in memory.
    fn folded_from(&self, key: &[u8]) -> Option<(&[u8], &[u8])> {
        let made = &self.entries.as_ref()?.restructured.entries;
        let index = made.partition_point(0..made.len(), |other| other < key);
        (index < made.len()).then(|| (made.key(index), made.value(index)))
    }
}

impl Slot {
    fn of(body: &[u8], load_weight: u64) -> Self {
        Self { body: Some(Body::from_slice(body)), load_weight, ..Self::default() }
    }

    fn entering(self, cells: CellList) -> Self {
        Self { entering: (!cells.is_empty()).then(|| cells.into()), ..self }
    }

    fn absent() -> Self {
        Self { load_weight: weight::RANDOM_READ, ..Self::default() }
    }

    fn count_load(&self, usage: &mut Usage, folds: bool) {
        // An entry that a fold has made in memory weighs nothing.
        let Some(bytes) = (self.load_weight - self.converted).checked_sub(weight::RANDOM_READ) else {
            return;
        };
        *if self.is_entry { &mut usage.entry_reads } else { &mut usage.header_reads } += 1;
        *if folds { &mut usage.folds } else { &mut usage.conversions } += u64::from(self.is_old);
        usage.read_bytes += bytes;
        usage.converted += self.converted;
    }

    fn is_written(&self) -> bool {
        self.version > 0
    }
}

impl stepwise_vm::Ledger for Ledger<'_> {
    fn get(&mut self, place: PlaceRef<'_>) -> Result<Option<Cow<'_, [u8]>>, Abort> {
        let spot = self.usable(place).map_err(|halted| self.abort(halted))?;
        Ok(self.body(spot.slot).map(Cow::Borrowed))
    }

    fn next_entry(&mut self, account: &str, after: &[u8]) -> Result<Option<(Vec<u8>, Bytes)>, Abort> {
        self.entry_after(account, after).map_err(|halted| self.abort(halted))
    }

    fn register(&mut self, register: &Register, request: Request<'_>) -> Result<Option<Vec<u8>>, Abort> {
        self.read_register(register, request).map_err(|halted| self.abort(halted))
    }

    fn block(&self) -> Block {
        self.block
    }
}
