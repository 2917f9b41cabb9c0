//! Branches in memory.
//!
//! A branch keeps its children encoded as in its record, whether it was read or has just been made.
//! Most children of a changed branch are on disk and unchanged, so a commit copies their bytes and
//! looks only at the few others.

use std::sync::Arc;

use smallvec::SmallVec;
use stepwise_types::Hash;

use super::{
    Trie,
    desk::Desk,
    link::{Heat, Link, Node, Place, Slot, Stored},
};
use crate::{
    format::Summary,
    store::{
        cache::prefetch,
        delta,
        files::Files,
        index::{self, Index},
        patch::Patch,
        record::{self, Address, Encoded, Location, Record},
        rehash,
    },
};

/// The children of one branch record.
#[derive(Clone)]
pub struct Branch {
    /// The record, alone or in its [index](index).
    bytes: Record,
    is_indexed: bool,
    /// Whether it, or the branch that it was made from, is in the cache.
    is_cached: bool,
    outside: Outside,
    origin: Origin,
}

/// How a branch is related to the records on disk.
#[derive(Clone, Copy)]
enum Origin {
    /// It was read from there.
    Read(Address),
    /// It is to be written as a [delta] on this record, which takes so many bytes.
    Based(Location, u32),
    /// It is to be written whole.
    New,
}

/// What a record needs to lead to its children.
#[derive(Clone, Default)]
pub struct Outside {
    /// The commit that holds the children without a slot.
    files: Option<Arc<Files>>,
    /// The children that are not simply where the record says, by where their location ends. Sorted.
    pub slots: SmallVec<[(usize, Arc<Slot>); 2]>,
}

/// One child of a [`Branch`]. It is much cheaper than a [`Link`], and can become one.
pub struct Child<'a> {
    /// Its summary, not yet decoded.
    pub encoded: Encoded<'a>,
    slot: Option<&'a Arc<Slot>>,
    files: &'a Option<Arc<Files>>,
}

/// The children of a [`Branch`], in key order.
pub struct Children<'a> {
    encoded: record::Children<'a>,
    slots: &'a [(usize, Arc<Slot>)],
    files: &'a Option<Arc<Files>>,
}

impl<'a> Iterator for Children<'a> {
    type Item = Child<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Child<'a>> {
        let encoded = self.encoded.next()?;
        let has_slot = self.slots.first().is_some_and(|(end, _)| *end == encoded.end);
        let slot = if has_slot { self.slots.split_off_first().map(|(_, slot)| slot) } else { None };
        Some(Child { encoded, slot, files: self.files })
    }
}

/// Makes a branch from its children in key order.
pub struct BranchWriter {
    record: Vec<u8>,
    outside: Outside,
}

impl Branch {
    /// The checked bytes that were read from `address`. Those that the cache holds, or that have a base, are indexed.
    pub fn stored(bytes: Record, is_cached: bool, address: Address, files: Arc<Files>) -> Self {
        let outside = Outside { files: Some(files), slots: SmallVec::new() };
        let is_indexed = is_cached || address.base.is_some();
        Self { bytes, is_indexed, is_cached, outside, origin: Origin::Read(address) }
    }

    /// The index of an [indexed](Self::indexed) branch, and what leads to its children.
    #[inline]
    pub fn parts(&mut self) -> (Index<'_>, &mut Outside) {
        assert!(self.is_indexed);
        (Index::of(&self.bytes), &mut self.outside)
    }

    /// That index's bytes, which nothing else holds, with room for the record to grow. [`Self::close`] must follow.
    #[inline]
    pub fn editable(&mut self, growth: usize) -> &mut [u8] {
        if Arc::strong_count(&self.bytes) > 1 || growth > index::room(&self.bytes) {
            self.bytes = index::copied(&self.bytes, growth);
        }
        Arc::make_mut(&mut self.bytes)
    }

    /// Ends an edit, and decides whether it is written as a delta. Gives its hash, from its sums unless that is `known`.
    #[inline]
    pub fn close(&mut self, known: Option<Hash>) -> Hash {
        let (base, bytes) = (self.base(), Arc::make_mut(&mut self.bytes));
        let hash = known.unwrap_or_else(|| rehash::hash(bytes));
        let delta = base.and_then(|base| Some(Origin::Based(base, delta::size(Index::of(bytes))? as u32)));
        if delta.is_none() {
            index::forget_changes(bytes);
        }
        if self.outside.slots.is_empty() {
            let record = index::record_span(bytes);
            record::seal(&mut bytes[record], &hash, std::iter::empty());
        }
        self.origin = delta.unwrap_or(Origin::New);
        hash
    }

    /// The same branch, ready for [`Self::index`] and [`Self::child`].
    #[inline]
    pub fn indexed(mut self) -> Self {
        if !std::mem::replace(&mut self.is_indexed, true) {
            self.bytes = index::indexed(&self.bytes, &[]);
        }
        self
    }

    /// The same branch, to be written whole.
    pub fn without_base(mut self) -> Self {
        if self.is_indexed && self.base().is_some() {
            index::forget_changes(Arc::make_mut(&mut self.bytes));
        }
        Self { origin: Origin::New, ..self }
    }

    /// The index of an [indexed](Self::indexed) branch.
    #[inline(always)]
    pub fn index(&self) -> Index<'_> {
        assert!(self.is_indexed);
        Index::of(&self.bytes)
    }

    /// One child of an [indexed](Self::indexed) branch.
    #[inline(always)]
    pub fn child(&self, position: usize) -> Child<'_> {
        let (encoded, Outside { files, slots }) = (self.index().child(position), &self.outside);
        let slot = slots.binary_search_by_key(&encoded.end, |(end, _)| *end).ok().map(|at| &slots[at].1);
        Child { encoded, slot, files }
    }

    /// The children in key order.
    #[inline]
    pub fn children(&self) -> Children<'_> {
        let Outside { files, slots } = &self.outside;
        Children { encoded: record::children(&self.bytes[self.record_span()]), slots, files }
    }

    /// The children that may still be in memory.
    pub fn slots(&self) -> impl ExactSizeIterator<Item = &Arc<Slot>> {
        self.outside.slots.iter().map(|(_, slot)| slot)
    }

    /// The commit that holds its children, unless all are in memory.
    pub fn files(&self) -> Option<&Files> {
        self.outside.files.as_deref()
    }

    /// Where it was read from, unless it has changed.
    pub fn address(&self) -> Option<Address> {
        if let Origin::Read(address) = self.origin { Some(address) } else { None }
    }

    /// The whole record from which it differs only in the children that its index marks as changed.
    pub fn base(&self) -> Option<Location> {
        match self.origin {
            Origin::Read(Address { location, base }) => base.or(Some(location)),
            Origin::Based(base, _) => Some(base),
            Origin::New => None,
        }
    }

    /// Has the processor start loading its first `bytes`: its rows, then its record, then its sums.
    #[inline]
    pub fn expect(&self, bytes: usize) {
        prefetch(&self.bytes[..self.bytes.len().min(bytes)]);
    }

    /// The length of what [`Self::put`] appends.
    pub fn size(&self) -> usize {
        if let Origin::Based(_, size) = self.origin { size as usize } else { self.record_span().len() }
    }

    /// Appends its record or its delta, once every child has a place. Gives its index if that is worth caching.
    pub fn put(&mut self, out: &mut Vec<u8>, hash: &Hash, heat: Heat) -> Option<Record> {
        let record = self.record_span();
        if !self.outside.slots.is_empty() {
            let locations = self.outside.slots.iter().map(|(end, slot)| (*end, slot.destination()));
            record::seal(&mut Arc::make_mut(&mut self.bytes)[record.clone()], hash, locations);
        }
        match self.origin {
            Origin::Based(..) => delta::put(self.index(), out),
            Origin::Read(_) | Origin::New => out.extend_from_slice(&self.bytes[record]),
        }
        let indexed = || if self.is_indexed { self.bytes.clone() } else { index::indexed(&self.bytes, &[]) };
        (self.is_cached || heat == Heat::Hot).then(indexed)
    }

    #[inline(always)]
    fn record_span(&self) -> std::ops::Range<usize> {
        if self.is_indexed { index::record_span(&self.bytes) } else { 0..self.bytes.len() }
    }
}

/// The children of each branch, less those in one position that `are_same`.
pub fn different_children(
    branches: &[Option<Branch>; 2],
    are_same: impl Fn(&Child, &Child) -> bool,
) -> [Vec<Link>; 2] {
    let [mut old, mut new] = branches.each_ref().map(|branch| branch.as_ref().map(Branch::children));
    let mut links = [Vec::new(), Vec::new()];
    loop {
        match [old.as_mut().and_then(Iterator::next), new.as_mut().and_then(Iterator::next)] {
            [None, None] => return links,
            [Some(old), Some(new)] if are_same(&old, &new) => {}
            pair => pair
                .iter()
                .zip(&mut links)
                .for_each(|(child, links)| links.extend(child.as_ref().map(|it| it.link()))),
        }
    }
}

impl Child<'_> {
    /// Where it is on disk, if it has been committed.
    pub fn address(&self) -> Option<Address> {
        self.slot.map_or_else(|| Some(self.encoded.address()), |slot| slot.address())
    }

    /// The subtree.
    #[inline]
    pub fn link(&self) -> Link {
        let place = match (self.slot, self.files) {
            (Some(slot), _) => Place::Shared(slot.clone()),
            (None, Some(files)) => {
                let patch = Patch::from_slice(self.encoded.patch);
                Place::Stored(Stored { address: self.encoded.address(), patch, files: files.clone() })
            }
            (None, None) => unreachable!("a child without a slot is on disk"),
        };
        Link { summary: self.encoded.summary(), place }
    }
}

impl Outside {
    /// Appends to `out` a child that will begin at `start` of its record, and gives the length of its summary. One that was
    /// reached from another commit than the others gets a slot, which keeps its own files open.
    #[inline]
    pub fn push(&mut self, out: &mut Vec<u8>, start: usize, child: &Link) -> usize {
        let (Self { files, slots }, before) = (self, out.len());
        let (end, slot) = match &child.place {
            Place::Shared(slot) => {
                let (node, address) =
                    (slot.node(), Address { location: Location::default(), base: slot.base });
                let patch = if let Node::Stored(stored) = &*node { &stored.patch[..] } else { &[] };
                (record::put_child(out, &child.summary, address, patch), Some(slot.clone()))
            }
            Place::Stored(stored) => {
                let is_apart =
                    !files.get_or_insert_with(|| stored.files.clone()).is_same_commit(&stored.files);
                let slot = || Slot::new(Node::Stored(stored.clone()), child.summary.totals, Heat::Cold, None);
                (record::put_child(out, &child.summary, stored.address, &stored.patch), is_apart.then(slot))
            }
        };
        if let Some(slot) = slot {
            slots.push((start + end - before, slot));
        }
        end - before - record::LOCATION_BYTES
    }
}

impl BranchWriter {
    /// Starts without children.
    pub fn new() -> Self {
        Self { record: Vec::with_capacity(record::USUAL_BYTES), outside: Outside::default() }
    }

    /// Adds the next child.
    pub fn push(&mut self, child: &Link) {
        let start = self.record.len();
        self.outside.push(&mut self.record, start, child);
    }

    /// The branch of the children so far, whose hash is known.
    pub fn finish(mut self, hash: &Hash) -> Branch {
        self.record.extend([0; record::CHECKSUM_BYTES]);
        if self.outside.slots.is_empty() {
            record::seal(&mut self.record, hash, std::iter::empty());
        }
        let (bytes, outside) = (self.record.into(), self.outside);
        Branch { bytes, is_indexed: false, is_cached: false, outside, origin: Origin::New }
    }

    /// The branch of the children so far, which must belong in one record.
    pub fn summarize(self, trie: Trie) -> (Summary, Branch) {
        let summary = Desk::with(|desk| record::summarize(trie, &self.record, &mut desk.levels));
        let summary = summary.expect("they belong in one record");
        let branch = self.finish(&summary.hash);
        (summary, branch)
    }
}
