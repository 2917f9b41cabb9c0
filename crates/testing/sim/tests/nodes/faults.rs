//! Machines fail in mid-migration. It may cost time, never an answer.

use std::{sync::Arc, time::Duration};
use stepwise_chain::History;
use stepwise_consensus::{Ancestors, App, Committee};
use stepwise_node::{Halt, Unavailable};
use stepwise_sim::cluster::{BALANCE, BLOCK_TIME, Cluster, Folders, keys, simulate};
use stepwise_state::Disk;
use stepwise_types::{Block, Hash, Phase};

const ALL: &[usize] = &[0, 1, 2, 3];
const OTHERS: &[usize] = &[0, 1, 2];

/// Runs a fault just after enactment, and then demands that every node finishes the migration.
fn in_mid_migration(seed: u64, fault: impl AsyncFnOnce(&mut Cluster) + Send) {
    simulate(seed, async |cluster| {
        let enactment = cluster.upgrade().await;
        cluster.traffic(enactment - cluster.height(0).unwrap(), ALL).await;
        // A node that loses power loses its pool, so these transfers are left to finalize.
        cluster.reach(enactment + 1, ALL).await;
        assert_eq!(cluster.phase(0), Some(Phase::Migrating));
        fault(cluster).await;
        cluster
            .until("finished", || ALL.iter().all(|&index| cluster.phase(index) == Some(Phase::Finished)))
            .await;
        cluster.settle(ALL).await;
        // The chain goes on without node 0 only if the others vote.
        cluster.crash(0).await;
        cluster.reach(cluster.height(1).unwrap() + 2, &[1, 2, 3]).await;
    });
}

fn halt(cluster: &Cluster, index: usize) -> Option<Halt> {
    match cluster.node(index).serving() {
        Err(Unavailable::Halted(halt)) => Some(halt),
        _ => None,
    }
}

/// Checks that node 3 gives no answer until it has everything that was final before now.
async fn comes_back(cluster: &Cluster) {
    let height = cluster.height(0).unwrap();
    cluster.start(3).await;
    cluster.until("served", || cluster.height(3).is_some()).await;
    assert!(cluster.height(3) >= Some(height));
}

#[test]
fn the_whole_cluster_loses_power() {
    lose_power(true);
}

#[test]
fn the_whole_cluster_loses_power_and_its_marks() {
    lose_power(false);
}

fn lose_power(keeps_marks: bool) {
    in_mid_migration(1, async |cluster| {
        let height = cluster.height(0).unwrap();
        for &index in ALL {
            cluster.crash(index).await;
        }
        ALL.iter().filter(|_| !keeps_marks).for_each(|&index| cluster.lose_mark(index));
        cluster.start(0).await;
        cluster.pass(5 * BLOCK_TIME).await;
        let reason = cluster.node(0).serving().err().unwrap();
        match keeps_marks {
            true => assert_eq!(reason, Unavailable::Syncing),
            false => assert!(reason.to_string().contains("`stepwise node vouch`"), "{reason}"),
        }
        for index in 1..4 {
            cluster.start(index).await;
        }
        if !keeps_marks {
            cluster.stay_silent_until_vouched_for(ALL).await;
        }
        cluster.reach(height + 1, ALL).await;
    });
}

#[test]
fn a_disk_is_restored_from_a_backup() {
    in_mid_migration(2, async |cluster| {
        let (backup, votes) = (cluster.sites[3].folders.copy(), cluster.sites[3].machine.disk_image());
        cluster.traffic(2, OTHERS).await;
        cluster.crash(3).await;
        cluster.sites[3].folders = backup;
        cluster.sites[3].machine.restore_disk(&votes);
        cluster.traffic(20, OTHERS).await;
        comes_back(cluster).await;
    });
}

#[test]
fn a_machine_is_replaced_by_an_empty_one() {
    in_mid_migration(3, async |cluster| {
        cluster.crash(3).await;
        cluster.sites[3].folders = Folders::default();
        cluster.sites[3].machine.wipe_disk();
        cluster.traffic(1, OTHERS).await;
        comes_back(cluster).await;
        assert_eq!(cluster.phase(3), Some(Phase::Migrating));
    });
}

#[test]
fn a_node_that_is_cut_off_refuses_reads_and_its_transfers_arrive_later() {
    in_mid_migration(4, async |cluster| {
        let machines: Vec<_> = cluster.sites.iter().map(|site| site.machine.clone()).collect();
        cluster.sim.partition(&machines[..3], &machines[3..]);
        cluster.pay(3).await;
        assert!(cluster.node(3).health().voting);
        cluster.traffic(5, OTHERS).await;
        assert!(cluster.node(3).serving().is_ok() && !cluster.node(3).health().voting);
        cluster.traffic(15, OTHERS).await;
        assert_eq!(cluster.node(3).serving().err(), Some(Unavailable::Stale));
        assert_eq!(cluster.balance(3, "a1").await, None);
        let height = cluster.height(0);
        cluster.sim.heal();
        cluster.until("voted", || cluster.node(3).health().voting).await;
        assert!(cluster.height(3) >= height);
    });
}

#[test]
fn clocks_are_thirty_seconds_off() {
    in_mid_migration(5, async |cluster| {
        cluster.accept_clocks(&[0], 30_000);
        cluster.accept_clocks(&[1], -30_000);
        cluster.traffic(8, ALL).await;
        let header = cluster.node(2).serving().unwrap().header().clone();
        assert!(header.time_ms <= cluster.host().now_ms());
    });
}

#[test]
fn a_leader_whose_clock_is_ahead_keeps_its_turn_and_the_slot() {
    simulate(12, async |cluster| {
        cluster.accept_clocks(&[0], 30_000);
        let first = cluster.height(1).unwrap() + 2;
        cluster.reach(first + 9, ALL).await;
        let history = cluster.node(1).history().unwrap();
        let stamp = |height| history.header(height).unwrap().unwrap().time_ms;
        assert!(stamp(first + 8) - stamp(first) < 8 * BLOCK_TIME.as_millis() as u64 + 500);
        let led = (first..first + 8).filter(|&height| cluster.node(0).work(height).unwrap().led);
        assert_eq!(led.count(), 2);
    });
}

#[test]
fn the_cluster_comes_back_with_its_clocks_an_hour_behind() {
    in_mid_migration(11, async |cluster| {
        let height = cluster.height(0).unwrap();
        for &index in ALL {
            cluster.crash(index).await;
            cluster.sites[index].machine.set_clock_offset_ms(-3_600_000);
        }
        for &index in ALL {
            cluster.start(index).await;
        }
        cluster.reach(height + 2, ALL).await;
    });
}

#[test]
fn a_disk_fills_and_is_cleared() {
    in_mid_migration(6, async |cluster| {
        let disk = cluster.sites[3].folders.state.clone();
        disk.set_capacity(Some(disk.used_bytes()));
        cluster.until("halted", || halt(cluster, 3).is_some()).await;
        assert!(!cluster.node(3).health().voting);
        cluster.traffic(8, OTHERS).await;
        assert!(matches!(halt(cluster, 3), Some(Halt::Fault { damaged: false, .. })));
        disk.set_capacity(None);
    });
}

#[test]
fn damaged_state_is_fetched_again() {
    in_mid_migration(7, async |cluster| {
        cluster.crash(3).await;
        let disk = cluster.sites[3].folders.state.clone();
        for name in disk.list().unwrap() {
            let size = disk.read(&name).unwrap().len() as u64;
            (0..size).step_by(97).for_each(|offset| assert!(disk.flip(&name, offset)));
        }
        cluster.start(3).await;
        cluster.until("halted", || matches!(halt(cluster, 3), Some(Halt::Fault { damaged: true, .. }))).await;
        cluster.until("served", || cluster.height(3).is_some()).await;
        assert_eq!(cluster.balance(3, "a7").await, Some(BALANCE));
        cluster.until("forgot", || cluster.sites[3].folders.home.read("halted.json").is_err()).await;
    });
}

#[test]
fn a_state_with_an_unreadable_sector_is_fetched_again() {
    simulate(17, async |cluster| {
        cluster.traffic(3, ALL).await;
        cluster.crash(3).await;
        let state = cluster.sites[3].folders.state.clone();
        for name in state.list().unwrap().iter().filter(|name| name.ends_with(".segment")) {
            state.lose_sector(name, 0).unwrap();
        }
        cluster.start(3).await;
        cluster.until("halted", || matches!(halt(cluster, 3), Some(Halt::Fault { damaged: true, .. }))).await;
        cluster.until("voted", || cluster.node(3).health().voting).await;
        cluster.settle(ALL).await;
        assert_eq!(cluster.node(3).history().unwrap().first(), Some(1));
    });
}

#[test]
fn validators_that_all_report_damage_do_not_wait_for_each_other_for_ever() {
    simulate(13, async |cluster| {
        cluster.traffic(2, ALL).await;
        cluster.settle(ALL).await;
        let height = cluster.height(0).unwrap();
        for &index in ALL {
            cluster.node(index).fault(stepwise_chain::Error::Damaged("a bug, since fixed".to_owned()));
        }
        cluster.reach(height + 2, ALL).await;
        cluster.settle(ALL).await;
    });
}

#[test]
fn data_that_does_not_open_is_kept_while_it_has_blocks_that_its_peers_lack() {
    simulate(14, async |cluster| {
        let backups = [0, 1].map(|index| cluster.sites[index].folders.copy());
        cluster.traffic(3, ALL).await;
        let header = cluster.node(3).serving().unwrap().header().clone();
        for &index in ALL {
            cluster.crash(index).await;
            cluster.sites[index].machine.wipe_disk();
        }
        let Folders { state, history, .. } = cluster.sites[3].folders.clone();
        state.list().unwrap().iter().for_each(|name| state.replace(name, b"noise").unwrap());
        for (index, backup) in backups.into_iter().enumerate() {
            cluster.sites[index].folders = backup;
            cluster.start(index).await;
        }
        cluster.start(3).await;
        cluster.until("halted", || matches!(halt(cluster, 3), Some(Halt::Fault { damaged: true, .. }))).await;
        cluster.pass(100 * BLOCK_TIME).await;
        let history = History::open_read_only(Arc::new(history)).unwrap();
        assert_eq!(history.header(header.height).unwrap(), Some(header));
    });
}

/// A valid child of a node's latest block, stamped `after` it.
fn child(cluster: &Cluster, index: usize, after: Duration) -> Block {
    let parent = cluster.node(index).serving().unwrap();
    let time_ms = parent.header().time_ms + after.as_millis() as u64;
    parent.draft().unwrap().propose(0, time_ms, Vec::new(), Vec::new(), &|| true).unwrap().block
}

#[test]
fn an_early_stamp_or_a_wrong_root_is_refused_and_a_future_stamp_waits() {
    simulate(8, async |cluster| {
        let (node, host) = (cluster.node(3), cluster.host());
        let verify = |block| node.verify(Arc::new(block), Ancestors::from_blocks(Vec::new()));
        let mut wrong = child(cluster, 3, BLOCK_TIME);
        wrong.header.ledger_root = Hash::default();
        let [early, future] =
            [BLOCK_TIME - Duration::from_millis(1), 10 * BLOCK_TIME].map(|after| child(cluster, 3, after));
        assert!(!verify(wrong).await);
        assert!(!verify(early).await);
        let mut waiting = verify(future);
        assert_eq!(host.timeout(8 * BLOCK_TIME, &mut waiting).await, None);
        assert!(waiting.await);
    });
}

#[test]
fn a_finalized_block_that_cannot_be_reproduced_halts_the_node_for_good() {
    simulate(9, async |cluster| {
        let mut block = child(cluster, 3, BLOCK_TIME);
        let (height, our_root) = (block.header.height, Some(block.header.state_root()));
        block.header.ledger_root = Hash::default();
        let finalized_root = block.header.state_root();
        let seal = Committee::new(&cluster.genesis).unwrap().seal(&keys(), &block.header).unwrap();
        let node = cluster.node(3);
        assert_eq!(
            cluster.host().timeout(BLOCK_TIME / 4, node.finalized(Arc::new(block), Some(seal))).await,
            None
        );
        drop(node);

        let identity = cluster.genesis.validators[3].identity;
        let votes =
            |cluster: &Cluster| cluster.sim.votes().iter().filter(|vote| vote.signer == identity).count();
        let before = votes(cluster);
        for _ in 0..2 {
            cluster.traffic(3, OTHERS).await;
            let Some(Halt::Disagreement { reason, .. }) = halt(cluster, 3) else {
                panic!("it has not halted")
            };
            assert_eq!(
                halt(cluster, 3),
                Some(Halt::Disagreement { height, finalized_root, our_root, reason, fork: None })
            );
            assert_eq!(votes(cluster), before);
            cluster.crash(3).await;
            cluster.start(3).await;
        }
        cluster.settle(OTHERS).await;
    });
}

#[test]
fn a_failure_of_consensus_on_every_validator_makes_none_discard_its_storage() {
    for failed_runs in [2, 4] {
        simulate(15, async |cluster| {
            cluster.traffic(3, ALL).await;
            let height = cluster.height(0).unwrap();
            for &index in ALL {
                cluster.crash(index).await;
                cluster.sites[index].failed_runs = failed_runs;
            }
            for &index in ALL {
                cluster.start(index).await;
            }
            cluster.reach(height + 4, ALL).await;
        });
    }
}

#[test]
fn old_blocks_from_a_late_peer_make_no_failing_validator_discard_its_vote_record() {
    simulate(15, async |cluster| {
        cluster.crash_all(ALL).await;
        let behind = Vec::from_iter(cluster.sites.iter().map(|site| site.folders.copy()));
        cluster.start_all(ALL).await;
        let height = cluster.held(0) + 6;
        cluster.reach(height, ALL).await;
        cluster.crash_all(ALL).await;
        // They have yet to apply blocks that they voted for.
        for (site, folders) in cluster.sites.iter_mut().zip(behind).take(3) {
            (site.folders, site.failed_runs) = (folders, 4);
        }
        cluster.start_all(&[0, 1, 2]).await;
        cluster.pass(2 * BLOCK_TIME).await;
        cluster.start(3).await;
        cluster.pass(20 * BLOCK_TIME).await;
        assert_eq!(cluster.draft(ALL).await.loss(), None);
    });
}

#[test]
#[should_panic(expected = "known issue: known29-damaged-blocks-on-all")]
fn known_issue_damaged_consensus_storage_ends_no_process() {
    simulate(16, async |cluster| {
        cluster.crash(3).await;
        let machine = cluster.sites[3].machine.clone();
        let mut image = machine.disk_image();
        (0..500).for_each(|seed| image.damage_each("-packed-blocks", seed));
        machine.restore_disk(&image);
        machine.allow_panics(true);
        cluster.start(3).await;
        cluster.host().sleep(10 * BLOCK_TIME).await;
        assert!(machine.is_running(), "known issue: known29-damaged-blocks-on-all");
    });
}

#[test]
fn ruined_consensus_storage_is_discarded_once_the_chain_moves_without_it() {
    simulate(16, async |cluster| {
        cluster.crash(3).await;
        let machine = cluster.sites[3].machine.clone();
        let mut image = machine.disk_image();
        (0..500).for_each(|seed| image.damage(seed));
        for failed_runs in [0, 4] {
            cluster.crash(3).await;
            machine.restore_disk(&image);
            cluster.sites[3].failed_runs = failed_runs;
            cluster.start(3).await;
            cluster.until("voted", || cluster.node(3).health().voting).await;
        }
        cluster.crash(0).await;
        cluster.reach(cluster.height(1).unwrap() + 2, &[1, 2, 3]).await;
    });
}

#[test]
fn two_of_four_mend_ruined_consensus_storage_although_the_chain_needs_them() {
    simulate(16, async |cluster| {
        cluster.traffic(3, ALL).await;
        cluster.crash_all(&[2, 3]).await;
        for site in &mut cluster.sites[2..] {
            let mut image = site.machine.disk_image();
            (0..500).for_each(|seed| image.damage(seed));
            site.machine.restore_disk(&image);
            site.failed_runs = 4;
        }
        cluster.start_all(&[2, 3]).await;
        cluster.reach(cluster.held(0) + 4, ALL).await;
        cluster.all_vote(ALL).await;
    });
}

#[test]
fn every_validator_lists_the_same_changes_of_owner_after_a_power_cut_and_a_lost_disk() {
    simulate(1, async |cluster| {
        let code = include_bytes!("../../../../../runtimes/dist/faulty/marrow-v2-hand-over.wasm");
        let enactment = cluster.authorize(code, true).await;
        cluster.reach(enactment + 1, ALL).await;
        cluster.crash_all(ALL).await;
        cluster.start_all(ALL).await;
        cluster.reach(enactment + 2, ALL).await;
        assert_eq!(cluster.phase(0), Some(Phase::Migrating));
        cluster.crash(3).await;
        cluster.wipe(3);
        comes_back(cluster).await;
        cluster.until("finished", || ALL.iter().all(|&it| cluster.phase(it) == Some(Phase::Finished))).await;
        let former = stepwise_sim::cluster::member().public();
        for &index in ALL {
            let state = cluster.node(index).serving().unwrap();
            let listed = state.handed_over(&former, enactment).map(Result::unwrap).count();
            assert_eq!(listed as u64, stepwise_sim::cluster::ACCOUNTS);
        }
    });
}
