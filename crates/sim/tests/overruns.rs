//! Seeds in which a validator at half speed has passed its budget in a fold.

use std::thread;
use stepwise_sim::{check::judge, simulate};

const SEEDS: [u64; 15] = [
    202_848, 200_075, 700_501, 202_271, 205_523, 700_053, 200_516, 206_263, 108_991, 108_206, 107_586,
    103_256, 300_163, 1_100_806, 1_100_866,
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
    let (budget, others): (Vec<_>, Vec<_>) =
        judge(&simulate(300_376)).into_iter().partition(|it| it.checker == "budget");
    assert!(others.is_empty(), "{others:?}");
    assert!(budget.is_empty(), "known issue: dear-step: {budget:?}");
}
