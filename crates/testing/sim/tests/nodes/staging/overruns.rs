//! Faults that could make a block pass the budget.

use super::{ALL, STEP_WEIGHT, assert_within_budget, cost, migrate, model, works};
use std::time::Duration;
use stepwise_producer::Effort;
use stepwise_sim::cluster::{BLOCK_TIME, Cluster, genesis_of, simulate, simulate_from};
use stepwise_state::Disk;
use stepwise_types::{
    Height, Phase, Protocol, PublicKey,
    governance::{Action, Ceiling},
};

/// The longest that node 3 has spent on one block, from this height on. Waiting for its stager counts.
async fn longest_block(cluster: &Cluster, from: Height) -> Duration {
    let end = cluster.height(0).unwrap() + 3;
    cluster.reach(end, ALL).await;
    works(cluster, 3, from..end).map(|work| work.total() + work.recovery).max().unwrap()
}

#[test]
fn a_validator_that_was_paused_for_under_three_blocks_keeps_its_budget() {
    migrate([100; 4], async |cluster, enactment| {
        let budget = cluster.genesis.params.budget();
        assert!(longest_block(cluster, enactment).await <= budget);
        // The pause falls between two blocks, so it is in no block's time.
        cluster.node(3).stored().await;
        cluster.sites[3].machine.set_paused(true);
        cluster.pass(BLOCK_TIME * 8 / 3).await;
        cluster.sites[3].machine.set_paused(false);
        let longest = longest_block(cluster, enactment).await;
        assert!(longest <= budget, "{longest:?} of {budget:?}");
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

#[test]
fn a_validator_that_was_cut_off_for_forty_blocks_replays_them_within_its_budget() {
    migrate([100; 4], async |cluster, enactment| {
        isolate(cluster, 40).await;
        cluster.reach(enactment + 41, ALL).await;
        assert_within_budget(cluster, 3, enactment..enactment + 41);
        assert_eq!(cluster.phase(0), Some(Phase::Migrating));
    });
}

#[test]
#[should_panic(expected = "known issue: lost-staging")]
fn known_issue_a_validator_that_restarts_after_its_report_keeps_its_budget() {
    migrate([100; 4], async |cluster, enactment| {
        let budget = cluster.genesis.params.budget();
        assert!(longest_block(cluster, enactment).await <= budget);
        // By now it has adopted and reported the next block's steps.
        cluster.pass(BLOCK_TIME * 5 / 6).await;
        cluster.crash(3).await;
        cluster.start(3).await;
        model(cluster, 3, 100);
        let longest = longest_block(cluster, enactment).await;
        assert!(longest <= budget, "known issue: lost-staging: {longest:?} of {budget:?}");
    });
}

/// Unstaged, a block of 12 steps takes 62% of the budget, and its commit a quarter. Node 3's stager gets little time.
#[test]
fn a_restarted_validator_does_not_wait_for_the_staging_of_a_block_that_it_can_sweep() {
    migrate([100; 4], async |cluster, _| {
        cluster.decide(Action::Pace(Ceiling { steps: Some(12), items: None })).await;
        cluster.reach(cluster.height(0).unwrap() + 2, ALL).await;
        cluster.node(3).stored().await;
        let (next, budget) = (cluster.height(3).unwrap() + 1, cluster.genesis.params.budget());
        cluster.pass(BLOCK_TIME * 5 / 6).await;
        cluster.crash(3).await;
        cluster.start(3).await;
        cluster.node(3).model_costs(|effort| match effort {
            Effort::Staging { .. } => cost(effort, 2000),
            _ => cost(effort, 100),
        });
        cluster.reach(next + 2, ALL).await;
        assert_within_budget(cluster, 3, next..next + 1);
        assert!(cluster.node(3).work(next).unwrap().sweep > budget / 2);
        model(cluster, 3, 100);
        cluster.decide(Action::Pace(Ceiling::default())).await;
    });
}

/// One step takes node 3 nine tenths of its budget, and its commit a quarter.
#[test]
#[should_panic(expected = "known issue: dear-step")]
fn known_issue_a_very_dear_step_that_a_validator_could_not_stage_fits_its_budget() {
    let genesis = genesis_of(160_000, 40 * STEP_WEIGHT, STEP_WEIGHT);
    simulate_from(genesis, Protocol::newest(), 4, 31, async |cluster| {
        for &index in ALL {
            cluster.node(index).model_costs(|effort| match effort {
                Effort::Staging { .. } | Effort::Step { .. } => cost(effort, 1800),
                _ => cost(effort, 100),
            });
        }
        let (enactment, budget) = (cluster.upgrade_at_full_pace().await, cluster.genesis.params.budget());
        cluster.reach(enactment - 2, ALL).await;
        isolate(cluster, 4).await;
        cluster.reach(enactment + 2, ALL).await;
        let header = cluster.node(3).history().unwrap().header(enactment).unwrap();
        assert_eq!(header.map(|it| it.sweep_steps), Some(1));
        let work = cluster.node(3).work(enactment).unwrap();
        assert!(work.total() + work.recovery <= budget, "known issue: dear-step: {work:?}");
    });
}

#[test]
fn a_validator_keeps_the_speed_of_an_absent_one_through_a_restart() {
    simulate(30, async |cluster| {
        let (home, absent) = (&cluster.sites[0].folders.home, cluster.genesis.validators[3].identity);
        let stored = async || {
            cluster.pass(BLOCK_TIME * 40).await;
            let speeds: Vec<(PublicKey, u64)> = borsh::from_slice(&home.read("speeds").unwrap()).unwrap();
            speeds.into_iter().find(|(key, _)| *key == absent).unwrap().1
        };
        cluster.crash(3).await;
        cluster.start(3).await;
        model(cluster, 3, 200);
        let before = stored().await;
        assert!(before < 100, "{before}");

        cluster.crash(3).await;
        cluster.crash(0).await;
        cluster.start(0).await;
        cluster.reach(cluster.height(1).unwrap() + 2, &[0, 1, 2]).await;
        home.remove("speeds").unwrap();
        assert_eq!(stored().await, before);
    });
}
