//! No more validators get leave to stop than the chain can spare.

use futures::future::join_all;
use std::time::Duration;
use stepwise_chain::{Request, Response};
use stepwise_sim::cluster::{BLOCK_TIME, Cluster, simulate, simulate_on, simulate_with};
use stepwise_types::{
    Protocol, RosterChange, SecretKey, api::LEAVE_SECONDS, governance::Action, limits::ROLL_CALL_BLOCKS,
};

async fn may_stop(cluster: &Cluster, index: usize) -> bool {
    cluster.node(index).ask_leave().await.may_stop
}

async fn all_are_heard(cluster: &Cluster) {
    let count = cluster.sites.len();
    let hears_all = |index| cluster.node(index).health().voters.len() == count - 1;
    cluster.until("heard all", || (0..count).all(hears_all)).await;
}

#[test]
fn a_leave_holds_until_it_runs_out_or_the_validator_is_back() {
    simulate(1, async |cluster| {
        all_are_heard(cluster).await;
        assert!(may_stop(cluster, 0).await && !may_stop(cluster, 1).await && may_stop(cluster, 0).await);
        cluster.pass(Duration::from_secs(LEAVE_SECONDS)).await;
        assert!(!may_stop(cluster, 1).await);
        cluster.pass(Duration::from_secs(10)).await;
        assert!(may_stop(cluster, 2).await);
        cluster.crash(2).await;
        cluster.start(2).await;
        cluster.all_vote(&[0, 1, 2, 3]).await;
        all_are_heard(cluster).await;
        assert!(may_stop(cluster, 1).await);
    });
}

#[test]
fn of_seven_that_ask_at_about_the_same_time_at_most_two_may_stop() {
    for (seed, apart_ms) in [(2, 0), (3, 5), (4, 30), (5, 1000)] {
        simulate_with(7, seed, async |cluster| {
            all_are_heard(cluster).await;
            let ask = async |index: usize| {
                cluster.host().sleep(Duration::from_millis(apart_ms * index as u64)).await;
                may_stop(cluster, index).await
            };
            let granted = join_all((0..7).map(ask)).await.into_iter().filter(|&yes| yes).count();
            assert!(granted <= 2 && (apart_ms < 1000 || granted == 2), "{granted}, {apart_ms} ms apart");
        });
    }
}

#[test]
fn a_validator_that_has_just_fallen_silent_with_its_links_up_is_not_counted_on() {
    simulate(6, async |cluster| {
        all_are_heard(cluster).await;
        let machines = Vec::from_iter(cluster.sites.iter().map(|site| site.machine.clone()));
        cluster.sim.partition(&machines[..3], &machines[3..]);
        assert_eq!(cluster.node(0).health().voters.len(), 3);
        assert!(!may_stop(cluster, 0).await);
    });
}

#[test]
fn a_validator_that_has_just_stopped_applying_blocks_is_not_counted_on() {
    simulate(16, async |cluster| {
        all_are_heard(cluster).await;
        cluster.node(3).model_costs(|_| 100 * BLOCK_TIME);
        cluster.pass(BLOCK_TIME).await;
        assert!(cluster.node(0).standing().may_stop, "it still votes and answers");
        assert!(!may_stop(cluster, 0).await);
    });
}

#[test]
fn the_others_show_a_no_as_soon_as_one_has_leave() {
    simulate(17, async |cluster| {
        cluster.until("a yes", || (0..4).all(|index| cluster.node(index).standing().may_stop)).await;
        assert!(may_stop(cluster, 3).await);
        cluster.pass(Duration::from_millis(500)).await;
        assert!((0..3).all(|index| !cluster.node(index).standing().may_stop));
    });
}

#[test]
fn a_validator_that_stands_down_says_so_at_once_and_its_peers_stop_counting_it() {
    simulate(7, async |cluster| {
        all_are_heard(cluster).await;
        cluster.node(3).stand_down("consensus failed".to_owned());
        for _ in 0..3 {
            assert!(!cluster.node(3).health().voting && cluster.height(3).is_none());
            assert!(!may_stop(cluster, 0).await);
            cluster.pass(BLOCK_TIME / 2).await;
            assert_eq!(cluster.node(0).health().voters.len(), 2);
        }
    });
}

#[test]
fn two_validators_that_cannot_reach_each_other_leave_no_margin() {
    simulate(8, async |cluster| {
        all_are_heard(cluster).await;
        assert_eq!(cluster.node(0).staying().await.voters.len(), 3);
        let machines = Vec::from_iter(cluster.sites.iter().map(|site| site.machine.clone()));
        cluster.sim.partition(&machines[1..2], &machines[2..3]);
        cluster.until("cut", || [1, 2].iter().all(|&index| cluster.node(index).health().peers == 2)).await;
        cluster.until("heard all", || cluster.node(0).health().voters.len() == 3).await;
        assert!(!may_stop(cluster, 0).await);
    });
}

#[test]
fn leave_before_a_change_of_roster_spares_a_quorum_of_the_next_one() {
    simulate_with(7, 9, async |cluster| {
        all_are_heard(cluster).await;
        let last = cluster.schedule(0, &[], &[6]).await;
        cluster.reach(last - 6, &[0, 1, 2]).await;
        assert!(may_stop(cluster, 1).await);
        let refusal = cluster.node(2).ask_leave().await;
        assert!(!refusal.may_stop && refusal.reason.unwrap().contains("4 of 6"));
        assert!(may_stop(cluster, 6).await);
        cluster.crash_all(&[1, 6]).await;
        cluster.all_vote(&[0, 2, 3, 4, 5]).await;
        cluster.reach(last + 2, &[0]).await;
        assert_eq!(cluster.node(0).health().epoch.number, 1);
    });
}

#[test]
fn a_newcomer_counts_in_the_next_roster_and_takes_its_turn() {
    for (first, second) in [(4, 1), (1, 4)] {
        simulate(10, async |cluster| {
            let new = cluster.newcomers(1, &[0, 1, 2, 3]).await;
            let last = cluster.schedule(0, &new, &[3]).await;
            cluster.reach(last - 5, &[0, 1]).await;
            assert!(may_stop(cluster, first).await && !may_stop(cluster, second).await);
        });
    }
}

#[test]
fn a_change_of_roster_does_not_count_on_those_who_got_leave_before_its_motion() {
    simulate_with(7, 11, async |cluster| {
        all_are_heard(cluster).await;
        assert!(may_stop(cluster, 1).await && may_stop(cluster, 2).await);
        let last = cluster.schedule(0, &[], &[6]).await;
        cluster.reach(last - 1, &[0]).await;
        cluster.crash_all(&[1, 2]).await;
        cluster.reach(last + 3, &[0]).await;
    });
}

#[test]
fn a_validator_that_a_protocol_leaves_behind_is_not_counted_on() {
    for is_asked_first in [false, true] {
        simulate_on(Protocol::numbered(2).unwrap(), 4, 12, async |cluster| {
            cluster.seem_older(&[3]).await;
            cluster.all_vote(&[0, 1, 2, 3]).await;
            all_are_heard(cluster).await;
            assert!(!is_asked_first || may_stop(cluster, 1).await);
            cluster.schedule_protocol(cluster.held(0) + 12, true).await;
            cluster.reach(cluster.held(0) + 3, &[0, 1]).await;
            let change = cluster.node(0).serving().unwrap().system().protocols.change.clone().unwrap();
            assert_eq!(change.reports.is_ready(&cluster.node(1).health().identity.unwrap()), !is_asked_first);
            assert!(!may_stop(cluster, 1).await && may_stop(cluster, 3).await != is_asked_first);
        });
    }
}

#[test]
fn a_roster_and_a_protocol_that_leaves_one_behind_do_not_together_count_on_one_that_has_leave() {
    for is_roster_first in [true, false] {
        let old = Protocol::numbered(2).unwrap();
        simulate_on(old, 7, 14, async |cluster| {
            cluster.seem_older(&[5]).await;
            cluster.all_vote(&[0, 1, 2, 3, 4, 5, 6]).await;
            all_are_heard(cluster).await;
            let mut last = cluster.held(0) + 24;
            if is_roster_first {
                last = cluster.schedule(0, &[], &[6]).await;
            } else {
                cluster.schedule_protocol(last + 1, true).await;
            }
            cluster.reach(cluster.held(0) + 3, &[0, 1]).await;
            assert!(may_stop(cluster, 1).await);
            if is_roster_first {
                cluster.schedule_protocol(last + 1, true).await;
            } else {
                last = last.max(cluster.schedule(0, &[], &[6]).await);
            }
            cluster.reach(last + 2, &[0]).await;
            let state = cluster.node(0).serving().unwrap();
            let (epoch, protocol) = (state.epoch().number, state.system().protocols.current);
            assert_eq!((epoch, protocol), if is_roster_first { (1, old) } else { (0, Protocol::newest()) });
        });
    }
}

#[test]
fn under_protocol_2_leave_long_before_a_change_of_roster_is_not_held_against_it() {
    simulate_on(Protocol::numbered(2).unwrap(), 4, 15, async |cluster| {
        all_are_heard(cluster).await;
        let add_operators = vec![SecretKey::from_seed([99; 32]).public()];
        let height = cluster.held(0) + ROLL_CALL_BLOCKS + 20;
        cluster.decide(Action::Roster(RosterChange { height, add_operators, ..Default::default() })).await;
        assert!(may_stop(cluster, 1).await);
        cluster.reach(cluster.held(0) + 6, &[0]).await;
        let change = cluster.node(0).serving().unwrap().system().pending_roster().unwrap().clone();
        assert_eq!(change.reports.values().flatten().next(), None);
    });
}

#[test]
fn one_that_has_left_may_stop_once_the_new_roster_has_made_a_block() {
    simulate(13, async |cluster| {
        let new = cluster.newcomers(2, &[0, 1, 2, 3]).await;
        cluster.pass(2 * BLOCK_TIME).await;
        assert!(may_stop(cluster, 5).await, "it never had a seat");
        cluster.crash(5).await;
        let last = cluster.schedule(0, &new[..1], &[3]).await;
        cluster.lock_in(0, last).await;
        cluster.crash_all(&[0, 4]).await;
        cluster.until("ended", || cluster.held(3) == last).await;
        cluster.pass(3 * BLOCK_TIME).await;
        assert!(cluster.node(3).lacks_seat() && !may_stop(cluster, 3).await);
        cluster.start_all(&[0, 4]).await;
        for later in [3, 30] {
            cluster.reach(last + later, &[0]).await;
            assert!(may_stop(cluster, 3).await && !cluster.node(4).lacks_seat());
        }
    });
}

/// Each of two rounds waits five blocks for a peer that has just stopped applying them.
#[test]
fn a_validator_counts_as_leaving_for_as_long_as_it_asks() {
    simulate_with(7, 18, async |cluster| {
        let block_time = Duration::from_secs(60);
        crate::block_times::change(cluster, block_time.as_millis() as u64).await;
        cluster.node(6).model_costs(move |_| 100 * block_time);
        cluster.pass(block_time).await;
        let watch = async {
            for second in 0.. {
                cluster.pass(Duration::from_secs(1)).await;
                if second == 240 {
                    cluster.node(5).model_costs(move |_| 100 * block_time);
                }
                let answer = cluster.node(0).answer(Request::Stays).await;
                assert!(
                    matches!(answer, Response::Stays(links) if links.is_empty()),
                    "it stays after {second} s"
                );
            }
        };
        let began = cluster.host().elapsed();
        futures::future::select(Box::pin(may_stop(cluster, 0)), Box::pin(watch)).await;
        assert!(cluster.host().elapsed() > began + 10 * block_time, "a round ended early");
    });
}
