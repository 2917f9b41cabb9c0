//! Any number of validators lose their memory and their disks, while the roster changes.

use crate::pass;
use seq_macro::seq;
use std::time::Duration;
use stepwise_sim::{Character, Fault, Scenario, Witnesses, Workload};

seq!(N in 0..4 {
    #[test]
    fn disasters_cause_no_fork_double_vote_or_stale_read_~N() {
        let first: u64 = N;
        pass(Scenario::disasters, 8 * first..8 * (first + 1), &["reads", "seals shown"]);
    }
});

/// Four honest validators under these faults alone.
fn four(seed: u64, witnesses: Witnesses, faults: &[Fault]) -> Scenario {
    Scenario {
        founders: 4,
        cast: vec![Character::Frail; 4],
        witnesses,
        workloads: vec![Workload::Blocks(20), Workload::Payments { clients: 2 }],
        faults: faults.to_vec(),
        ..Scenario::disasters(seed)
    }
}

#[track_caller]
fn needs_no_person(scenario: impl Fn(u64) -> Scenario + Sync, events: &[&str]) {
    let counts = pass(scenario, 0..4, events);
    let acts =
        ["homes vouched for", "recoveries with a loss", "recoveries with no loss", "snapshots restored"];
    assert!(!acts.iter().any(|act| counts.contains_key(act)), "{counts:?}");
}

/// Four honest validators, with a shutdown as the first fault.
fn shutting_down(seed: u64, witnesses: Witnesses, faults: &[Fault]) -> Scenario {
    Scenario { first_fault: Some(Fault::Shutdown), ..four(seed, witnesses, faults) }
}

#[test]
fn killing_every_validator_needs_no_person_even_if_f_stay_off() {
    needs_no_person(
        |seed| shutting_down(seed, Witnesses::Local, &[Fault::Shutdown, Fault::Kill]),
        &["shutdowns that needed no person"],
    );
}

#[test]
fn with_remote_witnesses_a_power_cut_on_all_needs_no_person_even_if_f_stay_off() {
    let faults = [Fault::Shutdown, Fault::Blackout, Fault::Reboots];
    needs_no_person(
        |seed| shutting_down(seed, Witnesses::Remote, &faults),
        &["shutdowns that needed no person"],
    );
}

#[test]
fn f_reboots_onto_old_empty_or_damaged_disks_need_no_person() {
    let faults = [Fault::Rollback, Fault::Wipe, Fault::FlippedBytes, Fault::FlippedVoteByte];
    let cast = [Character::Frail, Character::Steady, Character::Steady, Character::Steady];
    let scenario = |seed| Scenario { cast: cast.to_vec(), ..four(seed, Witnesses::Local, &faults) };
    needs_no_person(scenario, &["rollbacks", "wipes", "damaged disks", "damaged vote disks"]);
}

#[test]
fn without_remote_witnesses_a_power_cut_on_all_ends_when_operators_vouch() {
    pass(|seed| four(seed, Witnesses::Local, &[Fault::Blackout]), 0..4, &["homes vouched for"]);
}

#[test]
fn images_and_homes_that_were_left_behind_replace_no_block_unless_operators_accept_its_loss() {
    let events = ["images restored", "homes that were left behind and started", "recoveries with a loss"];
    pass(|seed| four(seed, Witnesses::Local, &[Fault::Images, Fault::Moves]), 0..12, &events);
}

#[test]
fn a_restored_quorum_neither_votes_nor_serves_for_an_hour() {
    let scenario = |seed| Scenario {
        restored_for: Duration::from_secs(3600),
        ..four(seed, [Witnesses::Local, Witnesses::Remote][seed as usize], &[Fault::Restoration])
    };
    pass(scenario, 0..2, &["restored quorums"]);
}
