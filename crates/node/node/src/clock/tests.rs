//! The rules and the steady clocks together, for every mix of wrong clocks and silences among 4 and 7 validators.

use super::{
    rules::{Clocks, Reading},
    steady::{Dials, Steady},
};
use std::time::Duration;
use stepwise_lifecycle::Anchor;
use stepwise_types::{PublicKey, faults, quorum};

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
    steady: Vec<Steady>,
}

impl Network {
    /// All boot after an outage.
    fn boot(errors: &[i64], outage_ms: u64) -> Self {
        let now = 1_800_000_000_000;
        let last = Anchor { time_ms: now - outage_ms, seen: Duration::from_millis(now) };
        let mut network = Self { now, last, wall_errors: errors.to_vec(), steady: Vec::new() };
        network.steady = (0..errors.len()).map(|index| Steady::start(None, network.dials(index))).collect();
        network
    }

    fn restart_processes(&mut self) {
        for index in 0..self.steady.len() {
            self.steady[index] = Steady::start(self.steady[index].setting(), self.dials(index));
        }
    }

    fn dials(&self, index: usize) -> Dials {
        Dials { wall: self.now.saturating_add_signed(self.wall_errors[index]), since_boot: self.now }
    }

    fn clocks(&self) -> Clocks {
        Clocks::new(self.steady.len(), Duration::from_millis(BLOCK_MS))
    }

    fn reading(&self, index: usize, up: usize) -> Reading {
        let seen = Duration::from_millis(self.now);
        let shown = |index: usize| Anchor { time_ms: self.steady[index].read(self.dials(index)), seen };
        let mut clocks = self.clocks();
        (0..up)
            .filter(|peer| *peer != index)
            .for_each(|peer| clocks.hear(PublicKey([peer as u8; 32]), shown(peer)));
        clocks.accept(self.last);
        clocks.read(shown(index), self.last.time_ms)
    }

    /// The first `up` validators lead once each. It gives the errors of the stamps that a quorum accepted.
    fn round(&mut self, up: usize) -> Vec<i64> {
        let (mut errors, slack_ms) = (Vec::new(), self.clocks().slack_ms());
        for leader in 0..up {
            self.now += BLOCK_MS;
            let time_ms = self.reading(leader, up).stamp(true);
            let waits = (0..up).filter_map(|voter| self.reading(voter, up).until_accepted(time_ms));
            if waits.filter(|wait| wait.as_millis() <= u128::from(BLOCK_MS)).count()
                >= quorum(self.steady.len())
            {
                self.last = Anchor { time_ms, seen: Duration::from_millis(self.now) };
                errors.push(time_ms as i64 - self.now as i64);
            }
            for index in 0..up {
                let (dials, reading) = (self.dials(index), self.reading(index, up));
                self.steady[index].adjust(dials, &reading, !errors.is_empty(), slack_ms);
            }
        }
        assert!(!errors.is_empty(), "no block with {up} of {:?}", self.wall_errors);
        errors
    }
}

#[test]
fn right_stamps_stay_right_through_silences_restarts_and_wall_clocks_that_are_set() {
    for_each_case(|errors, up| {
        let mut network = Network::boot(errors, 0);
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

#[test]
fn after_an_outage_no_stamp_is_early_and_corrected_wall_clocks_bring_the_right_time() {
    for_each_case(|errors, up| {
        for outage_ms in [20_000, MINUTE, DAY, 3 * DAY] {
            for corrected_with in [up, errors.len()] {
                let mut network = Network::boot(errors, outage_ms as u64);
                let mut stamps = [network.round(up), network.round(corrected_with)].concat();
                network.wall_errors.fill(0);
                stamps.extend([network.round(corrected_with), network.round(corrected_with)].concat());
                let holds = stamps.iter().all(|error| *error <= LEAD) && is_right(stamps[stamps.len() - 1]);
                assert!(holds, "{up} and then {corrected_with} of {errors:?} after {outage_ms}: {stamps:?}");
            }
        }
    });
}

#[test]
fn up_to_f_wrong_clocks_make_no_old_block_seem_new() {
    for_each_case(|errors, up| {
        if errors.iter().filter(|error| !is_right(**error)).count() <= faults(errors.len()) {
            let network = Network::boot(errors, DAY as u64);
            assert!(is_right(network.reading(0, up).now() as i64 - network.now as i64), "{up} of {errors:?}");
        }
    });
}

#[test]
#[should_panic(expected = "known issue: one-shutdown-clock-holds-stamps-back")]
fn known_issue_one_slow_clock_and_one_silent_validator_hold_no_stamp_back_after_an_outage() {
    let stamps = Network::boot(&[-DAY, 0, 0, 0], DAY as u64).round(3);
    assert!(stamps.into_iter().any(is_right), "known issue: one-shutdown-clock-holds-stamps-back");
}
