//! The folders in which releases up to 0.8.0 kept a migration's blocks after its snapshot.

use std::{fs, path::Path};
use stepwise_chain::{Data, Disks, Error, Handover, History, Options, Retention, Snapshot};
use stepwise_fixtures::{
    chain::{CHAIN, H, LAST, Machine, RUNTIMES, advance, assert_state, genesis_folder, saved, validators},
    epochs::{GENESIS, recovery},
    objects::MemObjects,
};
use stepwise_state::MemDisk;
use stepwise_types::{Height, limits::EXPIRY_WINDOW};
use tempfile::TempDir;

fn options(dir: &Path) -> Options {
    Options {
        retention: Retention { max_bytes: 1, min_blocks: 2 },
        snapshots: Some(dir.to_owned()),
        ..Options::default()
    }
}

/// The first sealed block at or after F.
fn finish() -> Height {
    (H..)
        .find(|&height| !CHAIN.header(height).migration.phase.is_open() && CHAIN.block(height).1.is_some())
        .unwrap()
}

/// An archive of such a release, whose node has reached `height`. It has no body before H.
fn archive_until(height: Height) -> TempDir {
    let (dir, source) = (TempDir::new().unwrap(), Machine::at(LAST).open().unwrap().history());
    advance(&Machine::at(H - 1).open_with(options(dir.path())).unwrap(), H).unwrap();
    let folder = dir.path().join((H - 1).to_string());
    fs::remove_dir_all(folder.join("history")).unwrap();
    let history = History::open(Disks::at(&folder).unwrap().history, Retention::default()).unwrap();
    for height in H - EXPIRY_WINDOW..=height.min(finish()) {
        let ((block, seal), receipts) = (CHAIN.block(height), source.receipts(height).unwrap().unwrap());
        match height < H {
            true => history.append_header(&block.header, &receipts, seal.as_ref()).unwrap(),
            false => history.append(block, &receipts, seal.as_ref()).unwrap(),
        }
    }
    let path = folder.join("snapshot.json");
    let mut manifest: serde_json::Map<_, _> = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    manifest.remove("first_block");
    fs::write(path, serde_json::to_vec(&manifest).unwrap()).unwrap();
    dir
}

/// A node that has pruned the migration.
fn after_pruning(machine: &Machine, dir: &TempDir) -> Data {
    let data = machine.open_with(options(dir.path())).unwrap();
    advance(&data, LAST).unwrap();
    assert!(data.history().first() > Some(finish() + 1));
    data
}

#[test]
fn its_blocks_are_served_also_after_a_restore_and_no_header_is_pruned() {
    let dir = archive_until(LAST);
    let data = after_pruning(&Machine::at(0), &dir);
    for height in H..=finish() {
        assert_eq!(data.history().block(height).unwrap().as_ref(), Some(&CHAIN.block(height).0));
    }
    assert!(data.history().receipts(1).unwrap().is_none() && data.history().header(1).unwrap().is_some());
    data.restore(&saved(4).1, true).unwrap();
    assert!(data.history().block(H).unwrap().is_some());
}

#[test]
fn a_damaged_archive_is_no_reason_to_discard_the_state() {
    let dir = archive_until(H + 1);
    fs::write(dir.path().join(format!("{}/history/bodies-{H:020}.log", H - 1)), "").unwrap();
    let machine = Machine::at(H - 1);
    advance(&machine.open_with(options(TempDir::new().unwrap().path())).unwrap(), H + 1).unwrap();
    let data = machine.open_with(options(dir.path())).unwrap();
    assert_state(&data.state().unwrap(), H + 1);
    advance(&data, LAST).unwrap();
    assert_eq!(data.history().block(H).unwrap(), None);
    let archive = Snapshot::open(dir.path().join((H - 1).to_string()), RUNTIMES.clone());
    assert!(matches!(archive.and_then(|it| it.check_archive()), Err(Error::Damaged(_))));
}

#[test]
fn a_flipped_bit_in_an_archive_makes_its_block_pruned() {
    let dir = archive_until(LAST);
    let data = after_pruning(&Machine::at(H - 1), &dir);
    let file = dir.path().join(format!("{}/history/bodies-{H:020}.log", H - 1));
    let (mut bytes, body) = (fs::read(&file).unwrap(), stepwise_types::encode(&CHAIN.block(H).0.body));
    let start = bytes.windows(body.len()).position(|window| window == body).unwrap();
    bytes[start + body.len() / 2] ^= 1;
    fs::write(file, bytes).unwrap();
    assert_eq!(data.history().block(H).unwrap(), None);
    assert_eq!(data.history().block(H + 1).unwrap().as_ref(), Some(&CHAIN.block(H + 1).0));
}

#[test]
fn an_archive_of_another_chain_is_not_served() {
    let dir = archive_until(LAST);
    let other =
        Data::open(Machine::default().disks(), &GENESIS, RUNTIMES.clone(), options(dir.path())).unwrap();
    other.found(&genesis_folder().1).unwrap();
    assert_eq!(other.history().header(H).unwrap(), None);
}

#[test]
fn blocks_that_a_recovery_gave_up_are_not_served_and_the_migration_is_archived_anew() {
    // The archive ends with a sealed block, or with one whose child sealed it.
    for (end, reached) in [(H - 3, H + 1), (H + 1, H + 2)] {
        let dir = archive_until(reached);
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
            assert_eq!(data.history().header(H - 1).unwrap().as_ref(), Some(anew.state().header()));
            assert!(dir.path().join(format!("{}.rival-1/snapshot.json", H - 1)).exists());
        }
    }
}

#[test]
fn an_archive_that_lacks_any_part_of_its_migration_does_not_check() {
    let checked = |height, kind: &str, harm: fn(&Path)| {
        let dir = archive_until(height);
        let folder = dir.path().join((H - 1).to_string());
        let files = fs::read_dir(folder.join("history")).unwrap().map(|entry| entry.unwrap());
        files
            .filter(|file| file.file_name().to_string_lossy().starts_with(kind))
            .for_each(|it| harm(&it.path()));
        Snapshot::open(folder, RUNTIMES.clone()).and_then(|snapshot| snapshot.check_archive())
    };
    let cut = |path: &Path| {
        let file = fs::File::options().write(true).open(path).unwrap();
        file.set_len(file.metadata().unwrap().len() - 10).unwrap();
    };
    let whole = checked(LAST, "", |_| {}).unwrap().unwrap();
    assert!(whole.is_complete && whole.first == H);
    assert!(!checked(H, "", |_| {}).unwrap().unwrap().is_complete);
    assert!(matches!(checked(LAST, "bodies", |path| fs::remove_file(path).unwrap()), Err(Error::Damaged(_))));
    for height in [H, LAST] {
        assert!(!checked(height, "headers", cut).is_ok_and(|it| it.is_none_or(|it| it.is_complete)));
    }
    assert_eq!(saved(4).1.check_archive().unwrap(), None);
}

#[test]
fn a_new_archive_does_not_begin_with_an_old_migration_and_a_gap() {
    let (dir, machine, disk) = (archive_until(LAST), Machine::at(0), MemDisk::new());
    let data = after_pruning(&machine, &dir);
    (0..20).for_each(|_| data.prune().unwrap());
    drop(data);
    let history_archive = Some(MemObjects::archive(&disk));
    let data = machine.open_with(Options { history_archive, ..options(dir.path()) }).unwrap();
    data.archive_every_block().and_then(|()| data.archive_snapshots()).unwrap();
    let checked =
        MemObjects::archive(&disk).check(CHAIN.genesis.chain_id(), (None, None), &|_, _| {}).unwrap();
    assert_eq!((checked.first_height, checked.last_height), (LAST - 1, LAST));
    assert!(dir.path().join(LAST.to_string()).exists(), "no blocks lead on from the old snapshot");
}
