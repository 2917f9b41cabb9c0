//! Damage and state syncs cost a node no block but those that are damaged.

use crate::history::{oldest_files, record_start};
use futures::StreamExt;
use std::{
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};
use stepwise_chain::{Data, Error, Options, Part, Request, Response, Retention};
use stepwise_engine::State;
use stepwise_fixtures::chain::{CHAIN, LAST, Machine, advance, assert_state, honest, peer, peers, simulate};
use stepwise_state::Disk;
use stepwise_types::{Height, receipts_hash};

fn assert_holds(data: &Data, heights: RangeInclusive<Height>) {
    for height in heights {
        let (block, history) = (&CHAIN.block(height).0, data.history());
        assert!(history.block(height).unwrap().as_ref() == Some(block), "it lacks block {height}");
        assert_eq!(receipts_hash(&history.receipts(height).unwrap().unwrap()), block.header.receipts_hash);
    }
}

/// Syncs from a peer that gives `answer` for the bodies of `lacked`.
fn sync_without(
    data: &Data,
    source: &Data,
    lacked: RangeInclusive<Height>,
    answer: Response,
) -> Result<State, Error> {
    let conduct = move |request: &Request, response| match request {
        Request::Piece { part: Part::Body, height, .. } if lacked.contains(height) => Some(answer.clone()),
        _ => Some(response),
    };
    simulate(0, async |host| peers(host, [peer(host, source, conduct)]).sync(data, &|_| {}).await)
}

/// Syncs from a peer that has pruned the bodies up to `pruned`.
fn sync(data: &Data, source: &Data, pruned: Height) -> Result<State, Error> {
    sync_without(data, source, 0..=pruned, Response::Pruned)
}

#[test]
fn a_crash_at_any_write_of_a_sync_loses_no_block_whether_or_not_the_peers_have_those_between() {
    let source = Machine::at(8).open().unwrap();
    for (pruned, first) in [(4, 5), (6, 7)] {
        let job = |machine: &Machine| machine.open().and_then(|data| sync(&data, &source, pruned)).is_ok();
        Machine::at(4).crash_at_every_write(job, |machine, _| {
            let data = machine.open().unwrap();
            assert_holds(&data, 1..=4);
            if data.state().is_none_or(|state| state.height() < 8) {
                sync(&data, &source, pruned).unwrap();
            }
            advance(&data, 9).unwrap();
            assert_holds(&data, 1..=4);
            assert_holds(&data, first..=9);
        });
    }
}

#[test]
fn a_sync_that_cannot_get_a_block_between_for_now_goes_on_later() {
    let (source, data) = (Machine::at(20).open().unwrap(), Machine::at(4).open().unwrap());
    assert!(matches!(sync_without(&data, &source, 9..=9, Response::Unavailable), Err(Error::Retry(_))));
    assert_state(&sync(&data, &source, 8).unwrap(), 20);
    assert_eq!(data.history().first(), Some(1));
    assert_holds(&data, 1..=20);
}

#[test]
fn a_sync_that_goes_on_at_an_earlier_state_runs_the_blocks_that_it_has_stored() {
    let [early, late, data] = [8, 20, 4].map(|height| Machine::at(height).open().unwrap());
    simulate(0, async |host| {
        let no_chunks =
            |it: &Request, response| Some(if it.is_bulk() { Response::Unavailable } else { response });
        assert!(peers(host, [peer(host, &late, no_chunks)]).sync(&data, &|_| {}).await.is_err());
        assert_state(&peers(host, [honest(host, &early)]).sync(&data, &|_| {}).await.unwrap(), 20);
    });
    assert_holds(&data, 1..=20);
}

#[test]
fn a_damaged_state_costs_no_block_through_a_crash_at_any_write() {
    let (source, damaged) = (Machine::at(8).open().unwrap(), Machine::at(4));
    assert!(damaged.state.flip("manifest", 20));
    damaged.crash_at_every_write(
        |machine| Data::mend(&machine.disks()).is_ok(),
        |machine, _| {
            Data::mend(&machine.disks()).unwrap();
            let data = machine.open().unwrap();
            assert_state(&sync(&data, &source, 4).unwrap(), 8);
            assert_holds(&data, 1..=8);
        },
    );
}

#[test]
fn a_damaged_late_block_costs_neither_the_state_nor_another_block() {
    let source = Machine::at(101).open().unwrap();
    for (kind, height) in (0..3).flat_map(|kind| [(kind, 90), (kind, 100)]) {
        let machine = Machine::at(100);
        let name = &oldest_files(&machine.history)[kind];
        // Block 0 has no body.
        let index = height as usize - usize::from(kind == 0);
        assert!(machine.history.flip(name, record_start(&machine.history, name, index) + 25));
        let read = machine.open().and_then(|data| data.history().block(height));
        assert!(matches!(read, Err(Error::Damaged(_))));

        Data::mend(&machine.disks()).unwrap();
        let (data, chunks) = (machine.open().unwrap(), Arc::new(AtomicU64::new(0)));
        assert_holds(&data, 1..=height - 1);
        let counter = chunks.clone();
        let conduct = move |request: &Request, response| match request {
            Request::Piece { part: Part::Body, height, .. } if *height < 85 => Some(Response::Pruned),
            _ => {
                let bytes = if request.is_bulk() { stepwise_types::encode(&response).len() } else { 0 };
                counter.fetch_add(bytes as u64, Relaxed);
                Some(response)
            }
        };
        let synced =
            simulate(0, async |host| peers(host, [peer(host, &source, conduct)]).sync(&data, &|_| {}).await);
        assert_state(&synced.unwrap(), 101);
        assert!(chunks.load(Relaxed) < 100_000, "it fetched the state anew");
        drop(data);
        assert_holds(&machine.open().unwrap(), 1..=101);
    }
}

#[test]
fn blocks_that_were_set_aside_count_towards_the_budget_and_go_first() {
    let (source, machine) = (Machine::at(101).open().unwrap(), Machine::at(50));
    sync(&machine.open().unwrap(), &source, 60).unwrap();
    let data = machine.open().unwrap();
    assert_holds(&data, 1..=50);
    assert_eq!((data.history().block(55).unwrap(), data.history().first()), (None, Some(61)));
    let max_bytes = data.history().disk_bytes();
    assert!(machine.history.used_bytes() - max_bytes < 1000);
    drop(data);
    let data = machine
        .open_with(Options { retention: Retention { max_bytes, min_blocks: 2 }, ..Options::default() });
    let data = data.unwrap();
    advance(&data, 102).unwrap();
    assert_eq!(data.history().receipts(1).unwrap(), None);
    assert_holds(&data, 61..=102);
}

#[test]
fn a_download_that_an_earlier_release_left_unfinished_loses_no_block() {
    let (source, machine) = (Machine::at(LAST).open().unwrap(), Machine::at(4));
    machine.history.replace("installing", b"1 download\n").unwrap();
    let data = machine.open().unwrap();
    assert_state(&sync(&data, &source, 100).unwrap(), LAST);
    assert_holds(&data, 1..=4);
}

#[test]
fn a_node_without_a_state_serves_its_blocks_and_vouches_for_nothing_else() {
    let machine = Machine::at(5);
    Data::mend(&machine.disks()).unwrap();
    let data = machine.open().unwrap();
    simulate(0, async |host| {
        let holder = peers(host, [honest(host, &data)]);
        let blocks: Vec<_> = holder.blocks(CHAIN.header(0).clone()).take(6).collect().await;
        assert!((1..=5).all(|height| blocks[height as usize - 1].as_ref() == Ok(CHAIN.block(height))));
        assert!(matches!(blocks[5], Err(Error::Retry(_))) && !holder.offer_state_from(0).await);
    });
}

#[test]
fn a_sync_ends_though_only_one_peer_has_a_state_and_that_one_has_pruned_the_blocks_between() {
    let (source, data) = (Machine::at(20).open().unwrap(), Machine::at(4).open().unwrap());
    let empty = Machine::default().open().unwrap();
    simulate(0, async |host| {
        let holder = peer(host, &source, |request: &Request, response| match request {
            Request::Piece { part: Part::Body, height: ..10, .. } => Some(Response::Pruned),
            _ => Some(response),
        });
        let (all, start) =
            (peers(host, [holder, honest(host, &empty), honest(host, &empty)]), host.elapsed());
        while all.sync(&data, &|_| {}).await.is_err() {
            assert!((host.elapsed() - start).as_secs() < 40, "it waits for blocks that nobody has");
            host.sleep(std::time::Duration::from_secs(5)).await;
        }
    });
    assert_state(&data.state().unwrap(), 20);
    assert_holds(&data, 1..=4);
    assert_holds(&data, 10..=20);
}
