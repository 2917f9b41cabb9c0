//! Validators that are out of sight, and hold a mark or a seal that the running ones lack.

use crate::recoveries::{ALL, apply};
use std::sync::Arc;
use stepwise_consensus::hooks::rewrite_sent;
use stepwise_sim::cluster::{BLOCK_TIME, Cluster, Folders, LastWitness, keys_of, simulate, simulate_with};
use stepwise_timekeeper::RETURN_BLOCKS;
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
fn homes_left_behind_by_a_move_and_a_recovery_seal_no_rival_block() {
    recover_elsewhere(0);
}

/// It takes a quorum's false words, which limit B of the safety argument assumes away.
#[test]
fn false_words_of_less_than_a_quorum_that_the_old_witnesses_are_gone_fork_nothing() {
    recover_elsewhere(2);
}

/// Recovers the chain on new machines, and then starts the old ones. So many of those are not released.
fn recover_elsewhere(false_words: usize) {
    simulate(1, async |cluster| {
        let moved = [4, 5, 6, 7];
        for (old, new) in moved.into_iter().enumerate() {
            cluster.kill(old).await;
            let mut site = cluster.new_site(cluster.sim.machine(), keys_of(old), Folders::default());
            site.restore(&cluster.back_up(old));
            site.settings.is_unattended = true;
            cluster.sites.push(site);
            cluster.lose_mark(new);
        }
        let peers = cluster.addresses(moved);
        moved.iter().for_each(|&index| cluster.sites[index].settings.peers = peers.clone());
        cluster.start_all(&moved).await;
        apply(cluster, &cluster.draft(&moved).await, &moved).await;
        let votes = cluster.sim.votes().len();
        assert_eq!(lowest_served(cluster, &moved).await, None);
        assert_eq!(cluster.sim.votes().len(), votes, "a validator voted beside its earlier mark");
        for (old, new) in moved.into_iter().enumerate() {
            let is_released = old >= false_words;
            let [old, new] = [old, new].map(|index| cluster.console(&cluster.sites[index]));
            if is_released {
                let receipt = old.release(LastWitness::Unknown).await.unwrap().unwrap();
                new.release(LastWitness::Receipt(&receipt)).await.unwrap();
            } else {
                new.release(LastWitness::Gone).await.unwrap();
            }
        }
        cluster.all_vote(&moved).await;
        cluster.traffic(3, &moved).await;
        let height = cluster.height(moved[0]).unwrap();

        cluster.start_all(ALL).await;
        cluster.pass(30 * BLOCK_TIME).await;
        let block = |index| cluster.node(index).history().unwrap().header(height).unwrap();
        let sealed = block(moved[0]).unwrap();
        assert!(
            ALL.iter().filter_map(|&index| block(index)).all(|header| header == sealed),
            "homes left behind sealed another block at the final height {height}"
        );
    });
}

#[test]
fn restarted_validators_serve_nothing_older_than_an_absent_ones_last_seal() {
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
        assert!(lowest >= height, "{lowest} was served after {height}");
    });
}

/// The cause of K151's late return. With two faults among five, no quorum says how far the chain is.
#[test]
fn a_validator_at_the_tip_serves_soon_after_a_quorum_can_confirm_it_and_no_sooner() {
    simulate_with(5, 4, async |cluster| {
        cluster.kill(0).await;
        cluster.sites[0].tamper =
            Some(Arc::new(|_, links| rewrite_sent(&mut links.sync, |_| Default::default())));
        cluster.start(0).await;
        cluster.sites[4].machine.set_paused(true);
        cluster.kill(3).await;
        cluster.start(3).await;
        assert_eq!(lowest_served(cluster, &[3]).await, None);
        cluster.sites[4].machine.set_paused(false);
        let resumed = cluster.host().elapsed();
        cluster.reach(0, &[3]).await;
        assert!(cluster.host().elapsed() - resumed < RETURN_BLOCKS * BLOCK_TIME);
    });
}
