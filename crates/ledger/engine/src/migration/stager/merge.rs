//! A step of the merge of a new register's runs, taken ahead of the block.
//!
//! What it takes from the runs depends on them alone, and no call changes those once every item is converted. Calls do
//! add to the registers meanwhile, but additions can be made in any order.

use crate::{
    Fault,
    registers::{self, Filed, Filing, RUNS},
};
use stepwise_state::{Excerpt, Limit, Range, Seal, Spans, Tree};

pub(super) struct StagedMerge {
    pub from: Filing,
    pub to: Filing,
    pub filed: Filed,
    /// The cells that it started from.
    base: Tree,
    pub excerpt: Excerpt,
    pub seal: Seal,
    /// What it takes on disk.
    pub bytes: u64,
}

impl StagedMerge {
    /// Takes a whole step on `base`, in memory.
    pub fn take(base: &Tree, from: Filing, step_weight: u64) -> Result<Self, Fault> {
        let (mut tree, mut to, mut spans) =
            (base.clone(), from.clone(), <[Spans; Range::ALL.len()]>::default());
        let filed;
        (filed, spans[Range::Cells as usize]) =
            to.merge(&mut tree, Limit { weight: step_weight, items: u64::MAX })?;
        Ok(Self {
            from,
            to,
            filed,
            base: base.clone(),
            excerpt: tree.excerpt(spans)?,
            seal: Seal::default(),
            bytes: 0,
        })
    }

    /// What the same step makes of `tree`, unless that has other runs.
    pub fn on(&self, tree: &Tree) -> Result<Option<Tree>, Fault> {
        if !self.base.differences_in(tree, Range::Cells, &Spans::under([&RUNS[..]]))?.is_empty() {
            return Ok(None);
        }
        let keys = &self.excerpt.spans[Range::Cells as usize];
        registers::add_changes(&tree.overlaid(&self.excerpt)?, [&self.base, tree], keys).map(Some)
    }
}
