//! Inserting, replacing and deleting single items.

use std::ops::Range as Span;

use rayon::prelude::*;
use stepwise_types::Hash;

use super::{
    Trie,
    branch::Branch,
    desk::Desk,
    link::{Heat, Link, Node, Place, Slot, Stored},
    revise::Revision,
    writes::Notes,
};
use crate::{
    Range, Result, Tree,
    format::{
        Change, ChangeRef, Summary, bit_at, check_item, first_difference,
        page::{self, Batch},
    },
    store::{cache::prefetch, patch},
};

/// Fewer changes than this are not worth handing to another thread.
const PARALLEL_CHANGES: usize = 128;

/// The same for only checking or freeing them.
const CHECKED_CHANGES: usize = 4096;

/// A block takes the branches up to this tier out of the cache, since its commit would drop them anyway. A rival fork or a
/// reader of the parent then reads them again. The few above are needed by every read, and are copied.
const TAKEN_TIER: u32 = 2;

/// A leaf and any changes, or a branch and changes under its prefix.
pub struct Edit<'a> {
    pub link: Link,
    pub changes: &'a [ChangeRef<'a>],
}

/// A branch whose changes all go to its children.
struct Opened {
    /// Which edit it is.
    index: usize,
    branch: Branch,
    /// Which edits of the level below are its children's.
    below: Span<usize>,
}

impl Tree {
    /// A fork with `changes` made. Their keys must be sorted and distinct.
    pub fn apply(&self, range: Range, changes: Vec<Change>) -> Result<Self> {
        self.apply_owned(self.trie(range).hot(), changes)
    }

    /// The same as [`Self::apply`], for changes that need no allocation each.
    pub fn apply_borrowed(&self, range: Range, changes: &[ChangeRef]) -> Result<Self> {
        self.apply_by(self.trie(range).hot(), changes)
    }

    /// The same as [`Self::apply`], for items that no block is likely to touch soon.
    pub fn apply_bulk(&self, range: Range, changes: Vec<Change>) -> Result<Self> {
        self.apply_owned(self.trie(range), changes)
    }

    fn apply_owned(&self, trie: Trie, changes: Vec<Change>) -> Result<Self> {
        let fork = self
            .apply_by(trie, &Vec::from_iter(changes.iter().map(|(key, value)| (&key[..], value.as_deref()))));
        changes.into_par_iter().with_min_len(CHECKED_CHANGES).for_each(drop);
        fork
    }

    fn apply_by(&self, trie: Trie, changes: &[ChangeRef]) -> Result<Self> {
        changes.par_iter().enumerate().with_min_len(CHECKED_CHANGES).try_for_each(
            |(index, (key, value))| {
                let previous = index.checked_sub(1).map_or(&[][..], |previous| changes[previous].0);
                check_item(previous, key, value.unwrap_or_default())
            },
        )?;
        let (range, mut pieces, notes) = (trie.range, Vec::new(), self.notes(trie.range));
        trie.edit(self.top(range).as_slice(), changes, &mut pieces, &notes)?;
        let is_busy = |top: &&Link| {
            range != Range::Headers
                && trie.heat == Heat::Hot
                && changes.len() > CHECKED_CHANGES
                && !trie.is_leaf(top)
        };
        if let Some(top) = self.top(range).as_ref().filter(is_busy)
            && let Some(pages) = top.branch(trie.heat)?.files().and_then(|files| files.cache().pages())
        {
            pages.fit(range, changes.iter().map(|(key, _)| *key), top.summary.totals.bytes);
        }
        Ok(self.with_writes(self.with_top(range, trie.join(&pieces)?)?, range, notes, changes.len()))
    }
}

impl Trie {
    /// Adds to `pieces` the result of `changes` on `links`. Together those two must be everything
    /// under some prefix, so that the new pieces cannot overlap others.
    fn edit(
        self,
        links: &[Link],
        changes: &[ChangeRef],
        pieces: &mut Vec<Link>,
        notes: &Notes,
    ) -> Result<()> {
        let (Some((first, _)), Some((last, _))) = (changes.first(), changes.last()) else {
            pieces.extend_from_slice(links);
            return Ok(());
        };
        match links {
            [] => {
                notes.noter().note(changes, |_| None);
                let mut batch = Batch::default();
                changes.iter().for_each(|(key, value)| value.iter().for_each(|value| batch.push(key, value)));
                self.paginate(&batch, 0..batch.len(), pieces);
            }
            [link]
                if self.is_leaf(link) || [first, last].iter().all(|key| link.summary.prefix.covers(key)) =>
            {
                let mut result = [None];
                self.edit_all(&[Edit { link: link.clone(), changes }], &mut result, notes)?;
                pieces.extend(result.into_iter().flatten());
            }
            _ => self.edit_halves(links, changes, pieces, notes)?,
        }
        Ok(())
    }

    /// Fills in the result of each edit, which is `None` if no item is left. They go down and up together, a level at a time, so that their records are
    /// fetched and hashed side by side.
    fn edit_all(self, edits: &[Edit], results: &mut [Option<Link>], notes: &Notes) -> Result<()> {
        if edits.len() > 1 && edits.iter().map(|edit| edit.changes.len()).sum::<usize>() > self.group_keys() {
            let (edits, results) = (edits.split_at(edits.len() / 2), results.split_at_mut(edits.len() / 2));
            let (left, right) = rayon::join(
                || self.edit_all(edits.0, results.0, notes),
                || self.edit_all(edits.1, results.1, notes),
            );
            return left.and(right);
        }
        let (pages, branches): (Vec<_>, _) = (0..edits.len()).partition(|at| self.is_leaf(&edits[*at].link));
        if !pages.is_empty() {
            let edit = if self.range == Range::Headers { Self::edit_tiles } else { Self::edit_pages };
            Desk::with(|desk| edit(self, edits, &pages, results, notes, desk))?;
        }
        if !branches.is_empty() {
            self.edit_branches(edits, &branches, results, notes)?;
        }
        Ok(())
    }

    /// Nearly always a branch keeps its shape, and is only [revised](Trie::revise). [`Trie::join`] deals with all else.
    fn edit_branches(
        self,
        edits: &[Edit],
        indexes: &[usize],
        results: &mut [Option<Link>],
        notes: &Notes,
    ) -> Result<()> {
        let room = indexes.iter().map(|at| edits[*at].changes.len()).sum::<usize>().min(self.group_keys());
        let (mut below, mut positions) = (Vec::with_capacity(room), Vec::with_capacity(room));
        let mut opened = Vec::with_capacity(indexes.len());
        let wanted = Vec::from_iter(indexes.iter().map(|at| {
            let Edit { link, changes } = &edits[*at];
            (link, (changes.len() == 1).then(|| changes[0].0))
        }));
        for (&index, branch) in
            indexes.iter().zip(self.open_branches(&wanted, true, TAKEN_TIER)?.into_iter().flatten())
        {
            let changes = edits[index].changes;
            let (start, mut rest) = (below.len(), changes);
            while let Some((first, _)) = rest.first() {
                let position = branch.index().route(first);
                let child = branch.child(position);
                let covered @ 1.. = child.encoded.covered(rest, |(key, _)| key) else { break };
                below.push(Edit { link: child.link(), changes: &rest[..covered] });
                positions.push(position);
                rest = &rest[covered..];
            }
            if rest.is_empty() {
                opened.push(Opened { index, branch, below: start..below.len() });
            } else {
                // A change falls between the children.
                below.truncate(start);
                positions.truncate(start);
                let (children, mut pieces) = (branch.children().map(|child| child.link()), Vec::new());
                self.edit(&Vec::from_iter(children), changes, &mut pieces, notes)?;
                results[index] = self.join(&pieces)?;
            }
        }
        let mut edited = vec![None; below.len()];
        self.edit_all(&below, &mut edited, notes)?;
        let (mut revisions, mut places, mut loose) =
            (Vec::with_capacity(opened.len()), Vec::with_capacity(opened.len()), Vec::new());
        for Opened { index, branch, below } in opened {
            let (positions, children) = (&positions[below.clone()], &edited[below]);
            if children.iter().all(Option::is_some) {
                revisions.push(Revision { link: &edits[index].link, branch, positions, children });
                places.push(index);
                continue;
            }
            let pieces = branch.children().enumerate().filter_map(|(position, child)| {
                positions
                    .binary_search(&position)
                    .map_or_else(|_| Some(child.link()), |at| children[at].clone())
            });
            loose.push((index, Vec::from_iter(pieces)));
        }
        let mut places = places.into_iter();
        self.revise(revisions, |revised| match (places.next().expect("each has a revision"), revised) {
            (index, Ok(link)) => results[index] = Some(link),
            (index, Err(pieces)) => loose.push((index, pieces)),
        });
        for (index, pieces) in loose {
            results[index] = self.join(&pieces)?;
        }
        Ok(())
    }

    /// Splits links and changes at the first bit in which any of them differ, and edits each side.
    fn edit_halves(
        self,
        links: &[Link],
        changes: &[ChangeRef],
        pieces: &mut Vec<Link>,
        notes: &Notes,
    ) -> Result<()> {
        let lowest = links[0].summary.prefix.lowest().min(changes[0].0);
        let highest = links[links.len() - 1].summary.prefix.lowest().max(changes[changes.len() - 1].0);
        let position = first_difference(lowest, highest);
        let links =
            links.split_at(links.partition_point(|link| !bit_at(link.summary.prefix.lowest(), position)));
        let changes = changes.split_at(changes.partition_point(|(key, _)| !bit_at(key, position)));
        if changes.0.len().min(changes.1.len()) < PARALLEL_CHANGES {
            self.edit(links.0, changes.0, pieces, notes)?;
            return self.edit(links.1, changes.1, pieces, notes);
        }
        let mut right_pieces = Vec::new();
        let (left, right) = rayon::join(
            || self.edit(links.0, changes.0, pieces, notes),
            || self.edit(links.1, changes.1, &mut right_pieces, notes),
        );
        pieces.append(&mut right_pieces);
        left.and(right)
    }

    /// A page that is on disk and changes little stays there, with a patch.
    fn edit_pages(
        self,
        edits: &[Edit],
        indexes: &[usize],
        results: &mut [Option<Link>],
        notes: &Notes,
        desk: &mut Desk,
    ) -> Result<()> {
        let Desk { fetched, made, patch, .. } = desk;
        let values = indexes.iter().filter_map(|at| edits[*at].changes[0].1);
        values.for_each(prefetch);
        fetched.fetch(self, &Vec::from_iter(indexes.iter().map(|at| &edits[*at].link)), true)?;
        made.clear();
        let (mut unhashed, mut noter) = (Vec::with_capacity(indexes.len()), notes.noter());
        for (at, &index) in indexes.iter().enumerate() {
            let (Edit { link, changes }, start) = (&edits[index], made.len());
            let page = fetched.page(at).expect("it was waited for");
            noter.note(changes, |key| page::find(page, key));
            let stored = link.stored().zip(fetched.record(at)).filter(|_| self.heat == Heat::Hot);
            // A page that the sweep has just made stays beside its neighbours.
            let is_swept = stored.is_none() && link.slot().is_some_and(|slot| slot.heat == Heat::Cold);
            let trie = if is_swept { self.cold() } else { self };
            made.extend_from_slice(page);
            let extent = if page::overwrite(&mut made[start..], changes) {
                Some((link.summary.prefix.clone(), link.summary.totals))
            } else {
                made.truncate(start);
                page::edit(page, changes, made);
                page::extent(self.range, &made[start..])
            };
            let edited = &made[start..];
            let Some((prefix, totals)) = extent else {
                let mut batch = Batch::default();
                batch.push_page(edited, |_| true);
                results[index] = trie.build(&batch)?;
                continue;
            };
            let patched = stored.and_then(|(stored, base)| {
                Some(Stored { patch: patch::between(self.range, base, edited, patch)?, ..stored })
            });
            let place = match patched {
                Some(stored) => {
                    fetched.keep(at, link);
                    Place::Stored(stored)
                }
                None => {
                    Place::Shared(Slot::new(Node::Page(edited.into()), totals, trie.heat, link.address()))
                }
            };
            results[index] = Some(Link { summary: Summary { prefix, totals, hash: Hash::default() }, place });
            unhashed.push((index, start..made.len()));
        }
        let hashes = page::hash_all(&Vec::from_iter(unhashed.iter().map(|(_, span)| &made[span.clone()])));
        for ((index, _), hash) in unhashed.into_iter().zip(hashes) {
            results[index].as_mut().expect("it is one page").summary.hash = hash;
        }
        Ok(())
    }
}
