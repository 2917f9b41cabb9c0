//! The folders in which releases up to 0.8.0 kept a migration's blocks after its snapshot. They may be the only copy.

use super::{folder, heights, history_of};
use crate::{Epochs, Error, Handover, History, Result, snapshot::holds_migration};
use std::path::Path;
use stepwise_types::Height;

/// Lets `history` fall back on those in `dir` that are of its chain. One may hold blocks that a recovery gave up.
pub fn attach(dir: &Path, history: &History, epochs: &Epochs) -> Result<()> {
    let mut attached = Vec::new();
    for height in heights(dir)? {
        let Some(kept) = unless_damaged(height, history_of(&folder(dir, height)))? else { continue };
        if unless_damaged(height, holds_migration(&kept, height))? != Some(true) {
            continue;
        }
        if belongs(height, &kept, history, epochs)? {
            attached.push(kept);
        } else {
            tracing::warn!(height, "an archive is not served: its blocks are not known to be this chain's");
        }
    }
    history.attach(attached);
    Ok(())
}

/// Whether the node's own blocks, or else a seal, show that a folder's last block is on its chain.
fn belongs(start: Height, kept: &History, history: &History, epochs: &Epochs) -> Result<bool> {
    let archived = |height| unless_damaged(start, kept.header_and_seal(height)).map(Option::flatten);
    let heights = kept.heights();
    let Some(last) = heights.clone().next_back() else { return Ok(false) };
    let shared = last.min(history.last().unwrap_or(0));
    match (history.own_header(shared)?, archived(shared)?) {
        (Some(ours), Some((theirs, _))) if ours != theirs => return Ok(false),
        (Some(_), Some(_)) if shared == last => return Ok(true),
        _ => {}
    }
    for height in heights.rev() {
        if let Some((header, Some(seal))) = archived(height)? {
            let mut recoveries = epochs.handovers().filter_map(Handover::recovery);
            let is_fenced = recoveries.any(|signed| (height..last).contains(&signed.recovery.end()));
            return Ok(!is_fenced && epochs.verify(&header, &seal));
        }
    }
    Ok(false)
}

/// No state needs such a folder and no peer can replace one, so its damage is no reason to halt.
fn unless_damaged<T>(start: Height, read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(Error::Damaged(reason)) => {
            tracing::error!(start, "an archive is damaged, so an audit may need another: {reason}");
            Ok(None)
        }
        read => read.map(Some),
    }
}
