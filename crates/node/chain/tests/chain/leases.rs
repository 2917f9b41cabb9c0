//! What a node keeps for a peer that downloads its state.

use stepwise_chain::{Options, Retention};
use stepwise_fixtures::chain::{Machine, advance, honest, peers, simulate};
use stepwise_types::limits::EXPIRY_WINDOW;

#[test]
fn the_blocks_after_a_downloaded_state_stay_for_one_window() {
    let retention = Retention { max_bytes: 1, min_blocks: 2 };
    let source = Machine::at(0).open_with(Options { retention, ..Options::default() }).unwrap();
    let holds = |height| source.history().block(height).unwrap().is_some();
    advance(&source, 5).unwrap();
    simulate(0, async |host| {
        let empty = Machine::default().open().unwrap();
        peers(host, [honest(host, &source)]).sync(&empty, &|_| {}).await.unwrap();
    });
    advance(&source, 5 + EXPIRY_WINDOW).unwrap();
    assert!(!holds(5) && (6..=5 + EXPIRY_WINDOW).all(holds));
    advance(&source, 6 + EXPIRY_WINDOW).unwrap();
    assert!(!holds(6));
}

#[test]
#[should_panic(expected = "known issue: a slow sync finds its next block pruned")]
fn known_issue_a_sync_that_takes_over_a_window_still_finds_its_next_block() {
    let retention = Retention { max_bytes: 1, min_blocks: 2 };
    let source = Machine::at(0).open_with(Options { retention, ..Options::default() }).unwrap();
    let slow = Machine::default().open().unwrap();
    advance(&source, 5).unwrap();
    simulate(0, async |host| peers(host, [honest(host, &source)]).sync(&slow, &|_| {}).await.unwrap());
    advance(&source, 6 + EXPIRY_WINDOW).unwrap();
    let next = source.history().block(slow.state().unwrap().height() + 1).unwrap();
    assert!(next.is_some(), "known issue: a slow sync finds its next block pruned");
}
