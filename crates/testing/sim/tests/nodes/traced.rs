//! What failing seeds have shown, as scripts. `journal/runs/seeds-of-0.8.0.md` and `seeds-of-0.9.0.md` name the seeds.

use crate::recoveries::{ALL, apply, restore_to_the_start};
use std::time::Duration;
use stepwise_node::recorded_halt;
use stepwise_sim::cluster::{BLOCK_TIME, Cluster, Folders, LastWitness, simulate};
use stepwise_types::limits::EXPIRY_WINDOW;

/// The block time changes as they fetch, which starts their catching up afresh.
#[test]
fn a_stopped_chain_resumes_once_a_quorum_has_fetched_a_state_with_another_block_time() {
    simulate(1, async |cluster| {
        cluster.keep_little_history().await;
        cluster.all_vote(ALL).await;
        crate::block_times::change(cluster, 1000).await;
        cluster.grow(2 * EXPIRY_WINDOW).await;
        cluster.crash_all(ALL).await;
        (1..4).for_each(|index| restore_to_the_start(cluster, index));
        let last = cluster.open(0).history().last().unwrap();
        cluster.start_all(ALL).await;
        cluster.reach(last + 5, ALL).await;
    });
}

/// Says whether a validator serves new blocks while its witness is down. It must vote only once that is back.
fn serves_without_its_witness(restarts: bool) -> bool {
    let mut serves = false;
    simulate(1, async |cluster| {
        cluster.all_vote(ALL).await;
        let witness = cluster.sites[3].remote_witness.clone().unwrap();
        witness.set_down(true);
        if restarts {
            cluster.kill(3).await;
            cluster.start(3).await;
        }
        cluster.pass(BLOCK_TIME).await;
        let votes = || cluster.sim.count_votes(&cluster.sites[3].identity());
        let (before, height) = (votes(), cluster.held(0));
        cluster.reach(height + 20, &[0]).await;
        assert!(votes() == before && cluster.held(3) > height + 10);
        serves = cluster.height(3).is_some();
        witness.set_down(false);
        cluster.all_vote(ALL).await;
    });
    serves
}

#[test]
fn a_validator_serves_while_its_witness_is_down() {
    assert_eq!([false, true].map(serves_without_its_witness), [true; 2], "it refuses clients");
}

#[test]
fn a_restored_validator_without_its_witness_serves_only_on_a_quorum_of_others_and_passes_payments_on() {
    simulate(1, async |cluster| {
        cluster.all_vote(ALL).await;
        cluster.grow(10).await;
        cluster.crash_all(&[2, 3]).await;
        let last = cluster.held(0);
        restore_to_the_start(cluster, 3);
        cluster.sites[3].remote_witness.clone().unwrap().set_down(true);
        let votes = cluster.sim.count_votes(&cluster.sites[3].identity());
        cluster.start(3).await;
        for _ in 0..100 {
            cluster.pass(BLOCK_TIME / 5).await;
            assert_eq!(cluster.height(3), None, "it serves on the word of two others");
        }
        cluster.start(2).await;
        cluster.until("it served", || cluster.height(3).is_some()).await;
        assert!(cluster.height(3) >= Some(last));
        for _ in ALL {
            let before = cluster.held(3);
            cluster.pay(3).await;
            cluster.reach(before + 5, &[0, 3]).await;
            let history = cluster.node(0).history().unwrap();
            let has_payment = |height| !history.block(height).unwrap().unwrap().body.transactions.is_empty();
            assert!((before + 1..=before + 5).any(has_payment), "it kept a payment to itself");
        }
        assert_eq!(cluster.sim.count_votes(&cluster.sites[3].identity()), votes);
    });
}

/// A loss gives up the epoch in which node 4 joined. That node keeps the handover, and hears of no recovery. A follower
/// of `upstream` starts empty, before the first new block or after it. This says whether it serves, and does not halt.
fn follows_the_live_branch(upstream: &[usize], is_early: bool) -> bool {
    let mut serves = false;
    simulate(1, async |cluster| {
        let (new, all) = (cluster.newcomers(1, ALL).await, &[0, 1, 2, 3, 4]);
        cluster.change(all, &new, &[]).await;
        cluster.crash_all(all).await;
        all.iter().for_each(|&index| restore_to_the_start(cluster, index));
        cluster.split(&[ALL, &new]);
        cluster.start_all(all).await;
        let follower = cluster.add(Folders::default());
        cluster.sites[follower].settings.upstream = upstream.to_vec();
        ALL.iter().for_each(|&index| cluster.sites[index].settings.distance = BLOCK_TIME / 100);
        apply(cluster, &cluster.draft(ALL).await, ALL).await;
        if !is_early {
            cluster.all_vote(ALL).await;
        }
        cluster.start(follower).await;
        let halt = || recorded_halt(&cluster.sites[follower].folders.home);
        cluster.until("it served or halted", || cluster.height(follower) > Some(0) || halt().is_some()).await;
        serves = halt().is_none();
        if let Some(header) = cluster.node(follower).health().header.filter(|it| it.height > 0) {
            cluster.reach(header.height, &[0]).await;
            assert_eq!(cluster.node(0).history().unwrap().header(header.height).unwrap(), Some(header));
        }
    });
    serves
}

#[test]
fn one_upstream_node_that_missed_a_loss_does_not_halt_an_empty_follower() {
    let follows = |upstream| [false, true].map(|is_early| follows_the_live_branch(upstream, is_early));
    assert_eq!(follows(ALL), [true; 2]);
    assert_eq!(follows(&[0, 1, 2, 3, 4]), [true; 2], "it halts");
}

/// It knows a loss and a later recovery, and has none of their blocks. A second loss then takes that recovery's number.
#[test]
fn a_newcomer_leaves_a_recovery_that_a_later_loss_gave_up() {
    simulate(1, async |cluster| {
        let recover = async |cluster: &Cluster, is_loss| {
            cluster.start_all(ALL).await;
            let file = cluster.draft(ALL).await;
            assert_eq!(file.loss().is_some(), is_loss);
            apply(cluster, &file, ALL).await;
            cluster.all_vote(ALL).await;
        };
        let new = cluster.newcomers(1, ALL).await[0];
        cluster.crash(new).await;
        cluster.grow(40).await;
        cluster.crash_all(ALL).await;
        ALL.iter().for_each(|&index| restore_to_the_start(cluster, index));
        recover(cluster, true).await;
        cluster.grow(15).await;
        cluster.crash_all(ALL).await;
        [2, 3].into_iter().for_each(|index| cluster.lose_mark(index));
        recover(cluster, false).await;
        cluster.crash_all(ALL).await;
        let known = Vec::from_iter(cluster.open(0).epochs().handovers().cloned());
        restore_to_the_start(cluster, new);
        cluster.open(new).learn(&known).unwrap();
        for &index in ALL {
            cluster.remake(index, ALL);
            cluster.lose_mark(index);
            restore_to_the_start(cluster, index);
            cluster.open(index).learn(&known[..1]).unwrap();
        }
        recover(cluster, true).await;
        assert_eq!(cluster.node(0).epochs().unwrap().term(), known[1].term());
        cluster.start(new).await;
        cluster.schedule_in(500, 0, &[new], &[]).await;
        cluster.until("it kept up", || cluster.held(new) == cluster.held(0)).await;
    });
}

/// The founders go back to height 0 twice. It says whether a newcomer with no block then keeps up, or at least halts.
fn copes_with_two_losses(knows_the_first: bool) -> bool {
    let mut copes = false;
    simulate(1, async |cluster| {
        let new = cluster.newcomers(1, ALL).await[0];
        cluster.crash(new).await;
        cluster.wipe(new);
        restore_to_the_start(cluster, new);
        for is_known in [knows_the_first, false] {
            cluster.crash_all(ALL).await;
            for &index in ALL {
                cluster.remake(index, ALL);
                restore_to_the_start(cluster, index);
            }
            cluster.start_all(ALL).await;
            apply(cluster, &cluster.draft(ALL).await, ALL).await;
            cluster.all_vote(ALL).await;
            let handovers = Vec::from_iter(cluster.node(0).epochs().unwrap().handovers().cloned());
            if is_known {
                cluster.open(new).learn(&handovers).unwrap();
            }
        }
        cluster.start(new).await;
        cluster.schedule_in(500, 0, &[new], &[]).await;
        cluster.pass(30 * BLOCK_TIME).await;
        copes = cluster.held(new) > 20 || recorded_halt(&cluster.sites[new].folders.home).is_some();
    });
    copes
}

#[test]
fn a_newcomer_leaves_a_loss_that_a_later_one_has_replaced() {
    assert!(copes_with_two_losses(false));
    assert!(copes_with_two_losses(true), "it is stuck");
}

/// A newcomer's witness holds a mark of a branch that a second loss gave up.
#[test]
fn a_newcomer_with_a_mark_of_another_branch_is_ready_only_on_its_operators_word() {
    simulate(1, async |cluster| {
        cluster.all_vote(ALL).await;
        cluster.crash_all(ALL).await;
        let backups = Vec::from_iter(ALL.iter().map(|&index| cluster.back_up(index)));
        cluster.start_all(ALL).await;
        cluster.all_vote(ALL).await;
        cluster.grow(10).await;
        crate::branches::go_back(cluster, ALL, &backups).await;
        let (new, all) = (cluster.newcomers(1, ALL).await, &[0, 1, 2, 3, 4]);
        cluster.change(all, &new, &[]).await;
        crate::branches::go_back(cluster, all, &backups).await;
        cluster.sites[4].settings.is_unattended = true;
        let past = |cluster: &Cluster| cluster.sites[4].witness().get().unwrap().past;
        let old = past(cluster);
        cluster.start(4).await;
        cluster.schedule_in(500, 0, &new, &[]).await;
        cluster.pass(40 * BLOCK_TIME).await;
        assert!(past(cluster) == old && cluster.held(4) + 2 >= cluster.held(0));
        cluster.console(&cluster.sites[4]).release(LastWitness::Gone).await.unwrap();
        cluster.until("it had a new mark", || past(cluster) != old).await;
    });
}

/// Its time limit is 5 s, in which a chain of short blocks leaves the asker behind.
#[test]
fn a_question_ends_when_the_peers_that_have_it_are_killed() {
    simulate(1, async |cluster| {
        cluster.all_vote(ALL).await;
        (1..4).for_each(|index| cluster.sites[index].machine.set_lag(Duration::from_secs(1)));
        let (node, asked) = (cluster.node(0), cluster.host().elapsed());
        let kill = async {
            cluster.pass(Duration::from_millis(100)).await;
            for index in 1..4 {
                cluster.kill(index).await;
            }
        };
        assert_eq!(futures::join!(node.ask_tip(0), kill).0, None);
        let took = cluster.host().elapsed() - asked;
        assert!(took < Duration::from_millis(500), "{took:?}");
    });
}
