//! The order in which a leader takes waiting transactions.

use super::{Admitted, COMMON_BYTES, Queue};
use std::collections::BTreeMap;

impl Queue {
    /// What is on offer and `can_run`. Half of any block goes to the oldest, and half to the nodes in turn.
    /// Both keep each node's own order.
    ///
    /// By age, nothing that a node has accepted is overtaken by a later flood elsewhere. But age is the
    /// sender's word, so the turns keep validators that back-date a flood from taking everything.
    pub fn in_block_order(&self, can_run: impl Fn(&Admitted) -> bool) -> Vec<&Admitted> {
        let offered = self.entries.values().filter(|entry| entry.resumes <= self.height);
        let mut oldest: Vec<&Admitted> =
            offered.map(|entry| &entry.admitted).filter(|it| can_run(it)).collect();
        oldest.sort_by_key(|admitted| admitted.since);

        // A place is the size of all that is before it, since blocks fill by count or by bytes.
        let size = |admitted: &Admitted| admitted.transaction.encoded_size().max(COMMON_BYTES);
        let mut sent = BTreeMap::new();
        let mut places: Vec<(usize, &Admitted)> =
            oldest.into_iter().map(|it| (add(sent.entry(it.peer).or_default(), size(it)), it)).collect();
        places.sort_by_key(|(turn, _)| *turn);
        let (mut by_turn, mut by_age) = (0, 0);
        places.iter_mut().for_each(|(place, it)| *place = add(&mut by_turn, size(it)));
        places.sort_by_key(|(_, admitted)| admitted.since);
        places.iter_mut().for_each(|(place, it)| *place = add(&mut by_age, size(it)).min(*place));
        places.sort_by_key(|(place, _)| *place);
        places.into_iter().map(|(_, admitted)| admitted).collect()
    }
}

fn add(sum: &mut usize, size: usize) -> usize {
    *sum += size;
    *sum
}
