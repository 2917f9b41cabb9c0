//! Operators vouch for backups, so the chain forks. A follower or a client holds a block that was lost.

use stepwise_chain::{Request, Response, Sealed};
use stepwise_node::recorded_halt;
use stepwise_sim::cluster::{BLOCK_TIME, Backup, Cluster, Folders, keys, simulate};
use stepwise_trust::{Committee, Relation};
use stepwise_types::{Header, Height};

const ALL: &[usize] = &[0, 1, 2, 3];

async fn tip(cluster: &Cluster, index: usize) -> Sealed {
    let Response::Tip(Some(tip)) = cluster.node(index).answer(Request::Tip).await else { panic!("no tip") };
    *tip
}

async fn show(cluster: &Cluster, index: usize, sealed: &Sealed) -> Relation {
    let answer = cluster.node(index).answer(Request::Show(sealed.clone().into())).await;
    let Response::Shown(relation) = answer else { panic!("the seal was not weighed") };
    relation
}

/// Every validator loses this many blocks, and is left stopped. It gives the last of them, which `holders` have too.
async fn lose(
    cluster: &mut Cluster,
    blocks: Height,
    holders: &[usize],
    restore: fn(&mut Cluster, usize, &Backup),
) -> Sealed {
    cluster.reach(3, ALL).await;
    cluster.crash_all(ALL).await;
    let backups = Vec::from_iter(ALL.iter().map(|&index| cluster.back_up(index)));
    cluster.start_all(&[ALL, holders].concat()).await;
    cluster.all_vote(ALL).await;
    cluster.reach(cluster.held(0) + blocks, ALL).await;
    let lost = tip(cluster, 0).await;
    cluster.reach(lost.header.height, holders).await;
    cluster.crash_all(ALL).await;
    ALL.iter().for_each(|&index| restore(cluster, index, &backups[index]));
    cluster.has_twins = true;
    lost
}

async fn all_halt(cluster: &Cluster) {
    let has_halted =
        |&index: &usize| recorded_halt(&cluster.sites[index].folders.home).is_some_and(|it| it.is_fork());
    cluster.until("every validator halted", || ALL.iter().all(has_halted)).await;
}

async fn none_serves(cluster: &Cluster) {
    for _ in 0..40 {
        assert!(ALL.iter().all(|&index| cluster.height(index).is_none()));
        cluster.pass(BLOCK_TIME).await;
    }
}

fn follower_of_one(cluster: &mut Cluster) -> usize {
    let follower = cluster.add(Folders::default());
    cluster.sites[follower].settings.upstream = vec![0];
    follower
}

#[test]
fn no_validator_serves_a_fork_that_is_below_a_clients_block_and_all_halt_once_it_gets_there() {
    simulate(1, async |cluster| {
        let lost = lose(cluster, 30, &[], Cluster::return_to).await;
        cluster.start_all(ALL).await;
        cluster.all_vote(ALL).await;
        assert_eq!(show(cluster, 0, &lost).await, Relation::Behind);
        assert_eq!(cluster.height(0), None);
        cluster.pass(3 * BLOCK_TIME).await;
        none_serves(cluster).await;
        all_halt(cluster).await;
    });
}

#[test]
fn one_conflicting_seal_halts_every_validator() {
    simulate(2, async |cluster| {
        let lost = lose(cluster, 3, &[], Cluster::return_to).await;
        cluster.start_all(ALL).await;
        cluster.reach(lost.header.height + 5, ALL).await;
        assert_eq!(show(cluster, 0, &lost).await, Relation::Forked);
        assert_eq!(cluster.height(0), None);
        all_halt(cluster).await;
    });
}

#[test]
fn a_follower_with_lost_blocks_stops_the_fork_whether_it_is_ahead_or_comes_back_later() {
    for is_away in [false, true] {
        simulate(3, async |cluster| {
            let follower = follower_of_one(cluster);
            let lost = lose(cluster, 30, &[follower], Cluster::return_to).await;
            if is_away {
                cluster.crash(follower).await;
            }
            cluster.start_all(ALL).await;
            if is_away {
                cluster.reach(lost.header.height + 5, ALL).await;
                cluster.start(follower).await;
            }
            cluster.pass(5 * BLOCK_TIME).await;
            none_serves(cluster).await;
            if is_away {
                all_halt(cluster).await;
            }
        });
    }
}

#[test]
fn no_word_for_an_image_counts_while_a_running_follower_holds_later_blocks() {
    for (seed, is_running) in [(7, false), (8, true)] {
        simulate(seed, async |cluster| {
            let follower = follower_of_one(cluster);
            lose(cluster, 4, &[follower], Cluster::put_back).await;
            let votes = cluster.sim.votes().len();
            if is_running {
                cluster.start_all(ALL).await;
                cluster.pass(10 * BLOCK_TIME).await;
            }
            for &index in ALL {
                cluster.vouch(index).await;
            }
            if !is_running {
                cluster.start_all(ALL).await;
            }
            none_serves(cluster).await;
            assert_eq!(cluster.sim.votes().len(), votes, "a validator voted");
            for &index in ALL {
                assert!(!cluster.sites[index].has_mark());
                assert!(cluster.node(index).health().vouch_refusal.unwrap().contains("a final block"));
            }
        });
    }
}

#[test]
fn restored_validators_cast_no_vote_before_they_have_the_blocks_that_a_late_answer_shows() {
    simulate(10, async |cluster| {
        cluster.reach(2, ALL).await;
        cluster.crash(3).await;
        let old = cluster.back_up(3);
        cluster.start(3).await;
        let restore_three = |cluster: &mut Cluster, index: usize, backup: &Backup| {
            if index < 3 {
                cluster.sites[index].restore(backup);
            }
        };
        let lost = lose(cluster, 100, &[], restore_three).await.header.height;
        let (latest, votes) = (cluster.back_up(3), cluster.sim.votes().len());
        // First everybody answers, and nobody knows of the blocks. Then one has their seal, and only then the blocks.
        cluster.sites[3].restore(&old);
        cluster.start_all(ALL).await;
        cluster.pass(20 * BLOCK_TIME).await;
        cluster.crash(3).await;
        cluster.sites[3].restore(&latest);
        crate::recoveries::restore_to_the_start(cluster, 3);
        cluster.start(3).await;
        cluster.pass(30 * BLOCK_TIME).await;
        assert!(cluster.held(0) < lost);
        assert!(cluster.node(0).health().network_height >= lost);
        assert_eq!(cluster.sim.votes().len(), votes, "a validator voted before it had caught up");
        cluster.crash(3).await;
        cluster.sites[3].restore(&latest);
        cluster.start(3).await;
        cluster.reach(lost + 2, ALL).await;
    });
}

/// Here the late answer has the certificates that the others' marks need, so that only the blocks are missing.
#[test]
fn restored_validators_that_a_late_answer_informs_fetch_its_blocks_before_they_vote() {
    simulate(10, async |cluster| {
        let (restored, old) = (&ALL[..3], cluster.back_up(3));
        let restore_three = |cluster: &mut Cluster, index: usize, backup: &Backup| {
            if index < 3 {
                cluster.sites[index].restore(backup);
            }
        };
        let lost = lose(cluster, 12, &[], restore_three).await.header.height;
        let latest = cluster.back_up(3);
        let votes =
            |cluster: &Cluster, index: usize| cluster.sim.count_votes(&cluster.sites[index].identity());
        let before = Vec::from_iter(restored.iter().map(|&index| votes(cluster, index)));
        cluster.sites[3].restore(&old);
        cluster.start_all(ALL).await;
        cluster.pass(10 * BLOCK_TIME).await;
        cluster.crash(3).await;
        cluster.sites[3].restore(&latest);
        restored.iter().for_each(|&index| cluster.sites[index].machine.set_work_time(BLOCK_TIME / 4));
        cluster.start(3).await;
        let has_caught_up = |&index: &usize| {
            let is_level = cluster.held(index) >= lost;
            assert!(
                is_level || votes(cluster, index) == before[index],
                "{index} voted before it had caught up"
            );
            is_level
        };
        cluster
            .until("they had caught up", || restored.iter().filter(|it| has_caught_up(it)).count() == 3)
            .await;
        restored.iter().for_each(|&index| cluster.sites[index].machine.set_work_time(Default::default()));
        cluster.all_vote(ALL).await;
    });
}

async fn take_no_word(cluster: &mut Cluster, nodes: &[usize]) {
    for &index in nodes {
        cluster.vouch(index).await;
    }
    cluster.start_all(nodes).await;
    cluster.pass(20 * BLOCK_TIME).await;
    assert!(nodes.iter().all(|&index| !cluster.sites[index].has_mark()));
}

#[test]
fn no_word_for_an_image_from_before_a_recovery_counts_beside_a_follower_or_after_it_has_gone() {
    simulate(9, async |cluster| {
        let follower = follower_of_one(cluster);
        cluster.reach(3, ALL).await;
        cluster.crash_all(ALL).await;
        let backups = Vec::from_iter(ALL.iter().map(|&index| cluster.back_up(index)));
        ALL.iter().for_each(|&index| cluster.put_back(index, &backups[index]));
        cluster.start_all(&[ALL, &[follower]].concat()).await;
        let file = cluster.draft(ALL).await;
        for &index in ALL {
            cluster.node(index).recover(file.clone()).await.unwrap();
        }
        cluster.reach(cluster.held(0) + 5, &[follower]).await;
        cluster.crash_all(ALL).await;
        ALL.iter().for_each(|&index| cluster.put_back(index, &backups[index]));
        take_no_word(cluster, ALL).await;
        cluster.crash_all(&[ALL, &[follower]].concat()).await;
        take_no_word(cluster, ALL).await;
    });
}

#[test]
fn validators_that_voted_for_a_block_take_its_seal_from_whoever_shows_it_and_go_on() {
    simulate(6, async |cluster| {
        let others = &[1, 2, 3];
        cluster.crash_after_voting(others).await;
        cluster.pass(BLOCK_TIME).await;
        let sealed = tip(cluster, 0).await;
        cluster.crash(0).await;
        cluster.start_all(others).await;
        for &index in others {
            while cluster.node(index).history().is_err() {
                cluster.pass(BLOCK_TIME / 1000).await;
            }
            assert_eq!(show(cluster, index, &sealed).await, Relation::Behind);
        }
        cluster.reach(sealed.header.height + 2, others).await;
    });
}

async fn ignores(cluster: &mut Cluster, nodes: &[usize], seals: &[Sealed]) {
    for &index in nodes {
        for sealed in seals {
            assert_eq!(show(cluster, index, sealed).await, Relation::Unknown);
        }
        assert!(cluster.height(index).is_some());
    }
    cluster.traffic(5, nodes).await;
    cluster.settle(nodes).await;
}

#[test]
fn a_seal_of_an_abandoned_branch_stops_nobody() {
    simulate(4, async |cluster| {
        let follower = follower_of_one(cluster);
        let lost = lose(cluster, 10, &[follower], Cluster::put_back).await;
        cluster.start_all(ALL).await;
        let file = cluster.draft(ALL).await;
        assert!(file.loss().unwrap().is_certain(), "the follower was not named, but has shown its block");
        for &index in ALL {
            cluster.node(index).recover(file.clone()).await.unwrap();
        }
        for height in [0, lost.header.height + 2] {
            cluster.reach(height, ALL).await;
            ignores(cluster, ALL, std::slice::from_ref(&lost)).await;
        }
    });
}

#[test]
fn a_former_quorums_seal_stops_nobody_not_even_a_node_that_has_yet_to_learn_that_they_left() {
    simulate(5, async |cluster| {
        let follower = follower_of_one(cluster);
        cluster.start(follower).await;
        cluster.reach(3, &[follower]).await;
        let (real, founders) =
            (tip(cluster, follower).await.header, Committee::new(&cluster.genesis).unwrap());
        let forged = [real.height, 1000].map(|height| {
            let header = Header { height, weight: 77, ..real.clone() };
            Sealed { seal: founders.seal(&keys(), &header).unwrap(), header }
        });
        cluster.crash(follower).await;
        let new = cluster.newcomers(3, ALL).await;
        let next = [&[0], &new[..]].concat();
        cluster.change(&next, &new, &ALL[1..]).await;
        ignores(cluster, &next, &forged).await;

        cluster.kill(0).await;
        cluster.start(follower).await;
        cluster.pass(BLOCK_TIME).await;
        assert_eq!(show(cluster, follower, &forged[0]).await, Relation::Forked);
        cluster.pass(10 * BLOCK_TIME).await;
        cluster.start(0).await;
        cluster.reach(cluster.held(next[1]) + 3, &[0, follower]).await;
    });
}

#[test]
fn a_lost_block_stops_a_fork_that_has_changed_its_validators() {
    simulate(2, async |cluster| {
        let lost = lose(cluster, 3, &[], Cluster::return_to).await;
        cluster.start_all(ALL).await;
        cluster.reach(lost.header.height + 5, ALL).await;
        let new = cluster.newcomers(1, ALL).await;
        cluster.change(&[ALL, &new].concat(), &new, &[]).await;
        assert_eq!(show(cluster, 0, &lost).await, Relation::Forked, "the fork goes on");
        all_halt(cluster).await;
    });
}

/// One operator is truthful, and its validator is off at first.
#[test]
fn a_quorums_false_word_forks_nothing_while_no_later_block_is_in_reach() {
    simulate(7, async |cluster| {
        let restore_three = |cluster: &mut Cluster, index: usize, backup: &Backup| match index {
            3 => cluster.lose_mark(index),
            _ => cluster.put_back(index, backup),
        };
        let (lost, restored) = (lose(cluster, 4, &[], restore_three).await.header, &ALL[..3]);
        for nodes in [restored, &[3]] {
            cluster.start_all(nodes).await;
            for &index in nodes {
                cluster.vouch(index).await;
            }
            cluster.pass(60 * BLOCK_TIME).await;
            let held = cluster.node(0).history().unwrap().header(lost.height).unwrap();
            assert!(held.is_none_or(|held| held == lost), "a final block is replaced");
            // A restart does not make a word count.
            cluster.kill(0).await;
            cluster.start(0).await;
        }
    });
}

#[test]
fn no_word_for_an_image_counts_while_its_rebooted_witness_has_its_disk() {
    simulate(7, async |cluster| {
        let restore = |cluster: &mut Cluster, index: usize, backup: &Backup| {
            cluster.sites[index].restore(backup);
            cluster.lose_mark(index);
        };
        lose(cluster, 4, &[], restore).await;
        take_no_word(cluster, ALL).await;
        for &index in ALL {
            assert!(cluster.node(index).health().vouch_refusal.unwrap().contains("lacks a vote"));
        }
    });
}

#[test]
fn a_true_word_counts_although_the_only_holder_of_the_last_block_is_off() {
    simulate(6, async |cluster| {
        let (others, follower) = (&[1, 2, 3], follower_of_one(cluster));
        cluster.start(follower).await;
        cluster.reach(3, &[follower]).await;
        cluster.crash_after_voting(others).await;
        cluster.pass(BLOCK_TIME).await;
        let last = tip(cluster, 0).await.header.height;
        cluster.reach(last, &[follower]).await;
        cluster.crash_all(&[0, follower]).await;
        assert!(others.iter().all(|&index| cluster.open(index).history().last() < Some(last)));
        others.iter().for_each(|&index| cluster.lose_mark(index));
        cluster.sites[follower].settings.upstream = others.to_vec();
        cluster.start_all(&[1, 2, 3, follower]).await;
        for &index in others {
            cluster.vouch(index).await;
        }
        cluster.pass(20 * BLOCK_TIME).await;
        assert!(
            others.iter().all(|&index| cluster.sites[index].has_mark() && cluster.height(index).is_none())
        );
        let file = cluster.draft(others).await;
        assert!(file.loss().is_none());
        crate::recoveries::apply(cluster, &file, others).await;
        cluster.reach(last + 2, &[1, 2, 3, follower]).await;
    });
}

#[test]
fn a_follower_that_has_halted_a_fork_halts_too() {
    simulate(3, async |cluster| {
        let follower = follower_of_one(cluster);
        let lost = lose(cluster, 30, &[follower], Cluster::return_to).await;
        cluster.crash(follower).await;
        cluster.start_all(ALL).await;
        cluster.reach(lost.header.height + 5, ALL).await;
        cluster.start(follower).await;
        all_halt(cluster).await;
        cluster.pass(30 * BLOCK_TIME).await;
        let halt = recorded_halt(&cluster.sites[follower].folders.home);
        assert!(halt.is_some_and(|it| it.is_fork()), "the follower is only stale");
    });
}

#[test]
#[should_panic(expected = "known issue: a final block is replaced")]
fn known_issue_witnesses_that_resume_from_snapshots_of_their_memory_fork_nothing() {
    simulate(2, async |cluster| {
        let lost = lose(cluster, 3, &[], Cluster::return_to).await.header;
        cluster.start_all(ALL).await;
        cluster.pass(30 * BLOCK_TIME).await;
        let held = cluster.node(0).history().unwrap().header(lost.height).unwrap();
        assert!(held.is_none_or(|held| held == lost), "known issue: a final block is replaced");
    });
}

#[test]
#[should_panic(expected = "known issue: the fork goes on")]
fn known_issue_a_lost_block_stops_a_fork_that_has_replaced_most_of_its_validators() {
    simulate(2, async |cluster| {
        let lost = lose(cluster, 3, &[], Cluster::return_to).await;
        cluster.start_all(ALL).await;
        cluster.reach(lost.header.height + 5, ALL).await;
        let new = cluster.newcomers(3, ALL).await;
        cluster.change(&[&[0], &new[..]].concat(), &new, &ALL[1..]).await;
        assert!(show(cluster, 0, &lost).await == Relation::Forked, "known issue: the fork goes on");
    });
}
