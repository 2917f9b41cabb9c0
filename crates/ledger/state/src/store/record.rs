//! Records: the pieces of a trie as they are on disk. Nothing here affects a root.
//!
//! A leaf's record is its page or pages, and its hash checks it. A branch record stands for about four
//! levels of the binary trie. It lists the summary and location of each subtree below those levels,
//! and ends with a checksum, since no Merkle hash covers locations. If the top bit of a location is
//! set, it is that of a leaf's base, and a [patch](super::patch) follows with its LEB128 length. If the next bit is
//! set, it is that of a branch's [delta](super::delta), and the location of its base follows.

use std::{ops::Range as Span, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use stepwise_types::Hash;

use crate::{
    format::{
        Levels, Prefix, Side, Summary, Totals, bit_at, first_difference,
        varint::{self, take_array},
    },
    trie::Trie,
};

/// The length of a location in a branch record.
pub const LOCATION_BYTES: usize = 12;

/// In the last byte of a location: a patch follows.
const PATCHED: u8 = 0x80;

/// In the same byte: the location of a base follows.
const BASED: u8 = 0x40;

/// Few branches have more children.
pub const USUAL_CHILDREN: usize = 24;

/// The length of the checksum that ends a branch record.
pub const CHECKSUM_BYTES: usize = 4;

/// Few branch records are longer.
pub const USUAL_BYTES: usize = 1 << 10;

/// The bytes of a record, in one allocation with their reference count.
pub type Record = Arc<[u8]>;

/// Where a record is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Location {
    /// The number of its segment file.
    pub segment: u32,
    /// Where it starts in that file.
    pub offset: u32,
    /// Its length.
    pub size: u32,
}

/// The records of one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Address {
    /// Its own, which no other version of a branch has.
    pub location: Location,
    /// The one to which that is a branch's [delta](super::delta).
    pub base: Option<Location>,
}

impl Address {
    /// Of a node that has one record.
    pub fn whole(location: Location) -> Self {
        Self { location, base: None }
    }

    /// Its one or two records.
    pub fn locations(self) -> impl Iterator<Item = Location> {
        std::iter::once(self.location).chain(self.base)
    }
}

impl Location {
    /// A number that no other record of its store has.
    #[inline(always)]
    pub fn id(self) -> u64 {
        u64::from(self.segment) << 32 | u64::from(self.offset)
    }

    /// The segment of the record with this [id](Self::id).
    pub fn segment_of(id: u64) -> u32 {
        (id >> 32) as u32
    }

    /// Its place in a hash table of `count` places.
    #[inline(always)]
    pub fn bucket(self, count: usize) -> usize {
        (((self.id().wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) * count as u64) >> 32) as usize
    }

    /// Whether `next` follows it in the same file, with at most `gap` bytes between them.
    pub fn is_shortly_before(self, next: Self, gap: u32) -> bool {
        self.segment == next.segment
            && next.offset.checked_sub(self.offset + self.size).is_some_and(|it| it <= gap)
    }

    /// The bytes from its start to the end of `last`.
    pub fn through(self, last: Self) -> Self {
        Self { size: last.offset + last.size - self.offset, ..self }
    }

    /// Which bytes of `outer` these are, if they are all inside it.
    pub fn within(self, outer: Self) -> Option<Span<usize>> {
        let start = self.offset.checked_sub(outer.offset)? as usize;
        let end = start + self.size as usize;
        (self.segment == outer.segment && end <= outer.size as usize).then_some(start..end)
    }

    fn encode(self) -> [[u8; 4]; 3] {
        [self.segment, self.offset, self.size].map(u32::to_le_bytes)
    }

    #[inline(always)]
    fn decode(bytes: &[u8; LOCATION_BYTES]) -> Self {
        let field = |index: usize| u32::from_le_bytes(bytes.as_chunks().0[index]);
        Self { segment: field(0), offset: field(1), size: field(2) & !(u32::from(PATCHED | BASED) << 24) }
    }
}

/// One child in a branch record. Its fields are decoded only when they are asked for.
pub struct Encoded<'a> {
    /// Its summary, its location, and its patch or base.
    pub bytes: &'a [u8],
    /// Where those start in the record.
    pub start: usize,
    /// Where its location ends in the record.
    pub end: usize,
    /// Empty unless it is a patched page.
    pub patch: &'a [u8],
    /// Its size.
    pub totals: Totals,
    /// The lowest key that its prefix covers.
    pub lowest: &'a [u8],
    bits: u16,
    summary: &'a [u8],
    location: &'a [u8; LOCATION_BYTES],
    base: Option<&'a [u8; LOCATION_BYTES]>,
}

impl<'a> Encoded<'a> {
    /// Whether `key` starts with its prefix.
    #[inline(always)]
    pub fn covers(&self, key: &[u8]) -> bool {
        first_difference(self.lowest, key) >= self.bits
    }

    /// How many of the first of some sorted things have keys that it covers. They are usually few.
    #[inline(always)]
    pub fn covered<T>(&self, sorted: &[T], key: impl Fn(&T) -> &[u8]) -> usize {
        let few = sorted.iter().take(4).take_while(|it| self.covers(key(it))).count();
        if few < 4 { few } else { few + sorted[few..].partition_point(|it| self.covers(key(it))) }
    }

    /// Whether every key that it covers is above `key`.
    #[inline(always)]
    pub fn is_above(&self, key: &[u8]) -> bool {
        let position = first_difference(self.lowest, key);
        position < self.bits && !bit_at(key, position)
    }

    /// What its parent's hash covers.
    #[inline]
    pub fn summary(&self) -> Summary {
        Summary {
            prefix: Prefix::from_fields(self.lowest, self.bits),
            totals: self.totals,
            hash: Hash(*self.hash()),
        }
    }

    /// The length of that summary when encoded.
    pub fn summary_bytes(&self) -> usize {
        self.summary.len()
    }

    /// Its hash.
    #[inline(always)]
    pub fn hash(&self) -> &'a [u8; 32] {
        self.summary.last_chunk().expect("a summary ends with its hash")
    }

    /// Where the record says it is.
    #[inline(always)]
    pub fn address(&self) -> Address {
        Address { location: Location::decode(self.location), base: self.base.map(Location::decode) }
    }

    /// Itself as one side of a branch, given the record that it is in.
    #[inline(always)]
    pub fn side(&self, record: &'a [u8]) -> Side<'a> {
        Side::known(&record[self.start..], self.summary.len(), self.lowest, self.totals)
    }

    /// The size that decides its tier. A single item is a page however long it is.
    #[inline(always)]
    pub fn splittable_bytes(&self) -> u64 {
        if self.totals.items > 1 { self.totals.bytes } else { 0 }
    }
}

/// The record of the branch whose hash is `hash`.
pub fn branch(hash: &Hash, children: &[(Summary, Location)]) -> Vec<u8> {
    let mut record = Vec::with_capacity(USUAL_BYTES);
    for (summary, location) in children {
        put_child(&mut record, summary, Address::whole(*location), &[]);
    }
    record.extend(checksum(hash, &record));
    record
}

/// Appends one child to a branch record, and returns where its location ends.
#[inline]
pub fn put_child(out: &mut Vec<u8>, summary: &Summary, address: Address, patch: &[u8]) -> usize {
    summary.put(out);
    out.extend_from_slice(address.location.encode().as_flattened());
    let end = out.len();
    if let Some(base) = address.base {
        out[end - 1] |= BASED;
        out.extend_from_slice(base.encode().as_flattened());
    } else if !patch.is_empty() {
        out[end - 1] |= PATCHED;
        varint::put(out, patch.len() as u64);
        out.extend_from_slice(patch);
    }
    end
}

/// Sets the location of some children, each named by where it ends, and then the checksum.
pub fn seal(record: &mut [u8], hash: &Hash, locations: impl Iterator<Item = (usize, Location)>) {
    let (body, sum) = record.split_at_mut(record.len() - CHECKSUM_BYTES);
    for (end, location) in locations {
        let marks = body[end - 1] & (PATCHED | BASED);
        body[end - LOCATION_BYTES..end].copy_from_slice(location.encode().as_flattened());
        body[end - 1] |= marks;
    }
    sum.copy_from_slice(&checksum(hash, body));
}

/// Whether `record` is undamaged and belongs to the branch whose hash is `hash`.
pub fn is_branch(record: &[u8], hash: &Hash) -> bool {
    record.split_last_chunk().is_some_and(|(body, stored)| *stored == checksum(hash, body))
}

/// The children in a checked branch record.
#[inline]
pub fn children(record: &[u8]) -> Children<'_> {
    children_in(&record[..record.len() - CHECKSUM_BYTES])
}

/// The children in a record without its checksum. They end early at malformed bytes.
#[inline]
pub fn children_in(body: &[u8]) -> Children<'_> {
    Children { body, start: 0 }
}

/// Decodes a record's children in order.
pub struct Children<'a> {
    body: &'a [u8],
    start: usize,
}

impl<'a> Iterator for Children<'a> {
    type Item = Encoded<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Encoded<'a>> {
        let child = child_at(self.body, self.start)?;
        self.start += child.bytes.len();
        Some(child)
    }
}

/// The child that begins at `start`, unless it is malformed.
#[inline(always)]
pub fn child_at(body: &[u8], start: usize) -> Option<Encoded<'_>> {
    let mut rest = &body[start..];
    let [low, high, length] = take_array(&mut rest)?;
    let (lowest, bits) = (rest.split_off(..usize::from(length))?, u16::from_le_bytes([low, high]));
    let totals = Totals { items: varint::take(&mut rest)?, bytes: varint::take(&mut rest)? };
    let (location, mut rest) = rest.get(size_of::<Hash>()..)?.split_first_chunk::<LOCATION_BYTES>()?;
    let end = body.len() - rest.len();
    let is_patched = location[LOCATION_BYTES - 1] & PATCHED != 0;
    let patch_bytes = if is_patched { varint::take(&mut rest)? as usize } else { 0 };
    let patch = rest.split_off(..patch_bytes)?;
    let mut base = None;
    if location[LOCATION_BYTES - 1] & BASED != 0 {
        (base, rest) = rest.split_first_chunk().map(|(base, rest)| (Some(base), rest))?;
    }
    let (bytes, summary) = (&body[start..body.len() - rest.len()], &body[start..end - LOCATION_BYTES]);
    Some(Encoded { bytes, start, end, patch, totals, lowest, bits, summary, location, base })
}

/// Hashes the levels above the children in `body`, which is a record without its checksum. It gives `None`
/// unless those levels are all in one tier, with the children below it, as they must be in a record.
pub fn summarize(trie: Trie, body: &[u8], levels: &mut Levels) -> Option<Summary> {
    // The subtrees that wait for a sibling, each with the bit in which it first differs from the one before.
    let mut stack = Vec::<(u16, Side)>::with_capacity(USUAL_CHILDREN);
    levels.clear();
    let (mut children, mut previous) = (children_in(body), &[][..]);
    let (mut largest_child, mut smallest_branch) = (0, u64::MAX);
    loop {
        let child = children.next();
        let seam = child.as_ref().map(|child| first_difference(previous, child.lowest));
        while let [.., (_, left), (bits, right)] = &mut stack[..]
            && seam < Some(*bits)
        {
            *left = levels.join(left, right, *bits);
            smallest_branch = smallest_branch.min(left.totals.bytes);
            stack.pop();
        }
        let Some((child, seam)) = child.zip(seam) else { break };
        stack.push((seam, child.side(body)));
        (largest_child, previous) = (largest_child.max(child.splittable_bytes()), child.lowest);
    }
    let (_, top) = stack.pop()?;
    levels.hash_all();
    let floor = trie.floor(Some(trie.tier(top.totals)).filter(|tier| *tier > 0)?);
    levels.summary(&top).filter(|_| largest_child <= floor && floor < smallest_branch)
}

fn checksum(hash: &Hash, body: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let [a, b, c, d, ..] = hash.0;
    let mut checksum = crc32fast::Hasher::new_with_initial(u32::from_le_bytes([a, b, c, d]));
    checksum.update(body);
    checksum.finalize().to_le_bytes()
}
