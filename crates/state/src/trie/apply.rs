//! Inserting, replacing and deleting single items.

use std::ops::Range as Span;

use rayon::prelude::*;
use smallvec::{SmallVec, smallvec};

use super::{
    Trie,
    branch::{Branch, BranchWriter},
    link::{Heat, Link, Node, Place, Stored},
};
use crate::{
    Range, Result, Tree,
    format::{
        Change, Summary, bit_at, check_item, first_difference,
        page::{self, Batch},
    },
    store::{patch, record::Record},
};

/// Fewer changes than this are not worth handing to another thread.
const PARALLEL_CHANGES: usize = 128;

/// The same for only checking or freeing them.
const CHECKED_CHANGES: usize = 4096;

/// A page and any changes, or a branch and changes under its prefix.
struct Edit<'a> {
    link: Link,
    changes: &'a [Change],
}

/// What an edit gives. Nearly always one subtree stays one.
type Pieces = SmallVec<[Link; 1]>;

/// A branch whose changes all go to its children.
struct Opened {
    /// Which edit it is.
    index: usize,
    branch: Branch,
    /// Which edits of the level below are its children's.
    below: Span<usize>,
    has_only_pages: bool,
}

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
        changes.par_iter().enumerate().with_min_len(CHECKED_CHANGES).try_for_each(
            |(index, (key, value))| {
                let previous = index.checked_sub(1).map_or(&[][..], |previous| &changes[previous].0);
                check_item(previous, key, value.as_deref().unwrap_or_default())
            },
        )?;
        let (range, mut pieces) = (trie.range, Vec::new());
        trie.edit(self.top(range).as_slice(), &changes, &mut pieces)?;
        changes.into_par_iter().with_min_len(CHECKED_CHANGES).for_each(drop);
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
            [link]
                if self.is_page(link) || [first, last].iter().all(|key| link.summary.prefix.covers(key)) =>
            {
                pieces.extend(self.edit_all(&[Edit { link: link.clone(), changes }])?.into_iter().flatten());
            }
            _ => self.edit_halves(links, changes, pieces)?,
        }
        Ok(())
    }

    /// The result of each edit. They go down and up together, a level at a time, so that their records are
    /// fetched and hashed side by side.
    fn edit_all(self, edits: &[Edit]) -> Result<Vec<Pieces>> {
        if edits.len() > 1 && edits.iter().map(|edit| edit.changes.len()).sum::<usize>() > self.group_keys() {
            let (left, right) = edits.split_at(edits.len() / 2);
            let (left, right) = rayon::join(|| self.edit_all(left), || self.edit_all(right));
            return Ok(left?.into_iter().chain(right?).collect());
        }
        if self.heat == Heat::Hot {
            self.fetch(&Vec::from_iter(edits.iter().map(|edit| &edit.link)), |_, _| true)?;
        }
        let mut results = vec![Pieces::new(); edits.len()];
        let (pages, branches): (Vec<_>, _) = (0..edits.len()).partition(|at| self.is_page(&edits[*at].link));
        if !pages.is_empty() {
            self.edit_pages(edits, &pages, &mut results)?;
        }
        if !branches.is_empty() {
            self.edit_branches(edits, &branches, &mut results)?;
        }
        Ok(results)
    }

    /// Nearly always each child stays one child, and those that do not change are copied undecoded.
    /// [`Trie::join`] deals with all else.
    fn edit_branches(self, edits: &[Edit], indexes: &[usize], results: &mut [Pieces]) -> Result<()> {
        let room = indexes.iter().map(|at| edits[*at].changes.len()).sum::<usize>().min(self.group_keys());
        let (mut below, mut spans) = (Vec::with_capacity(room), Vec::with_capacity(room));
        let mut opened = Vec::with_capacity(indexes.len());
        for &index in indexes {
            let Edit { link, changes } = &edits[index];
            let (branch, start, mut rest, mut has_only_pages) =
                (link.branch(self.heat)?, below.len(), *changes, true);
            for child in branch.children() {
                has_only_pages &= self.range.is_page(child.encoded.totals);
                if rest.first().is_some_and(|(key, _)| child.encoded.covers(key)) {
                    let changes;
                    (changes, rest) =
                        rest.split_at(1 + rest[1..].partition_point(|(key, _)| child.encoded.covers(key)));
                    below.push(Edit { link: child.link(), changes });
                    spans.push(child.span());
                }
            }
            if rest.is_empty() {
                opened.push(Opened { index, branch, below: start..below.len(), has_only_pages });
            } else {
                // A change falls between the children.
                below.truncate(start);
                spans.truncate(start);
                let mut pieces = Vec::new();
                self.edit(
                    &Vec::from_iter(branch.children().map(|child| child.link())),
                    changes,
                    &mut pieces,
                )?;
                results[index].extend(self.join(&pieces)?);
            }
        }
        let edited = self.edit_all(&below)?;
        let keeps_children = |it: &Opened| edited[it.below.clone()].iter().all(|pieces| pieces.len() == 1);
        let writers =
            opened.iter().filter(|it| keeps_children(it)).map(|Opened { branch, below, .. }| {
                branch.replacing(below.clone().map(|at| (spans[at].clone(), &edited[at][0])))
            });
        let mut written = BranchWriter::summarize(self.range, writers.collect());
        for it @ Opened { index, branch, below, has_only_pages } in &opened {
            if keeps_children(it)
                && let Some((summary, branch)) = written.next().flatten()
            {
                let branch = branch.made_from(edits[*index].link.location().filter(|_| *has_only_pages));
                results[*index].push(Link::of_branch(summary, branch, self.heat));
                continue;
            }
            let (mut pieces, mut below) = (Vec::new(), below.clone().peekable());
            for child in branch.children() {
                match below.next_if(|at| spans[*at] == child.span()) {
                    Some(at) => pieces.extend_from_slice(&edited[at]),
                    None => pieces.push(child.link()),
                }
            }
            results[*index].extend(self.join(&pieces)?);
        }
        Ok(())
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
    fn edit_pages(self, edits: &[Edit], indexes: &[usize], results: &mut [Pieces]) -> Result<()> {
        let mut whole = Vec::with_capacity(indexes.len());
        for &index in indexes {
            let (Edit { link, changes }, mut trie) = (&edits[index], self);
            let (edited, base) = match link.stored().filter(|_| self.heat == Heat::Hot) {
                Some(stored) => {
                    let base = stored.base(&link.summary.hash, self.heat)?;
                    (page::edited(&stored.page(&base)?, changes), Some((stored, base)))
                }
                None => {
                    // A page that the sweep has just made stays beside its neighbours.
                    trie.heat =
                        link.slot().filter(|_| self.heat == Heat::Hot).map_or(self.heat, |slot| slot.heat);
                    (page::edited(&link.page(self.heat)?, changes), None)
                }
            };
            if let Some(extent) = page::extent(self.range, &edited) {
                let patched = base.and_then(|(stored, base): (Stored, Record)| {
                    Some(Stored { patch: Some(patch::between(self.range, &base, &edited)?.into()), ..stored })
                });
                whole.push((edited, (index, extent, patched, trie.heat)));
            } else {
                let (mut batch, mut pieces) = (Batch::default(), Vec::new());
                batch.push_page(&edited, |_| true);
                trie.paginate(&batch, 0..batch.len(), &mut pieces);
                results[index] = pieces.into();
            }
        }
        let hashes = page::hash_all(&Vec::from_iter(whole.iter().map(|(page, _)| &page[..])));
        for ((page, (index, (prefix, totals), patched, heat)), hash) in whole.into_iter().zip(hashes) {
            let summary = Summary { prefix, totals, hash };
            results[index] = smallvec![match patched {
                Some(stored) => Link { summary, place: Place::Stored(stored) },
                None => Link::shared(summary, Node::Page(page.into()), heat),
            }];
        }
        Ok(())
    }
}
