//! A member's share of a block follows its part of the calm blocks. A full block teaches nothing, so no flood raises one.

use crate::{members::Member, queue::Queue};
use stepwise_engine::weight;
use stepwise_types::{PublicKey, Transaction, capacity::STANDARD_TRANSFER};

/// What is usual is a mean over about so many calm blocks.
const MEMORY_BLOCKS: u64 = 32;

/// A block counts as this much in [`Queue::calm_blocks`], so that the count can fade.
const ONE_BLOCK: u64 = 256;

/// The mean is over this many blocks at least, so that the first ones of a new chain decide little.
const LEAST_BLOCKS: u64 = 4;

/// A share has room for this many standard deviations of transfers that come at random.
const DEVIATIONS: u64 = 3;

/// All members divide a block over this evenly, whatever they have sent.
const EVEN_DIVISOR: u64 = 8;

/// A node that knows no calm block takes each member for one with a block over this. That leaves any likely mix of
/// members in the order of arrival, and still confines a flood.
const UNKNOWN_DIVISOR: u64 = 6;

/// However little blocks hold, the members divide a whole one over this.
const CUT_DIVISOR: u64 = 8;

/// What one block holds.
#[derive(Default)]
pub struct Volume {
    /// The signer, face and weight of each transaction.
    calls: Vec<(PublicKey, u64, u64)>,
    weight: u64,
}

impl Volume {
    /// The calm blocks before a start that are worth recalling.
    pub const RECALLED_BLOCKS: usize = MEMORY_BLOCKS as usize;

    /// That of a block whose transactions had these `weights`, and all whose calls had this `weight`.
    pub fn of<'a>(
        transactions: impl IntoIterator<Item = &'a Transaction>,
        weights: &[u64],
        weight: u64,
    ) -> Self {
        let call = |(it, weight): (&Transaction, &u64)| (it.signer, weight::least_of(it), *weight);
        Self { calls: transactions.into_iter().zip(weights).map(call).collect(), weight }
    }

    /// That of a stored block, which does not say what each transaction weighed.
    pub fn of_stored<'a>(transactions: impl IntoIterator<Item = &'a Transaction>) -> Self {
        let call = |it: &Transaction| (it.signer, weight::least_of(it), weight::least_of(it));
        let calls = Vec::from_iter(transactions.into_iter().map(call));
        Self { weight: calls.iter().map(|(.., weight)| weight).sum(), calls }
    }

    /// The weight of all its calls, scheduled ones too.
    pub fn weight(&self) -> u64 {
        self.weight
    }
}

impl Queue {
    /// Learns the shares afresh from calm stored blocks, oldest first, if there are any.
    pub fn recall(&mut self, blocks: &[Volume]) {
        if blocks.iter().any(|it| !it.calls.is_empty()) {
            self.calm_blocks = 0;
            self.members.all.iter_mut().for_each(|member| member.history = 0);
            blocks.iter().for_each(|volume| self.learn(volume, true));
            self.expect(self.size);
        }
    }

    /// Takes the members' prices from a block, and their usual weights if it `is_calm`. An empty one says nothing.
    pub(crate) fn learn(&mut self, volume: &Volume, is_calm: bool) {
        if volume.calls.is_empty() {
            return;
        }
        let mut sums = Vec::new();
        for (key, face, weight) in &volume.calls {
            let seat = self.members.seat(key);
            sums.resize(self.members.all.len(), (0, 0));
            sums[seat] = (sums[seat].0 + face, sums[seat].1 + weight);
        }
        let faded = |sum: u64| sum - sum.div_ceil(MEMORY_BLOCKS);
        for (member, (face, weight)) in self.members.all.iter_mut().zip(sums) {
            member.note_block(face, weight);
            if is_calm {
                member.history = faded(member.history) + weight;
            }
        }
        self.sums.booked = self.members.all.iter().map(|it| it.booking(it.accepted_face)).sum();
        if is_calm {
            self.calm_blocks = faded(self.calm_blocks) + ONE_BLOCK;
        }
    }

    /// Divides a block among the members.
    ///
    /// The shares of the usual members add up to more than a block, so a backlog that all have in proportion runs in the
    /// order of arrival. But one member gets at most half of the room that the usual traffic leaves.
    ///
    /// Blocks that leave a backlog and are not full have been cut by fuses, so the order divides only what they hold.
    pub(crate) fn divide(&mut self) {
        let (limit, least_blocks) = (self.size.weight, LEAST_BLOCKS * ONE_BLOCK);
        let is_cut = self.is_backlogged && !self.size.is_full(self.held);
        let held = if is_cut { self.held.max(limit / CUT_DIVISOR) } else { limit };
        let usual = |member: &Member| part(member.history, ONE_BLOCK, self.calm_blocks.max(least_blocks));
        let total: u64 = self.members.all.iter().map(usual).sum();
        let share = |usual: u64, block: u64| {
            let share = part(usual, block, total.max(1)).min(usual + block.saturating_sub(total) / 2);
            let even = block / EVEN_DIVISOR / self.size.members.max(1) as u64;
            share + DEVIATIONS * share.isqrt() * STANDARD_TRANSFER.isqrt() + even
        };
        for member in self.members.all.iter_mut().chain([&mut self.members.stranger]) {
            (member.share, member.held_share) = (share(usual(member), limit), share(usual(member), held));
        }
        self.spare = limit.saturating_sub(total);
        self.doubt =
            part(held / UNKNOWN_DIVISOR, least_blocks.saturating_sub(self.calm_blocks), least_blocks);
    }

    /// The weight of a member's calls that a block takes by their age.
    pub(crate) fn share(&self, member: &Member) -> u64 {
        (member.held_share + self.doubt).max(1)
    }
}

/// So many `parts` of a `whole` that has `all` of them.
pub fn part(whole: u64, parts: u64, all: u64) -> u64 {
    u64::try_from(u128::from(whole) * u128::from(parts) / u128::from(all.max(1))).unwrap_or(u64::MAX)
}
