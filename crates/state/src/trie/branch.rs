//! Branches in memory.
//!
//! A branch keeps its children encoded as in its record, whether it was read or has just been made.
//! Most children of a changed branch are on disk and unchanged, so a commit copies their bytes and
//! looks only at the few others.

use std::sync::Arc;

use smallvec::SmallVec;
use stepwise_types::Hash;

use super::link::{Heat, Link, Node, Place, Slot, Stored};
use crate::store::{
    files::Files,
    record::{self, Encoded, Location, Record},
};

/// The children that are not simply where the record says, by where their encoding ends. Sorted.
type Slots = SmallVec<[(usize, Arc<Slot>); 2]>;

/// The children of one branch record.
#[derive(Clone)]
pub struct Branch {
    record: Record,
    /// The commit that holds the children without a slot.
    files: Option<Arc<Files>>,
    slots: Slots,
}

/// One child of a [`Branch`]. It is much cheaper than a [`Link`], and can become one.
pub struct Child<'a> {
    /// Its summary, not yet decoded.
    pub encoded: Encoded<'a>,
    slot: Option<&'a Arc<Slot>>,
    files: &'a Option<Arc<Files>>,
}

/// Makes a branch from its children in key order.
pub struct BranchWriter {
    record: Vec<u8>,
    files: Option<Arc<Files>>,
    slots: Slots,
}

impl Branch {
    /// A checked record that was read from `files`.
    pub fn stored(record: Record, files: Arc<Files>) -> Self {
        Self { record, files: Some(files), slots: Slots::new() }
    }

    /// The children in key order.
    pub fn children(&self) -> impl Iterator<Item = Child<'_>> {
        let mut slots = self.slots.iter().peekable();
        record::children(&self.record).map(move |encoded| {
            let slot = slots.next_if(|(end, _)| *end == encoded.end).map(|(_, slot)| slot);
            Child { encoded, slot, files: &self.files }
        })
    }

    /// The children that may still be in memory.
    pub fn slots(&self) -> impl ExactSizeIterator<Item = &Arc<Slot>> {
        self.slots.iter().map(|(_, slot)| slot)
    }

    /// This branch with each child that `moved` gives a slot for in that slot, or `None` if there is
    /// no such child. Its content must be the same.
    pub fn with_moved<E>(
        &self,
        mut moved: impl FnMut(&Child) -> Result<Option<Arc<Slot>>, E>,
    ) -> Result<Option<Self>, E> {
        let (mut slots, mut is_changed) = (Slots::new(), false);
        for child in self.children() {
            let slot = moved(&child)?;
            is_changed |= slot.is_some();
            slots.extend(slot.or_else(|| child.slot.cloned()).map(|slot| (child.encoded.end, slot)));
        }
        Ok(is_changed.then(|| Self { record: self.record.clone(), files: self.files.clone(), slots }))
    }

    /// The length of its record.
    pub fn size(&self) -> usize {
        self.record.len()
    }

    /// Appends its record, once every child has a place.
    pub fn put(&self, out: &mut Vec<u8>, hash: &Hash) {
        let start = out.len();
        out.extend_from_slice(&self.record);
        let locations = self.slots.iter().map(|(end, slot)| (*end, slot.destination()));
        record::seal(&mut out[start..], hash, locations);
    }
}

impl Child<'_> {
    /// Where it is on disk, if it has been committed.
    pub fn location(&self) -> Option<Location> {
        self.slot.map_or_else(|| Some(self.encoded.location()), |slot| slot.location())
    }

    /// Whether both are plainly the same record.
    pub fn is_same(&self, other: &Child) -> bool {
        self.slot.is_none() && other.slot.is_none() && self.encoded.bytes == other.encoded.bytes
    }

    /// The subtree.
    #[inline]
    pub fn link(&self) -> Link {
        let place = match (self.slot, self.files) {
            (Some(slot), _) => Place::Shared(slot.clone()),
            (None, Some(files)) => {
                Place::Stored(Stored { location: self.encoded.location(), files: files.clone() })
            }
            (None, None) => unreachable!("a child without a slot is on disk"),
        };
        Link { summary: self.encoded.summary(), place }
    }
}

impl BranchWriter {
    /// Starts without children.
    pub fn new() -> Self {
        Self { record: Vec::with_capacity(record::USUAL_BYTES), files: None, slots: Slots::new() }
    }

    /// Adds the next child. One that was reached from another commit than the others gets a slot,
    /// which keeps its own files open.
    pub fn push(&mut self, child: &Link) {
        let (location, slot) = match &child.place {
            Place::Shared(slot) => (Location::default(), Some(slot.clone())),
            Place::Stored(stored) => {
                let files = self.files.get_or_insert_with(|| stored.files.clone());
                let is_foreign = !files.is_same_commit(&stored.files);
                (stored.location, is_foreign.then(|| Slot::new(Node::Stored(stored.clone()), Heat::Cold)))
            }
        };
        record::put_child(&mut self.record, &child.summary, location);
        self.slots.extend(slot.map(|slot| (self.record.len(), slot)));
    }

    /// The branch of the children so far.
    pub fn finish(mut self) -> Branch {
        self.record.extend([0; record::CHECKSUM_BYTES]);
        Branch { record: self.record.into(), files: self.files, slots: self.slots }
    }
}
