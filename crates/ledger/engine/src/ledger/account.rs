//! One account as a block has it: its header, and the entries that calls have needed.

use super::{Stored, unmoved::Unmoved};
use crate::{
    Fault,
    item::{self, ENTRY_PREFIX_BYTES, Generation},
    migration::fold::{Obstacle, Restructured},
    registers::CellList,
    weight::{self, Usage},
};
use bytes::Bytes;
use parking_lot::Mutex;
use smallvec::SmallVec;
use std::{collections::BTreeMap, ops::Bound};
use stepwise_state::Range;
use stepwise_types::Hash;

/// The bytes of an account's id or of a sub-key. Most are short, and a block copies tens of thousands.
pub(crate) type Id = SmallVec<[u8; 24]>;

/// An account on cache lines of its own. Turns keep threads apart, so none ever waits for the lock.
#[derive(Default)]
#[repr(align(64))]
pub(crate) struct Shared(pub Mutex<Account>);

#[derive(Default)]
pub(crate) struct Account {
    pub(super) key: Hash,
    pub(super) generation: Generation,
    /// Why a fold has not converted it.
    pub(super) obstacle: Option<Obstacle>,
    pub(super) header: Slot,
    /// Absent while there is nothing to keep, as for most accounts.
    pub(super) entries: Option<Box<Entries>>,
}

#[derive(Default)]
pub(super) struct Entries {
    /// Each with its sub-key.
    pub slots: Vec<(Id, Slot)>,
    /// Their places by sub-key, and those of the written ones.
    loaded: BTreeMap<Id, u32>,
    pub written: BTreeMap<Id, u32>,
    /// In a fold, what is yet to be stored of an old account. The slots hold only the entries that calls have named.
    pub unmoved: Option<Unmoved>,
}

/// Which of an account's items: the header, or the entry at this place.
pub(super) type Part = Option<u32>;

/// One item, as the value that would be stored for it.
#[derive(Default)]
pub(super) struct Slot {
    value: SmallVec<[u8; 96]>,
    /// Where the body starts, or would.
    body_at: u16,
    is_present: bool,
    /// Whether it was converted when it was loaded, or failed to be.
    pub is_old: bool,
    pub is_charged: bool,
    pub is_written: bool,
    /// Why no call can use it.
    pub obstacle: Option<Obstacle>,
    /// The bytes that were read for it. An entry that a fold has made in memory took no read.
    pub read_bytes: Option<u32>,
    /// The weight of its conversion.
    pub converted: u64,
    /// What that adds to the registers that are being built, once a write replaces it.
    pub entering: Option<Box<CellList>>,
}

impl Slot {
    /// Makes a new slot that of an absent item, whose value would begin with these parts.
    #[inline]
    pub fn begin(&mut self, parts: [&[u8]; 2]) {
        parts.iter().for_each(|part| self.value.extend_from_slice(part));
        (self.body_at, self.read_bytes) = (self.value.len() as u16, Some(0));
    }

    #[inline]
    pub fn value(&self) -> Option<&[u8]> {
        self.is_present.then_some(&self.value)
    }

    #[inline]
    pub fn body(&self) -> Option<&[u8]> {
        self.value().map(|value| &value[self.body_at.into()..])
    }

    #[inline]
    pub fn set(&mut self, body: Option<&[u8]>) {
        self.value.truncate(self.body_at.into());
        self.value.extend_from_slice(body.unwrap_or_default());
        self.is_present = body.is_some();
    }

    /// About what the first call to touch it pays.
    pub fn load_weight(&self) -> u64 {
        self.converted + self.read_bytes.map_or(0, |bytes| weight::RANDOM_READ + u64::from(bytes))
    }

    /// Adds the work of loading it to a call's.
    #[inline]
    pub fn count_load(&self, part: Part, folds: bool, usage: &mut Usage) {
        let Some(bytes) = self.read_bytes else { return };
        *if part.is_some() { &mut usage.entry_reads } else { &mut usage.header_reads } += 1;
        *if folds { &mut usage.folds } else { &mut usage.conversions } += u64::from(self.is_old);
        usage.read_bytes += u64::from(bytes);
        usage.converted += self.converted;
    }
}

impl Account {
    #[inline]
    pub fn id(&self) -> &[u8] {
        &self.header.value[item::HEADER_START_BYTES..self.header.body_at.into()]
    }

    #[inline]
    pub(super) fn slot(&self, part: Part) -> &Slot {
        match part.zip(self.entries.as_ref()) {
            Some((place, entries)) => &entries.slots[place as usize].1,
            None => &self.header,
        }
    }

    #[inline]
    pub(super) fn slot_mut(&mut self, part: Part) -> &mut Slot {
        match part.zip(self.entries.as_mut()) {
            Some((place, entries)) => &mut entries.slots[place as usize].1,
            None => &mut self.header,
        }
    }

    /// The place of an entry, if it is loaded.
    pub(super) fn place_of(&self, sub_key: &[u8]) -> Option<u32> {
        self.entries.as_ref()?.loaded.get(sub_key).copied()
    }

    pub(super) fn entry_key(&self, sub_key: &[u8]) -> Vec<u8> {
        item::entry_key(&self.key, self.generation, sub_key)
    }

    /// Whether a fold converts it in memory. It then has no stored entry in its generation.
    pub(super) fn is_folded(&self, stored: &Stored<'_>) -> bool {
        self.unmoved().is_some() || self.header.is_old && self.header.obstacle.is_none() && stored.folds()
    }

    #[inline]
    pub(super) fn unmoved(&self) -> Option<&Unmoved> {
        self.entries.as_ref()?.unmoved.as_ref()
    }

    #[inline]
    pub(super) fn unmoved_mut(&mut self) -> Option<&mut Unmoved> {
        self.entries.as_mut()?.unmoved.as_mut()
    }

    #[inline]
    pub(super) fn fold(&self) -> Option<&Restructured> {
        self.unmoved()?.fold.as_ref()
    }

    /// Its old header, if its entries have yet to be folded.
    pub(super) fn header_to_fold(&self) -> Option<&Bytes> {
        self.unmoved().filter(|it| it.fold.is_none()).map(|it| &it.header)
    }

    pub(super) fn take_fold(&mut self, fold: Option<Restructured>) {
        self.unmoved_mut().expect("only an old account is folded").fold = fold;
    }

    /// Whether its writes make the block store the entries of its fold.
    #[inline]
    pub(super) fn moves(&self) -> bool {
        let Some(Entries { unmoved: Some(unmoved), written, .. }) = self.entries.as_deref() else {
            return false;
        };
        !written.is_empty()
            || self.header.is_written && !unmoved.can_stay(self.header.body().unwrap_or_default())
    }

    /// The place of an entry, which it loads if it must. An old account must have its fold.
    pub(super) fn load(&mut self, stored: &Stored<'_>, sub_key: &[u8]) -> Result<u32, Fault> {
        if let Some(place) = self.place_of(sub_key) {
            return Ok(place);
        }
        let key = self.entry_key(sub_key);
        if !self.is_folded(stored) {
            let slot = stored.entry(&key, stored.tree.get(Range::Entries, &key)?.as_deref(), &mut None)?;
            return Ok(self.add(sub_key, slot));
        }
        let made = self.folded_from(&key).filter(|(made, _)| *made == key);
        let mut slot = stored.entry(&key, made.map(|(_, value)| value), &mut None)?;
        // The fold has paid for those that it made.
        slot.read_bytes.take_if(|_| made.is_some());
        Ok(self.add(sub_key, slot))
    }

    /// Adds an entry that it lacks, and gives its place.
    pub(super) fn add(&mut self, sub_key: &[u8], slot: Slot) -> u32 {
        let Entries { slots, loaded, .. } = &mut **self.entries.get_or_insert_default();
        loaded.insert(Id::from_slice(sub_key), slots.len() as u32);
        slots.push((Id::from_slice(sub_key), Slot { obstacle: self.obstacle.or(slot.obstacle), ..slot }));
        slots.len() as u32 - 1
    }

    #[inline]
    pub(super) fn set_written(&mut self, part: Part, is_written: bool) {
        self.slot_mut(part).is_written = is_written;
        if let Some((place, entries)) = part.zip(self.entries.as_mut()) {
            let sub_key = &entries.slots[place as usize].0;
            match is_written {
                true => entries.written.insert(sub_key.clone(), place),
                false => entries.written.remove(sub_key),
            };
        }
    }

    /// Whether any of its items is.
    #[inline]
    pub(super) fn is_written(&self) -> bool {
        self.header.is_written || self.entries.as_ref().is_some_and(|it| !it.written.is_empty())
    }

    /// The next sub-key that is stored, made by a fold or written. The block may have deleted that entry.
    pub(super) fn sub_key_after(&self, stored: &Stored<'_>, after: &[u8]) -> Result<Option<Vec<u8>>, Fault> {
        let from = self.entry_key(&[after, &[0]].concat());
        let stored = stored.tree.items(Range::Entries, &from).next().transpose()?;
        let stored = stored.as_ref().and_then(|(key, _)| key.strip_prefix(&from[..ENTRY_PREFIX_BYTES]));
        let folded = self.folded_from(&from).map(|(key, _)| &key[ENTRY_PREFIX_BYTES..]);
        let later = (Bound::Excluded(after), Bound::Unbounded);
        let written = self.entries.as_ref().and_then(|it| it.written.range::<[u8], _>(later).next());
        let written = written.map(|(sub_key, _)| sub_key.as_slice());
        Ok([stored, folded, written].into_iter().flatten().min().map(<[u8]>::to_vec))
    }

    /// The first entry from `key` on among those that a fold has made in memory.
    fn folded_from(&self, key: &[u8]) -> Option<(&[u8], &[u8])> {
        let made = &self.fold()?.entries;
        let index = made.partition_point(0..made.len(), |other| other < key);
        (index < made.len()).then(|| (made.key(index), made.value(index)))
    }
}
