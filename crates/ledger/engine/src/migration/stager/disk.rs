//! How the stager gives way on a disk that runs short, and what it says of one that fails.
//!
//! Its work holds more than its own files: every base keeps the files of a whole commit, however far the sweep has come since.

use super::{Shared, Stager, Worked, work::Work};
use crate::{
    Fault, State,
    migration::room::{LEFT_BYTES, ledger_bytes},
};
use std::{
    ops::RangeInclusive,
    sync::{Arc, atomic::Ordering::Relaxed},
};
use stepwise_types::{Height, limits::most_rewritten_bytes};

/// Even for a block that waits, it leaves this part of the ledger's size free, within these bounds. The history and the
/// votes are on the same disk.
const FLOOR_PART: u64 = 16;
const FLOOR_BYTES: RangeInclusive<u64> = LEFT_BYTES..=128 << 20;

/// Failures of a stager that has got no further since the first of them.
#[derive(Clone, Debug)]
pub struct Trouble {
    /// The latest.
    pub fault: String,
    /// The number of heights at which it has failed.
    pub blocks: u64,
    last_height: Height,
    /// What it had saved at the first.
    saved_bytes: u64,
}

impl Stager {
    /// Has it leave room before H for a copy of the whole state, which the node makes at H.
    pub fn leave_room_for_copy(&self) {
        self.0.leaves_room_for_copy.store(true, Relaxed);
    }

    /// Why it gets no further, if it fails.
    pub fn trouble(&self) -> Option<Trouble> {
        self.0.trouble.lock().clone()
    }

    /// Whether a block that converted for itself would meet its `fault` too. It may try the disk to tell.
    pub fn would_fail_blocks(&self, fault: &Fault) -> bool {
        match fault {
            Fault::Store(stepwise_state::Fault::Disk(_)) => !self.0.store.takes_writes(),
            _ => fault.is_of_disk(),
        }
    }
}

impl Shared {
    /// Frees what it can if the disk is short, and says whether a piece may be written. It gives up all its work rather than
    /// let old files take the room of the next block's chunk.
    pub(super) fn make_room(&self, state: &State, work: &mut Option<Work>) -> Result<bool, Fault> {
        let (store, ledger) = (&self.store, ledger_bytes(state.tree()));
        let floor = (ledger / FLOOR_PART).clamp(*FLOOR_BYTES.start(), *FLOOR_BYTES.end());
        let chunk = most_rewritten_bytes(ledger);
        let mut free = store.free_bytes()?;
        if free >= floor + chunk {
            return Ok(true);
        }
        if free < floor {
            free = store.reclaim()?;
        }
        // What is staged takes the place of that chunk.
        let (held, staged) = (store.held_bytes(), self.shelf.published.load().bytes());
        if held > 0 && free < floor || held > chunk && free + staged < floor + chunk {
            *work = None;
            self.shelf.origin.store(None);
            self.shelf.clear();
            store.forget_saved()?;
            free = store.reclaim()?;
        }
        Ok(free >= floor)
    }

    /// Takes in how a piece at this height went.
    pub(super) fn note_outcome(&self, height: Height, worked: &Result<Worked, Fault>) {
        let (mut trouble, saved_bytes) = (self.trouble.lock(), self.shelf.saved.load().bytes());
        match worked {
            // Behind a trial it rests without having tried again.
            Ok(Worked::Idle) if self.tried.load().is_none() => *trouble = None,
            Ok(_) => drop(trouble.take_if(|it| saved_bytes > it.saved_bytes)),
            Err(fault) => {
                let first = Trouble { fault: fault.to_string(), blocks: 1, last_height: height, saved_bytes };
                let earlier = trouble.take().unwrap_or_else(|| first.clone());
                let blocks = earlier.blocks + u64::from(height != earlier.last_height);
                *trouble = Some(Trouble { blocks, saved_bytes: earlier.saved_bytes, ..first });
            }
        }
    }
}

impl super::Shelf {
    pub(super) fn clear(&self) {
        self.published.store(Arc::default());
        self.saved.store(Arc::default());
    }
}
