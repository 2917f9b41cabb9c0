//! The run of `scripts/benchmarks/crowd.py`, with one modelled machine for every ten of its validators.

use super::{check, play};

/// The model has no connections. So it takes from that run how much more a call costs on the slowest machines while
/// 250 peers connect to each validator.
#[test]
#[should_panic(expected = "known issue: many-return")]
fn known_issue_full_blocks_keep_the_budget_while_hundreds_of_validators_reconnect() {
    let before = "machines 100x60..160 \n set all call_us=70 step_ms=1 noise=30 \n set 25..49 away
        warm 12 80000 \n warm 4 80000 \n expect calls=8000..12000 percent=..100";
    check(before);
    let played = play(&format!(
        "{before} \n set 25..49 honest \n set 1..99 call_us=112 \n warm 1 80000 \n expect percent=..100"
    ));
    assert!(!played.contains("BROKEN"), "known issue: many-return: {played}");
}
