//! Faults that could make a block pass the budget.

use super::{
    ALL, STEP_WEIGHT, assert_within_budget, catches_up, cost, fits_with_wait, migrate, model, steps_of, works,
};
use std::{ops::Range, time::Duration};
use stepwise_node::{Halt, Limiter, recorded_halt};
use stepwise_producer::Effort;
use stepwise_sim::cluster::{BLOCK_TIME, Cluster, genesis_of, simulate, simulate_unprepared};
use stepwise_state::Disk;
use stepwise_types::{
    Height, Phase, Protocol,
    governance::{Action, Ceiling},
};

/// The longest that node 3 has spent on one block, from this height on. Waiting for its stager counts.
async fn longest_block(cluster: &Cluster, from: Height) -> Duration {
    let end = cluster.height(0).unwrap() + 3;
    cluster.reach(end, ALL).await;
    works(cluster, 3, from..end).map(|work| work.total() + work.recovery).max().unwrap()
}

#[test]
fn a_validator_that_was_paused_for_under_three_blocks_keeps_its_budget_and_catches_up() {
    migrate([100; 4], async |cluster, enactment| {
        let budget = cluster.genesis.params.budget();
        assert!(longest_block(cluster, enactment).await <= budget);
        // The pause falls between two blocks, so it is in no block's time.
        cluster.node(3).stored().await;
        let next = cluster.held(3) + 1;
        cluster.sites[3].machine.set_paused(true);
        cluster.pass(BLOCK_TIME * 8 / 3).await;
        cluster.sites[3].machine.set_paused(false);
        catches_up(cluster, 3, next).await;
    });
}

#[test]
fn a_validator_whose_staged_files_are_touched_just_before_a_block_keeps_its_budget() {
    migrate([100; 4], async |cluster, enactment| {
        let (budget, disk) = (cluster.genesis.params.budget(), &cluster.sites[3].folders.state);
        assert!(longest_block(cluster, enactment).await <= budget);
        // A leader mends its own draft, so one of the two blocks may not show it.
        for _ in 0..2 {
            cluster.reach(cluster.height(3).unwrap() + 1, &[3]).await;
            // By now it has adopted and reported the next block's steps.
            cluster.pass(BLOCK_TIME * 5 / 6).await;
            for name in disk.list().unwrap().iter().filter(|name| name.ends_with(".segment")) {
                let (file, mut first) = (disk.open(name).unwrap(), [0]);
                if file.read_at(0, &mut first).is_ok() {
                    file.write_at(0, &first).unwrap();
                }
            }
        }
        let longest = longest_block(cluster, enactment).await;
        assert!(longest <= budget, "{longest:?} of {budget:?}");
    });
}

/// Cuts node 3 off for so many blocks.
async fn isolate(cluster: &Cluster, blocks: Height) {
    let machines = Vec::from_iter(cluster.sites.iter().map(|site| site.machine.clone()));
    cluster.sim.partition(&machines[..3], &machines[3..]);
    cluster.reach(cluster.height(0).unwrap() + blocks, &[0, 1, 2]).await;
    cluster.sim.heal();
}

/// Makes every node's steps cost this percent of the usual.
fn make_steps_dear(cluster: &Cluster, percent: u32) {
    for &index in ALL {
        cluster.node(index).model_costs(move |effort| match effort {
            Effort::Staging { .. } | Effort::Step { .. } => cost(effort, percent),
            _ => cost(effort, 100),
        });
    }
}

/// It runs every block, as it must where the state is too large to fetch.
#[test]
fn a_validator_that_was_cut_off_for_forty_blocks_replays_them_in_time_and_within_its_budget() {
    let genesis = genesis_of(220_000, 40 * STEP_WEIGHT, STEP_WEIGHT);
    simulate_unprepared(genesis, Protocol::newest(), 4, 31, async |cluster| {
        make_steps_dear(cluster, 600);
        let enactment = cluster.upgrade_at_full_pace().await;
        cluster.reach(enactment, ALL).await;
        isolate(cluster, 40).await;
        let is_named =
            || cluster.node(0).staging().limiter == Some(Limiter::CatchingUp(cluster.sites[3].identity()));
        let abstains = async {
            cluster.until("held", is_named).await;
            assert!(cluster.height(3).is_none() && !cluster.node(3).health().voting);
        };
        futures::join!(catches_up(cluster, 40, enactment), abstains);
        assert_eq!(works(cluster, 3, enactment..enactment + 41).count(), 41);
        assert_eq!(cluster.phase(0), Some(Phase::Migrating));
    });
}

/// Restarts node 3, and gives the first block that it lacks.
async fn restart_after_report(cluster: &mut Cluster, enactment: Height) -> Height {
    let budget = cluster.genesis.params.budget();
    assert!(longest_block(cluster, enactment).await <= budget);
    // By now it has adopted and reported the next block's steps.
    cluster.pass(BLOCK_TIME * 5 / 6).await;
    let next = cluster.held(3) + 1;
    cluster.crash(3).await;
    cluster.start(3).await;
    model(cluster, 3, 100);
    next
}

#[test]
fn a_validator_that_restarts_after_its_report_keeps_its_budget_and_catches_up() {
    migrate([100; 4], async |cluster, enactment| {
        let next = restart_after_report(cluster, enactment).await;
        catches_up(cluster, 0, next).await;
    });
}

/// Unstaged, a block of 12 steps takes 62% of the budget, and its commit a quarter.
#[test]
fn a_restarted_validator_stages_a_small_block_within_its_budget() {
    migrate([100; 4], async |cluster, _| {
        cluster.decide(Action::Pace(Ceiling { steps: Some(12), items: None })).await;
        cluster.reach(cluster.height(0).unwrap() + 2, ALL).await;
        cluster.node(3).stored().await;
        let (next, budget) = (cluster.height(3).unwrap() + 1, cluster.genesis.params.budget());
        cluster.pass(BLOCK_TIME * 5 / 6).await;
        cluster.crash(3).await;
        cluster.start(3).await;
        model(cluster, 3, 100);
        cluster.reach(next + 2, ALL).await;
        assert_within_budget(cluster, 3, next..next + 1);
        assert!(cluster.node(3).work(next).unwrap().sweep < budget / 10);
        cluster.decide(Action::Pace(Ceiling::default())).await;
    });
}

#[test]
fn a_restarted_validator_with_a_starved_stager_abstains_and_sweeps_nothing() {
    restart_with_a_starved_stager(drop);
}

#[test]
#[should_panic(expected = "known issue: lost-staging")]
fn known_issue_a_restarted_validator_with_a_starved_stager_keeps_its_budget() {
    restart_with_a_starved_stager(fits_with_wait);
}

/// It has lost its staged files, and its stager gets a twentieth of its time for three block times.
fn restart_with_a_starved_stager(check_longest: fn(Duration)) {
    migrate([100; 4], async |cluster, _| {
        cluster.decide(Action::Pace(Ceiling { steps: Some(12), items: None })).await;
        cluster.reach(cluster.held(0) + 2, ALL).await;
        let next = cluster.held(3) + 1;
        cluster.pass(BLOCK_TIME * 5 / 6).await;
        cluster.crash(3).await;
        cluster.sites[3].folders.state.remove(stepwise_state::SAVED_NAME).unwrap();
        cluster.start(3).await;
        let percent = |effort| if matches!(effort, Effort::Staging { .. }) { 2000 } else { 100 };
        cluster.node(3).model_costs(move |effort| cost(effort, percent(effort)));
        cluster.pass(3 * BLOCK_TIME).await;
        assert!(cluster.held(3) < next && cluster.height(3).is_none() && !cluster.node(3).health().voting);
        model(cluster, 3, 100);
        check_longest(catches_up(cluster, 3, next).await);
        cluster.decide(Action::Pace(Ceiling::default())).await;
    });
}

/// One step takes node 3 nine tenths of its budget, and its commit a quarter.
#[test]
fn very_dear_steps_that_a_validator_missed_fit_its_budget_and_it_catches_up() {
    miss_dear_steps(4, fits_with_wait);
}

#[test]
fn a_validator_that_stays_away_does_not_stop_very_dear_steps() {
    miss_dear_steps(20, drop);
}

/// The cursor waits for it only until the schedule starts.
#[test]
#[should_panic(expected = "known issue: lost-staging")]
fn known_issue_a_very_dear_step_that_a_validator_could_not_stage_fits_its_budget() {
    miss_dear_steps(20, fits_with_wait);
}

fn miss_dear_steps(absence: u32, check_longest: fn(Duration)) {
    let genesis = genesis_of(160_000, 40 * STEP_WEIGHT, STEP_WEIGHT);
    simulate_unprepared(genesis, Protocol::newest(), 4, 31, async |cluster| {
        make_steps_dear(cluster, 1800);
        let enactment = cluster.upgrade_at_full_pace().await;
        cluster.reach(enactment - 2, ALL).await;
        isolate(cluster, absence.into()).await;
        let missed = (enactment..=cluster.held(0)).map(|height| steps_of(cluster, height)).sum::<u32>();
        assert!(missed >= absence.saturating_sub(12) / 3, "{missed} steps");
        check_longest(catches_up(cluster, absence, enactment).await);
        assert!(steps_of(cluster, cluster.held(0)) > 1 && cluster.node(3).work(enactment + 1).is_some());
    });
}

/// The disk would work again as soon as a block converted items itself, so no commit would halt the node.
#[test]
fn a_validator_whose_disk_fails_for_two_block_times_keeps_its_budget() {
    migrate([100, 100, 100, 200], async |cluster, enactment| {
        let (budget, disk) = (cluster.genesis.params.budget(), cluster.sites[3].folders.state.clone());
        assert!(longest_block(cluster, enactment).await <= budget);
        cluster.node(3).stored().await;
        disk.fail_after(Some(0));
        cluster.node(3).model_costs(move |effort| {
            if matches!(effort, Effort::Step { unstaged_weight } if unstaged_weight > STEP_WEIGHT / 2) {
                disk.fail_after(None);
            }
            cost(effort, 200)
        });
        isolate(cluster, 3).await;
        let halt = recorded_halt(&cluster.sites[3].folders.home);
        assert!(matches!(halt, Some(Halt::Fault { damaged: false, .. })), "{halt:?}");
        cluster.pass(10 * BLOCK_TIME).await;
        let longest = works(cluster, 3, enactment..cluster.held(0)).map(|work| work.total()).max().unwrap();
        assert!(longest <= budget, "{longest:?} of {budget:?}");
        assert!(works(cluster, 3, enactment..cluster.held(0)).all(|work| work.recovery.is_zero()));
    });
}

#[test]
fn a_validator_that_restarts_after_its_report_keeps_its_budget() {
    migrate([100; 4], async |cluster, enactment| {
        restart_after_report(cluster, enactment).await;
        fits_with_wait(longest_block(cluster, enactment).await);
    });
}

#[test]
fn with_no_fault_every_validator_serves_throughout_a_migration() {
    migrate([100; 4], async |cluster, _| {
        assert_eq!(cluster.phase(0), Some(Phase::Migrating));
        while cluster.phase(0) != Some(Phase::Finished) {
            assert!((0..4).all(|index| cluster.height(index).is_some()));
            cluster.pass(BLOCK_TIME / 10).await;
        }
    });
}

#[test]
fn a_validator_at_a_fifth_of_the_speed_serves_throughout_a_migration() {
    migrate([100; 4], async |cluster, _| {
        let percent = |effort| if matches!(effort, Effort::Commit { .. }) { 100 } else { 500 };
        cluster.node(3).model_costs(move |effort| cost(effort, percent(effort)));
        while cluster.phase(0) == Some(Phase::Migrating) {
            assert!(cluster.height(3).is_some());
            cluster.pass(BLOCK_TIME / 10).await;
        }
    });
}

/// Its disk has room for blocks, but not for the stager's reserve.
#[test]
fn a_slow_validator_whose_disk_is_nearly_full_keeps_its_budget() {
    migrate([100, 100, 100, 200], async |cluster, enactment| {
        let (budget, disk) = (cluster.genesis.params.budget(), &cluster.sites[3].folders.state);
        assert!(longest_block(cluster, enactment).await <= budget);
        disk.set_capacity(Some(disk.used_bytes() + (256 << 20)));
        let longest = longest_block(cluster, enactment).await;
        assert!(longest <= budget, "{longest:?}");
    });
}

/// Node 3 goes back to a backup from before a migration of so many accounts. Gives the time until it serves again.
fn return_from_backup(accounts: u64) -> Duration {
    let mut took = Duration::MAX;
    simulate_unprepared(
        genesis_of(accounts, 40 * STEP_WEIGHT, STEP_WEIGHT),
        Protocol::newest(),
        4,
        31,
        async |cluster| {
            let model = |cluster: &Cluster, index| {
                let percent = |effort| if matches!(effort, Effort::Commit { .. }) { 5 } else { 400 };
                cluster.node(index).model_costs(move |effort| cost(effort, percent(effort)));
            };
            (0..4).for_each(|index| model(cluster, index));
            let enactment = cluster.upgrade_at_full_pace().await;
            let backup = cluster.back_up(3);
            cluster.reach(enactment, ALL).await;
            cluster.until("finished", || cluster.phase(3) == Some(Phase::Finished)).await;
            cluster.kill(3).await;
            cluster.sites[3].restore(&backup);
            let start = cluster.host().elapsed();
            cluster.start(3).await;
            model(cluster, 3);
            cluster.until("caught up", || cluster.height(3) >= Some(cluster.held(0))).await;
            took = cluster.host().elapsed() - start;
        },
    );
    took
}

#[test]
fn a_validator_whose_backup_is_from_before_a_short_or_a_long_migration_returns_within_ten_blocks() {
    for accounts in [10_000, 80_000] {
        let took = return_from_backup(accounts);
        assert!(took <= 10 * BLOCK_TIME, "{accounts} accounts: {took:?}");
    }
}

#[test]
fn a_restored_validator_returns_within_ten_short_blocks() {
    let took = return_from_backup(60_000);
    assert!(took <= 10 * BLOCK_TIME, "{took:?}");
}

/// Consensus delivers no later block until it has the last that the node has fetched.
fn commits_each_block_as_it_comes(seeds: Range<u64>) {
    for seed in seeds {
        simulate(seed, async |cluster| {
            cluster.sim.set_delay(Duration::from_millis(1)..=Duration::from_millis(20));
            cluster.reach(3, ALL).await;
            cluster.kill(3).await;
            cluster.reach(5 + seed % 4, &[0]).await;
            cluster.pass(BLOCK_TIME - Duration::from_millis(100 * (seed / 4 % 6))).await;
            cluster.start(3).await;
            cluster.until("back", || cluster.height(3).is_some() && cluster.node(3).health().voting).await;
            for _ in 0..60 {
                cluster.pass(BLOCK_TIME / 20).await;
                let behind = cluster.held(0).saturating_sub(cluster.held(3));
                assert!(behind < 2 || !cluster.node(3).health().voting, "seed {seed}");
            }
        });
    }
}

/// Seeds 0 to 239, in parts that run side by side.
mod a_restarted_validator_that_votes_commits_each_block_as_it_comes {
    macro_rules! parts {
        ($($name:ident = $first:literal),*) => {$(
            #[test]
            fn $name() {
                super::commits_each_block_as_it_comes($first..$first + 20);
            }
        )*};
    }

    parts! {
        from_seed_0 = 0, from_seed_20 = 20, from_seed_40 = 40, from_seed_60 = 60, from_seed_80 = 80, from_seed_100 = 100,
        from_seed_120 = 120, from_seed_140 = 140, from_seed_160 = 160, from_seed_180 = 180, from_seed_200 = 200,
        from_seed_220 = 220
    }
}
