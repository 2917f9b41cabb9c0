//! Which bound of the [plan](super::plan) a block has stopped at, and whose it is.

use super::{
    plan::{SCHEDULE_PARTS, tightest_splice},
    reports::{Claim, Reports, median},
};
use stepwise_types::{Position, PublicKey};

/// What limits the pace of a sweep.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Limiter {
    /// The operators' ceiling.
    Ceiling,
    /// The weight that a block's steps may have.
    Allowance,
    /// A validator that stages much less than the others.
    Slow(PublicKey),
    /// A validator that is away or catching up, and has not saved what the others have.
    CatchingUp(PublicKey),
    /// The speed that the validators have in common.
    Nobody,
}

impl Reports {
    /// Whose claim has bounded a block that took so many `steps` up to this `end`.
    ///
    /// Among equal machines one always reports the least, while the others pile up steps. So that alone names nobody.
    pub(super) fn holder(&self, claims: &[Claim], steps: u32, end: Option<&Position>) -> Limiter {
        let (lowest, steps) = match self.own.reach {
            Some(_) => (stopped_by(claims, steps, [self.cursor.as_ref(), end]), steps),
            None => {
                let lowest = claims.iter().min_by_key(|it| (it.steps, it.presence));
                let lowest =
                    lowest.filter(|it| it.steps <= steps && it.steps < median(claims, |it| it.steps));
                (lowest, lowest.map_or(0, |it| it.steps))
            }
        };
        let Some((key, claim)) = lowest.and_then(|it| Some((it.identity?, it))) else {
            return Limiter::Nobody;
        };
        let is_idle = steps < median(claims, |it| it.steps).min(self.common_rate(claims)) / SCHEDULE_PARTS;
        if !claim.is_live() || !claim.has_seat {
            Limiter::CatchingUp(key)
        } else if is_idle || self.is_slow(claim.rate) {
            Limiter::Slow(key)
        } else {
            Limiter::Nobody
        }
    }
}

/// The lowest claim that a chunk has reached, if most validators had more. Otherwise the one whose splice it has filled.
fn stopped_by<'a>(
    claims: &'a [Claim],
    steps: u32,
    [start, end]: [Option<&Position>; 2],
) -> Option<&'a Claim> {
    let has_open_job = start.iter().chain(&end).any(|it| it.done < u64::MAX);
    let bound = |it: &Claim| if has_open_job { it.reach.clone() } else { it.but_for_turns.clone() };
    let lowest = claims.iter().min_by_key(|it| (bound(it), it.presence))?;
    let is_reached = end.or(start).is_none_or(|end| bound(lowest) <= *end);
    match is_reached && bound(lowest) < median(claims, bound) {
        true => Some(lowest),
        false => tightest_splice(claims).filter(|it| steps >= it.splice),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pace::{Next, Report, Staged};
    use stepwise_types::Height;

    const HEIGHT: Height = 20;

    fn key(number: u8) -> PublicKey {
        PublicKey([number; 32])
    }

    fn at(key: u8) -> Position {
        Position { key: vec![key], ..Position::default() }
    }

    /// Four validators and a newcomer have staged 600 steps each. One of them reported a lower reach so many blocks ago.
    fn limiter((laggard, age): (u8, Height), (cursor, steps): (u8, u32)) -> Option<Limiter> {
        let (mut reports, staged) =
            (Reports::new(Some(key(0)), (0..4).map(key)), Staged { steps: 600, rate: 600 });
        reports.set_newcomers([key(4)].into_iter());
        let next =
            Next { height: HEIGHT, enacted_at: Some(HEIGHT - 5), is_awaited: false, can_be_staged: true };
        reports.set_own(next, 600, staged, Some(at(200)));
        for peer in 1..=4 {
            let (reach, age) = if peer == laggard { (50, age) } else { (200, 0) };
            reports.hear_staged(key(peer), staged);
            reports.hear_reach(key(peer), at(reach), u32::MAX);
            reports.hear(key(peer), &Report::new(HEIGHT - age, 600, 0));
        }
        reports.committed(HEIGHT, (steps, Some(&at(cursor))), true, None);
        reports.limiter()
    }

    #[test]
    fn whoever_has_the_reach_that_a_block_stopped_at_is_named() {
        assert_eq!(limiter((3, 4), (51, 37)), Some(Limiter::CatchingUp(key(3))), "it is silent");
        assert_eq!(limiter((3, 0), (51, 37)), Some(Limiter::Slow(key(3))), "it is slow to level");
        assert_eq!(limiter((4, 0), (50, 37)), Some(Limiter::CatchingUp(key(4))), "it is a newcomer");
    }

    #[test]
    fn nobody_is_named_for_a_block_that_went_far_or_had_another_bound() {
        assert_eq!(limiter((3, 0), (50, 500)), Some(Limiter::Nobody));
        assert_eq!(limiter((3, 4), (20, 37)), Some(Limiter::Nobody));
    }
}
