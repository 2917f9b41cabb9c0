//! The steps after the last conversion on the newest protocol, which merge a pot's runs and delete a retired index.

use super::{ALL, cost};
use crate::registers::{genesis, open};
use std::time::Duration;
use stepwise_fixtures::tally::{BY_AMOUNT, BY_OWNER, DUST, Tally};
use stepwise_producer::Effort;
use stepwise_sim::cluster::simulate_unprepared;
use stepwise_types::{
    Hash, Phase, Protocol,
    governance::{Action, Ceiling, Message, Upgrade},
};

const STEP_WEIGHT: u64 = 8000;
const BUDGET: Duration = Duration::from_millis(666);

/// Upgrades `first` to `next`, and gives the longest block that begins with so many cells left to merge.
/// Unstaged, one step takes the budget.
fn longest_filing(first: Tally, next: Tally, items: Option<u64>, is_timed: fn(u64) -> bool) -> Duration {
    let mut longest = None;
    simulate_unprepared(genesis(&first.code(), STEP_WEIGHT), Protocol::newest(), 4, 1, async |cluster| {
        open(cluster).await;
        let sweeping = |weight: u64| BUDGET * weight as u32 / STEP_WEIGHT as u32;
        for &index in ALL {
            cluster.node(index).model_costs(move |effort| match effort {
                Effort::Staging { weight, .. } => sweeping(weight),
                Effort::Step { unstaged_weight } => sweeping(unstaged_weight + STEP_WEIGHT / 25),
                Effort::Commit { .. } => BUDGET / 10,
                _ => cost(effort, 100),
            });
        }
        let (code, height, ceiling) = (next.code(), cluster.held(0) + 9, Ceiling { steps: None, items });
        let upgrade =
            Upgrade { ceiling, skip_trial: true, ..Upgrade::new(Hash::of(&code), height, next.layout) };
        cluster.decide(Action::Upgrade(upgrade)).await;
        cluster.node(0).govern(Message::Upload(code)).await.unwrap();
        for parent in height..height + 600 {
            cluster.reach(parent, &[0]).await;
            let state = cluster.node(0).serving().unwrap();
            assert_eq!(state.height(), parent);
            let Some(migration) = state.system().open_migration() else { break };
            if migration.is_filing() && migration.filing.as_ref().is_some_and(|it| is_timed(it.waiting)) {
                cluster.until("timed", || cluster.node(0).work(parent + 1).is_some()).await;
                let work = cluster.node(0).work(parent + 1).unwrap();
                longest = Some(work.total() + work.recovery).max(longest);
            }
        }
        assert_eq!(cluster.phase(0), Some(Phase::Finished));
    });
    longest.expect("no block began with such cells")
}

#[test]
fn a_very_dear_merge_of_a_pots_runs_under_a_low_ceiling_fits_the_budget() {
    for items in [2, 5] {
        let giving = Tally { gives: true, ..Tally::new(2, &[DUST]) };
        let longest = longest_filing(Tally::new(1, &[]), giving, Some(items), |waiting| waiting > 0);
        assert!(longest <= BUDGET, "{longest:?}");
    }
}

#[test]
#[should_panic(expected = "known issue: step-that-cannot-be-staged")]
fn known_issue_a_very_dear_step_that_deletes_a_retired_index_fits_the_budget() {
    let indexed = Tally::new(1, &[BY_OWNER, BY_AMOUNT]);
    let longest = longest_filing(indexed, Tally::new(2, &[]), None, |waiting| waiting == 0);
    assert!(longest <= BUDGET, "known issue: step-that-cannot-be-staged: {longest:?}");
}
