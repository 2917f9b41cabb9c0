//! A stopped chain comes back beside nodes that are damaged, empty or without the time, and says truly what it may have lost.

use crate::recoveries::{ALL, apply};
use stepwise_node::{Unavailable, Wait, recorded_halt};
use stepwise_sim::cluster::{BLOCK_TIME, Cluster, Folders, LastWitness, simulate};
use stepwise_trust::{Ending, Verdict};
use stepwise_types::Header;

const OTHERS: &[usize] = &[0, 1, 2];

/// Cuts the power of every validator and witness.
async fn lose_all_marks(cluster: &Cluster) {
    cluster.crash_all(ALL).await;
    ALL.iter().for_each(|&index| cluster.lose_mark(index));
}

async fn start_and_vouch(cluster: &Cluster, nodes: &[usize]) {
    cluster.start_all(nodes).await;
    for &index in nodes {
        cluster.vouch(index).await;
    }
}

/// Damages a stopped validator's consensus storage all over. No panic is allowed all the same.
fn ruin_votes(cluster: &Cluster, index: usize) {
    let machine = &cluster.sites[index].machine;
    let mut image = machine.disk_image();
    (0..500).for_each(|seed| image.damage(seed));
    machine.restore_disk(&image);
}

fn says_damaged(cluster: &Cluster, index: usize) -> bool {
    matches!(cluster.node(index).health().unavailable, Some(Unavailable::Waiting(Wait::Damaged, _)))
}

#[test]
fn true_words_resume_a_chain_beside_a_damaged_vote_record() {
    simulate(1, async |cluster| {
        cluster.traffic(3, ALL).await;
        lose_all_marks(cluster).await;
        ruin_votes(cluster, 3);
        cluster.start(3).await;
        cluster.until("it named the damage", || says_damaged(cluster, 3)).await;
        let refusal = cluster.console(&cluster.sites[3]).vouch(LastWitness::Gone).await.unwrap_err();
        assert!(refusal.to_string().contains("vote record is damaged"), "{refusal}");
        start_and_vouch(cluster, OTHERS).await;
        cluster.all_vote(ALL).await;
    });
}

#[test]
fn true_words_resume_a_chain_beside_a_validator_whose_consensus_keeps_failing() {
    for failed_runs in [2, 3, 4] {
        simulate(2, async |cluster| {
            lose_all_marks(cluster).await;
            cluster.sites[3].failed_runs = failed_runs;
            cluster.start(3).await;
            start_and_vouch(cluster, OTHERS).await;
            let height = cluster.held(3);
            cluster.until("a block came", || cluster.held(0) > height + 1).await;
            assert!(!cluster.sites[3].has_mark());
            cluster.all_vote(ALL).await;
        });
    }
}

fn fill_disk(cluster: &Cluster, index: usize) {
    let disk = &cluster.sites[index].folders.state;
    disk.set_capacity(Some(disk.used_bytes()));
}

#[test]
fn true_words_resume_a_chain_beside_a_validator_whose_disk_is_full() {
    simulate(2, async |cluster| {
        lose_all_marks(cluster).await;
        fill_disk(cluster, 3);
        cluster.start(3).await;
        start_and_vouch(cluster, OTHERS).await;
        cluster.all_vote(OTHERS).await;
        assert!(matches!(cluster.node(3).health().unavailable, Some(Unavailable::Halted(_))));
        cluster.sites[3].folders.state.set_capacity(None);
        cluster.all_vote(ALL).await;
    });
}

#[test]
fn a_validator_whose_disk_is_full_still_exposes_false_words() {
    simulate(3, async |cluster| {
        let hidden = hide_a_block_on_the_last_validator(cluster).await;
        fill_disk(cluster, 3);
        cluster.start(3).await;
        start_and_vouch(cluster, OTHERS).await;
        cluster.pass(60 * BLOCK_TIME).await;
        assert!(
            OTHERS
                .iter()
                .all(|&index| cluster.height(index).is_none() && cluster.held(index) < hidden.height)
        );
        assert!(cluster.node(2).health().network_height >= hidden.height);
    });
}

/// Validators 0, 1 and 3 make a block that 2 misses. Then all lose their marks, and 0 and 1 go back to backups.
async fn hide_a_block_on_the_last_validator(cluster: &mut Cluster) -> Header {
    cluster.all_vote(ALL).await;
    cluster.crash_all(ALL).await;
    let backups = [0, 1].map(|index| cluster.back_up(index));
    cluster.start_all(&[0, 1, 3]).await;
    cluster.all_vote(&[0, 1, 3]).await;
    cluster.traffic(3, &[0, 1, 3]).await;
    let hidden = cluster.node(3).health().header.unwrap();
    cluster.crash_all(ALL).await;
    [2, 3].into_iter().for_each(|index| cluster.lose_mark(index));
    [0, 1].into_iter().for_each(|index| cluster.put_back(index, &backups[index]));
    cluster.has_twins = true;
    hidden
}

#[test]
fn a_validator_with_a_damaged_vote_record_still_exposes_false_words() {
    simulate(3, async |cluster| {
        let hidden = hide_a_block_on_the_last_validator(cluster).await;
        ruin_votes(cluster, 3);
        cluster.start(3).await;
        start_and_vouch(cluster, OTHERS).await;
        cluster.pass(60 * BLOCK_TIME).await;
        for &index in OTHERS {
            assert_eq!(
                cluster.node(index).history().unwrap().header(hidden.height).unwrap(),
                Some(hidden.clone())
            );
        }
    });
}

#[test]
fn no_draft_proves_anything_by_unchecked_words_however_often_it_is_made() {
    simulate(4, async |cluster| {
        hide_a_block_on_the_last_validator(cluster).await;
        start_and_vouch(cluster, OTHERS).await;
        let file = cluster.draft(OTHERS).await;
        assert_eq!(file.verdict(), Verdict::Unproven(0));
        cluster.split(&[&[0], &[1], &[2]]);
        apply(cluster, &file, OTHERS).await;
        cluster.pass(5 * BLOCK_TIME).await;
        for &index in OTHERS {
            cluster.kill(index).await;
        }
        cluster.start_all(OTHERS).await;
        assert_eq!(cluster.draft(OTHERS).await.verdict(), Verdict::Unproven(0));
    });
}

#[test]
fn the_holder_of_a_block_that_a_recovery_left_out_halts_the_chain_unless_the_loss_was_accepted() {
    for blocks in [2, 30] {
        simulate(4, async |cluster| {
            hide_a_block_on_the_last_validator(cluster).await;
            start_and_vouch(cluster, OTHERS).await;
            let file = cluster.draft(OTHERS).await;
            assert_eq!(file.loss(), None);
            apply(cluster, &file, OTHERS).await;
            cluster.reach(file.signed.recovery.end() + blocks, OTHERS).await;
            cluster.start(3).await;
            let has_met_fork = |&index: &usize| {
                recorded_halt(&cluster.sites[index].folders.home)
                    .is_some_and(|it| it.is_fork() && !it.is_given_up())
            };
            cluster.until("all halted", || ALL.iter().all(has_met_fork)).await;
        });
    }
}

/// One validator is left out, as a liar is, and one has a new home. So the quorum needs the damaged one.
#[test]
fn a_recovery_that_needs_a_validator_with_a_damaged_vote_record_and_no_mark_goes_through() {
    for failed_runs in [0, 4] {
        simulate(5, async |cluster| {
            cluster.traffic(3, ALL).await;
            lose_all_marks(cluster).await;
            cluster.remake(1, ALL);
            ruin_votes(cluster, 2);
            cluster.sites[2].failed_runs = failed_runs;
            cluster.start_all(ALL).await;
            cluster
                .until("the new home had the state", || {
                    cluster.held(1) == cluster.held(0) && cluster.held(1) > 0
                })
                .await;
            cluster.pass(10 * BLOCK_TIME).await;
            cluster.crash(3).await;
            let file = cluster.draft(OTHERS).await;
            // The operators take longer to sign than any wait for a recovery lasts.
            cluster.pass(std::time::Duration::from_secs(500)).await;
            apply(cluster, &file, OTHERS).await;
            cluster.all_vote(OTHERS).await;
        });
    }
}

#[test]
fn a_follower_that_lost_its_disk_holds_up_no_draft_in_any_epoch() {
    for changes_roster in [false, true] {
        simulate(6, async |cluster| {
            let mut validators = ALL.to_vec();
            if changes_roster {
                let new = cluster.newcomers(1, ALL).await;
                validators.extend(&new);
                cluster.change(&validators, &new, &[]).await;
            }
            cluster.all_vote(&validators).await;
            cluster.crash_all(&[2, 3]).await;
            [2, 3].into_iter().for_each(|index| cluster.remake(index, &validators));
            let follower = cluster.add(Folders::default());
            cluster.sites[follower].settings.upstream = vec![0, 1];
            cluster.start_all(&[2, 3, follower]).await;
            let everyone = [&validators[..], &[follower]].concat();
            let file = cluster.draft(&everyone).await;
            let mut words = cluster.testimonies(&everyone).await.unwrap();
            assert_eq!((&words.last().unwrap().last, file.loss()), (&None, None));

            words.last_mut().unwrap().known_height = file.signed.recovery.end() + 1;
            assert!(
                Ending::of(&words).unwrap().draft().unwrap().loss().is_some(),
                "what it knows still counts"
            );
            apply(cluster, &file, &validators).await;
            cluster.reach(file.signed.recovery.end() + 2, &everyone).await;
        });
    }
}

/// Lets two steady clocks drift apart, and reboots validator 0 with this wall clock and no witness that keeps the time.
async fn reboot_among_drifted_clocks(cluster: &Cluster, offset_ms: i64) {
    cluster.all_vote(ALL).await;
    cluster.accept_clocks(&[1], 9000);
    cluster.accept_clocks(&[2], -9000);
    cluster.pass(3 * BLOCK_TIME).await;
    cluster.crash(0).await;
    cluster.sites[0].remote_witness.as_ref().unwrap().set_old(true);
    cluster.sites[0].machine.set_clock_offset_ms(offset_ms);
    cluster.start(0).await;
    cluster.reach(cluster.held(1) + 10, ALL).await;
}

#[test]
fn a_rebooted_validator_whose_clock_lies_between_the_others_takes_a_seat_in_the_quorum() {
    simulate(7, async |cluster| {
        reboot_among_drifted_clocks(cluster, 0).await;
        assert_eq!(cluster.node(0).time_guess(), None);
        cluster.all_vote(ALL).await;
    });
}

#[test]
fn nothing_counts_on_a_validator_that_does_not_know_the_time() {
    simulate(7, async |cluster| {
        reboot_among_drifted_clocks(cluster, 3_600_000).await;
        let (timeless, identity) = (cluster.node(0), cluster.sites[0].identity());
        assert!(timeless.clock_trouble().unwrap().contains("node accept-clock"));
        assert!(timeless.is_rejoining() && !timeless.health().voting);
        assert!(!cluster.node(3).health().voters.contains(&identity));
        assert!(!cluster.node(3).ask_leave().await.may_stop);

        cluster.accept_clocks(&[0], 0);
        cluster.all_vote(ALL).await;
        cluster.until("it was seen to vote", || cluster.node(3).health().voters.contains(&identity)).await;
    });
}

#[test]
#[should_panic(expected = "known issue: the block is left out")]
fn known_issue_an_unproven_recovery_on_false_words_keeps_every_final_block() {
    simulate(4, async |cluster| {
        let hidden = hide_a_block_on_the_last_validator(cluster).await;
        start_and_vouch(cluster, OTHERS).await;
        let file = cluster.draft(OTHERS).await;
        let is_kept = file.signed.recovery.end() >= hidden.height;
        assert!(is_kept || file.loss().is_some(), "known issue: the block is left out");
    });
}
