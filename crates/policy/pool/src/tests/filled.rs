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
