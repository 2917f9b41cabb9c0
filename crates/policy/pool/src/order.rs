//! The order in which a leader takes waiting transactions.

use crate::{
    admitted::size,
    lane::{Entry, Lane, Shelf, Turn},
    queue::Queue,
    room::LATE_BLOCKS,
};
use std::{collections::BTreeMap, sync::Arc};
use stepwise_engine::Checked;

/// An entry, with what ordering needs at hand.
#[derive(Clone, Copy)]
struct Offered<'a> {
    turn: Turn,
    size: usize,
    entry: &'a Entry,
}

impl Queue {
    /// The arrival number of the latest transaction. The first has number 1.
    pub fn latest(&self) -> u64 {
        self.next_number
    }

    /// What has arrived `after` that number, is on offer and `can_run`. Small and large transactions each get half
    /// of any block, by size.
    pub fn in_block_order(&self, after: u64, can_run: impl Fn(&Checked) -> bool) -> Vec<&Arc<Checked>> {
        let [mut small, large] = self.lanes.each_ref().map(|lane| lane.offered(after, &can_run));
        // A few recent large ones delay nobody, so they stay in place among their senders' small ones.
        let lane = &self.lanes[0];
        let are_few = 4 * large.iter().map(|it| it.size).sum::<usize>() <= lane.room.block();
        let lines = if are_few && large.iter().all(|entry| entry.turn.0 + LATE_BLOCKS >= lane.height) {
            small.extend(large);
            vec![small]
        } else {
            vec![small, large]
        };
        let mut places = Vec::from_iter(lines.into_iter().flat_map(|line| placed(by_age_and_node(line))));
        places.sort_by_key(|(place, _)| *place);
        places.into_iter().map(|(_, it)| &it.entry.checked).collect()
    }
}

impl Lane {
    fn offered(&self, after: u64, can_run: impl Fn(&Checked) -> bool) -> Vec<Offered<'_>> {
        let all = [Shelf::Own, Shelf::Copies].into_iter().flat_map(|shelf| self.shelf(shelf));
        let offered = all.filter(|((_, number), entry)| *number > after && can_run(&entry.checked));
        offered.map(|(turn, entry)| Offered { turn: *turn, size: size(&entry.checked), entry }).collect()
    }
}

/// Half goes to the oldest, and half to the nodes in turn. Both keep each node's own order.
///
/// By age, nothing that a node has accepted is overtaken by a later flood elsewhere. But age is the
/// sender's word, so the turns keep validators that back-date a flood from taking everything.
fn by_age_and_node(mut line: Vec<Offered<'_>>) -> impl Iterator<Item = Offered<'_>> {
    line.sort_by_key(|it| it.turn);
    let mut sent = BTreeMap::new();
    let in_node = line.into_iter().map(|it| (add(sent.entry(it.entry.peer).or_default(), it.size), it));
    let mut places = Vec::from_iter(in_node);
    places.sort_by_key(|(in_node, _)| *in_node);
    let (mut by_turn, mut by_age) = (0, 0);
    places.iter_mut().for_each(|(place, it)| *place = add(&mut by_turn, it.size));
    // Those of one age stay in the nodes' turns, or each node's would run in a lump.
    places.sort_by_key(|(_, it)| it.turn.0);
    places.iter_mut().for_each(|(place, it)| *place = add(&mut by_age, it.size).min(*place));
    places.sort_by_key(|(place, _)| *place);
    places.into_iter().map(|(_, it)| it)
}

/// Each entry with its place, which is the size of the line up to its end.
fn placed<'a>(line: impl Iterator<Item = Offered<'a>>) -> impl Iterator<Item = (usize, Offered<'a>)> {
    line.scan(0, |sum, it| Some((add(sum, it.size), it)))
}

fn add(sum: &mut usize, size: usize) -> usize {
    *sum += size;
    *sum
}
