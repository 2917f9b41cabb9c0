//! The outcomes of recent transactions, at 20 bytes each.

use crate::TransactionStatus;
use std::collections::{BTreeMap, VecDeque};
use stepwise_types::{Hash, Height, Outcome, Receipt, limits::EXPIRY_WINDOW};

/// The memory for outcomes, enough for four million. The last expiry window is kept whatever it takes.
pub const OUTCOME_BYTES: usize = 80 << 20;
pub const OUTCOME_COUNT: usize = OUTCOME_BYTES / size_of::<Record>();

/// The size at which a run is closed. The oldest run is forgotten whole.
const RUN_BYTES: usize = 2 << 20;

const SUCCEEDED: u32 = u32::MAX;
const EXPIRED: u32 = u32::MAX - 1;

/// 96 bits of a salted hash of the id. Without the salt, nobody can make two ids share a key.
type Key = [u32; 3];

#[derive(Clone, Copy)]
struct Record {
    key: Key,
    /// Counted from the run's first height.
    height: u32,
    /// `SUCCEEDED`, `EXPIRED`, or an index into the run's errors.
    outcome: u32,
}

/// The outcomes of consecutive blocks, sorted by key.
#[derive(Default)]
struct Run {
    first: Height,
    last: Height,
    records: Vec<Record>,
    errors: Vec<Box<str>>,
    bytes: usize,
}

/// The outcomes of one block.
#[derive(Default)]
pub struct Digest {
    records: Vec<Record>,
    errors: Vec<Box<str>>,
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

    /// Reduces a block's receipts, and the ids that can never run after it, to what is kept.
    pub fn digest(&self, receipts: &[Receipt], expired: &[Hash]) -> Digest {
        let record = |id, outcome| Record { key: key(&self.salt, id), height: 0, outcome };
        let (mut digest, mut seen) = (Digest::default(), BTreeMap::new());
        for receipt in receipts {
            let outcome = match &receipt.outcome {
                Outcome::Succeeded => SUCCEEDED,
                Outcome::Failed(error) => *seen.entry(error).or_insert_with(|| {
                    digest.errors.push(error.as_str().into());
                    digest.errors.len() as u32 - 1
                }),
            };
            digest.records.push(record(&receipt.id, outcome));
        }
        digest.records.extend(expired.iter().map(|id| record(id, EXPIRED)));
        digest.records.sort_unstable_by_key(|record| record.key);
        digest
    }

    /// Adds the next block.
    pub fn add(&mut self, height: Height, Digest { records, errors }: Digest) {
        if records.is_empty() {
            return;
        }
        let is_open = |run: &mut Run| run.bytes < RUN_BYTES && height - run.first < u64::from(u32::MAX);
        let mut run =
            self.runs.pop_back_if(is_open).unwrap_or_else(|| Run { first: height, ..Run::default() });
        run.last = height;
        run.bytes += size_of_val(&*records) + size_of_val(&*errors);
        run.bytes += errors.iter().map(|error| error.len()).sum::<usize>();
        let (offset, earlier_errors) = ((height - run.first) as u32, run.errors.len() as u32);
        run.errors.extend(errors);
        run.records.reserve_exact(records.len());
        run.records.extend(records.into_iter().map(|Record { key, outcome, .. }| Record {
            key,
            height: offset,
            outcome: if outcome < EXPIRED { earlier_errors + outcome } else { outcome },
        }));
        // The stable sort merges the two parts that are already in order.
        run.records.sort_by_key(|record| record.key);
        self.runs.push_back(run);

        while self.runs.iter().map(|run| run.bytes).sum::<usize>() > self.max_bytes
            && self.runs.pop_front_if(|run| run.last + EXPIRY_WINDOW < height).is_some()
        {}
    }

    pub fn get(&self, id: &Hash) -> Option<TransactionStatus> {
        let key = key(&self.salt, id);
        self.runs.iter().rev().find_map(|run| {
            let record = run.records[run.records.binary_search_by_key(&key, |record| record.key).ok()?];
            let height = run.first + u64::from(record.height);
            Some(match record.outcome {
                SUCCEEDED => TransactionStatus::Succeeded { height },
                EXPIRED => TransactionStatus::Expired,
                error => TransactionStatus::Failed { height, error: run.errors[error as usize].to_string() },
            })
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
            outcomes.add(height, outcomes.digest(&receipts, &[id(height, 1000)]));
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
