//! Workloads and faults that know nothing of each other, in one run.

use crate::pass;
use stepwise_sim::Scenario;

#[test]
fn a_few_seeds_of_everything_keep_every_promise() {
    pass(Scenario::everything, 0..4, &["changes of roster", "calls refused by a full pool"]);
}
