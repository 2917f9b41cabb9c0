//! An operator's word, which only a running validator takes.
//!
//! It is signed for one run and lives in that process, so it can neither wait while it becomes untrue nor pass to
//! another home.

use std::collections::BTreeSet;
use stepwise_types::Hash;

/// What an operator can say of a validator.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, borsh::BorshSerialize, borsh::BorshDeserialize,
)]
pub enum Saying {
    /// This home is its latest.
    Latest,
    /// No other witness holds its mark.
    Released,
}

/// The words that a process has been given.
#[derive(Default)]
pub struct Words {
    nonces: BTreeSet<Hash>,
    unused: BTreeSet<Saying>,
}

impl Words {
    /// Takes one, unless it is a replay.
    pub fn hear(&mut self, saying: Saying, nonce: Hash) {
        if self.nonces.insert(nonce) {
            self.unused.insert(saying);
        }
    }

    pub fn has(&self, saying: Saying) -> bool {
        self.unused.contains(&saying)
    }

    pub fn use_up(&mut self, saying: Saying) {
        self.unused.remove(&saying);
    }
}
