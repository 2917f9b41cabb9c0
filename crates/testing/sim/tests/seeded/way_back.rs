//! Provisional upgrades and returns, under ordinary faults.

use crate::pass;
use stepwise_sim::Scenario;

#[test]
fn a_few_seeds_keep_every_promise_across_returns() {
    let returns = ["returns before F", "returns after F", "returns over parked items"];
    let motions = ["repairs of an inverse", "confirmations against a return", "pauses", "changes of roster"];
    pass(Scenario::way_back, 0..10, &[&returns[..], &motions, &["state syncs", "wrong roots"]].concat());
}
