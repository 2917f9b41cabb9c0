//! Operators accept the loss of blocks, and of the changes of roster and the recoveries in them.

use super::*;

/// Gives the height that the validators had reached.
async fn restore_all_to_the_start(cluster: &mut Cluster) -> Height {
    cluster.traffic(30, ALL).await;
    let height = tip(cluster, 0).height;
    crash(cluster, ALL).await;
    (0..cluster.sites.len()).for_each(|index| restore_to_the_start(cluster, index));
    start(cluster, ALL).await;
    height
}

#[test]
fn operators_who_accept_the_loss_get_past_blocks_that_are_gone_and_are_told_which() {
    simulate(4, async |cluster| {
        let height = restore_all_to_the_start(cluster).await;
        let file = cluster.draft(ALL).await;
        let loss = file.loss().unwrap();
        assert!(loss.end == 0 && loss.known_height >= height, "{loss}");
        apply(cluster, &file, &[0]).await;
        cluster.until("it serves again", || ALL.iter().all(|&index| cluster.height(index) > Some(2))).await;
        assert!(tip(cluster, 0).height < height);
    });
}

/// Gives up all blocks, after a restore of each founder, which for some is into a new home.
async fn give_up_everything(cluster: &mut Cluster, remade: &[usize]) {
    let height = restore_all_to_the_start(cluster).await;
    crash(cluster, remade).await;
    for &index in remade {
        cluster.remake(index, ALL);
        restore_to_the_start(cluster, index);
    }
    start(cluster, remade).await;
    let file = cluster.draft(ALL).await;
    let loss = file.loss().unwrap();
    assert!(loss.end == 0 && loss.known_height >= height, "{loss}");
    apply(cluster, &file, ALL).await;
    cluster.accepted.clear();
    cluster.all_vote(ALL).await;
    cluster.traffic(3, ALL).await;
    cluster.settle(ALL).await;
    assert!(tip(cluster, 0).height < height);
}

/// The terms that follow have the numbers of those that were given up, and each founder must vote in them.
async fn needs_every_founder(cluster: &mut Cluster, all: &[usize]) {
    for &index in ALL {
        cluster.crash(index).await;
        let rest = Vec::from_iter(all.iter().copied().filter(|other| *other != index));
        cluster.reach(tip(cluster, rest[0]).height + 2, &rest).await;
        cluster.start(index).await;
        cluster.all_vote(all).await;
    }
    cluster.settle(all).await;
}

#[test]
fn a_loss_can_be_accepted_after_a_restore_to_before_a_change_of_roster() {
    for remade in [&[][..], &[2, 3]] {
        simulate(4, async |cluster| {
            let (new, all) = (cluster.newcomers(1, ALL).await, &[0, 1, 2, 3, 4]);
            cluster.change(all, &new, &[]).await;
            crash(cluster, &new).await;
            give_up_everything(cluster, remade).await;
            cluster.remake(4, ALL);
            cluster.start(4).await;
            cluster.change(all, &new, &[]).await;
            needs_every_founder(cluster, all).await;
        });
    }
}

#[test]
fn homes_that_are_put_back_to_different_blocks_before_a_lost_change_get_level() {
    // The second time, the highest homes have pruned the blocks that the others lack.
    for is_pruned in [false, true] {
        simulate(4, async |cluster| {
            if is_pruned {
                cluster.keep_little_history().await;
                cluster.grow(2 * EXPIRY_WINDOW).await;
            }
            cluster.traffic(2, ALL).await;
            let backups = [0, 1].map(|index| cluster.back_up(index));
            let new = cluster.newcomers(1, ALL).await;
            cluster.change(&[ALL, &new].concat(), &new, &[]).await;
            crash(cluster, &[ALL, &new].concat()).await;
            for index in [0, 1] {
                cluster.put_back(index, &backups[index]);
                restore_to_the_start(cluster, index + 2);
            }
            start(cluster, ALL).await;
            cluster.pass(60 * BLOCK_TIME).await;
            let file = cluster.try_draft(ALL).await.expect("a draft");
            assert!(cluster.held(2) == 0 && file.signed.recovery.last == tip(cluster, 0));
            apply(cluster, &file, &[2, 3, 0, 1]).await;
            cluster.all_vote(ALL).await;
            goes_on_with(cluster, &file.signed.recovery.last, ALL).await;
        });
    }
}

#[test]
fn founders_that_are_made_again_beside_pruned_homes_get_level_before_a_lost_change() {
    for seed in 0..3 {
        simulate(seed, async |cluster| {
            cluster.keep_little_history().await;
            cluster.grow(2 * EXPIRY_WINDOW).await;
            let backups = [0, 1].map(|index| cluster.back_up(index));
            let new = cluster.newcomers(1, ALL).await;
            cluster.change(&[ALL, &new].concat(), &new, &[]).await;
            crash(cluster, &[ALL, &new].concat()).await;
            for index in [0, 1] {
                restore_with_handovers(cluster, index, &backups[index]);
                cluster.remake(index + 2, ALL);
                restore_to_the_start(cluster, index + 2);
            }
            start(cluster, ALL).await;
            cluster.pass(60 * BLOCK_TIME).await;
            let file = cluster.try_draft(ALL).await.expect("a draft");
            apply(cluster, &file, &[2, 3, 0, 1]).await;
            cluster.all_vote(ALL).await;
            goes_on_with(cluster, &file.signed.recovery.last, ALL).await;
        });
    }
}

/// Puts a home back as a restore does.
fn restore_with_handovers(cluster: &mut Cluster, index: usize, backup: &Backup) {
    let handovers = Vec::from_iter(cluster.open(index).epochs().handovers().cloned());
    cluster.put_back(index, backup);
    cluster.open(index).learn(&handovers).unwrap();
}

#[test]
fn homes_with_no_state_get_level_before_a_lost_change() {
    simulate(4, async |cluster| {
        let backups = [0, 1].map(|index| cluster.back_up(index));
        let new = cluster.newcomers(1, ALL).await;
        cluster.change(&[ALL, &new].concat(), &new, &[]).await;
        crash(cluster, &[ALL, &new].concat()).await;
        for index in [0, 1] {
            restore_with_handovers(cluster, index, &backups[index]);
            cluster.remake(index + 2, ALL);
        }
        start(cluster, ALL).await;
        cluster.pass(60 * BLOCK_TIME).await;
        assert!(cluster.testimonies(&[0, 1]).await.is_some());
        assert!(cluster.testimonies(&[2, 3]).await.unwrap().iter().all(|word| word.last.is_none()));
        let file = cluster.try_draft(ALL).await.expect("a draft");
        apply(cluster, &file, &[2, 3, 0, 1]).await;
        cluster.all_vote(ALL).await;
        goes_on_with(cluster, &file.signed.recovery.last, ALL).await;
    });
}

#[test]
fn a_loss_can_be_accepted_after_a_restore_to_before_a_recovery() {
    simulate(4, async |cluster| {
        cluster.all_vote(ALL).await;
        crash(cluster, ALL).await;
        (1..4).for_each(|index| cluster.remake(index, ALL));
        start(cluster, ALL).await;
        let file = cluster.draft(ALL).await;
        apply(cluster, &file, ALL).await;
        cluster.all_vote(ALL).await;
        give_up_everything(cluster, &[]).await;
        assert!(refusal(cluster, &file, 0).await.contains("another history"));
        needs_every_founder(cluster, ALL).await;
    });
}

#[test]
fn what_waited_on_nodes_that_were_cut_off_does_not_run_after_a_loss() {
    for seed in 0..4 {
        simulate(seed, async |cluster| {
            let follower = cluster.add(Folders::default());
            cluster.sites[follower].settings.upstream = vec![0];
            cluster.start(follower).await;
            cluster.reach(3, &[follower]).await;
            cluster.split(&[&[0], &[1, 2, 3]]);
            cluster.pass(BLOCK_TIME).await;
            let first = cluster.pay(0).await;
            let second = cluster.pay(follower).await;
            *cluster.is_silent.lock() = true;
            let (chain_id, expires) = (cluster.genesis.chain_id(), tip(cluster, 0).height + 50);
            let motion = Motion { chain_id, sequence: 0, expires, action: Action::BlockWeight(7_000_000) };
            for key in operators() {
                cluster.node(0).govern(Message::Approval(motion.approve(&key))).await.unwrap();
            }
            cluster.accepted.clear();
            cluster.pass(10 * BLOCK_TIME).await;
            crash(cluster, &[1, 2, 3]).await;
            (1..4).for_each(|index| cluster.remake(index, ALL));
            cluster.sim.heal();
            start(cluster, &[1, 2, 3]).await;
            let file = cluster.draft(ALL).await;
            assert!(file.loss().is_some());
            apply(cluster, &file, &[3]).await;
            cluster.pass(seed as u32 * 2 * BLOCK_TIME).await;
            *cluster.is_silent.lock() = false;
            cluster.reach(file.signed.recovery.end() + 10, &[0, follower]).await;
            for (index, id) in [(0, first), (follower, second)] {
                assert_eq!(cluster.node(index).transaction(&id), Ok(TransactionStatus::Unknown));
            }
            assert_eq!(cluster.node(0).serving().unwrap().system().ballots.sequence, 0);
            cluster.traffic(3, &[0, follower]).await;
            cluster.settle(&[0, 1, follower]).await;
        });
    }
}
