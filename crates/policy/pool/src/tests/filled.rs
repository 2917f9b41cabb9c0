//! The tests of floods, outages and room again, in blocks that other nodes' clients fill.
#![allow(clippy::duplicate_mod, reason = "they get other queues here")]

#[path = "floods.rs"]
mod floods;
#[path = "outage.rs"]
mod outage;
#[path = "room.rs"]
mod room;

use super::*;

fn queue() -> Node {
    queue_among(VALIDATORS)
}

fn queue_among(validators: usize) -> Node {
    Node { others_fill_blocks: true, ..super::queue_among(validators) }
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_flood_is_refused_before_busy_members_in_a_quarter_of_a_block() {
    let longest = floods::longest_refusal_of_the_busy(4);
    assert!(longest <= 2, "known issue: a payment was refused for {longest} blocks");
}
