//! A node's state and history through crashes, damage and restores.

use std::cell::Cell;
use stepwise_chain::{Data, Error, Options};
use stepwise_fixtures::chain::{
    CHAIN, H, LAST, MIGRATING, Machine, RUNTIMES, advance, assert_state, genesis_folder, saved, saved_with,
};
use stepwise_state::Disk;

#[test]
fn a_crash_at_any_write_across_enactment_keeps_every_committed_block() {
    let (committed, replays) = (Cell::new(0), Cell::new(0));
    let job = |machine: &Machine| {
        committed.set(H - 1);
        let Ok(data) = machine.open() else { return false };
        let result = advance(&data, H + 1);
        committed.set(data.state().unwrap().height());
        result.is_ok()
    };
    let runs = Machine::at(H - 1).crash_at_every_write(job, |machine, _| {
        let data = machine.open().unwrap();
        let height = data.state().unwrap().height();
        assert!(height == committed.get() || height == committed.get() + 1);
        replays.set(replays.get() + height - committed.get());
        assert_eq!(data.history().last(), Some(height));
        assert_eq!(data.sealed().unwrap().header.height, if height == H - 1 { H - 2 } else { height });
        advance(&data, H + 2).unwrap();
        assert_state(&data.state().unwrap(), H + 2);
    });
    assert!(runs > 30 && replays.get() > 5, "{runs} runs, {} replays", replays.get());
}

#[test]
fn a_crash_at_any_write_keeps_a_block_that_was_announced() {
    let (is_announced, unstored) = (Cell::new(false), Cell::new(0));
    let job = |machine: &Machine| {
        is_announced.set(false);
        let Ok(data) = machine.open() else { return false };
        let (block, seal) = CHAIN.block(H);
        let applied = data.state().unwrap().draft().unwrap().apply(block).unwrap();
        data.commit_announcing(block, &applied, seal.as_ref(), || is_announced.set(true)).is_ok()
    };
    Machine::at(H - 1).crash_at_every_write(job, |machine, has_succeeded| {
        if is_announced.get() {
            assert_state(&machine.open().unwrap().state().unwrap(), H);
            unstored.set(unstored.get() + u32::from(!has_succeeded));
        }
    });
    assert!(unstored.get() > 2, "clients waited for the state's writes");
}

#[test]
fn a_power_cut_between_checkpoints_loses_no_block() {
    for height in H..H + 12 {
        let machine = Machine::at(H - 1);
        advance(&machine.open().unwrap(), height).unwrap();
        machine.state.crash(height);
        machine.history.crash(height);
        assert_state(&machine.open().unwrap().state().unwrap(), height);
    }
}

#[test]
fn a_crash_at_any_write_of_a_founding_leaves_no_state_or_all_of_it() {
    let (_dir, folder) = genesis_folder();
    let found = |machine: &Machine| machine.open().and_then(|data| data.found(&folder)).is_ok();
    Machine::default().crash_at_every_write(found, |machine, has_succeeded| {
        let data = machine.open().unwrap();
        assert!(data.state().is_some() || !has_succeeded);
        assert_state(&data.state().unwrap_or_else(|| data.found(&folder).unwrap()), 0);
    });
}

#[test]
fn a_crash_at_any_write_of_a_restore_leaves_the_old_state_the_new_or_none() {
    crash_in_a_restore(false);
    crash_in_a_restore(true);
}

fn crash_in_a_restore(has_bodies: bool) {
    let (_dir, snapshot) = saved_with(4, has_bodies);
    let restore = |machine: &Machine| machine.open().and_then(|data| data.restore(&snapshot, false)).is_ok();
    Machine::at(2).crash_at_every_write(restore, |machine, has_succeeded| {
        let data = machine.open().unwrap();
        match data.state() {
            Some(state) if state.height() == 2 && !has_succeeded => assert_state(&state, 2),
            Some(state) => assert_state(&state, 4),
            None => {
                assert!(!has_succeeded && data.history().last().is_none());
                data.restore(&snapshot, false).unwrap();
            }
        }
        advance(&data, 5).unwrap();
    });
}

#[test]
fn a_restore_mid_migration_goes_on_to_the_same_roots_in_the_room_of_one_state() {
    let (_dir, snapshot) = saved(MIGRATING);
    let machine = Machine::at(100);
    machine.state.set_capacity(Some(machine.state.used_bytes().max(snapshot.store().disk_bytes()) + 10_000));
    assert_state(&machine.open().unwrap().restore(&snapshot, false).unwrap(), MIGRATING);
    machine.state.set_capacity(None);
    let data = machine.open().unwrap();
    advance(&data, LAST).unwrap();
    assert_eq!(data.history().first(), Some(MIGRATING + 1));
}

#[test]
fn a_restore_refuses_to_go_back_or_to_change_the_chain() {
    let ((_dir, snapshot), (_genesis_dir, folder)) = (saved(4), genesis_folder());
    let data = Machine::at(5).open().unwrap();
    for refused in [data.restore(&snapshot, false), data.restore(&folder, false), data.found(&folder)] {
        assert!(matches!(refused, Err(Error::Refused(_))));
    }
    assert_state(&data.state().unwrap(), 5);
    assert_state(&data.restore(&snapshot, true).unwrap(), 4);
    assert_state(&data.restore(&folder, true).unwrap(), 0);

    let mut other = CHAIN.genesis.clone();
    other.ledger_root.0[0] ^= 1;
    let stranger =
        Data::open(Machine::default().disks(), &other, RUNTIMES.clone(), Options::default()).unwrap();
    for refused in [stranger.restore(&snapshot, true), stranger.restore(&folder, true)] {
        assert!(matches!(refused, Err(Error::Refused(_))));
    }
}

#[test]
fn a_repeated_commit_changes_nothing() {
    let machine = Machine::at(0);
    let data = machine.open().unwrap();
    let (block, seal) = CHAIN.block(1);
    let applied = data.state().unwrap().draft().unwrap().apply(block).unwrap();
    advance(&data, 2).unwrap();
    let writes = machine.state.writes() + machine.history.writes();
    data.commit(block, &applied, seal.as_ref()).unwrap();
    assert!(matches!(data.commit(&CHAIN.block(3).0, &applied, None), Err(Error::Refused(_))));
    assert_eq!(machine.state.writes() + machine.history.writes(), writes);
}

#[test]
fn damage_to_the_last_header_is_noticed_and_a_reset_clears_it() {
    let machine = Machine::at(5);
    let name = machine.history.list().unwrap().into_iter().find(|name| name.starts_with("headers")).unwrap();
    machine.history.flip(&name, machine.history.read(&name).unwrap().len() as u64 - 1);
    assert!(matches!(machine.open(), Err(Error::Damaged(_))));
    Data::reset(&machine.disks()).unwrap();
    assert!(machine.open().unwrap().state().is_none());
}

#[test]
fn a_full_disk_is_a_fault_and_not_damage() {
    let machine = Machine::at(1);
    machine.history.set_capacity(Some(machine.history.used_bytes()));
    assert!(matches!(advance(&machine.open().unwrap(), 2), Err(Error::Fault(_))));
    machine.history.set_capacity(None);
    advance(&machine.open().unwrap(), 2).unwrap();
}

#[test]
fn data_opens_once_and_only_for_its_own_chain() {
    let machine = Machine::at(1);
    let mut other = CHAIN.genesis.clone();
    other.params.budget_ms += 1;
    let as_other = Data::open(machine.disks(), &other, RUNTIMES.clone(), Options::default());
    assert!(matches!(as_other, Err(Error::Refused(_))));
    let _first = machine.open().unwrap();
    assert!(matches!(machine.open(), Err(Error::Refused(_))));
}

#[test]
fn a_block_that_is_read_back_after_a_failed_sync_survives_a_later_power_cut() {
    for (is_state, writes) in (0..16).flat_map(|writes| [(false, writes), (true, writes)]) {
        let machine = Machine::at(1);
        let (data, disk) =
            (machine.open().unwrap(), if is_state { &machine.state } else { &machine.history });
        disk.fail_after(Some(writes));
        let _ = advance(&data, 2);
        disk.fail_after(None);
        drop(data);
        let served = machine.open().unwrap().state().unwrap().height();
        machine.state.crash(writes);
        machine.history.crash(writes);
        assert_state(&machine.open().unwrap().state().unwrap(), served);
    }
}

#[test]
fn the_record_of_the_highest_sealed_block_is_pinned() {
    let ((_dir, snapshot), machine) = (saved(2), Machine::at(5));
    let data = machine.open().unwrap();
    let sealed = data.sealed().map(|it| stepwise_types::encode(&(it.header, it.seal))).unwrap();
    data.restore(&snapshot, true).unwrap();
    let expected = [&sealed[..], &stepwise_types::Hash::of(&sealed).0].concat();
    assert_eq!(stepwise_state::Disk::read(&machine.history, "reached").unwrap(), expected);
}

#[test]
fn the_highest_sealed_block_is_remembered_through_restores_resets_and_crashes() {
    let (_dir, snapshot) = saved(2);
    let reached = |machine: &Machine| machine.open().unwrap().reached().unwrap().header;
    let restore = |machine: &Machine| machine.open().and_then(|data| data.restore(&snapshot, true)).is_ok();
    Machine::at(5).crash_at_every_write(restore, |machine, _| {
        assert_eq!(reached(machine), *CHAIN.header(5));
        Data::reset(&machine.disks()).unwrap();
        assert!(restore(machine));
        assert_eq!(reached(machine), *CHAIN.header(5));
        advance(&machine.open().unwrap(), 7).unwrap();
        assert_eq!(reached(machine), *CHAIN.header(7));
    });
}
