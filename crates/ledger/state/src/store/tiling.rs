//! Giving tiles to a store of formats 1 to 4, whose leaves are all pages.
//!
//! Pages that lie side by side in their file are a tile's record as they are, so only the branches above them are written.
//! The pages of other tiles are copied. All that is written beside the latest commit, and one commit takes it up. So a
//! kill leaves the store as it was before or after. Taking tiles away works alike, and copies every page.

use rayon::prelude::*;

use super::{Store, patch, record::Location};
use crate::{
    Range, Result, Tree,
    format::{Summary, halves},
    trie::{
        Trie,
        link::{Link, Node, Place, Stored},
        splice::Graft,
        totals,
        walk::Walk,
    },
};

/// One thread takes this much at once.
const PART_BYTES: u64 = 1 << 20;

/// So many parts are held in memory before they are written.
const WAVE_PARTS: usize = 64;

impl Store {
    /// Whether the latest commit has its headers in tiles. Without them, a payment takes longer.
    pub fn has_tiles(&self) -> bool {
        self.shared.latest.read().tree.has_tiles
    }

    /// Gives the store tiles, or takes them away so that earlier releases can open it, and says whether that has changed it.
    /// One that is short of room or damaged stays as it is, and works as before.
    pub fn set_tiles(&self, has_tiles: bool) -> Result<bool> {
        let (old, note) = self.latest();
        if old.has_tiles == has_tiles {
            return Ok(false);
        }
        let converted = self.converted(&old);
        drop(old);
        if let Ok(Some(converted)) = converted {
            // A block would have to make each of its leaves anew.
            self.forget_saved()?;
            self.commit(&converted, &note)?;
        } else if self.shared.spooled.is_empty() {
            return Ok(false);
        }
        // Nothing holds the files that were written or given up any more, so this removes those that are not in use.
        self.commit(&self.latest().0, &note)?;
        Ok(self.has_tiles() == has_tiles)
    }

    /// The tree with the other kind of leaves, unless room runs short.
    fn converted(&self, old: &Tree) -> Result<Option<Tree>> {
        let (mut beside, mut walk) = (self.beside()?, old.walk(Range::Headers, &[]));
        let mut tree = Tree { has_tiles: !old.has_tiles, ..old.cleared(Range::Headers) };
        let (from, to) = (old.trie(Range::Headers), tree.trie(Range::Headers));
        while walk.peek().is_some() {
            let parts = std::iter::from_fn(|| walk.next_subtree(PART_BYTES).transpose()).take(WAVE_PARTS);
            let parts = parts.collect::<Result<Vec<_>>>()?;
            if self.free_bytes()? < 2 * totals(&parts).bytes + super::room::LEAST_FREE_BYTES {
                return Ok(None);
            }
            let graft = |part: Link| {
                let (prefix, mut tiles) = (part.summary.prefix.clone(), Vec::new());
                if old.has_tiles {
                    return Ok(Graft { prefix, subtree: to.take_from(from, part)? });
                }
                add_tiles(
                    [from, to],
                    &Walk::new(from, Some(part), &[]).leaves()?,
                    &mut Vec::new(),
                    &mut tiles,
                )?;
                Ok(Graft { prefix, subtree: to.join(&tiles)? })
            };
            let grafts = parts.into_par_iter().map(graft).collect::<Result<Vec<_>>>()?;
            tree = tree.with_top(Range::Headers, to.splice(tree.top(Range::Headers).as_slice(), &grafts)?)?;
            beside.write(&tree)?;
        }
        Ok(Some(tree))
    }
}

/// Adds the tiles of a subtree, given its pages.
fn add_tiles(
    [from, to]: [Trie; 2],
    pages: &[Link],
    buffer: &mut Vec<u8>,
    tiles: &mut Vec<Link>,
) -> Result<()> {
    if let [page] = pages {
        tiles.push(page.clone());
        return Ok(());
    } else if !to.fits_leaf(totals(pages)) {
        let (left, right) = halves(pages);
        return [left, right].into_iter().try_for_each(|half| add_tiles([from, to], half, buffer, tiles));
    }
    let (summary, mut stored) = (summary(pages), in_one_record(pages));
    if stored.is_none() || pages.iter().any(|page| page.stored().is_some_and(|it| !it.patch.is_empty())) {
        let read = from.read_leaves(pages, buffer)?;
        let record = Vec::from_iter(read.iter().map(|page| page.record)).concat();
        let tile = Vec::from_iter(read.iter().map(|page| &*page.content)).concat();
        // It may be longer than a payment's. The tile's next change then writes it whole.
        let patch = patch::within(tile.len() / 4, &record, &tile, &mut Vec::new());
        stored = stored.zip(patch).map(|(stored, patch)| Stored { patch, ..stored });
        if stored.is_none() {
            tiles.push(Link::shared(summary, Node::Page(tile.into()), to.heat));
            return Ok(());
        }
    }
    tiles.extend(stored.map(|stored| Link { summary, place: Place::Stored(stored) }));
    Ok(())
}

/// The records of some pages as one, if each ends where the next begins.
fn in_one_record(pages: &[Link]) -> Option<Stored> {
    let first = pages[0].stored()?;
    let follow = |all: Location, page: &Link| {
        page.location().filter(|next| all.is_shortly_before(*next, 0)).map(|next| all.through(next))
    };
    Some(Stored::whole(pages[1..].iter().try_fold(first.address.location, follow)?, first.files))
}

fn summary(pages: &[Link]) -> Summary {
    if let [page] = pages {
        return page.summary.clone();
    }
    let (left, right) = halves(pages);
    Summary::parent(&summary(left), &summary(right))
}
