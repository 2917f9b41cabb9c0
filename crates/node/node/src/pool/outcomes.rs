//! The outcomes of recent transactions, at 16 bytes each.

use crate::health::TransactionStatus;
use std::collections::{BTreeMap, VecDeque};
use stepwise_types::{Hash, Height, Outcome, Receipt, limits::EXPIRY_WINDOW};

/// The memory for outcomes, enough for five million. The last expiry window is kept whatever it takes.
pub const OUTCOME_BYTES: usize = 80 << 20;
pub const OUTCOME_COUNT: usize = OUTCOME_BYTES / size_of::<Record>();

/// The size at which a run is closed. The oldest run is forgotten whole.
const RUN_BYTES: usize = 2 << 20;

/// 96 bits of a salted hash of the id. Without the salt, nobody can make two ids share a key.
type Key = [u32; 3];

#[derive(Clone, Copy)]
struct Record {
    key: Key,
    /// An index into the run's statuses. Most of a block's transactions share one.
    status: u32,
}

/// The outcomes of one block or of consecutive ones, sorted by key.
#[derive(Default)]
pub struct Run {
    last: Height,
    records: Vec<Record>,
    statuses: Vec<TransactionStatus>,
    bytes: usize,
}

/// Finds an outcome by id.
pub struct Outcomes {
    salt: [u8; 16],
    max_bytes: usize,
    runs: VecDeque<Run>,
}

impl Outcomes {
    pub fn new(salt: [u8; 16], max_bytes: usize) -> Self {
        Self { salt, max_bytes, runs: VecDeque::new() }
    }

    /// Reduces the receipts of the block at `height`, and the ids that can never run after it, to what is kept.
    pub fn digest(&self, height: Height, receipts: &[Receipt], expired: &[Hash]) -> Run {
        let statuses = vec![TransactionStatus::Expired, TransactionStatus::Succeeded { height }];
        let (mut run, mut errors) = (Run { last: height, statuses, ..Run::default() }, BTreeMap::new());
        run.records.reserve_exact(expired.len() + receipts.len());
        run.records.extend(expired.iter().map(|id| Record { key: key(&self.salt, id), status: 0 }));
        for receipt in receipts {
            let status = match &receipt.outcome {
                Outcome::Succeeded => 1,
                Outcome::Failed(error) => *errors.entry(error).or_insert_with(|| {
                    run.bytes += error.len();
                    run.statuses.push(TransactionStatus::Failed { height, error: error.clone() });
                    run.statuses.len() as u32 - 1
                }),
            };
            run.records.push(Record { key: key(&self.salt, &receipt.id), status });
        }
        run.records.sort_unstable_by_key(|record| record.key);
        run.bytes += size_of_val(&*run.records) + size_of_val(&*run.statuses);
        run
    }

    /// Adds the next block.
    pub fn add(&mut self, block: Run) {
        let height = block.last;
        match self.runs.back_mut().filter(|run| run.bytes < RUN_BYTES) {
            _ if block.records.is_empty() => return,
            None => self.runs.push_back(block),
            Some(run) => {
                let earlier = run.statuses.len() as u32;
                (run.last, run.bytes) = (height, run.bytes + block.bytes);
                run.statuses.extend(block.statuses);
                run.records.reserve_exact(block.records.len());
                run.records
                    .extend(block.records.iter().map(|it| Record { status: earlier + it.status, ..*it }));
                // The stable sort merges the two parts that are already in order.
                run.records.sort_by_key(|record| record.key);
            }
        }
        while self.runs.iter().map(|run| run.bytes).sum::<usize>() > self.max_bytes
            && self.runs.pop_front_if(|run| run.last + EXPIRY_WINDOW < height).is_some()
        {}
    }

    pub fn get(&self, id: &Hash) -> Option<TransactionStatus> {
        let key = key(&self.salt, id);
        self.runs.iter().rev().find_map(|run| {
            let record = run.records[run.records.binary_search_by_key(&key, |record| record.key).ok()?];
            Some(run.statuses[record.status as usize].clone())
        })
    }
}

fn key(salt: &[u8; 16], id: &Hash) -> Key {
    let Hash(digest) = Hash::of_parts(&[salt, &id.0]);
    let (words, _) = digest.as_chunks();
    [0, 1, 2].map(|index| u32::from_le_bytes(words[index]))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(height: Height, index: u64) -> Hash {
        Hash::of_parts(&[&height.to_le_bytes(), &index.to_le_bytes()])
    }

    #[test]
    fn keeps_the_window_and_forgets_what_passes_the_bound() {
        let mut outcomes = Outcomes::new([7; 16], 1 << 20);
        for height in 1..=400 {
            let outcome =
                |index| if index == 3 { Outcome::Failed(format!("no {height}")) } else { Outcome::Succeeded };
            let receipts: Vec<Receipt> = (0..1000)
                .map(|index| Receipt { id: id(height, index), expires: height, outcome: outcome(index) })
                .collect();
            outcomes.add(outcomes.digest(height, &receipts, &[id(height, 1000)]));
        }
        for height in 400 - EXPIRY_WINDOW..=400 {
            let error = format!("no {height}");
            assert_eq!(outcomes.get(&id(height, 0)), Some(TransactionStatus::Succeeded { height }));
            assert_eq!(outcomes.get(&id(height, 3)), Some(TransactionStatus::Failed { height, error }));
            assert_eq!(outcomes.get(&id(height, 1000)), Some(TransactionStatus::Expired));
            assert_eq!(outcomes.get(&id(height, 1001)), None);
        }
        assert_eq!(outcomes.get(&id(1, 0)), None);
    }
}
