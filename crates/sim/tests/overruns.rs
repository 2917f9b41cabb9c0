//! Seeds in which a validator at half speed has passed its budget in a fold.

use std::thread;
use stepwise_sim::{check::judge, simulate};

const SEEDS: [u64; 16] = [
    202_848, 200_075, 700_501, 202_271, 205_523, 700_053, 200_516, 206_263, 108_991, 108_206, 107_586,
    103_256, 300_163, 300_376, 1_100_806, 1_100_866,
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
