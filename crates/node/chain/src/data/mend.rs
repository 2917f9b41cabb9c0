//! Giving up what is damaged in a node's data, and nothing else.

use super::{
    Data,
    install::{self, DOWNLOAD, LEFTOVERS, MARKER},
};
use crate::{
    Disks, History, Result,
    disks::{committed_state, wipe},
};
use stepwise_state::Store;

impl Data {
    /// Readies disks on which damage was found for a state sync. No block is removed.
    ///
    /// If the damage shows outside the state, the sync starts from that state, and fetches only what has changed
    /// since. Should it be damaged too, the read that meets that leads here again.
    pub fn mend(disks: &Disks) -> Result<()> {
        let _lock = disks.lock()?;
        disks.keep_reached()?;
        let has_state = install::recover(disks)?;
        let may_reuse = has_state || disks.history.read(MARKER).is_ok_and(|marker| marker == DOWNLOAD);
        let lacks_handovers = install::drop_damaged_handovers(disks)?;
        let stored = Store::open_read_only(disks.state.clone()).ok().filter(|_| has_state);
        let height = stored.and_then(|store| committed_state(&store).ok()).map(|(_, header)| header.height);
        let is_whole = History::mend(&disks.history)?
            .is_some_and(|history| height.is_none_or(|height| history.supports_state_at(height)));
        if may_reuse && (lacks_handovers || !is_whole) {
            return Ok(disks.history.replace(MARKER, DOWNLOAD)?);
        }
        disks.history.replace(MARKER, LEFTOVERS)?;
        wipe(&*disks.state, &[])
    }
}
