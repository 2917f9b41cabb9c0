//! The chain stops near a change of roster, and the survivors must show whether the next epoch began.

use super::*;
use stepwise_sim::cluster::{simulate_under, simulate_with};
use stepwise_types::{BlockTimeChange, Params, RosterChange};

/// The roster changes. `survivors` stop at the old epoch's last block: the last of them before it if `one_is_off`, and
/// the others with a vote for it. The rest go on, and lose their homes. It gives that height.
async fn lose_the_next_epoch(
    cluster: &mut Cluster,
    (joining, leaving): (usize, &[usize]),
    survivors: &[usize],
    one_is_off: bool,
) -> Height {
    let new = cluster.newcomers(joining, ALL).await;
    let all = [ALL, &new].concat();
    let last = cluster.schedule(0, &new, leaving).await;
    cluster.lock_in(0, last).await;
    let (voters, off) = survivors.split_at(survivors.len() - usize::from(one_is_off));
    crash(cluster, off).await;
    cluster.crash_after_voting(voters).await;
    assert!(survivors.iter().all(|&index| cluster.open(index).history().last() < Some(last)));
    let lost = Vec::from_iter(all.iter().copied().filter(|index| !survivors.contains(index)));
    cluster.reach(last + 3, &lost).await;
    crash(cluster, &lost).await;
    lost.iter().for_each(|&index| cluster.remake(index, &all));
    start(cluster, &all).await;
    last
}

#[test]
fn the_old_epochs_records_do_not_rule_out_blocks_of_the_next_one() {
    simulate(6, async |cluster| {
        let last = lose_the_next_epoch(cluster, (3, &[]), &[0, 1], true).await;
        let file = cluster.draft(&[0, 1, 2, 3, 4, 5, 6]).await;
        assert_eq!(
            (file.signed.recovery.epoch, file.loss().map(|loss| loss.end + loss.kept)),
            (0, Some(last))
        );
    });
}

#[test]
fn a_home_that_is_made_again_at_an_epochs_end_has_no_intact_record_of_the_next() {
    simulate(6, async |cluster| {
        let last = lose_the_next_epoch(cluster, (2, &[0, 1]), &[0, 1, 2], false).await;
        cluster.until("the old epoch ended", || (0..6).all(|index| cluster.held(index) == last)).await;
        for _ in 0..2 {
            let file = cluster.draft(&[0, 1, 2, 3, 4, 5]).await;
            assert_eq!(
                (file.signed.recovery.epoch, file.loss().map(|loss| loss.end + loss.kept)),
                (1, Some(last))
            );
            cluster.crash(3).await;
            cluster.start(3).await;
        }
    });
}

#[test]
fn survivors_that_the_next_epoch_needs_show_that_it_has_no_block() {
    simulate(6, async |cluster| {
        let new = cluster.newcomers(1, ALL).await;
        let last = cluster.schedule(0, &new, &[3]).await;
        cluster.lock_in(0, last).await;
        cluster.crash(1).await;
        cluster.crash_after_voting(&[0]).await;
        cluster.until("it is final", || cluster.held(2) == last).await;
        let (block, all) = (tip(cluster, 2), [0, 1, 2, 3, 4]);
        crash(cluster, &[2, 3, 4]).await;
        [2, 3, 4].into_iter().for_each(|index| cluster.remake(index, &all));
        start(cluster, &all).await;
        let file = cluster.draft(&all).await;
        assert_eq!((&file.signed.recovery.kept[..], file.loss()), (&[block.hash()][..], None));
        apply(cluster, &file, ALL).await;
        goes_on_with(cluster, &block, &[0, 1, 2, 4]).await;
    });
}

#[test]
fn a_newcomer_that_is_made_again_earns_no_record_from_backups_of_the_old_epoch() {
    simulate(6, async |cluster| {
        let new = cluster.newcomers(3, ALL).await;
        let all = [ALL, &new].concat();
        crash(cluster, &new).await;
        let last = cluster.schedule(0, &new, &[]).await;
        cluster.pass(2 * BLOCK_TIME).await;
        let copies =
            Vec::from_iter(cluster.sites.iter().map(|it| (it.folders.copy(), it.machine.disk_image())));
        start(cluster, &new).await;
        cluster.reach(last + 2, &all).await;
        crash(cluster, &all).await;
        for (site, (folders, image)) in cluster.sites.iter_mut().zip(copies) {
            site.machine.restore_disk(&image);
            site.folders = folders;
            site.witness().set(None);
        }
        new.iter().for_each(|&index| cluster.remake(index, &all));
        start(cluster, &all).await;
        cluster.pass(30 * BLOCK_TIME).await;
        for index in new {
            assert_eq!(cluster.held(index), cluster.held(0));
            assert!(!cluster.sites[index].has_mark());
        }
    });
}

#[test]
fn the_holders_of_an_epochs_last_block_go_on_after_a_loss_that_kept_it() {
    simulate(6, async |cluster| {
        let new = cluster.newcomers(1, ALL).await;
        let last = cluster.schedule(0, &new, &[3]).await;
        cluster.lock_in(0, last).await;
        crash(cluster, &[1, 4]).await;
        cluster.crash_after_voting(&[0]).await;
        cluster.until("it is final", || cluster.held(2) == last).await;
        let block = tip(cluster, 2);
        crash(cluster, &[2, 3]).await;
        let follower = cluster.add(cluster.sites[2].folders.copy());
        cluster.sites[follower].settings.upstream = vec![0, 1];
        cluster.remake(3, &[0, 1, 2, 3, 4]);
        start(cluster, &[0, 1, 3, 4]).await;
        let mut file = cluster.draft(&[0, 1, 3]).await;
        assert_eq!(file.signed.recovery.kept, [block.hash()]);
        file.signed.recovery.may_lose_payments = true;
        stepwise_sim::cluster::operators().iter().for_each(|key| file.approve(key));
        apply(cluster, &file, &[0, 1, 3]).await;
        cluster.reach(last + 2, &[0, 1, 4]).await;
        start(cluster, &[2, follower]).await;
        cluster.reach(last + 4, &[2, follower]).await;
        cluster.all_vote(&[0, 1, 2, 4]).await;
    });
}

/// No vote to finalize arrives from the block before a change of roster is decided until after it is due.
async fn pass_a_change_unfinalized(cluster: &Cluster, notice: Height) {
    cluster.sites.iter().for_each(|site| site.machine.lose_votes_to_finalize());
    let state = cluster.node(0).serving().unwrap();
    // The first block is under way, and the motion must wait for the next.
    cluster.pass(BLOCK_TIME).await;
    let height = state.height() + notice + 4;
    let remove_validators = vec![cluster.sites[4].identity()];
    let action = Action::Roster(RosterChange { height, remove_validators, ..RosterChange::default() });
    let sequence = state.system().ballots.sequence;
    let motion = Motion { chain_id: cluster.genesis.chain_id(), sequence, expires: height, action };
    for key in operators() {
        cluster.node(0).govern(Message::Approval(motion.approve_on(None, &key))).await.unwrap();
    }
    let view = || cluster.sim.votes().iter().map(|vote| vote.view).max().unwrap();
    let last_view = view() + notice + 6;
    cluster.until("the notice passed", || view() >= last_view).await;
    cluster.split(&[&[0], &[1], &[2], &[3], &[4]]);
    cluster.pass(30 * BLOCK_TIME).await;
}

async fn doubts_a_change(cluster: &Cluster) {
    let words = cluster.testimonies(&[0, 1, 2, 3, 4]).await.unwrap();
    let ending = stepwise_trust::Ending::of(&words).unwrap();
    assert!(words.iter().all(|word| word.is_intact && word.next_roster.is_none()));
    let doubts = ending.doubts.concat();
    assert!(
        doubts.contains("may have decided a change"),
        "{} blocks are kept: {doubts}",
        ending.blocks.len()
    );
}

#[test]
fn a_change_that_no_survivor_knows_to_be_decided_leaves_later_blocks_in_doubt() {
    simulate_with(5, 6, async |cluster| {
        pass_a_change_unfinalized(cluster, cluster.genesis.params.notice_blocks).await;
        doubts_a_change(cluster).await;
    });
}

#[test]
fn so_does_one_whose_notice_had_fewer_blocks_after_a_change_of_the_block_time() {
    let longer_notice = |params| Params { notice_blocks: 20, repair_notice_blocks: 20, ..params };
    simulate_under(longer_notice, 5, 6, async |cluster| {
        let change = BlockTimeChange {
            block_time_ms: 4 * BLOCK_TIME.as_millis() as u64,
            height: cluster.held(0) + 25,
        };
        cluster.decide(Action::BlockTime(change)).await;
        cluster.reach(change.height - 2, &[0]).await;
        pass_a_change_unfinalized(cluster, 5).await;
        doubts_a_change(cluster).await;
    });
}
