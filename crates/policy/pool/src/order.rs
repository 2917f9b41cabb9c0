//! The order in which a leader offers calls to its block.
//!
//! | First | Up to | So that |
//! |---|---|---|
//! | The calls that nodes claim their parts for | Each node's part | An accepted call runs |
//! | The shortest queues for their shares | An eighth of the block | No number of floods delays a quiet member |
//! | The oldest calls | Each member's share | A backlog falls evenly, and a flood delays only its member |
//! | The rest, with the members in turn | | No room is wasted |

use crate::{entry::Entry, queue::Queue, reserve::CARRIED_DIVISOR, shares::part};
use std::{mem, sync::Arc};
use stepwise_engine::Checked;
use stepwise_types::capacity::STANDARD_TRANSFER;

/// The shortest queues get one place in so many. Their new calls pass a backlog, which makes that so much longer.
const QUIET_DIVISOR: u64 = 8;

/// A call that starts within its member's share counts as within it, unless it is heavier by more than this.
const LEEWAY: u64 = 16 * STANDARD_TRANSFER;

/// Whether a transaction could be in the coming block.
pub type CanRun<'a> = &'a dyn Fn(&Checked) -> bool;

/// A call that could run, with its charge.
pub type Charged<'a> = (&'a Entry, u64);

/// Moves calls to an order, each once.
struct Picker<'a> {
    /// Oldest first.
    left: Vec<Option<Charged<'a>>>,
    order: Vec<&'a Entry>,
    /// The charges of each member's calls in the order.
    spent: Vec<u64>,
}

impl Picker<'_> {
    /// Gives the charge, or zero if the call is in the order already.
    fn pick(&mut self, index: usize) -> u64 {
        let Some((entry, charge)) = self.left[index].take() else { return 0 };
        self.spent[entry.member] += charge;
        self.order.push(entry);
        charge
    }

    /// Picks by rank, and then by age, until the charges reach `room`. Gives those.
    fn pick_ranked<R: Ord>(&mut self, mut ranked: Vec<(R, usize)>, room: u64) -> u64 {
        ranked.sort_unstable();
        let mut sum = 0;
        for (_, index) in ranked {
            if sum >= room {
                break;
            }
            sum += self.pick(index);
        }
        sum
    }

    fn left(&self) -> impl Iterator<Item = (usize, Charged<'_>)> {
        self.left.iter().enumerate().filter_map(|(index, call)| Some((index, (*call)?)))
    }
}

impl Queue {
    /// The arrival number of the latest transaction. The first has number 1.
    pub fn latest(&self) -> u64 {
        self.latest
    }

    /// What has arrived `after` that number, is awake and `can_run`, from clients and from peers. Each comes with the
    /// least that it is likely to weigh, and the list may end once those add up to `most`.
    pub fn in_block_order(
        &self,
        after: u64,
        most: u64,
        can_run: CanRun<'_>,
    ) -> impl Iterator<Item = (&Arc<Checked>, u64)> + use<'_> {
        self.offer(after, most, can_run).1
    }

    /// The same, after the number of its first calls that a leader owes however slow it is: those that nodes claim, and
    /// the shortest queues' places beside them.
    pub fn offer(
        &self,
        after: u64,
        most: u64,
        can_run: CanRun<'_>,
    ) -> (usize, impl Iterator<Item = (&Arc<Checked>, u64)> + use<'_>) {
        let own = self.entries.range(after + 1..).map(|(_, entry)| entry);
        let calls = self.by_age(own.chain(self.copies.after(after)), can_run);
        let is_calm = calls.iter().map(|(_, charge)| charge).sum::<u64>() <= self.size.weight / 2
            && calls.iter().all(|(entry, _)| !entry.is_claimed && entry.claimants.is_empty());
        let (owed, mut order) = match is_calm {
            true => (0, calls.into_iter().map(|(entry, _)| entry).collect()),
            false => self.contend(calls, most),
        };
        let (first, rest) = order.split_at_mut(owed);
        [first, rest].into_iter().for_each(|part| self.spread(part));
        (owed, order.into_iter().map(|entry| (&entry.checked, self.least_weight(entry))))
    }

    fn least_weight(&self, entry: &Entry) -> u64 {
        self.members[entry.member].charge(entry.face).min(entry.face)
    }

    /// Those that are awake and `can_run`, oldest first.
    pub(crate) fn by_age<'a>(
        &self,
        entries: impl Iterator<Item = &'a Entry>,
        can_run: CanRun<'_>,
    ) -> Vec<Charged<'a>> {
        let entries = entries.filter(|it| it.is_awake() && can_run(&it.checked));
        let mut calls =
            Vec::from_iter(entries.map(|it| (it.age(), (it, self.members[it.member].charge(it.face)))));
        // Each node's calls are nearly in this order already, which a stable sort makes use of.
        calls.sort_by_key(|(age, _)| *age);
        calls.into_iter().map(|(_, call)| call).collect()
    }

    /// The order of calls that may not all fit, after the number that is owed.
    fn contend<'a>(&self, calls: Vec<Charged<'a>>, most: u64) -> (usize, Vec<&'a Entry>) {
        let left = calls.into_iter().map(Some).collect();
        let mut picker = Picker { left, order: Vec::new(), spent: self.members.tally() };
        let claimed = self.pick_claimed(&mut picker);
        let mut sum: u64 = picker.order.iter().map(|it| self.least_weight(it)).sum();
        let (mut quiet, mut beyond) = (self.quiet(&picker).into_iter(), Vec::new());
        let (mut passed, mut quiet_sum, mut aged_sum) = (self.members.tally(), 0, claimed);
        let mut owed = 0;
        for index in 0..picker.left.len() {
            // The two lines are mixed, so they keep their proportion in a block that ends early.
            while quiet_sum * (QUIET_DIVISOR - 1) <= aged_sum
                && let Some((_, next)) = quiet.next()
            {
                sum += picker.left[next].map_or(0, |(entry, _)| self.least_weight(entry));
                quiet_sum += picker.pick(next);
            }
            if index == 0 && claimed > 0 {
                owed = picker.order.len();
            }
            let Some((entry, charge)) = picker.left[index] else { continue };
            let before = picker.spent[entry.member] + passed[entry.member];
            let share = self.share(&self.members[entry.member]);
            if sum >= most {
                return (owed, picker.order);
            } else if before < share && before + charge <= share + LEEWAY {
                aged_sum += picker.pick(index);
                sum += self.least_weight(entry);
            } else {
                passed[entry.member] += charge;
                beyond.push((before + charge - share, index));
            }
        }
        picker.pick_ranked(beyond, u64::MAX);
        (owed, picker.order)
    }

    /// A node that lies about its calls gains its equal part, and the part for what nodes carry. It cannot change the
    /// order of another's claims.
    fn pick_claimed(&self, picker: &mut Picker<'_>) -> u64 {
        let (mut claims, mut within, mut beyond) = (Vec::new(), Vec::new(), Vec::new());
        for (index, (entry, charge)) in picker.left() {
            let peers = entry.claimants.iter().map(|(peer, arrival)| (Some(peer), *arrival));
            let nodes = peers.chain(entry.is_claimed.then_some((None, entry.arrival)));
            claims.extend(nodes.map(|(node, arrival)| (node, entry.age_since(arrival), index, charge)));
        }
        claims.sort_unstable();
        for claims in claims.chunk_by(|a, b| a.0 == b.0) {
            let mut sum = 0;
            for &(.., index, charge) in claims {
                let before = add(&mut sum, charge);
                if before < self.size.equal_part() { &mut within } else { &mut beyond }.push((before, index));
            }
        }
        let (reserved, carried) = (self.size.reserved(), self.size.weight / CARRIED_DIVISOR);
        let taken = picker.pick_ranked(within, reserved);
        taken + picker.pick_ranked(beyond, carried.min(reserved.saturating_sub(taken)))
    }

    /// The calls of the members whose queues are about within their shares, the shortest first.
    fn quiet(&self, picker: &Picker<'_>) -> Vec<(u64, usize)> {
        let mut queues = picker.spent.clone();
        picker.left().for_each(|(_, (entry, charge))| queues[entry.member] += charge);
        let rank = |(queue, member): (&u64, _)| {
            (*queue <= self.share(member) + LEEWAY).then(|| part(*queue, 1 << 16, self.share(member)))
        };
        let ranks = Vec::from_iter(queues.iter().zip(&self.members.all).map(rank));
        let quiet = picker.left().filter_map(|(index, (entry, _))| Some((ranks[entry.member]?, index)));
        let mut quiet = Vec::from_iter(quiet);
        quiet.sort_unstable();
        quiet
    }
}

/// Adds to a sum, and gives what it was before.
pub fn add(sum: &mut u64, part: u64) -> u64 {
    mem::replace(sum, sum.saturating_add(part))
}
