//! Long migrations while up to f validators come and go.

use crate::pass;
use std::time::Duration;
use stepwise_sim::{Character, Costs, Fault, Migration, Record, Scenario, Workload, check::judge, simulate};
use stepwise_timekeeper::Absence;
use stepwise_types::Params;

#[test]
fn a_few_seeds_keep_every_promise() {
    pass(Scenario::churn, 0..4, &["absences"]);
}

/// Seven equal validators, which stage twelve small steps in a block time.
fn migrate(holds: u64, faults: &[Fault]) -> Record {
    let (mut usual, second) = (Scenario::churn(0), Duration::from_secs(1));
    let params = Params { step_weight: 2000, ..Params::for_devnet(second, 1) };
    // That checker keeps all the accounts for each block.
    usual.checkers.retain(|checker| checker.name != "answers" || holds < 10_000);
    let record = simulate(Scenario {
        founders: 7,
        cast: vec![Character::Steady; 7],
        workloads: vec![Workload::Upgrade(Migration::default()), Workload::Payments { clients: 1 }],
        faults: faults.to_vec(),
        stays_within_f: false,
        longest_calm: 10 * second,
        longest_fault: 3 * second,
        longest_storm: Duration::MAX,
        costs: Costs::even(&params).with_step(second / 12),
        params,
        retention: Default::default(),
        longest_delay: Duration::from_millis(20),
        work_time: Duration::ZERO,
        accounts: 20,
        giant_holds: holds,
        ..usual
    });
    assert_eq!(Vec::from_iter(judge(&record).iter().map(ToString::to_string)), [""; 0]);
    record
}

/// The steps a second in each of so many parts of the migration, after its first blocks, which leave no slack.
fn paces(record: &Record, parts: usize) -> Vec<f64> {
    let blocks = Vec::from_iter(record.chain.iter().filter(|it| it.old_items > 0).skip(12));
    let pace = |part: &[&stepwise_sim::Final]| {
        let steps: u32 = part[1..].iter().map(|it| it.block.header.sweep_steps).sum();
        f64::from(steps) / (part[part.len() - 1].time - part[0].time).as_secs_f64()
    };
    blocks.chunks_exact(blocks.len() / parts).map(pace).collect()
}

/// A validator is killed every two or three blocks, whether or not the last ones are back.
fn keeps_pace_and_margin(holds: u64, least_blocks: usize, parts: usize) {
    let (calm, record) = (paces(&migrate(1000, &[]), 1)[0], migrate(holds, &[Fault::Kill]));
    let absences = Vec::from_iter(record.verdicts().map(|(_, verdict)| verdict.absences));
    // For each block, the validators that run again and have not caught up. Those are what the pace costs of the margin.
    let behind = Vec::from_iter(record.chain.iter().filter(|it| it.old_items > 0).map(|block| {
        let is_behind = |absence: &Absence| absence.covers(block.time) && block.time > absence.span.end;
        absences.iter().filter(|own| own.iter().any(is_behind)).count()
    }));
    let (paces, kills) = (paces(&record, parts), record.counts["kills"] as usize);
    let mean = |part: &[usize]| part.iter().sum::<usize>() as f64 / part.len() as f64;
    let (means, most) =
        (Vec::from_iter(behind.chunks_exact(behind.len() / parts).map(mean)), behind.iter().max());
    let seen = format!(
        "{} blocks, {kills} kills; {paces:.1?} steps a second of {calm:.1}; {means:.2?} behind, {most:?} at most",
        behind.len()
    );
    println!("{seen}");
    assert!(behind.len() >= least_blocks && kills * 5 > behind.len(), "{seen}");
    assert!(paces.iter().all(|pace| 2.0 * pace > calm), "{seen}");
    assert!(means.iter().all(|mean| *mean < 1.0), "{seen}");
}

#[test]
fn a_migration_keeps_its_pace_and_margin_with_a_restart_every_few_blocks() {
    keeps_pace_and_margin(2400, 80, 2);
}

#[test]
#[ignore = "it takes several minutes"]
fn so_does_one_of_several_thousand_blocks() {
    keeps_pace_and_margin(60_000, 3000, 10);
}
