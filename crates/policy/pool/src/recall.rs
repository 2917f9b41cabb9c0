//! Shares outlast a restart. Stored blocks show them, but not which blocks were full. So in an overload a node keeps a record.

use crate::{
    queue::Queue,
    shares::{Shares, Volume},
};
use stepwise_types::{Hash, Height, encode};

/// A record stands for so many blocks, which may all be full.
const RECORD_BLOCKS: Height = 8;

impl Queue {
    /// A new record of the shares for the node to store, if one is due after the last block.
    pub fn record(&mut self) -> Option<Vec<u8>> {
        if !self.is_crowded || self.recorded_at.is_some_and(|at| self.height <= at + RECORD_BLOCKS) {
            return None;
        }
        self.recorded_at = Some(self.height);
        let content = encode(&(self.height, &self.shares));
        Some([&Hash::of(&content).0[..], &content].concat())
    }

    /// Learns the shares afresh from the stored `blocks` up to `last`, oldest first. The latest `record` replaces those
    /// that it stands for, unless it is damaged or older than any block worth recalling.
    pub fn recall(&mut self, last: Height, blocks: &[Volume], record: &[u8]) {
        let recent = decode(record)
            .map(|(height, shares)| (last.saturating_sub(height + RECORD_BLOCKS) as usize, shares))
            .filter(|(calm, _)| *calm < Volume::RECALLED_BLOCKS);
        if recent.is_some() || !blocks.is_empty() {
            let calm;
            (calm, self.shares) = recent.unwrap_or((blocks.len(), Shares::default()));
            blocks[blocks.len().saturating_sub(calm)..]
                .iter()
                .for_each(|volume| self.shares.learn(volume, false));
            self.expect(self.size);
        }
    }
}

fn decode(record: &[u8]) -> Option<(Height, Shares)> {
    let (hash, content) = record.split_first_chunk()?;
    (Hash::of(content).0 == *hash).then(|| borsh::from_slice(content).ok())?
}
