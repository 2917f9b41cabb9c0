//! Logs what validators send to their witnesses.

use super::{Cluster, console::Reception};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use stepwise_signer::{Mark, Past, Place, Witness, WitnessError};
use stepwise_types::PublicKey;

/// A mark that a validator has sent to its witness.
#[derive(Clone, Debug)]
pub struct MarkWrite {
    /// The validator.
    pub owner: PublicKey,
    /// The mark.
    pub mark: Mark,
    /// What the one that it replaces said of the key's votes, and its join number.
    pub replaced: (Past, u32),
    /// Whether that one bore a word, and an operator had in fact spoken to this process.
    pub follows_word: bool,
    /// Whether a seeded run saw the validator vote while this was its latest write.
    pub has_voted: bool,
}

impl Cluster {
    /// The same witness, with every write noted in `mark_writes`.
    pub(super) fn logged(
        &self,
        owner: PublicKey,
        witness: Arc<dyn Witness>,
        reception: Arc<Reception>,
    ) -> Arc<dyn Witness> {
        Arc::new(Logged { owner, witness, reception, writes: self.mark_writes.clone() })
    }
}

struct Logged {
    owner: PublicKey,
    witness: Arc<dyn Witness>,
    reception: Arc<Reception>,
    writes: Arc<Mutex<Vec<MarkWrite>>>,
}

impl Witness for Logged {
    fn read(&self) -> BoxFuture<'_, Result<Option<Mark>, WitnessError>> {
        self.witness.read()
    }

    fn swap<'a>(
        &'a self,
        expected: Option<&'a Mark>,
        new: Option<&'a Mark>,
    ) -> BoxFuture<'a, Result<(), WitnessError>> {
        let follows_word =
            expected.is_some_and(|mark| mark.is_vouched) && self.reception.was_visited.load(Relaxed);
        self.writes.lock().extend(new.cloned().map(|mark| MarkWrite {
            owner: self.owner,
            mark,
            replaced: expected.map_or((Past::Unknown, 0), |it| (it.past, it.number)),
            follows_word,
            has_voted: false,
        }));
        self.witness.swap(expected, new)
    }

    fn recall(&self) -> BoxFuture<'_, Result<Option<Place>, WitnessError>> {
        self.witness.recall()
    }

    fn is_remote(&self) -> bool {
        self.witness.is_remote()
    }

    fn unreleased(&self) -> Option<String> {
        self.witness.unreleased()
    }
}
