//! The rules and the steady clocks together, for every mix of wrong clocks and silences among 4 and 7 validators.

use super::{
    rules::{Clocks, Reading, Shown},
    steady::{Dials, Steady},
};
use crate::Anchor;
use std::time::Duration;
use stepwise_types::{PublicKey, api::TimeDoubt, faults, quorum};

const BLOCK_MS: u64 = 1000;
const MINUTE: i64 = 60_000;
const DAY: i64 = 1440 * MINUTE;
/// A clock that is so slow gets no notice, and counts as right.
const SLIGHT: i64 = -2000;
/// A leader may be so far ahead of a quorum.
const LEAD: i64 = 250;
const ERRORS: [i64; 6] = [-DAY, -MINUTE, SLIGHT, 0, MINUTE, DAY];

fn is_right(error: i64) -> bool {
    (SLIGHT..=LEAD).contains(&error)
}

/// Every way to give errors to so many clocks, in any order.
fn mixes(clocks: usize) -> Vec<Vec<i64>> {
    let longer = |mix: Vec<i64>| ERRORS.map(|error| [&mix[..], &[error]].concat());
    (0..clocks).fold(vec![vec![]], |mixes, _| {
        mixes.into_iter().flat_map(longer).filter(|it| it.is_sorted()).collect()
    })
}

/// Runs `check` on the clocks' errors and on how many of them are heard, wherever fewer than a quorum are wrong.
fn for_each_case(check: impl Fn(&[i64], usize)) {
    for validators in [4, 7] {
        for silent in 0..=faults(validators) {
            for heard in mixes(validators - silent) {
                for errors in mixes(silent).iter().map(|silent| [&heard[..], silent].concat()) {
                    if errors.iter().filter(|error| !is_right(**error)).count() < quorum(validators) {
                        check(&errors, heard.len());
                    }
                }
            }
        }
    }
}

/// Validators whose messages take no time.
struct Network {
    now: u64,
    /// The last stamp, and when it was accepted.
    last: Anchor,
    wall_errors: Vec<i64>,
    steady: Vec<Option<Steady>>,
}

impl Network {
    /// All boot after an outage that no steady clock outlasted.
    fn boot(errors: &[i64], outage_ms: u64) -> Self {
        let now = 1_800_000_000_000;
        let last = Anchor { time_ms: now - outage_ms, seen: Duration::from_millis(now) };
        Self { now, last, wall_errors: errors.to_vec(), steady: vec![None; errors.len()] }
    }

    /// The same, and every operator accepts their wall clock, right or wrong.
    fn accepted(errors: &[i64], outage_ms: u64) -> Self {
        let mut network = Self::boot(errors, outage_ms);
        (0..errors.len()).for_each(|index| network.start_clock(index, network.dials(index).wall));
        network
    }

    fn start_clock(&mut self, index: usize, time: u64) {
        self.steady[index] = Some(Steady::at(time, self.dials(index)));
    }

    /// The operators of the first `up` validators give the outage's true length, which counts where `node vouch` lets it.
    fn vouch(&mut self, up: usize) {
        for index in 0..up {
            let guess = self.clocks(index, up).guess(self.wall(index), self.last.time_ms);
            let outage = Duration::from_millis(self.now - self.last.time_ms);
            if self.steady[index].is_none() && guess.doubt(Some(outage)).is_none() {
                self.start_clock(index, guess.time_ms);
            }
        }
    }

    fn restart_processes(&mut self) {
        for index in 0..self.steady.len() {
            self.steady[index] =
                self.steady[index].map(|it| Steady::with_offset(it.offset_ms, self.dials(index)));
        }
    }

    fn dials(&self, index: usize) -> Dials {
        Dials { wall: self.now.saturating_add_signed(self.wall_errors[index]), since_boot: self.now }
    }

    fn wall(&self, index: usize) -> Anchor {
        Anchor { time_ms: self.dials(index).wall, seen: Duration::from_millis(self.now) }
    }

    fn shown(&self, index: usize) -> Shown {
        let (steady, wall) = (self.steady[index], self.wall(index));
        let time_ms = steady.map_or(wall.time_ms, |it| it.read(self.dials(index)));
        Shown { clock: Anchor { time_ms, ..wall }, is_steady: steady.is_some() }
    }

    fn clocks(&self, index: usize, up: usize) -> Clocks {
        let mut clocks = Clocks::new(self.steady.len(), Duration::from_millis(BLOCK_MS));
        (0..up)
            .filter(|peer| *peer != index)
            .for_each(|peer| clocks.hear(PublicKey([peer as u8; 32]), self.shown(peer)));
        clocks.accept(self.last);
        clocks
    }

    fn reading(&self, index: usize, up: usize) -> Reading {
        self.clocks(index, up).read(self.shown(index), self.last.time_ms)
    }

    fn adjust(&mut self, index: usize, up: usize) {
        let (clocks, dials, agreed) =
            (self.clocks(index, up), self.dials(index), self.reading(index, up).agreed());
        if let Some(steady) = &mut self.steady[index] {
            agreed.into_iter().for_each(|agreed| steady.compare(dials, agreed, clocks.slack_ms()));
        } else if let Some(time) = clocks.time_to_take(self.wall(index), Some(self.last.time_ms)) {
            self.start_clock(index, time);
        }
    }

    /// The first `up` validators lead once each, if they can. It gives the errors of the stamps that a quorum accepted.
    fn try_round(&mut self, up: usize) -> Vec<i64> {
        let mut errors = Vec::new();
        for leader in 0..up {
            self.now += BLOCK_MS;
            let time_ms = self.reading(leader, up).stamp(true);
            let waits = (0..up).filter_map(|voter| self.reading(voter, up).until_accepted(time_ms));
            let votes = waits.filter(|wait| wait.as_millis() <= u128::from(BLOCK_MS)).count();
            if self.steady[leader].is_some() && votes >= quorum(self.steady.len()) {
                self.last = Anchor { time_ms, seen: Duration::from_millis(self.now) };
                errors.push(time_ms as i64 - self.now as i64);
            }
            (0..up).for_each(|index| self.adjust(index, up));
        }
        errors
    }

    fn round(&mut self, up: usize) -> Vec<i64> {
        let errors = self.try_round(up);
        assert!(!errors.is_empty(), "no block with {up} of {:?}", self.wall_errors);
        errors
    }
}

#[test]
fn right_stamps_stay_right_through_silences_restarts_and_wall_clocks_that_are_set() {
    for_each_case(|errors, up| {
        let mut network = Network::accepted(errors, 0);
        let mut stamps = [network.round(up), network.round(errors.len()), network.round(up)].concat();
        for error in [365 * DAY, -365 * DAY, 0] {
            network.wall_errors.fill(error);
            stamps.extend(network.round(up));
            network.restart_processes();
            stamps.extend(network.round(errors.len()));
        }
        assert!(stamps.iter().copied().all(is_right), "{up} of {errors:?}: {stamps:?}");
    });
}

const OUTAGES: [i64; 4] = [20_000, MINUTE, DAY, 3 * DAY];

#[test]
fn after_an_outage_no_stamp_is_wrong_and_corrected_wall_clocks_bring_the_right_time() {
    for_each_case(|errors, up| {
        for outage_ms in OUTAGES {
            for corrected_with in [up, errors.len()] {
                let mut network = Network::boot(errors, outage_ms as u64);
                let mut stamps = network.try_round(up);
                network.vouch(up);
                stamps.extend([network.try_round(up), network.try_round(corrected_with)].concat());
                network.wall_errors.fill(0);
                network.vouch(corrected_with);
                stamps.extend([network.round(corrected_with), network.round(corrected_with)].concat());
                let holds = stamps.iter().copied().all(is_right);
                assert!(holds, "{up} and then {corrected_with} of {errors:?} after {outage_ms}: {stamps:?}");
            }
        }
    });
}

#[test]
fn no_stamp_is_early_though_operators_accept_fewer_than_a_quorum_of_wrong_clocks() {
    for_each_case(|errors, up| {
        for outage_ms in OUTAGES {
            let mut network = Network::accepted(errors, outage_ms as u64);
            let stamps = [network.round(up), network.round(errors.len())].concat();
            assert!(
                stamps.iter().all(|error| *error <= LEAD),
                "{up} of {errors:?} after {outage_ms}: {stamps:?}"
            );
        }
    });
}

#[test]
fn more_than_f_steady_clocks_that_outlast_an_outage_give_right_stamps_whatever_all_wall_clocks_say() {
    for validators in [4, 7] {
        for errors in mixes(validators) {
            for (up, outage_ms) in
                [(validators, MINUTE), (quorum(validators), MINUTE), (quorum(validators), DAY)]
            {
                let mut network = Network::boot(&errors, outage_ms as u64);
                (0..=faults(validators)).for_each(|index| network.start_clock(index, network.now));
                let stamps = network.round(up);
                assert!(stamps.iter().copied().all(is_right), "{up} of {errors:?}: {stamps:?}");
            }
        }
    }
}

#[test]
fn f_false_steady_clocks_give_no_validator_its_time() {
    let mut network = Network::boot(&[DAY, DAY, -DAY, -DAY, 0, 0, 0], DAY as u64);
    (0..2).for_each(|index| network.start_clock(index, network.dials(index).wall));
    assert_eq!(network.try_round(7), [0; 0]);
    assert!(network.steady[2..].iter().all(Option::is_none));
}

#[test]
fn up_to_f_wrong_clocks_make_no_old_block_seem_new() {
    for_each_case(|errors, up| {
        if errors.iter().filter(|error| !is_right(**error)).count() <= faults(errors.len()) {
            let network = Network::accepted(errors, DAY as u64);
            assert!(is_right(network.reading(0, up).now() as i64 - network.now as i64), "{up} of {errors:?}");
        }
    });
}

#[test]
fn one_slow_clock_and_one_silent_validator_hold_no_stamp_back_after_an_outage() {
    let mut network = Network::boot(&[-DAY, 0, 0, 0], DAY as u64);
    network.vouch(3);
    assert!(network.round(3).into_iter().all(is_right));
}

#[test]
fn a_true_outage_gives_the_time_of_the_right_clocks_though_the_others_are_within_its_leeway() {
    for error in [-4 * MINUTE, MINUTE, 4 * MINUTE] {
        for errors in [&[error, error, 0, 0][..], &[error, error, error, 0, 0, 0, 0]] {
            let mut network = Network::boot(errors, DAY as u64);
            (1..=errors.len()).for_each(|up| network.vouch(up));
            assert!(network.round(errors.len()).into_iter().all(is_right), "{errors:?}");
        }
    }
}

#[test]
fn a_rough_word_takes_no_side_between_clocks_that_it_cannot_tell_apart() {
    let network = Network::boot(&[4 * MINUTE, 4 * MINUTE, 0, 0], DAY as u64);
    for said in [None, Some(Duration::from_millis((DAY + 3 * MINUTE) as u64))] {
        for index in 0..4 {
            let doubt = network.clocks(index, 4).guess(network.wall(index), network.last.time_ms).doubt(said);
            assert!(matches!(doubt, Some(TimeDoubt::Rival(_))), "{index} {said:?}: {doubt:?}");
        }
    }
}

#[test]
fn an_exact_word_confirms_no_quorum_of_clocks_against_the_one_that_it_matches() {
    let mut network = Network::boot(&[MINUTE, MINUTE, MINUTE, 0], DAY as u64);
    network.vouch(4);
    assert!(network.steady.iter().all(Option::is_none));
}

#[test]
fn a_wall_clock_counts_between_steady_clocks_that_have_drifted_apart_and_not_beside_them() {
    for (error, has_time) in [(0, true), (MINUTE, false), (-MINUTE, false)] {
        let mut network = Network::accepted(&[error, 8000, -8000, 0], 0);
        network.steady[0] = None;
        network.adjust(0, 4);
        assert_eq!(network.steady[0].is_some(), has_time, "{error}");
    }
}
