//! Seeded runs, and tests of the checkers that judge them.

mod block_times;
mod checkers;
mod churn;
mod disasters;
mod everything;
mod features;
mod keys;
mod migrations;
mod schedules;
mod way_back;

use std::{ops::Range, thread};
use stepwise_sim::{Counts, Scenario, run_seeds};

const MOST_FURTHER_SEEDS: u64 = 24;

/// Runs seeds side by side. Each must keep every promise, and each of `events` must occur in one.
///
/// Any change to the node changes what a seed meets. So while an event is missing, the following seeds run too.
fn pass(scenario: impl Fn(u64) -> Scenario + Sync, seeds: Range<u64>, events: &[&str]) -> Counts {
    let (threads, mut counts) = (thread::available_parallelism().unwrap().get().min(4), Counts::new());
    let further = (seeds.end..seeds.end + MOST_FURTHER_SEEDS).step_by(4).map(|first| first..first + 4);
    for seeds in [seeds].into_iter().chain(further) {
        let summary = run_seeds(&scenario, seeds, threads, |_, _| {});
        assert!(summary.failures.is_empty(), "{summary}\n{:#?}", summary.failures);
        summary.counts.into_iter().for_each(|(event, count)| *counts.entry(event).or_default() += count);
        if events.iter().all(|event| has_occurred(&counts, event)) {
            break;
        }
    }
    assert_occurred(&counts, events);
    counts
}

fn has_occurred(counts: &Counts, event: &str) -> bool {
    counts.get(event).is_some_and(|&count| count > 0)
}

/// A fault or a lie that no longer fits the node would otherwise vanish unseen.
#[track_caller]
fn assert_occurred(counts: &Counts, events: &[&str]) {
    for event in events {
        assert!(has_occurred(counts, event), "no {event} in {counts:?}");
    }
}
