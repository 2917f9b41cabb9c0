//! Calls and motions at the small end of a block's size, and beside a fold.

use serde_json::json;
use std::time::Duration;
use stepwise_fixtures::ledger::*;
use stepwise_types::{
    BlockTimeChange, Params,
    capacity::{STANDARD_TRANSFER, TRANSFERS_IN_BLOCK},
    governance::Action,
};

fn founded(capacity: u64, block_time_s: u64) -> Chain {
    let params = Params::for_devnet(Duration::from_secs(block_time_s), 2);
    Chain::with_params(&[("a0".into(), 1000, vec![])], params.with_capacity(capacity).unwrap())
}

/// It may be refused.
fn change_block_time(chain: &mut Chain, block_time_ms: u64) {
    let (height, sequence) = (chain.state.height() + 20, chain.state.system().ballots.sequence);
    if chain.decide(Action::BlockTime(BlockTimeChange { block_time_ms, height })).is_none() {
        chain.govern(chain.ready_for(sequence, 0..3));
    }
    chain.idle_until(height);
}

#[test]
#[should_panic(expected = "known issue: smallest-blocks")]
fn known_issue_the_smallest_block_holds_the_longest_memo() {
    let mut chain = founded(*TRANSFERS_IN_BLOCK.start(), 1);
    let hold =
        json!({"place_hold": {"account": "a0", "hold": "1", "amount": "1", "memo": "m".repeat(16_000)}});
    assert_eq!(chain.block(0, &[hold]).len(), 1, "known issue: smallest-blocks");
}

#[test]
fn a_shorter_block_time_leaves_a_block_its_least_size() {
    let mut chain = founded(7, 3);
    change_block_time(&mut chain, 100);
    assert!(TRANSFERS_IN_BLOCK.contains(&chain.state.limits().transfers()));
}

#[test]
#[should_panic(expected = "known issue: smallest-blocks")]
fn known_issue_a_shorter_block_time_keeps_a_lowered_capacity() {
    let mut chain = founded(6_666, 6);
    assert_eq!(chain.decide(Action::BlockWeight(6 * 250 * STANDARD_TRANSFER)), None);
    change_block_time(&mut chain, 1000);
    assert_eq!(chain.state.capacity(), 250, "known issue: smallest-blocks");
}

/// The standard traffic takes 45% of the default capacity.
#[test]
#[should_panic(expected = "known issue: price-of-a-fold")]
fn known_issue_a_transfer_in_a_fold_leaves_room_for_the_standard_traffic() {
    let mut chain = Chain::on_v2(&["a0", "a1"].map(|id| (id.to_owned(), 1000, vec![1; 8])));
    chain.prepare("marrow-v3");
    let transfer = chain.sign(&transfer("a0", "a1", 1));
    let proposal = chain.propose(0, Vec::new(), vec![transfer]);
    let [weight] = proposal.applied.weights[..] else { panic!("the transfer waits") };
    assert!(weight * 45 <= STANDARD_TRANSFER * 100, "known issue: price-of-a-fold: it weighs {weight}");
}
