//! What may make a home an original: neither old blocks, nor the word of 0.5.0.

use crate::cluster::{BLOCK_TIME, Cluster, Marks, simulate};
use stepwise_consensus::{Ending, Provenance};

const FOUNDERS: &[usize] = &[0, 1, 2, 3];

/// Newcomers whose homes were joined from copied keys. They are switched off.
async fn copied_newcomers(cluster: &mut Cluster, count: usize, is_answered: bool) -> Vec<usize> {
    let new = cluster.newcomers(count, FOUNDERS).await;
    cluster.crash_all(&new).await;
    for &index in &new {
        cluster.sites[index].marks = Some(Marks::new(Provenance::Unmarked, 0));
        cluster.sites[index].settings.hears_no_assurance = !is_answered;
    }
    new
}

fn is_original(cluster: &Cluster, index: usize) -> bool {
    cluster.sites[index].marks.as_ref().unwrap().provenance() == Provenance::Original
}

#[test]
fn old_blocks_from_a_late_peer_make_no_original_of_a_remade_newcomer() {
    for count in [1, 2] {
        simulate(count as u64, async |cluster| {
            cluster.mark(FOUNDERS).await;
            let new = copied_newcomers(cluster, count, true).await;
            let last = cluster.schedule_in(40, 0, &new, &[3, 0][..count]).await;
            cluster.reach(cluster.held(0) + 2, FOUNDERS).await;
            let backups = [1, 2].map(|index| (index, cluster.back_up(index)));
            cluster.reach(cluster.held(0) + 4, FOUNDERS).await;
            cluster.crash(0).await;
            cluster.start_all(&new).await;
            cluster.until("ended", || cluster.held(3) >= last).await;
            cluster.crash(3).await;
            let lost = [&[1, 2], &new[..]].concat();
            cluster.reach(last + 4, &lost).await;
            cluster.crash_all(&lost).await;

            backups.iter().for_each(|(index, backup)| cluster.put_back(*index, backup, Provenance::Copy));
            new.iter().for_each(|&index| cluster.remake(index, FOUNDERS));
            for late in [&lost[..], &[0], &[3]] {
                cluster.start_all(late).await;
                cluster.pass(4 * BLOCK_TIME).await;
            }
            cluster.pass(30 * BLOCK_TIME).await;
            assert!(new.iter().all(|&index| !is_original(cluster, index)));
            assert!(lost.iter().all(|&index| cluster.held(index) == last), "the epoch began again");
            assert!(cluster.draft(&[FOUNDERS, &new].concat()).await.loss().is_some());
        });
    }
}

#[test]
fn newcomers_from_copied_keys_replace_every_validator() {
    simulate(3, async |cluster| {
        let new = copied_newcomers(cluster, 4, true).await;
        cluster.start_all(&new).await;
        cluster.change(&new, &new, FOUNDERS).await;
    });
}

#[test]
fn newcomers_that_nobody_answers_join_if_they_are_originals_or_enough_validators_stay() {
    for (count, provenance) in [(1, Provenance::Unmarked), (4, Provenance::Original)] {
        simulate(4, async |cluster| {
            let new = copied_newcomers(cluster, count, false).await;
            new.iter().for_each(|&index| cluster.sites[index].marks = Some(Marks::new(provenance, 0)));
            cluster.start_all(&new).await;
            let next = [&FOUNDERS[count..], &new].concat();
            cluster.change(&next, &new, &FOUNDERS[..count]).await;
            cluster.all_vote(&next).await;
        });
    }
}

#[test]
fn a_change_lapses_if_the_next_roster_would_have_too_few_originals() {
    for count in [2, 3] {
        simulate(5, async |cluster| {
            let new = copied_newcomers(cluster, count, false).await;
            cluster.start_all(&new).await;
            let last = cluster.schedule(0, &new, &FOUNDERS[4 - count..]).await;
            cluster.reach(last + 3, FOUNDERS).await;
            assert_eq!(cluster.node(0).serving().unwrap().epoch().number, 0);
        });
    }
}

/// Stops all, and puts these back from older backups with marks that 0.5.0 made at this time, or else after the
/// restore. The others are made again. It gives the height that was final.
async fn restore_under_0_5_0(cluster: &mut Cluster, restored: &[usize], marked: Option<u64>) -> u64 {
    cluster.all_vote(FOUNDERS).await;
    cluster.crash_all(FOUNDERS).await;
    let backups = Vec::from_iter(restored.iter().map(|&index| (index, cluster.back_up(index))));
    cluster.start_all(FOUNDERS).await;
    let height = cluster.held(0) + 10;
    cluster.reach(height, FOUNDERS).await;
    cluster.crash_all(FOUNDERS).await;
    FOUNDERS.iter().for_each(|&index| cluster.remake(index, FOUNDERS));
    let marked = marked.unwrap_or(cluster.host().now_ms());
    for (index, backup) in &backups {
        cluster.put_back(*index, backup, Provenance::Original);
        *cluster.sites[*index].marks.as_ref().unwrap().inherited_since.lock() = Some(marked);
    }
    cluster.start_all(FOUNDERS).await;
    cluster.pass(30 * BLOCK_TIME).await;
    height
}

#[test]
fn marks_of_0_5_0_never_show_that_nothing_is_lost() {
    simulate(6, async |cluster| {
        restore_under_0_5_0(cluster, &[0, 1], Some(0)).await;
        assert!(cluster.draft(FOUNDERS).await.loss().is_some());
        let words = cluster.testimonies(FOUNDERS).await.unwrap();
        assert!(
            Ending::of(&words).unwrap().doubts.iter().any(|doubt| doubt.contains("2 homes last voted under"))
        );
    });
}

#[test]
fn backups_that_0_5_0_marked_after_their_last_block_do_not_restart_the_chain() {
    simulate(7, async |cluster| {
        let height = restore_under_0_5_0(cluster, &[0, 1, 2], None).await;
        assert!(
            FOUNDERS.iter().all(|&index| cluster.held(index) < height && cluster.height(index).is_none())
        );
    });
}

#[test]
fn originals_that_0_5_0_marked_go_on_without_one_of_them_and_earn_new_marks() {
    simulate(8, async |cluster| {
        cluster.mark(FOUNDERS).await;
        cluster.all_vote(FOUNDERS).await;
        cluster.crash_all(FOUNDERS).await;
        cluster.sites.iter().for_each(|site| *site.marks.as_ref().unwrap().inherited_since.lock() = Some(0));
        cluster.start_all(&[0, 1, 2]).await;
        cluster.reach(cluster.held(0) + 10, &[0, 1, 2]).await;
        assert!(!cluster.node(0).testify().await.unwrap().is_inherited);
    });
}

#[test]
#[should_panic(expected = "known issue: backups put over homes of 0.5.0")]
fn known_issue_backups_that_0_5_0_started_in_place_of_a_quorum_fork_the_chain() {
    simulate(9, async |cluster| {
        let height = restore_under_0_5_0(cluster, &[0, 1, 2], Some(0)).await;
        assert!(cluster.held(0) < height, "known issue: backups put over homes of 0.5.0");
    });
}
