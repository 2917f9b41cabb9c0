//! Calls weigh reads of the disk, from the start or once the ledger has grown.

use crate::pass;
use stepwise_sim::Scenario;

#[test]
fn a_few_seeds_keep_every_promise_on_both_sides_of_the_cache() {
    pass(Scenario::beyond_cache, 0..3, &["repeated calls that did not run"]);
}
