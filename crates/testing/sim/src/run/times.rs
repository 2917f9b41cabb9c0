//! Keeps each machine's log for the timekeeper: the faults that it suffers, how it stands, and its time on blocks.

use super::{Run, TICK, watch::Watch};
use stepwise_consensus::Wait;
use stepwise_host::sim::Choice;
use stepwise_node::Unavailable;
use stepwise_timekeeper::{FaultKind, Spent, Standing};

impl Run {
    /// Notes that a fault is on a machine from now until the next look.
    pub(crate) fn note_fault(&self, number: usize, kind: FaultKind) {
        let now = self.world.now();
        self.world.record.lock().logs[number].suffer(kind, now..now + TICK);
    }

    /// Notes that faults keep away every honest validator that has held a node's next block.
    pub(super) fn note_supply(&self, number: usize) {
        let next = self.watches[number].height + 1;
        let has_held = |it: &&Watch| it.character.is_honest_validator() && it.height.max(it.sealed) >= next;
        let supplies = |it: &Watch| it.height >= next && it.health.is_some() && !self.is_excused(it.number);
        let mut holders = self.watches.iter().filter(has_held).peekable();
        if holders.peek().is_some() && !holders.any(supplies) {
            self.world.record.lock().logs[number].unsupplied.insert(next, self.world.now() + TICK);
        }
    }

    /// Notes how a node stands. It counts as voting if it `has_voted` since the last look, whatever it says.
    pub(super) fn note_standing(&mut self, number: usize, has_voted: bool) {
        let has_witness = !self.is_under(crate::faults::Effect::WitnessDown(number));
        let (world, watch, now) = (&self.world, &mut self.watches[number], self.world.now());
        // Giving up a view helps no block, so a validator may do that while it is behind.
        let has_backed = has_voted && {
            let votes = self.cluster.sim.votes_of(&world.identity(number));
            let backings = votes.iter().filter(|vote| vote.choice != Choice::Nullify).count();
            std::mem::replace(&mut watch.backings, backings) < backings
        };
        let (Some(health), Some(node)) = (&watch.health, world.endpoints[number].node()) else { return };
        let (height, has_seat) =
            (health.header.as_ref().map_or(0, |header| header.height), world.seated().contains(&number));
        // A validator without a seat never answers, so it has caught up once it holds the tip.
        let holds_tip = height >= world.latest().height();
        let serves = match health.unavailable {
            Some(Unavailable::Waiting(Wait::NoSeat, _)) => !has_seat && holds_tip,
            ref unavailable => unavailable.is_none(),
        };
        // It must serve while its witness is down, but need not vote.
        let votes = has_seat.then_some(health.voting || has_backed).filter(|votes| *votes || has_witness);
        let standing = Standing { height, serves, votes };
        if watch.standing.replace(standing) != Some(standing) {
            tracing::debug!(n = number, ?standing, why = ?health.unavailable);
        }
        world.record.lock().logs[number].see(now..now, standing);
        for height in watch.accounted + 1..=watch.height {
            let Some(work) = node.work(height) else { continue };
            watch.accounted = height;
            if !work.sweep.is_zero() {
                world.count(match world.is_hit(number, height) {
                    true => "sweeps timed on validators after a fault",
                    false => "sweeps timed on spared validators",
                });
            }
            tracing::debug!(n = number, height, work = ?work.total(), wait = ?work.recovery, "spent");
            let spent = Spent { height, told_at: now, work: work.total(), wait: work.recovery };
            world.record.lock().logs[number].blocks.push(spent);
        }
    }
}
