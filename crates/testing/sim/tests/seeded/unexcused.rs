//! The checks that the seeded runs are spared, each where the product fails it.

use std::time::Duration;
use stepwise_producer::Effort;
use stepwise_sim::cluster::{BLOCK_TIME, genesis_of, simulate_from};
use stepwise_sim::{Character, Costs, Fault, Migration, Record, Scenario, Workload, check, simulate};
use stepwise_types::Protocol;

/// Four honest validators of equal speed, which run only this workload.
fn plain(workload: Workload) -> Scenario {
    let usual = Scenario::migration(0);
    Scenario {
        founders: 4,
        cast: vec![Character::Steady; 4],
        workloads: vec![workload],
        faults: Vec::new(),
        costs: Costs::even(&usual.params),
        ..usual
    }
}

/// Demands that only these checkers object, and then that none does.
#[track_caller]
fn passes_even(checkers: &[&str], record: &Record) {
    let violations = check::judge(record);
    assert!(violations.iter().all(|it| checkers.contains(&it.checker)), "{violations:?}");
    assert!(violations.is_empty(), "known issue: {violations:?}");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_the_run_with_every_feature_keeps_the_budget_at_its_drawn_costs() {
    passes_even(&["budget"], &simulate(Scenario::features(0)));
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_an_overloaded_machine_keeps_up() {
    let mut record = simulate(Scenario {
        faults: vec![Fault::Overload],
        stays_within_f: true,
        longest_calm: Duration::from_secs(2),
        ..plain(Workload::Blocks(100))
    });
    assert!(check::judge(&record).is_empty());
    // The first is its start.
    record.logs.iter_mut().for_each(|log| log.faults.truncate(1));
    passes_even(&["budget", "catching up"], &record);
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_each_first_block_of_a_migration_keeps_the_least_pace() {
    let usual = plain(Workload::Upgrade(Migration::default()));
    let costs = usual.costs.clone().with_step(usual.params.budget() / 24);
    let record = simulate(Scenario { costs, accounts: 600, giant_holds: 1200, longest_memo: 20, ..usual });
    assert!(check::judge(&record).is_empty());
    check::pace_of_any(1, &record).expect("known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_slow_newcomer_keeps_its_budget_in_a_migration() {
    const STEP_WEIGHT: u32 = 30_000;
    simulate_from(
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
                assert!(
                    work.total() + work.recovery <= cluster.genesis.params.budget(),
                    "known issue: {work:?}"
                );
            }
        },
    );
}
