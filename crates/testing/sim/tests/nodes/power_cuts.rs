//! The power fails at each write that a validator makes while it takes a recovery.

use crate::recoveries::{ALL, apply, restore_to_the_start};
use stepwise_node::Unavailable;
use stepwise_sim::cluster::{BLOCK_TIME, simulate};

/// Where a validator's power fails while it takes a recovery: after so many changes to one of its disks.
#[derive(Clone, Copy, Debug)]
enum Cut {
    Home(u64),
    History(u64),
    Consensus(u64),
}

/// All founders lose power there, in a loss that gives up a change of roster. It says whether they got past that point.
fn give_up_a_change_with(cut: Cut) -> bool {
    let mut has_passed = false;
    simulate(4, async |cluster| {
        let (new, all) = (cluster.newcomers(1, ALL).await, &[0, 1, 2, 3, 4]);
        cluster.change(all, &new, &[]).await;
        cluster.reach(cluster.held(0) + 5, all).await;
        cluster.crash_all(&new).await;
        cluster.crash_all(ALL).await;
        ALL.iter().for_each(|&index| restore_to_the_start(cluster, index));
        cluster.start_all(ALL).await;
        let file = cluster.draft(ALL).await;
        cluster.split(&[&[0], &[1], &[2], &[3]]);
        for &index in ALL {
            let site = &cluster.sites[index];
            match cut {
                Cut::Home(count) => site.folders.home.fail_after(Some(count)),
                Cut::History(count) => site.folders.history.fail_after(Some(count)),
                Cut::Consensus(count) => site.machine.fail_removals_after(count),
            }
            drop(cluster.node(index).recover(file.clone()).await);
        }
        cluster.pass(BLOCK_TIME / 4).await;
        has_passed = !matches!(cluster.node(0).serving(), Err(Unavailable::Halted(_)));
        cluster.crash_all(ALL).await;
        cluster.sim.heal();
        cluster.start_all(ALL).await;

        cluster.pass(10 * BLOCK_TIME).await;
        if cluster.height(0).is_none() {
            let file = cluster.draft(ALL).await;
            assert_eq!(file.loss().map(|loss| loss.end), Some(0), "{cut:?}");
            apply(cluster, &file, ALL).await;
        }
        cluster.accepted.clear();
        cluster.all_vote(ALL).await;
        cluster.remake(4, ALL);
        cluster.start(4).await;
        cluster.change(all, &new, &[]).await;
        cluster.all_vote(all).await;
    });
    has_passed
}

/// Cuts the power at every fifth point from `first`, until the recovery gets past one.
fn give_up_a_change_with_each(cut: fn(u64) -> Cut, first: u64) {
    let passed = (first..).step_by(5).find(|&count| give_up_a_change_with(cut(count)));
    assert!(passed > Some(1));
}

seq_macro::seq!(N in 0..5 {
    #[test]
    fn a_term_is_given_up_whole_or_not_at_all_after_a_power_cut_at_any_write_to_the_home_~N() {
        give_up_a_change_with_each(Cut::Home, N);
    }

    #[test]
    fn a_term_is_given_up_whole_or_not_at_all_after_a_power_cut_at_any_write_to_the_history_~N() {
        give_up_a_change_with_each(Cut::History, N);
    }

    #[test]
    fn a_term_is_given_up_whole_or_not_at_all_after_a_power_cut_between_the_removals_of_its_journals_~N() {
        give_up_a_change_with_each(Cut::Consensus, N);
    }
});
