//! A 202 is a reservation.
//!
//! Each validator has a *part* of every block. It accepts a call only if that part runs all that it has accepted in the
//! blocks of the call's life that honest leaders are sure to build. Blocks nearly always take such calls much sooner, in
//! their turn. So a node *claims* its part only for those that could otherwise no longer be sure to run.

use crate::{
    entry::Entry,
    order::add,
    queue::{BlockSize, Queue},
    shares::part,
};
use std::{sync::Arc, time::Duration};
use stepwise_engine::Checked;
use stepwise_types::{Hash, Height, capacity::STANDARD_TRANSFER};

/// The validators' equal parts add up to so many eighths of a block.
const EQUAL_EIGHTHS: u64 = 5;

/// A block over this is reserved for the nodes that carry more than the others, so that one can carry all.
pub const CARRIED_DIVISOR: u64 = 8;

/// So many faulty leaders in a row are outlived at most. With more, no call of the usual life could be accepted.
const MOST_FAULTY: u64 = 24;

/// A node may be so many blocks behind the leader that it sends to.
const LAG: Height = 2;

/// However few leaders may be faulty, a call does not count on the end of its life: that over this.
const SLACK_DIVISOR: Height = 4;

/// However small a member's share is, so many plain calls count as within it. The room over the divisor is kept for those.
const FEW: u64 = 8;
const PLAIN: u64 = 2 * STANDARD_TRANSFER;
const FEW_CALLS_DIVISOR: u64 = 16;

/// A node claims late calls at once if it has accepted few, and they fit its part over this.
const SMALL_CLAIM_DIVISOR: u64 = 4;

/// With less time left, a call may not reach a leader before its last block is built.
const LEAST_LIFE: Duration = Duration::from_secs(1);

/// With fewer blocks left, a short fault of this node may cost a call its life.
const LEAST_BLOCKS: Height = 5;

/// A member with a call that has waited here for longer reserves no more, so a lasting flood holds no places.
const LONGEST_WAIT: Height = 10;

/// A member's calls are tried once it has more than its share waiting, and so many: the next, and then one in 32.
const TRIED_FROM: u64 = 16;
const TRIED_BITS: u32 = 5;

/// What a client is told about a transaction that the node keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    /// It has a reserved place, and runs before it expires unless this node is lost.
    Accepted,
    /// It runs in its turn, unless it expires first or memory runs out.
    Queued,
}

impl BlockSize {
    /// The weight that each validator may claim in a block.
    pub(crate) fn equal_part(&self) -> u64 {
        self.weight / 8 * EQUAL_EIGHTHS / self.validators.max(1) as u64
    }

    /// The part of a node from which blocks have `carried` so much.
    fn part_of(&self, carried: u64) -> u64 {
        self.equal_part()
            + carried.saturating_sub(self.weight / self.validators.max(1) as u64) / CARRIED_DIVISOR
    }

    /// The weight that all may claim.
    pub(crate) fn reserved(&self) -> u64 {
        self.weight / 8 * EQUAL_EIGHTHS + self.weight / CARRIED_DIVISOR
    }

    /// How many blocks after `height` a call can count on: they have an honest leader that has heard from this node.
    fn sure_blocks(&self, entry: &Entry, height: Height) -> u64 {
        let (validators, blocks) = (self.validators.max(1) as u64, entry.deadline().saturating_sub(height));
        let faulty = ((validators - 1) / 3).min(MOST_FAULTY);
        let lost = blocks / validators * faulty + faulty.min(blocks % validators) + LAG;
        blocks.saturating_sub(lost.max(entry.deadline().saturating_sub(entry.arrival.0) / SLACK_DIVISOR))
    }
}

impl Entry {
    fn answer(&self) -> Answer {
        if self.is_accepted { Answer::Accepted } else { Answer::Queued }
    }
}

impl Queue {
    /// The answer for a transaction that a client has sent here before, if it is still kept.
    pub fn answer(&self, id: &Hash) -> Option<Answer> {
        self.own(id).map(Entry::answer)
    }

    /// Takes the time that has passed since the finalized block. It only orders the calls of different nodes.
    pub fn set_time(&mut self, since_block_ms: u64) {
        self.now = self.now.max((self.height, since_block_ms / 10));
    }

    /// Keeps a client's transaction, if it [has room](Self::has_room). `weigh` tries the call, and is seldom asked to.
    /// After a batch of these, the caller has to [`shed`](Self::shed).
    pub fn insert(&mut self, checked: Arc<Checked>, weigh: impl FnOnce() -> Option<u64>) -> Option<Answer> {
        let id = checked.id();
        if let Some(answer) = self.answer(&id) {
            if !self.has_signature(&checked) {
                self.has_room(&checked.signer).then_some(())?;
                self.change(&id, |entry| entry.spares.push((*checked.signing_key(), checked.signature)));
            }
            return Some(answer);
        }
        self.has_room(&checked.signer).then_some(())?;
        let mut entry = self.new_entry(checked, self.now);
        entry.part = self.size.part_of(self.usually_carried);
        entry.is_accepted = self.has_place(&entry);
        if entry.is_accepted && self.is_picked(&entry) {
            let weight = weigh().unwrap_or(entry.face);
            self.change_member(entry.member, |member| member.note_trial(entry.face, weight));
            entry.is_accepted = self.has_place(&entry);
        }
        if let Some(copy) = self.copies.take(&id) {
            entry.claimants = copy.claimants;
        }
        let answer = entry.answer();
        entry.place = add(&mut self.members[entry.member].came, entry.face) + entry.face;
        self.put(entry);
        Some(answer)
    }

    /// Replaces the answer for a transaction before its client hears it: on a follower with that of the validator which
    /// took it, or for one that has to sleep.
    pub fn overrule(&mut self, id: &Hash, answer: Answer) -> Answer {
        if self.answer(id) != Some(answer) {
            self.change(id, |entry| entry.is_accepted = answer == Answer::Accepted);
        }
        answer
    }

    fn has_place(&self, entry: &Entry) -> bool {
        let (member, life) = (&self.members[entry.member], entry.deadline().saturating_sub(self.height));
        let (blocks, block) = (self.size.sure_blocks(entry, self.height), self.size.weight);
        let room = entry.part.saturating_mul(blocks);
        let (booking, own) = (member.booking(entry.face), member.booking(member.face));
        let booked = self.sums.booked + member.booking(member.held_face) + booking;
        // A burst must fit beside the usual traffic. Its member's calls count extra, so it leaves room for another.
        let spare = part(room, self.spare.clamp(block / 8, block / 8 * 7), block);
        let fits_as_burst = booked + own / 4 <= spare + self.usually_carried;
        let is_usual = own + booking <= part(room, member.share, block);
        // An accepted call would pass its member's queued ones, and push them towards their expiry.
        let longest_wait = if member.queued.is_empty() { LONGEST_WAIT } else { self.size.calm_wait() };
        let fits = match booking <= PLAIN && own < FEW * STANDARD_TRANSFER {
            true => booked <= room,
            false => booked <= room - room / FEW_CALLS_DIVISOR && (fits_as_burst || is_usual),
        };
        fits && member.waited <= longest_wait
            && life >= LEAST_BLOCKS
            && self.size.time.as_millis() * u128::from(life) >= LEAST_LIFE.as_millis()
            && self.may_pin(member)
    }

    /// Whether to try a call. No block has shown the price of a sudden flood, and its sender cannot tell which are tried.
    fn is_picked(&self, entry: &Entry) -> bool {
        let member = &self.members[entry.member];
        let draw = u64::from_le_bytes(entry.checked.id().0.as_chunks().0[0]).wrapping_mul(self.salt | 1);
        member.count >= TRIED_FROM
            && member.charge(member.face) > member.share.min(entry.part)
            && (member.tried.is_none() || draw.leading_zeros() >= TRIED_BITS)
    }

    /// Claims this node's part of the next blocks for as many of the first accepted calls as must run in them, if all
    /// the others are to be sure of their places.
    pub(crate) fn claim(&mut self) {
        let accepted = self.entries.values_mut().filter(|it| it.is_accepted && it.is_awake());
        let mut accepted = Vec::from_iter(accepted.map(|it| (self.members[it.member].booking(it.face), it)));
        accepted.sort_by_key(|(_, entry)| entry.age());
        let (mut sum, mut claimed) = (0, 0);
        for (booking, entry) in &accepted {
            sum += booking;
            let room = entry.part.saturating_mul(self.size.sure_blocks(entry, self.height + LAG));
            claimed = claimed.max(sum.saturating_sub(room).min((LAG + 1) * entry.part));
        }
        // A few calls need not wait that long, behind what their members have sent to other nodes.
        if sum <= (self.size.equal_part() / SMALL_CLAIM_DIVISOR).min(FEW * STANDARD_TRANSFER)
            && self.is_backlogged
        {
            claimed = sum;
        }
        let mut sum = 0;
        for (booking, entry) in accepted {
            entry.is_claimed = add(&mut sum, booking) < claimed;
        }
    }
}
