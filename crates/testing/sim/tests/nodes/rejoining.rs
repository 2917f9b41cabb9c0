//! What gives a validator a new mark, and what does not: newcomers, the end of an epoch, images and updates.

use stepwise_chain::{Data, Storage};
use stepwise_signer::{Mark, Past};
use stepwise_sim::cluster::{BLOCK_TIME, Backup, Cluster, Folders, genesis_folder, simulate, simulate_with};

const FOUNDERS: &[usize] = &[0, 1, 2, 3];

/// Newcomers whose homes were joined from copied keys. They are switched off.
async fn copied_newcomers(cluster: &mut Cluster, count: usize, is_answered: bool) -> Vec<usize> {
    let new = cluster.newcomers(count, FOUNDERS).await;
    cluster.crash_all(&new).await;
    for &index in &new {
        lose_mark(cluster, index);
        cluster.sites[index].settings.hears_no_assurance = !is_answered;
    }
    new
}

/// Newcomers that still have their first marks, and whose inquiries nobody answers. They run.
async fn unanswered_newcomers(cluster: &mut Cluster, count: usize) -> Vec<usize> {
    let new = copied_newcomers(cluster, count, false).await;
    new.iter().for_each(|&index| cluster.sites[index].witness().set(Some(Mark::first())));
    cluster.start_all(&new).await;
    new
}

fn lose_mark(cluster: &Cluster, index: usize) {
    cluster.sites[index].witness().set(None);
}

/// Restores a disk image on a machine that was its own witness.
fn restore(cluster: &mut Cluster, index: usize, backup: &Backup) {
    cluster.sites[index].restore(backup);
    lose_mark(cluster, index);
}

fn has_mark_in(cluster: &Cluster, index: usize, epoch: u64) -> bool {
    let mark = cluster.sites[index].witness().get();
    matches!(mark, Some(Mark { past: Past::In(place), .. }) if place.epoch == epoch)
}

#[test]
fn old_blocks_from_a_late_peer_give_no_mark_to_a_remade_newcomer() {
    for count in [1, 2] {
        simulate(count as u64, async |cluster| {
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

            backups.iter().for_each(|(index, backup)| restore(cluster, *index, backup));
            new.iter().for_each(|&index| cluster.remake(index, FOUNDERS));
            new.iter().for_each(|&index| lose_mark(cluster, index));
            for late in [&lost[..], &[0], &[3]] {
                cluster.start_all(late).await;
                cluster.pass(4 * BLOCK_TIME).await;
            }
            cluster.pass(30 * BLOCK_TIME).await;
            assert!(new.iter().all(|&index| cluster.sites[index].witness().get().is_none()));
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
fn newcomers_that_nobody_answers_join_with_their_first_marks() {
    for count in [1, 4] {
        simulate(4, async |cluster| {
            let new = unanswered_newcomers(cluster, count).await;
            let next = [&FOUNDERS[count..], &new].concat();
            cluster.change(&next, &new, &FOUNDERS[..count]).await;
            cluster.all_vote(&next).await;
        });
    }
}

#[test]
fn a_newcomer_that_nobody_answers_and_that_misses_the_handover_stands_in_for_one_that_stops() {
    simulate(4, async |cluster| {
        let new = unanswered_newcomers(cluster, 1).await;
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
fn a_change_lapses_if_nobody_answers_a_newcomer_that_has_no_mark() {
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
    restore(cluster, index, &Backup::of(unused.copy()));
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
            cluster.all_vote(FOUNDERS).await;
            cluster.crash(3).await;
            cluster.reach(cluster.held(0) + 3, &[0, 1, 2]).await;
            let backups = [1, 2].map(|index| (index, cluster.back_up(index)));
            let height = cluster.held(0) + 4;
            cluster.reach(height, &[0, 1, 2]).await;
            cluster.crash_all(&[0, 1, 2]).await;
            backups.iter().for_each(|(index, backup)| restore(cluster, *index, backup));
            join_again(cluster, 0, &unused_folders(cluster));
            cluster.start_all(&[1, 2, 3]).await;
            cluster.pass(2 * BLOCK_TIME).await;
            cluster.start(0).await;
            cluster.pass(30 * BLOCK_TIME).await;
            assert!(cluster.held(3) < height && !has_mark_in(cluster, 0, 0));
        });
    }
}

#[test]
fn a_founder_that_joins_again_does_not_begin_a_later_epoch_again() {
    simulate(1, async |cluster| {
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
        restore(cluster, 1, &backup);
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
fn a_removed_founder_that_nobody_answers_comes_back_only_with_its_mark() {
    for has_mark in [true, false] {
        simulate(2, async |cluster| {
            let new = cluster.newcomers(1, FOUNDERS).await;
            let stay = &[0, 1, 2, new[0]];
            cluster.change(stay, &new, &[3]).await;
            if !has_mark {
                join_again(cluster, 3, &unused_folders(cluster));
            }
            cluster.sites[3].settings.hears_no_assurance = true;
            cluster.start(3).await;
            let last = cluster.schedule(0, &[3], &[]).await;
            cluster.reach(last + 3, stay).await;
            assert_eq!(cluster.node(0).validators(), if has_mark { 5 } else { 4 });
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
    let new = cluster.newcomers(1, &founders).await;
    let last = cluster.schedule(0, &new, &founders[3..]).await;
    cluster.lock_in(0, last).await;
    cluster.crash(founders.remove(3)).await;
    cluster.crash_after_voting(&founders).await;
    assert!(founders.iter().all(|&index| cluster.open(index).history().last() == Some(last - 1)));
    (last, new[0])
}

#[test]
fn a_validator_that_has_lost_its_mark_helps_to_end_its_epoch() {
    for (is_vouched_for, running) in [(false, FOUNDERS), (true, &[0, 1, 2])] {
        simulate(6, async |cluster| {
            let (last, new) = stop_on_the_last_block(cluster).await;
            lose_mark(cluster, 2);
            if is_vouched_for {
                cluster.vouch(2).await;
            }
            cluster.start_all(running).await;
            cluster.reach(last + 3, &[0, 1, 2, new]).await;
            cluster.until("it had a mark", || has_mark_in(cluster, 2, 1)).await;
        });
    }
}

#[test]
fn a_mark_that_was_made_as_its_epoch_ended_does_not_hold_in_the_next() {
    simulate_with(7, 6, async |cluster| {
        let (last, new) = stop_on_the_last_block(cluster).await;
        cluster.crash(new).await;
        [1, 2].into_iter().for_each(|index| lose_mark(cluster, index));
        // The two alone hear a quorum at first, so they may sign before the epoch ends.
        cluster.split(&[&[0], &[3], &[4], &[5], &[6]]);
        cluster.start_all(&Vec::from_iter(0..7)).await;
        cluster.pass(5 * BLOCK_TIME).await;
        cluster.sim.heal();
        cluster.until("it ended", || (0..3).all(|index| cluster.held(index) == last)).await;
        for _ in 0..2 {
            cluster.pass(30 * BLOCK_TIME).await;
            assert!(cluster.held(0) == last && !has_mark_in(cluster, 1, 1) && !has_mark_in(cluster, 2, 1));
            cluster.crash_all(&[1, 2]).await;
            cluster.start_all(&[1, 2]).await;
        }
    });
}

#[test]
fn a_home_that_may_have_missed_its_epochs_end_gets_no_mark_by_fetching_a_state() {
    simulate(6, async |cluster| {
        cluster.keep_little_history().await;
        let (last, new) = stop_on_the_last_block(cluster).await;
        lose_mark(cluster, 2);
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
        assert!(!has_mark_in(cluster, 2, 1));
    });
}

/// Images and backups of any release have no mark, and neither has a home that is made again.
#[test]
fn images_and_backups_restart_no_chain_and_never_show_that_nothing_is_lost() {
    for (seed, restored) in [(6, &[0, 1][..]), (7, FOUNDERS), (9, &[0, 1, 2]), (9, FOUNDERS)] {
        simulate(seed, async |cluster| {
            let (backups, height) = back_up_and_go_on(cluster, FOUNDERS).await;
            for &index in FOUNDERS {
                cluster.remake(index, FOUNDERS);
                lose_mark(cluster, index);
            }
            restored.iter().for_each(|&index| restore(cluster, index, &backups[index]));
            stay_below(cluster, height).await;
        });
    }
}

#[test]
fn a_quorum_of_images_restarts_no_chain_even_if_the_rest_missed_its_blocks() {
    for has_marks in [true, false] {
        simulate(9, async |cluster| {
            let (backups, height) = back_up_and_go_on(cluster, &[0, 1, 2]).await;
            (0..3).for_each(|index| cluster.sites[index].restore(&backups[index]));
            (0..3).filter(|_| !has_marks).for_each(|index| lose_mark(cluster, index));
            stay_below(cluster, height).await;
        });
    }
}

/// Takes images of all, and lets the `running` make ten more blocks. All are left off.
async fn back_up_and_go_on(cluster: &Cluster, running: &[usize]) -> (Vec<Backup>, u64) {
    cluster.all_vote(FOUNDERS).await;
    cluster.crash_all(FOUNDERS).await;
    let backups = FOUNDERS.iter().map(|&index| cluster.back_up(index)).collect();
    cluster.start_all(running).await;
    cluster.reach(0, running).await;
    let height = cluster.held(0) + 10;
    cluster.reach(height, running).await;
    cluster.crash_all(running).await;
    (backups, height)
}

async fn stay_below(cluster: &Cluster, height: u64) {
    cluster.start_all(FOUNDERS).await;
    for _ in 0..120 {
        cluster.pass(BLOCK_TIME / 4).await;
        assert!(
            FOUNDERS.iter().all(|&index| cluster.held(index) < height && cluster.height(index).is_none())
        );
    }
    assert!(cluster.draft(FOUNDERS).await.loss().is_some());
}

/// Homes of an earlier release have no mark.
#[test]
fn homes_that_are_updated_one_at_a_time_need_no_person() {
    simulate(8, async |cluster| {
        for &index in FOUNDERS {
            cluster.kill(index).await;
            lose_mark(cluster, index);
            cluster.start(index).await;
            cluster.pay((index + 1) % 4).await;
            let is_ready = || cluster.height(index).is_some() && !cluster.node(index).is_rejoining();
            cluster.until("it was ready", is_ready).await;
        }
        cluster.settle(FOUNDERS).await;
    });
}

#[test]
fn homes_that_are_updated_all_at_once_or_while_another_is_off_wait_to_be_vouched_for() {
    for (updated, running) in [(FOUNDERS, FOUNDERS), (&[0], &[0, 1, 2])] {
        simulate(8, async |cluster| {
            cluster.all_vote(FOUNDERS).await;
            cluster.crash_all(FOUNDERS).await;
            updated.iter().for_each(|&index| lose_mark(cluster, index));
            cluster.start_all(running).await;
            cluster.pass(30 * BLOCK_TIME).await;
            for &index in updated {
                let reason = cluster.node(index).serving().err().unwrap().to_string();
                assert!(
                    reason.contains("`stepwise node vouch`") && !has_mark_in(cluster, index, 0),
                    "{reason}"
                );
                cluster.vouch(index).await;
            }
            cluster.reach(cluster.held(0) + 10, running).await;
        });
    }
}
