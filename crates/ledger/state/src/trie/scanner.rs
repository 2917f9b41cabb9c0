//! Reading the items under one prefix after another, as a fold does with accounts.

use super::walk::Walk;
use crate::{Range, Result, Tree, format::page::Batch};

/// Up to this many pages are read together, so that they are hashed side by side.
const RUN_PAGES: usize = 32;

/// It is fastest if the prefixes ascend and lie close together.
pub struct Scanner<'a> {
    tree: &'a Tree,
    range: Range,
    /// The pages after the open ones.
    walk: Walk,
    /// The last prefix that was read.
    last: Vec<u8>,
    /// The highest that is known to come.
    expected: Vec<u8>,
    /// The items of the open pages, and the next of them.
    open: Batch,
    next: usize,
    records: Vec<u8>,
}

impl Tree {
    /// Starts at the first item of a range.
    pub fn scanner(&self, range: Range) -> Scanner<'_> {
        let (last, expected, open, next, records) = Default::default();
        Scanner { tree: self, range, walk: self.walk(range, &[]), last, expected, open, next, records }
    }
}

impl Scanner<'_> {
    /// Lets it read ahead as far as this prefix.
    pub fn expect(&mut self, prefix: &[u8]) {
        prefix.clone_into(&mut self.expected);
    }

    /// Shows `visit` the items whose keys start with `prefix`, until it returns false.
    pub fn under(&mut self, prefix: &[u8], mut visit: impl FnMut(&[u8], &[u8]) -> bool) -> Result<()> {
        if start(prefix, &self.last) <= &self.last[..] {
            self.next = self.open.partition_point(0..self.open.len(), |key| key < prefix);
            if self.next == 0 {
                (self.walk, self.next) = (self.tree.walk(self.range, prefix), self.open.len());
            }
        }
        prefix.clone_into(&mut self.last);
        // A fault loses pages, so the next prefix must find its place anew.
        while self.next < self.open.len() || self.open_pages(prefix).inspect_err(|_| self.last.clear())? {
            let key = self.open.key(self.next);
            let order = start(key, prefix).cmp(prefix);
            if order.is_gt() || order.is_eq() && !visit(key, self.open.value(self.next)) {
                break;
            }
            self.next += 1;
        }
        Ok(())
    }

    /// Goes on to the next pages that are not below `prefix`, and says whether there are any.
    fn open_pages(&mut self, prefix: &[u8]) -> Result<bool> {
        self.open.clear();
        self.next = 0;
        let mut links = Vec::new();
        while let Some(keys) = self.walk.peek().map(|link| &link.summary.prefix)
            && (links.is_empty() || links.len() < RUN_PAGES && keys.lowest() <= &self.expected[..])
        {
            if keys.is_below(prefix) {
                self.walk.skip();
            } else if !self.walk.descend()? {
                links.extend(self.walk.skip());
            }
        }
        for page in self.tree.trie(self.range).read_leaves(&links, &mut self.records)? {
            self.open.push_page(&page.content, |_| true);
        }
        Ok(!links.is_empty())
    }
}

/// As much of `key` as `prefix` is long.
#[inline]
fn start<'a>(key: &'a [u8], prefix: &[u8]) -> &'a [u8] {
    key.get(..prefix.len()).unwrap_or(key)
}
