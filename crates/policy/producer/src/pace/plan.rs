//! How far the validators' words let a block's sweep go.
//!
//! It goes freely to the lowest claim, and takes a few steps more for three reasons: the [spare](super::absent) ones past
//! an absent validator's saved work, and a schedule and a trickle that bound what liars can do. Nobody rests while the cursor
//! holds, so it jumps afterwards.

use super::reports::{Claim, Presence, Reports, STANDING_BLOCKS, heard, median};
use stepwise_types::Position;

/// The schedule is one part in so many of the validators' common rate, which is what they convert in half the usual budget.
/// A slower machine cannot be told from a liar.
pub(super) const SCHEDULE_PARTS: u32 = 6;

/// A block makes up for so many blocks of the schedule at most, since a pause or a ceiling may have held the sweep.
const MOST_OWED_BLOCKS: i64 = 2;

/// Whatever the reports say, a block takes one part in so many of that rate. With f validators away, a liar is in every
/// quorum and could otherwise stop the sweep. A machine at half speed converts so little within its budget.
const TRICKLE_PARTS: u32 = 16;

/// Below this rate, even one step is too much for that.
const LEAST_TRICKLING_RATE: u32 = 6;

/// Beside the saved work that an absent validator has to bring level, turns get this part of the spare steps.
const TURN_PARTS: u32 = 4;

/// A splice has so many steps if nobody has timed one or any staging, as when all have just restarted.
const UNTIMED_SPLICE: u32 = 32;

/// How far a leader sweeps.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Plan {
    /// So many of the steps that it has run ahead.
    Steps(u32),
    /// Towards each of these in turn.
    Ends(Vec<End>),
}

/// A position towards which a chunk may grow.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct End {
    /// It goes no further than this,
    pub position: Position,
    /// nor once it has so many steps,
    pub steps: u32,
    /// and takes no turn of a large account once so many of them are turns.
    pub turns: u32,
}

impl Reports {
    /// The sweep of the next block, if this node leads it with so many `waiting` calls, after so many `failed` proposals of
    /// that height.
    ///
    /// Liars may report work that no quorum then votes for. So each failure halves it.
    pub fn plan(&self, failed: u32, waiting: u64) -> Plan {
        let claims = self.claims();
        let (rate, spare) = (self.common_rate(&claims), self.spare_steps(&claims, waiting));
        let schedule = match self.next.is_awaited {
            true => self.part_of(rate),
            false => (self.owed + self.scheduled(&claims)).clamp(0, u32::MAX.into()) as u32,
        };
        let beyond = [spare, schedule.min(most_scheduled(&claims, spare)), trickle(rate)];
        if self.own.reach.is_none() {
            let [lowest, further @ ..] = self.bounds(&claims, |it| it.steps);
            let steps = further.into_iter().zip(beyond).map(|(steps, most)| steps.min(most));
            return Plan::Steps(steps.fold(lowest, u32::max).unbounded_shr(failed));
        }
        let spliced = tightest_splice(&claims).map_or(UNTIMED_SPLICE, |it| it.splice);
        // Parts of a rate that nobody has timed are no bound.
        let timed = |steps: u32| if rate < u32::MAX { steps } else { steps.min(UNTIMED_SPLICE) };
        let end = |position, most: u32, turns| {
            let steps = if failed == 0 { most } else { most.min(self.own.ready).unbounded_shr(failed) };
            End { position, steps, turns }
        };
        let [lowest, further @ ..] = self.bounds(&claims, |it| it.reach.clone());
        let [but_for_turns, ..] = self.bounds(&claims, |it| it.but_for_turns.clone());
        let mut ends =
            vec![end(lowest, spliced, u32::MAX), end(but_for_turns, spliced, timed(spare) / TURN_PARTS)];
        ends.extend(further.into_iter().zip(beyond).map(|(to, most)| end(to, timed(most), u32::MAX)));
        Plan::Ends(ends)
    }

    /// The steps that a block may take even if this node reports none. It stages those before all else.
    pub fn least_steps(&self) -> u32 {
        let claims = self.claims();
        let scheduled = median(&claims, |it| it.rate) / SCHEDULE_PARTS * MOST_OWED_BLOCKS as u32;
        scheduled.min(median(&claims, |it| it.steps)).max(1)
    }

    /// Notes that a final block has taken so many `steps`.
    pub(super) fn follow_schedule(&mut self, claims: &[Claim], steps: u32) {
        let scheduled = self.scheduled(claims);
        self.owed = (self.owed + scheduled - i64::from(steps)).min((MOST_OWED_BLOCKS - 1) * scheduled);
    }

    /// How far a block may go freely, with the spare steps, for the schedule, and for the trickle: to the lowest claim, to the
    /// lowest of those that are live, to a quorum's, and to this node's own. Only the last counts until a quorum has been heard.
    fn bounds<T: Clone + Default + Ord>(&self, claims: &[Claim], read: impl Fn(&Claim) -> T) -> [T; 4] {
        let (own, mut ranked) = (read(&claims[0]), Vec::from_iter(heard(claims).map(&read)));
        ranked.sort_unstable();
        let Some(rank) = ranked.len().checked_sub(self.quorum()) else {
            return [T::default(), T::default(), T::default(), own];
        };
        let of_quorum = ranked.swap_remove(rank).min(own.clone());
        let of_live = claims.iter().filter(|it| it.is_live()).map(&read).fold(of_quorum.clone(), T::min);
        [claims.iter().map(&read).fold(own.clone(), T::min), of_live, of_quorum, own]
    }

    /// What the schedule adds with the next block.
    fn scheduled(&self, claims: &[Claim]) -> i64 {
        let has_begun = self.next.enacted_at.is_some_and(|at| self.next.height >= at + STANDING_BLOCKS);
        let most = most_scheduled(claims, self.spare_steps(claims, 0));
        if has_begun { self.part_of(self.common_rate(claims)).min(most).into() } else { 0 }
    }

    /// The schedule's part of a rate in the next block. If that is less than a step, some blocks have one.
    fn part_of(&self, rate: u32) -> u32 {
        let has_step = self.next.height % u64::from(SCHEDULE_PARTS) < rate.into();
        (rate / SCHEDULE_PARTS).max(has_step.into())
    }
}

/// A silent validator converts nothing meanwhile, so the schedule keeps to its `spare` steps. It cannot stop the sweep either.
fn most_scheduled(claims: &[Claim], spare: u32) -> u32 {
    if claims.iter().any(|it| it.presence == Presence::Silent) { spare.max(1) } else { u32::MAX }
}

/// The claim that allows the smallest splice, if any validator has timed one. The block's weight bounds those that are away.
pub(super) fn tightest_splice(claims: &[Claim]) -> Option<&Claim> {
    heard(claims).filter(|it| it.splice < u32::MAX).min_by_key(|it| it.splice)
}

pub(super) fn trickle(rate: u32) -> u32 {
    (rate / TRICKLE_PARTS).max((rate >= LEAST_TRICKLING_RATE).into())
}
