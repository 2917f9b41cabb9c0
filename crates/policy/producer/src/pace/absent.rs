//! What a validator that is not there allows a block, so that it can replay that block within its budget.
//!
//! It counts with what it has saved, as far as the block can bring that level. Beyond that it has to convert, and a block
//! carries only a few *spare* steps.

use super::{
    plan::{SCHEDULE_PARTS, trickle},
    reports::{Claim, Peer, Presence, Reports, median_of_timed},
};
use stepwise_types::{Hash, Leg, Position, capacity::STANDARD_TRANSFER};

/// A block may have to level what a stager does in this part of a slot, which is three quarters of the usual budget.
/// It is faster at that, since it gives way to nothing and syncs no files.
const LEVELLED_PART: u64 = 4;

impl Reports {
    /// The changed units that the median validator brings level in a slot, if any has timed that.
    pub(super) fn levelling_rate(&self) -> Option<u32> {
        let others = self.others.values().map(|peer| peer.saved.levelling_rate);
        median_of_timed(others.chain([self.own_levelling_rate]))
    }

    pub(super) fn claim_by_saved(
        &self,
        peer: &Peer,
        presence: Presence,
        levelling_rate: Option<u32>,
    ) -> Claim {
        let levelled = self.cursor.as_ref().zip(levelling_rate).and_then(|(cursor, rate)| {
            levelled_end(cursor, u64::from(rate) / LEVELLED_PART, peer.unlevelled)
        });
        // Work for a cancelled upgrade may name a later H.
        let is_current =
            |it: &&Position| self.own.reach.as_ref().is_some_and(|own| own.enacted_at == it.enacted_at);
        let usable = |saved: &Position| {
            Some(saved)
                .filter(is_current)
                .map(|it| it.min(levelled.as_ref().unwrap_or(it)).clone())
                .unwrap_or_default()
        };
        Claim {
            identity: None,
            presence,
            has_seat: true,
            rate: peer.saved.rate,
            splice: u32::MAX,
            steps: 0,
            reach: usable(&peer.saved.kept.reach),
            but_for_turns: usable(&peer.saved.kept.but_for_turns),
        }
    }

    /// The steps that the slowest absent validator converts in what so many `waiting` calls leave of half the budget. If calls
    /// wait for the steps, those get that half whole. A liar can make it no less than the trickle.
    pub(super) fn spare_steps(&self, claims: &[Claim], waiting: u64) -> u32 {
        let (common, calls) = (self.common_rate(claims), self.calls);
        if self.next.is_awaited {
            return (common / SCHEDULE_PARTS).max(trickle(common));
        }
        let absent = claims.iter().filter(|it| !it.is_live());
        let rates = absent.filter_map(|it| Some(self.others.get(&it.identity?)?.saved.rate));
        let each = calls.weight.checked_div(calls.count).unwrap_or(STANDARD_TRANSFER);
        let weight = calls.weight.max(waiting.saturating_mul(each));
        let rest = 100_u64.saturating_sub(weight.saturating_mul(100).checked_div(calls.limit).unwrap_or(100));
        let steps = u64::from(rates.fold(common, u32::min)) * rest / 100 / u64::from(SCHEDULE_PARTS);
        (steps as u32).max(trickle(common))
    }
}

/// How far a chunk from `cursor` may go to meet only so many `units` that these `calls` have changed, unless that is no bound.
///
/// A call changes about one header that no other in its block does. Keys are hashes, so those lie evenly.
fn levelled_end(cursor: &Position, units: u64, calls: u64) -> Option<Position> {
    if cursor.leg != Leg::Headers || units >= calls {
        return None;
    }
    let mut key = cursor.key.clone();
    key.resize(size_of::<Hash>(), 0);
    let start = key.first_chunk_mut()?;
    let length = (u128::from(units) << u64::BITS) / u128::from(calls);
    *start = u64::from_be_bytes(*start).checked_add(length as u64)?.to_be_bytes();
    Some(Position { key, done: 0, ..cursor.clone() })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pace::{Calls, Next, Plan, Report, Saved, Staged};
    use stepwise_engine::Kept;
    use stepwise_types::{Height, PublicKey};

    const H: Height = 20;

    fn key(number: u8) -> PublicKey {
        PublicKey([number; 32])
    }

    fn at(key: u8) -> Position {
        let key = [&[key][..], &[0; 31]].concat();
        Position { enacted_at: H, converters: 1, leg: Leg::Headers, key, done: u64::MAX }
    }

    fn saved(end: Position, levelling_rate: u32) -> Saved {
        Saved { kept: Kept { reach: end.clone(), but_for_turns: end }, rate: 600, levelling_rate }
    }

    /// How far so many blocks after H may go freely. Validator 3 had little level when it reported for H, and then said only this.
    fn free_end(age: Height, last_word: Saved) -> Position {
        let (mut reports, staged) =
            (Reports::new(Some(key(0)), (0..4).map(key)), Staged { steps: 600, rate: 600 });
        let calls = Calls { count: 1000, weight: 1, limit: 2, follow_h: false };
        reports.set_calls(calls);
        for (peer, height, reach) in [(1, H + age, 250), (2, H + age, 250), (3, H, 10)] {
            reports.hear_staged(key(peer), staged);
            reports.hear_reach(key(peer), at(reach), u32::MAX);
            reports.hear(key(peer), &Report::new(height, 600, 0));
        }
        reports.hear_saved(key(3), saved(at(240), u32::MAX));
        reports.hear_saved(key(3), last_word);
        (0..age).for_each(|_| reports.set_calls(Calls { follow_h: true, ..calls }));
        let next = Next { height: H + age, enacted_at: Some(H), is_awaited: false, can_be_staged: true };
        reports.set_own(next, 600, staged, Some(at(250)));
        reports.set_cursor(Some(at(10)));
        let Plan::Ends(ends) = reports.plan(0, 0) else { panic!("it has a reach") };
        ends[0].position.clone()
    }

    #[test]
    fn a_validator_that_dies_after_a_low_report_counts_with_what_it_has_saved_from_the_next_block_on() {
        assert_eq!(free_end(0, saved(at(240), u32::MAX)), at(10));
        for age in [1, 2, 11, 500] {
            assert_eq!(free_end(age, saved(at(240), u32::MAX)), at(240));
        }
    }

    #[test]
    fn work_that_it_has_lost_or_that_is_for_another_upgrade_does_not_count() {
        assert_eq!(free_end(2, saved(at(30), u32::MAX)), at(30));
        assert_eq!(
            free_end(2, saved(Position { enacted_at: H + 1, ..at(240) }, u32::MAX)),
            Position::default()
        );
    }

    /// A block may level 1,000 units, and each has changed as many.
    #[test]
    fn the_longer_its_work_lags_the_less_of_it_a_block_adopts() {
        let ends = [1, 3, 7].map(|age| free_end(age, saved(at(240), 4000)).key[0]);
        assert_eq!(ends, [10 + 128, 10 + 64, 10 + 32]);
    }
}
