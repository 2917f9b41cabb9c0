//! One version of the state, and the ways to read it.

use std::{fmt, sync::Arc};

use bytes::Bytes;
use parking_lot::RwLock;
use rayon::prelude::*;
use stepwise_types::Hash;

use crate::{
    Fault, MAX_KEY_BYTES, Range, Result, Roots, Totals,
    format::{self, Prefix, Summary, page::Reader},
    store::{files::Files, space::Cleaning, stored_top},
    trie::{
        Trie,
        link::Link,
        tidy::Cursor,
        walk::{Items, Walk},
        writes::Trail,
    },
};

/// The most that one thread checks at once.
const CHECK_BYTES: u64 = 4 << 20;

/// One version of the state: immutable, cheap to clone, and readable for as long as it is held.
///
/// A held tree keeps the disk space of the commit that it comes from.
#[derive(Clone)]
pub struct Tree {
    pub(crate) tops: [Option<Link>; Range::ALL.len()],
    /// Whether the headers' leaves are [tiles](crate::tile). In a store of formats 1 to 4 they are pages.
    pub(crate) has_tiles: bool,
    /// Where each [`Round`](crate::trie::tidy::Round) of the cleaner goes on.
    pub(crate) cursors: [Cursor; 2],
    /// What the store's latest commit asks of the cleaner. It also tells whose tree this is.
    pub(crate) origin: Arc<RwLock<[Cleaning; 2]>>,
    pub(crate) trail: Trail,
}

impl Tree {
    /// The items from `from` on, in key order. The iterator ends after a fault.
    pub fn items(
        &self,
        range: Range,
        from: &[u8],
    ) -> impl Iterator<Item = Result<(Vec<u8>, Bytes)>> + Send + use<> {
        Items::new(self.walk(range, from))
    }

    /// Shows `visit` the items from `from` on until it returns false. It allocates nothing per item.
    pub fn scan<E: From<Fault>>(
        &self,
        range: Range,
        from: &[u8],
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<bool, E>,
    ) -> Result<(), E> {
        let mut walk = self.walk(range, from);
        while let Some(page) = walk.next_leaf()? {
            let mut reader = Reader::new(page);
            while let Some((key, value)) = reader.next_item() {
                if key >= from && !visit(key, value)? {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// The item that has `index` items before it.
    pub fn nth(&self, range: Range, mut index: u64) -> Result<Option<(Vec<u8>, Bytes)>> {
        let mut walk = self.walk(range, &[]);
        while let Some(items) = walk.peek().map(|link| link.summary.totals.items) {
            if items <= index {
                index -= items;
                walk.skip();
            } else if !walk.descend()? {
                return Items::new(walk).take(index as usize + 1).last().transpose();
            }
        }
        Ok(None)
    }

    /// The starting keys of parts of roughly `part_bytes` each, for parallel scans. The first is empty.
    pub fn cuts(&self, range: Range, part_bytes: u64) -> Result<Vec<Vec<u8>>> {
        let mut walk = self.walk(range, &[]);
        let (mut cuts, mut bytes) = (vec![Vec::new()], 0);
        while let Some(link) = walk.next_subtree(part_bytes)? {
            if bytes > 0 && bytes + link.summary.totals.bytes > part_bytes {
                cuts.push(link.summary.prefix.lowest().to_vec());
                bytes = 0;
            }
            bytes += link.summary.totals.bytes;
        }
        Ok(cuts)
    }

    /// Reads and checks every record, on all cores. `progress` is told the bytes of each part done.
    pub fn check(&self, progress: &(dyn Fn(u64) + Sync)) -> Result<()> {
        Range::ALL.into_iter().try_for_each(|range| {
            let mut walk = self.walk(range, &[]);
            let parts = std::iter::from_fn(|| walk.next_subtree(CHECK_BYTES).transpose());
            parts.par_bridge().try_for_each(|part| {
                let part = part?;
                let bytes = part.summary.totals.bytes;
                let mut pages = Walk::new(self.trie(range), Some(part), &[]);
                while pages.next_leaf()?.is_some() {}
                progress(bytes);
                Ok(())
            })
        })
    }

    /// The Merkle root of one range.
    pub fn root(&self, range: Range) -> Hash {
        self.top(range).as_ref().map_or_else(format::empty_root, |top| top.summary.hash)
    }

    /// The Merkle root of each range.
    pub fn roots(&self) -> Roots {
        Range::ALL.map(|range| self.root(range))
    }

    /// The root of all accounts: their headers, their entries and the cells.
    pub fn ledger_root(&self) -> Hash {
        format::ledger_root_of(&self.roots())
    }

    /// The size of one range.
    pub fn totals(&self, range: Range) -> Totals {
        self.top(range).as_ref().map(|top| top.summary.totals).unwrap_or_default()
    }

    /// The size of the items whose keys start with `prefix`, without a scan.
    pub fn totals_under(&self, range: Range, prefix: &[u8]) -> Result<Totals> {
        if prefix.len() > MAX_KEY_BYTES {
            return Ok(Totals::default());
        }
        let subtree = self.trie(range).subtree(self.top(range), &Prefix::of_bytes(prefix))?;
        Ok(subtree.map(|link| link.summary.totals).unwrap_or_default())
    }

    /// A hash of the items whose keys start with `prefix`, if there are any, without a scan.
    pub fn root_under(&self, range: Range, prefix: &[u8]) -> Result<Option<Hash>> {
        let subtree = self.trie(range).subtree(self.top(range), &Prefix::of_bytes(prefix))?;
        Ok(subtree.map(|link| link.summary.hash))
    }

    /// The size of the items from the key `from` on. It reads one page.
    pub fn totals_from(&self, range: Range, from: &[u8]) -> Result<Totals> {
        let (mut walk, mut totals) = (self.walk(range, from), Totals::default());
        let Some(mut first_page) = walk.next_leaf()?.map(Reader::new) else { return Ok(totals) };
        while let Some((key, value)) = first_page.next_item() {
            if key >= from {
                totals = totals + Totals { items: 1, bytes: (key.len() + value.len()) as u64 };
            }
        }
        Ok(std::iter::from_fn(|| walk.skip()).fold(totals, |sum, link| sum + link.summary.totals))
    }

    /// The starts of `length` bytes that at least `items` keys share, with the size of each one's items. It opens only
    /// subtrees that have so many, and its result depends on the items alone.
    pub fn crowded(&self, range: Range, length: usize, items: u64) -> Result<Vec<(Vec<u8>, Totals)>> {
        let (mut walk, mut found) = (self.walk(range, &[]), Vec::<(Vec<u8>, Totals)>::new());
        let mut add = |start: &[u8], totals| match found.last_mut().filter(|(last, _)| last == start) {
            Some((_, sum)) => *sum = *sum + totals,
            None => {
                found.pop_if(|(_, sum)| sum.items < items);
                found.push((start.to_vec(), totals));
            }
        };
        while let Some(Summary { prefix, totals, .. }) = walk.peek().map(|link| link.summary.clone()) {
            let start =
                prefix.lowest().get(..length).filter(|start| Prefix::of_bytes(start).contains(&prefix));
            // A subtree with several starts has all the keys of each.
            if start.is_some() || totals.items < items {
                start.into_iter().for_each(|start| add(start, totals));
                walk.skip();
            } else if !walk.descend()?
                && let Some(mut page) = walk.next_leaf()?.map(Reader::new)
            {
                while let Some((key, value)) = page.next_item() {
                    key.get(..length).into_iter().for_each(|start| {
                        add(start, Totals { items: 1, bytes: (key.len() + value.len()) as u64 })
                    });
                }
            }
        }
        found.retain(|(_, totals)| totals.items >= items);
        Ok(found)
    }

    /// A fork with no items in `range`.
    pub fn cleared(&self, range: Range) -> Self {
        let mut fork = self.clone();
        fork.tops[range as usize] = None;
        fork
    }

    /// A fork whose items in `range` are those of another tree of the same store.
    pub fn with_range_of(&self, range: Range, other: &Self) -> Self {
        let mut fork = self.clone();
        fork.tops[range as usize].clone_from(other.top(range));
        fork.has_tiles = if range == Range::Headers { other.has_tiles } else { self.has_tiles };
        fork.trail = self.trail.with_range_of(range, &other.trail);
        fork
    }

    /// The ledger of a committed tree, read past the store's cache and apart from all other forks. So its
    /// reader takes no lock that they need. `None` unless the tree is committed.
    pub fn detached(&self) -> Option<Self> {
        self.aside().cleared(Range::System).reopened(Files::uncached)
    }

    /// A spooled tree for a block that is about to adopt it. What is read of it is cached as if it were the ledger's already.
    pub fn for_adoption(&self) -> Self {
        self.reopened(Files::cached).unwrap_or_else(|| self.clone())
    }

    /// The same with other handles of its files, unless some of it is in memory.
    fn reopened(&self, handles: impl Fn(&Files) -> Arc<Files>) -> Option<Self> {
        let mut tree = self.clone();
        for top in tree.tops.iter_mut().flatten() {
            let stored = top.stored()?;
            *top = stored_top(top.summary.clone(), stored.address.location, handles(&stored.files));
        }
        Some(tree)
    }

    /// The same tree for work that no block builds on, which needs no write sets.
    pub(crate) fn aside(&self) -> Self {
        Self { trail: self.trail.aside(), ..self.clone() }
    }

    /// For bulk work in one range.
    pub(crate) fn trie(&self, range: Range) -> Trie {
        Trie::of(range, self.has_tiles)
    }

    pub(crate) fn top(&self, range: Range) -> &Option<Link> {
        &self.tops[range as usize]
    }

    pub(crate) fn with_top(&self, range: Range, top: Option<Link>) -> Result<Self> {
        let mut fork = self.clone();
        fork.tops[range as usize] = top.map(|top| top.into_root(self.trie(range))).transpose()?;
        Ok(fork)
    }

    pub(crate) fn walk(&self, range: Range, from: &[u8]) -> Walk {
        Walk::new(self.trie(range), self.top(range).clone(), from)
    }
}

impl fmt::Debug for Tree {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Tree").field(&self.roots()).finish()
    }
}
