//! A member's share follows its usual volume. Every node learns that from the same finalized blocks.

use crate::entry::cost;
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;
use stepwise_types::{PublicKey, Transaction};

/// The usual volume is a mean over about so many blocks.
const MEMORY_BLOCKS: u64 = 32;

/// A block with room to spare counts so many times as much as a full one. So a flood hardly raises its member's share,
/// and yet a chain that is always nearly full still learns.
const CALM: u64 = 64;

/// The mean is over this many blocks at least, so that the first ones of a new chain decide little.
const LEAST_BLOCKS: u64 = 4;

/// A share has room for this many standard deviations of calls that come at random.
const DEVIATIONS: u64 = 3;

/// What one block holds.
#[derive(Default)]
pub struct Volume {
    /// The signer and cost of each transaction.
    calls: Vec<(PublicKey, u64)>,
    /// The common calls that it had time for, or 0 if that is not known.
    pub(crate) planned: usize,
}

impl Volume {
    /// The blocks before a start that are worth recalling.
    pub const RECALLED_BLOCKS: usize = MEMORY_BLOCKS as usize;

    /// That of a block with these transactions.
    pub fn of<'a>(transactions: impl IntoIterator<Item = &'a Transaction>) -> Self {
        Self { calls: transactions.into_iter().map(|it| (it.signer, cost(it))).collect(), planned: 0 }
    }

    /// The same, in a block that had time for so many common calls.
    pub fn planned_for(self, planned: usize) -> Self {
        Self { planned, ..self }
    }

    /// How many transactions the block has.
    pub fn calls(&self) -> usize {
        self.calls.len()
    }

    pub(crate) fn cost(&self) -> u64 {
        self.calls.iter().map(|(_, cost)| cost).sum()
    }
}

/// Sums over recent blocks, in which older ones count for less and less.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Shares {
    /// For each member, the sum of its calls' costs, and that of their squares.
    costs: BTreeMap<PublicKey, [u64; 2]>,
    total: u64,
    blocks: u64,
    /// What every member has beside its usual volume.
    even: u64,
}

impl Shares {
    /// Takes in a block. An empty one says nothing about who sends how much.
    pub fn learn(&mut self, volume: &Volume, is_full: bool) {
        if volume.calls.is_empty() {
            return;
        }
        let counts = if is_full { 1 } else { CALM };
        let faded = |sum: u64| sum - (sum * counts).div_ceil(CALM * MEMORY_BLOCKS);
        self.costs.retain(|_, sums| {
            *sums = sums.map(faded);
            sums[0] > 0
        });
        for (member, cost) in &volume.calls {
            let [sum, squares] = self.costs.entry(*member).or_default();
            *sum += counts * cost;
            *squares += counts * cost * cost;
        }
        (self.total, self.blocks) =
            (self.costs.values().map(|[sum, _]| sum).sum(), faded(self.blocks) + counts);
    }

    /// Divides a quarter of the usual volume evenly, and no less than a sixteenth of a `block`.
    pub fn divide(&mut self, block: u64, members: usize) {
        self.even = (self.mean(self.total) / 4).max(block / 16).div_ceil(members.max(1) as u64);
    }

    fn mean(&self, sum: u64) -> u64 {
        sum / self.blocks.max(CALM * LEAST_BLOCKS)
    }

    /// The cost that a member may run in a block before any other gets more than its own share.
    pub fn of(&self, member: &PublicKey) -> u64 {
        let [usual, variance] = self.costs.get(member).unwrap_or(&[0; 2]).map(|sum| self.mean(sum));
        usual + DEVIATIONS * variance.isqrt() + self.even
    }

    /// The members that have had calls in recent blocks.
    pub fn known(&self) -> impl Iterator<Item = &PublicKey> {
        self.costs.keys()
    }
}
