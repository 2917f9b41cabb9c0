//! A validator that is as fast as the others does not slow the sweep after a short absence.

use super::{catches_up, cost, migrate};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use stepwise_node::Limiter;
use stepwise_producer::Effort;
use stepwise_sim::cluster::BLOCK_TIME;

#[test]
fn a_validator_that_was_paused_while_it_staged_does_not_take_itself_for_slow() {
    keeps_the_pace_after_a_pause(2);
}

#[test]
fn three_blocks_keep_their_pace_after_a_short_pause() {
    keeps_the_pace_after_a_pause(3);
}

fn keeps_the_pace_after_a_pause(blocks: u64) {
    migrate([100; 4], async |cluster, enactment| {
        cluster.node(3).stored().await;
        // A real clock counts the pause in the time of the piece that it interrupts.
        let (pause, is_first) = (2 * BLOCK_TIME, AtomicBool::new(true));
        cluster.node(3).model_costs(move |effort| {
            let is_paused = matches!(effort, Effort::Staging { .. }) && is_first.swap(false, Relaxed);
            cost(effort, 100) + pause * u32::from(is_paused)
        });
        cluster.pass(BLOCK_TIME / 4).await;
        cluster.sites[3].machine.set_paused(true);
        cluster.pass(pause).await;
        cluster.sites[3].machine.set_paused(false);
        let keeps_pace = async {
            for height in enactment + 3..enactment + 3 + blocks {
                cluster.reach(height, &[0]).await;
                let limiter = cluster.node(0).staging().limiter;
                assert!(!matches!(limiter, Some(Limiter::CatchingUp(_))), "block {height} was held");
            }
        };
        futures::join!(keeps_pace, catches_up(cluster, 2, enactment + 1));
    });
}
