//! Replacing all items under some prefixes.

use rayon::prelude::*;

use super::{Trie, link::Link, spans::Spans, walk::Walk};
use crate::{
    Fault, MAX_KEY_BYTES, Range, Result, Tree,
    format::{
        Prefix, check_item,
        page::{Batch, Reader},
    },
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

/// A thread takes this many subtrees at once.
const SHARE_SUBTREES: usize = 16;

/// A prefix of whole bytes, and the items that are to be under it, in key order.
pub type Replacement = (Vec<u8>, Batch);

impl Tree {
    /// A fork in which the items under each prefix are the given ones. The prefixes must be sorted and disjoint.
    pub fn replace_under(&self, range: Range, replacements: &[Replacement]) -> Result<Self> {
        if !replacements.is_sorted_by(|(a, _), (b, _)| a < b && !b.starts_with(a)) {
            return Err(Fault::Misuse("the prefixes to replace must be sorted and disjoint".into()));
        }
        if replacements.is_empty() {
            return Ok(self.clone());
        }
        let (trie, mut walk, mut subtrees) = (Trie::cold(range), self.walk(range, &[]), Vec::new());
        while let Some(is_touched) = walk.peek().map(|link| touches(replacements, &link.summary.prefix)) {
            if !(is_touched && walk.descend()?) {
                subtrees.extend(walk.skip().map(|link| (link, is_touched)));
            }
        }
        let shares = subtrees.len().div_ceil(SHARE_SUBTREES).max(1);
        let pieces = (0..shares).into_par_iter().map(|share| {
            let (start, end) = (share * SHARE_SUBTREES, (share + 1) * SHARE_SUBTREES);
            let edge = |index: usize| subtrees.get(index).map(|(link, _)| link.summary.prefix.lowest());
            let from = edge(start).filter(|_| share > 0).unwrap_or_default();
            trie.replace(&subtrees[start..end.min(subtrees.len())], (from, edge(end)), replacements)
        });
        self.with_top(range, trie.join(&pieces.collect::<Result<Vec<_>>>()?.concat())?)
    }
}

/// The replacements that have keys from `key` on.
fn from_key<'a>(replacements: &'a [Replacement], key: &[u8]) -> &'a [Replacement] {
    &replacements[replacements.partition_point(|(prefix, _)| &prefix[..] < key && !key.starts_with(prefix))..]
}

fn touches(replacements: &[Replacement], keys: &Prefix) -> bool {
    let first = from_key(replacements, keys.lowest()).first();
    first.is_some_and(|(prefix, _)| keys.covers(prefix) || keys.lowest().starts_with(prefix))
}

impl Trie {
    /// The pieces between two keys, given the subtrees there. Those that are touched are pages.
    fn replace(
        self,
        subtrees: &[(Link, bool)],
        (from, until): (&[u8], Option<&[u8]>),
        replacements: &[Replacement],
    ) -> Result<Vec<Link>> {
        let side = |side| Vec::from_iter(subtrees.iter().filter(|it| it.1 == side).map(|it| it.0.clone()));
        let (mut pieces, mut pages, mut batch) =
            (side(false), Walk::over(self.range, &side(true)), Batch::default());
        let mut coming = from_key(replacements, from);
        let new = coming.iter().flat_map(|(prefix, items)| items.iter().map(move |item| (prefix, item)));
        let mut new = new.skip_while(|(_, (key, _))| *key < from).peekable();
        let mut add_new = |batch: &mut Batch, end: Option<&[u8]>| {
            while let Some((prefix, (key, value))) =
                new.next_if(|(_, (key, _))| end.is_none_or(|end| *key < end))
            {
                if !key.starts_with(prefix) {
                    return Err(Fault::Misuse("a new item is not under its prefix".into()));
                }
                check_item(batch.last_key(), key, value)?;
                batch.push(key, value);
            }
            Ok(())
        };
        while let Some(page) = pages.next_page()? {
            let mut reader = Reader::new(page);
            while let Some((key, value)) = reader.next_item() {
                while coming.first().is_some_and(|(prefix, _)| &prefix[..] < key && !key.starts_with(prefix))
                {
                    coming = &coming[1..];
                }
                if !coming.first().is_some_and(|(prefix, _)| key.starts_with(prefix)) {
                    add_new(&mut batch, Some(key))?;
                    batch.push(key, value);
                }
            }
        }
        add_new(&mut batch, until)?;
        if !batch.is_empty() {
            let kept = Spans::of(pieces.iter().map(|link| link.summary.prefix.clone()));
            self.cut_items(
                &batch,
                0..batch.len(),
                &Spans::between(from, until).without(&kept),
                true,
                &mut pieces,
            );
            pieces.sort_by(|a, b| a.summary.prefix.cmp(&b.summary.prefix));
        }
        Ok(pieces)
    }
}
