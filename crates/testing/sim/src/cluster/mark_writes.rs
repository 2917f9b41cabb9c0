//! Logs what validators send to their witnesses.

use super::Cluster;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use std::sync::Arc;
use stepwise_signer::{Mark, Witness, WitnessError};
use stepwise_types::PublicKey;

/// A mark that a validator has sent to its witness.
#[derive(Clone, Debug)]
pub struct MarkWrite {
    /// The validator.
    pub owner: PublicKey,
    /// The mark.
    pub mark: Mark,
    /// Whether the one that it replaces bore an operator's word.
    pub follows_word: bool,
    /// Whether a seeded run saw the validator vote while this was its latest write.
    pub has_voted: bool,
}

impl Cluster {
    /// The same witness, with every write noted in `mark_writes`.
    pub(super) fn logged(&self, owner: PublicKey, witness: Arc<dyn Witness>) -> Arc<dyn Witness> {
        Arc::new(Logged { owner, witness, writes: self.mark_writes.clone() })
    }
}

struct Logged {
    owner: PublicKey,
    witness: Arc<dyn Witness>,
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
        let follows_word = expected.is_some_and(|mark| mark.is_vouched);
        self.writes.lock().extend(new.cloned().map(|mark| MarkWrite {
            owner: self.owner,
            mark,
            follows_word,
            has_voted: false,
        }));
        self.witness.swap(expected, new)
    }

    fn is_remote(&self) -> bool {
        self.witness.is_remote()
    }

    fn unreleased(&self) -> Option<String> {
        self.witness.unreleased()
    }
}
