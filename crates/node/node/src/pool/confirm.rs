//! A follower accepts a transaction only once a validator has.
//!
//! Validators do not know how many followers there are, so only their own room bounds what waits for a block. A new
//! transaction is in the follower's queue while it asks, but is not pending, and is sent nowhere else.

use super::{Batch, Owner, Recipient, can_follow, intake::Judged};
use crate::{Node, Refused, Reply, driver::Head, gossip::Turns};
use std::{collections::HashSet, sync::Arc};
use stepwise_engine::{Checked, State};
use stepwise_types::{Hash, Height, Transaction};

/// What a validator takes runs within so many blocks of a follower's height, unless there is a backlog.
const DUE_BLOCKS: Height = 3;

/// What a follower has sent upstream of its queue. Neither set is iterated.
#[derive(Default)]
pub struct Asked {
    /// The transactions that have no reply yet.
    pub open: HashSet<Hash>,
    /// What still waits of those that were taken together, with the height at which they were.
    groups: Vec<(Height, Vec<Arc<Checked>>)>,
    /// Those that are not sent again in this `round` of the relay.
    spared: HashSet<Hash>,
    round: u64,
}

impl Node {
    /// Asks upstream about the new transactions of some submissions, and answers their clients.
    pub(super) async fn ask_upstream(&self, turns: &Turns<'_>, submissions: Vec<Judged>) {
        let new = Vec::from_iter(submissions.iter().flat_map(|it| &it.new).map(|(_, it)| it.clone()));
        let replies = turns.submit(&Vec::<&Transaction>::from_iter(new.iter().map(|it| &***it)), None).await;
        let settle = move |owner: &mut Owner, node: &Node| {
            owner.settle(node, &new, &replies);
            replies
        };
        let mut replies = self.pool.ask(settle).await.into_iter();
        for mut submission in submissions {
            for ((place, _), reply) in submission.new.iter().zip(&mut replies) {
                match reply {
                    Reply::Taken => {}
                    Reply::Full => submission.verdicts[*place] = Err(Refused::Full),
                    Reply::Unsure => submission.verdicts[*place] = Err(Refused::Unconfirmed),
                }
            }
            submission.answer();
        }
    }
}

impl Owner {
    /// Keeps what was taken, and drops the rest. Some may have run or expired meanwhile.
    fn settle(&mut self, node: &Node, asked: &[Arc<Checked>], replies: &[Reply]) {
        let mut accepted = Vec::new();
        for (checked, reply) in asked.iter().zip(replies) {
            let id = checked.id();
            self.asked.open.remove(&id);
            match reply {
                Reply::Taken => accepted.extend(self.queue.contains(&id).then(|| checked.clone())),
                Reply::Full | Reply::Unsure => self.queue.withdraw(checked),
            }
        }
        node.pool.statuses.lock().accepted(Vec::from_iter(accepted.iter().map(|it| (it.id(), it.expires))));
        self.asked.spared.extend(accepted.iter().map(|it| it.id()));
        let height = self.state.as_ref().map_or(0, State::height);
        self.asked.groups.extend((!accepted.is_empty()).then_some((height, accepted)));
    }

    /// The next batch of what is overdue, and `head` has not run.
    ///
    /// A group is spared while blocks take from it. A leader mixes what two validators hold, so a second copy
    /// would cost an array its order.
    pub fn resends(&mut self, round: u64, head: &Head) -> Batch {
        let Asked { open, groups, spared, round: last } = &mut self.asked;
        if *last != round {
            (*last, *spared) = (round, HashSet::new());
            self.queue.turn_to(round);
            groups.retain_mut(|(taken, group)| {
                let has_moved = group.iter().any(|it| head.state.has_run(&it.id(), it.expires));
                group.retain(|it| can_follow(it, &head.state) && self.queue.contains(&it.id()));
                if has_moved || head.state.height() < *taken + DUE_BLOCKS {
                    spared.extend(group.iter().map(|it| it.id()));
                }
                !group.is_empty()
            });
        }
        let can_run = &|checked: &Checked| {
            can_follow(checked, &head.state)
                && !open.contains(&checked.id())
                && !spared.contains(&checked.id())
        };
        self.queue.outgoing(Recipient { number: round, is_leader: false, head: head.hash, can_run })
    }
}
