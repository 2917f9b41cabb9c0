//! What runs on many machines showed. That of `crowd.py` has one modelled machine for every ten of its validators.

use super::{check, play};

/// The model has no connections. So it takes from that run how much more a call costs on the slowest machines while
/// 250 peers connect to each validator.
#[test]
fn full_blocks_keep_the_budget_while_hundreds_of_validators_reconnect() {
    let before =
        "machines 100x60..160 \n limit 8000 \n set all call_us=70 step_ms=1 noise=30 \n set 25..49 away
        warm 12 80000 \n warm 4 80000 \n expect calls=8000..12000 percent=..100";
    check(before);
    check(&format!(
        "{before} \n set 25..49 honest \n set 1..99 call_us=112 \n warm 1 80000 \n expect percent=..100"
    ));
}

/// The margin is a factor of two for a full block. On a bad day, a download once made a few replayed calls five times as dear.
#[test]
fn a_replayed_block_keeps_the_budget_unless_its_machine_stalls_beyond_the_margin() {
    for (calls, call_us, percent) in [(20_000, 20, "..100"), (90_000, 30, "..100"), (20_000, 100, "101..")] {
        check(&format!(
            "warm 12 {calls} \n set 3 away call_us={call_us} \n warm 1 {calls} \n expect replay_percent={percent}"
        ));
    }
}

/// The model has no downloads either. On the bad day, a call cost five times as much in a few replayed blocks.
#[test]
#[should_panic(expected = "known issue: replay-after-sample")]
fn known_issue_a_replayed_block_keeps_the_budget_beside_the_other_work_of_a_return() {
    let replay = |call_us| {
        format!(
            "warm 12 20000 \n set 3 away call_us={call_us} \n warm 1 20000 \n expect replay_percent=..100"
        )
    };
    check(&replay(20));
    let played = play(&replay(100));
    assert!(!played.contains("BROKEN"), "known issue: replay-after-sample: {played}");
}
