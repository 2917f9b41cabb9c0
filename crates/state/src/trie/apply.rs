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
        Change, bit_at, check_item, first_difference,
        page::{self, Batch},
    },
    store::{patch, record::USUAL_CHILDREN},
};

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
        trie.edit(self.top(range).as_slice(), &changes, &mut pieces)?;
        self.with_top(range, trie.join(&pieces)?)
    }
}

impl Trie {
    /// Adds to `pieces` the result of `changes` on `links`. Together those two must be everything
    /// under some prefix, so that the new pieces cannot overlap others.
    fn edit(self, links: &[Link], changes: &[Change], pieces: &mut Vec<Link>) -> Result<()> {
        let (Some((first, _)), Some((last, _))) = (changes.first(), changes.last()) else {
            pieces.extend_from_slice(links);
            return Ok(());
        };
        match links {
            [] => {
                let mut batch = Batch::default();
                changes.iter().for_each(|(key, value)| value.iter().for_each(|value| batch.push(key, value)));
                self.paginate(&batch, 0..batch.len(), pieces);
            }
            [link] if self.is_page(link) => self.edit_page(link, changes, pieces)?,
            [link] if link.summary.prefix.covers(first) && link.summary.prefix.covers(last) => {
                pieces.extend(self.edit_branch(link, changes)?);
            }
            _ => self.edit_halves(links, changes, pieces)?,
        }
        Ok(())
    }

    /// The subtree that a branch becomes. Nearly always each child stays one child, and those that do
    /// not change are copied undecoded. [`Trie::join`] deals with all else.
    fn edit_branch(self, link: &Link, changes: &[Change]) -> Result<Option<Link>> {
        let branch = link.branch(self.heat)?;
        let children: SmallVec<[_; USUAL_CHILDREN]> = branch.children().collect();
        let Some(shares) = share_out(&children, changes) else {
            let mut pieces = Vec::new();
            self.edit(&Vec::from_iter(children.iter().map(Child::link)), changes, &mut pieces)?;
            return self.join(&pieces);
        };
        let edit = |&(index, changes): &(usize, &[Change])| {
            let mut pieces = Vec::with_capacity(1);
            self.edit(&[children[index].link()], changes, &mut pieces).map(|()| (index, pieces))
        };
        let edited: Vec<_> = if changes.len() < 2 * PARALLEL_CHANGES {
            shares.iter().map(edit).collect::<Result<_>>()?
        } else {
            shares.par_iter().map(edit).collect::<Result<_>>()?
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
    fn edit_halves(self, links: &[Link], changes: &[Change], pieces: &mut Vec<Link>) -> Result<()> {
        let lowest = links[0].summary.prefix.lowest().min(&changes[0].0);
        let highest = links[links.len() - 1].summary.prefix.lowest().max(&changes[changes.len() - 1].0);
        let position = first_difference(lowest, highest);
        let links =
            links.split_at(links.partition_point(|link| !bit_at(link.summary.prefix.lowest(), position)));
        let changes = changes.split_at(changes.partition_point(|(key, _)| !bit_at(key, position)));
        if changes.0.len().min(changes.1.len()) < PARALLEL_CHANGES {
            self.edit(links.0, changes.0, pieces)?;
            return self.edit(links.1, changes.1, pieces);
        }
        let mut right_pieces = Vec::new();
        let (left, right) = rayon::join(
            || self.edit(links.0, changes.0, pieces),
            || self.edit(links.1, changes.1, &mut right_pieces),
        );
        pieces.append(&mut right_pieces);
        left.and(right)
    }

    /// A page that is on disk and changes little stays there, with a patch.
    fn edit_page(mut self, link: &Link, changes: &[Change], pieces: &mut Vec<Link>) -> Result<()> {
        let (edited, base) = match link.stored().filter(|_| self.heat == Heat::Hot) {
            Some(stored) => {
                let base = stored.base(&link.summary.hash, self.heat)?;
                (page::edited(&stored.page(&base)?, changes), Some((stored, base)))
            }
            None => {
                let edited = page::edited(&link.page(self.heat)?, changes);
                // A page that the sweep has just made stays beside its neighbours.
                self.heat =
                    link.slot().filter(|_| self.heat == Heat::Hot).map_or(self.heat, |slot| slot.heat);
                (edited, None)
            }
        };
        let Some(summary) = page::summary(self.range, &edited) else {
            let mut batch = Batch::default();
            batch.push_page(&edited, |_| true);
            self.paginate(&batch, 0..batch.len(), pieces);
            return Ok(());
        };
        let patched = base.and_then(|(stored, base)| {
            Some(Stored { patch: Some(patch::between(self.range, &base, &edited)?.into()), ..stored })
        });
        pieces.push(match patched {
            Some(stored) => Link { summary, place: Place::Stored(stored) },
            None => Link::shared(summary, Node::Page(edited.into()), self.heat),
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
