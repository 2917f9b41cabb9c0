//! An archive keeps H-1 to F while the rest is pruned.

use std::{
    path::Path,
    time::{Duration, SystemTime, UNIX_EPOCH},
};
use stepwise_chain::{Data, Error, Handover, Options, Request, Response, Retention, Server, Snapshot};
use stepwise_fixtures::{
    chain::{
        CHAIN, H, LAST, Machine, RUNTIMES, advance, assert_state, genesis_folder, honest, peers, saved,
        simulate, validators,
    },
    epochs::{GENESIS, recovery},
};
use stepwise_state::Disk;
use tempfile::TempDir;

fn options(dir: &Path) -> Options {
    Options {
        retention: Retention { max_bytes: 1, min_blocks: 2 },
        archive: Some(dir.to_owned()),
        ..Options::default()
    }
}

fn assert_archived(data: &Data, dir: &Path) {
    let finish = (H..).find(|&height| !CHAIN.header(height).migration.phase.is_open()).unwrap();
    let snapshot = Snapshot::open(dir.join((H - 1).to_string()), RUNTIMES.clone()).unwrap();
    snapshot.check(&|_| {}).unwrap();
    assert_state(snapshot.state(), H - 1);
    assert_eq!(snapshot.finality().unwrap().header.height, H, "H-1 is final only through H");
    assert_eq!(snapshot.history().last(), (finish..).find(|&height| CHAIN.block(height).1.is_some()));
    assert!(data.history().first() > Some(finish + 1));
    for height in H..=finish {
        assert_eq!(data.history().block(height).unwrap().as_ref(), Some(&CHAIN.block(height).0));
    }
}

#[test]
fn an_archive_survives_pruning_restarts_and_a_restore() {
    let (dir, machine) = (TempDir::new().unwrap(), Machine::at(100));
    for height in [H - 1, H, H + 2, LAST] {
        advance(&machine.open_with(options(dir.path())).unwrap(), height).unwrap();
    }
    let data = machine.open_with(options(dir.path())).unwrap();
    assert_archived(&data, dir.path());
    data.restore(&saved(4).1, true).unwrap();
    assert!(data.history().block(H).unwrap().is_some());
}

#[test]
fn a_node_with_an_archive_prunes_no_more_headers() {
    let dir = TempDir::new().unwrap();
    let data = Machine::at(0).open_with(options(dir.path())).unwrap();
    advance(&data, LAST).unwrap();
    assert!(data.history().receipts(1).unwrap().is_none() && data.history().header(1).unwrap().is_some());
}

#[test]
fn a_damaged_archive_is_no_reason_to_discard_the_state() {
    let (dir, machine) = (TempDir::new().unwrap(), Machine::at(H - 1));
    advance(&machine.open_with(options(dir.path())).unwrap(), H + 1).unwrap();
    std::fs::write(dir.path().join(format!("{}/history/bodies-{H:020}.log", H - 1)), "").unwrap();
    let data = machine.open_with(options(dir.path())).unwrap();
    assert_state(&data.state().unwrap(), H + 1);
    advance(&data, LAST).unwrap();
    assert_eq!(data.history().block(H).unwrap(), None);
    let archive = Snapshot::open(dir.path().join((H - 1).to_string()), RUNTIMES.clone());
    assert!(matches!(archive.and_then(|it| it.check_archive()), Err(Error::Damaged(_))));
}

#[test]
fn a_flipped_bit_in_an_archive_makes_its_block_pruned() {
    let dir = TempDir::new().unwrap();
    let data = Machine::at(H - 1).open_with(options(dir.path())).unwrap();
    advance(&data, LAST).unwrap();
    let file = dir.path().join(format!("{}/history/bodies-{H:020}.log", H - 1));
    let (mut bytes, body) = (std::fs::read(&file).unwrap(), stepwise_types::encode(&CHAIN.block(H).0.body));
    let start = bytes.windows(body.len()).position(|window| window == body).unwrap();
    bytes[start + body.len() / 2] ^= 1;
    std::fs::write(file, bytes).unwrap();
    assert_eq!(data.history().block(H).unwrap(), None);
    assert_eq!(data.history().block(H + 1).unwrap().as_ref(), Some(&CHAIN.block(H + 1).0));
}

#[test]
fn a_damaged_state_is_not_archived() {
    let (dir, machine) = (TempDir::new().unwrap(), Machine::at(H - 1));
    let data = machine.open_with(options(dir.path())).unwrap();
    let (block, seal) = CHAIN.block(H);
    let applied = data.state().unwrap().draft().unwrap().apply(block).unwrap();
    damage(&machine);
    assert!(matches!(data.commit(block, &applied, seal.as_ref()), Err(Error::Damaged(_))));
    assert!(!dir.path().join((H - 1).to_string()).exists());
}

fn damage(machine: &Machine) {
    for name in machine.state.list().unwrap().iter().filter(|name| name.ends_with(".segment")) {
        let bytes = machine.state.read(name).unwrap().len() as u64;
        (bytes / 2..bytes).step_by(1000).for_each(|offset| assert!(machine.state.flip(name, offset)));
    }
}

fn commit_sealed_before_h(data: &Data) {
    let block = &CHAIN.block(H - 1).0;
    let seal = data.epochs().latest().committee.seal(&validators(), &block.header).unwrap();
    data.commit(block, &data.state().unwrap().draft().unwrap().apply(block).unwrap(), Some(&seal)).unwrap();
}

#[test]
fn a_damaged_node_that_reaches_h_long_after_its_peer_still_gets_its_archive() {
    let (dir, machine) = (TempDir::new().unwrap(), Machine::at(H - 2));
    let (data, source) =
        (machine.open_with(options(dir.path())).unwrap(), Machine::at(H - 2).open().unwrap());
    simulate(0, async |host| {
        let peers = peers(host, [honest(host, &source)]);
        host.timeout(Duration::from_secs(1), peers.reserve_archives(&data)).await;
        commit_sealed_before_h(&source);
        Server::new(source.clone()).expire(host.now());
        advance(&source, LAST).unwrap();
        advance(&data, H - 1).unwrap();
        damage(&machine);
        assert!(matches!(peers.archive_before(&data, CHAIN.header(H)).await, Err(Error::Damaged(_))));
    });
    let archive = Snapshot::open(dir.path().join((H - 1).to_string()), RUNTIMES.clone()).unwrap();
    assert_state(archive.state(), H - 1);
}

#[test]
fn a_damaged_node_gets_its_archive_from_a_peer_that_has_restarted() {
    let (dir, machine, peer) = (TempDir::new().unwrap(), Machine::at(H - 2), Machine::at(H - 2));
    let (data, source) = (machine.open_with(options(dir.path())).unwrap(), peer.open().unwrap());
    simulate(0, async |host| {
        let before = peers(host, [honest(host, &source)]);
        host.timeout(Duration::from_secs(1), before.reserve_archives(&data)).await;
        commit_sealed_before_h(&source);
        Server::new(source.clone()).expire(host.now());
        advance(&source, LAST).unwrap();
        advance(&data, H - 1).unwrap();
        damage(&machine);
        let after = peers(host, [honest(host, &peer.copy().open().unwrap())]);
        assert!(matches!(after.archive_before(&data, CHAIN.header(H)).await, Err(Error::Damaged(_))));
    });
    let archive = Snapshot::open(dir.path().join((H - 1).to_string()), RUNTIMES.clone());
    assert!(archive.is_ok(), "the lease ended with its peer's process");
}

/// A peer that was asked for the state at H-1, and was restarted before it got there.
fn peer_with_reservation() -> Machine {
    let peer = Machine::at(H - 2);
    Server::new(peer.open().unwrap()).answer(&Request::Lease(Some(H - 1)), UNIX_EPOCH).unwrap();
    let data = peer.open().unwrap();
    commit_sealed_before_h(&data);
    advance(&data, LAST).unwrap();
    peer
}

fn offers_state_before_h(data: &Data, now: SystemTime) -> bool {
    matches!(Server::new(data.clone()).answer(&Request::Lease(Some(H - 1)), now), Ok(Response::Offer(_)))
}

#[test]
fn a_reserved_state_is_freed_once_nobody_asks_or_the_disk_is_full() {
    let unasked = Machine::at(H - 2);
    commit_sealed_before_h(&unasked.open().unwrap());
    advance(&unasked.open().unwrap(), LAST).unwrap();
    drop(unasked.open().unwrap());
    for is_full in [false, true] {
        let peer = peer_with_reservation();
        let data = peer.open().unwrap();
        assert!(offers_state_before_h(&data, UNIX_EPOCH));
        assert_ne!(peer.state.list().unwrap(), unasked.state.list().unwrap());
        if is_full {
            drop(data);
            peer.disks().end_lease().unwrap();
        } else {
            Server::new(data).expire(UNIX_EPOCH + Duration::from_secs(121));
        }
        assert_eq!(peer.state.list().unwrap(), unasked.state.list().unwrap());
        let data = peer.open().unwrap();
        assert!(!offers_state_before_h(&data, UNIX_EPOCH));
        data.store().unwrap().audit().unwrap();
    }
}

#[test]
fn the_records_of_a_reserved_state_are_pinned() {
    let (dir, machine, peer) = (TempDir::new().unwrap(), Machine::at(H - 2), peer_with_reservation());
    machine.open_with(options(dir.path())).unwrap();
    let height = (H - 1).to_le_bytes();
    let record = [&height[..], &stepwise_types::Hash::of(&height).0].concat();
    assert_eq!(peer.history.read("reserved").unwrap(), record);
    assert_eq!(machine.history.read("awaited").unwrap(), record);
    assert!(peer.state.read("manifest.kept").unwrap().starts_with(b"stepwise-state\x03\0"));
}

#[test]
fn a_damaged_node_waits_for_a_peer_that_has_lost_power() {
    let (dir, machine, peer) = (TempDir::new().unwrap(), Machine::at(H - 1), peer_with_reservation());
    peer.state.crash(1);
    peer.history.crash(1);
    let (data, source) = (machine.open_with(options(dir.path())).unwrap(), peer.open().unwrap());
    damage(&machine);
    simulate(0, async |host| {
        let peers = peers(host, [honest(host, &Machine::default().open().unwrap())]);
        let come_back = async {
            host.sleep(Duration::from_secs(3600)).await;
            peers.set_sources(vec![honest(host, &source)]);
        };
        let (archived, ()) = futures::join!(peers.archive_before(&data, CHAIN.header(H)), come_back);
        assert!(matches!(archived, Err(Error::Damaged(_))));
    });
    let archive = Snapshot::open(dir.path().join((H - 1).to_string()), RUNTIMES.clone()).unwrap();
    archive.check(&|_| {}).unwrap();
    assert_state(archive.state(), H - 1);
}

#[test]
fn a_node_that_meets_damage_before_h_is_repaired_with_the_state_that_it_is_to_archive() {
    let (dir, machine) = (TempDir::new().unwrap(), Machine::at(H - 3));
    advance(&machine.open_with(options(dir.path())).unwrap(), H - 2).unwrap();
    damage(&machine);
    Data::mend(&machine.disks()).unwrap();
    let (data, source) =
        (machine.open_with(options(dir.path())).unwrap(), peer_with_reservation().open().unwrap());
    simulate(0, async |host| {
        let peers = peers(host, [honest(host, &source)]);
        peers.sync(&data, &|_| {}).await.unwrap();
        peers.replay(&data, &|_| {}).await.unwrap();
    });
    let archive = Snapshot::open(dir.path().join((H - 1).to_string()), RUNTIMES.clone()).unwrap();
    assert_state(archive.state(), H - 1);
    assert!(archive.check_archive().unwrap().unwrap().is_complete);
}

#[test]
#[should_panic(expected = "known issue: no node keeps that state unasked")]
fn known_issue_a_damaged_node_that_was_off_at_an_upgrade_gets_its_archive() {
    let (dir, machine) = (TempDir::new().unwrap(), Machine::at(H - 1));
    let (data, source) =
        (machine.open_with(options(dir.path())).unwrap(), Machine::at(H - 2).open().unwrap());
    commit_sealed_before_h(&source);
    advance(&source, LAST).unwrap();
    damage(&machine);
    simulate(0, async |host| {
        let archived = peers(host, [honest(host, &source)]).archive_before(&data, CHAIN.header(H)).await;
        assert!(matches!(archived, Err(Error::Damaged(_))));
    });
    let archive = Snapshot::open(dir.path().join((H - 1).to_string()), RUNTIMES.clone());
    assert!(archive.is_ok(), "known issue: no node keeps that state unasked");
}

#[test]
fn the_peers_state_is_archived_in_place_of_a_damaged_one_though_they_move_on() {
    let (dir, machine) = (TempDir::new().unwrap(), Machine::at(H - 1));
    let (data, source) =
        (machine.open_with(options(dir.path())).unwrap(), Machine::at(H - 2).open().unwrap());
    commit_sealed_before_h(&source);
    advance(&source, H).unwrap();
    damage(&machine);
    simulate(0, async |host| {
        let peers = peers(host, [honest(host, &source)]);
        let move_on = async {
            host.sleep(Duration::from_millis(1)).await;
            advance(&source, LAST).unwrap();
        };
        let (archived, ()) = futures::join!(peers.archive_before(&data, CHAIN.header(H)), move_on);
        assert!(matches!(archived, Err(Error::Damaged(_))));
        drop(data);
        Data::mend(&machine.disks()).unwrap();
        let data = machine.open_with(options(dir.path())).unwrap();
        peers.attach(&data);
        peers.sync(&data, &|_| {}).await.unwrap();
    });
    let archive = Snapshot::open(dir.path().join((H - 1).to_string()), RUNTIMES.clone()).unwrap();
    assert_state(archive.state(), H - 1);
    assert!(archive.check_archive().unwrap().unwrap().is_complete);
}

#[test]
fn an_archive_of_another_chain_is_not_served() {
    let dir = TempDir::new().unwrap();
    advance(&Machine::at(H - 1).open_with(options(dir.path())).unwrap(), LAST).unwrap();
    let other =
        Data::open(Machine::default().disks(), &GENESIS, RUNTIMES.clone(), options(dir.path())).unwrap();
    other.found(&genesis_folder().1).unwrap();
    assert_eq!(other.history().header(H).unwrap(), None);
}

#[test]
fn blocks_that_a_recovery_gave_up_are_not_served_and_the_migration_is_archived_anew() {
    // The archive ends with a sealed block, or with one whose child sealed it.
    for (end, reached) in [(H - 3, H + 1), (H + 1, H + 2)] {
        let dir = TempDir::new().unwrap();
        advance(&Machine::at(H - 1).open_with(options(dir.path())).unwrap(), reached).unwrap();
        let machine = Machine::at(end);
        let data = machine.open_with(options(dir.path())).unwrap();
        assert!(data.history().block(reached).unwrap().is_some());
        data.adopt(&[Handover::Recovery(recovery(&data, &[]))], || Ok(())).unwrap();
        for height in end + 1..=H + 3 {
            let draft = data.state().unwrap().draft().unwrap();
            let next = draft.propose(0, height, Vec::new(), Vec::new(), &|| true).unwrap();
            let seal = data.epochs().latest().committee.seal(&validators(), &next.block.header).unwrap();
            data.commit(&next.block, &next.applied, Some(&seal)).unwrap();
            assert_eq!(data.history().block(height + 1).unwrap(), None);
        }
        drop(data);
        let data = machine.open_with(options(dir.path())).unwrap();
        if end < H {
            let anew = Snapshot::open(dir.path().join((H - 1).to_string()), RUNTIMES.clone()).unwrap();
            assert_eq!(anew.history().header(H + 3).unwrap().as_ref(), Some(data.state().unwrap().header()));
            assert!(dir.path().join(format!("{}.rival-1/snapshot.json", H - 1)).exists());
        }
    }
}

#[test]
fn a_crash_inside_the_commit_of_h_loses_no_archive() {
    for (state_writes, history_writes) in
        [(Some(0), None), (Some(3), None), (None, Some(4)), (None, Some(12))]
    {
        let (dir, machine) = (TempDir::new().unwrap(), Machine::at(H - 1));
        let data = machine.open_with(options(dir.path())).unwrap();
        machine.state.fail_after(state_writes);
        machine.history.fail_after(history_writes);
        assert!(advance(&data, H).is_err());
        drop(data);
        machine.state.crash(1);
        machine.history.crash(1);
        let data = machine.open_with(options(dir.path())).unwrap();
        advance(&data, LAST).unwrap();
        assert_archived(&data, dir.path());
    }
}

#[test]
fn an_archive_that_lacks_any_part_of_its_migration_does_not_check() {
    let checked = |height, kind: &str, harm: fn(&Path)| {
        let dir = TempDir::new().unwrap();
        advance(&Machine::at(H - 1).open_with(options(dir.path())).unwrap(), height).unwrap();
        let folder = dir.path().join((H - 1).to_string());
        let files = std::fs::read_dir(folder.join("history")).unwrap().map(|entry| entry.unwrap());
        files
            .filter(|file| file.file_name().to_string_lossy().starts_with(kind))
            .for_each(|it| harm(&it.path()));
        Snapshot::open(folder, RUNTIMES.clone()).and_then(|snapshot| snapshot.check_archive())
    };
    let cut = |path: &Path| {
        let file = std::fs::File::options().write(true).open(path).unwrap();
        file.set_len(file.metadata().unwrap().len() - 10).unwrap();
    };
    let whole = checked(LAST, "", |_| {}).unwrap().unwrap();
    assert!(whole.is_complete && whole.first == H);
    assert!(!checked(H, "", |_| {}).unwrap().unwrap().is_complete);
    assert!(matches!(
        checked(LAST, "bodies", |path| std::fs::remove_file(path).unwrap()),
        Err(Error::Damaged(_))
    ));
    for height in [H, LAST] {
        assert!(!checked(height, "headers", cut).is_ok_and(|it| it.is_none_or(|it| it.is_complete)));
    }
    assert_eq!(saved(4).1.check_archive().unwrap(), None);
}
