//! Scheduled calls under faults and upgrades.

use crate::pass;
use stepwise_sim::Scenario;

#[test]
fn holds_expire_once_and_on_time_through_faults_and_upgrades() {
    pass(Scenario::schedules, 0..3, &["scheduled calls", "scheduled calls in migrations"]);
}

#[test]
fn merged_and_renumbered_accounts_keep_their_money_and_holds_through_faults() {
    pass(Scenario::jobs, 0..2, &["merged accounts"]);
}
