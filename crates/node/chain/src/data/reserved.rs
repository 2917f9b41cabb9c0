//! Keeps the state before a migration through this node's restarts, for a follower that is to archive it.
//!
//! Checking its own copy can take that follower hours. If the copy is damaged, only such a lease still has that state.

use super::{Current, Data, Version, archive};
use crate::{
    Result,
    disks::{read_record, write_record},
    snapshot::is_finished,
};
use stepwise_types::{Header, Height};

/// The height that was last reserved, in the history's folder.
const FILE: &str = "reserved";

/// The height of the state that this node last meant to archive, in the same folder.
const AWAITED: &str = "awaited";

impl Data {
    /// The height of the state that the node is to archive next. It remembers that while it has no state.
    pub(crate) fn next_archive(&self) -> Option<Height> {
        let dir = self.0.archive_dir.as_ref()?;
        if self.state().is_some() {
            return self.before_migration();
        }
        let awaited = read_record(&*self.0.disks.history, AWAITED).ok()?;
        awaited.filter(|height| !is_finished(&archive::folder(dir, *height)))
    }

    /// Has the state at `height` leased once the node reaches it, in place of any that was reserved before.
    pub(crate) fn reserve(&self, height: Height) -> Result<()> {
        let mut leases = self.leases();
        if leases.reserved.replace(height) != Some(height) {
            write_record(&*self.0.disks.history, FILE, &height)?;
        }
        Ok(())
    }

    /// Notes a coming migration, and has the store keep the present state if it is the reserved one. No commit may run meanwhile.
    pub(super) fn keep_if_reserved(&self) -> Result<()> {
        let Some(height) = self.before_migration() else { return Ok(()) };
        if self.0.archive_dir.is_some() && self.leases().awaited.replace(height) != Some(height) {
            write_record(&*self.0.disks.history, AWAITED, &height)?;
        }
        let Current { store, state, mut offered, .. } = self.current()?;
        let version = offered.pop_front().filter(|it| it.header.height == height && state.height() == height);
        let Some(version) = version else { return Ok(()) };
        let mut leases = self.leases();
        if leases.reserved == Some(height) {
            store.keep()?;
            leases.keep(version);
        }
        Ok(())
    }

    /// Takes up what an earlier process has reserved or kept. A record that cannot be read costs only that lease.
    pub(super) fn recall_reserved(&self) -> Result<()> {
        self.leases().reserved = read_record(&*self.0.disks.history, FILE).ok().flatten();
        let Current { store, state, .. } = self.current()?;
        let kept = store.kept().and_then(|(tree, note)| {
            let kept = borsh::from_slice::<Header>(&note).ok().filter(|it| it.height <= state.height())?;
            let (header, seal) = self.0.history.header_and_seal(kept.height).ok()??;
            (header == kept && seal.is_some()).then_some(Version { tree, header, seal })
        });
        match kept {
            Some(version) => self.leases().keep(version),
            None => store.release()?,
        }
        self.keep_if_reserved()
    }
}
