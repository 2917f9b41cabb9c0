//! Timing a download of the state on a sample, before anything is given up for it.

use super::{Peers, Transfer, intake::Sink};
use crate::{Data, Error, Result};
use parking_lot::Mutex;
use std::{pin::pin, time::Duration};
use stepwise_state::Importer;

/// The sample is held in memory, and the node does nothing else meanwhile.
const SAMPLE_BYTES: u64 = 128 << 20;
const SAMPLE_TIME: Duration = Duration::from_secs(4);

/// The chunks that are then on their way would share the cores with the next block, so it waits this long for them.
const SETTLING_TIME: Duration = Duration::from_secs(8);

impl Peers {
    /// About how long [`Peers::sync`] would take now. It fails with [`Error::Retry`] unless over a third of the peers give a later state.
    ///
    /// It errs on the long side: connections speed up as they are used, and what the node holds is not fetched.
    pub async fn time_sync(&self, data: &Data) -> Result<Duration> {
        let (Some(state), Some(store)) = (data.state(), data.store()) else {
            return Err(Error::Refused("the node has no state yet".into()));
        };
        if !self.honestly_offer_state_from(state.height() + 1).await {
            return Err(Error::Retry("too few peers offer a later state".into()));
        }
        let lease = self.lease(None, state.height() + 1).await?;
        // The first round trips only learn the tree's shape, so the rate counts from the first bytes.
        let (start, seen) = (self.host().elapsed(), Mutex::new((None, None)));
        let note = |transfer: Transfer| {
            if transfer.done_bytes > 0 {
                let (first, last) = &mut *seen.lock();
                first.get_or_insert(self.host().elapsed());
                *last = Some(transfer);
            }
            transfer.done_bytes < SAMPLE_BYTES && self.host().elapsed() < start + SAMPLE_TIME
        };
        let importer = Importer::new(store.empty(), lease.offer.roots);
        let mut sample = pin!(self.import_while(&lease, importer, Sink::Memory, &note));
        let has_ended = self.host().timeout(SAMPLE_TIME, &mut sample).await.transpose()?.is_some();
        let (Some(first), Some(Transfer { done_bytes, total_bytes, .. })) = *seen.lock() else {
            return Err(Error::Retry("the peers gave none of their state in time".into()));
        };
        let flowing = self.host().elapsed().saturating_sub(first).as_millis() as u64;
        if !has_ended {
            self.host().timeout(SETTLING_TIME, sample).await;
        }
        Ok(first.saturating_sub(start)
            + Duration::from_millis(flowing.saturating_mul(total_bytes) / done_bytes))
    }
}
