//! Reading and editing tries.
//!
//! Every edit has the same shape. It takes a subtree apart into *pieces*: subtrees in key order
//! whose prefixes are disjoint, each already in the right form for its own items. It changes some,
//! and [`Trie::join`] puts the one possible trie back over them. So the rules for splitting and
//! merging are written once, and no edit can make the root depend on history.

pub mod apply;
pub mod branch;
mod bulk;
mod desk;
pub mod difference;
pub mod excerpt;
mod fetch;
pub mod get;
pub mod link;
pub mod pages;
mod revise;
pub mod rewrite;
pub mod scanner;
pub mod spans;
pub mod splice;
pub mod tidy;
pub mod under;
pub mod walk;

use std::ops::Range as Span;

use crate::{
    Result,
    format::{Range, Summary, Totals, halves, page::Batch},
    store::record::tier,
};
use branch::BranchWriter;
use link::{Heat, Link, Node};

/// Less than this is not worth handing to another thread.
const PARALLEL_BYTES: u64 = 256 << 10;

/// The range that an edit works in, and the heat of what it reads and makes.
#[derive(Clone, Copy)]
pub struct Trie {
    /// Decides the size of pages.
    pub range: Range,
    /// Decides what is cached, and which segments new nodes go to.
    pub heat: Heat,
}

impl Trie {
    /// For work on behalf of transactions.
    pub fn hot(range: Range) -> Self {
        Self { range, heat: Heat::Hot }
    }

    /// For bulk work.
    pub fn cold(range: Range) -> Self {
        Self { range, heat: Heat::Cold }
    }

    /// Whether a subtree is one page.
    pub fn is_page(self, link: &Link) -> bool {
        self.range.is_page(link.summary.totals)
    }

    /// The trie of a batch's items.
    pub fn build(self, batch: &Batch) -> Result<Option<Link>> {
        let mut pieces = Vec::new();
        self.paginate(batch, 0..batch.len(), &mut pieces);
        self.join(&pieces)
    }

    /// Adds the pages of a run of items to `pieces`.
    pub fn paginate(self, batch: &Batch, span: Span<usize>, pieces: &mut Vec<Link>) {
        if span.len() < 2 || batch.totals(span.clone()).bytes < PARALLEL_BYTES {
            let mut spans = Vec::new();
            self.split(batch, span, &mut spans);
            return pieces.extend(self.pages(batch, &spans, |_, _| None));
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
        if self.range.is_page(totals) {
            let mut batch = Batch::default();
            for piece in pieces {
                batch.push_page(&piece.page(self.heat)?, |_| true);
            }
            return Ok(self.page(&batch, 0..batch.len()));
        }
        let mut children = BranchWriter::new();
        self.gather(pieces, tier(self.range, totals), &mut children)?;
        let (summary, branch) = children.summarize(self.range);
        Ok(Link::of_branch(summary, branch, self.heat))
    }

    /// Lists the largest subtrees of `pieces` that are below a tier.
    fn gather(self, pieces: &[Link], record_tier: u32, children: &mut BranchWriter) -> Result<()> {
        match (pieces, tier(self.range, totals(pieces)) < record_tier) {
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

    fn page(self, batch: &Batch, span: Span<usize>) -> Link {
        let (summary, page) = batch.page(span);
        Link::shared(summary, Node::Page(page.into()), self.heat)
    }
}

/// The size of several subtrees together.
pub fn totals(subtrees: &[impl AsRef<Summary>]) -> Totals {
    subtrees.iter().fold(Totals::default(), |sum, subtree| sum + subtree.as_ref().totals)
}
