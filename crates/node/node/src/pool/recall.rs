//! Reads what members usually send from the stored blocks, so that their shares outlast a restart.

use super::owner::block_size;
use stepwise_chain::Data;
use stepwise_engine::State;
use stepwise_pool::Volume;
use stepwise_types::Transaction;

/// A start waits for this, so it looks at so many headers at most, and reads no further block past this size.
const SEARCHED_BLOCKS: usize = 1024;
const RECALLED_BYTES: usize = 32 << 20;

/// The volumes of the last calm blocks up to this state, oldest first. It stops at one that it cannot read.
pub fn recall_volumes(data: &Data, state: &State) -> Vec<Volume> {
    let (history, size, mut volumes, mut bytes) = (data.history(), block_size(state), Vec::new(), 0);
    for height in (1..=state.height()).rev().take(SEARCHED_BLOCKS) {
        let Ok(Some(header)) = history.header(height) else { break };
        if header.weight == 0 || header.sweep_steps == 0 && size.is_full(header.weight) {
            continue;
        }
        let Ok(Some(block)) = history.block(height) else { break };
        bytes += block.body.transactions.iter().map(Transaction::encoded_size).sum::<usize>();
        let volume = Volume::of_stored(&block.body.transactions);
        volumes.extend((volume.weight() > 0 && !size.is_full(volume.weight())).then_some(volume));
        if volumes.len() == Volume::RECALLED_BLOCKS || bytes >= RECALLED_BYTES {
            break;
        }
    }
    volumes.reverse();
    volumes
}
