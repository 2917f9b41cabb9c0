//! Reading and editing tries.
//!
//! Every edit has the same shape. It takes a subtree apart into *pieces*: subtrees in key order
//! whose prefixes are disjoint, each already in the right form for its own items. It changes some,
//! and [`Trie::join`] puts the one possible trie back over them. So the rules for splitting and
//! merging are written once, and no edit can make the root depend on history.
//!
//! A *leaf* is a subtree whose items are one record: a page, or among the headers a [tile](crate::tile). The bytes of either
//! read like one page, so nearly all that is here need not tell them apart.

mod ahead;
pub mod apply;
pub mod branch;
mod bulk;
pub mod desk;
pub mod difference;
pub mod excerpt;
mod fetch;
pub mod get;
pub mod link;
pub mod pages;
mod revise;
pub mod revision;
pub mod rewrite;
pub mod scanner;
pub mod spans;
pub mod splice;
pub mod tidy;
pub mod under;
pub mod walk;
pub mod writes;

use std::ops::Range as Span;

use crate::{
    Result,
    format::{Range, Summary, Totals, halves, page::Batch},
    tile::TILE_BYTES,
};
use branch::BranchWriter;
use link::{Heat, Link};

/// Less than this is not worth handing to another thread.
const PARALLEL_BYTES: u64 = 256 << 10;

/// The range that an edit works in, and the heat of what it reads and makes.
#[derive(Clone, Copy)]
pub struct Trie {
    /// Decides the size of pages.
    pub range: Range,
    /// Decides what is cached, and which segments new nodes go to.
    pub heat: Heat,
    /// The most bytes of keys and values in a leaf of several items.
    pub leaf_bytes: u32,
}

impl Trie {
    /// For bulk work in a tree whose headers are in tiles, or in pages as in formats 1 to 4.
    pub fn of(range: Range, has_tiles: bool) -> Self {
        let leaf_bytes =
            if range == Range::Headers && has_tiles { TILE_BYTES } else { range.page_bytes() as u32 };
        Self { range, heat: Heat::Cold, leaf_bytes }
    }

    /// The same for work on behalf of transactions.
    pub fn hot(self) -> Self {
        Self { heat: Heat::Hot, ..self }
    }

    /// The same for bulk work.
    pub fn cold(self) -> Self {
        Self { heat: Heat::Cold, ..self }
    }

    /// Whether a subtree is one leaf.
    #[inline]
    pub fn is_leaf(self, link: &Link) -> bool {
        self.fits_leaf(link.summary.totals)
    }

    /// Whether so many items are one leaf.
    #[inline]
    pub fn fits_leaf(self, totals: Totals) -> bool {
        totals.items == 1 || totals.bytes <= self.leaf_bytes.into()
    }

    /// The size class of a subtree: 0 for a leaf, then one more for each factor of sixteen.
    ///
    /// A branch shares its parent's record exactly when they are in the same tier. Counting from the
    /// bottom keeps the many lowest records full, whatever the depth of the trie.
    #[inline]
    pub fn tier(self, totals: Totals) -> u32 {
        if self.fits_leaf(totals) {
            0
        } else {
            ((totals.bytes - 1).ilog2() - self.leaf_bytes.ilog2()) / 4 + 1
        }
    }

    /// The most that a branch of the tier below `tier` holds, or a leaf.
    #[inline]
    pub fn floor(self, tier: u32) -> u64 {
        u64::from(self.leaf_bytes) << (4 * (tier - 1))
    }

    /// The trie of a batch's items.
    pub fn build(self, batch: &Batch) -> Result<Option<Link>> {
        let mut pieces = Vec::new();
        self.paginate(batch, 0..batch.len(), &mut pieces);
        self.join(&pieces)
    }

    /// A subtree of `other` in this trie's form. It is read and made again if one has tiles and the other has not.
    pub fn take_from(self, other: Self, subtree: Link) -> Result<Option<Link>> {
        if self.leaf_bytes == other.leaf_bytes {
            return Ok(Some(subtree));
        }
        let (mut walk, mut batch) = (walk::Walk::new(other, Some(subtree), &[]), Batch::default());
        while let Some(leaf) = walk.next_leaf()? {
            batch.push_page(leaf, |_| true);
        }
        self.build(&batch)
    }

    /// Adds the leaves of a run of items to `pieces`.
    pub fn paginate(self, batch: &Batch, span: Span<usize>, pieces: &mut Vec<Link>) {
        if span.len() < 2 || batch.totals(span.clone()).bytes < PARALLEL_BYTES {
            let mut spans = Vec::new();
            self.split(batch, span, &mut spans);
            return pieces.extend(self.leaves(batch, &spans, |_, _| None));
        }
        let ([left, right], mut later) = (pages::halves(batch, span), Vec::new());
        rayon::join(|| self.paginate(batch, left, pieces), || self.paginate(batch, right, &mut later));
        pieces.append(&mut later);
    }

    /// The trie of all items in `pieces`.
    pub fn join(self, pieces: &[Link]) -> Result<Option<Link>> {
        (!pieces.is_empty()).then(|| self.join_some(pieces)).transpose()
    }

    fn join_some(self, pieces: &[Link]) -> Result<Link> {
        if let [piece] = pieces {
            return Ok(piece.clone());
        }
        let totals = totals(pieces);
        if self.fits_leaf(totals) {
            let mut batch = Batch::default();
            for piece in pieces {
                batch.push_page(&piece.leaf(self)?, |_| true);
            }
            return Ok(self.leaf(&batch, 0..batch.len()));
        }
        let mut children = BranchWriter::new();
        self.gather(pieces, self.tier(totals), &mut children)?;
        let (summary, branch) = children.summarize(self);
        Ok(Link::of_branch(summary, branch, self.heat))
    }

    /// Lists the largest subtrees of `pieces` that are below a tier.
    fn gather(self, pieces: &[Link], record_tier: u32, children: &mut BranchWriter) -> Result<()> {
        match (pieces, self.tier(totals(pieces)) < record_tier) {
            ([piece], true) => children.push(piece),
            ([piece], false) => piece.children(self.heat)?.iter().for_each(|child| children.push(child)),
            (_, true) => children.push(&self.join_some(pieces)?),
            (_, false) => {
                let (left, right) = halves(pieces);
                self.gather(left, record_tier, children)?;
                self.gather(right, record_tier, children)?;
            }
        }
        Ok(())
    }

    fn leaf(self, batch: &Batch, span: Span<usize>) -> Link {
        self.leaves(batch, &[span], |_, _| None).remove(0)
    }
}

/// The size of several subtrees together.
pub fn totals(subtrees: &[impl AsRef<Summary>]) -> Totals {
    subtrees.iter().fold(Totals::default(), |sum, subtree| sum + subtree.as_ref().totals)
}
