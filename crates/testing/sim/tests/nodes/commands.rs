//! `node vouch` and `node release`, with moves, clones and commands that are killed.

use crate::recoveries::ALL;
use std::time::Duration;
use stepwise_sim::cluster::{BLOCK_TIME, Cluster, Console, Folders, LastWitness, keys_of, simulate};

fn console(cluster: &Cluster, index: usize) -> Console {
    cluster.console(&cluster.sites[index])
}

#[test]
fn a_vouch_that_is_killed_at_any_point_leaves_nothing_for_a_backup() {
    simulate(1, async |cluster| {
        let (old, mut words_left) = (cluster.back_up(0), 0);
        cluster.reach(cluster.held(0) + 3, ALL).await;
        cluster.crash_all(ALL).await;
        let latest = cluster.back_up(0);
        for millis in 0..16 {
            cluster.put_back(0, &latest);
            // The rounds add up to a long outage, and no other clock runs.
            cluster.accept_clocks(&[0], 0);
            cluster.start(0).await;
            let console = console(cluster, 0);
            cluster.host().timeout(Duration::from_millis(millis), console.vouch(LastWitness::Unknown)).await;
            cluster.crash(0).await;
            words_left += usize::from(cluster.sites[0].witness().get().is_some_and(|mark| mark.is_vouched));
            cluster.sites[0].restore(&old);
            cluster.start(0).await;
            cluster.pass(20 * BLOCK_TIME).await;
            assert!(!cluster.sites[0].has_mark(), "a backup took a word that was cut after {millis} ms");
            cluster.crash(0).await;
        }
        assert!((1..16).contains(&words_left), "{words_left}");
    });
}

#[test]
fn a_moved_home_needs_the_receipt_that_only_its_last_machine_gives() {
    simulate(2, async |cluster| {
        cluster.use_local_witnesses(ALL).await;
        cluster.all_vote(ALL).await;
        cluster.kill(0).await;
        cluster.crash_all(&ALL[1..]).await;
        let [moved, clone] = [4, 5];
        for index in [moved, clone] {
            cluster.sites.push(cluster.new_site(cluster.sim.machine(), keys_of(0), Folders::default()));
            let image = cluster.back_up(0);
            cluster.sites[index].remote_witness = None;
            cluster.sites[index].restore(&image);
        }
        cluster.sites[clone].fingerprint = cluster.sites[0].fingerprint;
        for (index, reason) in [(moved, "on another machine"), (clone, "nothing was erased")] {
            let refusal = console(cluster, index).release(LastWitness::Unknown).await.unwrap_err();
            assert!(refusal.to_string().contains(reason) && cluster.sites[0].has_mark(), "{refusal}");
        }
        cluster.start(moved).await;
        for last in [LastWitness::Unknown, LastWitness::Receipt("0123456789abcdef")] {
            assert!(console(cluster, moved).vouch(last).await.unwrap_err().to_string().contains("receipt"));
        }
        let receipt = console(cluster, 0).release(LastWitness::Unknown).await.unwrap().unwrap();
        console(cluster, moved).vouch(LastWitness::Receipt(&receipt)).await.unwrap();
        assert!(cluster.sites[moved].has_mark() && !cluster.sites[0].has_mark());
    });
}
