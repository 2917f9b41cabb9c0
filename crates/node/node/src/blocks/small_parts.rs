//! Keeps cached the small parts of a large state, since [calls weigh no disk for them](Residence).
//!
//! They share files with the large parts, so the kernel keeps them only if they are read again and again.

use std::time::Duration;
use stepwise_engine::{Fault, State, weight::Residence};
use stepwise_state::{Range, Tree};

/// The pause between two readings of all of them.
pub const PAUSE: Duration = Duration::from_secs(60);

/// What is left of one reading: for each run of keys, its range, what they start with, and the key to go on from.
#[derive(Default)]
pub struct Reading(Vec<(Range, Vec<u8>, Vec<u8>)>);

impl Reading {
    pub fn of(state: &State) -> Result<Self, Fault> {
        let Residence { kept, .. } = state.residence()?;
        let mut runs = Vec::new();
        for (range, prefixes) in kept.into_iter().map(|part| part.keys()) {
            runs.extend(prefixes.into_iter().map(|prefix| (range, prefix.clone(), prefix)));
        }
        Ok(Self(runs))
    }

    pub fn is_done(&self) -> bool {
        self.0.is_empty()
    }

    /// Reads about so many more bytes.
    pub fn advance(mut self, tree: &Tree, mut bytes: u64) -> Result<Self, Fault> {
        let Some((range, prefix, from)) = self.0.pop() else { return Ok(self) };
        tree.scan(range, &from, |key, value| {
            if !key.starts_with(&prefix) {
                return Ok::<_, Fault>(false);
            }
            if bytes == 0 {
                self.0.push((range, prefix.clone(), key.to_vec()));
                return Ok(false);
            }
            bytes = bytes.saturating_sub((key.len() + value.len()) as u64);
            Ok(true)
        })?;
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::Arc;
    use stepwise_state::{MemDisk, Store};

    #[test]
    fn a_reading_goes_on_where_it_stopped_and_ends_with_its_part() {
        let cells = (1..=2).flat_map(|register| (0..10).map(move |key| (vec![register, key], Some(vec![1]))));
        let store = Store::create(Arc::new(MemDisk::new())).unwrap();
        let tree = store.empty().apply(Range::Cells, cells.collect()).unwrap();
        let (mut reading, mut stops) = (Reading(vec![(Range::Cells, vec![1], vec![1])]), Vec::new());
        while !reading.is_done() {
            reading = reading.advance(&tree, 12).unwrap();
            stops.extend(reading.0.iter().map(|(.., from)| from.clone()));
        }
        assert_eq!(stops, [[1, 4], [1, 8]]);
    }
}
