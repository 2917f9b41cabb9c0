//! What a node keeps for a peer that downloads its state.

use std::time::UNIX_EPOCH;
use stepwise_chain::{Options, Part, Request, Response, Retention, Server};
use stepwise_fixtures::chain::{LAST, Machine, advance, honest, peers, simulate};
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
fn a_sync_that_takes_over_a_window_still_finds_its_next_block() {
    let retention = Retention { max_bytes: 1, min_blocks: 2 };
    let old_block = Request::Piece { part: Part::Body, height: 5, index: 0 };
    for (is_replaying, is_short_of_room) in [(false, false), (true, false), (false, true)] {
        let machine = Machine::at(0);
        let source = machine.open_with(Options { retention, ..Options::default() }).unwrap();
        let ask = |request: &Request| Server::new(source.clone()).answer(request, UNIX_EPOCH).unwrap();
        let chunk =
            Request::Chunk(4, borsh::BorshDeserialize::deserialize_reader(&mut std::io::repeat(0)).unwrap());
        advance(&source, 4).unwrap();
        ask(&Request::Lease(None));
        advance(&source, 10).unwrap();
        ask(&chunk);
        advance(&source, 10 + EXPIRY_WINDOW).unwrap();
        ask(if is_replaying { &old_block } else { &chunk });
        if is_short_of_room {
            advance(&source, LAST).unwrap();
            machine.history.set_capacity(Some(source.history().disk_bytes() * 3 / 2));
        }
        advance(&source, LAST).unwrap();
        (0..20).for_each(|_| source.prune().unwrap());
        assert_eq!(source.history().block(5).unwrap().is_none(), is_short_of_room);
    }
}

#[test]
fn asking_for_a_pruned_block_keeps_no_other() {
    let retention = Retention { max_bytes: 1, min_blocks: 2 };
    let source = Machine::at(0).open_with(Options { retention, ..Options::default() }).unwrap();
    let ask = |request| Server::new(source.clone()).answer(&request, UNIX_EPOCH).unwrap();
    advance(&source, 4).unwrap();
    ask(Request::Lease(None));
    advance(&source, 5 + EXPIRY_WINDOW).unwrap();
    for height in 6 + EXPIRY_WINDOW..=LAST {
        assert!(matches!(ask(Request::Piece { part: Part::Body, height: 5, index: 0 }), Response::Pruned));
        advance(&source, height).unwrap();
    }
    (0..20).for_each(|_| source.prune().unwrap());
    assert!(source.history().block(EXPIRY_WINDOW).unwrap().is_none());
}
