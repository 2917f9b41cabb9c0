//! A node accepts what will run soon, and queues the rest.
//!
//! This is the pool's only prediction. A call is kept either way, so caution here loses nothing.

use crate::{
    entry::{COMMON_COST, Entry, Label},
    queue::{Member, Queue},
};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use stepwise_engine::Checked;
use stepwise_types::{Hash, Height, PublicKey};

/// However small a member's share is, this many common calls count as within it.
const LEAST_CALLS: u64 = 8;

/// What a node has accepted must run in time even if blocks take so many times less than expected.
pub const MARGIN: u64 = 7;

/// With less time left, a call may not reach a leader before its last block is built.
const LEAST_LIFE: Duration = Duration::from_secs(1);

/// With fewer blocks left, one late leader or a short fault of this node may cost a call its life.
const LEAST_BLOCKS: Height = 5;

/// In a backlog, a node promises one in so many of the calls that it can run soon. More would starve the oldest.
const RESERVE_DIVISOR: u64 = 4;

/// All members may claim their allowances at once. A node promises so many blocks more of those than it can run soon.
const BURST_BLOCKS: u64 = 2;

/// A member's calls are tried once it has so many waiting: the next two, and then one in `TRIED_ONE_IN`.
const TRIED_FROM: usize = 16;
const TRIED_ONE_IN: u8 = 32;

/// What a client is told about a transaction that the node keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    /// It will run, unless this node is lost.
    Accepted,
    /// It runs in its member's turn, unless it expires first or memory runs out.
    Queued,
}

impl Queue {
    /// The answer for a transaction that a client has sent here before, if it is still kept.
    pub fn answer(&self, id: &Hash) -> Option<Answer> {
        self.own(id).map(|entry| if entry.is_promised { Answer::Accepted } else { Answer::Queued })
    }

    /// Takes the time that has passed since the finalized block. It only orders the calls of different nodes.
    pub fn set_time(&mut self, since_block_ms: u64) {
        self.now = self.now.max((self.height, since_block_ms / 10));
    }

    /// Keeps a client's transaction, if it [has room](Self::has_room). `weigh` tries the call, and is seldom asked to.
    /// After a batch of these, the caller has to [`shed`](Self::shed).
    pub fn insert(&mut self, checked: Arc<Checked>, weigh: impl FnOnce() -> Option<u64>) -> Option<Answer> {
        let id = checked.id();
        if self.has_signature(&checked) {
            return self.answer(&id);
        } else if !self.has_room(&checked.signer) {
            return None;
        }
        if self.own(&id).is_some() {
            self.change(&id, |entry| entry.spares.push((*checked.signing_key(), checked.signature)));
        } else {
            self.latest += 1;
            let mut entry = Entry::new(checked, self.latest, Label::new(self.now, true));
            entry.load = entry.cost.max(self.tried_load(&entry.checked, weigh));
            entry.uses_reserve = self.is_backlogged();
            let before = self.members.get(&entry.checked.signer).map_or(0, |it| it.load);
            entry.is_modest = before + entry.load <= self.allowance(&entry.checked.signer);
            let runs_soon = self.runs_soon(&entry);
            (entry.is_accepted, entry.is_promised) = (runs_soon, runs_soon && self.can_promise(&entry));
            self.promisable = self.promisable.saturating_sub(u64::from(entry.is_promised) * entry.load);
            if runs_soon {
                self.accept_queued(&entry.checked.signer);
            }
            self.put(entry);
        }
        self.answer(&id)
    }

    /// Replaces a follower's own answer with that of the validator which took the transaction.
    pub fn overrule(&mut self, id: &Hash, answer: Answer) {
        if self.answer(id) != Some(answer) {
            let is_accepted = answer == Answer::Accepted;
            self.change(id, |entry| (entry.is_accepted, entry.is_promised) = (is_accepted, is_accepted));
        }
    }

    /// Promises nothing for a new transaction that has to sleep, before its client is answered. It keeps its place.
    pub fn disclaim(&mut self, id: &Hash) -> Answer {
        self.change(id, |entry| entry.is_promised = false);
        Answer::Queued
    }

    /// The load that it may promise before the next block. A backlog shows only after some blocks, so the reserve is
    /// the limit as soon as a full one leaves more here than the next will take.
    pub(crate) fn promisable_in_slot(&self) -> u64 {
        if self.is_crowded && self.sums.load > self.rate() { self.reserve() } else { u64::MAX }
    }

    fn reserve(&self) -> u64 {
        self.size.soon_blocks() * self.rate() / RESERVE_DIVISOR
    }

    /// Hastens each promised call that two more blocks would leave late, and its member's earlier ones with it.
    pub(crate) fn keep_promises(&mut self) {
        let (mut members, mut ids) = (BTreeSet::new(), Vec::new());
        for entry in self.entries.values().rev().filter(|it| it.is_accepted && !it.is_hastened) {
            if entry.is_promised && entry.is_late(self.height + 2, &self.size) {
                members.insert(entry.checked.signer);
            }
            ids.extend(members.contains(&entry.checked.signer).then(|| entry.checked.id()));
        }
        ids.iter().rev().for_each(|id| self.change(id, Entry::hasten));
    }

    /// Whether a call that should run soon could still be hastened in time if it did not.
    fn can_promise(&self, Entry { checked, load, uses_reserve, is_modest, .. }: &Entry) -> bool {
        // A member's own calls count twice, so none can use up the reserve.
        let own = self.members.get(&checked.signer).map_or(0, |it| it.load) + 2 * (load - COMMON_COST);
        let burst = (self.size.soon_blocks() + BURST_BLOCKS) * self.rate();
        let has_place = match uses_reserve {
            true => self.sums.reserved_load + own < self.reserve(),
            false => !is_modest || self.sums.modest_load + own.min(self.rate()) <= burst,
        };
        checked.expires >= self.height + LEAST_BLOCKS && has_place && self.promisable > 0
    }

    fn runs_soon(&self, Entry { checked, load, .. }: &Entry) -> bool {
        let nothing = Member::default();
        let member = self.members.get(&checked.signer).unwrap_or(&nothing);
        let blocks_left = checked.expires.saturating_sub(self.height);
        // Every other node may be taking the same flood, which no block can have shown yet.
        let safe = self.rate() * blocks_left / MARGIN;
        let soon = self.size.soon_blocks() * self.size.cost();
        // Half of what is safe stays free for members within their share.
        let all_fit = !self.is_crowded && self.sums.load < soon.min(safe / 2);
        !member.is_behind
            && self.size.time.as_millis() * u128::from(blocks_left) >= LEAST_LIFE.as_millis()
            // A member's own calls count twice, so the more it sends, the sooner it is stopped.
            && self.sums.accepted_load + member.load + member.held_load + 2 * (load - COMMON_COST) < safe
            && (all_fit || member.load + load <= self.allowance(&checked.signer))
            && self.may_pin(member)
    }

    /// The cost of a member's calls that run soon whatever others send.
    pub(crate) fn allowance(&self, member: &PublicKey) -> u64 {
        (self.size.soon_blocks() * self.shares.of(member)).max(LEAST_CALLS * COMMON_COST)
    }

    /// An accepted call would overtake its member's queued ones, so those go with it.
    fn accept_queued(&mut self, member: &PublicKey) {
        while let Some(number) = self.members.get(member).and_then(|member| member.queued.first()) {
            self.change(&self.entries[number].checked.id(), |entry| entry.is_accepted = true);
        }
    }

    /// The part of a block that its member's calls fill by weight. One heavy call may stand for no other.
    fn tried_load(&mut self, checked: &Checked, weigh: impl FnOnce() -> Option<u64>) -> u64 {
        let Some(member) = self.members.get_mut(&checked.signer) else { return 0 };
        let is_picked = member.tried[1] == 0 || checked.id().0[0].is_multiple_of(TRIED_ONE_IN);
        if member.count >= TRIED_FROM && is_picked {
            member.tried = [weigh().unwrap_or(1), member.tried[0]];
        }
        member.tried[0].min(member.tried[1]).saturating_mul(self.size.cost()) / self.size.block_weight
    }
}
