//! Seeds in which a validator that no fault has hit passes its budget. The test is expected to fail.

use stepwise_sim::{check::judge, simulate};

/// Any change to a node can shift what a seed does, so the test stops at the first that still fails.
const SEEDS: [u64; 12] = [
    202_848, 200_075, 700_501, 202_271, 205_523, 700_053, 200_516, 206_263, 108_991, 108_206, 107_586,
    103_256,
];

#[test]
#[should_panic(expected = "known issue: budget-in-simulation")]
fn known_issue_every_seed_keeps_the_budget() {
    for seed in SEEDS {
        let overrun = judge(&simulate(seed)).into_iter().find(|violation| violation.checker == "budget");
        assert!(overrun.is_none(), "known issue: budget-in-simulation: seed {seed}: {overrun:?}");
    }
}
