//! Seeds in which a validator at half speed has passed its budget in a fold.

use std::thread;
use stepwise_sim::{check::judge, simulate};

const SEEDS: [u64; 14] = [
    202_848, 200_075, 700_501, 202_271, 205_523, 700_053, 206_263, 108_991, 108_206, 107_586, 103_256,
    300_163, 1_100_806, 1_100_866,
];

#[test]
fn a_slow_validator_keeps_its_budget_in_a_fold() {
    let run = |seeds: &[u64]| {
        for &seed in seeds {
            let violations = judge(&simulate(seed));
            assert!(violations.is_empty(), "seed {seed}: {violations:?}");
        }
    };
    thread::scope(|scope| SEEDS.chunks(4).for_each(|seeds| drop(scope.spawn(move || run(seeds)))));
}

/// A validator at half speed has fetched the state just before a block of one very dear step.
#[test]
#[should_panic(expected = "known issue: dear-step")]
fn known_issue_a_very_dear_step_just_after_a_state_sync_fits_the_budget() {
    fails_only(300_376, "budget", "dear-step");
}

/// It must keep its budget like the others.
#[test]
#[should_panic(expected = "known issue: budget-in-simulation")]
fn known_issue_a_fold_of_very_dear_steps_ends_in_time_beside_a_silent_liar() {
    fails_only(200_516, "progress", "budget-in-simulation");
}

/// Names the issue only if no other checker fails.
fn fails_only(seed: u64, checker: &str, issue: &str) {
    let (known, others): (Vec<_>, Vec<_>) =
        judge(&simulate(seed)).into_iter().partition(|it| it.checker == checker);
    assert!(others.is_empty(), "seed {seed}: {others:?}");
    assert!(known.is_empty(), "known issue: {issue}: {known:?}");
}
