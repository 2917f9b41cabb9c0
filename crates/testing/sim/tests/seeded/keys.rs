//! Members' keys change amid payments, migrations, faults and disasters.

use crate::pass;
use stepwise_sim::Scenario;

#[test]
fn a_few_seeds_keep_every_promise_while_keys_change() {
    pass(Scenario::keys, 0..4, &["payments signed again by another key"]);
}
