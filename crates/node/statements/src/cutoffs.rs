//! Remembers where each time has divided the blocks in an answer, since stamps can go back once clocks are corrected.

use crate::{Index, Result, refuse, runs::Coverage};
use borsh::{BorshDeserialize, BorshSerialize};
use fjall::{Guard, PersistMode};
use stepwise_types::{Hash, Height, api::Cause, encode};

const CUTOFFS: &[u8] = b"ends";

/// The times that were answered as lying just before one block. Its key has the latest.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
struct Cutoff {
    earliest_ms: u64,
    latest_ms: u64,
    next: (Height, Hash),
}

impl Index {
    /// Records that `next` is the first block after a time. It refuses if an answer has named another that is still the chain's.
    pub(crate) fn hold_cutoff(&self, coverage: &Coverage, time_ms: u64, next: (Height, Hash)) -> Result<()> {
        let _alone = self.cutoffs.lock();
        let earlier = read(self.blocks.range(key(0)..key(time_ms)).next_back())?;
        let later = read(self.blocks.range(key(time_ms)..=key(u64::MAX)).next())?;
        let mut cutoff = Cutoff { earliest_ms: time_ms, latest_ms: time_ms, next };
        if let Some(Cutoff { next: given @ (height, hash), .. }) =
            later.filter(|it| it.earliest_ms <= time_ms)
        {
            if given == next {
                return Ok(());
            }
            if height < next.0 && self.stamp(coverage.at(height)?.id, height)?.hash == hash {
                let detail = format!(
                    "the blocks' stamps have passed that time twice: after block {}, as an earlier answer said, and after block {}, \
                     once the clocks were corrected. Give a height",
                    height - 1,
                    next.0 - 1
                );
                return refuse(Cause::Malformed, detail);
            }
        }
        // Neighbours before the same block are joined, so readers cannot make more records than there are blocks.
        let mut batch = self.database.batch().durability(Some(PersistMode::SyncData));
        if let Some(earlier) = earlier.filter(|it| it.next == next) {
            cutoff.earliest_ms = earlier.earliest_ms;
            batch.remove(&self.blocks, key(earlier.latest_ms));
        }
        cutoff.latest_ms = later.filter(|it| it.next == next).map_or(time_ms, |it| it.latest_ms);
        batch.insert(&self.blocks, key(cutoff.latest_ms), encode(&cutoff));
        Ok(batch.commit()?)
    }
}

fn key(time_ms: u64) -> Vec<u8> {
    [CUTOFFS, &time_ms.to_be_bytes()].concat()
}

fn read(record: Option<Guard>) -> Result<Option<Cutoff>> {
    record.map(|record| Ok(borsh::from_slice(&record.value()?)?)).transpose()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cutoff_is_pinned() {
        let cutoff = Cutoff { earliest_ms: 1, latest_ms: 2, next: (3, Hash([4; 32])) };
        assert_eq!(key(2), b"ends\0\0\0\0\0\0\0\x02");
        assert_eq!(encode(&cutoff), encode(&([1u64, 2, 3], [4u8; 32])));
    }
}
