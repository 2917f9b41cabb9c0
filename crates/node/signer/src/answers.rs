//! What the other validators have answered to one roll call.

use crate::Joins;
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;
use stepwise_types::PublicKey;

/// How far a validator's answer can be relied on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Standing {
    /// Its witness holds no mark for this term.
    Unmarked,
    /// It has a new mark, and the chain has yet to pass the views in which an earlier one may have voted. Or its
    /// mark rests on a word that too few answers have checked.
    Joining,
    /// Its mark shows votes for which it holds no certificates, so its disk is old.
    Behind,
    /// It holds certificates that reach all its votes.
    Informed,
}

/// A validator's answer to a nonce of this run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Answer {
    /// Its standing, by the certificates that came with the answer.
    pub standing: Standing,
    /// The join number of its mark.
    pub number: u32,
    /// The caller's join number, as its witness holds it.
    pub acknowledged: u32,
}

impl Answer {
    /// That of a validator which can show no mark.
    pub const UNMARKED: Self = Self { standing: Standing::Unmarked, number: 0, acknowledged: 0 };
}

#[derive(Default)]
pub struct Answers(pub BTreeMap<PublicKey, Answer>);

impl Answers {
    /// Counts those of at least this standing that acknowledge our `number`, unless their mark is void.
    pub fn count(&self, least: Standing, number: u32, joins: &Joins) -> usize {
        let counts = |(peer, answer): &(&PublicKey, &Answer)| {
            answer.standing >= least && answer.acknowledged >= number && answer.number >= joins.number(peer)
        };
        self.0.iter().filter(counts).count()
    }
}
