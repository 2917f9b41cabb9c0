//! Replacing all items under some prefixes.

use std::{ops::Range as Span, sync::Arc};

use rayon::prelude::*;

use super::{Trie, link::Link, spans::Spans};
use crate::{
    Fault, MAX_KEY_BYTES, Range, Result, Tree,
    format::{
        Prefix, check_item,
        page::{Batch, Reader},
        run::Run,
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
        let fork = self.with_top(range, self.trie(range).splice(self.top(range).as_slice(), &[graft])?)?;
        Ok(self.with_unlisted(fork, range, || Spans::under([prefix])))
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
                    if self.is_leaf(wider) {
                        let mut batch = Batch::default();
                        batch.push_page(&wider.leaf(self)?, |key| prefix.covers(key));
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

    /// A branch's children, or a leaf's items as one leaf each.
    fn take_apart(self, link: &Link) -> Result<Vec<Link>> {
        if !self.is_leaf(link) {
            return link.children(self.heat);
        }
        let mut batch = Batch::default();
        batch.push_page(&link.leaf(self)?, |_| true);
        Ok((0..batch.len()).map(|index| self.leaf(&batch, index..index + 1)).collect())
    }
}

/// A thread takes this many subtrees at once.
const SHARE_SUBTREES: usize = 48;

/// The items that are to be under a prefix of whole bytes.
pub struct Replacement {
    /// The start of the keys.
    pub prefix: Vec<u8>,
    /// How many are there now. A page that has no others is then dropped unread.
    pub old_items: u64,
    /// The new ones, in key order.
    pub items: Slice,
}

/// Some items in a row of a batch, which many replacements share to save allocations.
#[derive(Clone)]
pub struct Slice(pub Arc<Batch>, pub Span<usize>);

impl Slice {
    /// Each key and value.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.1.clone().map(|index| (self.0.key(index), self.0.value(index)))
    }

    /// Their bytes.
    pub fn bytes(&self) -> u64 {
        self.0.totals(self.1.clone()).bytes
    }
}

/// What replacements do to a subtree.
#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Stays,
    Goes,
    Changes,
}

impl Tree {
    /// A fork in which the items under each prefix are the given ones. The prefixes must be sorted and disjoint.
    pub fn replace_under(&self, range: Range, replacements: &[Replacement]) -> Result<Self> {
        if !replacements.is_sorted_by(|a, b| a.prefix < b.prefix && !b.prefix.starts_with(&a.prefix)) {
            return Err(Fault::Misuse("the prefixes to replace must be sorted and disjoint".into()));
        }
        if replacements.is_empty() {
            return Ok(self.clone());
        }
        let (trie, mut walk, mut subtrees) = (self.trie(range), self.walk(range, &[]), Vec::new());
        while let Some(fate) = walk.peek().map(|link| trie.fate(link, replacements)) {
            if !(fate == Fate::Changes && walk.descend()?) {
                subtrees.extend(walk.skip().map(|link| (link, fate)));
            }
        }
        let shares = subtrees.len().div_ceil(SHARE_SUBTREES).max(1);
        let pieces = (0..shares).into_par_iter().map(|share| {
            let (start, end) = (share * SHARE_SUBTREES, (share + 1) * SHARE_SUBTREES);
            let edge = |index: usize| subtrees.get(index).map(|(link, _)| link.summary.prefix.lowest());
            let from = edge(start).filter(|_| share > 0).unwrap_or_default();
            trie.replace(&subtrees[start..end.min(subtrees.len())], (from, edge(end)), replacements)
        });
        let fork = self.with_top(range, trie.join(&pieces.collect::<Result<Vec<_>>>()?.concat())?)?;
        let [first, last] = [0, replacements.len() - 1].map(|at| &replacements[at].prefix[..]);
        Ok(self.with_unlisted(fork, range, || Spans::between(first, Prefix::of_bytes(last).end().as_deref())))
    }

    /// A fork with these items too, whose keys must be sorted and distinct. It is fastest if no stored key lies among them.
    pub fn insert_bulk(&self, range: Range, items: &Batch) -> Result<Self> {
        let Some((first, _)) = items.iter().next() else { return Ok(self.clone()) };
        let mut is_apart = true;
        self.scan::<Fault>(range, first, |key, _| {
            is_apart = key > items.last_key();
            Ok(false)
        })?;
        if !is_apart {
            return self.apply_bulk(
                range,
                items.iter().map(|(key, value)| (key.to_vec(), Some(value.to_vec()))).collect(),
            );
        }
        items
            .iter()
            .try_fold(&[][..], |previous, (key, value)| check_item(previous, key, value).map(|()| key))?;
        let (trie, keys) =
            (self.trie(range), Spans::between(first, Some(&[items.last_key(), &[0]].concat())));
        let mut pieces = trie.cut(self.top(range).as_slice(), &keys, false)?;
        trie.cut_items(items, 0..items.len(), &keys, true, &mut pieces);
        pieces.sort_by(|a, b| a.summary.prefix.cmp(&b.summary.prefix));
        Ok(self.with_unlisted(self.with_top(range, trie.join(&pieces)?)?, range, || keys))
    }
}

impl Replacement {
    /// Whether all keys under it are below `key`.
    fn is_below(&self, key: &[u8]) -> bool {
        &self.prefix[..] < key && !key.starts_with(&self.prefix)
    }
}

/// The replacements that have keys from `key` on.
fn from_key<'a>(replacements: &'a [Replacement], key: &[u8]) -> &'a [Replacement] {
    &replacements[replacements.partition_point(|it| it.is_below(key))..]
}

impl Trie {
    fn fate(self, link: &Link, replacements: &[Replacement]) -> Fate {
        let keys = &link.summary.prefix;
        let coming = from_key(replacements, keys.lowest());
        let inside = &coming[..coming.partition_point(|it| keys.contains(&Prefix::of_bytes(&it.prefix)))];
        match coming.first().map(|first| Prefix::of_bytes(&first.prefix)) {
            Some(first) if first.contains(keys) => Fate::Goes,
            Some(first) if keys.contains(&first) => {
                let goes = self.is_leaf(link)
                    && inside.iter().map(|it| it.old_items).sum::<u64>() == link.summary.totals.items;
                if goes { Fate::Goes } else { Fate::Changes }
            }
            _ => Fate::Stays,
        }
    }

    /// The pieces between two keys, given the subtrees there. Those that change are pages.
    fn replace(
        self,
        subtrees: &[(Link, Fate)],
        (from, until): (&[u8], Option<&[u8]>),
        replacements: &[Replacement],
    ) -> Result<Vec<Link>> {
        let with = |fate| Vec::from_iter(subtrees.iter().filter(|it| it.1 == fate).map(|it| it.0.clone()));
        let (replacements, mut kept) = (from_key(replacements, from), Batch::default());
        let mut coming = replacements;
        for page in self.read_leaves(&with(Fate::Changes), &mut Vec::new())? {
            let mut reader = Reader::new(&page.content);
            while let Some((key, value)) = reader.next_item() {
                while coming.first().is_some_and(|it| it.is_below(key)) {
                    coming = &coming[1..];
                }
                if !coming.first().is_some_and(|it| key.starts_with(&it.prefix)) {
                    kept.push(key, value);
                }
            }
        }
        let is_due = |key: &[u8]| until.is_none_or(|end| key < end);
        let replacements = &replacements[..replacements.partition_point(|it| is_due(&it.prefix))];
        let count = kept.len() + replacements.iter().map(|it| it.items.1.len()).sum::<usize>();
        let (mut items, mut kept) = (Vec::<(&[u8], &[u8])>::with_capacity(count), kept.iter().peekable());
        for Replacement { prefix, items: new, .. } in replacements {
            items.extend(std::iter::from_fn(|| kept.next_if(|(old, _)| *old < &prefix[..])));
            let (start, mut previous) = (items.len(), &[][..]);
            for (key, value) in new.iter() {
                check_item(std::mem::replace(&mut previous, key), key, value)?;
                items.push((key, value));
            }
            if items
                .get(start)
                .is_some_and(|(first, _)| !(first.starts_with(prefix) && previous.starts_with(prefix)))
            {
                return Err(Fault::Misuse("a new item is not under its prefix".into()));
            }
        }
        items.extend(kept);
        items.truncate(items.partition_point(|(key, _)| is_due(key)));
        items.drain(..items.partition_point(|(key, _)| *key < from));
        let (mut pieces, run) = (with(Fate::Stays), 0..items.len());
        if !run.is_empty() {
            let staying = Spans::of(pieces.iter().map(|link| link.summary.prefix.clone()));
            self.cut_items(
                &Run::new(items),
                run,
                &Spans::between(from, until).without(&staying),
                true,
                &mut pieces,
            );
            pieces.sort_by(|a, b| a.summary.prefix.cmp(&b.summary.prefix));
        }
        Ok(pieces)
    }
}
