//! Seeds that have failed, most because a slow validator passed its budget.

use std::thread;
use stepwise_sim::{Record, Spent, check::judge, simulate};

const SEEDS: [u64; 14] = [
    202_848, 200_075, 700_501, 202_271, 205_523, 700_053, 206_263, 108_991, 108_206, 107_586, 103_256,
    300_163, 1_100_806, 1_100_866,
];

#[test]
fn a_slow_validator_keeps_its_budget_in_a_fold() {
    let run = |seeds: &[u64]| {
        for &seed in seeds {
            let violations = judge(&simulate(seed));
            assert!(violations.is_empty(), "seed {seed}: {violations:?}");
        }
    };
    thread::scope(|scope| SEEDS.chunks(4).for_each(|seeds| drop(scope.spawn(move || run(seeds)))));
}

/// A validator at half speed has fetched the state just before a block of one very dear step.
#[test]
#[should_panic(expected = "known issue: dear-step")]
fn known_issue_a_very_dear_step_just_after_a_state_sync_fits_the_budget() {
    overruns_only(300_376, "dear-step", |steps, spent| steps == 1 && spent.work.recovery.is_zero());
}

#[test]
#[should_panic(expected = "known issue: ten-thousand-seeds")]
fn known_issue_a_validator_that_waits_for_staging_keeps_its_budget() {
    overruns_only(2_000_172, "ten-thousand-seeds", |_, spent| !spent.work.recovery.is_zero());
}

#[test]
#[should_panic(expected = "known issue: ten-thousand-seeds")]
fn known_issue_a_replayed_block_of_two_steps_fits_the_budget() {
    overruns_only(2_002_057, "ten-thousand-seeds", |steps, spent| steps == 2 && spent.work.catching_up);
}

#[test]
#[should_panic(expected = "known issue: ten-thousand-seeds")]
fn known_issue_a_staged_file_that_is_damaged_just_before_its_commit_halts_no_node() {
    fails_only(&simulate(2_000_950), "halts", "was changed after it was staged", "ten-thousand-seeds");
}

/// It must keep its budget like the others, as far as it gets.
#[test]
#[should_panic(expected = "known issue: budget-in-simulation")]
fn known_issue_a_fold_of_very_dear_steps_ends_in_time_beside_a_silent_liar() {
    let record = simulate(200_516);
    let mut last = record.chain.iter().rev().take(100);
    assert!(record.stall.is_none() || last.all(|it| it.block.header.sweep_steps == 1), "another stall");
    fails_only(&record, "progress", "did not finish the migration", "budget-in-simulation");
}

/// Names the issue only if each overrun is of its kind, by the block's steps and its time.
fn overruns_only(seed: u64, issue: &str, is_known: impl Fn(u32, &Spent) -> bool) {
    let record = simulate(seed);
    let budget = record.scenario.params.budget();
    for spent in record.spent.iter().filter(|it| it.excuse.is_none() && it.time() > budget) {
        let steps = record.header(spent.height).unwrap().sweep_steps;
        assert!(is_known(steps, spent), "block {} overran in another way: {:?}", spent.height, spent.work);
    }
    fails_only(&record, "budget", "spent", issue);
}

/// Names the issue only if nothing fails but this checker, with these words.
fn fails_only(record: &Record, checker: &str, words: &str, issue: &str) {
    let (known, others): (Vec<_>, Vec<_>) =
        judge(record).into_iter().partition(|it| it.checker == checker && it.finding.contains(words));
    assert!(others.is_empty(), "{others:?}");
    assert!(known.is_empty(), "known issue: {issue}: {known:?}");
}
