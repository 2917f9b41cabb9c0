//! Changing the items of many tiles at once.

use std::ops::Range as Span;

use smallvec::SmallVec;

use super::{
    Hashing, Outline, Tile,
    read::{Wanted, keep, look_up},
};
use crate::{
    Result,
    format::{
        ChangeRef, Prefix, Summary, Totals,
        page::{self, Batch},
    },
    store::{
        cache::prefetch,
        patch::{self, Edits},
    },
    trie::{
        Trie,
        apply::Edit,
        desk::Desk,
        link::{Heat, Link, Node, Place, Slot, Stored},
    },
};

impl Trie {
    /// Fills in the results of the edits at `indexes`, whose links are tiles. A tile that is on disk and changes little stays
    /// there, with a patch.
    pub fn edit_tiles(
        self,
        edits: &[Edit],
        indexes: &[usize],
        results: &mut [Option<Link>],
        desk: &mut Desk,
    ) -> Result<()> {
        let edits = indexes.iter().map(|at| &edits[*at]);
        edits.clone().filter_map(|edit| edit.changes[0].1).for_each(prefetch);
        let wanted = Vec::from_iter(edits.clone().map(|edit| Wanted::new(&edit.link, edit.changes[0].0)));
        let mut tiles = self.take(&wanted, desk)?;
        for (((edit, it), place), &index) in edits.zip(&wanted).zip(&mut tiles).zip(indexes) {
            let (link, tile) = (&edit.link, place.as_mut().expect("it was waited for"));
            let stored = it.stored.as_deref().filter(|_| self.heat == Heat::Hot);
            // A tile that the sweep has just made stays beside its neighbours.
            let is_swept = it.stored.is_none() && link.slot().is_some_and(|slot| slot.heat == Heat::Cold);
            let trie = if is_swept { self.cold() } else { self };
            let checksum = stored.map(|stored| {
                patch::base_checksum(&stored.patch)
                    .or(tile.checksum)
                    .unwrap_or_else(|| crc32fast::hash(&tile.bytes))
            });
            let mut done = Edits::new();
            let (prefix, totals) = if tile.overwrite(edit.changes, &mut done) {
                (link.summary.prefix.clone(), link.summary.totals)
            } else {
                match tile.rebuild(trie, edit.changes, &mut done, desk) {
                    Ok(extent) => extent,
                    Err(items) => {
                        (results[index], *place) = (trie.build(&items)?, None);
                        continue;
                    }
                }
            };
            tile.before.0 = link.summary.hash;
            let patched = stored.zip(checksum).and_then(|(stored, checksum)| {
                let patch = patch::followed_by(checksum, &stored.patch, &done, &tile.bytes, &mut desk.patch)?;
                Some(Stored { address: stored.address, patch, files: stored.files.clone() })
            });
            tile.checksum = (patched.is_none() && stored.is_some()).then(|| crc32fast::hash(&tile.bytes));
            let whole = || Slot::new(Node::Page(tile.bytes[..].into()), totals, trie.heat, link.address());
            let place = patched.map_or_else(|| Place::Shared(whole()), Place::Stored);
            results[index] =
                Some(Link { summary: Summary { prefix, totals, hash: Default::default() }, place });
        }
        let mut hashing = Hashing::new(tiles.len(), &mut desk.rehash);
        tiles.iter_mut().flatten().for_each(|tile| hashing.add(&mut tile.outline, &tile.bytes));
        hashing.finish();
        for (tile, &index) in tiles.iter().zip(indexes) {
            tile.iter()
                .zip(&mut results[index])
                .for_each(|(tile, link)| link.summary.hash = tile.outline.hash());
        }
        if self.heat == Heat::Hot {
            keep(&wanted, |at| Some((&results[indexes[at]].as_ref()?.summary.prefix, tiles[at].take()?)));
        }
        Ok(())
    }

    /// Each wanted tile, which nothing else holds.
    fn take(self, wanted: &[Wanted], desk: &mut Desk) -> Result<Vec<Option<Box<Tile>>>> {
        let mut tiles = Vec::from_iter(wanted.iter().map(|_| None));
        if self.heat == Heat::Hot {
            look_up(wanted, true, |shelf, at, place| tiles[at] = shelf.take(place));
        }
        let (mut sources, mut places) = (Vec::new(), Vec::new());
        for (it, place) in wanted.iter().zip(&mut tiles) {
            let hash = &it.link.summary.hash;
            if place.as_ref().is_none_or(|tile| tile.outline.hash() != *hash) {
                sources.push((it, place.take().and_then(|tile| tile.bytes_before(hash))));
                places.push(place);
            }
        }
        if !sources.is_empty() {
            places
                .into_iter()
                .zip(self.load(sources, true, &mut desk.rehash)?)
                .for_each(|(at, tile)| *at = tile);
        }
        Ok(tiles)
    }
}

impl Tile {
    /// Makes `changes` in place if each only replaces a value by one as long, as a payment does, and says so.
    #[inline]
    fn overwrite(&mut self, changes: &[ChangeRef], done: &mut Edits) -> bool {
        let mut found = SmallVec::<[(usize, usize, &[u8]); 8]>::new();
        for (key, new) in changes {
            let page = self.outline.route(key);
            let old = page::find(&self.bytes[self.outline.span(page)], key);
            let Some((old, new)) = old.zip(*new).filter(|(old, new)| old.len() == new.len()) else {
                done.clear();
                return false;
            };
            let start = old.as_ptr().addr() - self.bytes.as_ptr().addr();
            done.extend(patch::overwrites(old, new, start));
            found.push((page, start, new));
        }
        patch::undo(done, &self.bytes, &mut self.before.1);
        for (page, start, new) in found {
            self.bytes[start..][..new.len()].copy_from_slice(new);
            self.outline.forget(page);
        }
        true
    }

    /// Makes any `changes`, and gives the new prefix and size. If the items are no longer one tile, it gives those.
    fn rebuild(
        &mut self,
        trie: Trie,
        changes: &[ChangeRef],
        done: &mut Edits,
        Desk { made, patch: room, .. }: &mut Desk,
    ) -> Result<(Prefix, Totals), Batch> {
        // A page that only grows within its prefix leaves the others as they are.
        let mut rest = changes;
        let mut parts = SmallVec::<[(Span<usize>, &[ChangeRef]); 8]>::new();
        while let Some((first, _)) = rest.first() {
            let span = self.outline.span(self.outline.route(first));
            let (prefix, _) = page::extent(trie.range, &self.bytes[span.clone()]).expect("it is a page");
            let own =
                rest.split_off(..rest.partition_point(|(key, _)| prefix.covers(key) && prefix.covers(first)));
            let grows = |(key, new): &ChangeRef| {
                let old = page::find(&self.bytes[span.clone()], key);
                new.is_some_and(|new| old.is_none_or(|old| old.len() <= new.len()))
            };
            let Some(own) = own.filter(|own| !own.is_empty() && own.iter().all(grows)) else {
                parts = smallvec::smallvec![(0..self.bytes.len(), changes)];
                break;
            };
            parts.push((span, own));
        }
        let mut copied = 0;
        made.clear();
        for (span, changes) in parts {
            made.extend_from_slice(&self.bytes[copied..span.start]);
            let (start, old) = (made.len(), &self.bytes[span.clone()]);
            page::edit(old, changes, made);
            if page::extent(trie.range, old).and(page::extent(trie.range, &made[start..])).is_none() {
                let mut items = Batch::default();
                items.push_page(&made[start..], |_| true);
                made.truncate(start);
                trie.encode_pages(&items, 0..items.len(), made);
            }
            patch::edits_between(old, &made[start..], span.start, room, done);
            copied = span.end;
        }
        made.extend_from_slice(&self.bytes[copied..]);
        let Some((mut outline, prefix, totals)) = Outline::of(made).filter(|it| trie.fits_leaf(it.2)) else {
            let mut items = Batch::default();
            items.push_page(made, |_| true);
            return Err(items);
        };
        outline.inherit(made, &self.outline, &self.bytes);
        patch::undo(done, &self.bytes, &mut self.before.1);
        (self.bytes, self.outline) = (made[..].into(), outline);
        Ok((prefix, totals))
    }
}
