//! Tells the library's proposer where a term ends.
//!
//! A block whose own view did not finalize it becomes final through a descendant, and an epoch's last block has
//! none in its term. So leaders propose that block again, which also gives it a seal of its own. Proposing a
//! block again is always safe, so the height may be a guess that a rival block proves wrong.

use crate::protocol::EPOCH_BLOCKS;
use commonware_consensus::types::{Epoch, EpochInfo, Epocher, FixedEpocher, Height};
use commonware_utils::NZU64;
use std::sync::Arc;

pub const ENDLESS: FixedEpocher = FixedEpocher::new(NZU64!(EPOCH_BLOCKS));

/// Gives the height of the term's last block, once that is known.
pub type LastHeight = Arc<dyn Fn() -> Option<u64> + Send + Sync>;

#[derive(Clone)]
pub struct Ending {
    pub base: u64,
    pub last_height: LastHeight,
}

impl Epocher for Ending {
    fn containing(&self, height: Height) -> Option<EpochInfo> {
        ENDLESS.containing(height)
    }

    fn first(&self, epoch: Epoch) -> Option<Height> {
        ENDLESS.first(epoch)
    }

    fn last(&self, epoch: Epoch) -> Option<Height> {
        let last = (self.last_height)().filter(|last| *last > self.base);
        last.map(|last| Height::new(last - self.base)).or(ENDLESS.last(epoch))
    }
}
