//! Blocks serve members in rounds, and within a round the oldest calls go first.
//!
//! | Round | Runs |
//! |---|---|
//! | 0 | The share of each member that has no late call |
//! | 1 | The share of each other member, and one call at least |
//! | 2 to 5 | A quarter of each share, and one call at least, so that busy members can catch up |
//! | Each further one | One more common call of every member |
//!
//! After round 0 the rounds alternate with the accepted calls, which the nodes give in turn. So a member's flood
//! delays only that member, a backlog that all have in proportion runs oldest first, and what a node has accepted runs
//! whatever other nodes claim.
//!
//! Round 0 alone can fill every block. So calls that have waited for half of their life get places beside it.

use crate::{
    accept::MARGIN,
    entry::{COMMON_COST, Entry},
    queue::Queue,
};
use foldhash::fast::RandomState;
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap, HashMap, HashSet},
    iter,
    sync::Arc,
};
use stepwise_engine::Checked;
use stepwise_types::{Hash, PublicKey};

/// A second share is dealt over so many rounds, so that a small member's few extra calls do not wait for all of it.
const CATCH_UP_ROUNDS: u64 = 4;

/// Urgent calls get so many places for each one of round 0.
const URGENT_PLACES: u64 = 3;

/// Whether a transaction could be in the coming block.
pub type CanRun<'a> = &'a dyn Fn(&Checked) -> bool;

impl Queue {
    /// The arrival number of the latest transaction. The first has number 1.
    pub fn latest(&self) -> u64 {
        self.latest
    }

    /// The first `most` of what has arrived `after` that number, is awake and `can_run`, from clients and from peers.
    pub fn in_block_order(&self, after: u64, most: usize, can_run: CanRun<'_>) -> Vec<&Arc<Checked>> {
        let is_wanted = |entry: &&Entry| entry.is_awake() && can_run(&entry.checked);
        let own = match after == 0 && self.entries.len() > most {
            true => {
                let accepted = self.entries.values().filter(|it| it.is_accepted).filter(is_wanted);
                by_arrival(self.in_rounds(true, can_run).take(most).chain(accepted.take(most)))
            }
            false => self.entries.range(after + 1..).map(|(_, entry)| entry).filter(is_wanted).collect(),
        };
        let copies = self.copies.after(after).filter(|(_, entry)| is_wanted(entry));
        let all = own.into_iter().map(|entry| (None, entry)).chain(copies.map(|(peer, it)| (Some(peer), it)));

        let mut nodes = BTreeMap::new();
        let mut in_turn =
            Vec::from_iter(all.map(|(node, it)| (add(nodes.entry(node).or_default(), it.cost), node, it)));
        in_turn.sort_by_key(|(before, _, entry)| (*before, entry.number));
        let mut by_age =
            Vec::from_iter(in_turn.iter().map(|&(_, node, it)| ((it.due(), it.arrival), node, it)));
        by_age.sort_by_key(|(age, ..)| *age);
        let urgent = self.urgent(by_age.iter().map(|&(_, node, entry)| (node, entry)));

        let mut members = HashMap::with_hasher(RandomState::default());
        let mut rounds = Vec::from_iter(by_age.into_iter().map(|(.., entry)| {
            let signer = &entry.checked.signer;
            let turn = members.entry(*signer).or_insert_with(|| Turn::new(self.shares.of(signer)));
            (turn.round(entry, self), entry)
        }));
        rounds.sort_by_key(|(round, _)| *round);

        let mut accepted = in_turn.iter().map(|(.., entry)| *entry).filter(|entry| entry.is_accepted);
        let mut block = Block { most, ..Block::default() };
        block.ids.reserve(most.min(rounds.len()));
        let mut first_round = rounds.iter().take_while(|(round, _)| *round == 0).map(|(_, entry)| *entry);
        block.share([(1, &mut first_round), (URGENT_PLACES, &mut urgent.into_iter())]);
        block.share([(1, &mut rounds.iter().map(|(_, it)| *it)), (1, &mut accepted)]);
        block.calls
    }

    /// The overdue calls that get places beside round 0, hastened and then accepted ones first: each member's share, and
    /// what each node needs to keep its promises. So a flood, or a node that lies about its calls, gains no more than that.
    fn urgent<'a>(&self, calls: impl Iterator<Item = (Option<&'a PublicKey>, &'a Entry)>) -> Vec<&'a Entry> {
        // This is the rate at which half of a life runs all that a node accepts beyond members' shares.
        let (owed, mut nodes, mut members) = (self.even_part() / MARGIN, BTreeMap::new(), BTreeMap::new());
        let mut has_place = |node, entry: &Entry| {
            let signer = entry.checked.signer;
            let (taken, share) = members.entry(signer).or_insert_with(|| (0, self.shares.of(&signer)));
            let is_owed = entry.is_accepted && add(nodes.entry(node).or_default(), entry.cost) < owed;
            add(taken, entry.cost) < *share || is_owed
        };
        let mut overdue = Vec::from_iter(calls.filter(|(_, entry)| entry.is_overdue(self.height)));
        overdue.sort_by_key(|(_, entry)| (!entry.is_hastened, !entry.is_accepted));
        overdue.into_iter().filter(|&(node, entry)| has_place(node, entry)).map(|(_, entry)| entry).collect()
    }

    /// Clients' calls that are awake and `can_run`: in rounds `by_share`, or else all in one round, and so oldest first.
    /// The work grows with the members and with what is taken, not with the queue.
    pub(crate) fn in_rounds<'a>(
        &'a self,
        by_share: bool,
        can_run: CanRun<'_>,
    ) -> impl Iterator<Item = &'a Entry> {
        let mut lines = Vec::from_iter(self.members.iter().map(move |(key, member)| {
            let mut turn = Turn::new(self.shares.of(key));
            let line = member.line.iter().map(|(_, number)| &self.entries[number]);
            line.filter(move |entry| can_run(&entry.checked))
                .map(move |it| (if by_share { turn.round(it, self) } else { 0 }, it.due(), it.number))
        }));
        let firsts =
            lines.iter_mut().enumerate().filter_map(|(index, line)| Some(Reverse((line.next()?, index))));
        let mut heads = BinaryHeap::from_iter(firsts);
        iter::from_fn(move || {
            let Reverse(((.., number), index)) = heads.pop()?;
            heads.extend(lines[index].next().map(|place| Reverse((place, index))));
            Some(&self.entries[&number])
        })
    }
}

/// Deals one member's calls into rounds.
struct Turn {
    share: u64,
    cost: u64,
    is_behind: bool,
}

impl Turn {
    fn new(share: u64) -> Self {
        Self { share, cost: 0, is_behind: false }
    }

    /// The round of its next oldest call.
    fn round(&mut self, entry: &Entry, queue: &Queue) -> u64 {
        self.cost += entry.cost;
        self.is_behind |= entry.is_late(queue.height, &queue.size);
        if self.cost <= self.share && !self.is_behind {
            return 0;
        }
        let excess = self.cost.saturating_sub(self.share.max(COMMON_COST));
        let part = (self.share / CATCH_UP_ROUNDS).max(COMMON_COST);
        let catching_up = excess.min(CATCH_UP_ROUNDS * part);
        1 + catching_up.div_ceil(part) + (excess - catching_up).div_ceil(COMMON_COST)
    }
}

#[derive(Default)]
struct Block<'a> {
    most: usize,
    calls: Vec<&'a Arc<Checked>>,
    /// Never iterated.
    ids: HashSet<Hash, RandomState>,
}

impl<'a> Block<'a> {
    /// Takes from two lines until both have ended, and each call once. Their costs are in the ratio of their places.
    fn share(&mut self, [first, second]: [(u64, &mut dyn Iterator<Item = &'a Entry>); 2]) {
        let mut lines = [(Some(0), second.0, first.1), (Some(0), first.0, second.1)];
        while self.calls.len() < self.most
            && let Some((taken, price, line)) =
                lines.iter_mut().filter(|it| it.0.is_some()).min_by_key(|it| it.0)
        {
            let next = line.find(|entry| self.ids.insert(entry.checked.id()));
            *taken = taken.zip(next).map(|(taken, entry)| taken + *price * entry.cost);
            self.calls.extend(next.map(|entry| &entry.checked));
        }
    }
}

/// Each entry once, in the order of arrival.
pub fn by_arrival<'a>(entries: impl Iterator<Item = &'a Entry>) -> Vec<&'a Entry> {
    let mut entries = Vec::from_iter(entries);
    entries.sort_by_cached_key(|entry| entry.number);
    entries.dedup_by_key(|entry| entry.number);
    entries
}

/// Adds to a sum, and gives what it was before.
pub fn add(sum: &mut u64, part: u64) -> u64 {
    std::mem::replace(sum, *sum + part)
}
