//! Turns of a large account's job that were taken ahead of the blocks.
//!
//! An old account never changes, so a turn depends on its bookmark and its limit alone.

use crate::{
    Fault,
    fold::{Bookmark, End, Turn},
    item::Item,
    unit::{Units, stored},
};
use std::sync::Arc;
use stepwise_state::{Excerpt, Limit, Range, Seal, Spans, Tree};

/// Turns that follow each other.
#[derive(Clone, Default)]
pub(super) struct Turns(pub Vec<Arc<StagedTurn>>);

/// A turn whose limit was a whole step.
pub(super) struct StagedTurn {
    from: Bookmark,
    pub weight: u64,
    visited: u64,
    end: End,
    /// What it changes in a tree that has the turns before it.
    pub excerpt: Excerpt,
    pub seal: Seal,
    /// What it takes on disk.
    pub bytes: u64,
}

impl Turns {
    /// Those from a bookmark on.
    pub fn from(&self, bookmark: &Bookmark) -> &[Arc<StagedTurn>] {
        &self.0[self.0.iter().position(|turn| turn.from == *bookmark).unwrap_or(self.0.len())..]
    }
}

impl StagedTurn {
    /// Takes a turn on the account with this key, in memory. `tree` has the turns before it, on disk.
    pub fn take(units: Units<'_>, tree: &Tree, key: &[u8], from: Bookmark) -> Result<Self, Fault> {
        let value = stored(tree, Range::Headers, key)?;
        let (header, limit) =
            (Item::parse(Range::Headers, key, &value)?, Limit { weight: units.step_weight, items: u64::MAX });
        let Turn { tree, weight, visited, end, .. } =
            units.conversion.converter()?.turn(tree, &header, from.clone(), limit)?;
        let header = matches!(end, End::Converted).then_some(key);
        let excerpt = tree.excerpt([Spans::under(header), Spans::under([key]), Spans::default()])?;
        Ok(Self { from, weight, visited, end, excerpt, seal: Seal::default(), bytes: 0 })
    }

    /// Where the job goes on after it, if it does.
    pub fn next(&self) -> Option<&Bookmark> {
        if let End::Unfinished(bookmark) = &self.end { Some(bookmark) } else { None }
    }

    /// Whether a turn under `limit` would end where this one did.
    pub fn fits(&self, limit: Limit, step_weight: u64) -> bool {
        (limit.weight == step_weight || self.weight < limit.weight) && self.visited <= limit.items
    }

    pub fn on(&self, tree: &Tree) -> Result<Turn, Fault> {
        Ok(Turn::adopted(tree.overlaid(&self.excerpt)?, self.weight, self.visited, self.end.clone()))
    }
}
