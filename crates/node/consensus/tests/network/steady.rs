//! Pacing, bad leaders, clocks, partitions and floors. All times are simulated.

use crate::{
    cluster::{BLOCK_TIME, Backup, Cluster, Node, run, run_started},
    toy::Tamper,
};
use std::time::Duration;
use stepwise_consensus::Committee;
use stepwise_host::sim::Choice;

const SECOND: Duration = Duration::from_secs(1);

fn set_work(cluster: &Cluster, work: Duration) {
    cluster.nodes.iter().for_each(|node| node.behaviour.lock().work = work);
}

/// One-way delays across continents.
fn spread_out(cluster: &Cluster) {
    cluster.sim.set_delay(Duration::from_millis(10)..=Duration::from_millis(105));
}

#[test]
fn leaders_rotate_and_every_block_keeps_its_slot() {
    run_started(1, 4, async |cluster| {
        spread_out(cluster);
        set_work(cluster, 2 * SECOND);
        cluster.advance(12).await;
        let committee = Committee::new(&cluster.genesis).unwrap();
        let ledger = cluster.nodes[0].ledger.lock().clone();
        for (index, pair) in ledger.windows(2).enumerate() {
            assert_eq!(pair[1].block.header.time_ms - pair[0].block.header.time_ms, 6000);
            assert_eq!(pair[0].block.body.transactions[0].signer, committee.leader(index as u64 + 3));
            assert!(committee.verify(&pair[0].block.header, pair[0].seal.as_ref().unwrap()));
            assert!(!committee.verify(&pair[1].block.header, pair[0].seal.as_ref().unwrap()));
        }
        assert_eq!(cluster.nodes[0].status().unwrap().connected.len(), 3);
    });
}

#[test]
fn a_seed_replays_exactly() {
    let replay = |seed| {
        run_started(seed, 4, async |cluster| {
            cluster.crash([1]).await;
            cluster.nodes[1].restore(&Backup::default());
            cluster.advance(10).await;
            cluster.start([1]);
            cluster.all_sign().await;
            (cluster.sim.fingerprint(), cluster.sim.votes())
        })
    };
    let first = replay(5);
    assert_eq!(first, replay(5));
    assert_ne!(first, replay(6));
}

#[test]
fn a_dead_leader_delays_one_block_by_at_most_3_seconds() {
    let works = [SECOND / 2, 3 * SECOND / 2, 2 * SECOND];
    for (work, is_frozen) in works.into_iter().flat_map(|work| [(work, false), (work, true)]) {
        run_started(2, 7, async |cluster| {
            spread_out(cluster);
            set_work(cluster, work);
            cluster.advance(2).await;
            cluster.turn_of(3).await;
            let height = cluster.nodes[0].height();
            match is_frozen {
                true => cluster.nodes[3].machine.set_paused(true),
                false => cluster.crash([3]).await,
            }
            cluster.advance(4).await;
            let delay = cluster.longest_interval(0, height) - BLOCK_TIME;
            println!("dead leader, frozen {is_frozen}, {work:?} of work: {delay:?} late");
            assert!(delay <= 3 * SECOND, "{delay:?}");

            // At its next turn it is known to be silent.
            let height = cluster.nodes[0].height();
            cluster.advance(8).await;
            assert!(cluster.longest_interval(0, height) < BLOCK_TIME + SECOND / 2);
        });
    }
}

#[test]
fn a_wrong_clock_costs_only_that_leaders_views() {
    for offset_ms in [30_000, -30_000, 2000, -2000] {
        run(3, 4, BLOCK_TIME, async |cluster| {
            cluster.nodes[2].machine.set_clock_offset_ms(offset_ms);
            set_work(cluster, SECOND / 2);
            cluster.start(0..4);
            cluster.advance(13).await;
            cluster.all_sign().await;
            let given_up =
                |index| cluster.votes_of(index).into_iter().filter(|vote| vote.choice == Choice::Nullify);
            let lost: Vec<_> = given_up(0).map(|vote| vote.view).filter(|view| *view > 2).collect();
            assert!(lost.iter().all(|view| view % 4 == 2), "clock {offset_ms} ms off, lost views {lost:?}");
            println!("clock {offset_ms} ms off: longest interval {:?}", cluster.longest_interval(0, 1));
        });
    }
}

#[test]
fn a_validator_whose_clock_was_years_off_at_its_start_still_connects() {
    for years in [-50, 50] {
        run(3, 4, BLOCK_TIME, async |cluster| {
            cluster.nodes[2].machine.set_clock_offset_ms(years * 365 * 24 * 3_600_000);
            cluster.start(0..4);
            cluster.nodes[2].machine.set_clock_offset_ms(0);
            cluster.advance(5).await;
            cluster.all_sign().await;
        });
    }
}

#[test]
fn deadlines_grow_until_slow_machines_meet_them() {
    for (seed, work_ms) in [1200, 1900, 2600, 3300, 4100, 5000].into_iter().enumerate() {
        run(seed as u64, 4, Duration::from_millis(200), async |cluster| {
            cluster.start(0..4 - seed % 2);
            cluster.advance(5).await;
            set_work(cluster, Duration::from_millis(work_ms));
            cluster.advance(6).await;
            set_work(cluster, Duration::ZERO);
            cluster.advance(5).await;
        });
    }
}

/// Nobody gathers a quorum to finalize or to skip, yet every block is notarized and built upon.
#[test]
fn deadlines_also_grow_when_half_the_validators_execute_too_late() {
    run(4, 7, Duration::from_millis(200), async |cluster| {
        cluster.start(0..7);
        cluster.advance(5).await;
        for node in &cluster.nodes[..4] {
            node.behaviour.lock().checking = 3 * SECOND;
        }
        cluster.advance(6).await;
    });
}

#[test]
fn a_spoiled_proposal_is_never_final() {
    let tampers: [Tamper; 4] = [
        |block| block.header.ledger_root.0[0] ^= 1,
        |block| block.header.parent.0[0] ^= 1,
        |block| block.header.height += 1,
        |block| block.body.transactions[0].expires += 1,
    ];
    run_started(5, 4, async |cluster| {
        cluster.turn_of(2).await;
        let height = cluster.height() as usize + 1;
        for tamper in tampers {
            cluster.nodes[1].behaviour.lock().tamper = Some(tamper);
            cluster.advance(4).await;
        }
        let liar = cluster.nodes[1].keys.identity.public();
        let ledger = cluster.nodes[0].ledger.lock();
        assert!(ledger[height..].iter().all(|entry| entry.block.body.transactions[0].signer != liar));
    });
}

#[test]
fn finality_resumes_within_3_blocks_of_a_healed_split() {
    for seed in 0..3 {
        run_started(seed, 4, async |cluster| {
            spread_out(cluster);
            cluster.sleep(2 * SECOND * seed as u32).await;
            cluster.partition(&[0, 1], &[2, 3]);
            cluster.sleep(SECOND).await;
            let height = cluster.height();
            cluster.sleep(60 * SECOND).await;
            assert_eq!(cluster.height(), height);
            cluster.sim.heal();
            let wait = cluster.advance(1).await;
            println!("healed split: final after {wait:?}");
            assert!(wait <= 3 * BLOCK_TIME);
        });
    }
}

#[test]
fn a_node_behind_its_peers_pruning_goes_on_from_a_raised_floor() {
    run_started(6, 4, async |cluster| {
        cluster.partition(&[3], &[0, 1, 2]);
        cluster.advance(30).await;
        cluster.sim.heal();
        cluster.all_sign().await;
        cluster.crash([0]).await;
        cluster.advance(5).await;
    });
}

#[test]
fn missed_blocks_are_repaired_only_once_the_node_has_time() {
    run_started(6, 4, async |cluster| {
        cluster.partition(&[3], &[0, 1, 2]);
        cluster.nodes[3].behaviour.lock().is_busy = true;
        cluster.advance(3).await;
        let held = cluster.nodes[3].ledger.lock().len();
        cluster.sim.heal();
        cluster.sim.host().sleep(BLOCK_TIME).await;
        assert_eq!(cluster.nodes[3].ledger.lock().len(), held);
        cluster.nodes[3].behaviour.lock().is_busy = false;
        cluster.sim.host().sleep(BLOCK_TIME).await;
        assert!(cluster.nodes[3].ledger.lock().len() >= held + 3);
    });
}

#[test]
fn either_store_may_be_older_than_the_other() {
    for (old_consensus, blocks) in [(false, 2), (false, 25), (true, 2), (true, 25)] {
        run_started(7, 4, async |cluster| {
            let old = cluster.nodes[1].backup();
            cluster.advance(blocks).await;
            cluster.crash([1]).await;
            let new = cluster.nodes[1].backup();
            cluster.nodes[1].restore(&match old_consensus {
                true => Backup { consensus: old.consensus, ..new },
                false => Backup { ledger: old.ledger, ..new },
            });
            cluster.start([1]);
            cluster.all_sign().await;
            cluster.crash([2]).await;
            cluster.advance(3).await;
            cluster.all_sign().await;
        });
    }
}

#[test]
fn consensus_storage_stops_growing() {
    run_started(8, 4, async |cluster| {
        cluster.nodes.iter().for_each(|node| node.behaviour.lock().body_bytes = 50_000);
        cluster.advance(20).await;
        let mut most = 0;
        for _ in 0..40 {
            cluster.advance(1).await;
            most = most.max(cluster.nodes[0].machine.disk_image().bytes());
        }
        println!("consensus storage: at most {} blocks' worth", most / 50_000);
        assert!(most < 30 * 50_000, "{most}");
    });
}

#[test]
fn a_failed_write_stops_the_node_and_no_other() {
    run_started(9, 4, async |cluster| {
        let machine = cluster.nodes[2].machine.clone();
        machine.set_disk_failing(true);
        assert!(cluster.until("it stops", || !machine.is_running()).await <= BLOCK_TIME + SECOND);
        cluster.advance(3).await;
        machine.set_disk_failing(false);
        cluster.start([2]);
        cluster.advance(1).await;
        cluster.all_sign().await;
    });
}

#[test]
fn a_stopped_voter_neither_votes_nor_applies() {
    run_started(10, 4, async |cluster| {
        cluster.sleep(SECOND).await;
        cluster.nodes[2].voter.lock().as_ref().unwrap().stop();
        let before = (cluster.votes_of(2), cluster.nodes[2].height());
        cluster.advance(5).await;
        assert_eq!((cluster.votes_of(2), cluster.nodes[2].height()), before);
        assert!(cluster.nodes[2].machine.is_running() && !cluster.nodes[2].is_signing());
    });
}

#[test]
fn twins_vote_twice_and_are_seen_to_but_cannot_fork_the_chain() {
    run(11, 4, BLOCK_TIME, async |cluster| {
        let twin = Node::new(cluster.sim.twin(&cluster.nodes[3].machine), cluster.nodes[3].keys.clone());
        cluster.nodes.push(twin);
        cluster.excused = vec![3];
        // Each twin comes back while the other is cut off. Then they share out the peers.
        cluster.start(0..4);
        cluster.advance(2).await;
        cluster.partition(&[3], &[0, 1, 2]);
        cluster.start([4]);
        cluster.until("the twin signs", || cluster.nodes[4].is_signing()).await;
        cluster.advance(2).await;
        cluster.sim.heal();
        cluster.partition(&[3], &[1, 2]);
        cluster.partition(&[4], &[0]);
        cluster.until("a double vote", || !cluster.sim.double_votes().is_empty()).await;
        cluster.sim.heal();
        cluster.advance(8).await;
        // Once the twin is gone, the chain can depend on that key again.
        cluster.crash([4]).await;
        cluster.sleep(SECOND).await;
        cluster.crash([0]).await;
        cluster.advance(3).await;
    });
}
