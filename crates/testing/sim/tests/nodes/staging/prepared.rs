//! Validators that convert from the upload on, and save that work.

use super::{ALL, STEP_WEIGHT, assert_within_budget, model};
use stepwise_producer::Effort;
use stepwise_sim::cluster::{BLOCK_TIME, Cluster, Folders, genesis_of, simulate, simulate_from};
use stepwise_state::{Disk, SAVED_NAME};
use stepwise_types::{Height, Phase, Protocol, governance::Action};

const OTHERS: &[usize] = &[0, 1, 2];

/// Runs `test` at H - 4, when all have converted everything. That has taken each about two slots.
fn prepared(test: impl AsyncFnOnce(&mut Cluster, Height) + Send) {
    simulate_from(
        genesis_of(30_000, 40 * STEP_WEIGHT, STEP_WEIGHT),
        Protocol::newest(),
        4,
        31,
        async |cluster| {
            ALL.iter().for_each(|&index| model(cluster, index, 100));
            let enactment = cluster.upgrade_at_full_pace().await;
            cluster.traffic(enactment - 4 - cluster.held(0), ALL).await;
            for &index in ALL {
                let staged = cluster.node(index).health().staging.unwrap();
                assert!(staged.saved_items >= 30_000 && staged.bytes > 0, "{staged:?}");
            }
            test(cluster, enactment).await;
        },
    );
}

/// Sends payments until F, and gives that.
async fn finish(cluster: &mut Cluster, nodes: &[usize]) -> Height {
    while cluster.phase(0) != Some(Phase::Finished) {
        cluster.traffic(1, nodes).await;
    }
    cluster.held(0)
}

fn has_saved(cluster: &Cluster, index: usize) -> bool {
    cluster.sites[index].folders.state.open(SAVED_NAME).is_ok()
}

#[test]
fn a_validator_that_is_off_from_before_h_until_after_f_replays_within_its_budget() {
    for loses_power in [false, true] {
        prepared(async |cluster, enactment| {
            if loses_power {
                cluster.crash(3).await
            } else {
                cluster.kill(3).await
            };
            let finish = finish(cluster, OTHERS).await;
            assert!(finish <= enactment + 2, "H is {enactment}, and F {finish}");
            cluster.start(3).await;
            model(cluster, 3, 100);
            cluster.reach(finish + 2, ALL).await;
            ALL.iter().for_each(|&index| assert_within_budget(cluster, index, enactment - 2..finish + 1));
            cluster.settle(ALL).await;
            assert!(ALL.iter().all(|&index| !has_saved(cluster, index)));
        });
    }
}

#[test]
fn validators_with_lost_damaged_and_stale_work_agree_with_one_that_has_all() {
    prepared(async |cluster, enactment| {
        let stale = cluster.sites[3].folders.state.read(SAVED_NAME).unwrap();
        cluster.kill(1).await;
        cluster.sites[1].folders.state.remove(SAVED_NAME).unwrap();
        cluster.start(1).await;
        assert!(cluster.sites[2].folders.state.flip(SAVED_NAME, 100));
        cluster.kill(2).await;
        cluster.start(2).await;
        cluster.reach(cluster.held(0) + 1, ALL).await;
        cluster.traffic((enactment - 1).saturating_sub(cluster.held(0)), ALL).await;
        cluster.kill(3).await;
        cluster.sites[3].folders.state.replace(SAVED_NAME, &stale).unwrap();
        cluster.start(3).await;
        finish(cluster, OTHERS).await;
        cluster.settle(ALL).await;
    });
}

#[test]
fn a_cancellation_frees_the_work_also_of_a_validator_that_was_off() {
    prepared(async |cluster, enactment| {
        cluster.kill(3).await;
        cluster.decide(Action::Cancel).await;
        cluster.reach(enactment + 1, OTHERS).await;
        cluster.start(3).await;
        cluster.reach(enactment + 4, ALL).await;
        for &index in ALL {
            assert!(!has_saved(cluster, index) && cluster.node(index).health().staging.is_none());
            assert_eq!(cluster.node(index).serving().unwrap().system().layout, 1);
        }
    });
}

/// It gets each block only once that is final, as in a replay, but has had the slot before it.
#[test]
fn a_follower_at_the_tip_holds_up_no_block_before_h_for_its_stager() {
    simulate(31, async |cluster| {
        let follower = cluster.add(Folders::default());
        cluster.start(follower).await;
        cluster.reach(3, &[follower]).await;
        cluster.node(follower).model_costs(|effort| match effort {
            Effort::Staging { .. } => BLOCK_TIME * 3 / 2,
            _ => BLOCK_TIME / 100,
        });
        let (from, enactment) = (cluster.held(follower) + 1, cluster.upgrade_at_full_pace().await);
        cluster.traffic(enactment - 2 - cluster.held(0), ALL).await;
        assert!(cluster.node(follower).health().staging.is_some_and(|it| it.items > 0));
        cluster.reach(enactment, &[follower]).await;
        assert_within_budget(cluster, follower, from..enactment);
    });
}
