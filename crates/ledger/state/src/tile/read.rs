//! Reading tiles from memory, and bringing them there.

use std::{borrow::Cow, sync::Arc};

use parking_lot::Mutex;

use super::{
    Hashing, Tile, capacity,
    resident::{Resident, Shelf, place},
    spare,
};
use crate::{
    Range, Result, Tree,
    format::{Prefix, Summary, page},
    store::files::matches,
    trie::{
        Trie,
        desk::Desk,
        get::{Found, Search},
        link::{Link, Node, Stored},
    },
};

/// [`Tree::load_headers`] brings in about this much at a time, and hashes so many tiles side by side.
const PIECE_BYTES: u64 = 2 << 20;
const GROUP_TILES: usize = 64;

/// A tile that is wanted for one or more keys.
pub(super) struct Wanted<'a> {
    pub link: &'a Link,
    /// Absent while it is only in a fork's memory.
    pub stored: Option<Cow<'a, Stored>>,
    place: u64,
    /// The first of those keys.
    key: &'a [u8],
}

impl<'a> Wanted<'a> {
    #[inline]
    pub fn new(link: &'a Link, key: &'a [u8]) -> Self {
        Self { link, stored: link.borrow_stored(), place: place(&link.summary.prefix), key }
    }

    #[inline]
    fn resident(&self) -> Option<&Resident> {
        self.stored.as_ref()?.files.cache().tiles()
    }
}

/// Shows `visit` each run of tiles that can be resident and share a shelf, with the number of its first.
#[inline]
fn on_shelves(wanted: &[Wanted], mut visit: impl FnMut(&mut Shelf, usize, &[Wanted])) {
    let mut start = 0;
    let are_together = |a: &Wanted, b: &Wanted| {
        let [ours, theirs] = [a, b].map(|it| it.resident().map(std::ptr::from_ref));
        ours == theirs && Resident::are_together(a.place, b.place)
    };
    for run in wanted.chunk_by(are_together) {
        run[0].resident().inspect(|it| it.with_shelf(run[0].place, |shelf| visit(shelf, start, run)));
        start += run.len();
    }
}

/// Shows `visit` the shelf, the number and the place of each wanted tile that can be resident.
#[inline]
pub(super) fn look_up(wanted: &[Wanted], is_edit: bool, mut visit: impl FnMut(&mut Shelf, usize, u64)) {
    on_shelves(wanted, |shelf, start, run| {
        shelf.expect(run.iter().map(|it| (it.place, it.key)), is_edit);
        (start..).zip(run).for_each(|(at, it)| visit(shelf, at, it.place));
    });
}

/// For each pair of tiles, the bytes of those that memory has: the second, or either as the version before the last edit.
pub fn pairs_in_memory([earlier, later]: [&[Link]; 2]) -> [Vec<Option<Vec<u8>>>; 2] {
    let mut found = [earlier, later].map(|links| vec![None; links.len()]);
    let wanted = Vec::from_iter(later.iter().map(|link| Wanted::new(link, link.summary.prefix.lowest())));
    look_up(&wanted, false, |shelf, at, place| {
        let Some(tile) = shelf.get(place) else { return };
        for (links, found) in [earlier, later].into_iter().zip(&mut found) {
            let hash = &links[at].summary.hash;
            found[at] =
                if tile.outline.hash() == *hash { Some(tile.bytes.clone()) } else { tile.bytes_before(hash) };
        }
    });
    found
}

/// Makes resident what `tile` gives for the number of each wanted tile. It must lie under that one's prefix.
#[inline]
pub(super) fn keep<'p>(wanted: &[Wanted], mut tile: impl FnMut(usize) -> Option<(&'p Prefix, Box<Tile>)>) {
    on_shelves(wanted, |shelf, start, run| {
        for (at, it) in (start..).zip(run) {
            if let Some((prefix, tile)) = tile(at)
                && Resident::are_together(place(prefix), it.place)
            {
                shelf.put(prefix, tile);
            }
        }
    });
}

impl Trie {
    /// Fills in the values of searches that have come to tiles. Unless it `waits`, it leaves those that need the device in `later`.
    pub fn read_tiles<'a, T: Found>(
        self,
        mut searches: Vec<Search<'a, T>>,
        waits: bool,
        later: &Mutex<Vec<Search<'a, T>>>,
    ) -> Result<()> {
        let (wanted, mut open): (Vec<_>, Vec<_>) = (searches.iter_mut())
            .map(|Search { link, keys, values }| (Wanted::new(link, keys[0]), Some((*keys, &mut **values))))
            .unzip();
        let read = |tile: &Tile, (keys, values): (&[&[u8]], &mut [T])| {
            for (key, value) in keys.chunks(1).zip(values.chunks_mut(1)) {
                T::read(self, tile.page_of(key[0]), key, value);
            }
        };
        look_up(&wanted, false, |shelf, at, place| {
            let (Some(tile), hash) = (shelf.get(place), &wanted[at].link.summary.hash) else { return };
            if tile.outline.hash() == *hash {
                open[at].take().into_iter().for_each(|search| read(tile, search));
            } else if let Some(bytes) = tile.bytes_before(hash) {
                open[at].take().map(|(keys, values)| T::read(self, &bytes, keys, values));
            }
        });
        let mut missing = Vec::new();
        for (it, search) in wanted.into_iter().zip(&mut open).filter(|(_, search)| search.is_some()) {
            if it.stored.is_some() {
                missing.push((it, search));
            } else if let Some((keys, values)) = search.take() {
                T::read(self, &it.link.leaf(self)?, keys, values);
            }
        }
        if missing.is_empty() {
            return Ok(());
        }
        let (wanted, missing): (Vec<_>, Vec<_>) = missing.into_iter().unzip();
        let sources = Vec::from_iter(wanted.iter().map(|it| (it, None)));
        let mut tiles = Desk::with(|desk| self.load(sources, waits, desk))?;
        for (tile, search) in tiles.iter().zip(missing) {
            tile.iter().for_each(|tile| search.take().into_iter().for_each(|search| read(tile, search)));
        }
        // An earlier version must not take the place of the latest.
        let is_latest = |it: &&Wanted| it.stored.as_ref().is_some_and(|stored| !stored.files.is_past());
        keep(&wanted, |at| Some((&wanted.get(at).filter(is_latest)?.link.summary.prefix, tiles[at].take()?)));
        let is_open = Vec::from_iter(open.iter().map(Option::is_some));
        drop(wanted);
        later
            .lock()
            .extend(searches.into_iter().zip(is_open).filter_map(|(it, is_open)| is_open.then_some(it)));
        Ok(())
    }

    /// Makes and checks some tiles, each from the bytes that are given or else from its link. Unless it `waits`, it leaves out
    /// those that need the device.
    pub(super) fn load(
        self,
        sources: Vec<(&Wanted, Option<Vec<u8>>)>,
        waits: bool,
        Desk { made: patched, rehash, .. }: &mut Desk,
    ) -> Result<Vec<Option<Box<Tile>>>> {
        let spares = Vec::from_iter(sources.iter().map(|(it, given)| {
            let stored = it.stored.as_ref().filter(|_| given.is_none())?;
            Some(spare::take(stored.address.location.size as usize))
        }));
        // Every read is under way before the first is waited for.
        let ask = |((it, _), spare): (&(&Wanted, _), Option<Box<Tile>>)| -> Result<_> {
            let Some((stored, mut tile)) = it.stored.as_ref().zip(spare) else { return Ok(None) };
            tile.bytes.resize(stored.address.location.size as usize, 0);
            Ok(Some((stored.files.read_at_once(stored.address.location, &mut tile.bytes)?, tile)))
        };
        let asked = sources.iter().zip(spares).map(ask).collect::<Result<Vec<_>>>()?;
        let (mut tiles, mut checks) = (Vec::with_capacity(sources.len()), Vec::with_capacity(sources.len()));
        for ((Wanted { link, stored, .. }, given), asked) in sources.into_iter().zip(asked) {
            let location = link.location().unwrap_or_default();
            checks.push(link);
            let (mut tile, checksum) = match stored.as_ref().zip(asked) {
                None => {
                    let bytes = given.map_or_else(|| link.leaf(self).map(|bytes| bytes.to_vec()), Ok)?;
                    (Box::new(Tile { bytes, ..Tile::default() }), None)
                }
                Some((_, (false, tile))) if !waits => {
                    spare::keep(tile);
                    tiles.push(None);
                    continue;
                }
                Some((stored, (is_read, mut tile))) => {
                    let record = &mut tile.bytes;
                    if !is_read {
                        stored.files.read_into(location, record)?;
                    }
                    let checksum = stored.patch.is_empty().then(|| crc32fast::hash(record));
                    if checksum.is_none() {
                        stored.files.check_base(location, &stored.patch, record)?;
                        patched.clear();
                        stored.files.patch_into(location, &stored.patch, record, patched)?;
                        record.clear();
                        record.reserve_exact(capacity(patched.len()));
                        record.extend_from_slice(patched);
                    }
                    (tile, checksum)
                }
            };
            matches(link, tile.renew(checksum).is_some())?;
            tiles.push(Some(tile));
        }
        let mut hashing = Hashing::new(tiles.len(), rehash);
        tiles.iter_mut().flatten().for_each(|tile| hashing.add(&mut tile.outline, &tile.bytes));
        hashing.finish();
        for (tile, link) in tiles.iter().zip(checks) {
            matches(link, tile.as_ref().is_none_or(|tile| tile.outline.hash() == link.summary.hash))?;
        }
        Ok(tiles)
    }

    /// The pages of each of some leaves. It reads only those that have several.
    pub fn pages_of(self, leaves: &[Link]) -> Result<Vec<Vec<Link>>> {
        let is_page = |leaf: &Link| self.range.is_page(leaf.summary.totals);
        let wanted = Vec::from_iter(leaves.iter().filter(|it| !is_page(it)).map(|it| Wanted::new(it, &[])));
        let sources = wanted.iter().map(|it| (it, None)).collect();
        let mut tiles = Desk::with(|desk| self.load(sources, true, desk))?.into_iter().flatten();
        let pages = |tile: Box<Tile>| {
            Vec::from_iter(tile.outline.pages().map(|(span, hash)| {
                let bytes = &tile.bytes[span];
                let (prefix, totals) = page::extent(self.range, bytes).expect("the tile was checked");
                Link::shared(Summary { prefix, totals, hash }, Node::Page(bytes.into()), self.heat)
            }))
        };
        let of = |leaf| if is_page(leaf) { None } else { tiles.next().map(pages) };
        Ok(leaves
            .iter()
            .map(of)
            .zip(leaves)
            .map(|(pages, it)| pages.unwrap_or_else(|| vec![it.clone()]))
            .collect())
    }

    /// Caches the branches under a link with their sums, and adds its tiles to `leaves`.
    fn load_branches(self, link: Link, leaves: &mut Vec<Link>) -> Result<()> {
        if self.is_leaf(&link) {
            leaves.push(link);
            return Ok(());
        }
        let children = link.children(self.heat)?;
        if let Some(Stored { address, files, .. }) = link.stored()
            && let Some(mut bytes) = files.cache().take(address)
        {
            Desk::with(|desk| desk.rehash.fill(Arc::make_mut(&mut bytes), self, link.summary.totals));
            files.cache().insert(address, bytes);
        }
        children.into_iter().try_for_each(|child| self.load_branches(child, leaves))
    }

    /// Makes some tiles resident, if there is room. One that a later block has changed stays.
    fn load_tiles(self, leaves: &[Link]) -> Result<()> {
        let wanted = Vec::from_iter(leaves.iter().map(|link| Wanted::new(link, &[])));
        if !wanted.iter().find_map(|it| Some(it.resident()?.has_room(it.place))).unwrap_or(false) {
            return Ok(());
        }
        let mut lacks = vec![false; wanted.len()];
        look_up(&wanted, false, |shelf, at, place| {
            let hash = wanted[at].link.summary.hash;
            lacks[at] =
                shelf.get(place).is_none_or(|tile| tile.outline.hash() != hash && tile.before.0 != hash);
        });
        let wanted =
            Vec::from_iter(wanted.into_iter().zip(lacks).filter_map(|(it, lacks)| lacks.then_some(it)));
        let sources = wanted.iter().map(|it| (it, None)).collect();
        let mut tiles = Desk::with(|desk| self.load(sources, true, desk))?;
        keep(&wanted, |at| Some((&wanted[at].link.summary.prefix, tiles[at].take()?)));
        Ok(())
    }
}

impl Tree {
    /// Brings a few megabytes of headers from a key on into memory, as far as there is room, so that no block has to. Gives the
    /// key to go on from, unless that was the end.
    pub fn load_headers(&self, from: &[u8]) -> Result<Option<Vec<u8>>> {
        let (trie, mut walk) = (self.trie(Range::Headers).hot(), self.walk(Range::Headers, from));
        let (mut leaves, mut bytes) = (Vec::new(), 0);
        while bytes < PIECE_BYTES
            && let Some(part) = walk.next_subtree(PIECE_BYTES)?
        {
            bytes += part.summary.totals.bytes;
            trie.load_branches(part, &mut leaves)?;
        }
        leaves.chunks(GROUP_TILES).try_for_each(|leaves| trie.load_tiles(leaves))?;
        Ok(walk.peek().map(|next| next.summary.prefix.lowest().to_vec()))
    }
}
