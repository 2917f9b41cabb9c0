//! What may make a home an original: neither old blocks, nor the word of 0.5.0.

use stepwise_chain::{Data, Storage};
use stepwise_consensus::{Birthmarks, Ending, Provenance};
use stepwise_sim::cluster::{BLOCK_TIME, Cluster, Folders, Marks, genesis_folder, simulate, simulate_with};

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

/// The same among validators that run 0.5.0, with an operator's word. They run.
async fn vouched_newcomers(cluster: &mut Cluster, count: usize) -> Vec<usize> {
    let new = copied_newcomers(cluster, count, false).await;
    new.iter().for_each(|&index| cluster.sites[index].marks = Some(Marks::new(Provenance::Original, 0)));
    cluster.start_all(&new).await;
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
fn newcomers_that_nobody_answers_join_if_they_are_originals() {
    for count in [1, 4] {
        simulate(4, async |cluster| {
            let new = vouched_newcomers(cluster, count).await;
            let next = [&FOUNDERS[count..], &new].concat();
            cluster.change(&next, &new, &FOUNDERS[..count]).await;
            cluster.all_vote(&next).await;
        });
    }
}

#[test]
fn a_newcomer_that_nobody_answers_and_that_misses_the_handover_stands_in_for_one_that_stops() {
    simulate(4, async |cluster| {
        let new = vouched_newcomers(cluster, 1).await;
        let last = cluster.schedule(0, &new, &[3]).await;
        cluster.lock_in(0, last).await;
        cluster.crash_all(&new).await;
        cluster.reach(last + 3, &[0, 1, 2]).await;
        cluster.crash_all(&[0, 3]).await;
        cluster.start_all(&new).await;
        cluster.reach(last + 8, &[1, 2, new[0]]).await;
    });
}

#[test]
fn a_change_lapses_if_nobody_answers_a_newcomer_that_is_no_original() {
    for count in [1, 2, 3] {
        simulate(5, async |cluster| {
            let new = copied_newcomers(cluster, count, false).await;
            cluster.start_all(&new).await;
            let last = cluster.schedule(0, &new, &FOUNDERS[4 - count..]).await;
            cluster.reach(last + 3, FOUNDERS).await;
            assert_eq!(cluster.node(0).serving().unwrap().epoch().number, 0);
        });
    }
}

/// A founder joins again from a folder of keys that does not know of its first home.
fn join_again(cluster: &mut Cluster, index: usize, unused: &Folders) {
    cluster.remake(index, FOUNDERS);
    (cluster.sites[index].folders, cluster.sites[index].marks) =
        (unused.copy(), Some(Marks::new(Provenance::Original, 0)));
}

/// A founder's folders as the ceremony makes them.
fn unused_folders(cluster: &Cluster) -> Folders {
    let folders = Folders::default();
    let Storage { disks, runtimes, options, .. } = folders.storage();
    Data::open(disks, &cluster.genesis, runtimes, options).unwrap().found(&genesis_folder().1).unwrap();
    folders
}

#[test]
fn a_founder_that_joins_again_releases_no_backups() {
    for seed in 0..4 {
        simulate(seed, async |cluster| {
            cluster.mark(FOUNDERS).await;
            cluster.all_vote(FOUNDERS).await;
            cluster.crash(3).await;
            cluster.reach(cluster.held(0) + 3, &[0, 1, 2]).await;
            let backups = [1, 2].map(|index| (index, cluster.back_up(index)));
            let height = cluster.held(0) + 4;
            cluster.reach(height, &[0, 1, 2]).await;
            cluster.crash_all(&[0, 1, 2]).await;
            backups.iter().for_each(|(index, backup)| cluster.put_back(*index, backup, Provenance::Copy));
            join_again(cluster, 0, &unused_folders(cluster));
            cluster.start_all(&[1, 2, 3]).await;
            cluster.pass(2 * BLOCK_TIME).await;
            cluster.start(0).await;
            cluster.pass(30 * BLOCK_TIME).await;
            assert!(cluster.held(3) < height && !is_original(cluster, 0));
        });
    }
}

#[test]
fn a_founder_that_joins_again_does_not_begin_a_later_epoch_again() {
    simulate(1, async |cluster| {
        cluster.mark(FOUNDERS).await;
        let new = cluster.newcomers(1, FOUNDERS).await;
        let last = cluster.schedule_in(20, 0, &new, &[3]).await;
        cluster.reach(last - 6, FOUNDERS).await;
        let backup = cluster.back_up(1);
        cluster.crash(2).await;
        cluster.until("ended", || cluster.held(3) >= last).await;
        cluster.crash(3).await;
        let lost = [0, 1, new[0]];
        cluster.reach(last + 4, &lost).await;
        cluster.crash_all(&lost).await;
        cluster.put_back(1, &backup, Provenance::Copy);
        join_again(cluster, 0, &unused_folders(cluster));
        cluster.start_all(FOUNDERS).await;
        for _ in 0..2 {
            cluster.pass(30 * BLOCK_TIME).await;
            assert_eq!(cluster.held(2), last, "the epoch began again");
            cluster.crash(0).await;
            cluster.start(0).await;
        }
    });
}

#[test]
fn a_removed_founder_that_nobody_answers_comes_back_only_with_its_vote_record() {
    for has_record in [true, false] {
        simulate(2, async |cluster| {
            cluster.mark(FOUNDERS).await;
            let new = cluster.newcomers(1, FOUNDERS).await;
            let stay = &[0, 1, 2, new[0]];
            cluster.change(stay, &new, &[3]).await;
            if !has_record {
                join_again(cluster, 3, &unused_folders(cluster));
            }
            cluster.sites[3].settings.hears_no_assurance = true;
            cluster.start(3).await;
            let last = cluster.schedule(0, &[3], &[]).await;
            cluster.reach(last + 3, stay).await;
            assert_eq!(cluster.node(0).validators(), if has_record { 5 } else { 4 });
        });
    }
}

/// As a home of a branch that was given up has it.
#[test]
fn a_newcomer_whose_vote_record_is_of_a_later_term_is_not_ready() {
    simulate(3, async |cluster| {
        let new = cluster.newcomers(1, FOUNDERS).await;
        cluster.crash_all(&new).await;
        let host = cluster.sites[new[0]].machine.boot();
        let (network, links) = cluster.connect(&host, new[0]).await;
        let later = network.committee().of_epoch(2, 100, &cluster.genesis.validators).unwrap();
        let network =
            network.with_witness(std::sync::Arc::new(stepwise_signer::MemoryWitness::with_first_mark()));
        cluster.pass(BLOCK_TIME / 10).await;
        network.stand_by(&mut network.inquire(&later), 200).await.unwrap();
        drop((network, links));
        cluster.crash_all(&new).await;
        cluster.start_all(&new).await;
        let last = cluster.schedule(0, &new, &[]).await;
        cluster.reach(last + 3, FOUNDERS).await;
        assert_eq!(cluster.node(0).validators(), 4);
    });
}

/// The chain stops with the epoch's last block notarized, and not final. It gives its height, and the newcomer.
/// The first three founders stay.
async fn stop_on_the_last_block(cluster: &mut Cluster) -> (u64, usize) {
    let mut founders = Vec::from_iter(0..cluster.genesis.validators.len());
    cluster.mark(&founders).await;
    let new = cluster.newcomers(1, &founders).await;
    let last = cluster.schedule(0, &new, &founders[3..]).await;
    cluster.lock_in(0, last).await;
    cluster.crash(founders.remove(3)).await;
    cluster.crash_after_voting(&founders).await;
    assert!(founders.iter().all(|&index| cluster.open(index).history().last() == Some(last - 1)));
    (last, new[0])
}

fn become_of(cluster: &mut Cluster, index: usize, provenance: Provenance) {
    let last_vote = cluster.sites[index].marks.as_ref().unwrap().last_vote();
    cluster.sites[index].marks = Some(Marks::new(provenance, last_vote));
}

#[test]
fn a_home_that_is_no_original_helps_to_end_its_epoch() {
    for (provenance, running) in [(Provenance::Copy, FOUNDERS), (Provenance::Aged, &[0, 1, 2])] {
        simulate(6, async |cluster| {
            let (last, new) = stop_on_the_last_block(cluster).await;
            become_of(cluster, 2, provenance);
            cluster.start_all(running).await;
            cluster.reach(last + 3, &[0, 1, 2, new]).await;
            cluster.until("it earned its marks", || is_original(cluster, 2)).await;
        });
    }
}

#[test]
fn a_home_that_helped_to_end_its_epoch_is_no_witness_of_the_next() {
    simulate_with(7, 6, async |cluster| {
        let (last, new) = stop_on_the_last_block(cluster).await;
        cluster.crash(new).await;
        [1, 2].into_iter().for_each(|index| become_of(cluster, index, Provenance::Copy));
        // The copies alone hear a quorum at first, so they may sign before the epoch ends.
        cluster.split(&[&[0], &[3], &[4], &[5], &[6]]);
        cluster.start_all(&Vec::from_iter(0..7)).await;
        cluster.pass(5 * BLOCK_TIME).await;
        cluster.sim.heal();
        cluster.until("it ended", || (0..3).all(|index| cluster.held(index) == last)).await;
        for _ in 0..2 {
            cluster.pass(30 * BLOCK_TIME).await;
            assert!(cluster.held(0) == last && !is_original(cluster, 1) && !is_original(cluster, 2));
            cluster.crash_all(&[1, 2]).await;
            cluster.start_all(&[1, 2]).await;
        }
    });
}

/// A node with no state sees no pending change, as if that had lapsed.
#[test]
fn a_home_that_may_have_missed_its_epochs_end_is_no_original_for_fetching_a_state() {
    simulate(6, async |cluster| {
        cluster.keep_little_history().await;
        let (last, new) = stop_on_the_last_block(cluster).await;
        become_of(cluster, 2, Provenance::Copy);
        // It alone hears a quorum, and may sign.
        cluster.split(&[&[0], &[1], &[3], &[new]]);
        cluster.start_all(FOUNDERS).await;
        cluster.pass(5 * BLOCK_TIME).await;
        let next = &[0, 1, new];
        cluster.sim.heal();
        cluster.split(&[&[2], &[0, 1, 3, new]]);
        cluster.reach(last + 2, next).await;
        cluster.crash(3).await;
        while next.iter().any(|&index| cluster.node(index).history().unwrap().block(last).unwrap().is_some())
        {
            cluster.traffic(4, next).await;
        }
        assert_eq!(cluster.held(2), last - 1);
        cluster.crash(new).await;
        cluster.sim.set_delay(BLOCK_TIME / 20..=BLOCK_TIME / 20);
        cluster.sim.heal();
        cluster.until("it has a new state", || cluster.held(2) > last).await;
        cluster.pass(10 * BLOCK_TIME).await;
        assert!(!is_original(cluster, 2));
    });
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
        cluster.put_back(*index, backup, Provenance::Aged);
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
            Ending::of(&words)
                .unwrap()
                .doubts
                .iter()
                .any(|doubt| doubt.contains("0 vote records are intact"))
        );
    });
}

#[test]
fn backups_that_0_5_0_marked_after_their_last_block_do_not_restart_the_chain() {
    simulate(7, async |cluster| {
        let height = restore_under_0_5_0(cluster, FOUNDERS, None).await;
        assert!(
            FOUNDERS.iter().all(|&index| cluster.held(index) < height && cluster.height(index).is_none())
        );
        assert!(
            cluster.sites.iter().all(|site| site.marks.as_ref().unwrap().provenance() == Provenance::Copy)
        );
    });
}

#[test]
fn homes_that_0_5_0_marked_go_on_once_all_have_answered_or_one_at_a_time_and_earn_new_marks() {
    for (updated, running) in [(FOUNDERS, FOUNDERS), (&[0], &[0, 1, 2])] {
        simulate(8, async |cluster| {
            cluster.mark(FOUNDERS).await;
            cluster.all_vote(FOUNDERS).await;
            cluster.crash_all(FOUNDERS).await;
            for &index in updated {
                become_of(cluster, index, Provenance::Aged);
                *cluster.sites[index].marks.as_ref().unwrap().inherited_since.lock() = Some(0);
            }
            cluster.start_all(running).await;
            cluster.reach(cluster.held(0) + 10, running).await;
            assert!(cluster.node(0).testify().await.unwrap().is_intact);
        });
    }
}

#[test]
fn a_quorum_of_backups_that_0_5_0_started_does_not_restart_the_chain() {
    simulate(9, async |cluster| {
        let height = restore_under_0_5_0(cluster, &[0, 1, 2], Some(0)).await;
        assert!(cluster.held(0) < height);
    });
}

#[test]
#[should_panic(expected = "known issue: backups with no trace")]
fn known_issue_backups_of_all_that_0_5_0_started_fork_the_chain_if_no_file_shows_it() {
    simulate(9, async |cluster| {
        let height = restore_under_0_5_0(cluster, FOUNDERS, Some(0)).await;
        assert!(cluster.held(0) < height, "known issue: backups with no trace");
    });
}

#[test]
#[should_panic(expected = "known issue: old images beside an original that was off")]
fn known_issue_a_quorum_of_old_images_forks_the_chain_if_the_rest_missed_its_blocks() {
    simulate(9, async |cluster| {
        let quorum = &[0, 1, 2];
        cluster.mark(FOUNDERS).await;
        cluster.all_vote(FOUNDERS).await;
        cluster.crash_all(FOUNDERS).await;
        let backups = quorum.map(|index| (index, cluster.back_up(index)));
        cluster.start_all(quorum).await;
        let height = cluster.held(0) + 10;
        cluster.reach(height, quorum).await;
        cluster.crash_all(quorum).await;
        backups.iter().for_each(|(index, backup)| cluster.put_back(*index, backup, Provenance::Aged));
        cluster.start_all(FOUNDERS).await;
        cluster.pass(30 * BLOCK_TIME).await;
        assert!(cluster.held(0) < height, "known issue: old images beside an original that was off");
    });
}
