//! Operators accept a loss, and a home of the branch that they gave up is started later.

use stepwise_chain::{Request, Response};
use stepwise_node::recorded_halt;
use stepwise_sim::cluster::{BLOCK_TIME, Backup, Cluster, Folders, operators, simulate_on};
use stepwise_trust::Recovery;
use stepwise_types::{Protocol, limits::EXPIRY_WINDOW};

pub const FOUNDERS: &[usize] = &[0, 1, 2, 3];

/// Runs a story on the newest protocol, and on the second with a given-up branch whose older blocks are pruned.
fn each_way(story: impl AsyncFn(&mut Cluster, &[Backup], u64) + Sync) {
    let second = Protocol::numbered(2).unwrap();
    for (protocol, length) in [(Protocol::newest(), 60), (second, 2 * EXPIRY_WINDOW)] {
        simulate_on(protocol, 4, 1, async |cluster| {
            if length > EXPIRY_WINDOW {
                cluster.keep_little_history().await;
            }
            cluster.all_vote(FOUNDERS).await;
            cluster.crash_all(FOUNDERS).await;
            let backups = Vec::from_iter(FOUNDERS.iter().map(|&index| cluster.back_up(index)));
            cluster.start_all(FOUNDERS).await;
            cluster.all_vote(FOUNDERS).await;
            story(cluster, &backups, length).await;
        });
    }
}

/// The homes of `running` are lost, and the founders go on from their backups.
pub async fn go_back(cluster: &mut Cluster, running: &[usize], backups: &[Backup]) {
    lose(cluster, running, backups).await;
    cluster.start_all(FOUNDERS).await;
    recover(cluster, FOUNDERS, |_| ()).await;
}

/// Each machine remembers its last vote.
async fn lose(cluster: &mut Cluster, running: &[usize], backups: &[Backup]) {
    cluster.crash_all(running).await;
    for &index in running {
        cluster.sites[index].restore(backups.get(index).unwrap_or(&Backup::default()));
    }
    cluster.accepted.clear();
}

async fn recover(cluster: &Cluster, nodes: &[usize], amend: impl Fn(&mut Recovery)) {
    let mut file = cluster.draft(nodes).await;
    assert!(file.loss().is_some());
    amend(&mut file.signed.recovery);
    operators().iter().for_each(|key| file.approve(key));
    for &index in nodes {
        cluster.node(index).recover(file.clone()).await.unwrap();
    }
    cluster.all_vote(nodes).await;
}

/// An old home takes a validator's place. The others pause, in which they ask it for blocks and terms, and go on.
async fn outlive(cluster: &mut Cluster, (index, old): (usize, &Backup), others: &[usize]) {
    cluster.traffic(2, others).await;
    cluster.settle(others).await;
    cluster.crash(index).await;
    cluster.return_to(index, old);
    let held = cluster.open(index).sealed().unwrap();
    assert!(held.header.height > cluster.held(0));
    cluster.start(index).await;
    cluster.pass(10 * BLOCK_TIME).await;
    cluster.crash(others[1]).await;
    cluster.pass(10 * BLOCK_TIME).await;
    cluster.start(others[1]).await;
    cluster.pass(20 * BLOCK_TIME).await;
    let is_well = |&index: &usize| cluster.height(index).is_some();
    assert!(others.iter().all(is_well), "an old home stopped the chain");
    cluster.settle(others).await;
    assert_eq!((cluster.height(index), cluster.held(index)), (None, held.header.height));
}

/// The old home halts, and then leads no new node astray.
async fn see_it_halt(cluster: &mut Cluster, index: usize) {
    let halt = || recorded_halt(&cluster.sites[index].folders.home);
    cluster.until("the old home halted", || halt().is_some()).await;
    assert!(halt().unwrap().to_string().contains("A recovery gave up"));
    let follower = cluster.add(Folders::default());
    cluster.sites[follower].settings.upstream = vec![index, 0];
    cluster.sites[0].settings.distance = BLOCK_TIME / 10;
    cluster.start(follower).await;
    cluster.reach(cluster.held(0), &[follower]).await;
    assert_eq!(cluster.balance(follower, "a1").await, cluster.balance(0, "a1").await);
}

fn pass_a_given_up_change_again(amend: impl Fn(&mut Recovery) + Sync) {
    each_way(async |cluster, backups, length| {
        let (new, all) = (cluster.newcomers(1, FOUNDERS).await, &[0, 1, 2, 3, 4]);
        cluster.change(all, &new, &[]).await;
        cluster.grow(length).await;
        cluster.crash(4).await;
        let old = cluster.back_up(4);
        cluster.start(4).await;
        lose(cluster, all, backups).await;
        cluster.start_all(FOUNDERS).await;
        recover(cluster, FOUNDERS, &amend).await;
        cluster.lose_mark(4);
        cluster.start(4).await;
        cluster.change(all, &new, &[]).await;
        outlive(cluster, (4, &old), FOUNDERS).await;
        see_it_halt(cluster, 4).await;
    });
}

#[test]
fn an_epoch_that_was_given_up_does_not_replace_the_one_with_its_number() {
    pass_a_given_up_change_again(|_| ());
}

/// Makes a recovery as 0.5.0 drafts it.
fn of_0_5_0(recovery: &mut Recovery) {
    recovery.occasion = None;
}

#[test]
fn an_epoch_that_0_5_0_gave_up_is_not_heard() {
    pass_a_given_up_change_again(of_0_5_0);
}

/// 0.5.0 recovers the same backups twice. It gives the homes of the first time, which is the longer.
async fn recover_twice_alike(cluster: &mut Cluster, backups: &[Backup], length: u64) -> Vec<Backup> {
    let mut old = Vec::new();
    for length in [length, 0] {
        lose(cluster, FOUNDERS, backups).await;
        // 0.5.0 had no marks, which keep a validator from holding the same term twice.
        FOUNDERS.iter().for_each(|&index| cluster.lose_mark(index));
        cluster.start_all(FOUNDERS).await;
        recover(cluster, FOUNDERS, of_0_5_0).await;
        if length > 0 {
            cluster.grow(length).await;
            cluster.crash_all(FOUNDERS).await;
            old.extend(FOUNDERS.iter().map(|&index| cluster.back_up(index)));
            cluster.start_all(FOUNDERS).await;
        }
    }
    old
}

#[test]
fn an_old_home_that_the_chain_has_passed_misleads_nobody_after_a_loss_that_0_5_0_signed() {
    each_way(async |cluster, backups, length| {
        let old = recover_twice_alike(cluster, backups, 10).await;
        // The second way, the live nodes have pruned the old home's next block.
        cluster.grow(length.max(20) * 3 / 2).await;
        cluster.crash(3).await;
        cluster.return_to(3, &old[3]);
        cluster.start(3).await;
        cluster.until("it halted", || recorded_halt(&cluster.sites[3].folders.home).is_some()).await;
        cluster.pass(5 * BLOCK_TIME).await;
        for _ in 0..400 {
            assert!(matches!(cluster.node(3).answer(Request::Tip).await, Response::Unavailable));
            cluster.pass(BLOCK_TIME / 40).await;
        }
    });
}

#[test]
fn a_home_of_the_first_of_two_equal_recoveries_of_0_5_0_is_not_heard() {
    each_way(async |cluster, backups, length| {
        let old = recover_twice_alike(cluster, backups, length).await;
        outlive(cluster, (3, &old[3]), &[0, 1, 2]).await;
        see_it_halt(cluster, 3).await;

        let follower = cluster.add(Folders::default());
        cluster.return_to(follower, &old[2]);
        cluster.start(follower).await;
        for _ in 0..20 {
            cluster.pass(BLOCK_TIME / 4).await;
            assert_eq!(cluster.height(follower), None, "an old follower serves");
        }
    });
}

#[test]
fn no_term_is_learnt_from_the_first_of_two_equal_recoveries_of_0_5_0() {
    each_way(async |cluster, backups, length| {
        lose(cluster, FOUNDERS, backups).await;
        cluster.start_all(FOUNDERS).await;
        recover(cluster, FOUNDERS, of_0_5_0).await;
        let (new, all) = (cluster.newcomers(1, FOUNDERS).await, &[0, 1, 2, 3, 4]);
        cluster.change(all, &new, &[]).await;
        cluster.crash(3).await;
        let old = cluster.back_up(3);
        cluster.start(3).await;
        lose(cluster, all, backups).await;
        cluster.start_all(FOUNDERS).await;
        recover(cluster, FOUNDERS, of_0_5_0).await;
        // The old handover lies above the live chain's tip, or at a height that it has pruned.
        cluster.grow(if length > EXPIRY_WINDOW { length } else { 1 }).await;
        cluster.crash_all(&[2, 3]).await;
        cluster.return_to(3, &old);
        cluster.start(3).await;
        cluster.pass(10 * BLOCK_TIME).await;
        assert_eq!([0, 1].map(|index| cluster.node(index).epochs().unwrap().term().epoch), [0, 0]);
        cluster.start(2).await;
        cluster.reach(cluster.held(0) + 3, &[0, 1, 2]).await;
    });
}

#[test]
fn after_a_loss_of_0_5_0_no_state_is_taken_that_cannot_be_linked_even_from_a_quorum() {
    each_way(async |cluster, backups, length| {
        let old = recover_twice_alike(cluster, backups, length).await;
        cluster.traffic(2, FOUNDERS).await;
        cluster.crash_all(FOUNDERS).await;
        let held = cluster.open(0).state().unwrap().header().clone();
        (1..4).for_each(|index| cluster.return_to(index, &old[index]));
        cluster.start_all(&[1, 2, 3]).await;
        cluster.reach(held.height + length + 10, &[1, 2, 3]).await;
        cluster.start(0).await;
        let halt = || recorded_halt(&cluster.sites[0].folders.home);
        cluster.until("it halted", || halt().is_some()).await;
        let halt = halt().unwrap();
        assert!(halt.is_fork() || halt.to_string().contains("a loss that 0.5.0 signed"), "{halt}");
        cluster.crash(0).await;
        assert_eq!(*cluster.open(0).state().unwrap().header(), held);
    });
}

#[test]
fn a_validator_that_missed_the_second_recovery_is_not_held_back_by_its_votes_after_the_first() {
    each_way(async |cluster, backups, length| {
        go_back(cluster, FOUNDERS, backups).await;
        cluster.grow(length.min(60)).await;
        lose(cluster, FOUNDERS, backups).await;
        cluster.start_all(&[0, 1, 2]).await;
        recover(cluster, &[0, 1, 2], |_| ()).await;
        cluster.start(3).await;
        cluster.pass(20 * BLOCK_TIME).await;
        assert!(cluster.node(3).health().voting);
    });
}

#[test]
fn the_same_backups_recovered_twice_give_two_branches() {
    for recoveries in [1, 2] {
        each_way(async |cluster, backups, length| {
            go_back(cluster, FOUNDERS, backups).await;
            cluster.grow(length).await;
            if recoveries == 2 {
                cluster.crash_all(FOUNDERS).await;
                (0..3).for_each(|index| cluster.remake(index, FOUNDERS));
                cluster.start_all(FOUNDERS).await;
                recover(cluster, FOUNDERS, |_| ()).await;
            }
            cluster.crash(3).await;
            let old = cluster.back_up(3);
            cluster.start(3).await;
            go_back(cluster, FOUNDERS, backups).await;
            outlive(cluster, (3, &old), &[0, 1, 2]).await;
            see_it_halt(cluster, 3).await;
        });
    }
}

#[test]
fn a_new_home_that_has_learnt_only_the_terms_of_a_given_up_branch_halts() {
    see_a_misled_follower_halt(&[0]);
}

#[test]
fn a_misled_follower_halts_although_one_upstream_node_is_off() {
    see_a_misled_follower_halt(&[0, 1, 2, 3, 4]);
}

fn see_a_misled_follower_halt(upstream: &[usize]) {
    each_way(async |cluster, backups, _| {
        let (new, all) = (cluster.newcomers(1, FOUNDERS).await, &[0, 1, 2, 3, 4]);
        cluster.change(all, &new, &[]).await;
        cluster.crash(4).await;
        let given_up = Vec::from_iter(cluster.open(4).epochs().handovers().cloned());
        cluster.start(4).await;
        go_back(cluster, all, backups).await;
        cluster.grow(3).await;

        let follower = cluster.add(Folders::default());
        cluster.open(follower).learn(&given_up).unwrap();
        cluster.sites[follower].settings.upstream = upstream.to_vec();
        cluster.start(follower).await;
        cluster.pass(20 * BLOCK_TIME).await;
        let halt = recorded_halt(&cluster.sites[follower].folders.home);
        assert!(
            halt.is_some_and(|halt| halt.to_string().contains("A recovery gave up")),
            "it has not halted"
        );
    });
}

#[test]
fn newcomers_whose_machines_remember_a_given_up_epoch_vote_in_the_new_one() {
    each_way(async |cluster, backups, length| {
        let (new, all) = (cluster.newcomers(3, FOUNDERS).await, &[0, 1, 2, 3, 4, 5, 6]);
        cluster.change(all, &new, &[]).await;
        cluster.grow(length.min(60)).await;
        go_back(cluster, all, backups).await;
        cluster.start_all(&new).await;
        cluster.change(all, &new, &[]).await;
        cluster.all_vote(all).await;
    });
}

#[test]
fn a_new_follower_that_reaches_only_an_old_home_takes_none_of_its_blocks() {
    each_way(async |cluster, backups, length| {
        cluster.grow(length).await;
        cluster.crash(3).await;
        let old = cluster.add(cluster.sites[3].folders.copy());
        go_back(cluster, FOUNDERS, backups).await;
        let new = cluster.add(Folders::default());
        cluster.sites[new].settings.upstream = vec![old];
        cluster.split(&[FOUNDERS, &[old, new]]);
        cluster.start_all(&[old, new]).await;
        cluster.pass(60 * BLOCK_TIME).await;
        assert_eq!(cluster.height(new), None, "it serves an abandoned branch that stands still");
        assert!(cluster.held(new) < length, "it took a given-up block");
    });
}

#[test]
fn a_lagging_follower_and_a_newcomer_that_reach_only_an_old_home_take_none_of_its_blocks() {
    each_way(async |cluster, backups, _| {
        let (new, follower) = (cluster.newcomers(1, FOUNDERS).await[0], cluster.add(Folders::default()));
        cluster.sites[follower].settings.upstream = vec![3];
        cluster.start(follower).await;
        cluster.schedule_in(500, 0, &[new], &[]).await;
        cluster
            .until("they kept up", || [new, follower].map(|it| cluster.held(it)) == [cluster.held(0); 2])
            .await;
        cluster.crash_all(&[new, follower]).await;
        let before = cluster.held(0) + 1;
        cluster.grow(20).await;
        cluster.crash(3).await;
        let old = cluster.back_up(3);
        go_back(cluster, FOUNDERS, backups).await;
        cluster.crash(3).await;
        cluster.return_to(3, &old);
        cluster.split(&[&[0, 1, 2], &[3, new, follower]]);
        cluster.start_all(&[3, new, follower]).await;
        cluster.pass(60 * BLOCK_TIME).await;
        assert!(cluster.held(3) > before + 10);
        assert!(cluster.held(new) <= before && cluster.held(follower) <= before, "it took a given-up block");
    });
}

/// The live node shows the recovery and its quorum, but no block that would make the follower store the recovery.
#[test]
fn the_answer_of_the_live_branch_lets_in_no_block_of_an_old_home() {
    each_way(async |cluster, backups, _| {
        cluster.grow(20).await;
        cluster.crash(3).await;
        let old = cluster.add(cluster.sites[3].folders.copy());
        go_back(cluster, FOUNDERS, backups).await;
        cluster.sites[0].misinform = Some(std::sync::Arc::new(|bytes| match Response::decode(&bytes) {
            Ok(Response::Attestations(_) | Response::Handovers(_)) => bytes,
            _ => stepwise_types::encode(&Response::Unavailable),
        }));
        let new = cluster.add(Folders::default());
        (cluster.sites[new].settings.upstream, cluster.sites[old].settings.upstream) =
            (vec![0, old], vec![0]);
        cluster.start_all(&[old, new]).await;
        cluster.pass(30 * BLOCK_TIME).await;
        assert_eq!(cluster.held(new), 0, "it took a given-up block");
    });
}

/// Validators of 0.8.0 attest nothing, and no chain has any once it is on protocol 6.
#[test]
fn an_upstream_nodes_word_stands_in_for_a_quorums_only_below_protocol_6() {
    for (protocol, follows) in [(Protocol::numbered(5).unwrap(), true), (Protocol::newest(), false)] {
        simulate_on(protocol, 4, 1, async |cluster| {
            let [follower, empty] = [(); 2].map(|()| cluster.add(Folders::default()));
            [follower, empty].iter().for_each(|&it| cluster.sites[it].settings.upstream = vec![0]);
            cluster.start(follower).await;
            cluster.reach(2, &[follower]).await;
            cluster.crash(follower).await;
            let before = cluster.held(0);
            cluster.sites[0].misinform = Some(std::sync::Arc::new(|bytes| match Response::decode(&bytes) {
                Ok(Response::Attestations(_)) => stepwise_types::encode(&Response::Unavailable),
                _ => bytes,
            }));
            cluster.start_all(&[follower, empty]).await;
            cluster.pass(10 * BLOCK_TIME).await;
            assert_eq!((cluster.held(follower) > before, cluster.held(empty)), (follows, 0));
        });
    }
}

#[test]
fn a_follower_that_starts_during_a_stall_says_why_it_waits_until_a_quorum_answers() {
    simulate_on(Protocol::newest(), 4, 1, async |cluster| {
        cluster.reach(3, FOUNDERS).await;
        cluster.crash_all(&[2, 3]).await;
        let follower = cluster.add(Folders::default());
        cluster.sites[follower].settings.upstream = vec![0];
        cluster.start(follower).await;
        cluster.pass(10 * BLOCK_TIME).await;
        assert!(cluster.node(follower).follower_wait().is_some_and(|it| it.contains("no quorum")));
        cluster.start_all(&[2, 3]).await;
        cluster.reach(8, &[follower]).await;
        assert_eq!(cluster.node(follower).follower_wait(), None);
    });
}

#[test]
#[should_panic(expected = "known issue: it took given-up blocks")]
fn known_issue_a_restored_validator_that_reaches_only_an_old_home_takes_none_of_its_blocks() {
    simulate_on(Protocol::newest(), 4, 1, async |cluster| {
        cluster.all_vote(FOUNDERS).await;
        cluster.crash_all(FOUNDERS).await;
        let backups = Vec::from_iter(FOUNDERS.iter().map(|&index| cluster.back_up(index)));
        let before = cluster.open(2).history().last().unwrap();
        cluster.start_all(FOUNDERS).await;
        cluster.all_vote(FOUNDERS).await;
        cluster.grow(20).await;
        cluster.crash(3).await;
        let old = cluster.back_up(3);
        go_back(cluster, FOUNDERS, &backups).await;
        cluster.crash_all(&[2, 3]).await;
        cluster.return_to(2, &backups[2]);
        cluster.return_to(3, &old);
        cluster.split(&[&[0, 1], &[2, 3]]);
        let votes = cluster.sim.count_votes(&cluster.sites[2].identity());
        cluster.start_all(&[2, 3]).await;
        for _ in 0..100 {
            cluster.pass(BLOCK_TIME / 2).await;
            assert_eq!(cluster.height(2), None, "it serves an abandoned branch");
        }
        assert_eq!(cluster.sim.count_votes(&cluster.sites[2].identity()), votes);
        assert!(cluster.held(2) < before + 10, "known issue: it took given-up blocks");
    });
}

/// Validator 3 goes off with blocks that only its consensus data has, and the others lose them. Gives the last height.
async fn lose_unapplied_blocks(cluster: &mut Cluster) -> u64 {
    cluster.crash_all(FOUNDERS).await;
    let backups = Vec::from_iter(FOUNDERS.iter().map(|&index| cluster.back_up(index)));
    let ledger = cluster.sites[3].folders.copy();
    cluster.start_all(FOUNDERS).await;
    cluster.all_vote(FOUNDERS).await;
    let lost = cluster.held(3) + 3;
    cluster.reach(lost, FOUNDERS).await;
    cluster.crash(3).await;
    cluster.sites[3].folders = ledger;
    lose(cluster, &[0, 1, 2], &backups).await;
    cluster.start_all(&[0, 1, 2]).await;
    lost
}

#[test]
fn a_validator_applies_no_given_up_block_from_its_consensus_data() {
    each_way(async |cluster, _, _| {
        let lost = lose_unapplied_blocks(cluster).await;
        recover(cluster, &[0, 1, 2], |_| ()).await;
        cluster.split(&[&[0, 1, 2], &[3]]);
        cluster.start(3).await;
        cluster.pass(20 * BLOCK_TIME).await;
        assert!(cluster.held(3) < lost, "it applied a given-up block");
        cluster.sim.heal();
        cluster.all_vote(FOUNDERS).await;
    });
}

/// The same, and the others take a recovery that gives those blocks up.
async fn propose_loss(cluster: &mut Cluster) -> u64 {
    let lost = lose_unapplied_blocks(cluster).await;
    let file = cluster.draft(&[0, 1, 2]).await;
    assert!(file.loss().is_some());
    // The new term has no quorum, so its recovery stays a proposal.
    cluster.split(&[&[0, 1, 3], &[2]]);
    crate::recoveries::apply(cluster, &file, &[0, 1, 2]).await;
    lost
}

#[test]
fn a_validator_that_is_offered_a_loss_applies_no_given_up_block() {
    for keeps_mark in [false, true] {
        each_way(async |cluster, _, _| {
            let lost = propose_loss(cluster).await;
            if !keeps_mark {
                cluster.lose_mark(3);
            }
            cluster.start(3).await;
            cluster.pass(20 * BLOCK_TIME).await;
            assert!(cluster.held(3) < lost, "it applied a given-up block");
            cluster.sim.heal();
            cluster.all_vote(FOUNDERS).await;
        });
    }
}

#[test]
#[should_panic(expected = "known issue: it applied a given-up block")]
fn known_issue_a_validator_that_is_asked_to_testify_applies_no_given_up_block() {
    each_way(async |cluster, _, _| {
        let lost = propose_loss(cluster).await;
        cluster.lose_mark(3);
        cluster.start(3).await;
        cluster.pass(20 * BLOCK_TIME).await;
        assert!(cluster.held(3) < lost);
        drop(cluster.node(3).testify().await);
        cluster.pass(5 * BLOCK_TIME).await;
        assert!(cluster.held(3) < lost, "known issue: it applied a given-up block");
    });
}

#[test]
fn a_node_that_learns_of_a_loss_and_a_later_term_at_once_waits_for_no_lost_block() {
    simulate_on(Protocol::newest(), 4, 1, async |cluster| {
        cluster.reach(120, FOUNDERS).await;
        cluster.crash_all(FOUNDERS).await;
        let others = &[0, 1, 2];
        others.iter().for_each(|&index| crate::recoveries::restore_to_the_start(cluster, index));
        cluster.wipe(3);
        cluster.start_all(FOUNDERS).await;
        cluster.until("it knows the lost height", || cluster.node(3).health().network_height >= 120).await;
        cluster.split(&[others, &[3]]);
        recover(cluster, others, |_| ()).await;
        cluster.reach(3, others).await;
        cluster.crash_all(others).await;
        cluster.remake(2, FOUNDERS);
        cluster.start_all(others).await;
        let file = cluster.draft(others).await;
        assert!(file.loss().is_none());
        crate::recoveries::apply(cluster, &file, others).await;
        cluster.reach(10, others).await;
        cluster.sim.heal();
        cluster.reach(15, FOUNDERS).await;
        assert!(cluster.held(3) < 100, "it served only at {}", cluster.held(3));
    });
}
