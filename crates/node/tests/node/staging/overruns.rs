//! Faults that could make a block pass the budget.

use super::{ALL, migrate, works};
use crate::cluster::{BLOCK_TIME, Cluster};
use std::time::Duration;
use stepwise_state::Disk;
use stepwise_types::Height;

/// The longest that node 3 has spent on one block, from this height on. Waiting for its stager counts.
async fn longest_block(cluster: &Cluster, from: Height) -> Duration {
    let end = cluster.height(0).unwrap() + 3;
    cluster.reach(end, ALL).await;
    works(cluster, 3, from..end).map(|work| work.total() + work.recovery).max().unwrap()
}

#[test]
fn a_validator_that_was_paused_for_under_three_blocks_keeps_its_budget() {
    migrate([100; 4], async |cluster, enactment| {
        let budget = cluster.genesis.params.budget();
        assert!(longest_block(cluster, enactment).await <= budget);
        // The pause falls between two blocks, so it is in no block's time.
        cluster.node(3).stored().await;
        cluster.sites[3].machine.set_paused(true);
        cluster.pass(BLOCK_TIME * 8 / 3).await;
        cluster.sites[3].machine.set_paused(false);
        let longest = longest_block(cluster, enactment).await;
        assert!(longest <= budget, "{longest:?} of {budget:?}");
    });
}

#[test]
fn a_validator_whose_staged_files_are_touched_just_before_a_block_keeps_its_budget() {
    migrate([100; 4], async |cluster, enactment| {
        let (budget, disk) = (cluster.genesis.params.budget(), &cluster.sites[3].folders.state);
        assert!(longest_block(cluster, enactment).await <= budget);
        // A leader mends its own draft, so one of the two blocks may not show it.
        for _ in 0..2 {
            cluster.reach(cluster.height(3).unwrap() + 1, &[3]).await;
            // By now it has adopted and reported the next block's steps.
            cluster.pass(BLOCK_TIME * 5 / 6).await;
            for name in disk.list().unwrap().iter().filter(|name| name.ends_with(".segment")) {
                let (file, mut first) = (disk.open(name).unwrap(), [0]);
                if file.read_at(0, &mut first).is_ok() {
                    file.write_at(0, &first).unwrap();
                }
            }
        }
        let longest = longest_block(cluster, enactment).await;
        assert!(longest <= budget, "{longest:?} of {budget:?}");
    });
}
