//! The highest sealed block that a node has held, kept when its blocks are discarded.
//!
//! A quorum's tips show how far the chain is only if no validator forgets a block that it has applied.
//! Otherwise a quorum that was restored from one snapshot would find itself up to date.

use crate::{
    Disks, Error, History, Result, Sealed,
    disks::{read_record, write_record},
};

/// The file, in the history's folder.
pub(super) const FILE: &str = "reached";

impl Disks {
    /// The highest sealed block that these disks hold or once held, as far as they can be read.
    pub fn reached(&self) -> Result<Option<Sealed>> {
        let (_, held) = History::survey(&self.history)?;
        Ok(higher(held, self.discarded()?))
    }

    /// What [`Disks::keep_reached`] wrote. A damaged file counts as none: it would be a false answer.
    pub(super) fn discarded(&self) -> Result<Option<Sealed>> {
        match read_record(&*self.history, FILE) {
            Err(Error::Damaged(_)) => Ok(None),
            read => read,
        }
    }

    /// Records [`Disks::reached`] durably, and returns it. Call it before any block is removed.
    pub(super) fn keep_reached(&self) -> Result<Option<Sealed>> {
        let reached = self.reached()?;
        reached.iter().try_for_each(|sealed| write_record(&*self.history, FILE, sealed))?;
        Ok(reached)
    }
}

/// The later of two blocks, and `held` if they are level.
pub(super) fn higher(held: Option<Sealed>, discarded: Option<Sealed>) -> Option<Sealed> {
    discarded.into_iter().chain(held).max_by_key(|sealed| sealed.header.height)
}
