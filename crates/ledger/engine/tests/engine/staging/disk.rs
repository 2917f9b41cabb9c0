//! The room that a migration asks for, and how the stager keeps to it.

use super::*;
use stepwise_engine::MigrationRoom;
use stepwise_state::Range;

fn bytes(state: &State, ranges: &[Range]) -> u64 {
    ranges.iter().map(|it| state.tree().totals(*it).bytes).sum()
}

/// The room that was asked for before H, and what the records and the cells have then grown by.
fn asked_and_taken(runtime: &str, accounts: &[Account]) -> (MigrationRoom, [u64; 2]) {
    let mut chain = Follower::chain_for(runtime, accounts, 100, Protocol::newest());
    chain.prepare(runtime);
    let before = chain.state.clone();
    let room = MigrationRoom::of(before.tree(), before.growth().unwrap());
    assert_eq!(chain.sweep(), Phase::Finished);
    let grown = |ranges: &[Range]| bytes(&chain.state, ranges).saturating_sub(bytes(&before, ranges));
    (room, [grown(&[Range::Headers, Range::Entries]), grown(&[Range::Cells])])
}

#[test]
fn the_room_has_a_new_index_twice() {
    let (room, [_, cells]) = asked_and_taken("marrow-v4", &accounts(12_000, 0));
    assert!(cells > 12_000 * 20 && (2 * cells..3 * cells).contains(&room.registers), "{room:?}, {cells}");
}

#[test]
fn the_room_has_what_the_records_grow_by() {
    let (room, [records, _]) = asked_and_taken("marrow-v2", &accounts(6000, 6000));
    assert!(records > 0 && (records..2 * records).contains(&room.records), "{room:?}, {records}");
}

#[test]
fn the_room_of_a_fold_has_a_large_account_in_both_forms_and_what_that_grows_by() {
    let (small, _) = asked_and_taken("marrow-v3", &accounts(50, 0));
    let (room, [records, _]) = asked_and_taken("marrow-v3", &accounts(50, 20_000));
    assert!(room.records >= records, "{room:?}, {records}");
    assert!(room.under_way > small.under_way + 20_000 * 40, "{room:?}");
}

#[test]
fn a_sample_in_a_migration_still_has_the_index_that_is_to_come() {
    let mut chain = Follower::chain_for("marrow-v4", &accounts(1500, 0), 1, Protocol::newest());
    chain.prepare("marrow-v4");
    let before = chain.state.growth().unwrap();
    chain.block(10, &[]);
    assert_eq!((chain.phase(), chain.state.growth().unwrap().cells), (Phase::Migrating, before.cells));
    assert!(before.cells > 0);
}

/// Blocks go on without it, as they do for a node that cannot level its work in a slot.
#[test]
fn a_stager_on_a_short_disk_does_not_hold_the_old_ledger_through_the_sweep() {
    for (spare, gives_up) in [(16 << 20, true), (4 << 30, false)] {
        let mut follower = Follower::at_upload("marrow-v4", &accounts(3000, 0), 1, 4);
        follower.approach();
        follower.stage_all();
        (0..4).for_each(|_| drop(follower.chain.block(10, &[transfer("a1", "a2", 1)])));
        let (store, disk) = (&follower.chain.store, &follower.chain.disk);
        let held = store.held_bytes();
        assert!(held > 0);
        disk.set_capacity(Some(disk.used_bytes() + spare));
        let before = disk.used_bytes();
        follower.stage(&follower.chain.state, 1);
        assert_eq!((store.held_bytes() == 0, disk.used_bytes() + held <= before), (gives_up, gives_up));
        follower.sweep(u32::MAX);
        follower.ends_as_offline();
    }
}

#[test]
fn a_stager_leaves_room_for_the_history_even_if_a_block_waits() {
    let mut follower = Follower::at_upload("marrow-v2", &accounts(3000, 0), 1, 4);
    follower.approach();
    let (disk, before) = (&follower.chain.disk, follower.chain.disk.used_bytes());
    disk.set_capacity(Some(before + (1 << 20)));
    follower.stager.set_awaited(true);
    follower.stager.set_owed(u32::MAX);
    assert_eq!((follower.stage_all().steps, disk.used_bytes()), (0, before));
}

#[test]
fn a_stager_with_just_the_room_that_is_asked_for_stages_a_chunk_ahead() {
    let mut follower = Follower::at_upload("marrow-v2", &accounts(3000, 0), 1, 4);
    follower.approach();
    let (state, disk) = (&follower.chain.state, &follower.chain.disk);
    disk.set_capacity(Some(
        disk.used_bytes() + MigrationRoom::of(state.tree(), state.growth().unwrap()).bytes(),
    ));
    assert!(follower.stage_all().is_all);
}

#[test]
fn a_stager_is_in_trouble_until_it_gets_further() {
    let mut follower = Follower::at_upload("marrow-v2", &accounts(300, 0), 1, 8);
    follower.chain.disk.fail_drains(true);
    for blocks in 1..=3 {
        follower.stage(&follower.chain.state, 20);
        assert_eq!(follower.stager.trouble().map(|it| it.blocks), Some(blocks));
        follower.block(0, &[], |_| ());
    }
    follower.chain.disk.fail_drains(false);
    follower.stage_all();
    assert!(follower.stager.trouble().is_none());
}
