//! Packed blocks, and the archive of the history.

use std::{sync::Arc, time::Duration};
use stepwise_chain::{Data, Error, History, HistoryArchive, Options, Retention, Storage};
use stepwise_fixtures::{
    chain::{CHAIN, LAST, Machine, RUNTIMES, advance, assert_state, honest, peers, saved, simulate},
    objects::MemObjects,
};
use stepwise_state::{Disk, MemDisk};
use stepwise_types::{Hash, Height};

const FIRST_FILE: &str = "00000000000000000001-00000000000000000100.blocks";
const SECOND_FILE: &str = "00000000000000000101-00000000000000000130.blocks";

/// A node that prunes all it may.
fn follower(machine: &Machine, disk: &MemDisk) -> Data {
    let retention = Retention { max_bytes: 0, min_blocks: 2 };
    let history_archive = Some(MemObjects::archive(disk));
    machine.open_with(Options { retention, history_archive, ..Options::default() }).unwrap()
}

fn archive_and_prune(data: &Data, all: bool) -> Result<(), Error> {
    let archived = std::iter::repeat_with(|| data.archive_history(all)).find(|step| *step != Ok(true));
    (0..20).try_for_each(|_| data.prune())?;
    archived.unwrap().map(drop)
}

/// An archive whose files end at these heights.
fn archived(ends: &[Height]) -> (Data, MemDisk) {
    let disk = MemDisk::new();
    let data = follower(&Machine::at(0), &disk);
    ends.iter().for_each(|&end| advance(&data, end).and_then(|()| archive_and_prune(&data, true)).unwrap());
    (data, disk)
}

fn check(disk: &MemDisk) -> Result<(Height, Height), Error> {
    check_between(&MemObjects::archive(disk), None, None)
}

fn check_between(
    archive: &HistoryArchive,
    from: Option<Height>,
    until: Option<Height>,
) -> Result<(Height, Height), Error> {
    archive
        .check(CHAIN.genesis.chain_id(), (from, until), &|_, _| {})
        .map(|it| (it.first_height, it.last_height))
}

#[track_caller]
fn assert_names<T: std::fmt::Debug>(result: Result<T, Error>, name: &str) {
    assert!(matches!(&result, Err(Error::Damaged(reason)) if reason.contains(name)), "{result:?}");
}

fn assert_whole(history: &History, last: Height) {
    let plain = Machine::at(LAST).open().unwrap().history();
    for height in 1..=last {
        assert_eq!(
            history.block(height).unwrap().zip(history.seal(height).ok()).as_ref(),
            Some(CHAIN.block(height))
        );
        assert_eq!(history.receipts(height).unwrap().unwrap(), plain.receipts(height).unwrap().unwrap());
    }
}

#[test]
fn old_receipts_are_dropped_only_if_packed_blocks_can_make_them() {
    assert_eq!([0, 5].map(files_of_receipts), [116, 130]);
}

/// Counts those that stay in a history whose first blocks are `plain`, and checks that every block can be read.
fn files_of_receipts(plain: Height) -> usize {
    let machine = Machine::at(0);
    let open = |max_bytes, min_blocks| {
        machine
            .open_with(Options { retention: Retention { max_bytes, min_blocks }, ..Options::default() })
            .unwrap()
    };
    // Each block gets files of its own, and none is pruned yet.
    let data = open(0, LAST + 1);
    advance(&data, plain).unwrap();
    data.history().pack_from_now(&CHAIN.genesis);
    advance(&data, LAST).unwrap();
    drop(data);
    let data = open(1 << 20, 16);
    (0..LAST).for_each(|_| data.prune().unwrap());
    assert_whole(&data.history(), LAST);
    machine.history.list().unwrap().iter().filter(|name| name.starts_with("receipts")).count()
}

#[test]
fn no_block_is_pruned_before_it_is_archived_whichever_write_fails() {
    let start = Machine::at(0);
    advance(&follower(&start, &MemDisk::new()), 110).unwrap();
    for writes in 0.. {
        let (machine, disk) = (start.copy(), MemDisk::new());
        disk.fail_after(Some(writes));
        let has_succeeded = archive_and_prune(&follower(&machine, &disk), false).is_ok();
        [&disk, &machine.state, &machine.history].into_iter().for_each(|disk| disk.crash(writes));
        let data = follower(&machine, &disk);
        assert_eq!(data.history().first(), Some(if has_succeeded { 101 } else { 1 }));
        archive_and_prune(&data, false).unwrap();
        assert_eq!((data.history().first(), check(&disk)), (Some(101), Ok((1, 100))));
        if has_succeeded {
            return assert_whole(&data.whole_history(), 110);
        }
    }
}

#[test]
fn peers_get_pruned_blocks_through_a_follower_and_a_restore_from_the_archive_alone() {
    let (data, disk) = archived(&[100, LAST]);
    assert_eq!(data.history().header(5), Ok(None));
    simulate(0, async |host| {
        for source in [honest(host, &data), MemObjects::archive(&disk).source(host.clone())] {
            let restored = Machine::at(4).open().unwrap();
            peers(host, [source]).replay(&restored, &|_| {}).await.unwrap();
            assert_state(&restored.state().unwrap(), LAST);
        }
    });
}

#[test]
fn a_change_to_any_byte_is_refused_by_its_files_name() {
    let (_, disk) = archived(&[2]);
    for name in disk.list().unwrap() {
        let bytes = disk.read(&name).unwrap();
        let flipped = (0..bytes.len()).map(|at| [&bytes[..at], &[bytes[at] ^ 1], &bytes[at + 1..]].concat());
        let cut = [0, 20, 50, bytes.len() - 1].map(|length| bytes[..length].to_vec());
        for changed in flipped.chain(cut).chain([[&bytes[..], &[0]].concat()]) {
            disk.replace(&name, &changed).unwrap();
            assert_names(check(&disk), &name);
        }
        disk.replace(&name, &bytes).unwrap();
    }
    assert_eq!(check(&disk), Ok((1, 2)));
    assert_names(MemObjects::archive(&disk).check(Hash([1; 32]), (None, None), &|_, _| {}), "is of chain");
}

/// Gives the block at `height`, which ends a file, another timestamp, and mends the file's checksum.
fn forge(disk: &MemDisk, name: &str, height: Height) {
    let (mut bytes, header) = (disk.read(name).unwrap(), stepwise_types::encode(CHAIN.header(height)));
    let at = bytes.windows(header.len()).position(|it| it == header).unwrap();
    bytes[at + 40] ^= 1;
    MemObjects::mend_checksum(&mut bytes);
    disk.replace(name, &bytes).unwrap();
}

#[test]
fn a_forged_file_is_neither_passed_nor_served_nor_a_reason_to_prune() {
    let (machine, disk) = (Machine::at(0), MemDisk::new());
    let data = follower(&machine, &disk);
    advance(&data, LAST).and_then(|()| archive_and_prune(&data, false)).unwrap();
    drop(data);
    forge(&disk, FIRST_FILE, 100);
    assert_names(check(&disk), FIRST_FILE);
    for height in [5, 100] {
        let read = follower(&machine, &disk).whole_history().block(height);
        assert!(matches!(read, Err(Error::Retry(reason)) if reason.contains(FIRST_FILE)));
    }
    let second = follower(&Machine::at(0), &disk);
    advance(&second, LAST).unwrap();
    assert_names(archive_and_prune(&second, true), FIRST_FILE);
    assert_eq!(second.history().first(), Some(1));
}

#[test]
fn a_missing_file_is_refused_by_its_heights_and_its_neighbours() {
    let (_, whole) = archived(&[100, 110, LAST]);
    let without = |place: usize| {
        let disk = whole.copy();
        disk.remove(&disk.list().unwrap()[place]).map(|()| MemObjects::archive(&disk)).unwrap()
    };
    assert_names(check_between(&without(0), None, None), "lacks blocks 1 to 100");
    assert_eq!(check_between(&without(0), Some(101), None), Ok((101, LAST)));
    assert_names(check_between(&without(1), None, None), &format!("101 to 110, between {FIRST_FILE}"));
    assert_names(check_between(&without(2), None, Some(LAST)), "lacks block 111");
    assert_names(check_between(&without(3), None, None), "chain-");
    simulate(0, async |host| {
        let (reader, data) =
            (peers(host, [without(1).source(host.clone())]), Machine::at(100).open().unwrap());
        assert!(reader.replay(&data, &|_| {}).await.is_err());
        assert!(reader.first_lie().unwrap().contains("101 to 110"));
    });
}

#[test]
fn a_second_follower_fills_the_gap_that_a_restore_left() {
    let (data, disk) = archived(&[4]);
    data.restore(&saved(100).1, false).unwrap();
    advance(&data, LAST).and_then(|()| archive_and_prune(&data, true)).unwrap();
    assert_names(check(&disk), SECOND_FILE);
    archive_and_prune(&follower(&Machine::at(LAST), &disk), true).unwrap();
    assert_eq!(check(&disk), Ok((1, LAST)));
}

#[test]
fn blocks_that_a_state_sync_set_aside_are_archived_before_they_are_pruned() {
    let (source, disk) = (archived(&[]).0, MemDisk::new());
    source.restore(&saved(100).1, false).unwrap();
    let data = follower(&Machine::at(4), &disk);
    simulate(0, async |host| peers(host, [honest(host, &source)]).sync(&data, &|_| {}).await).unwrap();
    advance(&data, LAST).and_then(|()| archive_and_prune(&data, true)).unwrap();
    assert_eq!(data.history().block(2), Ok(None));
    assert_whole(&data.whole_history(), 4);
    assert_names(check(&disk), "lacks blocks 5 to 100");
}

/// It leaves out the seals, since the headers that came with a snapshot have none.
fn assert_serves_every_block(data: &Data) {
    for height in 1..=LAST {
        assert_eq!(data.whole_history().block(height).unwrap().as_ref(), Some(&CHAIN.block(height).0));
    }
}

fn fill_from(data: &Data, upstream: &Data) -> Result<(), Error> {
    simulate(0, async |host| peers(host, [honest(host, upstream)]).fill_archive(data).await)
}

#[test]
fn peers_fill_as_much_of_a_gap_as_they_have_and_the_rest_is_counted() {
    let (data, disk) = archived(&[4]);
    data.restore(&saved(110).1, false).unwrap();
    advance(&data, LAST).and_then(|()| archive_and_prune(&data, true)).unwrap();
    let late = Machine::at(0).open().unwrap();
    late.restore(&saved(100).1, false).and_then(|_| advance(&late, LAST)).unwrap();
    assert!(fill_from(&data, &late).unwrap_err().to_string().contains("blocks 5 to 100"));
    assert_eq!(data.archive_gap_blocks(), Some(96));

    fill_from(&data, &Machine::at(LAST).open().unwrap()).unwrap();
    assert_eq!((data.archive_gap_blocks(), check(&disk)), (Some(0), Ok((1, LAST))));
    assert_serves_every_block(&data);
}

#[test]
fn peers_give_the_blocks_between_gaps_of_their_own() {
    let (data, disk) = archived(&[4]);
    data.restore(&saved(110).1, false).unwrap();
    advance(&data, LAST).and_then(|()| archive_and_prune(&data, true)).unwrap();
    let (upstream, theirs) = archived(&[20, 29, 50, 59, LAST]);
    for (first, last) in [(1, 20), (30, 50)] {
        theirs.remove(&format!("{first:020}-{last:020}.blocks")).unwrap();
    }
    upstream.survey_archive().unwrap();
    assert!(fill_from(&data, &upstream).unwrap_err().to_string().contains("blocks 5 to 20"));
    for (first, last) in [(21, 29), (60, LAST)] {
        assert_eq!(check_between(&MemObjects::archive(&disk), Some(first), Some(last)), Ok((first, last)));
    }
}

#[test]
fn a_damaged_block_in_a_file_that_was_set_aside_costs_no_later_one() {
    let (source, machine, disk) = (archived(&[]).0, Machine::at(10), MemDisk::new());
    source.restore(&saved(100).1, false).unwrap();
    let data = follower(&machine, &disk);
    simulate(0, async |host| peers(host, [honest(host, &source)]).sync(&data, &|_| {}).await).unwrap();
    let name = machine.history.list().unwrap().into_iter().find(|it| it.contains("-bodies-")).unwrap();
    let body = stepwise_types::encode(&CHAIN.block(3).0.body);
    let at = machine.history.read(&name).unwrap().windows(body.len()).position(|it| it == body).unwrap();
    machine.history.flip(&name, at as u64);
    assert_eq!(data.history().block(3), Ok(None));
    archive_and_prune(&data, true).unwrap();
    assert_eq!(check_between(&MemObjects::archive(&disk), Some(4), Some(10)), Ok((4, 10)));
}

/// Runs the follower's own task for a simulated minute.
fn run_archiver(data: &Data, upstream: Option<&Data>) {
    simulate(0, async |host| {
        let peers = peers(host, upstream.map(|it| honest(host, it)));
        host.timeout(Duration::from_secs(60), peers.archive_history(data)).await;
    });
}

#[test]
fn a_block_that_was_damaged_while_it_waited_is_archived_from_a_peer() {
    let (machine, disk) = (Machine::at(0), MemDisk::new());
    advance(&follower(&machine, &disk), LAST).unwrap();
    let name = format!("bodies-{:020}.log", 7);
    let mut bytes = machine.history.read(&name).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    machine.history.replace(&name, &bytes).unwrap();
    let data = follower(&machine, &disk);
    assert_eq!(data.history().block(7), Ok(None));
    run_archiver(&data, Some(&Machine::at(LAST).open().unwrap()));
    assert_eq!(check(&disk), Ok((1, LAST)));
}

#[test]
fn the_last_blocks_of_a_stopped_chain_are_archived_and_those_of_a_running_one_fill_files() {
    let disk = MemDisk::new();
    let data = follower(&Machine::at(100), &disk);
    simulate(0, async |host| {
        let run = async {
            for height in 101..=110 {
                advance(&data, height).unwrap();
                host.sleep(Duration::from_secs(12)).await;
            }
            assert_eq!(check(&disk), Ok((1, 100)));
            host.sleep(Duration::from_secs(12)).await;
        };
        let peers = peers(host, []);
        tokio::select! {
            () = run => {}
            never = peers.archive_history(&data) => match never {},
        }
    });
    assert_eq!(check(&disk), Ok((1, 110)));
}

#[test]
fn a_gap_that_another_writer_fills_is_served() {
    let (data, disk) = archived(&[4]);
    data.restore(&saved(100).1, false).unwrap();
    advance(&data, LAST).and_then(|()| archive_and_prune(&data, true)).unwrap();
    archive_and_prune(&follower(&Machine::at(LAST), &disk), true).unwrap();
    run_archiver(&data, None);
    assert_serves_every_block(&data);
}

#[test]
fn nothing_is_written_or_pruned_while_the_archives_disk_is_away() {
    let (machine, disk) = (Machine::at(0), MemDisk::new());
    let data = follower(&machine, &disk);
    advance(&data, 100).and_then(|()| archive_and_prune(&data, true)).unwrap();
    let away = disk.copy();
    away.list().unwrap().iter().for_each(|name| disk.remove(name).unwrap());
    advance(&data, LAST).unwrap();
    let assert_waits = |data: &Data| {
        assert!(archive_and_prune(data, true).unwrap_err().to_string().contains("is its disk mounted?"));
        assert!(disk.list().unwrap().is_empty() && data.history().block(101).unwrap().is_some());
    };
    assert_waits(&data);
    drop(data);
    let data = follower(&machine, &disk);
    assert_waits(&data);
    assert!(matches!(data.whole_history().block(5), Err(Error::Retry(_))));

    away.list().unwrap().iter().for_each(|name| disk.replace(name, &away.read(name).unwrap()).unwrap());
    archive_and_prune(&data, true).unwrap();
    assert_eq!(check(&disk), Ok((1, LAST)));
}

#[test]
fn a_disk_is_missed_before_the_node_has_archived_a_block_there() {
    for disk in [MemDisk::new(), archived(&[4]).1] {
        let machine = Machine::at(0);
        archive_and_prune(&follower(&machine, &disk), false).unwrap();
        let away = disk.copy();
        away.list().unwrap().iter().for_each(|name| disk.remove(name).unwrap());
        let data = follower(&machine, &disk);
        advance(&data, LAST).unwrap();
        assert!(archive_and_prune(&data, true).unwrap_err().to_string().contains("is its disk mounted?"));
        assert!(disk.list().unwrap().is_empty());

        away.list().unwrap().iter().for_each(|name| disk.replace(name, &away.read(name).unwrap()).unwrap());
        archive_and_prune(&data, true).unwrap();
        assert_eq!(check(&disk), Ok((1, LAST)));
    }
}

#[test]
fn blocks_that_a_new_home_archived_beneath_a_mount_point_count_as_a_gap_until_a_peer_gives_them() {
    let ((data, disk), (_, mounted)) = (archived(&[100]), archived(&[4]));
    disk.list().unwrap().iter().for_each(|name| disk.remove(name).unwrap());
    mounted.list().unwrap().iter().for_each(|name| disk.replace(name, &mounted.read(name).unwrap()).unwrap());
    advance(&data, LAST).and_then(|()| archive_and_prune(&data, true)).unwrap();
    assert!(
        fill_from(&data, &Machine::at(0).open().unwrap()).is_err() && data.archive_gap_blocks() > Some(0)
    );
    fill_from(&data, &Machine::at(LAST).open().unwrap()).unwrap();
    assert_eq!(check(&disk), Ok((1, LAST)));
}

#[test]
#[should_panic(expected = "known issue: a new archive looks like a bare mount point")]
fn known_issue_a_new_home_prunes_nothing_before_its_archives_disk_is_mounted() {
    let data = follower(&Machine::at(0), &MemDisk::new());
    advance(&data, LAST).unwrap();
    let _ = archive_and_prune(&data, true);
    assert!(data.history().first() <= Some(1), "known issue: a new archive looks like a bare mount point");
}

#[test]
fn archiving_goes_on_once_a_file_of_another_branch_is_moved_away() {
    let (_, disk) = archived(&[100]);
    forge(&disk, FIRST_FILE, 100);
    let data = follower(&Machine::at(LAST), &disk);
    assert_names(archive_and_prune(&data, true), FIRST_FILE);
    disk.remove(FIRST_FILE).unwrap();
    archive_and_prune(&data, true).unwrap();
    assert_eq!(check(&disk), Ok((1, LAST)));
}

#[test]
fn the_loss_of_the_oldest_file_outlasts_restarts_and_later_files() {
    let (machine, disk) = (Machine::at(0), MemDisk::new());
    let archive_until = |end| {
        let data = follower(&machine, &disk);
        advance(&data, end).and_then(|()| archive_and_prune(&data, true)).unwrap();
    };
    [100, 110].into_iter().for_each(archive_until);
    disk.remove(FIRST_FILE).unwrap();
    archive_until(LAST);
    assert_names(check(&disk), "lacks blocks 1 to 100");
}

#[test]
fn the_loss_of_every_file_of_blocks_is_a_gap_too() {
    for restarts in [false, true] {
        let (machine, disk) = (Machine::at(0), MemDisk::new());
        let mut data = follower(&machine, &disk);
        advance(&data, 100).and_then(|()| archive_and_prune(&data, true)).unwrap();
        disk.remove(FIRST_FILE).unwrap();
        if restarts {
            drop(data);
            data = follower(&machine, &disk);
        }
        advance(&data, LAST).and_then(|()| archive_and_prune(&data, true)).unwrap();
        assert_names(check(&disk), "lacks blocks 1 to");
        fill_from(&data, &Machine::at(LAST).open().unwrap()).unwrap();
        assert_eq!(check(&disk), Ok((1, LAST)));
    }
}

#[test]
fn a_restore_archives_a_history_that_was_set_aside() {
    let (machine, disk) = (Machine::at(100), MemDisk::new());
    machine.history.replace("installing", b"damaged").unwrap();
    let data = follower(&machine, &disk);
    assert_eq!((data.history().first(), data.history().last()), (None, Some(100)));
    data.archive_before_restoring(&saved(110).1, false).unwrap();
    assert_eq!(check(&disk), Ok((1, 100)));
}

#[test]
fn a_full_disk_is_freed_once_the_archive_works() {
    let (machine, disk) = (Machine::at(0), MemDisk::new());
    advance(&follower(&machine, &disk), 110).unwrap();
    follower(&machine, &disk).store().unwrap().checkpoint().unwrap();
    let make_room = || {
        let retention = Retention { max_bytes: 0, min_blocks: 2 };
        let options =
            Options { retention, history_archive: Some(MemObjects::archive(&disk)), ..Options::default() };
        let (home, disks) = (Arc::new(MemDisk::new()), machine.disks());
        Data::make_room(Storage { home, disks, options, runtimes: RUNTIMES.clone() }, &CHAIN.genesis)
    };
    let first = || History::open_read_only(machine.disks().history).unwrap().first();
    for full in [&machine.state, &machine.history] {
        let used = full.list().unwrap().iter().map(|name| full.read(name).unwrap().len() as u64).sum();
        full.set_capacity(Some(used));
    }
    disk.set_capacity(Some(0));
    assert_eq!((make_room().is_ok(), first()), (false, Some(1)));
    disk.set_capacity(None);
    assert_eq!((make_room(), first(), check(&disk)), (Ok(()), Some(109), Ok((1, 110))));
}

#[test]
fn small_blocks_in_a_row_are_fetched_by_one_request() {
    let (data, disk) = archived(&[100, LAST]);
    let history = data.whole_history();
    history.block(1).unwrap();
    disk.remove(FIRST_FILE).unwrap();
    (2..=20).for_each(|height| assert_eq!(history.block(height).unwrap().unwrap(), CHAIN.block(height).0));
}

#[test]
fn the_note_of_an_archive_is_pinned() {
    let machine = Machine::at(7);
    archive_and_prune(&follower(&machine, &MemDisk::new()), true).unwrap();
    let note = b"\x09\0\0\0in memory\x07\0\0\0\0\0\0\0\x01\0\0\0\0\0\0\0";
    assert_eq!(machine.history.read("archived").unwrap(), [&note[..], &Hash::of(note).0].concat());
}

#[test]
fn an_archive_of_the_first_format_is_pinned() {
    let (chain, blocks) = (include_bytes!("archive-1/chain.bin"), include_bytes!("archive-1/blocks.bin"));
    let disk = MemDisk::new();
    disk.replace(&format!("chain-{}", Hash::of(chain)), chain).unwrap();
    disk.replace("00000000000000000001-00000000000000000002.blocks", blocks).unwrap();
    let chain_id = "15ceca2612a7da2e621a8dc9ed9170e30e2be9a26d503c01661c060840b53863".parse().unwrap();
    assert_eq!(MemObjects::archive(&disk).check(chain_id, (None, None), &|_, _| {}).unwrap().last_height, 2);
}

#[test]
fn the_blocks_of_an_old_snapshot_are_archived_only_if_later_ones_follow() {
    let (dir, old) = (tempfile::TempDir::new().unwrap(), Machine::at(50).open().unwrap());
    let save =
        async |host: &_| peers(host, [honest(host, &old)]).save(dir.path(), RUNTIMES.clone(), &|_| {}).await;
    let snapshot = simulate(0, save).unwrap();
    for replays in [false, true] {
        let (late, disk) = archived(&[]);
        late.restore(&saved(100).1, false).unwrap();
        advance(&late, LAST).and_then(|()| archive_and_prune(&late, true)).unwrap();
        let data = follower(&Machine::at(0), &disk);
        data.restore(&snapshot, false).and_then(|_| archive_and_prune(&data, false)).unwrap();
        if replays {
            advance(&data, LAST).unwrap();
        } else {
            simulate(0, async |host| peers(host, [honest(host, &late)]).sync(&data, &|_| {}).await).unwrap();
        }
        archive_and_prune(&data, true).unwrap();
        assert_eq!(check(&disk), Ok((if replays { 35 } else { 101 }, LAST)));
    }
}

#[test]
fn a_history_that_was_set_aside_passes_the_heights_before_its_archive_at_once() {
    let (machine, disk) = (Machine::at(0), MemDisk::new());
    follower(&machine, &disk).restore(&saved(100).1, false).unwrap();
    let data = follower(&machine, &disk);
    advance(&data, LAST).and_then(|()| archive_and_prune(&data, true)).unwrap();
    drop(data);
    machine.history.replace("installing", b"damaged").unwrap();
    let data = follower(&machine, &disk);
    let steps =
        std::iter::repeat_with(|| data.archive_history(true).unwrap()).take_while(|more| *more).count();
    assert!(steps <= 3, "{steps} steps, each with a listing");
}

#[test]
fn seeding_a_new_home_leaves_no_file_beneath_its_archives_mount_point() {
    let disk = MemDisk::new();
    follower(&Machine::default(), &disk).archive_before_restoring(&saved(100).1, false).unwrap();
    assert_eq!(disk.list().unwrap(), [""; 0]);
}

#[test]
#[should_panic(expected = "known issue: those blocks may be the only copy")]
fn known_issue_a_long_run_of_old_blocks_opens_no_gap_in_an_archive() {
    let (late, disk) = archived(&[]);
    late.restore(&saved(100).1, false).unwrap();
    advance(&late, LAST).and_then(|()| archive_and_prune(&late, true)).unwrap();
    assert_eq!(check(&disk), Ok((101, LAST)));
    let old = follower(&Machine::at(30), &disk);
    simulate(0, async |host| peers(host, [honest(host, &late)]).sync(&old, &|_| {}).await).unwrap();
    archive_and_prune(&old, true).unwrap();
    assert_eq!(check_between(&MemObjects::archive(&disk), Some(101), None), Ok((101, LAST)));
    check(&disk).expect("known issue: those blocks may be the only copy");
}
