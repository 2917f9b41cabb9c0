//! A parked unit that was given to a repair's converters ahead of the block.
//!
//! Parked units are few and scattered, so the result stays in memory, and the block writes it.

use crate::{
    Fault, Unfolded,
    migration::unit::{Note, Pass, Units, Worker, stored},
};
use bytes::Bytes;
use stepwise_state::{Extent, Limit, Range, Rewriter, Tree, Verdict};

pub(super) struct StagedRetry {
    old: Bytes,
    new: Vec<u8>,
    pub weight: u64,
    verdict: Verdict<Note>,
}

impl StagedRetry {
    pub fn take(units: Units<'_>, tree: &Tree, range: Range, key: &[u8]) -> Result<Self, Fault> {
        let (old, mut new) = (stored(tree, range, key)?, Vec::new());
        let (weight, verdict) = units.worker(tree, range)?.item(key, &old, &mut new)?;
        Ok(Self { old, new, weight, verdict })
    }

    /// Whether the retry opens a job.
    pub fn is_large(&self) -> bool {
        matches!(self.verdict, Verdict::Flag(Note::Left(Unfolded::Large)))
    }

    /// Gives what [`Units::pass`] does, for an extent that starts at this unit.
    pub fn pass(
        &self,
        units: Units<'_>,
        tree: &Tree,
        extent: Extent<'_>,
        limit: Limit,
    ) -> Result<Pass, Fault> {
        let adopter =
            || Ok(Adopter { key: extent.from, staged: self, others: units.worker(tree, extent.range)? });
        Units::gather(tree.rewrite(extent, limit, adopter)?)
    }
}

/// Converts any unit but the staged one.
struct Adopter<'a> {
    key: &'a [u8],
    staged: &'a StagedRetry,
    others: Worker<'a>,
}

impl Rewriter for Adopter<'_> {
    type Note = Note;
    type Error = Fault;

    fn item(&mut self, key: &[u8], value: &[u8], out: &mut Vec<u8>) -> Result<(u64, Verdict<Note>), Fault> {
        if key != self.key || value != self.staged.old {
            return self.others.item(key, value, out);
        }
        out.extend(&self.staged.new);
        Ok((self.staged.weight, self.staged.verdict.clone()))
    }
}
