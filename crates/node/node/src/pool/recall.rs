//! Keeps what members usually send, so that their shares outlast an outage.

use super::owner::Owner;
use stepwise_chain::Data;
use stepwise_pool::Volume;
use stepwise_types::{Height, Transaction};

/// Holds the record of the shares, in the home. Without it, stored blocks decide.
const SHARES_FILE: &str = "shares";

/// A start waits for this, so it reads no further block past this size.
const RECALLED_BYTES: usize = 32 << 20;

/// The volumes of the blocks up to `last`, oldest first. It stops at one that it cannot read.
pub fn recall_volumes(data: &Data, last: Height) -> Vec<Volume> {
    let (mut volumes, mut bytes) = (Vec::new(), 0);
    for height in (1..=last).rev().take(Volume::RECALLED_BLOCKS) {
        let Some(Ok(Some(block))) = (bytes < RECALLED_BYTES).then(|| data.history().block(height)) else {
            break;
        };
        bytes += block.body.transactions.iter().map(Transaction::encoded_size).sum::<usize>();
        volumes.push(Volume::of(&block.body.transactions));
    }
    volumes.reverse();
    volumes
}

impl Owner {
    /// Stores the shares if that is due, and does not wait for it. A disk that fails here is for the next commit to find.
    pub(super) fn store_shares(&mut self) {
        if let Some(record) = self.queue.record() {
            let home = self.env.storage.home.clone();
            drop(self.env.host.blocking(move || home.replace(SHARES_FILE, &record)));
        }
    }

    /// Learns the shares from what it has stored, and from the `volumes` of the blocks up to `last`.
    pub(super) fn recall_shares(&mut self, last: Height, volumes: &[Volume]) {
        self.queue.recall(last, volumes, &self.env.storage.home.read(SHARES_FILE).unwrap_or_default());
    }
}
