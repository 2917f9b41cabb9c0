//! Seeds in which a validator at half speed passed its budget in a fold.

use stepwise_sim::{check::judge, simulate};

#[test]
fn a_slow_validator_keeps_its_budget_in_a_fold() {
    for seed in [205_523, 700_053, 200_516, 206_263, 108_991, 108_206, 103_256, 300_163, 300_376] {
        let violations = judge(&simulate(seed));
        assert!(violations.is_empty(), "seed {seed}: {violations:?}");
    }
}
