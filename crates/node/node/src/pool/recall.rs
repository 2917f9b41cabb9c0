//! Reads what members usually send from stored blocks, so that their shares outlast an outage.

use stepwise_chain::Data;
use stepwise_pool::Volume;
use stepwise_types::{Height, Transaction};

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
