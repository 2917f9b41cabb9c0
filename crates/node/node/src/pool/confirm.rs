//! A follower accepts a transaction only once a validator has.
//!
//! Validators do not know how many followers there are, so only a validator can reserve a place for a call. A new
//! transaction is in the follower's queue while it asks, but is not pending, and is sent nowhere else.

use super::{
    asked::Asked,
    owner::{Owner, can_follow},
};
use crate::{blocks::Head, links::Reply};
use std::{collections::HashSet, sync::Arc};
use stepwise_engine::{Checked, State};
use stepwise_pool::{Answer, Batch, Recipient};
use stepwise_types::Height;

/// What a validator takes runs within so many blocks of a follower's height, unless there is a backlog.
const DUE_BLOCKS: Height = 3;

impl Owner {
    /// Keeps what was taken, and drops the rest. Some may have run or expired meanwhile.
    pub(super) fn settle(&mut self, asked: &[Arc<Checked>], replies: &[Reply]) {
        let mut accepted = Vec::new();
        for (checked, reply) in asked.iter().zip(replies) {
            let id = checked.id();
            self.asked.open.remove(&id);
            match reply {
                Reply::Taken => _ = self.queue.overrule(&id, Answer::Accepted),
                // What was promised for a copy under another key stands.
                Reply::Queued if self.queue.get(&id) != Some(checked) => {}
                Reply::Queued => _ = self.queue.overrule(&id, Answer::Queued),
                Reply::Full | Reply::Unsure => self.queue.withdraw(checked),
            }
            accepted.extend(self.queue.get(&id).cloned());
        }
        self.statuses.lock().taken(&accepted);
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
                let has_moved = group.iter().any(|it| head.state.has_run(&it.id(), it));
                group.retain(|it| can_follow(it, &head.state) && self.queue.get(&it.id()).is_some());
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
        self.queue.outgoing(Recipient { number: round, head: head.hash, can_run })
    }
}
