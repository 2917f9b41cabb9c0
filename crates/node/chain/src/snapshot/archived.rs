//! A migration's blocks, which releases up to 0.8.0 kept in the folder of the snapshot before it.

use super::Snapshot;
use crate::{Disks, Error, History, Result};
use serde::Serialize;
use stepwise_types::{Height, receipts_hash};

/// What an archive holds of its migration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Archived {
    /// H.
    pub first: Height,
    /// The last block, which is H-1 if there is none.
    pub last: Height,
    /// Whether that block is sealed, and at or after F.
    pub is_complete: bool,
}

/// Whether the history of a snapshot at `height` goes on beyond it for another reason than to reach a seal.
pub(crate) fn holds_migration(history: &History, height: Height) -> Result<bool> {
    let last = history.last().unwrap_or(0);
    let sealed = history.sealed_from(height)?.map(|it| it.header.height);
    Ok(last > height && (history.first().is_none_or(|first| first > height) || sealed != Some(last)))
}

impl Snapshot {
    /// Checks that each block after the state is whole, and follows the one before. Gives nothing for a folder that
    /// is no archive.
    pub fn check_archive(&self) -> Result<Option<Archived>> {
        let (first, last) = (self.state.height() + 1, self.history.last().unwrap_or(0));
        let files = Disks::existing(&self.dir).history.list()?;
        // Any other snapshot ends in its seal. These two are folders whose later headers have been cut off.
        let is_unsealed = first > 1 && self.finality.is_none();
        let has_only_bodies = last < first && files.contains(&format!("bodies-{first:020}.log"));
        if !holds_migration(&self.history, first - 1)? && !is_unsealed && !has_only_bodies {
            return Ok(None);
        }
        let (mut parent, mut is_complete) = (self.state.header().hash(), false);
        for height in first..=last {
            let damaged = |what| Error::Damaged(format!("the archive's block {height} {what}"));
            let (header, seal, receipts) = self.history.result(height)?;
            let body = self.history.block(height)?.ok_or_else(|| damaged("has no body"))?.body;
            let found = (parent, body.hash(), receipts_hash(&receipts));
            if found != (header.parent, header.body_hash, header.receipts_hash) {
                return Err(damaged("does not match its hashes"));
            }
            (parent, is_complete) = (header.hash(), seal.is_some() && !header.migration.phase.is_open());
        }
        Ok(Some(Archived { first, last, is_complete }))
    }
}
