//! A follower accepts a transaction only once a validator has.
//!
//! Validators do not know how many followers there are, so only their own room bounds what waits for a block. A new
//! transaction is in the follower's queue while it asks, but is not pending, and is sent nowhere else.

use super::{Batch, Owner, Recipient, can_follow, intake::Judged};
use crate::{Node, Refused, Reply, driver::Head, gossip::Turns};
use std::{collections::HashSet, sync::Arc};
use stepwise_engine::Checked;
use stepwise_types::{Hash, Transaction};

/// What a follower has sent upstream of its queue. Neither set is iterated.
#[derive(Default)]
pub struct Asked {
    /// The transactions that have no reply yet.
    pub open: HashSet<Hash>,
    /// Those that were taken in this `round` of the relay.
    taken: HashSet<Hash>,
    round: u64,
}

impl Node {
    /// Asks upstream about the new transactions of some submissions, and answers their clients.
    pub(super) async fn ask_upstream(&self, turns: &Turns<'_>, submissions: Vec<Judged>) {
        let new = Vec::from_iter(submissions.iter().flat_map(|it| &it.new).map(|(_, it)| it.clone()));
        let replies = turns.submit(&Vec::<&Transaction>::from_iter(new.iter().map(|it| &***it))).await;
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
                Reply::Taken => accepted.extend(self.queue.contains(&id).then_some((id, checked.expires))),
                Reply::Full | Reply::Unsure => self.queue.withdraw(checked),
            }
        }
        self.asked.taken.extend(accepted.iter().map(|(id, _)| *id));
        node.pool.statuses.lock().accepted(accepted);
    }

    /// The next batch of what was accepted before this round of the relay, and `head` has not run.
    pub fn resends(&mut self, round: u64, head: &Head) -> Batch {
        let Asked { open, taken, round: last } = &mut self.asked;
        if *last != round {
            (*last, *taken) = (round, HashSet::new());
            self.queue.turn_to(round);
        }
        let can_run = &|checked: &Checked| {
            can_follow(checked, &head.state)
                && !open.contains(&checked.id())
                && !taken.contains(&checked.id())
        };
        self.queue.outgoing(Recipient { number: round, is_leader: false, head: head.hash, can_run })
    }
}
