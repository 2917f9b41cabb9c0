//! The keys in which two trees differ.

use bytes::Bytes;

use super::{
    Trie,
    link::Link,
    spans::Spans,
    walk::{Items, Walk},
};
use crate::{Range, Result, Tree, format::page::Reader};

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
    /// one tree, whose shapes are nearly equal.
    pub fn differences_in(&self, other: &Self, range: Range, spans: &Spans) -> Result<Vec<Difference>> {
        if self.trie(range).leaf_bytes != other.trie(range).leaf_bytes {
            let is_due =
                |found: &Result<Difference>| found.as_ref().map_or(true, |it| spans.contains(&it.key));
            return self.differences(other, range).filter(is_due).collect();
        }
        let mut found = Vec::new();
        self.trie(range).differences(
            [self, other].map(|tree| tree.top(range).as_slice()),
            spans,
            &mut found,
        )?;
        found.retain(|difference| spans.contains(&difference.key));
        Ok(found)
    }
}

impl Trie {
    /// Compares the items of two lists of pieces, at least in `spans`.
    fn differences(self, mut sides: [&[Link]; 2], spans: &Spans, found: &mut Vec<Difference>) -> Result<()> {
        while let Some(widest) = sides.iter().filter_map(|side| Some(&side.first()?.summary.prefix)).min() {
            let inside = sides.each_mut().map(|side| {
                let count = side.iter().take_while(|link| widest.contains(&link.summary.prefix)).count();
                side.split_off(..count).expect("counted within the slice")
            });
            let is_shared = matches!(inside, [[ours], [theirs]] if ours.summary.hash == theirs.summary.hash);
            if is_shared || spans.covers(widest) == Some(false) {
                continue;
            }
            let opens = inside.map(|side| match side {
                [link] if link.summary.prefix == *widest && !self.is_leaf(link) => Some(link),
                _ => None,
            });
            if opens.iter().all(Option::is_none) {
                self.differences_of_items(inside, spans, found)?;
                continue;
            }
            let [ours, theirs] = opens.map(|link| link.map(|link| link.children(self.heat)).transpose());
            let children = [ours?, theirs?];
            self.differences(
                [0, 1].map(|side| children[side].as_deref().unwrap_or(inside[side])),
                spans,
                found,
            )?;
        }
        Ok(())
    }

    fn differences_of_items(
        self,
        sides: [&[Link]; 2],
        spans: &Spans,
        found: &mut Vec<Difference>,
    ) -> Result<()> {
        if let [[ours], [theirs]] = sides
            && self.is_leaf(ours)
            && self.is_leaf(theirs)
        {
            differences_of_pages(&ours.leaf(self)?, &theirs.leaf(self)?, found);
            return Ok(());
        }
        // One side may have far more outside the spans.
        let [ours, theirs] = sides.map(|links| self.cut(links, spans, true));
        let [mut ours, mut theirs] = [ours?, theirs?].map(|links| Items::new(Walk::over(self, &links)));
        while let Some(difference) = next_difference(&mut ours, &mut theirs)? {
            found.push(difference);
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
