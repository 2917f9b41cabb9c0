//! A chain takes the newest protocol by itself, once every validator has it.

use crate::motions::misused::lie_with;
use std::sync::atomic::Ordering::Relaxed;
use stepwise_engine::Ending;
use stepwise_node::Refused;
use stepwise_sim::cluster::{BLOCK_TIME, Cluster, seeds, simulate_on, transfer};
use stepwise_types::{
    Phase, Protocol,
    governance::{Action, Ceiling, Message},
};

const ALL: &[usize] = &[0, 1, 2, 3];

fn protocols(cluster: &Cluster, index: usize) -> Option<stepwise_engine::Protocols> {
    Some(cluster.node(index).serving().ok()?.system().protocols.clone())
}

/// Waits until these nodes run the newest protocol.
pub async fn raised(cluster: &Cluster, nodes: &[usize]) {
    let is_raised = |index| protocols(cluster, index).is_some_and(|it| it.current == Protocol::newest());
    cluster.until("the raise", || nodes.iter().copied().all(is_raised)).await;
}

async fn assert_nothing_is_scheduled(cluster: &mut Cluster, nodes: &[usize]) {
    let end = cluster.held(nodes[0]) + 40;
    for &index in nodes.iter().cycle().take(600) {
        if cluster.held(index) >= end {
            break;
        }
        let payment = cluster.sign(end + 50, transfer("a0", "a1", 1));
        cluster.accepted.push(payment.clone());
        // After views that were lost in a row, a node keeps a payment without a promise.
        let verdict = cluster.node(index).submit(vec![payment]).await.remove(0);
        assert!(matches!(verdict, Ok(_) | Err(Refused::Queued)), "{verdict:?}");
        cluster.pass(BLOCK_TIME / 5).await;
    }
    assert!(nodes.iter().any(|&index| cluster.held(index) >= end), "the chain does not move");
    cluster.settle(nodes).await;
    assert_eq!(protocols(cluster, nodes[0]).unwrap().change, None);
}

fn roll_under_faults(version: u32) {
    for seed in seeds("RAISE_SEEDS", u64::from(version) - 1, 5) {
        simulate_on(Protocol::numbered(version).unwrap(), 4, seed, async |cluster| {
            cluster.seem_older(ALL).await;
            cluster.all_vote(ALL).await;
            let height = cluster.upgrade().await;
            cluster.reach(height, ALL).await;
            cluster.decide(Action::Pace(Ceiling { steps: None, items: Some(1) })).await;
            for &index in ALL {
                assert_eq!(protocols(cluster, index).unwrap().change, None);
                cluster.update(&[index]).await;
                cluster.traffic(2, ALL).await;
            }
            for _ in 0..8 {
                let victim = cluster.below(4);
                let others = Vec::from_iter(ALL.iter().copied().filter(|it| *it != victim));
                let (blocks, is_cut) = (1 + cluster.below(4) as u64, cluster.below(2) == 0);
                if is_cut {
                    cluster.split(&[&[victim], &others]);
                } else {
                    cluster.crash(victim).await;
                    // What only the victim had in memory is gone, so clients send again. None may run twice.
                    cluster.node(others[0]).submit(cluster.accepted.clone()).await;
                }
                cluster.traffic(blocks, &others).await;
                if is_cut {
                    cluster.sim.heal();
                } else {
                    cluster.start(victim).await;
                }
                cluster.all_vote(ALL).await;
                cluster.reach(cluster.held(others[0]), ALL).await;
                cluster.traffic(blocks, ALL).await;
            }
            raised(cluster, ALL).await;
            assert_eq!(cluster.phase(0), Some(Phase::Migrating));
            cluster.decide(Action::Pace(Ceiling::default())).await;
            cluster.until("the finish", || cluster.phase(0) == Some(Phase::Finished)).await;
            cluster.traffic(3, ALL).await;
            cluster.settle(ALL).await;
        });
    }
}

#[test]
fn protocols_1_and_2_are_raised_after_a_rolling_update_in_mid_migration_under_faults() {
    [1, 2].into_iter().for_each(roll_under_faults);
}

#[test]
fn protocols_3_to_5_are_raised_after_a_rolling_update_in_mid_migration_under_faults() {
    [3, 4, 5].into_iter().for_each(roll_under_faults);
}

#[test]
fn no_lying_leader_raises_a_chain_while_one_validator_lacks_the_release_or_keeps_the_protocol() {
    for (version, seems_older) in [(6, true), (5, false), (6, false)] {
        simulate_on(Protocol::numbered(version).unwrap(), 4, 6, async |cluster| {
            if seems_older {
                cluster.sites[3].settings.raises_protocol = true;
                cluster.seem_older(&[3]).await;
                cluster.all_vote(ALL).await;
            }
            let lies = lie_with(cluster, 0, vec![Message::Raise(Protocol::newest())]);
            cluster.update(&[0, 1, 2]).await;
            assert_nothing_is_scheduled(cluster, &[1, 2, 3]).await;
            assert!(lies.load(Relaxed) > 0);

            cluster.sites[0].wrap = None;
            cluster.update(&[0, 3]).await;
            raised(cluster, ALL).await;
        });
    }
}

#[test]
fn a_validator_that_is_away_may_return_with_any_release_so_the_raise_waits() {
    simulate_on(Protocol::numbered(5).unwrap(), 4, 7, async |cluster| {
        cluster.update(&[1, 2, 3]).await;
        cluster.crash(0).await;
        assert_nothing_is_scheduled(cluster, &[1, 2, 3]).await;
        cluster.update(&[0]).await;
        raised(cluster, ALL).await;
    });
}

#[test]
fn a_cancellation_outlasts_restarts_and_a_motion_ends_it() {
    let old = Protocol::numbered(5).unwrap();
    simulate_on(old, 4, 8, async |cluster| {
        cluster.update(ALL).await;
        let is_pending = || protocols(cluster, 0).is_some_and(|it| it.pending().is_some());
        cluster.until("the notice", is_pending).await;
        cluster.decide_on([0; 2], Action::Cancel).await;
        cluster.update(ALL).await;
        cluster.pass(40 * BLOCK_TIME).await;
        let now = protocols(cluster, 0).unwrap();
        assert_eq!((now.current, now.change.unwrap().ending), (old, Some(Ending::Cancelled)));

        cluster.schedule_protocol(cluster.held(0) + 10, false).await;
        raised(cluster, ALL).await;
    });
}

#[test]
fn a_raise_that_an_accepted_loss_undoes_comes_again() {
    for version in [1, 5] {
        simulate_on(Protocol::numbered(version).unwrap(), 4, 9, async |cluster| {
            cluster.crash_all(ALL).await;
            let backups = Vec::from_iter(ALL.iter().map(|&index| cluster.back_up(index)));
            cluster.sites.iter_mut().for_each(|site| site.settings.raises_protocol = true);
            cluster.start_all(ALL).await;
            raised(cluster, ALL).await;
            cluster.crash_all(ALL).await;
            ALL.iter().for_each(|&index| cluster.put_back(index, &backups[index]));
            crate::void::accept_the_loss(cluster).await;
            assert_eq!(protocols(cluster, 0).unwrap().current.version, version);
            raised(cluster, ALL).await;
            cluster.traffic(3, ALL).await;
            cluster.settle(ALL).await;
        });
    }
}
