//! Taking the new part out of one fork, to lay it over another.

use std::{collections::BTreeMap, sync::Arc};

use super::{
    Trie,
    link::{Heat, Link, Node},
    spans::Spans,
};
use crate::{
    DiskFile, Range, Result, Totals, Tree,
    store::{cache::prefetch, patch::is_bulky},
};

/// A stored tile, or a page up to this size, is copied into an excerpt. Leaving a hole for it would cost more.
const COPIED_BYTES: u64 = 2 << 10;

/// What a fork holds in some spans of keys. Of the tree that the fork came from it uses only the pages under
/// its patches of bulk. So that tree's other files can go, and the cleaner may move what it likes.
#[derive(Clone)]
pub struct Excerpt {
    /// The items. Any outside the spans mean nothing.
    pub tree: Tree,
    /// For each range, the keys for which it speaks. One of them that `tree` lacks is absent.
    pub spans: [Spans; Range::ALL.len()],
    /// The segments that have those pages.
    pub(crate) borrowed: BTreeMap<u32, Arc<dyn DiskFile>>,
}

impl Excerpt {
    /// The part that is in `keys`.
    pub fn within(&self, keys: &Spans) -> Self {
        Self { spans: self.spans.each_ref().map(|spans| spans.and(keys)), ..self.clone() }
    }
}

impl Tree {
    /// What this fork holds in `spans`, less the subtrees that are on disk. The fork has not changed those.
    pub fn excerpt(&self, mut spans: [Spans; Range::ALL.len()]) -> Result<Excerpt> {
        let mut tree = Self { tops: Default::default(), ..self.aside() };
        for (range, spans) in Range::ALL.into_iter().zip(&mut spans) {
            let (trie, mut own, mut stored) = (self.trie(range), Vec::new(), Vec::new());
            for piece in trie.cut(self.top(range).as_slice(), spans, true)? {
                trie.sift(piece, &mut own, &mut stored)?;
            }
            *spans = spans.without(&Spans::of(stored.into_iter().map(|link| link.summary.prefix)));
            tree = tree.with_top(range, trie.join(&own)?)?;
        }
        let mut borrowed = BTreeMap::new();
        let (trie, mut ahead) = (self.trie(Range::Entries), Vec::from_iter(tree.top(Range::Entries).clone()));
        while let Some(link) = ahead.pop() {
            match link.stored() {
                Some(page) => {
                    let location = page.address.location;
                    borrowed.insert(location.segment, page.files.file(location)?.clone());
                }
                None if trie.is_leaf(&link) => {}
                None => ahead.extend(link.children(trie.heat)?),
            }
        }
        Ok(Excerpt { tree, spans, borrowed })
    }

    /// A fork whose items in the excerpt's spans are the excerpt's. It reads only along their edges.
    pub fn overlaid(&self, excerpt: &Excerpt) -> Result<Self> {
        let mut fork = self.clone();
        for (range, spans) in Range::ALL.into_iter().zip(&excerpt.spans).filter(|(_, it)| !it.is_empty()) {
            let trie = self.trie(range);
            let mut pieces = trie.cut(self.top(range).as_slice(), spans, false)?;
            let theirs = excerpt.tree.trie(range);
            for piece in theirs.cut(excerpt.tree.top(range).as_slice(), spans, true)? {
                pieces.extend(trie.take_from(theirs, piece)?);
            }
            pieces.sort_by(|a, b| a.summary.prefix.cmp(&b.summary.prefix));
            fork = fork.with_unlisted(fork.with_top(range, trie.join(&pieces)?)?, range, || spans.clone());
        }
        Ok(fork)
    }
}

impl Trie {
    /// Takes a subtree apart into the largest that an excerpt takes as they are, and those that are on disk.
    fn sift(self, link: Link, own: &mut Vec<Link>, stored: &mut Vec<Link>) -> Result<()> {
        let most = if self.range == Range::Headers {
            COPIED_BYTES.max(self.leaf_bytes.into())
        } else {
            COPIED_BYTES
        };
        let is_small = self.is_leaf(&link) && link.summary.totals.bytes <= most;
        match link.stored() {
            Some(record) if self.borrows(&record.patch, link.summary.totals) => own.push(link),
            // A patch may be the fork's own.
            Some(record) if is_small || !record.patch.is_empty() => {
                let page = Node::Page(link.leaf(self)?);
                own.push(Link::shared(link.summary, page, Heat::Cold));
            }
            Some(_) => stored.push(link),
            None if link.slot().is_some_and(|slot| self.is_own(&slot.node())) => own.push(link),
            None => {
                for child in link.children(self.heat)? {
                    self.sift(child, own, stored)?;
                }
            }
        }
        Ok(())
    }

    fn is_own(self, node: &Node) -> bool {
        match node {
            Node::Page(_) => true,
            Node::Branch(_, branch) => {
                let stored = branch
                    .children()
                    .filter(|child| !self.borrows(child.encoded.patch, child.encoded.totals));
                branch.slots().for_each(|slot| prefetch(&**slot));
                branch.base().is_none()
                    && stored.count() == branch.slots().len()
                    && branch.slots().all(|slot| self.is_own(&slot.node()))
            }
            Node::Stored(_) | Node::Exhibit(_) => false,
        }
    }

    fn borrows(self, patch: &[u8], totals: Totals) -> bool {
        self.range == Range::Entries && !patch.is_empty() && is_bulky(totals)
    }
}
