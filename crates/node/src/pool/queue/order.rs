//! The order in which a leader takes waiting transactions.

use super::{
    Queue,
    lane::{Entry, Lane, Shelf},
    room::LATE_BLOCKS,
    size,
};
use std::{collections::BTreeMap, sync::Arc};
use stepwise_engine::Checked;

impl Queue {
    /// What is on offer and `can_run`. Small and large transactions each get half of any block, by size.
    pub fn in_block_order(&self, can_run: impl Fn(&Checked) -> bool) -> Vec<&Arc<Checked>> {
        let [mut small, large] = self.lanes.each_ref().map(|lane| lane.offered(&can_run));
        // A few recent large ones delay nobody, so they stay in place among their senders' small ones.
        let lane = &self.lanes[0];
        let are_few = 4 * large.iter().map(|entry| size(&entry.checked)).sum::<usize>() <= lane.room.block();
        let lines = if are_few && large.iter().all(|entry| entry.turn.0 + LATE_BLOCKS >= lane.height) {
            small.extend(large);
            vec![small]
        } else {
            vec![small, large]
        };
        let mut places = Vec::from_iter(lines.into_iter().flat_map(|line| placed(by_age_and_node(line))));
        places.sort_by_key(|(place, _)| *place);
        places.into_iter().map(|(_, entry)| &entry.checked).collect()
    }
}

impl Lane {
    fn offered(&self, can_run: impl Fn(&Checked) -> bool) -> Vec<&Entry> {
        let offered = [Shelf::Own, Shelf::Copies].into_iter().flat_map(|shelf| self.shelf(shelf).values());
        offered.filter(|entry| can_run(&entry.checked)).collect()
    }
}

/// Half goes to the oldest, and half to the nodes in turn. Both keep each node's own order.
///
/// By age, nothing that a node has accepted is overtaken by a later flood elsewhere. But age is the
/// sender's word, so the turns keep validators that back-date a flood from taking everything.
fn by_age_and_node(mut entries: Vec<&Entry>) -> impl Iterator<Item = &Entry> {
    entries.sort_by_key(|entry| entry.turn);
    let mut sent = BTreeMap::new();
    let in_node = |entry: &Entry| add(sent.entry(entry.peer).or_default(), size(&entry.checked));
    let mut places = Vec::from_iter(entries.iter().copied().map(in_node).zip(entries.iter().copied()));
    places.sort_by_key(|(in_node, _)| *in_node);
    let (mut by_turn, mut by_age) = (0, 0);
    places.iter_mut().for_each(|(place, it)| *place = add(&mut by_turn, size(&it.checked)));
    // Those of one age stay in the nodes' turns, or each node's would run in a lump.
    places.sort_by_cached_key(|(_, entry)| entry.turn.0);
    places.iter_mut().for_each(|(place, it)| *place = add(&mut by_age, size(&it.checked)).min(*place));
    places.sort_by_key(|(place, _)| *place);
    places.into_iter().map(|(_, entry)| entry)
}

/// Each entry with its place, which is the size of the line up to its end.
fn placed<'a>(line: impl Iterator<Item = &'a Entry>) -> impl Iterator<Item = (usize, &'a Entry)> {
    line.scan(0, |sum, entry| Some((add(sum, size(&entry.checked)), entry)))
}

fn add(sum: &mut usize, size: usize) -> usize {
    *sum += size;
    *sum
}
