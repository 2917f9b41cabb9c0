//! The checks that the seeded runs are spared, each where the product fails it.

use std::time::Duration;
use stepwise_producer::Effort;
use stepwise_sim::cluster::{BLOCK_TIME, genesis_of, simulate_unprepared};
use stepwise_sim::{Character, Costs, Fault, Migration, Record, Scenario, Workload, check, simulate};
use stepwise_types::{Protocol, governance::Ceiling};

/// Four honest validators, with no fault.
fn calm(seed: u64) -> Scenario {
    Scenario {
        founders: 4,
        cast: vec![Character::Steady; 4],
        faults: Vec::new(),
        ..Scenario::migration(seed)
    }
}

/// A run that passes every checker.
fn passed(scenario: Scenario) -> Record {
    let record = simulate(scenario);
    let violations = check::judge(&record);
    assert!(violations.is_empty(), "{violations:?}");
    record
}

/// Each of its disk's calls takes up to three budgets, and a block needs several. With that as its excuse it passes every
/// checker, so it returns in time. Without, it has lost time and nothing else.
#[test]
fn a_machine_whose_disk_stalls_falls_behind_only_while_that_lasts() {
    let mut late_runs = 0;
    for usual in (0..8).map(calm) {
        let mut record = passed(Scenario {
            workloads: vec![
                Workload::Upgrade(Migration::default()),
                Workload::Blocks(60),
                Workload::Payments { clients: 4 },
            ],
            faults: vec![Fault::Overload],
            longest_calm: Duration::from_secs(8),
            costs: Costs::even(&usual.params),
            ..usual
        });
        record.logs.iter_mut().for_each(|log| log.faults.clear());
        let violations = check::judge(&record);
        assert!(violations.iter().all(|it| it.checker == "budget"), "{violations:?}");
        late_runs += violations.len();
    }
    assert!(late_runs > 0, "no stall has cost any time");
}

#[test]
fn the_least_pace_holds_over_a_calm_migration() {
    for seed in 3..15 {
        check::pace_whatever_the_ceiling(&passed(calm(seed))).unwrap();
    }
}

#[test]
fn a_liar_leaves_a_migration_under_a_ceiling_the_least_pace() {
    for usual in (0..8).map(calm) {
        let ceiling = Ceiling { steps: None, items: Some(40) };
        let record = passed(Scenario {
            cast: [vec![Character::Liar], vec![Character::Steady; 3]].concat(),
            has_idle_liars: true,
            workloads: vec![Workload::Upgrade(Migration { ceiling, ..Migration::default() })],
            costs: Costs::even(&usual.params),
            accounts: 200,
            longest_memo: 20,
            ..usual
        });
        check::pace_whatever_the_ceiling(&record).unwrap();
    }
}

/// Each step costs 20 times its weight. After a congestion, blocks follow each other with no slot to stage in.
#[test]
fn a_validator_at_half_speed_keeps_its_budget_after_a_late_block() {
    for usual in (0..32).map(calm) {
        let costs = Costs::even(&usual.params).with_step(usual.params.budget() / 6);
        let violations = check::judge(&simulate(Scenario {
            workloads: vec![Workload::Upgrade(Migration { folds: true, ..Migration::default() })],
            faults: vec![Fault::Congestion],
            longest_calm: Duration::from_secs(3),
            longest_fault: Duration::from_secs(2),
            costs: costs.with_machines(&[100, 100, 100, 200]),
            accounts: 600,
            ..usual
        }));
        assert!(violations.is_empty(), "{violations:?}");
    }
}

/// What it deletes are the runs of a new index, which protocol 6 does not make. A retired index goes the same way in all.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_very_dear_step_that_deletes_an_index_fits_the_budget() {
    very_dear_steps_build_an_index(Protocol::numbered(5).unwrap());
}

#[test]
fn very_dear_steps_that_build_an_index_whole_fit_the_budget() {
    very_dear_steps_build_an_index(Protocol::newest());
}

/// Unstaged, one step takes the whole budget. Every conversion is staged, and no deletion is.
fn very_dear_steps_build_an_index(protocol: Protocol) {
    let mut usual = calm(0);
    usual.params.protocol = protocol;
    let budget = usual.params.budget();
    let record = simulate(Scenario {
        workloads: vec![Workload::Schedules(Ceiling::default()), Workload::ExpiringHolds],
        costs: Costs::even(&usual.params).with_step(budget),
        accounts: 12,
        giant_holds: 120,
        ..usual
    });
    assert_eq!(record.stall, None);
    let over = Vec::from_iter(record.logs[0].blocks.iter().filter(|it| it.work > budget));
    assert!(over.iter().all(|it| record.chain[it.height as usize - 1].old_items == 0), "{over:?}");
    assert!(over.is_empty(), "known issue: {over:?}");
}

#[test]
fn a_slow_newcomer_keeps_its_budget_in_a_migration() {
    const STEP_WEIGHT: u32 = 30_000;
    simulate_unprepared(
        genesis_of(6000, 6_000_000, STEP_WEIGHT.into()),
        Protocol::newest(),
        4,
        1,
        async |cluster| {
            let newcomer = cluster.newcomers(1, &[0, 1, 2, 3]).await[0];
            cluster.schedule_in(500, 0, &[newcomer], &[]).await;
            cluster.until("it kept up", || cluster.held(newcomer) == cluster.held(0)).await;
            for index in 0..=newcomer {
                let step = BLOCK_TIME / if index == newcomer { 6 } else { 12 };
                cluster.node(index).model_costs(move |effort| match effort {
                    Effort::Staging { weight, .. } | Effort::Step { unstaged_weight: weight } => {
                        step * weight as u32 / STEP_WEIGHT
                    }
                    _ => Duration::ZERO,
                });
            }
            let enactment = cluster.upgrade_at_full_pace().await;
            for height in enactment..enactment + 10 {
                cluster.until("it had the block", || cluster.held(newcomer) > height).await;
                let work = cluster.node(newcomer).work(height).unwrap();
                assert!(work.total() + work.recovery <= cluster.genesis.params.budget(), "{work:?}");
            }
        },
    );
}
