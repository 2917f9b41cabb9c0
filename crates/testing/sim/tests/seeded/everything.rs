//! Workloads and faults that know nothing of each other, in one run.

use crate::{assert_occurred, pass};
use stepwise_sim::{Fault, Scenario, check::judge, simulate};
use stepwise_types::Phase;

#[test]
fn one_run_has_a_migration_a_byzantine_validator_an_overload_a_change_of_roster_and_a_recovery() {
    let record = simulate(Scenario { faults: vec![Fault::LostHomes], ..Scenario::everything(0) });
    let violations = judge(&record);
    assert!(violations.is_empty(), "{violations:?}");
    let last = &record.chain.last().unwrap().state;
    assert_eq!((last.system().layout, last.header().migration.phase), (2, Phase::Finished));
    assert_occurred(&record.counts, &["forged blocks", "calls refused by a full pool"]);
    assert_ne!(last.epoch().validators, record.first.epoch().validators);
    assert_occurred(&record.counts, &["recoveries that a validator took"]);
}

#[test]
fn a_few_seeds_of_everything_keep_every_promise() {
    pass(Scenario::everything, 0..4, &["changes of roster", "calls refused by a full pool"]);
}
