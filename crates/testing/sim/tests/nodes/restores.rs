//! Operators put old data back, and validators seal what another cannot accept.

use std::{sync::Arc, time::Duration};
use stepwise_chain::{Data, Options, Storage};
use stepwise_consensus::{App, Committee};
use stepwise_node::{Halt, Unavailable, recorded_halt};
use stepwise_producer::Effort;
use stepwise_sim::cluster::{BLOCK_TIME, Backup, Cluster, Folders, genesis_folder, keys, simulate};
use stepwise_state::Disk;
use stepwise_types::{Block, Height};

const ALL: &[usize] = &[0, 1, 2, 3];
const OTHERS: &[usize] = &[0, 1, 2];

fn open(cluster: &Cluster, folders: &Folders) -> Data {
    let Storage { disks, runtimes, .. } = folders.storage();
    Data::open(disks, &cluster.genesis, runtimes, Options::default()).unwrap()
}

async fn stop_all(cluster: &Cluster) -> Height {
    let height = ALL.iter().filter_map(|&index| cluster.height(index)).min().unwrap();
    for &index in ALL {
        cluster.crash(index).await;
    }
    height
}

#[test]
fn a_quorum_that_discarded_its_blocks_serves_nothing_old_and_takes_them_from_the_fourth() {
    // Consensus itself keeps the blocks of the short gap, and not those of the long one.
    for (seed, blocks) in [(1, 3), (2, 3), (3, 30), (4, 30)] {
        simulate(seed, async |cluster| {
            cluster.traffic(blocks, ALL).await;
            cluster.settle(ALL).await;
            let (height, (_dir, snapshot)) = (stop_all(cluster).await, genesis_folder());
            for &index in OTHERS {
                open(cluster, &cluster.sites[index].folders).restore(&snapshot, true).unwrap();
                cluster.start(index).await;
            }
            let is_never_old = |cluster: &Cluster| {
                assert!(OTHERS.iter().filter_map(|&index| cluster.height(index)).all(|it| it >= height))
            };
            for _ in 0..400 {
                cluster.pass(BLOCK_TIME / 20).await;
                is_never_old(cluster);
            }
            cluster.start(3).await;
            let returned = cluster.host().elapsed();
            let has_resumed = || {
                is_never_old(cluster);
                ALL.iter().all(|&index| cluster.height(index) > Some(height + 1))
            };
            cluster.until("resumed", has_resumed).await;
            assert!(cluster.host().elapsed() - returned < 10 * BLOCK_TIME);
            cluster.settle(ALL).await;
        });
    }
}

#[test]
fn the_only_holder_of_some_blocks_keeps_its_damaged_state_and_hands_them_out() {
    simulate(6, async |cluster| {
        cluster.traffic(30, ALL).await;
        cluster.settle(ALL).await;
        let (height, (_dir, snapshot)) = (stop_all(cluster).await, genesis_folder());
        let state = cluster.sites[3].folders.state.clone();
        assert!(state.flip("manifest", 20));
        let files = state.list().unwrap();
        cluster.start(3).await;
        cluster.until("halted", || recorded_halt(&cluster.sites[3].folders.home).is_some()).await;
        for &index in OTHERS {
            open(cluster, &cluster.sites[index].folders).restore(&snapshot, true).unwrap();
            cluster.start(index).await;
            // They take a while to catch up, and too short a one for the short cut.
            let cost =
                |effort| if let Effort::Commit { .. } = effort { BLOCK_TIME / 4 } else { Duration::ZERO };
            cluster.node(index).model_costs(cost);
        }
        let held = |index: usize| cluster.node(index).health().header.map_or(0, |header| header.height);
        cluster.until("dropped its state", || state.list().unwrap() != files).await;
        assert!(OTHERS.iter().filter(|&&index| held(index) >= height).count() >= 2);
        cluster.settle(ALL).await;
    });
}

#[test]
fn the_one_node_that_holds_a_reverted_block_halts_on_a_disagreement_and_stays_halted() {
    // The other history is longer than its own, or shorter.
    for rival_blocks in [1, 12] {
        simulate(5, async |cluster| {
            let backup = cluster.sites[0].folders.copy();
            cluster.traffic(4, ALL).await;
            stop_all(cluster).await;
            let (data, committee) = (open(cluster, &backup), Committee::new(&cluster.genesis).unwrap());
            for _ in 0..rival_blocks {
                let parent = data.state().unwrap();
                let time_ms = parent.header().time_ms + 1;
                let rival =
                    parent.draft().unwrap().propose(0, time_ms, Vec::new(), Vec::new(), &|| true).unwrap();
                let seal = committee.seal(&keys(), &rival.block.header).unwrap();
                data.commit(&rival.block, &rival.applied, Some(&seal)).unwrap();
            }
            drop(data);
            for &index in OTHERS {
                cluster.sites[index].folders = backup.copy();
                cluster.sites[index].machine.wipe_disk();
                cluster.start(index).await;
            }
            cluster.start(3).await;
            cluster.pass(30 * BLOCK_TIME).await;
            let halt = recorded_halt(&cluster.sites[3].folders.home);
            assert!(
                matches!(&halt, Some(Halt::Disagreement { reason, .. }) if reason.contains("two histories"))
            );
            assert_eq!(cluster.node(3).serving().err(), halt.map(Unavailable::Halted));
        });
    }
}

#[test]
fn a_halt_over_a_field_of_the_header_names_the_field() {
    simulate(6, async |cluster| {
        let parent = cluster.node(3).serving().unwrap();
        let time_ms = parent.header().time_ms + BLOCK_TIME.as_millis() as u64;
        let Block { mut header, body } =
            parent.draft().unwrap().propose(0, time_ms, Vec::new(), Vec::new(), &|| true).unwrap().block;
        (header.weight, header.migration.swept) = (77, 5);
        let seal = Committee::new(&cluster.genesis).unwrap().seal(&keys(), &header).unwrap();
        let node = cluster.node(3);
        cluster
            .host()
            .timeout(BLOCK_TIME / 4, node.finalized(Arc::new(Block { header, body }), Some(seal)))
            .await;
        let halt = recorded_halt(&cluster.sites[3].folders.home).unwrap().to_string();
        for field in ["weight is 0 here, and 77 in", "migration.swept is 0 here, and 5 in"] {
            assert!(halt.contains(field) && !halt.contains("ledger_root"), "{halt}");
        }
    });
}

#[test]
fn a_restored_validator_that_waits_serves_nothing_on_its_way_into_the_next_epoch() {
    simulate(7, async |cluster| {
        let new = cluster.newcomers(3, ALL).await;
        let last = cluster.schedule(0, &new, &ALL[1..]).await;
        cluster.reach(last - 2, ALL).await;
        let backups = Vec::from_iter(ALL.iter().map(|&index| cluster.back_up(index)));
        cluster.until("the epoch ended", || cluster.held(3) >= last).await;
        cluster.crash(3).await;
        let at_the_end = cluster.back_up(3);
        cluster.reach(last + 4, &[0]).await;
        cluster.crash_all(&[OTHERS, &new].concat()).await;

        // All of the old epoch answer each other, and none has a mark.
        ALL.iter().for_each(|&index| cluster.put_back(index, &backups[index]));
        cluster.start_all(ALL).await;
        cluster.pass(2 * BLOCK_TIME).await;
        cluster.crash(3).await;
        cluster.put_back(3, &at_the_end);
        cluster.start(3).await;
        for _ in 0..400 {
            cluster.pass(BLOCK_TIME / 40).await;
            assert_eq!(cluster.height(0), None, "block {} is final", last + 4);
        }
        assert_eq!(cluster.held(0), last);
    });
}

#[test]
fn a_follower_that_knows_only_the_term_of_a_lost_recovery_follows_the_next() {
    simulate(8, async |cluster| {
        let follower = cluster.add(Folders::default());
        cluster.start(follower).await;
        cluster.reach(4, &[follower]).await;
        cluster.crash(follower).await;
        cluster.reach(6, ALL).await;
        let backups = Vec::from_iter(ALL.iter().map(|&index| cluster.back_up(index)));
        for is_lost_later in [true, false] {
            recover_from(cluster, &backups).await;
            if is_lost_later {
                let handovers = Vec::from_iter(cluster.node(0).epochs().unwrap().handovers().cloned());
                cluster.open(follower).learn(&handovers).unwrap();
            }
        }
        cluster.start(follower).await;
        cluster.pass(30 * BLOCK_TIME).await;
        assert_eq!(recorded_halt(&cluster.sites[follower].folders.home), None);
        assert!(cluster.height(follower).is_some());
    });
}

async fn recover_from(cluster: &mut Cluster, backups: &[Backup]) {
    cluster.crash_all(ALL).await;
    ALL.iter().for_each(|&index| cluster.put_back(index, &backups[index]));
    cluster.start_all(ALL).await;
    crate::recoveries::apply(cluster, &cluster.draft(ALL).await, ALL).await;
    cluster.all_vote(ALL).await;
}

#[test]
fn a_newcomer_that_knows_only_the_term_of_a_lost_change_joins_when_it_is_added_again() {
    simulate(9, async |cluster| {
        let backups = Vec::from_iter(ALL.iter().map(|&index| cluster.back_up(index)));
        let new = cluster.newcomers(1, ALL).await;
        let grown = [ALL, &new].concat();
        cluster.change(&grown, &new, &[]).await;
        let lost = cluster.node(0).epochs().unwrap();
        cluster.crash(new[0]).await;
        cluster.remake(new[0], ALL);
        cluster.sites[new[0]].folders.disks().start_with(&lost).unwrap();
        recover_from(cluster, &backups).await;
        cluster.start(new[0]).await;
        let last = cluster.schedule_in(25, 0, &new, &[]).await;
        cluster.lock_in(0, last).await;
        cluster.all_vote(&grown).await;
    });
}

#[test]
fn a_node_whose_handovers_are_damaged_does_not_take_a_past_recovery_for_the_loss_of_its_blocks() {
    for has_damaged_header in [false, true] {
        simulate(10, async |cluster| {
            cluster.reach(3, ALL).await;
            let backups = Vec::from_iter(ALL.iter().map(|&index| cluster.back_up(index)));
            recover_from(cluster, &backups).await;
            cluster.reach(cluster.held(0) + 3, ALL).await;
            cluster.kill(3).await;
            let history = &cluster.sites[3].folders.history;
            assert!(history.flip("handovers", 20));
            if has_damaged_header {
                let name = history
                    .list()
                    .unwrap()
                    .into_iter()
                    .find(|name| name.starts_with("headers-") && name.ends_with(".log"))
                    .unwrap();
                assert!(history.flip(&name, 500));
            }
            cluster.start(3).await;
            cluster.until("halted", || recorded_halt(&cluster.sites[3].folders.home).is_some()).await;
            cluster.reach(cluster.held(0) + 5, ALL).await;
            cluster.all_vote(ALL).await;
        });
    }
}

/// A download keeps no seal but that of its state's block.
#[test]
fn a_node_whose_handovers_and_only_seal_are_damaged_does_not_take_a_past_recovery_for_a_second_history() {
    simulate(10, async |cluster| {
        cluster.reach(3, ALL).await;
        let backups = Vec::from_iter(ALL.iter().map(|&index| cluster.back_up(index)));
        recover_from(cluster, &backups).await;
        cluster.reach(cluster.held(0) + 5, ALL).await;
        cluster.kill(3).await;
        cluster.wipe(3);
        cluster.start(3).await;
        cluster.until("fetched the state", || cluster.held(3) > 0).await;
        cluster.kill(3).await;
        let history = &cluster.sites[3].folders.history;
        let headers = "headers-00000000000000000000.log";
        assert!(history.flip("handovers", 20));
        assert!(history.flip(headers, history.read(headers).unwrap().len() as u64 - 20));
        cluster.start(3).await;
        cluster.until("halted", || recorded_halt(&cluster.sites[3].folders.home).is_some()).await;
        cluster.reach(cluster.held(0) + 5, ALL).await;
        cluster.all_vote(ALL).await;
    });
}
