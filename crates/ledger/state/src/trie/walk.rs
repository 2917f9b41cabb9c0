//! Going through a trie in key order, without filling the cache.

use std::{borrow::Cow, collections::VecDeque};

use bytes::Bytes;

use super::{
    Trie,
    link::{Link, Place},
};
use crate::{
    Result,
    format::page::Reader,
    store::record::{Location, Record},
};

/// Pages within this many bytes of each other on disk are read at once.
const STRETCH_BYTES: u32 = 16 << 10;
/// How many of the coming subtrees are looked at for that.
const STRETCH_LINKS: usize = 24;

/// Hands out the subtrees of a trie in key order, from the one that may hold a given key.
pub struct Walk {
    trie: Trie,
    from: Vec<u8>,
    /// What is left, with the lowest keys last.
    ahead: Vec<Link>,
    /// The last page that was read alone.
    page: Record,
    /// The last several that were read at once, unchecked.
    stretch: (Location, Record),
}

impl Walk {
    /// Starts at `from`. The first subtree may also hold lower keys.
    pub fn new(trie: Trie, top: Option<Link>, from: &[u8]) -> Self {
        let ahead = top.into_iter().filter(|top| !top.summary.prefix.is_below(from)).collect();
        Self {
            trie: trie.cold(),
            from: from.to_vec(),
            ahead,
            page: Record::default(),
            stretch: Default::default(),
        }
    }

    /// Goes through some subtrees, which are in key order.
    pub fn over(trie: Trie, links: &[Link]) -> Self {
        Self { ahead: links.iter().rev().cloned().collect(), ..Self::new(trie, None, &[]) }
    }

    /// The next subtree, whatever its size.
    pub fn peek(&self) -> Option<&Link> {
        self.ahead.last()
    }

    /// Passes over the next subtree.
    pub fn skip(&mut self) -> Option<Link> {
        self.ahead.pop()
    }

    /// Replaces the next subtree with its children. Returns false if it has none.
    pub fn descend(&mut self) -> Result<bool> {
        let Some(branch) = self.peek().filter(|link| !self.trie.is_leaf(link)) else { return Ok(false) };
        let children = branch.children(self.trie.heat)?;
        self.skip();
        self.ahead
            .extend(children.into_iter().rev().filter(|child| !child.summary.prefix.is_below(&self.from)));
        Ok(true)
    }

    /// The next subtree that is a leaf or has at most `max_bytes`. A failure loses no place.
    pub fn next_subtree(&mut self, max_bytes: u64) -> Result<Option<Link>> {
        while self.peek().is_some_and(|link| link.summary.totals.bytes > max_bytes) && self.descend()? {}
        Ok(self.skip())
    }

    /// All leaves that are left, unread.
    pub fn leaves(&mut self) -> Result<Vec<Link>> {
        std::iter::from_fn(|| self.next_subtree(0).transpose()).collect()
    }

    /// The bytes of the next leaf.
    pub fn next_leaf(&mut self) -> Result<Option<&[u8]>> {
        self.next_subtree(0)?.map(|page| self.read(&page)).transpose()
    }

    /// The bytes of the leaf that was handed out last. Its neighbours on disk come with it.
    pub fn read(&mut self, page: &Link) -> Result<&[u8]> {
        if let Place::Stored(stored) = &page.place {
            let location = stored.address.location;
            if location.within(self.stretch.0).is_none()
                && let Some(stretch) = self.stretch_from(location)
            {
                self.stretch = (stretch, stored.files.read(stretch)?);
            }
            if let Some(span) = location.within(self.stretch.0) {
                match stored.files.checked_leaf(
                    self.trie,
                    location,
                    &stored.patch,
                    &page.summary.hash,
                    &self.stretch.1[span],
                )? {
                    Cow::Borrowed(bytes) => return Ok(bytes),
                    Cow::Owned(patched) => self.page = patched.into(),
                }
                return Ok(&self.page);
            }
        }
        self.page = page.leaf(self.trie)?;
        Ok(&self.page)
    }

    /// The bytes from `first` to the end of the furthest coming record that is near it, if any is.
    fn stretch_from(&self, first: Location) -> Option<Location> {
        let near = Location { size: STRETCH_BYTES, ..first };
        let coming = self.ahead.iter().rev().take(STRETCH_LINKS).filter_map(Link::location);
        let end = coming.filter_map(|location| Some(location.within(near)?.end)).max()?;
        Some(Location { size: end as u32, ..first })
    }
}

/// The items of a trie in key order. It ends after a fault.
pub struct Items {
    /// The pages that have not been opened.
    pub walk: Walk,
    /// What is left of the open page.
    pub open: VecDeque<(Vec<u8>, Bytes)>,
}

impl Items {
    /// The items from the walk's starting key on.
    pub fn new(walk: Walk) -> Self {
        Self { walk, open: VecDeque::new() }
    }

    /// Opens pages until an item is at hand or none is left.
    pub fn fill(&mut self) -> Result<()> {
        while self.open.is_empty() {
            let page = self.walk.next_leaf().map(|page| page.map(Bytes::copy_from_slice));
            let Some(page) = page.inspect_err(|_| self.walk.ahead.clear())? else { break };
            let mut reader = Reader::new(&page);
            while let Some((key, value)) = reader.next_item() {
                if key >= &self.walk.from[..] {
                    self.open.push_back((key.to_vec(), page.slice_ref(value)));
                }
            }
        }
        Ok(())
    }
}

impl Iterator for Items {
    type Item = Result<(Vec<u8>, Bytes)>;

    fn next(&mut self) -> Option<Self::Item> {
        self.fill().map(|()| self.open.pop_front()).transpose()
    }
}
