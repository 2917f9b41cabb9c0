//! Validators whose staged files rot, whose disks fail at staging, or that have just the room which readiness asks for.

use super::ALL;
use std::collections::BTreeSet;
use stepwise_node::{Halt, Unavailable, recorded_halt};
use stepwise_sim::cluster::{BLOCK_TIME, Cluster, simulate};
use stepwise_state::Disk;
use stepwise_types::{Height, Phase};

const OTHERS: &[usize] = &[0, 1, 2];

/// Sends payments until all have finished the migration, and gives the halts of node 3.
async fn halts_until_finished(cluster: &mut Cluster) -> Vec<Halt> {
    let (mut halts, mut was_halted) = (Vec::new(), false);
    for turn in 0..2000 {
        if cluster.phase(3) == Some(Phase::Finished) && cluster.height(3) >= Some(cluster.held(0)) {
            cluster.settle(ALL).await;
            return halts;
        }
        if turn % 20 == 0 && cluster.phase(0).is_some_and(|it| it != Phase::Finished) {
            cluster.pay(0).await;
        }
        let halt = match cluster.node(3).serving() {
            Err(Unavailable::Halted(halt)) => Some(halt),
            _ => None,
        };
        let is_new = !std::mem::replace(&mut was_halted, halt.is_some());
        halts.extend(halt.filter(|_| is_new));
        cluster.pass(BLOCK_TIME / 20).await;
    }
    panic!("it never finished, after {halts:?}");
}

/// Flips a byte in each staged file of node 3 shortly before H, and gives its halts.
fn halts_after_flips(is_away: bool) -> Vec<Halt> {
    let mut halts = Vec::new();
    simulate(31, async |cluster| {
        let enactment = cluster.upgrade().await;
        cluster.reach(enactment - 2, ALL).await;
        cluster.pass(BLOCK_TIME / 2).await;
        let (disk, files) = (cluster.sites[3].folders.state.clone(), cluster.sites[3].staged_files());
        assert!(!files.is_empty());
        if is_away {
            cluster.kill(3).await;
        }
        for name in &files {
            assert!(disk.flip(name, disk.open(name).unwrap().size().unwrap() / 2));
        }
        if is_away {
            cluster.traffic(5, OTHERS).await;
            cluster.start(3).await;
        }
        halts = halts_until_finished(cluster).await;
    });
    halts
}

#[test]
fn flipped_bits_in_saved_work_cost_a_restart_at_most_and_never_the_state() {
    for is_away in [false, true] {
        let halts = halts_after_flips(is_away);
        assert!(matches!(halts[..], [] | [Halt::Fault { damaged: false, .. }]), "{halts:?}");
    }
}

/// The obstacles that the validators have reported at the lock height.
async fn obstacles(cluster: &Cluster) -> BTreeSet<Option<String>> {
    let pending = || cluster.node(0).serving().unwrap().system().pending.clone().unwrap();
    cluster.reach(pending().deadline - 1, ALL).await;
    pending().reports.values().cloned().collect()
}

async fn assert_lapses(cluster: &Cluster, enactment: Height) {
    cluster.reach(enactment + 2, ALL).await;
    assert_eq!(cluster.node(0).serving().unwrap().system().layout, 1);
}

#[test]
fn validators_whose_staging_keeps_failing_are_not_ready() {
    simulate(31, async |cluster| {
        cluster.sites.iter().for_each(|site| site.folders.state.fail_drains(true));
        let enactment = cluster.upgrade_in(16).await;
        let obstacles = obstacles(cluster).await;
        let is_named = |it: &Option<String>| it.as_ref().is_some_and(|it| it.contains("fails to convert"));
        assert!(!obstacles.is_empty() && obstacles.iter().all(is_named), "{obstacles:?}");
        assert_lapses(cluster, enactment).await;
    });
}

#[test]
fn validators_whose_staging_fails_from_the_lock_height_on_convert_in_their_blocks() {
    simulate(31, async |cluster| {
        let enactment = cluster.upgrade().await;
        cluster.reach(enactment - 1, ALL).await;
        cluster.sites.iter().for_each(|site| site.folders.state.fail_drains(true));
        assert_eq!(halts_until_finished(cluster).await, []);
        assert!(cluster.sites.iter().all(|site| recorded_halt(&site.folders.home).is_none()));
    });
}

#[test]
fn validators_are_ready_with_the_room_that_they_ask_for_and_not_with_less() {
    for has_room in [true, false] {
        simulate(31, async |cluster| {
            // The module itself takes room, so it is uploaded to validators that are far from ready.
            cluster.sites.iter().for_each(|site| site.folders.state.set_capacity(Some(32 << 20)));
            let enactment = cluster.upgrade_in(16).await;
            cluster.reach(cluster.held(0) + 3, ALL).await;
            let state = cluster.node(0).serving().unwrap();
            // Each block writes a little.
            let more = if has_room { 32 << 10 } else { -32 << 10 };
            ALL.iter().for_each(|&index| cluster.leave_room(index, &state, more));
            assert_eq!(obstacles(cluster).await.contains(&None), has_room);
            match has_room {
                true => assert_eq!(halts_until_finished(cluster).await, []),
                false => assert_lapses(cluster, enactment).await,
            }
        });
    }
}
