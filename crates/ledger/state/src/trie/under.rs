//! Looking up the items whose keys start with a prefix, such as an account's entries.

use bytes::Bytes;

use super::{
    Trie,
    branch::Branch,
    get::{Found, Search},
    link::Link,
};
use crate::{Fault, MAX_KEY_BYTES, Range, Result, Tree, format::page};

/// The keys and values under a prefix, or `None` if they do not fit the size of a page.
type Few = Option<Vec<(Vec<u8>, Bytes)>>;

impl Tree {
    /// For each of the sorted, disjoint `prefixes`, its items if they fit the size of a page. It reads as
    /// [`Self::get_many`] does, and caches no page.
    pub fn few_under(&self, range: Range, prefixes: &[impl AsRef<[u8]>]) -> Result<Vec<Few>> {
        let keys: Vec<_> = prefixes.iter().map(AsRef::as_ref).collect();
        if !keys.is_sorted_by(|a, b| a < b && !b.starts_with(a)) {
            return Err(Fault::Misuse("the prefixes to get must be sorted and disjoint".into()));
        }
        let mut values = vec![Some(Vec::new()); keys.len()];
        self.search(range, &keys, &mut values)?;
        Ok(values)
    }

    /// Shows `visit` the items whose keys start with `prefix`, until it returns false. For a few items it
    /// is cheaper than a walk, since it uses the cached branches that lookups do.
    pub fn scan_under(
        &self,
        range: Range,
        prefix: &[u8],
        mut visit: impl FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<()> {
        let mut highest = prefix.to_vec();
        highest.resize(MAX_KEY_BYTES.max(prefix.len()), u8::MAX);
        let scan = |top| self.trie(range).hot().scan_under(top, prefix, &highest, &mut visit).map(drop);
        self.top(range).as_ref().map_or(Ok(()), scan)
    }
}

impl Trie {
    /// Says whether the scan goes on.
    fn scan_under(
        self,
        link: &Link,
        prefix: &[u8],
        highest: &[u8],
        visit: &mut impl FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<bool> {
        if self.is_leaf(link) {
            let page = link.leaf(self.cold())?;
            let mut reader = page::Reader::new(&page);
            reader.skip_below(prefix);
            while let Some((key, value)) = reader.next_item() {
                if !(key.starts_with(prefix) && visit(key, value)) {
                    return Ok(false);
                }
            }
            return Ok(true);
        }
        let branch = link.branch(self.heat)?;
        for child in branch.children().take_while(|child| !child.encoded.is_above(highest)) {
            let is_due = child.encoded.covers(prefix) || child.encoded.is_above(prefix);
            if is_due && !self.scan_under(&child.link(), prefix, highest, visit)? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

impl Found for Few {
    const IS_EXACT: bool = false;

    fn share_out<'a>(branch: &Branch, search: Search<'a, Self>, below: &mut Vec<Search<'a, Self>>) {
        let Search { mut keys, mut values, .. } = search;
        let mut children = branch.children().peekable();
        while let Some(child) = children.next().filter(|_| !keys.is_empty()) {
            let is_inside = |key: &[u8]| child.encoded.lowest.starts_with(key);
            let absent = keys.iter().take_while(|key| child.encoded.is_above(key) && !is_inside(key)).count();
            let due = keys[absent..].iter().take_while(|key| child.encoded.covers(key) || is_inside(key));
            let mut end = absent + due.count();
            let (own, share);
            (own, keys) = keys.split_at(end);
            (share, values) = std::mem::take(&mut values).split_at_mut(end);
            // Only items that are too many for a page are ever split from each other.
            if end > absent
                && children.peek().is_some_and(|next| next.encoded.lowest.starts_with(own[end - 1]))
            {
                end -= 1;
                share[end] = None;
            }
            if end > absent {
                below.push(Search {
                    link: child.link(),
                    keys: &own[absent..end],
                    values: &mut share[absent..end],
                });
            }
        }
    }

    /// No page is worth caching, since few are read again.
    fn read(trie: Trie, page: &[u8], prefixes: &[&[u8]], values: &mut [Self]) -> bool {
        let mut reader = page::Reader::new(page);
        for (prefix, found) in prefixes.iter().zip(values) {
            reader.skip_below(prefix);
            let (mut ahead, mut bytes) = (reader.clone(), 0);
            while let Some((key, value)) = ahead.next_item().filter(|(key, _)| key.starts_with(prefix)) {
                bytes += (key.len() + value.len()) as u64;
                if bytes > trie.range.page_bytes() {
                    *found = None;
                } else if let Some(items) = found {
                    items.push((key.to_vec(), Bytes::copy_from_slice(value)));
                }
            }
        }
        false
    }
}
