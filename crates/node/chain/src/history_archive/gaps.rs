//! The blocks that an archive lacks, and that its node cannot give it.

use super::file::Span;
use crate::{Data, Result};
use std::{ops::Range, sync::atomic::Ordering::Relaxed};
use stepwise_types::Height;

impl Data {
    /// The archive's gaps, from the first block that it ever held to the next that it awaits from this node.
    pub(crate) fn archive_gaps(&self) -> Result<Vec<Range<Height>>> {
        let Some(archive) = self.history_archive() else { return Ok(Vec::new()) };
        let end = self.history().kept_from();
        let ends = [archive.around(0)?[1], archive.around(Height::MAX)?[0]];
        // One damaged file must not keep every gap open.
        let first = |span: Span| archive.open(span).map_or(span.first, |it| it.index.archive_first.max(1));
        let mut next = ends.into_iter().flatten().map(first).fold(archive.0.began.load(Relaxed), Height::min);
        let mut gaps = Vec::new();
        for (&first, &last) in archive.0.spans.lock().iter().flatten() {
            gaps.extend(Some(next..first.min(end)).filter(|gap| !gap.is_empty()));
            next = next.max(last + 1);
        }
        gaps.extend(Some(next..end).filter(|gap| !gap.is_empty()));
        archive.0.gap_blocks.store(gaps.iter().map(|gap| gap.end - gap.start).sum(), Relaxed);
        Ok(gaps)
    }

    /// The blocks that were last found to be in gaps of the node's archive, if it has one.
    pub fn archive_gap_blocks(&self) -> Option<u64> {
        self.history_archive().map(|archive| archive.0.gap_blocks.load(Relaxed))
    }
}
