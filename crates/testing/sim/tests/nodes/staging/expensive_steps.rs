//! Slow validators in migrations whose steps cost far more than their weight says.

use super::{ALL, assert_within_budget, catches_up, fits_with_wait, steps_of, works};
use crate::fold::{STEP_WEIGHT, authorize_fold, before_a_fold};
use std::time::Duration;
use stepwise_node::{Work, recorded_halt};
use stepwise_producer::Effort;
use stepwise_sim::cluster::{BLOCK_TIME, Cluster, genesis_of, simulate_unprepared};
use stepwise_state::Disk;
use stepwise_types::{
    Hash, Height, Phase, Protocol,
    governance::{Action, Ceiling, Message, Upgrade},
};

const V4: &[u8] = include_bytes!("../../../../../../runtimes/dist/marrow-v4.wasm");

const BUDGET: Duration = Duration::from_millis(666);
const OTHERS: &[usize] = &[0, 1, 2];

/// A machine's costs, in percent of the usual. Noise may add 30% to those of any machine.
const USUAL: u32 = 100;
const HALF_SPEED: u32 = 200;
const NOISY: u32 = 130;
const HALF_SPEED_AND_NOISY: u32 = 260;

/// On a usual machine a commit takes a tenth of the budget, and so many unstaged steps fill it.
fn cost(effort: Effort, steps_in_budget: u32) -> Duration {
    let sweeping = |weight: u64| BUDGET * weight as u32 / (steps_in_budget * STEP_WEIGHT as u32);
    match effort {
        Effort::Staging { weight, .. } => sweeping(weight),
        Effort::Step { unstaged_weight } => sweeping(unstaged_weight + STEP_WEIGHT / 25),
        Effort::Commit { .. } => BUDGET / 10,
        _ => super::cost(effort, USUAL),
    }
}

fn model(cluster: &Cluster, nodes: &[usize], percent: u32, steps_in_budget: u32) {
    for &index in nodes {
        cluster.node(index).model_costs(move |effort| cost(effort, steps_in_budget) * percent / 100);
    }
}

/// Each piece that node 3 stages takes three block times, as if it were busy with a large account.
fn hold_up_stager(cluster: &Cluster, percent: u32, steps_in_budget: u32) {
    cluster.node(3).model_costs(move |effort| match effort {
        Effort::Staging { .. } => 3 * BLOCK_TIME,
        _ => cost(effort, steps_in_budget) * percent / 100,
    });
}

fn simulate(test: impl AsyncFnOnce(&mut Cluster) + Send) {
    simulate_unprepared(genesis_of(12_000, 100_000_000, STEP_WEIGHT), Protocol::newest(), 4, 1, test);
}

/// Node 3's work on a block, and the block's steps.
async fn work_on(cluster: &Cluster, height: Height) -> (Work, u32) {
    cluster.reach(height + 1, ALL).await;
    let header = cluster.node(3).history().unwrap().header(height).unwrap().unwrap();
    (cluster.node(3).work(height).unwrap(), header.sweep_steps)
}

/// Node 3's files of state, from the oldest.
fn segments(cluster: &Cluster) -> Vec<String> {
    let names = cluster.sites[3].folders.state.list().unwrap();
    names.into_iter().filter(|name| name.ends_with(".segment")).collect()
}

/// Changes the last byte of one, unless it is empty.
fn damage(cluster: &Cluster, segment: &str) -> bool {
    let (file, mut byte) = (cluster.sites[3].folders.state.open(segment).unwrap(), [0]);
    let Some(last) = file.size().unwrap().checked_sub(1) else { return false };
    file.read_at(last, &mut byte).unwrap();
    file.write_at(last, &[!byte[0]]).is_ok()
}

/// The others stage 72 steps in a slot. Node 3 stages under two, as a liar might claim to.
async fn fold_with_a_held_up_stager(cluster: &mut Cluster) -> Height {
    before_a_fold(cluster, &[300]).await;
    model(cluster, OTHERS, USUAL, 24);
    hold_up_stager(cluster, HALF_SPEED, 24);
    let enactment = authorize_fold(cluster, Ceiling::default()).await;
    cluster.reach(enactment + 5, OTHERS).await;
    enactment
}

#[test]
#[should_panic(expected = "known issue: slower-validator-overruns")]
fn known_issue_a_slow_validator_whose_stager_is_held_up_in_a_fold_keeps_its_budget() {
    simulate(async |cluster| {
        let enactment = fold_with_a_held_up_stager(cluster).await;
        let overruns = || cluster.node(3).health().over_budget_blocks;
        cluster.until("ran them, or overran", || overruns() > 0 || cluster.held(3) > enactment + 5).await;
        assert_eq!(overruns(), 0, "known issue: slower-validator-overruns");
    });
}

#[test]
fn a_validator_whose_stager_is_held_up_in_a_fold_abstains_and_leaves_a_sixteenth_of_the_pace() {
    simulate(async |cluster| {
        let enactment = fold_with_a_held_up_stager(cluster).await;
        assert!(cluster.height(3).is_none() && !cluster.node(3).health().voting);
        let steps = Vec::from_iter((2..=5).map(|age| steps_of(cluster, enactment + age)));
        assert!(steps.iter().all(|steps| (4..9).contains(steps)), "{steps:?}");
        model(cluster, &[3], USUAL, 24);
        cluster.until("stored a block", || cluster.node(3).health().over_budget_blocks > 0).await;
        catches_up(cluster, 6, cluster.held(3) + 1).await;
    });
}

#[test]
fn a_validator_whose_stager_is_held_up_in_a_fold_leaves_the_schedule_over_the_migration() {
    simulate(async |cluster| {
        let enactment = fold_with_a_held_up_stager(cluster).await;
        cluster.reach(enactment + 30, OTHERS).await;
        let steps = Vec::from_iter((0..30).map(|age| steps_of(cluster, enactment + age)));
        assert!(steps.iter().sum::<u32>() >= (30 - 10) * 72 / 6 * 9 / 10, "{steps:?}");
    });
}

/// Every block takes a step. Unstaged, one takes node 3 nearly its whole budget.
#[test]
fn a_slow_validator_stages_the_first_step_of_a_fold_before_the_large_accounts() {
    for protocol in &Protocol::known()[2..] {
        simulate_unprepared(genesis_of(12_000, 100_000_000, STEP_WEIGHT), *protocol, 4, 1, async |cluster| {
            before_a_fold(cluster, &[600, 600]).await;
            model(cluster, OTHERS, USUAL, 3);
            model(cluster, &[3], HALF_SPEED_AND_NOISY, 3);
            let enactment = authorize_fold(cluster, Ceiling::default()).await;
            // Where giants go first, all their staged turns are steps that H may take.
            let steps = work_on(cluster, enactment).await.1;
            assert!(steps == 1 || steps > 1 && protocol.rules().unwrap().giants_go_first, "{steps}");
            assert_within_budget(cluster, 3, enactment..enactment + 1);
        });
    }
}

#[test]
fn very_dear_steps_just_after_a_state_sync_fit_the_budget() {
    sync_before_dear_steps(drop);
}

#[test]
#[should_panic(expected = "known issue: lost-staging")]
fn known_issue_a_very_dear_step_just_after_a_state_sync_fits_the_budget() {
    sync_before_dear_steps(fits_with_wait);
}

fn sync_before_dear_steps(check_longest: fn(Duration)) {
    simulate(async |cluster| {
        model(cluster, OTHERS, USUAL, 3);
        let enactment = cluster.upgrade_at_full_pace().await;
        cluster.reach(enactment + 1, ALL).await;
        cluster.kill(3).await;
        cluster.wipe(3);
        cluster.reach(enactment + 4, OTHERS).await;
        // It has the state a moment before the next block, with no time to stage its step.
        cluster.pass(BLOCK_TIME * 3 / 4).await;
        cluster.start(3).await;
        model(cluster, &[3], HALF_SPEED_AND_NOISY, 3);
        check_longest(catches_up(cluster, 4, enactment).await);
    });
}

#[test]
fn a_validator_that_waits_for_staging_after_damage_keeps_its_budget_and_catches_up() {
    // It has just restarted, and its staged files are damaged after it has reported them.
    simulate(async |cluster| {
        model(cluster, OTHERS, USUAL, 6);
        let enactment = cluster.upgrade_at_full_pace().await;
        cluster.reach(enactment + 1, ALL).await;
        cluster.kill(3).await;
        cluster.start(3).await;
        model(cluster, &[3], HALF_SPEED, 6);
        cluster.reach(enactment + 6, ALL).await;
        cluster.node(3).stored().await;
        let size = |name: &String| cluster.sites[3].folders.state.open(name).unwrap().size().unwrap();
        let committed = Vec::from_iter(segments(cluster).into_iter().map(|name| (size(&name), name)));
        cluster.pass(BLOCK_TIME * 5 / 6).await;
        // Only what was written since that commit is sure to be no part of the state.
        let has_grown = |name: &&String| !committed.contains(&(size(name), name.to_string()));
        assert!(segments(cluster).iter().rev().filter(has_grown).any(|newest| damage(cluster, newest)));
        assert!(works(cluster, 3, enactment..enactment + 7).all(|work| work.total() <= BUDGET));
        fits_with_wait(catches_up(cluster, 0, enactment + 7).await);
    });
}

/// It is slow, and replays in a slow moment.
#[test]
fn replayed_blocks_of_dear_steps_fit_the_budget() {
    replay_dear_steps(0, drop);
}

#[test]
#[should_panic(expected = "known issue: lost-staging")]
fn known_issue_a_replayed_block_of_dear_steps_fits_the_budget_with_its_wait() {
    replay_dear_steps(0, fits_with_wait);
}

#[test]
fn a_returning_validator_whose_stager_is_held_up_abstains_until_it_is_free() {
    replay_dear_steps(5, drop);
}

/// Node 3's stager is held up for so many block times after its return.
fn replay_dear_steps(held_up: u32, check_longest: fn(Duration)) {
    simulate(async |cluster| {
        model(cluster, OTHERS, NOISY, 6);
        model(cluster, &[3], HALF_SPEED, 6);
        cluster.traffic(13, ALL).await;
        let enactment = cluster.upgrade_at_full_pace().await;
        cluster.reach(enactment - 3, ALL).await;
        cluster.kill(3).await;
        model(cluster, OTHERS, USUAL, 6);
        cluster.reach(enactment + 12, OTHERS).await;
        cluster.start(3).await;
        hold_up_stager(cluster, HALF_SPEED_AND_NOISY, 6);
        for _ in 0..held_up {
            cluster.pass(BLOCK_TIME).await;
            assert!(cluster.height(3).is_none() && !cluster.node(3).health().voting);
        }
        model(cluster, &[3], HALF_SPEED_AND_NOISY, 6);
        check_longest(catches_up(cluster, 15, enactment).await);
    });
}

#[test]
fn a_staged_file_that_is_damaged_just_before_its_commit_halts_no_node() {
    simulate(async |cluster| {
        model(cluster, ALL, USUAL, 24);
        let enactment = cluster.upgrade_at_full_pace().await;
        cluster.sim.set_delay(Duration::from_millis(100)..=Duration::from_millis(120));
        cluster.reach(enactment - 1, ALL).await;
        cluster.node(3).stored().await;
        let (folders, view) = (&cluster.sites[3].folders, cluster.node(3).health().view);
        let committed = segments(cluster);
        // It has run the next block, which is not final yet.
        cluster.until("notarized", || cluster.node(3).health().view > view).await;
        let staged = segments(cluster).into_iter().filter(|name| !committed.contains(name));
        assert!(staged.filter(|name| damage(cluster, name)).count() > 0);
        let halt = || recorded_halt(&folders.home);
        cluster.until("went on or halted", || halt().is_some() || cluster.held(3) > enactment).await;
        assert_eq!(halt(), None);
    });
}

/// Whether a fold is finished 300 s after H, which is what a seeded run allows after healing.
fn fold_ends_in_time(is_one_silent: bool) -> bool {
    let mut has_ended = false;
    simulate(async |cluster| {
        before_a_fold(cluster, &[300]).await;
        model(cluster, ALL, NOISY, 6);
        let enactment = authorize_fold(cluster, Ceiling::default()).await;
        cluster.reach(enactment, ALL).await;
        if is_one_silent {
            cluster.kill(3).await;
        }
        let end = cluster.host().elapsed() + Duration::from_secs(300);
        while !has_ended && cluster.host().elapsed() < end {
            cluster.pass(BLOCK_TIME).await;
            has_ended = cluster.phase(0) == Some(Phase::Finished);
        }
    });
    has_ended
}

#[test]
fn a_fold_of_very_dear_steps_ends_in_time_beside_a_silent_liar() {
    assert!(fold_ends_in_time(false));
    assert!(fold_ends_in_time(true));
}

/// Builds v4's index under a ceiling on items, and gives the longest block of the merge. Unstaged, one step takes the budget.
fn longest_merge(protocol: Protocol, items: u64) -> Duration {
    const SMALL_STEP: u64 = 8000;
    let mut longest = None;
    simulate_unprepared(genesis_of(200, 100_000_000, SMALL_STEP), protocol, 4, 1, async |cluster| {
        before_a_fold(cluster, &[]).await;
        cluster.reach(authorize_fold(cluster, Ceiling::default()).await, ALL).await;
        cluster.until("on v3", || cluster.phase(0) == Some(Phase::Finished)).await;
        let sweeping = |weight: u64| BUDGET * weight as u32 / SMALL_STEP as u32;
        for &index in ALL {
            cluster.node(index).model_costs(move |effort| match effort {
                Effort::Staging { weight, .. } => sweeping(weight),
                Effort::Step { unstaged_weight } => sweeping(unstaged_weight + SMALL_STEP / 25),
                _ => cost(effort, 1),
            });
        }
        let (height, ceiling) = (cluster.held(0) + 9, Ceiling { steps: None, items: Some(items) });
        let upgrade = Upgrade { ceiling, skip_trial: true, ..Upgrade::new(Hash::of(V4), height, 4) };
        cluster.decide(Action::Upgrade(upgrade)).await;
        cluster.node(0).govern(Message::Upload(V4.to_vec())).await.unwrap();
        for parent in height..height + 300 {
            cluster.reach(parent, &[0]).await;
            let state = cluster.node(0).serving().unwrap();
            assert_eq!(state.height(), parent);
            let Some(migration) = state.system().open_migration() else { break };
            if migration.is_filing()
                && migration.filing.as_ref().is_some_and(|it| it.waiting > 0 || it.whole.is_some())
            {
                cluster.until("timed", || cluster.node(0).work(parent + 1).is_some()).await;
                let work = cluster.node(0).work(parent + 1).unwrap();
                longest = Some(work.total() + work.recovery).max(longest);
            }
        }
        assert_eq!(cluster.phase(0), Some(Phase::Finished));
    });
    longest.unwrap()
}

#[test]
fn a_very_expensive_merge_under_a_low_ceiling_fits_the_budget() {
    // Protocol 5 merges runs, and the newest stores the index whole.
    for (protocol, items) in [5, Protocol::newest().version].into_iter().flat_map(|it| [(it, 2), (it, 5)]) {
        let longest = longest_merge(Protocol::numbered(protocol).unwrap(), items);
        assert!(longest <= BUDGET, "{longest:?}");
    }
}
