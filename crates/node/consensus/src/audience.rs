//! Who gets a vote for a block.
//!
//! If everybody got every vote, a validator's work would grow by two messages a block for each peer. So a view has
//! *collectors*: its leader and those that follow. They get all votes and make the certificates, which the others then get
//! from them. A view succeeds only if its leader is well, so no view depends on any other collector.
//!
//! A collector's own votes go to all, and show that it is alive before its turn. So does every vote to give up a view.

use crate::protocol::Committee;

/// In a network of this size or less, all are collectors.
const COLLECTORS: usize = 64;

/// Within this many views, every validator gets a vote from every other, and so knows who votes.
pub fn round_of_views(committee: &Committee) -> usize {
    committee.members().len().div_ceil(COLLECTORS)
}

/// The places in the committee of those who get `voter`'s vote for the block of `view`.
pub fn audience(committee: &Committee, voter: usize, view: u64) -> impl Iterator<Item = usize> + use<> {
    let (count, leader) = (committee.members().len(), committee.leader_index(view));
    let collects = move |place: usize| (place + count - leader) % count < COLLECTORS;
    let round = round_of_views(committee);
    let has_turn = move |place: usize| (place + voter) % round == (view % round as u64) as usize;
    (0..count).filter(move |&place| place != voter && (collects(voter) || collects(place) || has_turn(place)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::tests::founded;
    use std::collections::BTreeSet;

    #[test]
    fn leaders_hear_and_reach_everybody_and_the_others_hear_each_other_in_turn() {
        let committee = Committee::new(&founded(300).1).unwrap();
        for view in [1, 250, 299, 300, 7001] {
            let leaders = [view, view + 1].map(|view| committee.leader_index(view));
            let mut sent = 0;
            for voter in 0..300 {
                let hearers = Vec::from_iter(audience(&committee, voter, view));
                assert!(leaders.iter().all(|leader| *leader == voter || hearers.contains(leader)));
                assert!(!leaders.contains(&voter) || hearers.len() == 299);
                let views = (view..).take(round_of_views(&committee));
                let reached = BTreeSet::from_iter(views.flat_map(|view| audience(&committee, voter, view)));
                assert_eq!(reached.len(), 299);
                sent += hearers.len();
            }
            assert!(sent <= 300 * 3 * COLLECTORS);
        }
    }
}
