//! The keys in which two trees differ.

use std::borrow::Cow;

use bytes::Bytes;

use super::{
    Trie,
    branch::different_children,
    link::Link,
    spans::Spans,
    walk::{Items, Walk},
};
use crate::{Range, Result, Tree, format::page::Reader, tile::pairs_in_memory};

/// So many pairs of leaves are read at once.
const PAIRS_TOGETHER: usize = 32;

/// A key whose value is not the same in two trees. `None` means that it is absent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Difference {
    /// The key.
    pub key: Vec<u8>,
    /// Its value in the first tree.
    pub ours: Option<Bytes>,
    /// Its value in the other tree.
    pub theirs: Option<Bytes>,
}

impl Tree {
    /// The differences from `other` in key order, which may belong to another store. Subtrees with
    /// equal hashes are not read. The iterator ends after a fault.
    pub fn differences(
        &self,
        other: &Self,
        range: Range,
    ) -> impl Iterator<Item = Result<Difference>> + Send + use<> {
        let mut sides = Some([self, other].map(|tree| Items::new(tree.walk(range, &[]))));
        std::iter::from_fn(move || {
            let [ours, theirs] = sides.as_mut()?;
            next_difference(ours, theirs).inspect_err(|_| sides = None).transpose()
        })
    }

    /// The differences from `other` among the keys in `spans`. It is the faster way for two versions of
    /// one tree, whose shapes are nearly equal. It reads no tile that the store of `other` has in memory.
    pub fn differences_in(&self, other: &Self, range: Range, spans: &Spans) -> Result<Vec<Difference>> {
        if self.trie(range).leaf_bytes != other.trie(range).leaf_bytes {
            let is_due =
                |found: &Result<Difference>| found.as_ref().map_or(true, |it| spans.contains(&it.key));
            return self.differences(other, range).filter(is_due).collect();
        }
        let (mut comparison, tops) =
            (Comparison::new(self.trie(range), spans), [self, other].map(|it| it.top(range).as_slice()));
        comparison.add(tops)?;
        comparison.read_pairs()?;
        comparison.found.retain(|difference| spans.contains(&difference.key));
        Ok(comparison.found)
    }
}

/// Finds the differences between two versions of a trie, at least in some spans.
struct Comparison<'a> {
    trie: Trie,
    spans: &'a Spans,
    found: Vec<Difference>,
    /// The leaves of each side that come next, in pairs. They are read together, so that they are hashed side by side.
    pairs: [Vec<Link>; 2],
    records: [Vec<u8>; 2],
}

impl<'a> Comparison<'a> {
    fn new(trie: Trie, spans: &'a Spans) -> Self {
        Self { trie, spans, found: Vec::new(), pairs: Default::default(), records: Default::default() }
    }

    /// Compares the items of two lists of pieces.
    fn add(&mut self, mut sides: [&[Link]; 2]) -> Result<()> {
        while let Some(widest) = sides.iter().filter_map(|side| Some(&side.first()?.summary.prefix)).min() {
            let inside = sides.each_mut().map(|side| {
                let count = side.iter().take_while(|link| widest.contains(&link.summary.prefix)).count();
                side.split_off(..count).expect("counted within the slice")
            });
            let is_shared = matches!(inside, [[ours], [theirs]] if ours.summary.hash == theirs.summary.hash);
            if is_shared || self.spans.covers(widest) == Some(false) {
                continue;
            }
            let [ours, theirs] = inside.map(|side| match side {
                [link] if link.summary.prefix == *widest && !self.trie.is_leaf(link) => {
                    link.branch(self.trie.heat).map(Some)
                }
                _ => Ok(None),
            });
            let branches = [ours?, theirs?];
            if branches.iter().all(Option::is_none) {
                self.add_items(inside)?;
                continue;
            }
            let children = different_children(&branches, |a, b| a.encoded.hash() == b.encoded.hash());
            self.add(
                [0, 1].map(|side| if branches[side].is_some() { &children[side] } else { inside[side] }),
            )?;
        }
        Ok(())
    }

    fn add_items(&mut self, sides: [&[Link]; 2]) -> Result<()> {
        let trie = self.trie;
        if sides.iter().all(|side| matches!(side, [link] if trie.is_leaf(link))) {
            self.pairs.iter_mut().zip(sides).for_each(|(pairs, side)| pairs.extend_from_slice(side));
            return if self.pairs[0].len() < PAIRS_TOGETHER { Ok(()) } else { self.read_pairs() };
        }
        self.read_pairs()?;
        // One side may have far more outside the spans.
        let [ours, theirs] = sides.map(|links| trie.cut(links, self.spans, true));
        let [mut ours, mut theirs] = [ours?, theirs?].map(|links| Items::new(Walk::over(trie, &links)));
        while let Some(difference) = next_difference(&mut ours, &mut theirs)? {
            self.found.push(difference);
        }
        Ok(())
    }

    fn read_pairs(&mut self) -> Result<()> {
        let pairs = std::mem::take(&mut self.pairs);
        let at_hand = match self.trie.range {
            Range::Headers => pairs_in_memory([&pairs[0], &pairs[1]]),
            _ => pairs.each_ref().map(|links| vec![None; links.len()]),
        };
        let mut sides = Vec::with_capacity(2);
        for ((links, at_hand), records) in pairs.into_iter().zip(at_hand).zip(&mut self.records) {
            let missing =
                links.into_iter().zip(&at_hand).filter_map(|(link, it)| it.is_none().then_some(link));
            let mut read = self.trie.read_leaves(&Vec::from_iter(missing), records)?.into_iter();
            sides.push(Vec::from_iter(
                at_hand
                    .into_iter()
                    .filter_map(|it| it.map(Cow::Owned).or_else(|| Some(read.next()?.content))),
            ));
        }
        for (ours, theirs) in sides[0].iter().zip(&sides[1]) {
            differences_of_pages(ours, theirs, &mut self.found);
        }
        Ok(())
    }
}

fn differences_of_pages(ours: &[u8], theirs: &[u8], found: &mut Vec<Difference>) {
    let (mut ours, mut theirs) = (Reader::new(ours), Reader::new(theirs));
    let (mut our, mut their) = (ours.next_item(), theirs.next_item());
    while let Some(key) = our.iter().chain(&their).map(|(key, _)| *key).min() {
        let [a, b] = [our, their].map(|item| item.filter(|item| item.0 == key).map(|item| item.1));
        let goes_on = [a.is_some(), b.is_some()];
        if a != b {
            let [ours, theirs] = [a, b].map(|value| value.map(Bytes::copy_from_slice));
            found.push(Difference { key: key.to_vec(), ours, theirs });
        }
        if goes_on[0] {
            our = ours.next_item();
        }
        if goes_on[1] {
            their = theirs.next_item();
        }
    }
}

fn next_difference(ours: &mut Items, theirs: &mut Items) -> Result<Option<Difference>> {
    loop {
        if ours.open.is_empty() && theirs.open.is_empty() {
            skip_shared(ours, theirs)?;
        }
        ours.fill()?;
        theirs.fill()?;
        let lowest = [ours.open.front(), theirs.open.front()].into_iter().flatten().map(|(key, _)| key).min();
        let Some(key) = lowest.cloned() else { return Ok(None) };
        let take = |side: &mut Items| side.open.pop_front_if(|item| item.0 == key).map(|(_, value)| value);
        let (ours, theirs) = (take(ours), take(theirs));
        if ours != theirs {
            return Ok(Some(Difference { key, ours, theirs }));
        }
    }
}

/// Passes over equal subtrees, opening the earlier or wider side until a page differs.
fn skip_shared(ours: &mut Items, theirs: &mut Items) -> Result<()> {
    while let (Some(a), Some(b)) = (ours.walk.peek(), theirs.walk.peek()) {
        let order = a.summary.prefix.cmp(&b.summary.prefix);
        if a.summary.hash == b.summary.hash {
            ours.walk.skip();
            theirs.walk.skip();
        } else if !(order.is_le() && ours.walk.descend()? || order.is_ge() && theirs.walk.descend()?) {
            break;
        }
    }
    Ok(())
}
