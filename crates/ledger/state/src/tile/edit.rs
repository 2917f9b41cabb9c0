//! Changing the items of many tiles at once.

use smallvec::SmallVec;

use super::{
    Hashing, Outline, Tile, capacity,
    read::{Wanted, keep, look_up},
    with_room,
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
        writes::Notes,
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
        notes: &Notes,
        desk: &mut Desk,
    ) -> Result<()> {
        let edits = indexes.iter().map(|at| &edits[*at]);
        edits.clone().filter_map(|edit| edit.changes[0].1).for_each(prefetch);
        let wanted = Vec::from_iter(edits.clone().map(|edit| Wanted::new(&edit.link, edit.changes[0].0)));
        let (mut tiles, mut noter) = (self.take(&wanted, desk)?, notes.noter());
        for (((edit, it), place), &index) in edits.zip(&wanted).zip(&mut tiles).zip(indexes) {
            let (link, tile) = (&edit.link, place.as_mut().expect("it was waited for"));
            noter.note(edit.changes, |key| page::find(tile.page_of(key), key));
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
            } else if let Some(totals) = tile.resize(trie, link.summary.totals, edit.changes, &mut done, desk)
            {
                (link.summary.prefix.clone(), totals)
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
            places.into_iter().zip(self.load(sources, true, desk)?).for_each(|(at, tile)| *at = tile);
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

    /// Makes `changes` in place if they delete nothing and lie within one page, which neither splits nor merges. That is how a
    /// header is converted, or an account opened. Given the tile's size, it gives the new one.
    #[inline]
    fn resize(
        &mut self,
        trie: Trie,
        size: Totals,
        changes: &[ChangeRef],
        done: &mut Edits,
        Desk { made, patch: room, .. }: &mut Desk,
    ) -> Option<Totals> {
        let page = self.outline.route(changes[0].0);
        let (span, length) = (self.outline.span(page), self.bytes.len());
        prefetch(&self.bytes[span.end..]);
        let old = &self.bytes[span.clone()];
        let (prefix, was) = page::extent(trie.range, old)?;
        changes.iter().all(|(key, new)| new.is_some() && prefix.covers(key)).then_some(())?;
        made.clear();
        page::edit(old, changes, made);
        let (_, now) = page::extent(trie.range, made)?;
        let resized = |it: Totals| Totals {
            items: it.items + now.items - was.items,
            bytes: it.bytes + now.bytes - was.bytes,
        };
        let totals = Some(resized(size)).filter(|it| trie.fits_leaf(*it))?;
        self.outline.resize(page, made.len(), totals, resized)?;
        patch::edits_between(old, made, span.start, room, done);
        patch::undo(done, &self.bytes, &mut self.before.1);
        let (end, new_length) = (span.start + made.len(), length - span.len() + made.len());
        self.bytes.reserve_exact(capacity(new_length).saturating_sub(length));
        self.bytes.resize(length.max(new_length), 0);
        self.bytes.copy_within(span.end..length, end);
        self.bytes[span.start..end].copy_from_slice(made);
        self.bytes.truncate(new_length);
        Some(totals)
    }

    /// Makes any `changes`, and gives the new prefix and size. If the items are no longer one tile, it gives those.
    fn rebuild(
        &mut self,
        trie: Trie,
        changes: &[ChangeRef],
        done: &mut Edits,
        Desk { made, patch: room, .. }: &mut Desk,
    ) -> Result<(Prefix, Totals), Batch> {
        made.clear();
        page::edit(&self.bytes, changes, made);
        let mut items = Batch::with_capacity(made.len() + made.len() / 8);
        items.push_page(made, |_| true);
        if items.is_empty() || !trie.fits_leaf(items.totals(0..items.len())) {
            return Err(items);
        }
        made.clear();
        trie.encode_pages(&items, 0..items.len(), made);
        let (mut outline, prefix, totals) = Outline::of(made).expect("they are pages");
        outline.inherit(made, &self.outline, &self.bytes);
        patch::edits_between(&self.bytes, made, 0, room, done);
        patch::undo(done, &self.bytes, &mut self.before.1);
        (self.bytes, self.outline) = (with_room(made), outline);
        Ok((prefix, totals))
    }
}
