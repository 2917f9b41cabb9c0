//! The last block that a home had when this release first took it.
//!
//! Release 0.8.0 compared owners around each untried upgrade that it ran, and this one does not. So a missing comparison
//! means that an earlier release was content without one only up to that block.

use crate::{Disks, Result, read_record, write_record};
use std::path::Path;
use stepwise_state::OsDisk;
use stepwise_types::{Hash, Height};

fn name(chain_id: &Hash) -> String {
    format!("v1-{chain_id}-inherited")
}

/// Writes that block's height into `folder`, unless it is there. It must come before `disks` get another block.
pub fn note_inherited_height(folder: &Path, chain_id: &Hash, disks: &Disks) -> Result<()> {
    if folder.join(name(chain_id)).try_exists()? {
        return Ok(());
    }
    write_record(&OsDisk::create_folder(folder)?, &name(chain_id), &disks.last_height().unwrap_or(0))
}

/// That height. A missing or damaged file covers no block.
pub fn inherited_height(folder: &Path, chain_id: &Hash) -> Height {
    read_record(&OsDisk::new(folder), &name(chain_id)).ok().flatten().unwrap_or(0)
}
