//! Forks and stale reads that marks do not prevent. Each test ends by demanding the right behaviour, and fails there.

use crate::recoveries::{ALL, apply};
use stepwise_sim::cluster::{BLOCK_TIME, Cluster, Folders, Site, keys_of, simulate};
use stepwise_types::Height;

/// The lowest height that any of these nodes serves in the next 20 block times.
async fn lowest_served(cluster: &Cluster, nodes: &[usize]) -> Option<Height> {
    let mut served = Vec::new();
    for _ in 0..800 {
        cluster.pass(BLOCK_TIME / 40).await;
        served.extend(nodes.iter().filter_map(|&index| cluster.height(index)));
    }
    served.into_iter().min()
}

#[test]
#[should_panic(expected = "known issue: homes left behind")]
fn known_issue_homes_left_behind_by_a_move_and_a_recovery_seal_no_rival_block() {
    simulate(1, async |cluster| {
        let moved = [4, 5, 6, 7];
        for (old, new) in moved.into_iter().enumerate() {
            cluster.kill(old).await;
            let mut site = Site::new(cluster.sim.machine(), keys_of(old), Folders::default());
            site.restore(&cluster.back_up(old));
            cluster.sites.push(site);
            // Its mark stays in the old witness, of which the moved home knows nothing.
            cluster.lose_mark(new);
        }
        let peers = cluster.addresses(moved);
        moved.iter().for_each(|&index| cluster.sites[index].settings.peers = peers.clone());
        cluster.start_all(&moved).await;
        apply(cluster, &cluster.draft(&moved).await, &moved).await;
        cluster.all_vote(&moved).await;
        cluster.traffic(3, &moved).await;
        let height = cluster.height(moved[0]).unwrap();

        cluster.start_all(ALL).await;
        cluster.pass(30 * BLOCK_TIME).await;
        let block = |index| cluster.node(index).history().unwrap().header(height).unwrap();
        let sealed = block(moved[0]).unwrap();
        assert!(
            ALL.iter().filter_map(|&index| block(index)).all(|header| header == sealed),
            "known issue: homes left behind sealed another block at the final height {height}"
        );
    });
}

#[test]
#[should_panic(expected = "known issue: absent seal")]
fn known_issue_restarted_validators_serve_nothing_older_than_an_absent_ones_last_seal() {
    simulate(3, async |cluster| {
        let restarted = &ALL[1..];
        cluster.all_vote(ALL).await;
        cluster.reach(cluster.held(0) + 1, ALL).await;
        cluster.pass(BLOCK_TIME / 3).await;
        cluster.crash_after_voting(restarted).await;
        cluster.pass(BLOCK_TIME / 3).await;
        let height = cluster.height(0).unwrap();
        cluster.crash(0).await;
        cluster.pass(10 * BLOCK_TIME).await;

        cluster.start_all(restarted).await;
        let lowest = lowest_served(cluster, restarted).await.expect("a quorum with marks resumes");
        assert!(lowest >= height, "known issue: absent seal: {lowest} was served after {height}");
    });
}

#[test]
#[should_panic(expected = "known issue: unmarked votes")]
fn known_issue_validators_restored_after_a_step_back_to_0_6_0_serve_nothing_old() {
    simulate(1, async |cluster| {
        cluster.all_vote(ALL).await;
        cluster.kill(2).await;
        let backups = [0, 1].map(|index| cluster.back_up(index));
        let height = cluster.held(3) + 5;
        cluster.reach(height, &[0, 1, 3]).await;
        cluster.kill(3).await;
        for (index, backup) in backups.iter().enumerate() {
            cluster.kill(index).await;
            // 0.6.0 writes to no witness, so the mark is still what it was at the step back.
            cluster.return_to(index, backup);
        }

        cluster.start_all(&ALL[..3]).await;
        let lowest = lowest_served(cluster, &[0, 1]).await;
        assert!(
            lowest.is_none_or(|lowest| lowest >= height),
            "known issue: unmarked votes: {lowest:?} was served after {height}"
        );
    });
}
