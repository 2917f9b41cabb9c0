//! Inserting, replacing and deleting single items.

use rayon::prelude::*;
use smallvec::SmallVec;

use super::{
    Trie,
    branch::Child,
    link::{Heat, Link, Node, Place, Stored},
};
use crate::{
    Range, Result, Tree,
    format::{
        bit_at, check_item, first_difference,
        page::{Batch, Reader},
    },
    store::{patch, record::USUAL_CHILDREN},
};

/// A key and its new value, or `None` to delete it.
pub type Change = (Vec<u8>, Option<Vec<u8>>);

/// Fewer changes than this are not worth handing to another thread.
const PARALLEL_CHANGES: usize = 128;

impl Tree {
    /// A fork with `changes` made. Their keys must be sorted and distinct.
    pub fn apply(&self, range: Range, changes: Vec<Change>) -> Result<Self> {
        self.apply_by(Trie::hot(range), changes)
    }

    /// The same as [`Self::apply`], for items that no block is likely to touch soon.
    pub fn apply_bulk(&self, range: Range, changes: Vec<Change>) -> Result<Self> {
        self.apply_by(Trie::cold(range), changes)
    }

    fn apply_by(&self, trie: Trie, changes: Vec<Change>) -> Result<Self> {
        let mut previous: &[u8] = &[];
        for (key, value) in &changes {
            check_item(previous, key, value.as_deref().unwrap_or_default())?;
            previous = key;
        }
        let (range, mut pieces) = (trie.range, Vec::new());
        trie.edit(self.top(range).as_slice(), &changes, &mut Batch::default(), &mut pieces)?;
        self.with_top(range, trie.join(&pieces)?)
    }
}

impl Trie {
    /// Adds to `pieces` the result of `changes` on `links`. Together those two must be everything
    /// under some prefix, so that the new pieces cannot overlap others.
    fn edit(
        self,
        links: &[Link],
        changes: &[Change],
        scratch: &mut Batch,
        pieces: &mut Vec<Link>,
    ) -> Result<()> {
        let (Some((first, _)), Some((last, _))) = (changes.first(), changes.last()) else {
            pieces.extend_from_slice(links);
            return Ok(());
        };
        match links {
            [] => {
                merge(&[], changes, scratch);
                self.paginate(scratch, 0..scratch.len(), pieces);
            }
            [link] if self.is_page(link) => self.edit_page(link, changes, scratch, pieces)?,
            [link] if link.summary.prefix.covers(first) && link.summary.prefix.covers(last) => {
                pieces.extend(self.edit_branch(link, changes, scratch)?);
            }
            _ => self.edit_halves(links, changes, scratch, pieces)?,
        }
        Ok(())
    }

    /// The subtree that a branch becomes. Nearly always each child stays one child, and those that do
    /// not change are copied undecoded. [`Trie::join`] deals with all else.
    fn edit_branch(self, link: &Link, changes: &[Change], scratch: &mut Batch) -> Result<Option<Link>> {
        let branch = link.branch(self.heat)?;
        let children: SmallVec<[_; USUAL_CHILDREN]> = branch.children().collect();
        let Some(shares) = share_out(&children, changes) else {
            let mut pieces = Vec::new();
            self.edit(&Vec::from_iter(children.iter().map(Child::link)), changes, scratch, &mut pieces)?;
            return self.join(&pieces);
        };
        let edit = |scratch: &mut Batch, &(index, changes): &(usize, &[Change])| {
            let mut pieces = Vec::with_capacity(1);
            self.edit(&[children[index].link()], changes, scratch, &mut pieces).map(|()| (index, pieces))
        };
        let edited: Vec<_> = if changes.len() < 2 * PARALLEL_CHANGES {
            shares.iter().map(|share| edit(scratch, share)).collect::<Result<_>>()?
        } else {
            shares.par_iter().map_init(Batch::default, edit).collect::<Result<_>>()?
        };
        if edited.iter().all(|(_, pieces)| pieces.len() == 1) {
            let writer =
                branch.replacing(&children, edited.iter().map(|(index, pieces)| (*index, &pieces[0])));
            if let Some((summary, branch)) = writer.summarize(self.range) {
                let is_lowest = children.iter().all(|child| self.range.is_page(child.encoded.totals));
                let branch = branch.made_from(link.location().filter(|_| is_lowest));
                return Ok(Some(Link::of_branch(summary, branch, self.heat)));
            }
        }
        let mut pieces: Vec<_> = children.iter().map(Child::link).collect();
        for (index, edited) in edited.into_iter().rev() {
            pieces.splice(index..=index, edited);
        }
        self.join(&pieces)
    }

    /// Splits links and changes at the first bit in which any of them differ, and edits each side.
    fn edit_halves(
        self,
        links: &[Link],
        changes: &[Change],
        scratch: &mut Batch,
        pieces: &mut Vec<Link>,
    ) -> Result<()> {
        let lowest = links[0].summary.prefix.lowest().min(&changes[0].0);
        let highest = links[links.len() - 1].summary.prefix.lowest().max(&changes[changes.len() - 1].0);
        let position = first_difference(lowest, highest);
        let links =
            links.split_at(links.partition_point(|link| !bit_at(link.summary.prefix.lowest(), position)));
        let changes = changes.split_at(changes.partition_point(|(key, _)| !bit_at(key, position)));
        if changes.0.len().min(changes.1.len()) < PARALLEL_CHANGES {
            self.edit(links.0, changes.0, scratch, pieces)?;
            return self.edit(links.1, changes.1, scratch, pieces);
        }
        let mut right_pieces = Vec::new();
        let (left, right) = rayon::join(
            || self.edit(links.0, changes.0, scratch, pieces),
            || self.edit(links.1, changes.1, &mut Batch::default(), &mut right_pieces),
        );
        pieces.append(&mut right_pieces);
        left.and(right)
    }

    /// A page that is on disk and changes little stays there, with a patch.
    fn edit_page(
        self,
        link: &Link,
        changes: &[Change],
        merged: &mut Batch,
        pieces: &mut Vec<Link>,
    ) -> Result<()> {
        let Some(stored) = link.stored().filter(|_| self.heat == Heat::Hot) else {
            merge(&link.page(self.heat)?, changes, merged);
            // A page that the sweep has just made stays beside its neighbours.
            let heat = link.slot().filter(|_| self.heat == Heat::Hot).map_or(self.heat, |slot| slot.heat);
            Self { heat, ..self }.paginate(merged, 0..merged.len(), pieces);
            return Ok(());
        };
        let base = stored.base(&link.summary.hash, self.heat)?;
        merge(&stored.page(&base)?, changes, merged);
        let all = 0..merged.len();
        if all.is_empty() || !self.range.is_page(merged.totals(all.clone())) {
            self.paginate(merged, all, pieces);
            return Ok(());
        }
        let (summary, page) = merged.page(all);
        pieces.push(match patch::between(self.range, &base, &page) {
            Some(patch) => {
                Link { summary, place: Place::Stored(Stored { patch: Some(patch.into()), ..stored }) }
            }
            None => Link::shared(summary, Node::Page(page.into()), self.heat),
        });
        Ok(())
    }
}

/// The changes of each child that has any, or `None` if one falls between the children.
fn share_out<'a>(children: &[Child], mut changes: &'a [Change]) -> Option<Vec<(usize, &'a [Change])>> {
    let mut shares = Vec::with_capacity(changes.len().min(children.len()));
    for (index, child) in children.iter().enumerate() {
        if changes.first().is_some_and(|(key, _)| child.encoded.covers(key)) {
            let covered = changes.partition_point(|(key, _)| child.encoded.covers(key));
            shares.push((index, changes.split_off(..covered)?));
        }
    }
    changes.is_empty().then_some(shares)
}

/// Leaves in `merged` the items of `page` after `changes`.
fn merge(page: &[u8], changes: &[Change], merged: &mut Batch) {
    merged.clear();
    let mut reader = Reader::new(page);
    let mut item = reader.next_item();
    for (changed, value) in changes {
        while let Some((key, old)) = item.filter(|(key, _)| *key <= &changed[..]) {
            if key != changed {
                merged.push(key, old);
            }
            item = reader.next_item();
        }
        if let Some(value) = value {
            merged.push(changed, value);
        }
    }
    while let Some((key, value)) = item {
        merged.push(key, value);
        item = reader.next_item();
    }
}
