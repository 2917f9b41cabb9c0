//! The buffers in which a thread works on a group of nodes.
//!
//! Memory from the allocator has usually left the processor's caches. These stay there.

use std::cell::Cell;

use super::fetch::Fetched;
use crate::{format::Levels, store::rehash::Rehash};

/// A desk that huge values have made larger than this is not kept.
const KEPT_BYTES: usize = 8 << 20;

/// One thread's buffers. Each user clears what it needs.
#[derive(Default)]
pub struct Desk {
    /// The pages that were read.
    pub fetched: Fetched,
    /// New pages or branches, end to end.
    pub made: Vec<u8>,
    /// One new patch.
    pub patch: Vec<u8>,
    /// The revised branches' hashes.
    pub rehash: Rehash,
    /// Those of one new branch.
    pub levels: Levels,
}

thread_local! {
    static DESK: Cell<Option<Box<Desk>>> = const { Cell::new(None) };
}

impl Desk {
    /// Lends this thread's desk, or a new one if that is in use.
    pub fn with<T>(work: impl FnOnce(&mut Self) -> T) -> T {
        let mut desk = DESK.take().unwrap_or_default();
        let result = work(&mut desk);
        DESK.set(Some(desk).filter(|desk| desk.fetched.capacity() + desk.made.capacity() <= KEPT_BYTES));
        result
    }
}
