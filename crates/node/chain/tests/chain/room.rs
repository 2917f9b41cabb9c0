//! State sync on a disk with no room for two states, and from peers that may never serve all of theirs.

use crate::download::metered;
use std::{collections::BTreeMap, sync::atomic::Ordering::Relaxed};
use stepwise_chain::{Data, Error, Part, Peers, Request, Response, Snapshot, Supply};
use stepwise_engine::State;
use stepwise_fixtures::chain::{
    CHAIN, LAST, MIGRATING, Machine, RUNTIMES, advance, assert_state, honest, peer, peers, simulate,
};
use stepwise_state::{Disk, Range};
use stepwise_types::{Genesis, Hash};
use tempfile::TempDir;

const ITEMS: u32 = 12_000;
const BYTES: u64 = ITEMS as u64 * 8000;

/// Gives the range, the length and the filler of the value with some number.
type Layout = fn(u32) -> (Range, usize, u8);

/// A node at height 0 of a chain with such items.
fn holding(layout: Layout) -> Data {
    let dir = TempDir::new().unwrap();
    let writer = Snapshot::create(dir.path()).unwrap();
    let mut tree = writer.store().empty();
    for range in [Range::Headers, Range::Entries] {
        let item = |number: u32| {
            let (own, length, filler) = layout(number);
            (own == range).then(|| (Hash::of(&number.to_le_bytes()).0.to_vec(), Some(vec![filler; length])))
        };
        tree = tree
            .apply(range, BTreeMap::from_iter((0..ITEMS).filter_map(item)).into_iter().collect())
            .unwrap();
    }
    let genesis = Genesis { ledger_root: tree.ledger_root(), ..CHAIN.genesis.clone() };
    let code = include_bytes!("../../../../../runtimes/dist/marrow-v1.wasm");
    writer.finish(&State::genesis(RUNTIMES.clone(), tree, &genesis, code).unwrap()).unwrap();
    let data =
        Data::open(Machine::default().disks(), &genesis, RUNTIMES.clone(), Default::default()).unwrap();
    data.found(&Snapshot::open(dir.path(), RUNTIMES.clone()).unwrap()).unwrap();
    data
}

/// Downloads until `limit` bytes have come, and then cuts the power. Gives whether it ended, and the bytes.
fn download(machine: &Machine, source: &Data, limit: u64) -> (bool, u64) {
    let data = Data::open(machine.disks(), source.genesis(), RUNTIMES.clone(), Default::default()).unwrap();
    let outcome = simulate(limit, async |host| {
        let (peer, sent) = metered(host, source, limit);
        match Peers::new(host.clone(), source.genesis(), vec![peer]).unwrap().sync(&data, &|_| {}).await {
            Err(Error::Retry(_)) => return (false, sent.load(Relaxed)),
            synced => assert_eq!(synced.unwrap().header(), source.state().unwrap().header()),
        }
        data.store().unwrap().audit().unwrap();
        (true, sent.load(Relaxed))
    });
    drop(data);
    machine.state.crash(limit);
    machine.history.crash(limit);
    outcome
}

#[test]
fn a_download_whose_target_is_rewritten_goes_on_in_place_through_power_cuts() {
    let old = holding(|_| (Range::Entries, 8000, 0));
    let rewrites: [(Layout, u64); 3] = [
        (|_| (Range::Entries, 8000, 1), BYTES),
        // No file dies by itself.
        (|number| (Range::Entries, 8000, u8::from(number % 3 == 0)), BYTES / 2),
        // Half of the bytes move to the range that comes first.
        (|number| ([Range::Headers, Range::Entries][number as usize % 2], 8000, 1), BYTES),
    ];
    for (layout, changed) in rewrites {
        let (new, machine) = (holding(layout), Machine::default());
        machine.state.set_capacity(Some(BYTES * 13 / 10));
        assert!(!download(&machine, &old, BYTES * 95 / 100).0);
        let (first, second) = (download(&machine, &new, changed / 2), download(&machine, &new, u64::MAX));
        assert!(!first.0 && second.0);
        assert!(first.1 + second.1 < changed * 11 / 10, "{first:?} and {second:?} for {changed}");
    }
}

#[test]
fn a_state_that_few_peers_offer_replaces_ours_only_once_all_of_it_has_come() {
    let (level, ahead) = (Machine::at(4).open().unwrap(), Machine::at(LAST).open().unwrap());
    let machine = Machine::at(4);
    let data = machine.open().unwrap();
    simulate(0, async |host| {
        let with = |holder| peers(host, [holder, honest(host, &level), honest(host, &level)]);
        let no_receipts = peer(host, &ahead, |request, response| match request {
            Request::Piece { part: Part::Receipts, height: 50, .. } => Some(Response::Unavailable),
            _ => Some(response),
        });
        for liar in [metered(host, &ahead, 0).0, metered(host, &ahead, 2_000_000).0, no_receipts] {
            assert!(matches!(with(liar).secure(&data, 5, &|_| {}).await, Err(Error::Retry(_))));
            let survivor = machine.copy();
            survivor.state.crash(1);
            assert_state(&survivor.open().unwrap().state().unwrap(), 4);
        }
        let (holder, sent) = metered(host, &ahead, u64::MAX);
        let Ok(Supply::Fetched(fetched)) = with(holder).secure(&data, 5, &|_| {}).await else { panic!() };
        assert_eq!(sent.load(Relaxed), 0, "the earlier attempts have brought every chunk");
        assert_state(&peers(host, []).adopt(&data, *fetched).await.unwrap(), LAST);
    });
    drop(data);
    machine.state.crash(1);
    machine.history.crash(1);
    let data = machine.open().unwrap();
    assert_state(&data.state().unwrap(), LAST);
    data.store().unwrap().audit().unwrap();
}

#[test]
fn a_state_that_over_a_third_offer_needs_no_room_beside_ours() {
    let (level, ahead) = (Machine::at(4).open().unwrap(), Machine::at(MIGRATING).open().unwrap());
    let machine = Machine::at(4);
    machine.state.set_capacity(Some(machine.state.used_bytes() * 11 / 10));
    let data = machine.open().unwrap();
    simulate(0, async |host| {
        let of = |nodes: [&Data; 3]| peers(host, nodes.map(|node| honest(host, node)));
        let refusal = of([&ahead, &level, &level]).secure(&data, 5, &|_| {}).await.err();
        assert!(matches!(refusal, Some(Error::Retry(reason)) if reason.contains("no room")));
        assert!(matches!(of([&ahead, &ahead, &level]).secure(&data, 5, &|_| {}).await, Ok(Supply::Offered)));
    });
    advance(&data, 5).unwrap();
}

#[test]
fn a_disk_that_is_short_in_a_migration_keeps_no_file_of_an_earlier_state() {
    for (free, keeps_files) in [(100 << 20, false), (4 << 30, true)] {
        let machine = Machine::at(MIGRATING - 2);
        let (data, disk) = (machine.open().unwrap(), &machine.state);
        disk.set_capacity(Some(disk.used_bytes() + free));
        let kept = |height| {
            advance(&data, height).unwrap();
            disk.sync().unwrap();
            data.store().unwrap().reclaimable_bytes() + disk.removed_but_open_bytes()
        };
        assert_eq!((MIGRATING - 1..MIGRATING + 3).map(kept).sum::<u64>() > 0, keeps_files);
        assert_eq!(data.is_short_of_room(), !keeps_files);
    }
}
