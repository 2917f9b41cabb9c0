//! Upgrades under ordinary faults.

use crate::pass;
use stepwise_sim::{Character, Costs, Fault, Migration, Scenario, Witnesses, Workload, run_seeds, simulate};
use stepwise_types::Params;

#[test]
fn a_few_seeds_keep_every_promise() {
    let lies = ["false sync answers", "false pace reports", "wrong roots"];
    let events = ["state syncs", "halts", "folds", "demands", "new epochs"];
    let paced = [
        "sweeps timed on spared validators",
        "sweeps timed on validators after a fault",
        "sweeps held by the pace",
    ];
    // Ten of them give v2 the ceiling, the faulty code and the pause. The others give those to v3.
    pass(Scenario::migration, 0..16, &[&lies[..], &events, &paced].concat());
}

fn with_damage_to_saved_work(seed: u64) -> Scenario {
    let usual = Scenario::migration(seed);
    let faults = vec![Fault::FlippedStagedByte, Fault::FlippedStagedByte, Fault::Kill];
    Scenario { faults, longest_calm: usual.params.block_time(), ..usual }
}

/// The next test judges the budget of the same runs.
#[test]
fn damage_to_saved_work_costs_one_restart_at_most() {
    let scenario = |seed| {
        let usual = with_damage_to_saved_work(seed);
        let checkers = Vec::from_iter(usual.checkers.iter().copied().filter(|it| it.name != "budget"));
        Scenario { checkers, ..usual }
    };
    pass(scenario, 0..4, &["damaged staged files", "halts"]);
}

#[test]
#[should_panic(expected = "known issue: lost-staging")]
fn known_issue_seeds_with_damage_to_saved_work_keep_the_budget() {
    let failures = run_seeds(with_damage_to_saved_work, 0..4, 2, |_, _| {}).failures;
    println!("{failures:#?}");
    let is_overrun = |failure: &String| failure.lines().all(|it| it.contains("of which it waited"));
    assert!(failures.values().all(is_overrun), "not only overruns: {failures:#?}");
    assert!(failures.is_empty(), "known issue: lost-staging");
}

#[test]
fn no_node_halts_with_just_the_room_that_readiness_asks_for() {
    let faults = vec![Fault::ExactRoom, Fault::ExactRoom, Fault::Kill, Fault::Outage];
    let scenario = |seed| Scenario { faults: faults.clone(), ..Scenario::migration(seed) };
    assert!(!pass(scenario, 0..4, &["disks with just enough room", "folds"]).contains_key("halts"));
}

seq_macro::seq!(N in 0..2 {
    /// The same seeds, where a reboot erases the mark and operators may have to vouch.
    #[test]
    fn a_few_seeds_keep_every_promise_without_remote_witnesses_~N() {
        let (scenario, half) = (|seed| Scenario { witnesses: Witnesses::Local, ..Scenario::migration(seed) }, N);
        pass(scenario, 8 * half..8 * (half + 1), &["homes vouched for", "blocks over the budget by a wait in catching up"]);
    }
});

#[test]
fn a_seed_replays_its_run() {
    let [first, again, other] = [12, 12, 13].map(|seed| {
        let record = simulate(Scenario::migration(seed));
        let last = record.chain.last().map(|entry| entry.block.header.hash());
        (record.fingerprint, record.counts, last, format!("{:?}", record.answers))
    });
    assert!(first == again && first.0 != other.0);
}

#[test]
fn code_that_breaks_transfers_lapses_under_faults() {
    let workloads = vec![Workload::BrokenUpgrade, Workload::Payments { clients: 4 }];
    let scenario = |seed| Scenario { workloads: workloads.clone(), ..Scenario::migration(seed) };
    let counts = pass(scenario, 0..3, &[]);
    assert_eq!(counts["upgrades that validators objected to"], 3);
}

/// Unstaged, one step of it would take the whole budget.
#[test]
fn a_very_expensive_retry_of_parked_items_fits_the_budget() {
    let usual = Scenario::migration(0);
    let params = Params { step_weight: 8000, ..usual.params };
    let record = simulate(Scenario {
        founders: 4,
        cast: vec![Character::Steady; 4],
        workloads: vec![Workload::Upgrade(Migration { faulty_runtime: Some(0), ..Migration::default() })],
        faults: Vec::new(),
        costs: Costs::even(&params).with_step(params.budget()),
        accounts: 8,
        giant_holds: 4,
        params,
        ..usual
    });
    let longest = record.logs[0].blocks.iter().map(|it| it.work).max().unwrap();
    assert!(longest <= params.budget(), "{longest:?}");
    let parked = Vec::from_iter(record.chain.iter().map(|it| it.block.header.migration.parked));
    assert!(parked.iter().any(|items| *items > 0) && parked.last() == Some(&0));
}
