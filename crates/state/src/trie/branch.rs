//! Branches in memory.
//!
//! A branch keeps its children encoded as in its record, whether it was read or has just been made.
//! Most children of a changed branch are on disk and unchanged, so a commit copies their bytes and
//! looks only at the few others.

use std::{ops::Range as Span, sync::Arc};

use smallvec::SmallVec;
use stepwise_types::Hash;

use super::link::{Heat, Link, Node, Place, Slot, Stored};
use crate::{
    format::{Range, Summary},
    store::{
        files::Files,
        record::{self, Encoded, Location, Record},
    },
};

/// The children that are not simply where the record says, by where their location ends. Sorted.
type Slots = SmallVec<[(usize, Arc<Slot>); 2]>;

/// The children of one branch record.
#[derive(Clone)]
pub struct Branch {
    record: Record,
    /// The commit that holds the children without a slot.
    files: Option<Arc<Files>>,
    slots: Slots,
    /// A record from which this one differs only in patches. Both have nothing but pages below them.
    patches: Option<Location>,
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
    files: Option<Arc<Files>>,
    slots: Slots,
}

impl Branch {
    /// A checked record that was read from `files`.
    pub fn stored(record: Record, files: Arc<Files>) -> Self {
        Self { record, files: Some(files), slots: Slots::new(), patches: None }
    }

    /// The children in key order.
    #[inline]
    pub fn children(&self) -> Children<'_> {
        Children { encoded: record::children(&self.record), slots: &self.slots, files: &self.files }
    }

    /// The children that may still be in memory.
    pub fn slots(&self) -> impl ExactSizeIterator<Item = &Arc<Slot>> {
        self.slots.iter().map(|(_, slot)| slot)
    }

    /// Whether it is known to use the same page records as the branch at `other`, and no others.
    pub fn only_patches(&self, other: Option<Location>) -> bool {
        self.patches.is_some() && self.patches == other
    }

    /// Says that this branch was made from the record of pages at `original`, each child from the one
    /// in the same position.
    pub fn made_from(self, original: Option<Location>) -> Self {
        Self { patches: original.filter(|_| self.slots.is_empty()), ..self }
    }

    /// This branch's children with some replaced, which are given by their ascending [spans](Child::span).
    /// The others are copied undecoded.
    pub fn replacing<'a>(&self, replaced: impl Iterator<Item = (Span<usize>, &'a Link)>) -> BranchWriter {
        let record = Vec::with_capacity(self.record.len() + record::USUAL_BYTES / 4);
        let mut writer = BranchWriter { record, files: self.files.clone(), slots: Slots::new() };
        let (mut copied, mut slots) = (0, self.slots.iter().peekable());
        let mut copy = |writer: &mut BranchWriter, Span { start, end }| {
            while let Some((at, slot)) = slots.next_if(|(at, _)| *at <= end) {
                if *at <= start {
                    writer.slots.push((at - copied + writer.record.len(), slot.clone()));
                }
            }
            writer.record.extend_from_slice(&self.record[copied..start]);
            copied = end;
        };
        for (span, link) in replaced {
            copy(&mut writer, span);
            writer.push(link);
        }
        let end = self.record.len() - record::CHECKSUM_BYTES;
        copy(&mut writer, end..end);
        writer
    }

    /// Its record, which lacks the locations of the children in memory.
    pub fn record(&self) -> &[u8] {
        &self.record
    }

    /// The length of its record.
    pub fn size(&self) -> usize {
        self.record.len()
    }

    /// Appends its record, once every child has a place. Returns the record if it was complete before.
    pub fn put(&self, out: &mut Vec<u8>, hash: &Hash) -> Option<&Record> {
        let start = out.len();
        out.extend_from_slice(&self.record);
        if self.slots.is_empty() {
            return Some(&self.record);
        }
        let locations = self.slots.iter().map(|(end, slot)| (*end, slot.destination()));
        record::seal(&mut out[start..], hash, locations);
        None
    }
}

impl Child<'_> {
    /// Which bytes of its parent's record it takes.
    pub fn span(&self) -> Span<usize> {
        self.encoded.start..self.encoded.start + self.encoded.bytes.len()
    }

    /// Where it is on disk, if it has been committed.
    pub fn location(&self) -> Option<Location> {
        self.slot.map_or_else(|| Some(self.encoded.location()), |slot| slot.location())
    }

    /// The subtree.
    #[inline]
    pub fn link(&self) -> Link {
        let place = match (self.slot, self.files) {
            (Some(slot), _) => Place::Shared(slot.clone()),
            (None, Some(files)) => {
                let patch = (!self.encoded.patch.is_empty()).then(|| self.encoded.patch.into());
                Place::Stored(Stored { location: self.encoded.location(), patch, files: files.clone() })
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
        let Self { record, files, slots } = self;
        match &child.place {
            Place::Shared(slot) => {
                let node = slot.node();
                let patch = if let Node::Stored(stored) = &*node { stored.patch() } else { &[] };
                slots.push((
                    record::put_child(record, &child.summary, Location::default(), patch),
                    slot.clone(),
                ));
            }
            Place::Stored(stored) => {
                let end = record::put_child(record, &child.summary, stored.location, stored.patch());
                if !files.get_or_insert_with(|| stored.files.clone()).is_same_commit(&stored.files) {
                    slots.push((
                        end,
                        Slot::new(Node::Stored(stored.clone()), child.summary.totals, Heat::Cold),
                    ));
                }
            }
        }
    }

    /// The branch of the children so far, whose hash is known.
    pub fn finish(mut self, hash: &Hash) -> Branch {
        self.record.extend([0; record::CHECKSUM_BYTES]);
        if self.slots.is_empty() {
            record::seal(&mut self.record, hash, std::iter::empty());
        }
        Branch { record: self.record.into(), files: self.files, slots: self.slots, patches: None }
    }

    /// The branch of each writer's children, unless they do not belong in one record.
    pub fn summarize(range: Range, writers: Vec<Self>) -> impl Iterator<Item = Option<(Summary, Branch)>> {
        let summaries = record::summarize(range, &Vec::from_iter(writers.iter().map(|it| &it.record[..])));
        writers.into_iter().zip(summaries).map(|(writer, summary)| {
            let branch = writer.finish(&summary.as_ref()?.hash);
            Some((summary?, branch))
        })
    }
}
