//! A running chain changes its block time.

use std::time::Duration;
use stepwise_sim::cluster::{Cluster, simulate_on};
use stepwise_types::{BlockTimeChange, Height, Protocol, governance::Action};

const ALL: [usize; 4] = [0, 1, 2, 3];

/// Gives the first block of the new time, once node 0 has it.
pub async fn change(cluster: &Cluster, block_time_ms: u64) -> Height {
    let state = cluster.node(0).serving().unwrap();
    let height = state.height() + state.notice_blocks(false) + 4;
    cluster.decide(Action::BlockTime(BlockTimeChange { block_time_ms, height })).await;
    cluster.reach(height, &[0]).await;
    height
}

fn gap_before(cluster: &Cluster, height: Height) -> u64 {
    let time = |height| cluster.node(0).history().unwrap().header(height).unwrap().unwrap().time_ms;
    time(height) - time(height - 1)
}

/// The views that brought no block, as of the next commit.
async fn lost_views(cluster: &Cluster) -> u64 {
    cluster.reach(cluster.held(0) + 1, &[0]).await;
    cluster.node(0).health().view - cluster.held(0)
}

#[test]
fn blocks_become_much_longer_and_much_shorter_at_their_heights_and_no_view_is_lost() {
    simulate_on(Protocol::newest(), 4, 1, async |cluster| {
        cluster.traffic(3, &ALL).await;
        let (lost, mut before) = (lost_views(cluster).await, 2000);
        for after in [20_000, 250, 6000] {
            let height = change(cluster, after).await;
            cluster.traffic(8, &ALL).await;
            for at in height - 3..height + 8 {
                let (gap, least) = (gap_before(cluster, at), if at < height { before } else { after });
                assert!(
                    (least..least + 100).contains(&gap),
                    "{gap} ms before block {at}, with a change at {height}"
                );
            }
            before = after;
        }
        assert_eq!(lost_views(cluster).await, lost);
        cluster.settle(&ALL).await;
    });
}

#[test]
fn a_validator_that_missed_a_change_goes_by_it_and_so_do_all_after_a_restart() {
    simulate_on(Protocol::newest(), 4, 2, async |cluster| {
        cluster.crash(3).await;
        change(cluster, 12_000).await;
        cluster.start(3).await;
        cluster.all_vote(&ALL).await;
        cluster.crash_all(&ALL).await;
        cluster.start_all(&ALL).await;
        cluster.all_vote(&ALL).await;
        let lost = lost_views(cluster).await;
        cluster.pass(Duration::from_secs(100)).await;
        assert_eq!(lost_views(cluster).await, lost);
        assert_eq!(gap_before(cluster, cluster.held(0)) / 100, 120);
    });
}

#[test]
fn a_leader_that_takes_over_from_a_silent_one_holds_every_waiting_payment() {
    simulate_on(Protocol::newest(), 4, 3, async |cluster| {
        let first = change(cluster, 6000).await + 1;
        for height in first..first + 4 {
            cluster.pass(Duration::from_secs(3)).await;
            cluster.sites[3].machine.set_paused(true);
            for index in 0..3 {
                cluster.pay(index).await;
            }
            cluster.reach(height, &[0]).await;
            cluster.sites[3].machine.set_paused(false);
            let receipts = cluster.node(0).history().unwrap().receipts(height).unwrap().unwrap();
            assert_eq!(receipts.len(), 3, "block {height}");
        }
        assert!((first..first + 4).any(|height| gap_before(cluster, height) > 6500));
        cluster.settle(&ALL).await;
    });
}

#[test]
fn nodes_serve_without_a_break_after_blocks_get_shorter_or_longer() {
    for (before, after) in [(20_000, 1000), (1000, 20_000)] {
        simulate_on(Protocol::newest(), 4, 3, async |cluster| {
            change(cluster, before).await;
            cluster.crash(3).await;
            cluster.start(3).await;
            cluster.all_vote(&ALL).await;
            let height = change(cluster, after).await;
            cluster.reach(height + 1, &ALL).await;
            for second in 0..120 {
                cluster.pass(Duration::from_secs(1)).await;
                let refusals = ALL.map(|index| cluster.node(index).serving().err());
                assert!(refusals.iter().all(Option::is_none), "after {second} s: {refusals:?}");
            }
        });
    }
}
