//! The keeper of a mark, and what operators do with one.

use crate::{Mark, Past, Place};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use std::sync::Arc;

/// Why a witness did not do as it was asked.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WitnessError {
    /// It gave no answer, for this reason. A swap may still have happened.
    #[error("{0}")]
    Unreachable(String),
    /// It holds another mark than the caller expected.
    #[error("the witness holds another mark for this key")]
    Conflict,
    /// It has lost the mark that the caller expected, and cannot rule out that another process wrote before that.
    #[error("the witness has lost its mark, as it does in a reboot")]
    Lost,
}

/// Holds one validator's mark on one chain, in memory that no reboot and no disk image preserves.
pub trait Witness: Send + Sync {
    /// The mark. `None` means that nothing is known of the key's votes.
    fn read(&self) -> BoxFuture<'_, Result<Option<Mark>, WitnessError>>;

    /// Atomically stores `new` if the witness holds `expected`. It also succeeds if it holds `new`, so that a call may
    /// be repeated, and if its memory shows that the mark which it has lost was of the same [`crate::Writer`].
    fn swap<'a>(
        &'a self,
        expected: Option<&'a Mark>,
        new: Option<&'a Mark>,
    ) -> BoxFuture<'a, Result<(), WitnessError>>;

    /// A place that its disk says the mark has had. That may be long ago, so it can only speak against a word.
    fn recall(&self) -> BoxFuture<'_, Result<Option<Place>, WitnessError>> {
        Box::pin(async { Ok(None) })
    }

    /// Whether it is another node, so that the mark outlasts a reboot of the validator's machine.
    fn is_remote(&self) -> bool {
        false
    }

    /// Says so, with the remedy, unless an operator has told this process that no other witness holds the mark.
    fn unreleased(&self) -> Option<String> {
        None
    }
}

/// Says that the validator's home is its latest, and that no other witness holds its mark. Its node then makes a mark
/// from the vote record. It does not if the home has never voted, or lacks a vote that is known.
pub async fn vouch(witness: &dyn Witness) -> Result<(), WitnessError> {
    let held = witness.read().await?;
    let vouched = Mark { is_vouched: true, ..held.clone().unwrap_or(Mark::new(Past::Unknown, 0)) };
    witness.swap(held.as_ref(), Some(&vouched)).await
}

/// A witness inside this process, for simulations. It starts empty, and its clones are the same witness.
#[derive(Clone, Debug, Default)]
pub struct MemoryWitness {
    held: Arc<Mutex<Option<Mark>>>,
}

impl MemoryWitness {
    /// The witness of a key that has just been made.
    pub fn with_first_mark() -> Self {
        Self { held: Arc::new(Mutex::new(Some(Mark::first()))) }
    }

    /// What it holds.
    pub fn get(&self) -> Option<Mark> {
        self.held.lock().clone()
    }

    /// Replaces what it holds: with nothing as a reboot does, or with an old mark as a resumed snapshot does.
    pub fn set(&self, mark: Option<Mark>) {
        *self.held.lock() = mark;
    }
}

impl Witness for MemoryWitness {
    fn read(&self) -> BoxFuture<'_, Result<Option<Mark>, WitnessError>> {
        Box::pin(async { Ok(self.get()) })
    }

    fn swap<'a>(
        &'a self,
        expected: Option<&'a Mark>,
        new: Option<&'a Mark>,
    ) -> BoxFuture<'a, Result<(), WitnessError>> {
        Box::pin(async move {
            let mut held = self.held.lock();
            if ![None, expected, new].contains(&held.as_ref()) {
                return Err(WitnessError::Conflict);
            }
            if held.is_none() && expected.is_some() {
                return Err(WitnessError::Lost);
            }
            *held = new.cloned();
            Ok(())
        })
    }
}
