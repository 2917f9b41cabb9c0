//! Inserting, replacing and deleting single items.

use super::{Trie, link::Link};
use crate::{
    Range, Result, Tree,
    format::{
        bit_at, check_item, first_difference,
        page::{Batch, Reader},
    },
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
        Ok(self.with_top(range, trie.join(&pieces)?))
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
            [] => self.edit_page(&[], changes, scratch, pieces),
            [link] if self.is_page(link) => self.edit_page(&link.page(self.heat)?, changes, scratch, pieces),
            [link] if link.summary.prefix.covers(first) && link.summary.prefix.covers(last) => {
                let children = link.children(self.heat)?;
                let mut edited = Vec::with_capacity(children.len() + 1);
                self.edit(&children, changes, scratch, &mut edited)?;
                pieces.extend(self.join(&edited)?);
            }
            _ => self.edit_halves(links, changes, scratch, pieces)?,
        }
        Ok(())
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

    fn edit_page(self, page: &[u8], changes: &[Change], merged: &mut Batch, pieces: &mut Vec<Link>) {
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
        self.paginate(merged, 0..merged.len(), pieces);
    }
}
