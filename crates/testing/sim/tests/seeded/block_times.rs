//! The block time changes amid migrations and faults.

use stepwise_sim::Scenario;

#[test]
fn changes_of_the_block_time_keep_every_promise() {
    let events =
        ["new block times in a migration", "long lives found to have run", "long lives found expired"];
    crate::pass(Scenario::block_times, 0..4, &events);
}
