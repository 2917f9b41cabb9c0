//! Files that end on an abandoned branch, and the final blocks in them.

use super::{
    HistoryArchive, Run,
    file::{File, Span},
};
use crate::{Epochs, Error, Result};
use std::collections::BTreeMap;
use stepwise_types::{Genesis, Height};

impl HistoryArchive {
    /// What the recoveries of `epochs` kept of the files that they cut in two, unless that is a file already.
    pub(super) fn kept_parts(&self, epochs: &Epochs) -> Result<Vec<Run>> {
        let mut cuts = BTreeMap::new();
        let recoveries = epochs.handovers().filter_map(|it| Some(&it.recovery()?.recovery));
        for recovery in recoveries.filter(|it| it.may_lose_payments) {
            let cut = recovery.last.height + recovery.kept.len() as Height;
            for height in recovery.last.height..=cut {
                let span = self.around(height)?[0].filter(|span| span.last > height);
                cuts.extend(span.map(|span| (span, height)));
            }
        }
        let parts = cuts.into_iter().map(|(span, cut)| self.kept_part(span, cut, epochs));
        // One damaged file must not keep every gap open.
        parts.filter(|part| !matches!(part, Err(Error::Damaged(_)))).filter_map(Result::transpose).collect()
    }

    /// Leaves the handovers of `epochs` for readers, if they include a loss and do not support the last file.
    pub(super) fn mark_abandoned_end(&self, epochs: &Epochs, genesis: &Genesis) -> Result<()> {
        let is_unsupported = |last: &File| last.check_last_seal(self.objects(), epochs).is_err();
        if !epochs.losses().is_empty() && self.last_file().is_ok_and(|last| is_unsupported(&last)) {
            self.add_chain(&Vec::from_iter(epochs.handovers()), genesis)?;
        }
        Ok(())
    }

    fn kept_part(&self, span: Span, cut: Height, epochs: &Epochs) -> Result<Option<Run>> {
        let file = self.open(span)?;
        let is_final = |height: &Height| {
            let entry = file.entry(*height);
            entry.seal.as_ref().is_some_and(|seal| epochs.verify(&entry.header, seal))
        };
        if is_final(&span.last) {
            return Ok(None);
        }
        let is_new = |&last: &Height| File::open(self.objects(), Span { last, ..span }).is_err();
        let last = (span.first..=cut).rfind(is_final).filter(is_new);
        last.map(|last| Run::copy(self.objects(), &file, last)).transpose()
    }
}
