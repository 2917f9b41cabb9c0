//! A migration that is staged in the background, and adopted by blocks.

mod disks;
mod easing;
mod expensive_steps;
mod filing;
mod liars;
mod overruns;
mod prepared;

use futures::future::join_all;
use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};
use stepwise_consensus::{Ancestors, App};
use stepwise_node::{Limiter, Work, recorded_halt};
use stepwise_producer::{Effort, pace::STANDING_BLOCKS};
use stepwise_sim::cluster::{BLOCK_TIME, Cluster, genesis_of, simulate, simulate_unprepared};
use stepwise_state::Disk;
use stepwise_types::{
    Height, Phase, Protocol,
    governance::{Action, Ceiling},
};

const ALL: &[usize] = &[0, 1, 2, 3];

fn staged(cluster: &Cluster, index: usize) -> Vec<u32> {
    cluster.node(index).staging().staged.into_iter().map(|(_, steps)| steps).collect()
}

#[test]
fn validators_stage_from_the_block_before_h_and_a_silent_ones_report_lapses() {
    simulate(30, async |cluster| {
        let enactment = cluster.upgrade().await;
        cluster.reach(enactment - 2, ALL).await;
        assert_eq!(staged(cluster, 0), [0; 4]);
        cluster.reach(enactment, ALL).await;
        assert!(staged(cluster, 0).iter().all(|&steps| steps > 0), "{:?}", staged(cluster, 0));
        // The operators' ceiling holds the pace, and no validator does.
        assert_eq!(cluster.node(0).staging().limiter, Some(Limiter::Ceiling));

        cluster.decide(Action::Pace(Ceiling { steps: None, items: Some(5) })).await;
        cluster.crash(3).await;
        cluster.traffic(4, &[0, 1, 2]).await;
        assert_eq!((cluster.phase(0), staged(cluster, 0).len()), (Some(Phase::Migrating), 4));
        cluster.traffic(STANDING_BLOCKS - 1, &[0, 1, 2]).await;
        assert_eq!((cluster.phase(0), staged(cluster, 0).len()), (Some(Phase::Migrating), 3));
        cluster.start(3).await;
        cluster.until("heard again", || staged(cluster, 0).len() == 4).await;
        cluster.decide(Action::Pace(Ceiling::default())).await;
        cluster.until("finished", || cluster.phase(3) == Some(Phase::Finished)).await;
        cluster.settle(ALL).await;
    });
}

const STEP_WEIGHT: u64 = 300_000;

/// Gives a node's work modelled costs, in percent of the usual. A usual machine needs a whole slot for the heaviest
/// chunk that the rules allow, and a quarter of its budget for all else in a block.
fn model(cluster: &Cluster, index: usize, percent: u32) {
    cluster.node(index).model_costs(move |effort| cost(effort, percent));
}

fn cost(effort: Effort, percent: u32) -> Duration {
    let sweeping = |weight: u64| BLOCK_TIME * weight as u32 / (60 * STEP_WEIGHT as u32);
    let time = match effort {
        Effort::Staging { weight, .. } => sweeping(weight),
        Effort::Step { unstaged_weight } => sweeping(unstaged_weight + STEP_WEIGHT / 25),
        Effort::Signatures(calls) | Effort::Calls(calls) | Effort::Roots(calls) => {
            Duration::from_micros(20 * calls)
        }
        Effort::Commit { .. } => BLOCK_TIME / 12,
    };
    time * percent / 100
}

/// Runs `test` just after H, on machines with these costs, and then finishes the migration. Gives its blocks.
fn migrate(percents: [u32; 4], test: impl AsyncFnOnce(&mut Cluster, Height) + Send) -> u64 {
    migrate_under(Protocol::newest(), 160_000, percents, test)
}

fn migrate_under(
    protocol: Protocol,
    accounts: u64,
    percents: [u32; 4],
    test: impl AsyncFnOnce(&mut Cluster, Height) + Send,
) -> u64 {
    let mut blocks = 0;
    simulate_unprepared(
        genesis_of(accounts, 40 * STEP_WEIGHT, STEP_WEIGHT),
        protocol,
        4,
        31,
        async |cluster| {
            (0..4).for_each(|index| model(cluster, index, percents[index]));
            let enactment = cluster.upgrade_at_full_pace().await;
            cluster.reach(enactment, ALL).await;
            test(cluster, enactment).await;
            while cluster.phase(0) != Some(Phase::Finished) {
                cluster.traffic(1, &[0]).await;
            }
            let finish = cluster.height(0).unwrap();
            cluster.settle(ALL).await;
            for (index, work) in ALL
                .iter()
                .flat_map(|&index| works(cluster, index, enactment..finish + 1).map(move |it| (index, it)))
            {
                assert!(work.total() <= cluster.genesis.params.budget(), "node {index}: {work:?}");
            }
            blocks = finish + 1 - enactment;
        },
    );
    blocks
}

fn works(cluster: &Cluster, index: usize, heights: Range<Height>) -> impl Iterator<Item = Work> {
    heights.filter_map(move |height| cluster.node(index).work(height))
}

/// It must have run each of the blocks. Waiting for its stager counts.
fn assert_within_budget(cluster: &Cluster, index: usize, heights: Range<Height>) {
    for height in heights {
        let work = cluster.node(index).work(height).unwrap();
        assert!(work.total() + work.recovery <= cluster.genesis.params.budget(), "block {height}: {work:?}");
    }
}

fn steps_of(cluster: &Cluster, height: Height) -> u32 {
    cluster.node(0).history().unwrap().header(height).unwrap().unwrap().sweep_steps
}

/// Node 3 has just come back after so many block times. It must be voting at the tip within ten more than that, and
/// must keep its budget in each block `from` a height on. Only its waits for staging until then are left out.
///
/// It gives the longest of those blocks, with its wait.
async fn catches_up(cluster: &Cluster, absence: u32, from: Height) -> Duration {
    let (start, node) = (cluster.host().elapsed(), cluster.node(3));
    let is_level = || node.work(cluster.held(0)).is_some_and(|it| !it.catching_up) && node.health().voting;
    cluster.until("caught up", || cluster.height(3) >= Some(cluster.held(0)) && node.health().voting).await;
    let took = cluster.host().elapsed() - start;
    assert!(took <= BLOCK_TIME * (absence + 10), "it took {took:?}");
    let caught_up = cluster.held(0);
    cluster.until("ran a block as it came", || cluster.held(0) > caught_up && is_level()).await;
    let level = cluster.held(0);
    assert!(cluster.host().elapsed() - start <= BLOCK_TIME * (absence + 12), "it fell behind again");
    cluster.reach(level + 3, ALL).await;
    let counted = |work: Work| work.total() + if work.catching_up { Duration::ZERO } else { work.recovery };
    assert!(works(cluster, 3, from..level).all(|work| counted(work) <= cluster.genesis.params.budget()));
    assert_within_budget(cluster, 3, level..level + 3);
    (0..3).for_each(|index| assert_within_budget(cluster, index, from..level + 3));
    works(cluster, 3, from..level + 3).map(|work| work.total() + work.recovery).max().unwrap()
}

/// Counts a block's wait for staging, though the validator is catching up.
fn fits_with_wait(longest: Duration) {
    assert!(longest <= BLOCK_TIME / 3, "known issue: lost-staging: a block took {longest:?}");
}

/// These blocks must have taken nearly the 53 steps that a usual machine stages in a slot.
fn assert_full_speed(cluster: &Cluster, heights: Range<Height>) {
    let steps = Vec::from_iter(heights.map(|height| steps_of(cluster, height)));
    assert!(steps.iter().sum::<u32>() >= 45 * steps.len() as u32, "{steps:?}");
}

#[test]
fn a_validator_at_half_speed_keeps_its_budget_is_named_and_costs_under_two_and_a_half_times() {
    let even = migrate([100; 4], async |cluster, _| {
        cluster.traffic(3, ALL).await;
        assert_eq!(cluster.node(0).staging().limiter, Some(Limiter::Nobody));
    });
    let uneven = migrate([100, 100, 100, 200], async |cluster, enactment| {
        cluster.reach(enactment + 3, ALL).await;
        for &index in ALL {
            assert_eq!(
                cluster.node(index).staging().limiter,
                Some(Limiter::Slow(cluster.genesis.validators[3].identity))
            );
            assert!(works(cluster, index, enactment..enactment + 4).all(|work| work.recovery.is_zero()));
        }
    });
    assert!(even < uneven && uneven * 2 <= even * 5, "{uneven} blocks against {even}");
}

/// The steps of block H, if each stager is held up for a slot in its second piece, as by a census. Steps cost this
/// percent of the usual.
fn steps_at_h_with_one_staged(percent: u32) -> u32 {
    let (genesis, mut steps) = (genesis_of(160_000, 40 * STEP_WEIGHT, STEP_WEIGHT), 0);
    simulate_unprepared(genesis, Protocol::newest(), 4, 31, async |cluster| {
        for &index in ALL {
            let pieces = AtomicU32::new(0);
            cluster.node(index).model_costs(move |effort| match effort {
                Effort::Staging { .. } if pieces.fetch_add(1, Relaxed) == 1 => BLOCK_TIME,
                Effort::Staging { .. } | Effort::Step { .. } => cost(effort, percent),
                _ => cost(effort, 100),
            });
        }
        let enactment = cluster.upgrade_at_full_pace().await;
        cluster.reach(enactment - 1, ALL).await;
        cluster.until("adopted", || staged(cluster, 0).iter().all(|&steps| steps > 0)).await;
        assert_eq!(staged(cluster, 0), [1; 4]);
        cluster.reach(enactment + 1, ALL).await;
        for work in ALL.iter().map(|&index| cluster.node(index).work(enactment).unwrap()) {
            assert!(work.sweep + work.discarded <= cluster.genesis.params.budget() / 20, "{work:?}");
        }
        steps = cluster.node(0).history().unwrap().header(enactment).unwrap().unwrap().sweep_steps;
    });
    steps
}

/// Unstaged, four of these steps would fit in the floor.
#[test]
fn a_block_takes_no_unstaged_step_however_cheap() {
    assert_eq!(steps_at_h_with_one_staged(20), 1);
}

#[test]
fn a_cheap_adopted_step_draws_no_dear_unstaged_one_after_it() {
    assert_eq!(steps_at_h_with_one_staged(1000), 1);
}

/// The block that was being voted on was sized for what all had staged, and all have lost that.
fn lose_power_in_a_vote(keeps_marks: bool, then: impl AsyncFnOnce(&Cluster, Height) + Send) {
    let percents = [100, 100, 130, 200];
    migrate(percents, async |cluster, enactment| {
        cluster.sim.set_delay(Duration::from_millis(100)..=Duration::from_millis(120));
        cluster.reach(enactment + 2, ALL).await;
        let view = cluster.node(0).health().view;
        cluster.until("notarized", || cluster.node(0).health().view > view).await;
        for &index in ALL {
            cluster.crash(index).await;
        }
        ALL.iter().filter(|_| !keeps_marks).for_each(|&index| cluster.lose_mark(index));
        for (index, percent) in percents.into_iter().enumerate() {
            cluster.start(index).await;
            model(cluster, index, percent);
        }
        then(cluster, enactment).await;
    });
}

#[test]
fn after_a_loss_of_power_and_marks_in_the_middle_of_a_vote_no_block_passes_the_budget() {
    lose_power_in_a_vote(false, async |cluster, enactment| {
        cluster.stay_silent_until_vouched_for(ALL).await;
        cluster.reach(enactment + 4, ALL).await;
    });
}

#[test]
fn after_a_power_loss_on_all_in_the_middle_of_a_vote_no_block_passes_the_budget() {
    lose_power_in_a_vote(true, async |cluster, enactment| {
        cluster.reach(enactment + 4, ALL).await;
        let work = cluster.node(3).work(enactment + 3).unwrap();
        let unstaged = 2 * BLOCK_TIME * steps_of(cluster, enactment + 3) / 60;
        assert!(unstaged > cluster.genesis.params.budget() && work.staging >= unstaged, "{work:?}");
    });
}

#[test]
fn a_returning_validator_is_level_within_its_downtime_and_ten_blocks_while_the_migration_goes_on() {
    migrate_under(Protocol::newest(), 400_000, [100, 100, 100, 200], async |cluster, enactment| {
        cluster.crash(3).await;
        cluster.traffic(6, &[0, 1, 2]).await;
        cluster.start(3).await;
        model(cluster, 3, 200);
        catches_up(cluster, 6, enactment + 1).await;
        assert_eq!(cluster.phase(0), Some(Phase::Migrating));
    });
}

#[test]
fn a_validator_that_was_down_across_h_replays_within_its_budget_and_catches_up_in_time() {
    simulate_unprepared(
        genesis_of(160_000, 40 * STEP_WEIGHT, STEP_WEIGHT),
        Protocol::newest(),
        4,
        31,
        async |cluster| {
            (0..4).for_each(|index| model(cluster, index, 100));
            let enactment = cluster.upgrade_at_full_pace().await;
            cluster.reach(enactment - 2, ALL).await;
            cluster.crash(3).await;
            cluster.reach(enactment + 5, &[0, 1, 2]).await;
            cluster.start(3).await;
            model(cluster, 3, 100);
            fits_with_wait(catches_up(cluster, 7, enactment).await);
            // It converts nine in half its budget.
            let steps = Vec::from_iter((1..5).map(|age| steps_of(cluster, enactment + age)));
            assert!(steps.iter().all(|steps| *steps >= 8), "{steps:?}");
        },
    );
}

#[test]
fn a_validator_that_was_cut_off_costs_little_pace_and_catches_up_within_its_budget() {
    let blocks = migrate([100; 4], async |cluster, enactment| {
        let machines = Vec::from_iter(cluster.sites.iter().map(|site| site.machine.clone()));
        cluster.sim.partition(&machines[..3], &machines[3..]);
        cluster.reach(enactment + 7, &[0, 1, 2]).await;
        cluster.sim.heal();
        fits_with_wait(catches_up(cluster, 7, enactment).await);
    });
    let calm = migrate([100; 4], async |_, _| {});
    assert!(blocks <= calm + 5, "{blocks} blocks against {calm}");
}

#[test]
fn a_validator_whose_staged_files_are_damaged_stages_again_in_time_for_the_next_block() {
    migrate([100; 4], async |cluster, enactment| {
        cluster.reach(enactment + 2, ALL).await;
        let disk = &cluster.sites[3].folders.state;
        let newest = || disk.list().unwrap().into_iter().rfind(|name| name.ends_with(".segment")).unwrap();
        // Between two commits only the stager makes files.
        cluster.node(3).stored().await;
        let committed = newest();
        cluster.until("staged", || newest() != committed).await;
        disk.remove(&newest()).unwrap();
        cluster.reach(enactment + 5, ALL).await;
        for work in works(cluster, 3, enactment + 3..enactment + 5) {
            assert!(work.sweep < BLOCK_TIME / 20 && work.recovery.is_zero(), "{work:?}");
        }
    });
}

#[test]
fn a_staged_file_that_is_lost_or_cut_between_a_block_and_its_commit_is_no_damage() {
    for is_removed in [true, false] {
        simulate_unprepared(
            genesis_of(160_000, 40 * STEP_WEIGHT, STEP_WEIGHT),
            Protocol::newest(),
            4,
            31,
            async |cluster| {
                (0..4).for_each(|index| model(cluster, index, 100));
                let enactment = cluster.upgrade_at_full_pace().await;
                cluster.sim.set_delay(Duration::from_millis(100)..=Duration::from_millis(120));
                cluster.reach(enactment - 1, ALL).await;
                cluster.node(3).stored().await;
                let disk = cluster.sites[3].folders.state.clone();
                let (committed, view) = (disk.list().unwrap(), cluster.node(3).health().view);
                // It has run the next block, which is not final yet.
                cluster.until("notarized", || cluster.node(3).health().view > view).await;
                for name in disk.list().unwrap().iter().filter(|name| !committed.contains(name)) {
                    if is_removed { disk.remove(name) } else { disk.open(name).unwrap().truncate(1) }
                        .unwrap();
                }
                cluster.reach(enactment + 2, ALL).await;
                assert_eq!(recorded_halt(&cluster.sites[3].folders.home), None);
                assert!(cluster.node(3).work(enactment - 1).is_some(), "it has restarted");
            },
        );
    }
}

#[test]
fn a_leader_whose_staged_files_are_lost_after_it_adopted_them_sweeps_none_and_stages_them_again() {
    let genesis = genesis_of(160_000, 40 * STEP_WEIGHT, STEP_WEIGHT);
    simulate_unprepared(genesis, Protocol::newest(), 4, 31, async |cluster| {
        (0..4).for_each(|index| model(cluster, index, 100));
        let enactment = cluster.upgrade_at_full_pace().await;
        cluster.reach(enactment - 1, ALL).await;
        // Each disk is listed as its commit ends, before its stager makes a file.
        let committed = join_all(ALL.iter().map(async |&index| {
            cluster.node(index).stored().await;
            cluster.sites[index].folders.state.list().unwrap()
        }))
        .await;
        cluster.until("adopted", || staged(cluster, 0).iter().all(|&steps| steps > 0)).await;
        for (site, committed) in cluster.sites.iter().zip(committed) {
            let disk = &site.folders.state;
            let mut names = disk.list().unwrap();
            names.retain(|name| !committed.contains(name));
            assert!(!names.is_empty());
            names.iter().for_each(|name| disk.remove(name).unwrap());
        }
        cluster.reach(enactment, ALL).await;
        let header = cluster.node(0).health().header.unwrap();
        assert_eq!(header.height, enactment);
        cluster.reach(enactment + 2, ALL).await;
        // The block has only what all have staged again since, which takes under one unstaged step's time to adopt.
        for work in ALL.iter().map(|&index| cluster.node(index).work(enactment).unwrap()) {
            assert!(work.sweep < BLOCK_TIME / 60 && work.recovery.is_zero(), "{work:?}");
        }
        ALL.iter().for_each(|&index| assert_within_budget(cluster, index, enactment..enactment + 2));
        assert_full_speed(cluster, enactment + 1..enactment + 2);
    });
}

#[test]
fn neither_a_stall_of_the_chain_nor_falling_behind_excuses_a_slow_validator() {
    simulate_unprepared(
        genesis_of(160_000, 40 * STEP_WEIGHT, STEP_WEIGHT),
        Protocol::newest(),
        4,
        32,
        async |cluster| {
            (0..4).for_each(|index| model(cluster, index, if index == 3 { 1000 } else { 100 }));
            let enactment = cluster.upgrade_at_full_pace().await;
            cluster.reach(enactment + 1, &[0, 1, 2]).await;
            let machines = Vec::from_iter(cluster.sites.iter().map(|site| site.machine.clone()));
            cluster.sim.partition(&machines[..2], &machines[2..]);
            cluster.pass(4 * BLOCK_TIME).await;
            cluster.sim.heal();
            cluster.until("fell behind", || cluster.held(0) > cluster.held(3) + 5).await;
            assert!(cluster.height(3).is_none() && !cluster.node(3).health().voting);
            for index in 0..3 {
                assert!(
                    works(cluster, index, enactment..cluster.held(0)).all(|work| work.recovery.is_zero())
                );
            }
            assert!(cluster.node(3).health().over_budget_blocks > 0);
        },
    );
}

/// That is the worst that lying leaders can do. Once it is notarized no validator refuses it, since their verdicts would differ.
#[test]
fn the_heaviest_chunk_of_protocol_3_is_accepted_with_nothing_staged_and_takes_about_a_slot() {
    migrate_under(Protocol::numbered(3).unwrap(), 160_000, [100; 4], async |cluster, _| {
        let (node, parent) = (cluster.node(3), cluster.node(3).serving().unwrap());
        let mut draft = parent.draft().unwrap();
        while draft.can_step() {
            draft.step().unwrap();
        }
        let time_ms = parent.header().time_ms + BLOCK_TIME.as_millis() as u64;
        let block = draft.propose(draft.steps(), time_ms, Vec::new(), Vec::new(), &|| true).unwrap().block;
        assert!(block.header.sweep_steps >= 55, "{}", block.header.sweep_steps);
        let start = cluster.host().elapsed();
        assert!(node.verify(Arc::new(block), Ancestors::from_blocks(Vec::new())).await);
        assert!(cluster.host().elapsed() - start < BLOCK_TIME * 5 / 4);
    });
}

#[test]
fn the_allowance_is_named_where_it_limits_the_pace_and_protocol_4_has_a_larger_one() {
    let blocks = [(3, Limiter::Allowance), (4, Limiter::Nobody)].map(|(version, limiter)| {
        migrate_under(Protocol::numbered(version).unwrap(), 160_000, [50; 4], async |cluster, enactment| {
            cluster.reach(enactment + 1, ALL).await;
            assert!(ALL.iter().all(|&index| cluster.node(index).staging().limiter == Some(limiter)));
        })
    });
    assert!(blocks[1] < blocks[0], "{blocks:?}");
}
