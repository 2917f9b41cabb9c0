//! The archive of the history, when a recovery has given up blocks.

use stepwise_chain::{Data, Error, Options, Snapshot};
use stepwise_fixtures::{
    chain::{RUNTIMES, honest, operators, simulate},
    epochs::{GENESIS, approach_a_change, blocks, founded, peers, recovery, seal},
    objects::MemObjects,
};
use stepwise_state::{Disk, MemDisk};
use stepwise_trust::Handover;
use stepwise_types::Height;
use tempfile::TempDir;

fn follower(disk: &MemDisk, height: Height) -> Data {
    let options = Options { history_archive: Some(MemObjects::archive(disk)), ..Options::default() };
    let data = Data::open(founded().disks(), &GENESIS, RUNTIMES.clone(), options).unwrap();
    blocks(&data, height);
    data
}

/// A follower of a chain that gave up everything after block 3, and made one more.
fn after_a_loss(disk: &MemDisk) -> Data {
    let data = follower(disk, 3);
    let mut signed = recovery(&data, &[]);
    signed.recovery.may_lose_payments = true;
    operators().iter().for_each(|key| signed.approve(key));
    data.adopt(&[Handover::Recovery(signed)], || Ok(())).unwrap();
    let state = data.state().unwrap();
    let other = state.draft().unwrap().propose(0, 1000, Vec::new(), Vec::new(), &|| true).unwrap();
    let seal = seal(&data.epochs().latest().committee, &other.block.header);
    data.commit(&other.block, &other.applied, Some(&seal)).unwrap();
    data
}

fn snapshot_of(data: &Data) -> (TempDir, Snapshot) {
    let dir = TempDir::new().unwrap();
    let snapshot = simulate(0, async |host| {
        peers(host, [honest(host, data)]).save(dir.path(), RUNTIMES.clone(), &|_| {}).await
    });
    (dir, snapshot.unwrap())
}

fn last_archived(disk: &MemDisk) -> Result<Height, Error> {
    MemObjects::archive(disk).check(GENESIS.chain_id(), (Some(1), None), &|_, _| {}).map(|it| it.last_height)
}

#[test]
fn a_restore_after_a_fork_archives_only_blocks_that_the_snapshot_names() {
    let (earlier, later) = (follower(&MemDisk::new(), 2), after_a_loss(&MemDisk::new()));
    for (source, shared) in [(earlier, 2), (later, 3)] {
        let (disk, (_dir, snapshot)) = (MemDisk::new(), snapshot_of(&source));
        follower(&disk, 6).archive_before_restoring(&snapshot, true).unwrap();
        assert_eq!(last_archived(&disk), Ok(shared));
    }
}

#[test]
fn kept_blocks_stay_when_a_file_with_abandoned_ones_is_moved_away() {
    let disk = MemDisk::new();
    follower(&disk, 6).archive_history(true).unwrap();
    after_a_loss(&disk).survey_archive().unwrap();
    disk.remove(&format!("{:020}-{:020}.blocks", 1, 6)).unwrap();
    assert_eq!(last_archived(&disk), Ok(3));
}

#[test]
fn only_blocks_that_follow_a_snapshot_pass_as_its_continuation() {
    let disk = MemDisk::new();
    follower(&disk, 6).archive_history(true).unwrap();
    let after = |data: Data| {
        let header = data.state().unwrap().header().clone();
        let checked = MemObjects::archive(&disk).check_after(GENESIS.chain_id(), &header, &|_, _| {})?;
        Ok(checked.map(|it| (it.first_height, it.last_height)))
    };
    assert_eq!(
        [4, 6, 7].map(|height| after(follower(&disk, height))),
        [Ok(Some((5, 6))), Ok(None), Ok(None)]
    );
    assert!(matches!(after(after_a_loss(&disk)), Err(Error::Damaged(why)) if why.contains("another branch")));
}

#[test]
fn an_archive_fits_no_home_that_has_given_up_its_last_block() {
    let lost = Vec::from_iter(after_a_loss(&MemDisk::new()).epochs().handovers().cloned());
    let fits = |write: fn(&MemDisk) -> Data| {
        let disk = MemDisk::new();
        write(&disk).archive_history(true).unwrap();
        [&[], &lost[..]].map(|known| MemObjects::archive(&disk).check_fits(GENESIS.chain_id(), known).is_ok())
    };
    assert_eq!(fits(|disk| follower(disk, 6)), [true, false]);
    assert_eq!(fits(|disk| follower(disk, 3)), [true, true]);
    assert_eq!(fits(after_a_loss), [true, true]);
}

#[test]
fn a_check_fails_an_archive_that_ends_in_abandoned_blocks() {
    let disk = MemDisk::new();
    follower(&disk, 6).archive_history(true).unwrap();
    after_a_loss(&disk).survey_archive().unwrap();
    assert!(matches!(last_archived(&disk), Err(Error::Damaged(why)) if why.contains("a recovery gave up")));
    assert!(MemObjects::archive(&disk).check_end().is_err());
}

#[test]
fn a_check_fails_an_archive_that_ends_after_an_abandoned_change_of_validators() {
    let disk = MemDisk::new();
    let abandoned = follower(&disk, 3);
    approach_a_change(&abandoned);
    blocks(&abandoned, 3);
    abandoned.archive_history(true).unwrap();
    assert!(last_archived(&disk).is_ok());
    let live = after_a_loss(&disk);
    live.survey_archive().unwrap();
    assert!(last_archived(&disk).is_err());

    // The abandoned branch's chain file stays, and fails nothing.
    let is_abandoned =
        |name: &String| name.ends_with(".blocks") && !name.ends_with(&format!("{:020}.blocks", 3));
    disk.list().unwrap().into_iter().filter(is_abandoned).for_each(|name| disk.remove(&name).unwrap());
    live.survey_archive().and_then(|()| live.archive_every_block()).unwrap();
    assert_eq!(last_archived(&disk), Ok(4));
}
