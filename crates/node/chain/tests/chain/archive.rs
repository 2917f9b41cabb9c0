//! An archive has the state before each migration, whichever copy is damaged.

use std::{fs, path::Path, time::Duration};
use stepwise_chain::{Data, Error, Handover, Options, Retention, Snapshot};
use stepwise_fixtures::{
    chain::{
        CHAIN, H, LAST, Machine, RUNTIMES, advance, assert_state, honest, peers, saved, simulate, validators,
    },
    epochs::recovery,
    objects::MemObjects,
};
use stepwise_state::{Disk, MemDisk};
use stepwise_types::Height;
use tempfile::TempDir;

/// A follower with an archive, which prunes all it may.
struct Follower {
    machine: Machine,
    snapshots: TempDir,
    blocks: MemDisk,
}

impl Follower {
    /// It has run at `height` for long enough to make a base.
    fn at(height: Height) -> Self {
        let follower =
            Self { machine: Machine::at(height), snapshots: TempDir::new().unwrap(), blocks: MemDisk::new() };
        settle(&follower.open());
        follower
    }

    fn open(&self) -> Data {
        let options = Options {
            retention: Retention { max_bytes: 1, min_blocks: 2 },
            snapshots: Some(self.snapshots.path().to_owned()),
            history_archive: Some(MemObjects::archive(&self.blocks)),
            ..Options::default()
        };
        self.machine.open_with(options).unwrap()
    }

    /// Gives up its state, and downloads the chain's last.
    fn repair(&self) -> Data {
        Data::mend(&self.machine.disks()).unwrap();
        let (data, source) = (self.open(), Machine::at(LAST).open().unwrap());
        simulate(0, async |host| {
            let peers = peers(host, [honest(host, &source)]);
            peers.attach(&data);
            peers.sync(&data, &|_| {}).await.unwrap();
        });
        data
    }

    fn folders(&self) -> Vec<String> {
        let names =
            fs::read_dir(&self.snapshots).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
        let names = names.filter(|name| name != "owed-from");
        Vec::from_iter(std::collections::BTreeSet::from_iter(names))
    }

    fn snapshot(&self, height: Height) -> Snapshot {
        let snapshot =
            Snapshot::open(self.snapshots.path().join(height.to_string()), RUNTIMES.clone()).unwrap();
        snapshot.check(&|_| {}).unwrap();
        assert_eq!(snapshot.check_archive(), Ok(None), "it is an ordinary snapshot");
        snapshot
    }

    fn assert_archived(&self, data: &Data) {
        settle(data);
        let snapshot = self.snapshot(H - 1);
        assert_state(snapshot.state(), H - 1);
        assert_eq!(snapshot.finality().unwrap().header.height, H, "H-1 is final only through H");
        assert!(data.history().first() > Some(LAST - 3));
        for height in H..=LAST {
            assert_eq!(data.whole_history().block(height).unwrap().as_ref(), Some(&CHAIN.block(height).0));
        }
    }
}

/// Does what a follower's tasks would.
fn settle(data: &Data) {
    data.archive_every_block().and_then(|()| data.archive_snapshots()).unwrap();
    (0..30).for_each(|_| data.prune().unwrap());
}

fn damage(machine: &Machine) {
    for name in machine.state.list().unwrap().iter().filter(|name| name.ends_with(".segment")) {
        let bytes = machine.state.read(name).unwrap().len() as u64;
        (bytes / 2..bytes).step_by(1000).for_each(|offset| assert!(machine.state.flip(name, offset)));
    }
}

fn damage_snapshot(folder: &Path) {
    let files = fs::read_dir(folder.join("state")).unwrap().map(|entry| entry.unwrap().path());
    for path in files.filter(|path| path.extension().is_some_and(|it| it == "segment")) {
        let mut bytes = fs::read(&path).unwrap();
        let half = bytes.len() / 2;
        bytes[half..].iter_mut().step_by(1000).for_each(|byte| *byte ^= 1);
        fs::write(path, bytes).unwrap();
    }
}

#[test]
fn an_archive_survives_pruning_restarts_and_a_restore() {
    let follower = Follower::at(100);
    for height in [H - 1, H, H + 2, LAST] {
        advance(&follower.open(), height).unwrap();
    }
    let data = follower.open();
    follower.assert_archived(&data);
    assert_eq!(follower.folders(), ["100", "108"]);
    data.restore(&saved(4).1, true).unwrap();
    assert_state(&data.restore(&follower.snapshot(H - 1), false).unwrap(), H - 1);
    let checked =
        MemObjects::archive(&follower.blocks).check(CHAIN.genesis.chain_id(), (None, None), &|_, _| {});
    assert_eq!(checked.unwrap().last_height, LAST);
}

#[test]
fn a_copy_that_fails_at_h_stops_no_block_and_is_made_later() {
    let follower = Follower::at(H - 3);
    let obstacle = follower.snapshots.path().join((H - 1).to_string());
    fs::create_dir(&obstacle).and_then(|()| fs::write(obstacle.join("state"), "")).unwrap();
    let data = follower.open();
    advance(&data, LAST).unwrap();
    assert!(!obstacle.exists());
    follower.assert_archived(&data);
}

#[test]
fn a_damaged_state_is_not_archived() {
    let follower = Follower::at(H - 2);
    let data = follower.open();
    advance(&data, H - 1).unwrap();
    let (block, seal) = CHAIN.block(H);
    let applied = data.state().unwrap().draft().unwrap().apply(block).unwrap();
    damage(&follower.machine);
    assert!(matches!(data.commit(block, &applied, seal.as_ref()), Err(Error::Damaged(_))));
    assert_eq!(follower.folders(), ["107"]);
    drop(data);
    follower.assert_archived(&follower.repair());
}

#[test]
fn a_damaged_node_that_was_off_at_an_upgrade_gets_its_archive() {
    for (base, stop) in [(0, 50), (100, H - 1)] {
        let follower = Follower::at(base);
        advance(&follower.open(), stop).unwrap();
        damage(&follower.machine);
        follower.assert_archived(&follower.repair());
    }
}

#[test]
fn a_node_whose_base_is_damaged_archives_its_own_state() {
    let follower = Follower::at(100);
    damage_snapshot(&follower.snapshots.path().join("100"));
    let data = follower.open();
    advance(&data, LAST).unwrap();
    follower.assert_archived(&data);
}

#[test]
fn a_damaged_base_is_replaced_once_an_upgrade_is_pending_and_a_damaged_state_is_no_base() {
    for is_state_damaged in [false, true] {
        let follower = Follower::at(100);
        damage_snapshot(&follower.snapshots.path().join("100"));
        let data = follower.open();
        advance(&data, H - 2).and_then(|()| data.archive_every_block()).unwrap();
        if is_state_damaged {
            damage(&follower.machine);
        }
        let ended = simulate(0, async |host| {
            host.timeout(Duration::from_secs(10), peers(host, []).archive_snapshots(&data)).await
        });
        assert_eq!(matches!(ended, Some(Err(Error::Damaged(_)))), is_state_damaged);
        assert_eq!(follower.folders(), ["100.damaged-1", "107"][..2 - usize::from(is_state_damaged)]);
    }
}

#[test]
fn a_bad_sector_in_the_base_beside_a_damaged_state_loses_no_snapshot() {
    let follower = Follower::at(100);
    for entry in fs::read_dir(follower.snapshots.path().join("100/state")).unwrap() {
        let path = entry.unwrap().path();
        let mut bytes = fs::read(&path).unwrap();
        let middle = bytes.len() / 2 / 4096;
        bytes.chunks_mut(4096).nth(middle).into_iter().for_each(|sector| sector.fill(0xa5));
        fs::write(path, bytes).unwrap();
    }
    damage(&follower.machine);
    follower.assert_archived(&follower.repair());
    assert_eq!(follower.folders(), ["100", "108"]);
}

#[test]
fn a_bad_sector_in_what_describes_the_base_loses_no_snapshot() {
    for (folder, name) in [("100", "snapshot.json"), ("100", "genesis.json"), ("100/history", "headers-")] {
        let follower = Follower::at(100);
        let files = fs::read_dir(follower.snapshots.path().join(folder)).unwrap().map(Result::unwrap);
        let named = files.filter(|it| it.file_name().to_string_lossy().starts_with(name));
        let path = named.map(|it| it.path()).max().unwrap();
        let mut bytes = fs::read(&path).unwrap();
        bytes.chunks_mut(4096).next_back().unwrap().fill(0xa5);
        fs::write(path, bytes).unwrap();
        damage(&follower.machine);
        follower.assert_archived(&follower.repair());
        assert_eq!(follower.folders(), ["100", "108"], "{name}");
    }
}

#[test]
fn a_snapshot_that_cannot_be_made_is_an_alarm_until_an_earlier_one_is_supplied() {
    let (follower, other) = (Follower::at(100), Follower::at(50));
    damage_snapshot(&follower.snapshots.path().join("100"));
    damage(&follower.machine);
    settle(&follower.repair());
    let data = follower.open();
    settle(&data);
    assert!(data.archive_failure().unwrap().contains(&format!("snapshot of height {}", H - 1)));

    fs::rename(other.snapshots.path().join("50"), follower.snapshots.path().join("50")).unwrap();
    follower.assert_archived(&data);
    assert_eq!(data.archive_failure(), None);

    // One that was made may be moved away.
    fs::remove_dir_all(follower.snapshots.path().join((H - 1).to_string())).unwrap();
    settle(&data);
    assert_eq!((data.archive_failure(), follower.folders().contains(&(H - 1).to_string())), (None, false));
}

#[test]
fn a_gap_after_the_base_calls_for_a_new_one() {
    let follower = Follower::at(4);
    let data = follower.open();
    data.restore(&saved(100).1, false).and_then(|_| advance(&data, 101)).unwrap();
    settle(&data);
    assert_eq!(follower.folders(), ["101", "4"]);
    assert_state(follower.snapshot(101).state(), 101);
}

#[test]
fn a_migration_that_a_recovery_gave_up_is_archived_anew_and_with_a_later_seal() {
    let mut follower = Follower::at(100);
    advance(&follower.open(), H + 1).unwrap();
    (follower.machine, follower.blocks) = (Machine::at(H - 3), MemDisk::new());
    let data = follower.open();
    data.adopt(&[Handover::Recovery(recovery(&data, &[]))], || Ok(())).unwrap();
    for height in H - 2..=H + 3 {
        let draft = data.state().unwrap().draft().unwrap();
        let next = draft.propose(0, height, Vec::new(), Vec::new(), &|| true).unwrap();
        let seal = data.epochs().latest().committee.seal(&validators(), &next.block.header).unwrap();
        data.commit(&next.block, &next.applied, Some(&seal).filter(|_| height >= H + 2)).unwrap();
        data.archive_snapshots().unwrap();
    }
    let anew = follower.snapshot(H - 1);
    assert_eq!(data.history().header(H - 1).unwrap().as_ref(), Some(anew.state().header()));
    assert_eq!(anew.finality().unwrap().header.height, H + 2);
    assert_eq!(follower.folders(), ["100", "108", "108.rival-1"]);
}

#[test]
fn a_crash_inside_the_commit_of_h_loses_no_archive() {
    for (state_writes, history_writes) in
        [(Some(0), None), (Some(3), None), (None, Some(4)), (None, Some(12))]
    {
        let follower = Follower {
            machine: Machine::at(H - 1),
            snapshots: TempDir::new().unwrap(),
            blocks: MemDisk::new(),
        };
        let (data, machine) = (follower.open(), &follower.machine);
        machine.state.fail_after(state_writes);
        machine.history.fail_after(history_writes);
        assert!(advance(&data, H).is_err());
        drop(data);
        machine.state.crash(1);
        machine.history.crash(1);
        let data = follower.open();
        advance(&data, LAST).unwrap();
        follower.assert_archived(&data);
    }
}
