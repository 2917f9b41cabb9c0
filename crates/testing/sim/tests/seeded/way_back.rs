//! Provisional upgrades and returns, under ordinary faults.

use crate::pass;
use stepwise_sim::{Course, Scenario, Workload};

#[test]
fn a_few_seeds_keep_every_promise_across_returns() {
    pass(Scenario::way_back, 0..10, &["changes of roster", "state syncs", "wrong roots"]);
}

#[test]
fn each_kind_of_return_keeps_every_promise_under_faults() {
    let courses: [(_, &[_]); 4] = [
        (Course::Paused, &["pauses", "returns before F"]),
        (Course::Parked, &["returns over parked items"]),
        (Course::Repaired, &["repairs of an inverse", "returns after F"]),
        (Course::Confirmed, &["confirmations against a return"]),
    ];
    for (seed, (course, events)) in (0..).zip(courses) {
        let mut scenario = Scenario::way_back(seed);
        let Workload::Returns { first, .. } = &mut scenario.workloads[0] else { unreachable!() };
        *first = Some(course);
        pass(|_| scenario.clone(), seed..seed + 1, events);
    }
}
