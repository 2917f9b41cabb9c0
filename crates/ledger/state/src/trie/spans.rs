//! Sets of keys, and cutting a trie along their edges.

use std::ops::Range as Span;

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;

use super::{Trie, link::Link, pages::halves};
use crate::{
    MAX_KEY_BYTES, Result,
    format::{
        Prefix,
        page::{Batch, Sorted},
    },
};

/// A thread makes this many pages at once.
const SHARE_PAGES: usize = 64;

/// Sorts after every key.
const END: &[u8] = &[u8::MAX; MAX_KEY_BYTES + 1];

/// A set of keys: those from the first edge up to the second, from the third up to the fourth, and so on.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Spans {
    edges: Vec<Vec<u8>>,
}

impl Spans {
    /// The keys from `from` on, and below `until` if it is given.
    pub fn between(from: &[u8], until: Option<&[u8]>) -> Self {
        let until = until.unwrap_or(END);
        Self { edges: if from < until { vec![from.to_vec(), until.to_vec()] } else { Vec::new() } }
    }

    /// The keys that start with one of the sorted, disjoint `prefixes`.
    pub fn under<'a>(prefixes: impl IntoIterator<Item = &'a [u8]>) -> Self {
        Self::of(prefixes.into_iter().map(Prefix::of_bytes))
    }

    pub(super) fn of(prefixes: impl Iterator<Item = Prefix>) -> Self {
        let mut edges = Vec::new();
        for prefix in prefixes {
            if edges.pop_if(|last| last == prefix.lowest()).is_none() {
                edges.push(prefix.lowest().to_vec());
            }
            edges.push(prefix.end().unwrap_or_else(|| END.to_vec()));
        }
        Self { edges }
    }

    /// Whether it has no key.
    pub fn is_empty(&self) -> bool {
        self.edges.is_empty()
    }

    /// Whether it has this key.
    pub fn contains(&self, key: &[u8]) -> bool {
        self.passed(key) % 2 == 1
    }

    /// Whether it has every key that starts with `prefix`.
    pub fn contains_all_under(&self, prefix: &[u8]) -> bool {
        self.covers(&Prefix::of_bytes(prefix)) == Some(true)
    }

    /// Whether it has one of the keys from the first to the last.
    pub(super) fn has_any_within(&self, [first, last]: [&[u8]; 2]) -> bool {
        let passed = self.passed(first);
        passed % 2 == 1 || self.edges.get(passed).is_some_and(|edge| &edge[..] <= last)
    }

    /// Whether it has a key of a set with few edges.
    pub(super) fn meets(&self, few: &Self) -> bool {
        few.edges.chunks(2).any(|span| {
            let passed = self.passed(&span[0]);
            passed % 2 == 1 || self.edges.get(passed).is_some_and(|edge| *edge < span[1])
        })
    }

    /// The memory that its edges take.
    pub(super) fn memory_bytes(&self) -> usize {
        self.edges.iter().map(|edge| size_of_val(edge) + edge.capacity()).sum()
    }

    /// The keys that are in both.
    pub fn and(&self, other: &Self) -> Self {
        self.combine(other, |ours, theirs| ours && theirs)
    }

    /// The keys that are in either.
    pub fn or(&self, other: &Self) -> Self {
        self.combine(other, |ours, theirs| ours || theirs)
    }

    /// The keys that `other` lacks.
    pub fn without(&self, other: &Self) -> Self {
        self.combine(other, |ours, theirs| ours && !theirs)
    }

    /// Whether it has all keys under `prefix` or none. `None` if it has some.
    pub(super) fn covers(&self, prefix: &Prefix) -> Option<bool> {
        let passed = self.passed(prefix.lowest());
        let is_crossed = self.edges.get(passed).is_some_and(|edge| edge != END && prefix.covers(edge));
        (!is_crossed).then_some(passed % 2 == 1)
    }

    fn passed(&self, key: &[u8]) -> usize {
        self.edges.partition_point(|edge| &edge[..] <= key)
    }

    fn combine(&self, other: &Self, rule: impl Fn(bool, bool) -> bool) -> Self {
        let mut all = Vec::from_iter(self.edges.iter().chain(&other.edges));
        all.sort();
        let mut edges = Vec::new();
        for edge in all {
            if rule(self.contains(edge), other.contains(edge)) != (edges.len() % 2 == 1) {
                edges.push(edge.clone());
            }
        }
        Self { edges }
    }
}

impl Trie {
    /// The items under `links` that are in `spans`, or all others unless `inside`, as pieces. No piece's
    /// prefix reaches over an edge, so pieces from both sides can be joined.
    pub(super) fn cut(self, links: &[Link], spans: &Spans, inside: bool) -> Result<Vec<Link>> {
        let (mut pieces, mut ahead) = (Vec::new(), Vec::from_iter(links.iter().rev().cloned()));
        while let Some(link) = ahead.pop() {
            match spans.covers(&link.summary.prefix) {
                Some(side) => pieces.extend((side == inside).then_some(link)),
                None if self.is_leaf(&link) => {
                    let mut batch = Batch::default();
                    batch.push_page(&link.leaf(self)?, |_| true);
                    self.cut_items(&batch, 0..batch.len(), spans, inside, &mut pieces);
                }
                None => ahead.extend(link.children(self.heat)?.into_iter().rev()),
            }
        }
        Ok(pieces)
    }

    /// The same for a run of one or more items. Their pages are hashed side by side, on all cores.
    pub(super) fn cut_items(
        self,
        items: &(impl Sorted + Sync),
        run: Span<usize>,
        spans: &Spans,
        inside: bool,
        pieces: &mut Vec<Link>,
    ) {
        let (mut pages, mut ahead) = (Vec::new(), vec![run]);
        while let Some(run) = ahead.pop() {
            let (first, last) = items.ends(&run);
            match spans.covers(&Prefix::spanning(first, last)) {
                Some(side) if side == inside => self.split(items, run, &mut pages),
                Some(_) => {}
                None => ahead.extend(halves(items, run).into_iter().rev()),
            }
        }
        pieces.par_extend(
            pages.par_chunks(SHARE_PAGES).flat_map_iter(|pages| self.leaves(items, pages, |_, _| None)),
        );
    }
}
