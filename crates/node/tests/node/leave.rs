//! No more validators get leave to stop than the chain can spare.

use crate::cluster::{BLOCK_TIME, Cluster, simulate, simulate_with};
use futures::future::join_all;
use std::time::Duration;
use stepwise_types::{api::LEAVE_SECONDS, quorum};

async fn may_stop(cluster: &Cluster, index: usize) -> bool {
    cluster.node(index).ask_leave().await.len() >= quorum(cluster.sites.len())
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
        assert_eq!(cluster.node(0).staying().await.len(), 3);
        let machines = Vec::from_iter(cluster.sites.iter().map(|site| site.machine.clone()));
        cluster.sim.partition(&machines[1..2], &machines[2..3]);
        cluster.until("cut", || [1, 2].iter().all(|&index| cluster.node(index).health().peers == 2)).await;
        cluster.until("heard all", || cluster.node(0).health().voters.len() == 3).await;
        assert!(!may_stop(cluster, 0).await);
    });
}
