//! Scratch space for the blocks that a successor keeps beyond its snapshot.

use crate::{Error, folder::Folder};
use std::{path::Path, sync::Arc};
use stepwise_chain::Snapshot;
use stepwise_types::Block;

/// Holds what those blocks sweep, until it is dropped.
pub struct Staging {
    _folder: Folder,
}

impl Staging {
    /// Has `snapshot` stage `blocks` next to the folder `out`, which need not exist yet.
    pub fn beside(out: &Path, snapshot: &mut Snapshot, blocks: &[Arc<Block>]) -> Result<Self, Error> {
        let parent = out.ancestors().skip(1).find(|it| it.is_dir()).unwrap_or(Path::new("."));
        // A byte weighs one unit when it is read, and one when it is written.
        let folder = Folder::scratch(parent, blocks.iter().map(|block| block.header.weight / 2).sum())?;
        snapshot.stage_in(folder.disk("staged")?)?;
        Ok(Self { _folder: folder })
    }
}
