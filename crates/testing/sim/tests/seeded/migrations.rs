//! Upgrades under ordinary faults.

use crate::pass;
use stepwise_sim::{Scenario, simulate};

#[test]
fn a_few_seeds_keep_every_promise() {
    let lies = ["false sync answers", "false pace reports", "wrong roots"];
    let events = ["state syncs", "halts", "folds", "demands", "new epochs"];
    let paced = [
        "sweeps timed on spared validators",
        "sweeps timed on validators after a fault",
        "sweeps held by the pace",
    ];
    // Ten of them give v2 the ceiling, the faulty code and the pause. The others give those to v3.
    pass(Scenario::migration, 0..16, &[&lies[..], &events, &paced].concat());
}

#[test]
fn a_seed_replays_its_run() {
    let [first, again, other] = [12, 12, 13].map(|seed| {
        let record = simulate(Scenario::migration(seed));
        let last = record.chain.last().map(|entry| entry.block.header.hash());
        (record.fingerprint, record.counts, last, format!("{:?}", record.answers))
    });
    assert!(first == again && first.0 != other.0);
}
