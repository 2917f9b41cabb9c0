//! Snapshot folders.

use std::{fs, path::Path};
use stepwise_chain::{Disks, Error, Options, Retention, Snapshot};
use stepwise_fixtures::chain::{
    CHAIN, LAST, MIGRATING, Machine, RUNTIMES, advance, assert_state, genesis_folder, honest, peers, saved,
    saved_with, simulate, unadopted,
};
use stepwise_state::Disk;
use tempfile::TempDir;

fn check(dir: &Path) -> Result<(), Error> {
    Snapshot::open(dir, RUNTIMES.clone())?.check(&|_| {})
}

#[test]
fn a_half_written_folder_never_opens_and_can_be_written_again() {
    let dir = TempDir::new().unwrap();
    fs::create_dir(dir.path().join("keys")).unwrap();
    let writer = Snapshot::create(dir.path()).unwrap();
    writer.store().commit(unadopted(writer.store()).tree(), b"").unwrap();
    assert!(matches!(Snapshot::create(dir.path()), Err(Error::Refused(_))), "two writers");
    drop(writer);
    assert!(matches!(check(dir.path()), Err(Error::Refused(_))));

    let writer = Snapshot::create(dir.path()).unwrap();
    let state = unadopted(writer.store());
    writer.finish(&state).unwrap();
    check(dir.path()).unwrap();
    assert!(dir.path().join("keys").exists());
}

#[test]
fn a_snapshot_overwrites_neither_another_nor_a_home() {
    let (finished, _) = genesis_folder();
    assert!(matches!(Snapshot::create(finished.path()), Err(Error::Refused(_))));
    check(finished.path()).unwrap();

    let home = TempDir::new().unwrap();
    Disks::at(home.path()).unwrap().state.replace("manifest", b"precious").unwrap();
    assert!(matches!(Snapshot::create(home.path()), Err(Error::Refused(_))));
    assert_eq!(fs::read(home.path().join("state/manifest")).unwrap(), b"precious");
}

#[test]
fn a_genesis_folder_founds_only_a_chain_that_names_its_accounts() {
    let ((_dir, folder), out) = (genesis_folder(), TempDir::new().unwrap());
    let mut other = CHAIN.genesis.clone();
    other.ledger_root.0[0] ^= 1;
    assert!(matches!(folder.found(out.path(), &other), Err(Error::Refused(_))));
    folder.found(out.path(), &CHAIN.genesis).unwrap();
    assert_state(Snapshot::open(out.path(), RUNTIMES.clone()).unwrap().state(), 0);
}

#[test]
fn a_check_notices_a_changed_cut_or_missing_file() {
    assert_eq!(spoil_each_file(false), [""; 0]);
}

#[test]
fn a_check_notices_that_a_snapshots_bodies_are_missing() {
    let unmissed = spoil_each_file(true);
    assert!(unmissed.iter().all(|name| name.starts_with("bodies-")), "{unmissed:?}");
    assert_eq!(unmissed, [""; 0], "it is not missed");
}

/// Demands that a check notices each changed or cut file, and gives those without which it passes.
fn spoil_each_file(has_bodies: bool) -> Vec<String> {
    let mut unmissed = Vec::new();
    let (dir, _) = saved_with(MIGRATING, has_bodies);
    check(dir.path()).unwrap();
    let listing = |folder| fs::read_dir(dir.path().join(folder)).unwrap().map(|entry| entry.unwrap().path());
    let files: Vec<_> =
        ["", "state", "history"].into_iter().flat_map(listing).filter(|path| path.is_file()).collect();
    assert!(files.len() >= 6);
    for path in files {
        let bytes = fs::read(&path).unwrap();
        for index in [bytes.len() / 3, bytes.len() / 2, bytes.len() - 5] {
            let mut changed = bytes.clone();
            changed[index] ^= 1;
            for wrong in [&changed, &bytes[..index]] {
                fs::write(&path, wrong).unwrap();
                assert!(matches!(check(dir.path()), Err(Error::Damaged(_))), "{path:?} at {index}");
            }
        }
        fs::remove_file(&path).unwrap();
        unmissed.extend(check(dir.path()).map(|()| path.file_name().unwrap().display().to_string()));
        fs::write(&path, bytes).unwrap();
    }
    unmissed
}

#[test]
fn the_next_block_runs_on_a_snapshot_and_leaves_its_folder_alone() {
    let (dir, mut snapshot) = saved(MIGRATING);
    assert!(matches!(snapshot.run(&CHAIN.block(MIGRATING + 2).0), Err(Error::Refused(_))));
    let block = &CHAIN.block(MIGRATING + 1).0;
    assert_eq!(stepwise_types::receipts_hash(&snapshot.run(block).unwrap()), block.header.receipts_hash);
    assert_state(snapshot.state(), MIGRATING + 1);
    assert_state(Snapshot::open(dir.path(), RUNTIMES.clone()).unwrap().state(), MIGRATING);
}

#[test]
fn a_snapshot_does_not_keep_the_dead_bytes_of_its_bases() {
    let (mut _folder, mut last) = saved(4);
    for height in [100, MIGRATING, LAST] {
        let (dir, source) = (TempDir::new().unwrap(), Machine::at(height).open().unwrap());
        last.lend_to(dir.path()).unwrap();
        let next = simulate(0, async |host| {
            peers(host, [honest(host, &source)]).save(dir.path(), RUNTIMES.clone(), &|_| {}).await
        });
        (_folder, last) = (dir, next.unwrap());
        assert_state(last.state(), height);
        assert!(last.store().disk_bytes() <= saved(height).1.store().disk_bytes() / 4 * 5);
    }
}

#[test]
fn a_restored_node_gives_its_last_blocks_to_one_that_is_a_little_behind() {
    let (dir, source) = (TempDir::new().unwrap(), Machine::at(LAST).open().unwrap());
    let (restored, behind) = (Machine::default().open().unwrap(), Machine::at(LAST - 16).open().unwrap());
    simulate(0, async |host| {
        let saving = peers(host, [honest(host, &source)]);
        restored.restore(&saving.save(dir.path(), RUNTIMES.clone(), &|_| {}).await.unwrap(), false).unwrap();
        peers(host, [honest(host, &restored)]).replay(&behind, &|_| {}).await.unwrap();
    });
    assert_state(&behind.state().unwrap(), LAST);
    assert!((1..=LAST).all(|height| behind.history().block(height).unwrap().is_some()));
}

#[test]
fn a_damaged_body_costs_a_snapshot_only_the_blocks_up_to_it() {
    let (dir, machine) = (TempDir::new().unwrap(), Machine::at(0));
    let retention = Retention { max_bytes: 0, ..Retention::default() };
    let source = machine.open_with(Options { retention, ..Options::default() }).unwrap();
    advance(&source, LAST).unwrap();
    let name = format!("bodies-{:020}.log", LAST - 1);
    assert!(machine.history.flip(&name, machine.history.read(&name).unwrap().len() as u64 - 1));
    assert!(matches!(source.history().block(LAST - 1), Err(Error::Damaged(_))));
    let saved = simulate(0, async |host| {
        peers(host, [honest(host, &source)]).save(dir.path(), RUNTIMES.clone(), &|_| {}).await
    });
    assert_eq!(saved.unwrap().history().first(), Some(LAST));
}
