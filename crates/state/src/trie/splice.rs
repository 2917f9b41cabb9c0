//! Taking out and putting in whole subtrees.

use super::{Trie, link::Link};
use crate::{
    MAX_KEY_BYTES, Range, Result, Tree,
    format::{Prefix, page::Batch},
};

/// Replaces everything under a prefix.
pub struct Graft {
    /// The keys to replace.
    pub prefix: Prefix,
    /// The new items, all of them under the prefix.
    pub subtree: Option<Link>,
}

impl Tree {
    /// A fork without the items whose keys start with `prefix`. It reads only the path to them.
    pub fn without(&self, range: Range, prefix: &[u8]) -> Result<Self> {
        if prefix.len() > MAX_KEY_BYTES {
            return Ok(self.clone());
        }
        let graft = Graft { prefix: Prefix::of_bytes(prefix), subtree: None };
        self.with_top(range, Trie::cold(range).splice(self.top(range).as_slice(), &[graft])?)
    }
}

impl Trie {
    /// The trie of the items under `prefix`.
    pub fn subtree(self, top: &Option<Link>, prefix: &Prefix) -> Result<Option<Link>> {
        let mut links = top.as_slice().to_vec();
        loop {
            links
                .retain(|link| prefix.contains(&link.summary.prefix) || link.summary.prefix.contains(prefix));
            match &links[..] {
                [wider] if !prefix.contains(&wider.summary.prefix) => {
                    if self.is_page(wider) {
                        let mut batch = Batch::default();
                        batch.push_page(&wider.page(self.heat)?, |key| prefix.covers(key));
                        return self.build(&batch);
                    }
                    links = wider.children(self.heat)?;
                }
                _ => return self.join(&links),
            }
        }
    }

    /// The trie of `links` after `grafts`, which must be sorted and disjoint.
    pub fn splice(self, links: &[Link], mut grafts: &[Graft]) -> Result<Option<Link>> {
        let mut pieces = Vec::with_capacity(links.len());
        for link in links {
            let prefix = &link.summary.prefix;
            let (before, rest) =
                grafts.split_at(grafts.partition_point(|graft| graft.prefix.precedes(prefix)));
            pieces.extend(before.iter().filter_map(|graft| graft.subtree.clone()));
            grafts = rest;
            if grafts.first().is_some_and(|graft| graft.prefix.contains(prefix)) {
                continue;
            }
            let (inside, rest) =
                grafts.split_at(grafts.partition_point(|graft| prefix.contains(&graft.prefix)));
            grafts = rest;
            if inside.is_empty() {
                pieces.push(link.clone());
            } else {
                pieces.extend(self.splice(&self.take_apart(link)?, inside)?);
            }
        }
        pieces.extend(grafts.iter().filter_map(|graft| graft.subtree.clone()));
        self.join(&pieces)
    }

    /// A branch's children, or a page's items as one page each.
    fn take_apart(self, link: &Link) -> Result<Vec<Link>> {
        if !self.is_page(link) {
            return link.children(self.heat);
        }
        let mut batch = Batch::default();
        batch.push_page(&link.page(self.heat)?, |_| true);
        Ok((0..batch.len()).map(|index| self.page(&batch, index..index + 1)).collect())
    }
}
