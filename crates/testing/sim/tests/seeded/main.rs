//! Seeded runs, and tests of the checkers that judge them.

mod beyond_cache;
mod block_times;
mod checkers;
mod churn;
mod disasters;
mod envelopes;
mod everything;
mod features;
mod keys;
mod migrations;
mod schedules;
mod unexcused;
mod way_back;

use std::{ops::Range, thread};
use stepwise_sim::{Counts, Scenario, run_seeds};

/// The node's allocator. The system's takes an eighth of a run.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs seeds side by side. Each must keep every promise, and each of `events` must occur in one.
fn pass(scenario: impl Fn(u64) -> Scenario + Sync, seeds: Range<u64>, events: &[&str]) -> Counts {
    let summary =
        run_seeds(scenario, seeds, thread::available_parallelism().unwrap().get().min(4), |_, _| {});
    println!("{summary}");
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
    assert_occurred(&summary.counts, events);
    summary.counts
}

/// A fault or a lie that no longer fits the node would otherwise vanish unseen.
#[track_caller]
fn assert_occurred(counts: &Counts, events: &[&str]) {
    for event in events {
        assert!(counts.get(event).is_some_and(|&count| count > 0), "no {event} in {counts:?}");
    }
}
