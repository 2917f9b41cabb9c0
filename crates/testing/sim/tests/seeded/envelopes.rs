//! Files of payments are sent again and again amid migrations, changes of keys, faults and disasters.

use crate::pass;
use stepwise_sim::Scenario;

#[test]
fn a_few_seeds_pay_each_file_once() {
    let events = [
        "repeated calls that did not run",
        "calls refused for a reused id",
        "payments that took several blocks",
    ];
    pass(Scenario::envelopes, 0..4, &events);
}
